//! Mail between counties, through faults that only one county knows of.

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, DiskState, ResidentId, StartDisk};
use harbor_sim::Outcome;

use crate::story::{ANN, BOB, CAI, FIBER, HOUR_S, Story, WIFI, WINDOW};

const SATELLITE: &str = "carrier = 'satellite', rate_bps = 1000000, delay_ms = 30";
/// Its window is nearly always open, but no county sends mail round by a way that has one.
const NO_WAY_BACK: &str = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 300, for_s = 295";
const SETTLED: [&str; 2] = ["unshown=0", "unsettled=0"];

/// One letter for each node's county.
fn story(counties: &str, homes: [u16; 2], links: &[(u16, u16, &str)], channels: &[&[u16]]) -> Story {
    let mut story = Story::new(homes, links, channels);
    story.counties = counties.chars().map(String::from).collect();
    story
}

fn chat(story: &mut Story, at_s: u64) {
    for pair in [[ANN, BOB], [BOB, ANN]] {
        story.send_as(Class::Emergency, at_s, pair, 60);
        story.send(at_s + 1, pair, 60);
        story.send(at_s + 2, pair, 60);
    }
}

fn settles(story: Story, end_s: u64, limit: &str) -> Outcome {
    story.play(end_s, &[SETTLED[0], SETTLED[1], limit])
}

fn count(outcome: &Outcome, name: &str) -> u64 {
    outcome.summary.counts.get(name).copied().unwrap_or(0)
}

#[test]
fn mail_of_every_class_crosses_counties_that_lie_between_by_link_and_by_radio() {
    let mut story =
        story("aabbbcdd", [0, 7], &[(0, 1, WIFI), (4, 5, FIBER)], &[&[1, 2, 3], &[3, 4], &[5, 6], &[6, 7]]);
    chat(&mut story, 20);
    story.send_as(Class::Bulk, 300, [ANN, BOB], 3000);
    settles(story, HOUR_S, "all_p100_s=90");
}

#[test]
fn after_a_cut_mail_takes_the_states_hub_and_not_the_long_way_by_radio() {
    let links = [(0, 1, FIBER), (1, 2, FIBER), (2, 3, FIBER), (0, 4, SATELLITE), (3, 4, SATELLITE)];
    let mut story = story("abcds", [0, 3], &links, &[&[0, 1], &[1, 2], &[2, 3]]);
    (0..3).for_each(|link| story.sever(link));
    chat(&mut story, 60);
    let outcome = settles(story, 600, "all_p100_s=1");
    assert!(["emergency", "text"].iter().all(|&it| !outcome.summary.air_bytes.contains_key(it)));
}

#[test]
fn mail_turns_back_from_a_county_whose_far_border_is_down_and_goes_round_by_another() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (0, 3, WIFI), (3, 4, WIFI), (4, 2, WIFI)];
    let mut story = story("abcde", [0, 2], &links, &[]);
    story.sever(1);
    chat(&mut story, 100);
    settles(story, 200, "all_p100_s=1");
}

#[test]
fn mail_for_a_county_that_is_gone_does_not_circle_and_arrives_when_it_is_back() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (2, 0, WIFI), (1, 3, WIFI), (2, 3, WIFI)];
    let mut story = story("abcd", [0, 3], &links, &[]);
    story.outage(3, [10, 6 * HOUR_S]);
    story.send(100, [ANN, BOB], 60);
    let outcome = story.play(11 * HOUR_S, &SETTLED);
    assert!(count(&outcome, "forwarded") < 400, "{:?}", outcome.summary.counts);
}

#[test]
fn a_text_that_dies_with_a_node_of_another_county_is_repaired_though_its_sender_has_left() {
    for by_radio in [false, true] {
        let (links, channels): (&[_], &[&[u16]]) =
            if by_radio { (&[], &[&[0, 1], &[1, 2]]) } else { (&[(0, 1, WIFI)], &[&[1, 2]]) };
        let mut story = story("abb", [0, 2], links, channels);
        story.at(5, Action::Move { resident: BOB, node: None });
        story.send(20, [ANN, BOB], 60);
        story.at(25, Action::Move { resident: ANN, node: None });
        story.at(200, Action::Kill(vec![NodeId(2)]));
        story.at(210, Action::Start { nodes: vec![NodeId(2)], disk: StartDisk::Empty });
        story.go(220, BOB, 2);
        story.play(5 * HOUR_S, &["unshown=0"]);
    }
}

