//! Silent cuts, planned windows and changes of plan.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::app::{Outlook, Refusal, ToApp, ToNode};
use harbor_bundle::{Class, Kind};
use harbor_region::{NodeId, Plan};
use harbor_stack::Atlas;
use harbor_stack::Input;
use harbor_store::Faults;

use crate::rig::{FIBER, Manner, Rig, WIFI, region};

#[test]
fn an_emergency_goes_around_a_silent_cut_before_the_cut_is_known() {
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, FIBER), (0, 2, FIBER), (2, 1, FIBER), (0, 1, WIFI)]));
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    (0..3).for_each(|link| rig.cut(link));
    let (text, emergency) = (rig.post(ann, bob, Kind::Normal), rig.post(ann, bob, Kind::Emergency));
    rig.run_ms(450);
    assert!(rig.status(0).links.iter().all(|link| link.up));
    assert_eq!((rig.apps[bob].copies_of(&emergency), rig.apps[bob].copies_of(&text)), (1, 0));
    rig.run_s(4);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
}

#[test]
fn texts_go_round_a_node_for_as_long_as_its_disk_fails() {
    let mut rig = Rig::new(region(&[64; 4], &[(0, 1, FIBER), (1, 3, FIBER), (0, 2, WIFI), (2, 3, WIFI)]));
    let (ann, bob) = (rig.resident(0), rig.resident(3));
    rig.node(1).disk_mut().set_faults(Faults { writes: true, ..Faults::default() });
    rig.post(ann, bob, Kind::Receipt);
    rig.run_s(1);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_ms(100);
    assert_eq!((rig.apps[bob].copies_of(&text), rig.tally(2, "received")), (1, 1));

    rig.release(ann, text.id());
    rig.node(1).disk_mut().set_faults(Faults::default());
    rig.run_s(30);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_ms(100);
    assert_eq!((rig.apps[bob].copies_of(&text), rig.tally(2, "received")), (1, 1));
}

#[test]
fn a_cut_with_no_air_to_fill_refuses_only_what_is_over_its_limit() {
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (0, 2, FIBER)]));
    let (ann, near, far) = (rig.resident(0), rig.resident(1), rig.resident(2));
    assert!(rig.send(ann, far, Class::Bulk, 1 << 20).is_ok());
    rig.cut(0);
    rig.cut(1);
    rig.run_s(10);
    assert!(rig.send(ann, far, Class::Bulk, 1 << 20).is_ok(), "no air is busy, and it waits like a text");
    assert!(rig.send(ann, near, Class::Bulk, 1 << 20).is_ok(), "a lasting link should soon be back");
    assert!(rig.send(ann, far, Class::Normal, 8192).is_ok());
    assert_eq!(rig.send(ann, far, Class::Emergency, 201), Err(Refusal::Invalid));
}

#[test]
fn a_photo_rides_a_ferry_that_never_joins_its_two_ports() {
    let call = |offset_s| format!("{WIFI}\nevery_s = 600\nfor_s = 30\noffset_s = {offset_s}");
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, &call(0)), (1, 2, &call(300))]));
    rig.cut(1);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    rig.run_s(24);
    rig.cut(0);
    rig.run_s(70);
    rig.say(ann, ToNode::AskOutlook(NodeId(2)));
    let photo = rig.send(ann, bob, Class::Bulk, 1 << 20).unwrap();
    let is_slow = |word: &ToApp| matches!(word, ToApp::Outlook { outlook: Outlook::Slow { wait, .. }, .. } if *wait > Duration::from_secs(700));
    assert!(rig.apps[ann].heard.iter().any(is_slow));
    for (wait_s, link) in [(200, 1), (270, 0), (270, 1)] {
        assert_eq!(rig.apps[bob].copies_of(&photo), 0);
        rig.run_s(wait_s);
        rig.restore(link);
        rig.run_s(30);
        rig.cut(link);
    }
    assert_eq!(rig.apps[bob].copies_of(&photo), 1);
}

