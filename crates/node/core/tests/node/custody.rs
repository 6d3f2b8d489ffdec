//! Saved means durable, a lost copy costs only time, and nothing is kept for longer than it is needed.

use std::time::Duration;

use harbor_bundle::app::ToApp;
use harbor_bundle::{Envelope, Kind, Lifetime};
use harbor_node::bundles_in_custody;
use harbor_stack::Input;

use crate::rig::{Rig, WIFI, region};

#[test]
fn a_message_crosses_three_nodes_and_leaves_nothing_behind() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    assert!(rig.apps[ann].has_saved(&text));
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
    assert_eq!([rig.held(0), rig.held(1), rig.held(2)], [1, 0, 0], "only the copy for repair is left");
    rig.release(ann, text.id());
    assert_eq!(rig.held(0), 0);
}

#[test]
fn saved_waits_for_the_sync_and_survives_a_power_loss() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    rig.stall_disk(0);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(5);
    assert!(!rig.apps[ann].has_saved(&text));
    rig.free_disk(0);
    rig.run_ms(10);
    assert!(rig.apps[ann].has_saved(&text));
    rig.restart(0);
    rig.attach(bob, 0);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
}

/// Receipts have no copy for repair, so in these tests custody alone must carry them.
#[test]
fn a_custodian_lets_go_only_when_the_next_has_synced() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    rig.stall_disk(1);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(5);
    assert_eq!([rig.held(0), rig.held(1)], [1, 1]);
    rig.wipe(1);
    rig.attach(bob, 1);
    rig.run_s(10);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
    assert_eq!([rig.held(0), rig.held(1)], [0, 0]);
}

#[test]
fn a_lost_acknowledgement_leaves_nothing_stuck() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    rig.mute(0, 1);
    rig.post(ann, bob, Kind::Receipt);
    rig.run_s(5);
    rig.restore(0);
    rig.run_s(10);
    assert_eq!([rig.held(0), rig.held(1)], [0, 1]);
    assert_eq!(rig.tally(1, "duplicates"), 1);
}

#[test]
fn a_restart_strands_no_bundle_that_was_half_sent() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_ms(100);
    rig.restart(0);
    rig.restore(0);
    rig.run_s(10);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
}

#[test]
fn two_nodes_that_hand_each_other_one_bundle_do_not_both_let_go() {
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
    let (ann, amy, bob) = (rig.resident(0), rig.resident(1), rig.resident(2));
    // An emergency received lets each send an urgent receipt, which has no copy for repair.
    let calls = [rig.post(bob, ann, Kind::Emergency), rig.post(bob, amy, Kind::Emergency)];
    rig.run_ms(100);
    calls.iter().for_each(|call| rig.release(bob, call.id()));
    // At the same instant, each node doubts its own link to node 2 and tries the other's.
    rig.cut(1);
    rig.cut(2);
    let receipt = rig.post(ann, bob, Kind::UrgentReceipt);
    rig.submit(amy, &receipt, None, false);
    rig.run_s(10);
    assert!(rig.tally(0, "duplicates") > 0 && rig.tally(1, "duplicates") > 0);
    rig.restore(1);
    rig.run_s(10);
    assert!(rig.apps[bob].copies_of(&receipt) >= 1);
}

#[test]
fn a_bundle_that_comes_back_to_its_origin_is_in_custody_on_its_disk() {
    let mut rig = Rig::line(&[64; 4]);
    let (ann, bob) = (rig.resident(2), rig.resident(3));
    let home = rig.kill(3);
    rig.post(ann, bob, Kind::Normal);
    rig.run_s(300);
    let in_custody =
        |rig: &mut Rig, node| bundles_in_custody(rig.node(node).disk_mut().as_synced()).unwrap().len();
    assert_eq!((rig.held(2), in_custody(&mut rig, 2)), (1, 0), "an heir has it, and the origin a spare");
    // The home can acknowledge nothing, so the bundle gets only as far as the origin.
    rig.restart(2);
    rig.stall_disk(3);
    rig.start(3, home);
    rig.run_s(20);
    assert_eq!((rig.held(0), rig.held(1), in_custody(&mut rig, 2)), (0, 0, 1));
}

