//! Emergencies for people whom their homes don't know where to find.

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, StartDisk};

use crate::fairness::{delivered_s, shown_s};
use crate::story::*;

const CROWD: u32 = 1500;
const SHELTER: u16 = 2;
/// A crowd's news takes a quarter of an hour, and a refresh comes after half an hour.
const LIMITS: [&str; 2] = ["unshown=0", "reach_emergency_p100_s=60"];

/// Wi-Fi joins the first two nodes, and one channel all five. Ann lives at the second, and Cai at the last.
fn town(bobs_home: u16) -> Story {
    let mut story = Story::new([1, bobs_home], &[(0, 1, WIFI), (0, SHELTER, FIBER)], &[&[0, 1, 2, 3, 4]]);
    story.sever(1);
    story
}

/// Bob's neighbours come to the shelter from second 600 to 660.
fn crowded_town() -> Story {
    let mut story = town(0);
    story.crowd = vec![0; CROWD as usize];
    (0..CROWD).for_each(|n| story.go(600 + u64::from(n * 60 / CROWD), ResidentId(3 + n), SHELTER));
    story
}

#[test]
fn an_emergency_finds_anyone_in_a_crowd() {
    let mut story = crowded_town();
    for n in 0..4 {
        story.send_as(Class::Emergency, 670 + u64::from(10 * n), [ANN, ResidentId(CROWD - n)], 60);
    }
    story.play(HOUR_S, &LIMITS);
}

#[test]
fn an_emergency_finds_anyone_in_a_crowd_that_comes_from_many_homes_at_once() {
    const HOMES: u16 = 40;
    let mut story = Story::new([1, 0], &[(0, SHELTER, FIBER)], &[&Vec::from_iter(0..3 + HOMES)]);
    story.sever(0);
    story.crowd = (3..3 + HOMES).cycle().take(600).collect();
    (0..600).for_each(|n| story.go(600 + u64::from(n / 100), ResidentId(3 + n), SHELTER));
    for n in (560..600).step_by(3) {
        story.send_as(Class::Emergency, 660, [ResidentId(n % 2), ResidentId(3 + n)], 60);
    }
    story.play(1500, &LIMITS);
}

#[test]
fn so_does_one_that_waits_at_the_node_that_she_has_left() {
    let mut story = crowded_town();
    for n in 0..4 {
        let resident = ResidentId(CROWD - n);
        story.go(200, resident, 3);
        story.at(260, Action::Move { resident, node: None });
        story.send_as(Class::Emergency, 300 + u64::from(10 * n), [ANN, resident], 60);
    }
    story.play(HOUR_S, &LIMITS);
}

#[test]
fn a_phone_that_is_on_for_a_minute_gets_its_emergency_wherever_it_is() {
    let mut story = town(0);
    for (at_s, node) in (200..).step_by(900).zip([2, 3, 4, 0, 3, 1]) {
        story.at(at_s, Action::Move { resident: BOB, node: None });
        story.send_as(Class::Emergency, at_s + 780, [ANN, BOB], 60);
        story.go(at_s + 840, BOB, node);
    }
    story.play(2 * HOUR_S, &LIMITS);
}

#[test]
fn a_wiped_home_learns_from_its_heir_where_its_people_are() {
    let mut story = town(0);
    story.go(200, BOB, SHELTER);
    story.at(400, Action::Kill(vec![NodeId(0)]));
    story.at(410, Action::Start { nodes: vec![NodeId(0)], disk: StartDisk::Empty });
    story.send_as(Class::Emergency, 440, [ANN, BOB], 60);
    story.play(HOUR_S, &LIMITS);
}

/// By IP an emergency costs its sender nothing, so only the keeper can hold its spares to a share of the air.
#[test]
fn a_flood_of_emergencies_for_an_absent_resident_leaves_the_air_to_others() {
    let mut story = crowded_town();
    story.crowd.extend([0].into_iter().chain([1; 900]));
    let absent = ResidentId(3 + CROWD);
    story.at(100, Action::Move { resident: absent, node: None });
    (0..900).for_each(|n| _ = story.send_as(Class::Emergency, 700, [ResidentId(4 + CROWD + n), absent], 190));
    let call = story.send_as(Class::Emergency, 1200, [BOB, ResidentId(3)], 60);
    let text = story.send(1200, [ANN, ResidentId(4)], 60);
    let outcome = story.play(2 * HOUR_S, &[]);
    assert!(delivered_s(&outcome, call) < 1230 && delivered_s(&outcome, text) < 1800);
    assert!((1..250).contains(&outcome.summary.counts["searched"]));
}

/// For an hour, keys move between two shelters faster than the air can tell of them.
fn flooded_town() -> Story {
    let mut story = town(0);
    story.crowd = vec![0; CROWD as usize];
    for (round, n) in (0..12).flat_map(|round| (0..CROWD).map(move |n| (round, n))) {
        story.go(u64::from(100 + round * 300 + n / 5), ResidentId(3 + n), SHELTER + ((round + n) % 2) as u16);
    }
    story
}

#[test]
fn a_flood_of_moves_starves_no_newcomers_note() {
    let mut story = flooded_town();
    story.crowd.extend([0; 8]);
    for newcomer in (3 + CROWD..).take(8).map(ResidentId) {
        story.go(1000, newcomer, SHELTER);
        story.send(1100, [ANN, newcomer], 60);
    }
    story.play(3700, &["unshown=0"]);
}

/// The recipient lives at the shelter, so neither the text nor its receipt needs a note.
#[test]
#[should_panic(expected = "the receipt waits behind the notes")]
fn known_issue_a_flood_of_moves_holds_up_no_receipt() {
    let wait_s = |mut story: Story| {
        let host = ResidentId(3 + story.crowd.len() as u32);
        story.crowd.push(SHELTER);
        let text = story.send(1100, [ANN, host], 60);
        let outcome = story.play(12 * HOUR_S, &["unshown=0", "unsettled=0"]);
        delivered_s(&outcome, text) - shown_s(&outcome, ANN)
    };
    let [quiet_s, flooded_s] = [town(0), flooded_town()].map(wait_s);
    assert!(quiet_s < 600, "the control took {quiet_s} s");
    assert!(flooded_s < 600, "the receipt waits behind the notes for {flooded_s} s");
}