#[test]
fn an_island_sends_by_a_ferry_that_meets_fiber_it_cannot_see() {
    let call = |offset_s| format!("{WIFI}\nevery_s = 600\nfor_s = 30\noffset_s = {offset_s}");
    let mut rig = Rig::new(region(&[64; 4], &[(0, 1, &call(0)), (1, 2, &call(300)), (2, 3, FIBER)]));
    let (ann, bob) = (rig.resident(0), rig.resident(3));
    rig.cut(0);
    rig.cut(1);
    rig.run_s(24);
    (0..2).for_each(|node| rig.wipe(node));
    rig.attach(ann, 0);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    for (wait_s, link) in [(270, 1), (270, 0), (270, 1)] {
        rig.run_s(wait_s);
        rig.restore(link);
        rig.run_s(30);
        rig.cut(link);
    }
    assert!(rig.apps[bob].copies_of(&receipt) >= 1);
}

#[test]
fn a_new_plan_revokes_a_node_and_lets_it_back_in_with_no_restart() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob, cat) = (rig.resident(0), rig.resident(1), rig.resident(2));
    let whole = rig.plan.clone();
    let keys = whole.region.node_ids().map(|node| whole.key(node).copied().filter(|_| node != NodeId(2)));
    let publish = |rig: &mut Rig, plan: Arc<Plan>| {
        (0..2).for_each(|node| {
            rig.give(node, Input::Plan(plan.clone(), Arc::new(Atlas::new(&plan)), Vec::new()))
        });
        rig.run_s(5);
    };
    publish(&mut rig, Arc::new(Plan::new(whole.region.clone(), keys.collect())));
    let (for_bob, for_cat) = (rig.post(ann, bob, Kind::Receipt), rig.post(ann, cat, Kind::Receipt));
    rig.run_s(5);
    assert_eq!((rig.apps[bob].copies_of(&for_bob), rig.apps[cat].copies_of(&for_cat)), (1, 0));
    assert_eq!(rig.status(0).reachable_nodes, 2);
    publish(&mut rig, whole);
    rig.run_s(5);
    assert_eq!(rig.apps[cat].copies_of(&for_cat), 1);
}

#[test]
fn an_emergency_that_cannot_leave_is_reported_with_its_cause() {
    let stuck = |rig: &mut Rig| {
        let now = rig.now;
        rig.node(0).stuck_emergency(now).map(|stuck| (stuck.count, stuck.reason))
    };
    let mut rig = Rig::new(region(&[64; 2], &[(0, 1, WIFI)]));
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    // Once he had taken it, the node would answer for it.
    rig.apps[bob].manner = Manner::Silent;
    rig.node(1).disk_mut().set_faults(Faults { writes: true, ..Faults::default() });
    let emergency = rig.post(ann, bob, Kind::Emergency);
    rig.run_s(10);
    assert_eq!(stuck(&mut rig), None);
    rig.run_s(110);
    assert!(
        matches!(stuck(&mut rig), Some((1, reason)) if reason == "its neighbour has not answered (n1 on l0)")
    );
    rig.cut(0);
    rig.run_s(20);
    assert!(stuck(&mut rig).is_some());
    rig.node(1).disk_mut().set_faults(Faults::default());
    rig.restore(0);
    rig.run_s(35);
    assert_eq!((stuck(&mut rig), rig.apps[bob].copies_of(&emergency) > 0), (None, true));
}

#[test]
fn an_emergency_that_a_cut_off_node_keeps_as_heir_is_reported_too() {
    let stuck = |rig: &mut Rig| {
        let now = rig.now;
        rig.node(0).stuck_emergency(now).map(|stuck| (stuck.count, stuck.target, stuck.reason))
    };
    let mut rig = Rig::new(region(&[64; 2], &[(0, 1, WIFI)]));
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.run_s(20);
    rig.post(ann, bob, Kind::Emergency);
    for wait_s in [35, 600, 3600] {
        rig.run_s(wait_s);
        assert_eq!(stuck(&mut rig), Some((1, "n1".into(), "no link or radio leads there".into())));
    }
    rig.restore(0);
    rig.run_s(35);
    assert_eq!(stuck(&mut rig), None);
}