#[test]
fn the_senders_node_repairs_a_wiped_mailbox_and_a_lost_receipt() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(2);
    rig.detach(ann);
    rig.wipe(1);
    rig.attach(bob, 1);
    rig.run_s(5);
    assert_eq!(rig.apps[bob].copies_of(&text), 1, "its mirror hands it back");
    rig.run_s(15);
    assert_eq!((rig.apps[bob].copies_of(&text), rig.tally(0, "repairs_by_ip")), (2, 1));
    rig.run_s(600);
    assert!(
        (4..9).contains(&rig.apps[bob].copies_of(&text)),
        "with no receipt it comes again, ever less often"
    );
}

#[test]
fn the_app_repairs_a_wiped_origin() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    rig.wipe(0);
    rig.restore(0);
    rig.attach(ann, 0);
    rig.submit(ann, &text, None, true);
    rig.run_s(8);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
}

#[test]
fn a_copy_that_its_sender_has_forgotten_or_left_behind_is_still_repaired() {
    for place in [0, 1] {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, bob) = (rig.resident(0), rig.resident(2));
        rig.detach(bob);
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(1);
        rig.attach(ann, place);
        rig.run_s(3600);
        rig.wipe(2);
        rig.attach(bob, 2);
        rig.run_s(200);
        assert!(rig.apps[bob].copies_of(&text) > 0, "she attached at node {place}");
    }
}

#[test]
fn a_release_follows_its_senders_way_back_and_takes_no_other_copy() {
    let mut rig = Rig::line(&[64; 5]);
    let (ann, bob, eve) = (rig.resident(0), rig.resident(1), rig.resident(0));
    let (settled, unsettled) = (rig.post(ann, bob, Kind::Normal), rig.post(ann, bob, Kind::Normal));
    rig.run_s(1);
    for place in [2, 4] {
        rig.attach(ann, place);
        [&settled, &unsettled].into_iter().for_each(|text| rig.submit(ann, text, None, true));
        rig.run_s(1);
    }
    rig.attach(eve, 4);
    rig.release(eve, unsettled.id());
    rig.release(ann, settled.id());
    rig.run_s(1);
    assert_eq!([0, 2, 4].map(|node| rig.held(node)), [1; 3]);
    rig.release(ann, unsettled.id());
    rig.run_s(1);
    assert_eq!([0, 2, 4].map(|node| rig.held(node)), [0; 3]);
}

#[test]
fn a_bundle_expires_by_its_age_whatever_the_wall_clock_says() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    let lifetime = Lifetime::at_least(Duration::from_secs(128));
    let text = Envelope { lifetime, ..rig.seal(ann, bob, Kind::Normal, 100) };
    rig.cut(0);
    rig.submit(ann, &text, None, false);
    rig.run_s(60);
    rig.restore(0);
    rig.give(0, Input::PlanTime(Duration::from_secs(1 << 32)));
    rig.give(1, Input::PlanTime(Duration::ZERO));
    rig.run_s(67);
    assert_eq!([rig.held(0), rig.held(1)], [1, 1]);
    rig.run_s(4);
    assert_eq!([rig.held(0), rig.held(1)], [0, 0]);
    assert_eq!(rig.tally(1, "expired"), 1);
}

#[test]
fn age_carries_over_a_restart_and_errs_low() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let first = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(100);
    rig.post(ann, bob, Kind::Receipt);
    rig.run_s(50);
    rig.restart(0);
    rig.attach(bob, 0);
    let delivery =
        rig.apps[bob].deliveries().into_iter().find(|delivery| delivery.envelope == first).unwrap();
    assert_eq!(delivery.age.as_secs(), 100);
}

#[test]
fn a_corrupt_record_costs_only_itself() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    (0..200).for_each(|_| _ = rig.post(ann, bob, Kind::Receipt));
    rig.run_s(1);
    rig.node(0).disk_mut().corrupt(1);
    rig.attach(bob, 0);
    rig.run_s(1);
    assert_eq!(rig.apps[bob].deliveries().len(), 199);
    assert_eq!((rig.held(0), rig.tally(0, "store_corrupt_record")), (0, 1));
    assert_eq!(rig.apps[ann].heard.last(), Some(&ToApp::Detached), "attaching again resubmits the lost one");
}

