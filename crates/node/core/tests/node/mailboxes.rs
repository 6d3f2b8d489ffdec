//! Mail waits for its owner, and only its owner can make it go away.

use std::time::Duration;

use harbor_bundle::app::{Submit, ToNode};
use harbor_bundle::{Class, Kind};
use harbor_region::NodeId;

use crate::rig::{Manner, Rig, WIFI, region};

#[test]
fn mail_waits_for_an_app_that_is_offline_or_never_answers() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.apps[bob].manner = Manner::Silent;
    let sent: Vec<_> = (0..100).map(|_| rig.post(ann, bob, Kind::Receipt)).collect();
    rig.run_s(1);
    assert_eq!(rig.apps[bob].deliveries().len(), 64, "one window");
    rig.detach(bob);
    rig.run_s(3600);
    rig.apps[bob].manner = Manner::Honest;
    rig.apps[bob].heard.clear();
    rig.attach(bob, 1);
    rig.run_s(1);
    assert!(sent.iter().all(|receipt| rig.apps[bob].copies_of(receipt) == 1));
    assert_eq!(rig.held(1), 0);
}

#[test]
fn photos_take_turns_and_hold_up_no_emergency() {
    let mut rig = Rig::line(&[256]);
    let (ann, slow, bob) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.apps[slow].manner = Manner::Silent;
    rig.send(ann, slow, Class::Bulk, 8 << 20).unwrap();
    let photo = rig.send(ann, bob, Class::Bulk, 1 << 20).unwrap();
    let (emergency, text) = (rig.post(ann, slow, Kind::Emergency), rig.post(ann, bob, Kind::Normal));
    rig.run_s(1);
    assert_eq!(rig.apps[slow].copies_of(&emergency), 1);
    assert_eq!((rig.apps[bob].copies_of(&text), rig.apps[bob].copies_of(&photo)), (1, 0));
    rig.run_s(31);
    assert_eq!(rig.apps[bob].copies_of(&photo), 1);
}

#[test]
fn a_crowd_shares_one_window_for_its_files_and_one_that_leaves_makes_room() {
    const FILE_BYTES: usize = 60_000;
    let mut rig = Rig::line(&[2048]);
    let crowd = Vec::from_iter((0..200).map(|_| rig.resident(0)));
    for &app in &crowd {
        let sender = rig.resident(0);
        rig.apps[app].manner = Manner::Silent;
        rig.send(sender, app, Class::Bulk, FILE_BYTES).unwrap();
    }
    rig.run_s(1);
    let served = |rig: &Rig| crowd.iter().take_while(|&&app| !rig.apps[app].deliveries().is_empty()).count();
    let first = served(&rig);
    assert_eq!(first, (8usize << 20).div_ceil(FILE_BYTES));
    assert!(crowd[first..].iter().all(|&app| rig.apps[app].deliveries().is_empty()));

    rig.detach(crowd[0]);
    let text = rig.post(crowd[1], crowd[199], Kind::Normal);
    rig.run_s(1);
    assert_eq!((served(&rig), rig.apps[crowd[199]].copies_of(&text)), (first + 1, 1));
    rig.run_s(31);
    assert_eq!(served(&rig), crowd.len());
}

#[test]
fn two_residents_can_share_a_mailbox() {
    let mut rig = Rig::line(&[64]);
    let (ann, (bob, ben)) = (rig.resident(0), rig.twins(0));
    let (for_bob, for_ben) = (rig.post(ann, bob, Kind::Receipt), rig.post(ann, ben, Kind::Receipt));
    rig.run_s(1);
    assert_eq!((rig.apps[bob].copies_of(&for_bob), rig.apps[ben].copies_of(&for_ben)), (1, 1));
    assert_eq!(rig.held(0), 0);
}

#[test]
fn taking_anothers_mail_does_not_delete_it_even_after_a_restart() {
    let mut rig = Rig::line(&[64]);
    let (ann, (bob, thief)) = (rig.resident(0), rig.twins(0));
    rig.apps[thief].manner = Manner::Greedy;
    rig.detach(bob);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(1);
    rig.restart(0);
    rig.attach(thief, 0);
    rig.run_s(1);
    assert_eq!(rig.apps[thief].copies_of(&receipt), 2);
    rig.attach(bob, 0);
    assert_eq!((rig.apps[bob].copies_of(&receipt), rig.held(0)), (1, 0));
}