#[test]
fn a_photo_goes_round_a_relay_that_could_never_hold_it_or_is_refused() {
    let links = [(0, 1, WIFI), (1, 4, WIFI), (0, 2, WIFI), (2, 3, WIFI), (3, 4, WIFI)];
    let mut rig = Rig::new(region(&[64, 1, 64, 64, 64], &links));
    let (ann, bob) = (rig.resident(0), rig.resident(4));
    let photo = rig.send(ann, bob, Class::Bulk, 2 << 20).unwrap();
    rig.run_s(9);
    assert_eq!((rig.apps[bob].copies_of(&photo), rig.tally(1, "pushed_back")), (1, 0));

    rig.kill(2);
    rig.run_s(60);
    let Err(Refusal::TooLarge { largest_bytes }) = rig.send(ann, bob, Class::Bulk, 2 << 20) else {
        panic!("it is taken")
    };
    let smaller = rig.send(ann, bob, Class::Bulk, largest_bytes as usize).unwrap();
    rig.run_s(9);
    assert_eq!(rig.apps[bob].copies_of(&smaller), 1);
}

#[test]
fn a_photo_goes_round_a_relay_for_as_long_as_that_is_full() {
    let links =
        [(0, 1, WIFI), (1, 2, WIFI), (2, 5, WIFI), (0, 3, WIFI), (3, 4, WIFI), (4, 6, WIFI), (6, 5, WIFI)];
    let mut rig = Rig::new(region(&[64, 64, 4, 64, 64, 64, 64], &links));
    let (ann, bob, gone) = (rig.resident(0), rig.resident(5), rig.resident(2));
    rig.detach(gone);
    let waiting = [0; 4].map(|_| {
        let neighbour = rig.resident(2);
        (neighbour, rig.send(neighbour, gone, Class::Bulk, 500_000).unwrap().id())
    });
    for is_full in [true, false] {
        let (before, photo) = (rig.tally(6, "received"), rig.send(ann, bob, Class::Bulk, 2 << 20).unwrap());
        rig.run_s(60);
        assert_eq!((rig.apps[bob].copies_of(&photo) > 0, rig.tally(6, "received") > before), (true, is_full));
        rig.release(ann, photo.id());
        waiting.iter().for_each(|&(neighbour, id)| rig.release(neighbour, id));
        rig.run_s(120);
    }
}

#[test]
fn a_text_goes_round_a_relay_for_as_long_as_that_holds_more_than_its_quota() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (0, 3, WIFI), (3, 4, WIFI), (4, 2, WIFI)];
    let mut rig = Rig::new(region(&[64, 2, 64, 64, 64], &links));
    let (ann, bob, gone) = (rig.resident(0), rig.resident(2), rig.resident(1));
    rig.detach(gone);
    let mut waiting = Vec::new();
    for neighbour in [0; 12].map(|_| rig.resident(1)) {
        waiting.extend(
            [0; 11].map(|_| (neighbour, rig.send(neighbour, gone, Class::Normal, 8000).unwrap().id())),
        );
    }
    rig.run_s(5);
    rig.plan = Arc::new(Plan::with_seeded_keys(region(&[64, 1, 64, 64, 64], &links), 1).0);
    rig.restart(1);
    rig.run_s(60);
    for is_full in [true, false] {
        let (before, text) = (rig.tally(4, "received"), rig.send(ann, bob, Class::Normal, 100).unwrap());
        rig.run_s(60);
        assert_eq!((rig.apps[bob].copies_of(&text) > 0, rig.tally(4, "received") > before), (true, is_full));
        rig.release(ann, text.id());
        for (neighbour, id) in waiting.drain(..) {
            rig.attach(neighbour, 1);
            rig.release(neighbour, id);
        }
        rig.run_s(120);
    }
}

