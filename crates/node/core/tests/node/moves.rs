//! Mail follows a resident who has moved, even when their home is gone.

use harbor_bundle::Kind;
use harbor_bundle::app::{Outlook, ToApp, ToNode};

use crate::rig::{Rig, WIFI, region, region_with};

#[test]
fn waiting_mail_follows_every_move() {
    let mut rig = Rig::line(&[64; 6]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    for place in [2, 3, 4, 5, 1] {
        rig.detach(bob);
        let receipt = rig.post(ann, bob, Kind::Receipt);
        rig.run_s(1);
        rig.attach(bob, place);
        rig.run_s(1);
        assert_eq!(rig.apps[bob].copies_of(&receipt), 1, "at node {place}");
    }
    assert!((0..6).all(|node| rig.held(node) == 0));
}

#[test]
fn an_app_that_has_signed_one_stamp_for_two_places_is_told_to_sign_a_later_one() {
    let mut rig = Rig::line(&[64; 3]);
    let bob = rig.resident(0);
    rig.cut(1);
    rig.apps[bob].stamp_ms = Some(5);
    rig.attach(bob, 1);
    rig.run_s(5);
    rig.attach(bob, 2);
    rig.restore(1);
    rig.run_s(60);
    assert!(rig.apps[bob].heard.iter().any(|it| matches!(it, ToApp::WordOfNote { stamp_ms: 6, .. })));
}

#[test]
fn a_note_crosses_a_healed_cut_and_outlives_a_wiped_home() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.cut(0);
    rig.attach(bob, 1);
    rig.wipe(0);
    rig.attach(ann, 0);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(10);
    rig.restore(0);
    rig.run_s(10);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
}

#[test]
fn mail_for_a_destroyed_home_waits_at_an_heir_and_meets_the_note() {
    let mut rig = Rig::line(&[64; 4]);
    let (ann, bob) = (rig.resident(0), rig.resident(3));
    rig.kill(3);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(200);
    let heir = rig.plan.heirs(rig.apps[bob].home)[1].index();
    assert_eq!(rig.held(heir), 1);
    rig.attach(bob, 1);
    rig.run_s(1);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
}

#[test]
fn mail_at_an_heir_goes_home_when_the_home_is_back() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    let disk = rig.kill(2);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(200);
    assert_eq!(rig.tally(0, "sent_to_heir") + rig.tally(1, "sent_to_heir"), 1);
    rig.start(2, disk);
    rig.attach(bob, 2);
    rig.run_s(10);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
}

#[test]
fn an_heir_does_not_keep_sending_mail_to_an_exit_that_has_given_up_on_the_home() {
    let channel = "[[channel]]\nname = 'c'\nmembers = ['n0', 'n2']\nrate_bps = 3000\nframe_bytes = 200\n\
        overhead_ms = 40\nloss = 0.0\nduty = 0.1";
    let mut rig = Rig::new(region_with(&[64; 3], &[(1, 2, WIFI)], channel));
    let (ann, bob) = (rig.resident(1), rig.resident(0));
    rig.cut(0);
    rig.run_s(10);
    rig.post(ann, bob, Kind::Receipt);
    rig.run_s(200);
    // The plan has a way through node 2, which alone knows that its modem is dead.
    rig.restore(0);
    rig.run_s(1800);
    assert!((1..=4).contains(&rig.tally(1, "sent_to_heir")) && rig.tally(2, "received") <= 4);
    assert_eq!(rig.held(1) + rig.held(2), 1);
}

#[test]
fn neighbours_in_a_shelter_with_no_links_can_talk() {
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI)]));
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.kill(0);
    rig.kill(1);
    rig.attach(ann, 2);
    let early = rig.post(ann, bob, Kind::Normal);
    rig.run_s(600);
    rig.attach(bob, 2);
    let reply = rig.post(bob, ann, Kind::Normal);
    rig.run_s(1);
    assert_eq!((rig.apps[bob].copies_of(&early), rig.apps[ann].copies_of(&reply)), (1, 1));
}

#[test]
fn a_later_note_ends_an_attachment_that_was_left_open() {
    let mut rig = Rig::line(&[64; 2]);
    let bob = rig.resident(0);
    rig.apps[bob].node = None;
    rig.attach(bob, 1);
    rig.run_s(1);
    assert_eq!((rig.status(0).attached_apps, rig.status(1).attached_apps), (0, 1));
    assert!(!rig.apps[bob].heard.contains(&ToApp::Detached));
}

#[test]
fn an_heir_sends_spares_of_an_emergency_to_shelters_and_keeps_the_first_copy() {
    let mut rig = Rig::line(&[64; 5]);
    let (ann, bob, neighbour) = (rig.resident(0), rig.resident(4), rig.resident(4));
    let heir = rig.plan.heirs(rig.apps[bob].home)[1].index();
    let shelter = if heir == 2 { 3 } else { 2 };
    rig.attach(neighbour, shelter);
    rig.kill(4);
    let call = rig.post(ann, bob, Kind::Emergency);
    rig.post(ann, bob, Kind::Normal);
    rig.run_s(3600);
    assert_eq!((rig.held(shelter), rig.tally(heir, "searched")), (1, 1));

    let (disk, held) = (rig.node(shelter).disk_mut().as_written(), rig.held(heir));
    rig.run_s(8 * 3600);
    assert_eq!((rig.held(shelter), rig.held(heir)), (0, held), "only the spare is dropped");

    // Had Bob come in time, no note need have reached the heir.
    rig.kill(shelter);
    (0..3).for_each(|link| rig.cut(link));
    rig.start(shelter, disk);
    rig.attach(bob, shelter);
    assert_eq!(rig.apps[bob].copies_of(&call), 1);
}

#[test]
fn mail_for_an_absent_visitor_stays_with_them_and_follows_a_move() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.attach(bob, 1);
    rig.detach(bob);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(12 * 3600);
    assert_eq!((rig.tally(0, "redirected"), rig.held(1)), (1, 1));
    rig.attach(bob, 2);
    rig.run_s(1);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
}

#[test]
fn the_way_to_a_resident_is_judged_to_where_they_are() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    let way = |rig: &mut Rig| {
        rig.say(ann, ToNode::AskWay(rig.apps[bob].key().mailbox(rig.apps[bob].home)));
        rig.run_s(1);
        let outlook =
            |word: &ToApp| if let ToApp::Way { outlook, .. } = word { Some(*outlook) } else { None };
        rig.apps[ann].heard.iter().rev().find_map(outlook)
    };
    rig.kill(2);
    rig.run_s(60);
    assert_eq!(way(&mut rig), Some(Outlook::NoPath));
    rig.attach(bob, 1);
    rig.run_s(5);
    assert_eq!(way(&mut rig), Some(Outlook::Fast));
}

#[test]
fn an_heir_that_restarts_still_knows_where_an_evacuee_is() {
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
    let bob = rig.resident(2);
    let heir = rig.plan.heirs(rig.apps[bob].home)[1].index();
    let (ann, shelter) = (rig.resident(heir), 1 - heir);
    rig.attach(bob, shelter);
    rig.run_s(1);
    // Nobody else is left to tell it, as with a shelter that only radio reaches.
    rig.kill(2);
    rig.wipe(shelter);
    rig.restart(heir);
    rig.attach(ann, heir);
    rig.run_s(60);
    rig.post(ann, bob, Kind::Receipt);
    rig.run_s(5);
    assert_eq!(rig.status(shelter).in_mailboxes, 1);
}