#[test]
fn the_halves_of_a_county_reach_each_other_through_a_neighbour_only_once_it_is_cut_in_two() {
    for is_cut in [false, true] {
        let links = [(1, 4, FIBER), (0, 1, WIFI), (2, 3, WIFI), (4, 5, WIFI)];
        let mut story = story("aabbaa", [0, 5], &links, &[&[1, 2], &[3, 4]]);
        if is_cut {
            story.sever(0);
        }
        chat(&mut story, 100);
        let outcome = settles(story, HOUR_S, "all_p100_s=90");
        assert_eq!(count(&outcome, "sent_round") > 0, is_cut);
    }
}

#[test]
fn texts_go_round_a_neighbours_node_whose_disk_has_failed() {
    for (by_radio, failing) in [(false, 2), (false, 3), (true, 2)] {
        let links = [(0, 1, WIFI), (1, 3, WIFI), (3, 4, WIFI), (2, 4, WIFI), (0, 2, WIFI)];
        let mut story = match by_radio {
            true => story("aabbb", [0, 4], &links[2..4], &[&[0, 1], &[0, 2], &[1, 3]]),
            false => story("aabbb", [0, 4], &links, &[]),
        };
        story.at(10, Action::Disk { nodes: vec![NodeId(failing)], state: DiskState::Failing });
        chat(&mut story, 100);
        let outcome = settles(story, 2 * HOUR_S, if by_radio { "all_p100_s=1800" } else { "all_p100_s=60" });
        assert!(count(&outcome, "held_for_failing_neighbour") < 100, "{:?}", outcome.summary.counts);
    }
}

#[test]
fn mail_follows_a_resident_into_the_other_half_of_her_county() {
    // She goes before the cut, with it, after it, and when the text is already waiting for her.
    for goes_s in [6, 10, 100, 1000] {
        let links = [(1, 4, FIBER), (0, 1, WIFI), (2, 3, WIFI), (4, 5, WIFI)];
        let mut story = story("aabbaa", [0, 1], &links, &[&[1, 2], &[3, 4]]);
        story.sever(0);
        story.at(5, Action::Move { resident: BOB, node: None });
        story.go(goes_s, BOB, 5);
        chat(&mut story, 200);
        story.settles_by(HOUR_S / 2);
    }
}

/// Ann sends Bob a file that the only channel between them can't carry in its lifetime.
fn oversized_file(counties: &str) -> Story {
    let mut story = story(counties, [0, 3], &[(0, 1, WIFI), (2, 3, WIFI)], &[&[1, 2]]);
    story.region.channels[0].duty = 0.005;
    story.send_as(Class::Bulk, 100, [ANN, BOB], 1_000_000);
    story
}

/// Then Cai sends a small one over that channel.
fn small_file_behind_an_oversized_one(counties: &str) {
    let mut story = oversized_file(counties);
    story.go(10, CAI, 1);
    story.send_as(Class::Bulk, 2 * HOUR_S, [CAI, BOB], 500);
    story.play(24 * HOUR_S, &["accepted_unshown=1", "all_p50_s=14400"]);
}

#[test]
fn within_one_county_an_oversized_file_is_refused_and_holds_up_no_other() {
    oversized_file("aaaa").play(73 * HOUR_S, &["expired=0"]);
    small_file_behind_an_oversized_one("aaaa");
}

#[test]
fn a_file_that_is_too_large_for_the_air_abroad_is_refused() {
    oversized_file("abbb").play(73 * HOUR_S, &["expired=0"]);
}

#[test]
fn a_neighbours_oversized_file_holds_up_none_of_ours() {
    small_file_behind_an_oversized_one("abbb");
}

