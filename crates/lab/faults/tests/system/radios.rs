//! The router on real radios: round dead bridges and spent modems, and within a small duty.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, ModemKind, NodeId};
use harbor_scenario::{Action, Paths, ResidentId, What};
use harbor_sim::Outcome;

use crate::story::{ANN, BOB, CAI, FIBER, HOUR_S, Story};

/// When Bob was last shown anything.
fn last_shown_s(outcome: &Outcome) -> f64 {
    let is_for_bob = |what: &What| matches!(what, What::Shown { place, .. } if place.to == BOB);
    outcome.history.iter().rfind(|event| is_for_bob(&event.what)).expect("a message for Bob").at.as_secs_f64()
}

/// 15 frames in 10 minutes.
fn starve(story: &mut Story) {
    let channel = &mut story.region.channels[0];
    (channel.duty, channel.duty_window) = (0.01, Duration::from_secs(600));
    (channel.frame_bytes, channel.overhead) = (32, Duration::from_millis(300));
}

#[test]
fn a_node_whose_modem_has_spent_its_duty_sends_by_its_other_one() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1], &[0, 1]]);
    // About 450 s of airtime, of which one modem may spend 360 in an hour.
    (0..36).for_each(|turn| _ = story.send(10 + 20 * turn, [ANN, BOB], 4000));
    assert!(last_shown_s(&story.play(HOUR_S, &["unshown=0"])) < 800.0);
}

#[test]
fn an_emergency_passes_two_dead_twins_within_ten_seconds() {
    for dead in [[1, 2], [1, 3], [2, 3]] {
        let mut story = Story::new([0, 4], &[], &[&[0, 1, 2, 3], &[1, 2, 3, 4]]);
        story.at(10, Action::Kill(dead.map(NodeId).into()));
        story.send_as(Class::Emergency, 60, [ANN, BOB], 80);
        let shown_s = last_shown_s(&story.play(600, &["unshown=0", "unsettled=0"]));
        assert!(shown_s < 70.0, "at {shown_s} s with {dead:?} dead");
    }
}

#[test]
fn a_dead_bridge_two_hops_off_is_passed_by_a_longer_way() {
    let mut story = Story::new([0, 3], &[], &[&[0, 1, 4], &[1, 2], &[2, 3], &[4, 5], &[5, 6], &[6, 3]]);
    story.at(10, Action::Kill(vec![NodeId(2)]));
    story.send_as(Class::Emergency, 60, [ANN, BOB], 90);
    (0..20).for_each(|_| _ = story.send(60, [ANN, BOB], 40));
    story.send_as(Class::Bulk, 60, [ANN, BOB], 4000);
    story.settles_by(960);
}

#[test]
fn fiber_that_comes_and_goes_takes_little_duty() {
    let mut story = Story::new([0, 1], &[(0, 2, FIBER)], &[&[0, 1]]);
    starve(&mut story);
    let paths = || Paths { links: vec![LinkId(0)], channels: Vec::new() };
    for at_s in (0..HOUR_S).step_by(120) {
        story.at(at_s + 30, Action::Cut { paths: paths(), from: None });
        story.at(at_s + 90, Action::Restore(paths()));
    }
    // Two hellos, and news in a sixteenth of the 90 frames that the hour allows.
    let spent_s = story.play(HOUR_S, &[]).summary.channels["c0"].modems["n0"].airtime_s;
    assert!(spent_s < 9.0 * 0.385, "{spent_s} s");
}

#[test]
fn second_copies_of_old_emergencies_do_not_hold_a_text_up() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
    starve(&mut story);
    story.at(5, Action::Move { resident: CAI, node: None });
    (0..10).for_each(|turn| _ = story.send_as(Class::Emergency, 10 + 600 * turn, [ANN, CAI], 20));
    story.send(6 * HOUR_S, [ANN, BOB], 20);
    assert!(last_shown_s(&story.play(7 * HOUR_S, &["unshown=10"])) < (6 * HOUR_S + 600) as f64);
}

#[test]
fn a_new_plan_leaves_emergencies_their_duty() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1, 2]]);
    // Twice what the modem may send in an hour.
    story.crowd = vec![0; 12];
    (0..60).for_each(|turn| _ = story.send(10, [ResidentId(3 + turn % 12), BOB], 4000));
    story.at(500, Action::Publish { from: ANN, revoke: vec![NodeId(2)] });
    story.send_as(Class::Emergency, 2000, [ANN, BOB], 80);
    let outcome = story.play(2020, &[]);
    assert!(last_shown_s(&outcome) > 2000.0);
}

#[test]
fn a_photo_for_a_visitor_does_not_set_out_for_their_home_by_radio() {
    let mut story = Story::new([0, 2], &[(0, 1, FIBER)], &[&[0, 2]]);
    story.go(5, BOB, 1);
    story.at(30, Action::Move { resident: BOB, node: None });
    story.send_as(Class::Bulk, 60, [ANN, BOB], 2_000_000);
    story.go(HOUR_S, BOB, 1);
    let outcome = story.play(2 * HOUR_S, &["unshown=0", "unsettled=0"]);
    let spent_s = outcome.summary.channels["c0"].modems["n0"].airtime_s;
    assert!(last_shown_s(&outcome) > HOUR_S as f64 && spent_s < 30.0, "{spent_s} s");
}

/// The median wait of 100 houses' emergencies, which either of two hubs can pass on.
fn median_of_crowd_s(dead_hubs: Vec<NodeId>) -> u64 {
    let houses = Vec::from_iter(1..103);
    let mut story = Story::new([0, 0], &[(0, 1, FIBER), (0, 2, FIBER)], &[&houses]);
    story.region.equip(ModemKind::Sx1262);
    story.crowd = houses[2..].to_vec();
    story.at(290, Action::Kill(dead_hubs));
    (3..103).for_each(|who| _ = story.send_as(Class::Emergency, 300, [ResidentId(who), BOB], 20));
    let history = story.play(HOUR_S, &["unshown=0"]).history;
    let mut shown = history.iter().filter(|event| matches!(event.what, What::Shown { .. }));
    shown.nth(50).expect("100 emergencies").at.as_secs() - 300
}

#[test]
fn a_crowd_soon_leaves_a_dead_hub() {
    let [usual_s, waits_s @ ..] = [vec![], vec![NodeId(1)], vec![NodeId(2)]].map(median_of_crowd_s);
    assert!(waits_s.iter().all(|&it| it < 2 * usual_s), "the crowd waits {waits_s:?} s, and not {usual_s}");
}