#[test]
fn mail_that_a_twins_note_drew_away_comes_home() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, (bob, ben)) = (rig.resident(0), rig.twins(2));
    rig.attach(ben, 1);
    let (for_bob, for_ben) = (rig.post(ann, bob, Kind::Receipt), rig.post(ann, ben, Kind::Receipt));
    rig.run_s(1);
    assert_eq!((rig.apps[bob].copies_of(&for_bob), rig.apps[ben].copies_of(&for_ben)), (1, 1));
}

#[test]
fn a_greedy_twin_takes_no_mail_or_receipt_wherever_it_attaches() {
    for place in 0..4 {
        let mut rig = Rig::line(&[64; 4]);
        let (ann, (bob, thief)) = (rig.resident(0), rig.twins(3));
        rig.apps[thief].manner = Manner::Greedy;
        rig.attach(thief, place);
        let sent = [Kind::Receipt, Kind::Normal, Kind::Emergency].map(|kind| rig.post(ann, bob, kind));
        rig.run_s(1);
        assert!(sent.iter().all(|envelope| rig.apps[bob].copies_of(envelope) == 1), "at node {place}");
    }
}

#[test]
fn a_greedy_twin_on_the_senders_side_of_a_cut_takes_no_receipt() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, (bob, thief)) = (rig.resident(0), rig.twins(2));
    rig.apps[thief].manner = Manner::Greedy;
    rig.attach(thief, 0);
    rig.cut(1);
    rig.run_s(10);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(20);
    rig.restore(1);
    rig.run_s(20);
    assert_eq!((rig.apps[thief].copies_of(&receipt) > 0, rig.apps[bob].copies_of(&receipt)), (true, 1));
}

#[test]
fn a_twin_who_stays_where_the_recipient_was_last_seen_takes_no_receipt() {
    for manner in [Manner::Greedy, Manner::Silent] {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, (bob, thief)) = (rig.resident(0), rig.twins(2));
        rig.attach(thief, 1);
        rig.apps[thief].manner = manner;
        let envelope = rig.seal(ann, bob, Kind::Receipt, 20);
        // Bob's note for his return is what tells other nodes of him.
        rig.attach(bob, 1);
        rig.attach(bob, 2);
        let (age, seen_at) = (Duration::ZERO, Some(NodeId(1)));
        rig.say(
            ann,
            ToNode::Submit(Submit {
                request: None,
                envelope: envelope.clone(),
                age,
                again: false,
                seen_at,
                train: None,
                reader: None,
            }),
        );
        rig.run_s(if manner == Manner::Greedy { 1 } else { 3610 });
        assert_eq!(rig.apps[bob].copies_of(&envelope), 1);
    }
}

#[test]
fn a_twin_who_mistakes_a_receipt_for_an_old_one_does_not_swallow_it() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, (bob, ben)) = (rig.resident(0), rig.twins(2));
    rig.apps[ben].manner = Manner::Unsure;
    rig.attach(ben, 0);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(1);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
    assert!((0..3).all(|node| rig.held(node) == 0));
}

#[test]
fn an_app_with_new_keys_is_handed_again_what_it_declined() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    let mut unreadable = rig.seal(ann, ann, Kind::Receipt, 100);
    unreadable.to = rig.seal(ann, bob, Kind::Receipt, 100).to;
    rig.submit(ann, &unreadable, None, false);
    rig.run_s(600);
    assert_eq!((rig.apps[bob].copies_of(&unreadable), rig.held(1)), (1, 1));
    rig.apps[bob].manner = Manner::Greedy;
    rig.say(bob, ToNode::Reconsider);
    rig.run_s(1);
    assert_eq!((rig.apps[bob].copies_of(&unreadable), rig.held(1)), (2, 0));
}

/// Bob has never moved, so only his home knows of him. It dies, and so does the origin once the heir has the text.
#[test]
fn nothing_that_a_twin_says_at_an_heir_or_a_shelter_destroys_a_message() {
    for (manner, is_at_heir, comes_home) in [Manner::Unsure, Manner::Greedy].into_iter().flat_map(|manner| {
        [(manner, true, true), (manner, true, false), (manner, false, true), (manner, false, false)]
    }) {
        let links = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)].map(|(a, b)| (a, b, WIFI));
        let mut rig = Rig::new(region(&[64; 4], &links));
        let heir = rig.plan.heirs(NodeId(3))[1].index();
        let (origin, shelter) = ((heir + 1) % 3, (heir + 2) % 3);
        let (ann, (bob, ben)) = (rig.resident(origin), rig.twins(3));
        let home = rig.kill(3);
        rig.apps[ben].manner = manner;
        rig.attach(ben, if is_at_heir { heir } else { shelter });
        rig.run_s(60);
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(5);
        assert!(rig.apps[ben].copies_of(&text) > 0);
        rig.kill(origin);
        rig.run_s(60);
        rig.restart(heir);
        if comes_home {
            rig.start(3, home);
        }
        rig.attach(bob, if comes_home { 3 } else { heir });
        rig.run_s(2 * 3600);
        assert!(
            rig.apps[bob].copies_of(&text) > 0,
            "{:?}",
            (manner == Manner::Greedy, is_at_heir, comes_home)
        );
    }
}