#[test]
fn a_backlogs_memory_returns_though_its_last_bundle_stays() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    rig.cut(1);
    rig.cut(0);
    rig.run_s(5);
    let before = [0, 1, 2].map(|node| rig.status(node).table_bytes);
    (0..20_000).for_each(|_| _ = rig.post(ann, bob, Kind::Receipt));
    rig.run_s(1);
    let last = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    assert!(rig.status(0).table_bytes > 500_000);
    rig.restore(0);
    rig.restore(1);
    rig.run_s(120);
    assert_eq!(rig.status(0).store.bundles, 1);
    assert!(rig.status(0).table_bytes < 16 << 10);
    rig.release(ann, last.id());
    rig.run_s(20);
    assert_eq!([0, 1, 2].map(|node| rig.status(node).table_bytes), before);
}

#[test]
fn a_backlog_clears_the_disk_shrinks_and_the_idle_node_writes_nothing() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.run_s(5);
    (0..20_000).for_each(|_| _ = rig.post(ann, bob, Kind::Receipt));
    rig.run_s(1);
    let emergency = rig.post(ann, bob, Kind::Emergency);
    rig.run_s(1);
    assert!(rig.status(0).store.disk_bytes > 2_000_000);
    rig.restore(0);
    while rig.apps[bob].deliveries().is_empty() {
        rig.run_ms(100);
    }
    rig.release(ann, emergency.id());
    rig.run_s(120);
    assert_eq!(rig.apps[bob].deliveries().len(), 20_001);
    assert!(rig.apps[bob].deliveries()[..10].iter().any(|delivery| delivery.urgent), "it passed the backlog");
    let stores = [rig.status(0).node.store, rig.status(1).node.store];
    rig.run_s(3600);
    for (node, store) in stores.iter().enumerate() {
        assert!(store.bundles == 0 && store.disk_bytes < 32 << 10, "{store:?}");
        assert_eq!(rig.status(node).store.written_bytes, store.written_bytes);
        assert!(rig.status(node).peak_dedup_bytes < 1 << 10);
    }
}

#[test]
fn an_app_that_asks_is_told_whether_its_envelope_is_still_saved() {
    use harbor_bundle::app::{ToApp, ToNode};
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let id = rig.post(ann, bob, Kind::Bulk).id();
    rig.run_s(1);
    for (fault, answer) in [
        (Rig::restart as fn(&mut Rig, usize), ToApp::Saved { id, machines: 1 }),
        (Rig::wipe, ToApp::Lacks(id)),
    ] {
        fault(&mut rig, 0);
        rig.attach(ann, 0);
        rig.say(ann, ToNode::AskSaved(id));
        rig.run_s(1);
        assert_eq!(rig.apps[ann].heard.last(), Some(&answer));
    }
}

#[test]
fn a_text_that_its_home_has_lost_is_repaired_soon_after_its_recipient_is_heard_of() {
    for place in [0, 2] {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, bob) = (rig.resident(0), rig.resident(1));
        rig.detach(bob);
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(1400);
        rig.wipe(1);
        rig.run_s(30);
        rig.attach(bob, place);
        rig.run_s(30);
        assert!(rig.apps[bob].copies_of(&text) > 0, "at node {place}");
    }
}

#[test]
fn a_slow_sync_says_saved_of_no_record_that_has_since_proved_corrupt() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let file = rig.seal(ann, bob, Kind::Bulk, 200_000);
    rig.submit(ann, &file, None, false);
    rig.run_s(1);
    rig.stall_disk(0);
    rig.post(ann, bob, Kind::Normal);
    rig.submit(ann, &file, None, true);
    rig.run_s(1);
    rig.node(0).disk_mut().corrupt(1);
    rig.attach(bob, 0);
    rig.run_s(1);
    assert_eq!((rig.apps[bob].copies_of(&file), rig.apps[ann].heard.last()), (0, Some(&ToApp::Detached)));
    rig.attach(ann, 0);
    rig.apps[ann].heard.clear();
    rig.free_disk(0);
    rig.run_s(5);
    assert!(!rig.apps[ann].has_saved(&file), "her app would not submit it again");
}