#[test]
fn a_neighbours_large_file_gives_way_to_ours_and_then_goes_on_from_where_it_was() {
    let mut story = story("abbb", [0, 3], &[(0, 1, WIFI), (2, 3, WIFI)], &[&[1, 2]]);
    story.region.channels[0].duty = 0.02;
    story.send_as(Class::Bulk, 100, [ANN, BOB], 200_000);
    story.go(10, CAI, 1);
    (1..4).for_each(|turn| _ = story.send_as(Class::Bulk, turn * 8000, [CAI, BOB], 2000));
    let outcome = story.play(24 * HOUR_S, &["unshown=0", "refused=0", "all_p50_s=3600"]);
    assert!(outcome.summary.air_bytes["bulk"] < 240_000, "{:?}", outcome.summary.air_bytes);
}

#[test]
fn a_photo_for_a_node_abroad_is_refused_only_if_every_way_there_takes_the_air() {
    for (home, refusals) in [(1, 0), (2, 0), (3, 1)] {
        let mut story = story("abbb", [0, home], &[(0, 1, WIFI), (1, 2, FIBER)], &[&[1, 2], &[2, 3]]);
        story.send_as(Class::Bulk, 100, [ANN, BOB], 1_000_000);
        let outcome = story.play(600, &["accepted_unshown=0"]);
        assert_eq!(outcome.summary.drops.get("refused_too_large").copied().unwrap_or(0), refusals);
    }
}

/// Ann writes to Bob, who is away. Cai's text from a third county is then to wait for him at the same gateway.
fn text_waits_abroad_beside_a_flood_of(texts: u32) {
    let mut story = story("abc", [0, 1], &[(0, 1, WIFI), (1, 2, WIFI)], &[]);
    story.region.nodes[1].storage_bytes = 1 << 20;
    story.at(5, Action::Move { resident: BOB, node: None });
    (0..texts).for_each(|count| _ = story.send(10 + u64::from(count), [ANN, BOB], 4000));
    story.send(600, [CAI, BOB], 4000);
    story.at(HOUR_S, Action::Kill(vec![NodeId(2)]));
    story.go(HOUR_S + 60, BOB, 1);
    story.play(4 * HOUR_S, &["unshown=0"]);
}

#[test]
fn a_gateway_keeps_mail_from_two_neighbours() {
    text_waits_abroad_beside_a_flood_of(10);
}

#[test]
fn a_gateway_keeps_mail_from_one_neighbour_while_another_floods_it() {
    text_waits_abroad_beside_a_flood_of(200);
}

#[test]
fn a_node_beyond_a_hop_by_radio_keeps_mail_from_one_neighbour_while_another_floods_it() {
    let mut story = story("abbc", [0, 2], &[(0, 1, WIFI), (1, 3, WIFI)], &[&[1, 2]]);
    story.region.nodes[2].storage_bytes = 1 << 20;
    story.region.channels[0].duty = 1.0;
    story.crowd = vec![2];
    let other = ResidentId(3);
    [BOB, other].into_iter().for_each(|resident| story.at(5, Action::Move { resident, node: None }));
    (0..200).for_each(|count| _ = story.send(10 + count, [ANN, BOB], 4000));
    story.send(3 * HOUR_S, [CAI, other], 4000);
    story.at(4 * HOUR_S, Action::Kill([0, 1, 3].map(NodeId).into()));
    story.go(4 * HOUR_S + 60, other, 2);
    story.play(5 * HOUR_S, &["unshown=200"]);
}

/// Each case with borders by which the county between can send mail back, and with borders by which it can't.
fn with_either_border<T: Copy>(cases: &[T]) -> impl Iterator<Item = (&'static str, T)> {
    [WIFI, NO_WAY_BACK].into_iter().flat_map(move |border| cases.iter().map(move |&case| (border, case)))
}