#[test]
fn what_an_heir_sets_aside_gives_way_to_other_mail() {
    let mut rig = Rig::line(&[4; 3]);
    let heir = rig.plan.heirs(NodeId(2))[1].index();
    let (ann, bob) = (rig.resident(1 - heir), rig.resident(2));
    rig.kill(2);
    rig.attach(bob, heir);
    rig.run_s(60);
    for _ in 0..40 {
        let photo = rig.send(ann, bob, Class::Bulk, 300_000).unwrap();
        rig.run_s(5);
        assert!(rig.apps[bob].copies_of(&photo) > 0);
        rig.release(ann, photo.id());
    }
    assert!(rig.tally(heir, "set_aside") >= 40);
    assert_eq!(rig.status(heir).store.live_bytes / 300_000, 3, "a quarter of its store");
}

#[test]
fn what_is_set_aside_shuts_out_no_file() {
    // The larger is for someone who is attached, and fits only once all that is aside has gone.
    for (mib, bytes, restarts) in [(16, 6_000_000, false), (16, 8_000_000, true), (4, 2_900_000, false)] {
        let mut rig = Rig::line(&[mib; 3]);
        let heir = rig.plan.heirs(NodeId(2))[1].index();
        let (ann, bob, cyd) = (rig.resident(1 - heir), rig.resident(2), rig.resident(heir));
        rig.kill(2);
        rig.attach(bob, heir);
        rig.run_s(60);
        for _ in 0..2 {
            let photo = rig.send(ann, bob, Class::Bulk, mib as usize * 125_000).unwrap();
            rig.run_s(40);
            rig.release(ann, photo.id());
        }
        if restarts {
            rig.restart(heir);
            [bob, cyd].into_iter().for_each(|app| rig.attach(app, heir));
            rig.run_s(5);
        }
        assert!(rig.status(heir).store.live_bytes > u64::from(mib) * 250_000);
        let photo = rig.seal(bob, cyd, Kind::Bulk, bytes);
        if mib > 4 {
            assert!(rig.send(bob, cyd, Class::Bulk, bytes).is_ok_and(|photo| {
                rig.run_s(10);
                rig.apps[bob].has_saved(&photo)
            }));
            continue;
        }
        for _ in 0..2 {
            rig.submit(bob, &photo, None, false);
            rig.run_s(10);
        }
        assert!(rig.apps[bob].has_saved(&photo));
    }
}

#[test]
fn a_copy_for_a_shelter_that_has_died_is_not_ended_by_a_twin_at_home() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, (bob, _)) = (rig.resident(0), rig.twins(1));
    rig.attach(bob, 2);
    rig.run_s(1);
    rig.kill(2);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    rig.kill(0);
    rig.run_s(600);
    rig.attach(bob, 1);
    rig.run_s(1);
    assert!(rig.apps[bob].copies_of(&text) > 0);
}

#[test]
fn a_copy_follows_its_owner_from_a_shelter_where_their_twin_has_stayed() {
    for manner in [Manner::Honest, Manner::Greedy, Manner::Silent] {
        let mut rig = Rig::line(&[64; 4]);
        let (ann, (bob, ben)) = (rig.resident(0), rig.twins(1));
        for twin in [bob, ben] {
            rig.attach(twin, 2);
            rig.detach(twin);
        }
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(1);
        rig.kill(0);
        rig.attach(bob, 3);
        if manner != Manner::Silent {
            rig.apps[ben].manner = manner;
            rig.attach(ben, 2);
        }
        rig.run_s(5);
        assert!(rig.apps[bob].copies_of(&text) > 0);
    }
}