fn stuck_for(rig: &mut Rig, node: usize) -> Option<(u64, String)> {
    let now = rig.now;
    rig.node(node).stuck_emergency(now).map(|stuck| (stuck.count, stuck.target))
}

#[test]
fn an_emergency_that_was_handed_in_again_is_reported_but_not_a_timed_repair() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    rig.post(ann, bob, Kind::Emergency);
    rig.run_s(60);
    rig.cut(0);
    rig.run_s(600);
    assert_eq!([0, 1].map(|node| stuck_for(&mut rig, node)), [None, None]);
    let emergency = rig.seal(ann, bob, Kind::Emergency, 40);
    rig.submit(ann, &emergency, None, true);
    for wait_s in [35, 600] {
        rig.run_s(wait_s);
        assert_eq!(stuck_for(&mut rig, 0), Some((1, "n1".into())));
    }
    rig.restore(0);
    rig.run_s(35);
    assert_eq!([0, 1].map(|node| stuck_for(&mut rig, node)), [None, None]);
}

#[test]
fn demoted_emergencies_that_have_no_way_are_reported_too() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.run_s(20);
    for _ in 0..12 {
        rig.post(ann, bob, Kind::Emergency);
    }
    rig.run_s(35);
    assert_eq!(stuck_for(&mut rig, 0), Some((12, "n1".into())));
}

#[test]
fn an_emergency_for_a_cut_off_shelter_is_reported_but_not_one_that_waits_for_a_phone() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob, cat) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.detach(cat);
    rig.detach(bob);
    rig.attach(bob, 1);
    rig.run_s(5);
    rig.detach(bob);
    rig.cut(0);
    rig.run_s(20);
    rig.post(ann, cat, Kind::Emergency);
    rig.run_s(35);
    assert_eq!(stuck_for(&mut rig, 0), None);
    rig.post(ann, bob, Kind::Emergency);
    for wait_s in [35, 600] {
        rig.run_s(wait_s);
        assert_eq!(stuck_for(&mut rig, 0), Some((1, "n1".into())));
    }
    rig.restore(0);
    rig.run_s(35);
    assert_eq!([0, 1].map(|node| stuck_for(&mut rig, node)), [None, None]);
}

#[test]
fn an_emergency_that_was_handed_in_again_is_reported_once_it_has_left_for_a_relay() {
    let is_listed = |again| {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, bob) = (rig.resident(0), rig.resident(2));
        rig.cut(1);
        let emergency = rig.seal(ann, bob, Kind::Emergency, 40);
        rig.submit(ann, &emergency, None, again);
        rig.run_s(600);
        [0, 1].into_iter().any(|node| stuck_for(&mut rig, node).is_some())
    };
    assert!(is_listed(false), "the control");
    assert!(is_listed(true), "no node lists it");
}

#[test]
fn an_emergency_for_a_cut_off_shelter_is_reported_though_another_shares_the_mailbox() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, (bob, _)) = (rig.resident(0), rig.twins(0));
    rig.attach(bob, 1);
    rig.run_s(5);
    rig.cut(0);
    rig.run_s(20);
    let emergency = rig.post(ann, bob, Kind::Emergency);
    rig.run_s(600);
    assert_eq!(rig.apps[bob].copies_of(&emergency), 0);
    assert!(stuck_for(&mut rig, 0).is_some(), "no node lists it");
}

#[test]
fn an_emergency_that_has_arrived_is_not_reported_at_a_later_cut_nor_for_a_twin_who_is_cut_off() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, cat, (bob, ben)) = (rig.resident(0), rig.resident(2), rig.twins(0));
    rig.detach(cat);
    rig.attach(bob, 2);
    let emergency = rig.seal(ann, cat, Kind::Emergency, 40);
    rig.submit(ann, &emergency, None, true);
    rig.run_s(60);
    rig.cut(1);
    rig.run_s(20);
    rig.post(ann, ben, Kind::Emergency);
    rig.run_s(600);
    assert_eq!([0, 1].map(|node| stuck_for(&mut rig, node)), [None, None]);
}
