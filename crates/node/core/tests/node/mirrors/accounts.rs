//! Accounts hold only what still waits, and a release outlasts restarts.

use std::sync::Arc;

use harbor_bundle::app::{Foresight, ReceiptPrint, ToApp, ToNode};
use harbor_bundle::{Class, Kind};
use harbor_region::Plan;
use harbor_stack::{Atlas, Input};

use crate::rig::*;

#[test]
fn a_mirror_that_was_off_hands_back_only_what_was_not_released() {
    for restarts_first in [false, true] {
        let mut rig = Rig::line(&[64; 2]);
        let (bob, mail) = super::waiting_mail(&mut rig, 0);
        let disk = rig.kill(1);
        restarts_first.then(|| rig.restart(0));
        rig.run_s(if restarts_first { 100 } else { 0 });
        rig.attach(0, 0);
        mail[1..].iter().for_each(|envelope| rig.release(0, envelope.id()));
        rig.run_s(5);
        rig.restart(0);
        rig.start(1, disk);
        rig.run_s(30);
        rig.attach(bob, 0);
        rig.run_s(5);
        assert_eq!(mail.each_ref().map(|it| rig.apps[bob].copies_of(it) > 0), [true, false, false]);
    }
}

#[test]
fn what_was_released_stays_so_although_its_mirror_has_sent_it_on_meanwhile() {
    let mut rig = Rig::line(&[64; 2]);
    let (bob, mail) = super::waiting_mail(&mut rig, 0);
    let mirror = rig.kill(1);
    rig.attach(0, 0);
    mail[1..].iter().for_each(|envelope| rig.release(0, envelope.id()));
    rig.run_s(5);
    let ward = rig.kill(0);
    rig.start(1, mirror);
    rig.run_s(300);
    assert_eq!(rig.tally(1, "sent_for_ward"), 3);
    rig.start(0, ward);
    rig.run_s(30);
    rig.attach(bob, 0);
    rig.run_s(5);
    assert_eq!(mail.each_ref().map(|it| rig.apps[bob].copies_of(it) > 0), [true, false, false]);
}

#[test]
fn a_video_that_its_senders_app_has_forgotten_frees_her_share_once_it_is_taken() {
    for was_foreseen in [false, true] {
        let mut rig = Rig::line(&[16]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let video = rig.send(ann, bob, Class::Bulk, 7_000_000).unwrap();
        let receipt = rig.seal(bob, ann, Kind::Receipt, 17);
        if was_foreseen {
            let receipts = vec![(ReceiptPrint::of(receipt.id()), 0..1)];
            rig.say(ann, ToNode::Foresee(Foresight { to: video.to, messages: vec![video.id()], receipts }));
        }
        rig.run_s(1);
        rig.attach(ann, 0);
        rig.attach(bob, 0);
        rig.submit(bob, &receipt, None, false);
        rig.run_s(100);
        assert!(rig.send(ann, bob, Class::Normal, 100).is_ok());
        assert_eq!(rig.status(0).store.live_bytes < 100_000, was_foreseen);
    }
}

#[test]
fn a_corrupt_photo_no_longer_counts_against_its_sender() {
    let mut rig = Rig::line(&[16]);
    let [ann, bob, cai, dan] = [0; 4].map(|home| rig.resident(home));
    [bob, dan].into_iter().for_each(|app| rig.detach(app));
    rig.post(ann, dan, Kind::Normal);
    rig.send(ann, bob, Class::Bulk, 3_000_000).unwrap();
    rig.run_s(1);
    rig.node(0).disk_mut().corrupt(1);
    rig.attach(bob, 0);
    rig.run_s(5);
    assert_eq!((rig.held(0), rig.tally(0, "store_corrupt_record")), (1, 1));
    rig.send(cai, dan, Class::Bulk, 7_000_000).unwrap();
    rig.attach(ann, 0);
    rig.run_s(100);
    assert!(rig.send(ann, bob, Class::Normal, 100).is_ok());
}

#[test]
fn a_crowded_home_takes_the_repair_of_a_photo_that_rotted_beside_a_text() {
    let mut rig = Rig::line(&[16, 16]);
    let [ann, bob, cai, dan] = [0, 1, 1, 1].map(|home| rig.resident(home));
    [bob, dan].into_iter().for_each(|app| rig.detach(app));
    rig.post(ann, bob, Kind::Normal);
    let photo = rig.send(ann, bob, Class::Bulk, 2_000_000).unwrap();
    rig.run_s(5);
    rig.cut(0);
    rig.node(1).disk_mut().corrupt(1);
    rig.send(cai, dan, Class::Bulk, 5_500_000).unwrap();
    rig.restore(0);
    rig.run_s(300);
    assert_eq!(rig.tally(1, "store_corrupt_record"), 1);
    rig.kill(0);
    rig.attach(bob, 1);
    rig.run_s(5);
    assert!(rig.apps[bob].copies_of(&photo) > 0);
}

#[test]
fn a_raised_quota_makes_room_on_disk_for_residents_and_their_rosters() {
    let mut small = region(&[1], &[]);
    small.nodes[0].storage_bytes = 20 << 10;
    let mut rig = Rig::new(small);
    let (last, sealed) = ([0; 30].map(|home| rig.resident(home))[29], bytes::Bytes::from(vec![7; 2000]));
    rig.say(last, ToNode::Deposit { sealed: sealed.clone(), replaces: true });
    rig.run_s(1);
    let before_bytes = rig.status(0).store.live_bytes;
    rig.plan = Arc::new(Plan::with_seeded_keys(region(&[64], &[]), 1).0);
    rig.give(0, Input::Plan(rig.plan.clone(), Arc::new(Atlas::new(&rig.plan)), Vec::new()));
    rig.run_s(1);
    rig.restart(0);
    assert!(rig.status(0).store.live_bytes > 2000 + 2 * before_bytes, "only ten residents had records");
    rig.attach(last, 0);
    assert!(rig.apps[last].heard.contains(&ToApp::Deposit(sealed)));
}

#[test]
fn a_release_reaches_the_heir_that_holds_a_copy_for_a_home_out_of_reach() {
    let mut rig = Rig::new(region(&[16; 3], &[(1, 2, WIFI), (0, 2, FIBER)]));
    let (ann, bob) = (rig.resident(2), rig.resident(0));
    rig.cut(1);
    rig.run_s(60);
    let mail = [Kind::Emergency, Kind::Bulk, Kind::Normal].map(|kind| rig.post(ann, bob, kind));
    rig.run_s(45);
    let now = rig.now;
    assert!(rig.held(1) == 3 && rig.node(1).stuck_emergency(now).is_some());
    mail[..2].iter().for_each(|envelope| rig.release(ann, envelope.id()));
    rig.run_s(1);
    let now = rig.now;
    assert_eq!((rig.held(1), rig.node(1).stuck_emergency(now)), (1, None));
}

#[test]
#[should_panic(expected = "the delivered video takes the room")]
fn known_issue_a_delivered_video_that_nobody_remembers_leaves_room_for_the_next() {
    let [released, forgotten] = [true, false].map(|releases| {
        let mut rig = Rig::line(&[16]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        let video = rig.send(ann, bob, Class::Bulk, 7_000_000).unwrap();
        rig.run_s(1);
        rig.attach(ann, 0);
        releases.then(|| rig.release(ann, video.id()));
        rig.run_s(100);
        rig.send(ann, bob, Class::Bulk, 7_000_000).is_ok()
    });
    assert!(released, "the control");
    assert!(forgotten, "the delivered video takes the room");
}