/// The nearer of two ways is through a county that takes mail and keeps it, as its one link is shut for a week.
fn county_between(border: &str) -> Story {
    let shut = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 604800, for_s = 30";
    let near = [(0, 1, border), (1, 2, shut), (2, 3, border)];
    let far = [(0, 4, WIFI), (4, 5, WINDOW), (5, 6, WINDOW), (6, 3, WIFI)];
    story("abbcddd", [0, 3], &[&near[..], &far].concat(), &[])
}

#[test]
fn mail_and_its_receipts_go_round_a_county_that_takes_them_and_passes_nothing_on() {
    for (border, (class, repairs)) in with_either_border(&[(Class::Emergency, 2), (Class::Normal, 1)]) {
        let mut story = county_between(border);
        story.send_as(class, 1000, [ANN, BOB], 60);
        assert!(count(&story.play(HOUR_S, &SETTLED), "repairs_by_radio") >= repairs || border == WIFI);
    }
}

#[test]
fn a_county_between_that_is_wiped_or_destroyed_loses_nothing_though_the_sender_has_left() {
    // Bob lives beyond that county, or has fled there from Ann's own node.
    for (border, (is_destroyed, home)) in with_either_border(&[(false, 3), (true, 3), (false, 0), (true, 0)])
    {
        let hourly = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 3600, for_s = 300";
        let near = [(0, 1, border), (1, 2, hourly), (2, 3, border)];
        let far = [(0, 4, WIFI), (4, 5, WINDOW), (5, 6, WINDOW), (6, 3, WIFI)];
        let mut story = story("abbcddd", [0, home], &[&near[..], &far].concat(), &[]);
        story.go(10, BOB, 3);
        for class in [Class::Emergency, Class::Normal, Class::Normal, Class::Bulk] {
            story.send_as(class, 1000, [ANN, BOB], 60);
        }
        story.at(1010, Action::Move { resident: ANN, node: None });
        let nodes = vec![NodeId(1), NodeId(2)];
        story.at(1020, Action::Kill(nodes.clone()));
        if !is_destroyed {
            story.at(1021, Action::Start { nodes, disk: StartDisk::Empty });
        }
        assert!(count(&story.play(5 * HOUR_S, &["unshown=0"]), "repairs_by_radio") >= 4 || border == WIFI);
    }
}

#[test]
fn an_evacuees_notes_and_her_mail_go_round_a_county_that_passes_nothing_on() {
    for (border, writer_at) in with_either_border(&[0, 4]) {
        let mut story = county_between(border);
        story.crowd = vec![writer_at];
        story.go(1000, ANN, 3);
        story.send(2000, [ResidentId(3), ANN], 60);
        story.play(24 * HOUR_S, &SETTLED);
    }
}

/// The other way takes at most ten minutes.
#[test]
fn a_text_soon_goes_round_a_county_that_passes_nothing_on() {
    for border in [WIFI, NO_WAY_BACK] {
        let mut story = county_between(border);
        story.send(1000, [ANN, BOB], 60);
        let wait_s = crate::fairness::shown_s(&story.play(3 * HOUR_S, &SETTLED), ANN) - 1000;
        assert!(wait_s < 45 * 60, "the text waits for a repair, for {wait_s} s");
    }
}

/// The text's origin is destroyed, so its only copy waits at a shelter that Ann has left.
#[test]
fn a_homes_answer_goes_round_a_county_that_passes_nothing_on() {
    let mut story = county_between(NO_WAY_BACK);
    story.crowd = vec![4];
    story.go(1000, ANN, 3);
    story.at(1100, Action::Move { resident: ANN, node: None });
    story.send(2 * HOUR_S, [ResidentId(3), ANN], 60);
    story.at(2 * HOUR_S + 10, Action::Move { resident: ResidentId(3), node: None });
    let nodes = vec![NodeId(1), NodeId(4)];
    story.at(3 * HOUR_S, Action::Kill(nodes.clone()));
    story.at(3 * HOUR_S + 1, Action::Start { nodes, disk: StartDisk::Empty });
    story.go(4 * HOUR_S, ANN, 0);
    story.play(24 * HOUR_S, &["unshown=0"]);
}