#[test]
fn a_lying_twin_destroys_no_message_at_an_heir_that_is_over_a_quarter_full() {
    let mut rig = Rig::new(region(&[4; 3], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
    let heir = rig.plan.heirs(NodeId(2))[1].index();
    let (ann, absent, (bob, ben)) = (rig.resident(1 - heir), rig.resident(heir), rig.twins(2));
    rig.detach(absent);
    for _ in 0..4 {
        let neighbour = rig.resident(heir);
        rig.send(neighbour, absent, Class::Bulk, 300_000).unwrap();
        rig.run_s(5);
    }
    assert!(rig.status(heir).store.live_bytes > 1 << 20);
    let home = rig.kill(2);
    rig.apps[ben].manner = Manner::Greedy;
    rig.attach(ben, heir);
    rig.run_s(60);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(60);
    assert!(rig.apps[ben].copies_of(&text) > 0);
    rig.kill(1 - heir);
    rig.start(2, home);
    rig.attach(bob, 2);
    rig.run_s(2 * 3600);
    assert!(rig.apps[bob].copies_of(&text) > 0, "its owner never got it");
}

#[test]
fn a_lying_twin_destroys_no_message_at_a_home_that_was_wiped() {
    lie_at_a_wiped_home(|_| {}, |_| {});
}

#[test]
fn nor_where_the_owner_came_during_a_cut_and_the_heir_has_restarted() {
    lie_at_a_wiped_home(
        |rig| rig.cut(0),
        |rig| {
            rig.restore(0);
            rig.run_s(60);
            rig.restart(0);
        },
    );
}

/// No node can tell this liar from an honest owner. But its word ends nothing at the origin, and only a receipt says "delivered".
#[test]
fn a_lying_twin_of_one_whom_no_heir_has_heard_of_destroys_nothing_while_the_origin_stands() {
    lie_at_a_wiped_home_and_then(|rig| rig.cut(0), |_| {}, |rig| rig.restart(0));
}

fn lie_at_a_wiped_home(before_they_come: fn(&mut Rig), before_the_wipe: fn(&mut Rig)) {
    lie_at_a_wiped_home_and_then(before_they_come, before_the_wipe, |rig| drop(rig.kill(0)));
}

fn lie_at_a_wiped_home_and_then(
    before_they_come: fn(&mut Rig),
    before_the_wipe: fn(&mut Rig),
    after_the_lie: fn(&mut Rig),
) {
    let mut rig = Rig::line(&[64; 2]);
    let ann = rig.resident(0);
    before_they_come(&mut rig);
    let (bob, ben) = rig.twins(1);
    before_the_wipe(&mut rig);
    rig.attach(ann, 0);
    rig.wipe(1);
    rig.restore(0);
    rig.apps[ben].manner = Manner::Greedy;
    rig.attach(ben, 1);
    rig.run_s(60);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(60);
    assert!(rig.apps[ben].copies_of(&text) > 0);
    after_the_lie(&mut rig);
    rig.attach(bob, 1);
    rig.run_s(2 * 3600);
    assert!(rig.apps[bob].copies_of(&text) > 0, "its owner never got it");
}

#[test]
fn a_lying_twin_destroys_no_message_of_one_whom_no_heir_has_heard_of() {
    let cut_with_checks = |rig: &mut Rig| {
        rig.checks_readers = true;
        rig.cut(0);
    };
    lie_at_a_wiped_home(cut_with_checks, |_| {});
    lie_at_a_wiped_home_and_then(
        cut_with_checks,
        |_| {},
        |rig| {
            rig.kill(0);
            rig.restart(1);
            let liar = rig.apps.len() - 1;
            rig.attach(liar, 1);
            rig.run_s(60);
        },
    );
}

#[test]
fn a_lying_twin_destroys_no_such_message_that_has_come_by_radio() {
    lie_at_a_wiped_home(|rig| rig.cut(0), |_| {});
}

#[test]
fn nor_after_a_restart_and_he_is_not_shown_it_again() {
    lie_at_a_wiped_home_and_then(
        |rig| rig.cut(0),
        |_| {},
        |rig| {
            rig.kill(0);
            rig.restart(1);
            let liar = rig.apps.len() - 1;
            rig.attach(liar, 1);
            rig.run_s(60);
            assert_eq!(rig.held(1), 0);
            assert!(!rig.status(1).counts.contains_key("offered_to_twin"));
        },
    );
}

#[test]
fn what_was_taken_on_an_unproven_word_goes_when_it_expires() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    let bytes_after = |rig: &mut Rig, checks_readers, wait_s| {
        rig.checks_readers = checks_readers;
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(5);
        rig.release(ann, text.id());
        rig.run_s(wait_s);
        rig.status(1).store.live_bytes
    };
    let usual = bytes_after(&mut rig, true, 60);
    assert_eq!(bytes_after(&mut rig, true, 60), usual);
    assert!(bytes_after(&mut rig, false, 60) > usual);
    assert_eq!(bytes_after(&mut rig, true, 73 * 3600), usual);
}
