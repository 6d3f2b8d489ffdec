//! A link that opens once a day or less hides no way that is open, and carries what it can.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, DiskState, ResidentId};

use crate::story::{ANN, BOB, CAI, HOUR_S, Story, WIFI};

const DAILY: &str =
    "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 86400, for_s = 1800, offset_s = 43200";

const FERRY_S: u64 = 12 * HOUR_S;

fn write_all(story: &mut Story, at_s: u64) {
    for (class, bytes) in [(Class::Emergency, 60), (Class::Normal, 60), (Class::Bulk, 200_000)] {
        story.send_as(class, at_s, [ANN, BOB], bytes);
    }
}

/// Three counties in a ring, whose first two also have a ferry. The lasting link between those is cut.
fn ring() -> Story {
    let mut story =
        Story::of_counties("abc", [0, 1], &[(0, 1, WIFI), (1, 2, WIFI), (0, 2, WIFI), (0, 1, DAILY)], &[]);
    story.sever(0);
    story
}

#[test]
fn mail_goes_round_by_a_third_county_while_a_borders_ferry_is_away() {
    for at_s in [10, 100] {
        let mut story = ring();
        write_all(&mut story, at_s);
        story.settles_by(160);
    }
}

#[test]
fn mail_at_a_closed_window_goes_round_once_that_way_opens() {
    let mut story = ring();
    story.outage(2, [10, 600]);
    write_all(&mut story, 100);
    story.settles_by(700);
}

#[test]
fn mail_whose_way_round_is_cut_too_takes_the_first_ferry() {
    let mut story = ring();
    story.sever(1);
    write_all(&mut story, 100);
    let outcome = story.play(13 * HOUR_S, &["unshown=0", "unsettled=0"]);
    assert!(outcome.summary.counts["forwarded"] < 100, "{:?}", outcome.summary.counts);
}

#[test]
fn mail_finds_an_evacuee_of_a_lost_county_before_its_ferry_is_missed() {
    // The refuge is node 1. She is there, in the sender's county, or beyond either.
    for shelter in [1, 2, 3, 4] {
        let links = [(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI), (0, 2, DAILY), (1, 3, WIFI), (2, 4, WIFI)];
        let mut story = Story::of_counties("abcde", [2, 0], &links, &[]);
        story.at(10, Action::Kill(vec![NodeId(0)]));
        story.go(60, BOB, shelter);
        write_all(&mut story, 100);
        story.settles_by(200);
    }
}

#[test]
fn mail_follows_an_islander_abroad_without_waiting_for_her_ferry() {
    for (counties, goes_s) in [("aab", 50), ("aab", 200), ("abc", 50), ("abc", 200)] {
        let mut story = Story::of_counties(counties, [0, 1], &[(0, 1, DAILY), (0, 2, WIFI)], &[]);
        story.go(goes_s, BOB, 2);
        write_all(&mut story, 100);
        story.settles_by(260);
    }
}

fn link_and_ferry() -> Story {
    Story::of_counties("abb", [0, 1], &[(0, 1, WIFI), (1, 2, WIFI), (0, 2, DAILY)], &[])
}

#[test]
fn a_text_that_a_neighbour_has_no_room_for_sends_no_other_to_the_ferry() {
    let mut story = link_and_ferry();
    story.crowd = vec![1; 3];
    let [dee, eve, fay] = [3, 4, 5].map(ResidentId);
    [dee, eve, fay].into_iter().for_each(|resident| story.at(5, Action::Move { resident, node: None }));
    story.send_as(Class::Bulk, 10, [BOB, eve], 2_500_000);
    story.send_as(Class::Bulk, 20, [ANN, dee], 5_500_000);
    story.send(100, [ANN, fay], 60);
    story.send(140, [ANN, BOB], 60);
    story.play(200, &["unshown=3"]);
}

#[test]
fn texts_that_a_neighbours_failed_disk_refuses_take_the_ferry_when_it_comes() {
    let mut story = link_and_ferry();
    story.at(10, Action::Disk { nodes: vec![NodeId(1)], state: DiskState::Failing });
    (0..3).for_each(|turn| _ = story.send(11 * HOUR_S + turn, [ANN, CAI], 60));
    story.play(13 * HOUR_S, &["unshown=0"]);
}

#[test]
fn an_empty_ferry_takes_any_file_that_was_admitted() {
    let calls = [0, 150].map(|at_s| {
        format!("carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 300, for_s = 60, offset_s = {at_s}")
    });
    let mut story = Story::new([0, 2], &[(0, 1, &calls[0]), (1, 2, &calls[1])], &[]);
    story.region.nodes[0].storage_bytes = 64 << 20;
    story.region.nodes[1].storage_bytes = 12 << 20;
    story.send_as(Class::Bulk, 100, [ANN, BOB], 8_000_000);
    story.send(340, [ANN, BOB], 60);
    story.play(520, &["unshown=0", "refused=0"]);
}

#[test]
fn a_file_may_wait_for_a_ferry_for_as_long_as_it_lives() {
    for (days, refusals) in [(14, 0), (3, 1)] {
        let weekly = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 604800, for_s = 1800, offset_s = 345600";
        let mut story = Story::new([0, 1], &[(0, 1, weekly)], &[]);
        story.send_as(Class::Bulk, 100, [ANN, BOB], 20_000);
        if let Action::Send(message) = &mut story.steps[0].action {
            message.lifetime = Duration::from_secs(days * 24 * HOUR_S);
        }
        let outcome = story.play(97 * HOUR_S, &["accepted_unshown=0"]);
        assert_eq!(outcome.summary.drops.get("refused_too_large").copied().unwrap_or(0), refusals);
    }
}

#[test]
fn a_video_that_waits_for_a_ferry_keeps_no_file_from_passing_its_pier() {
    let brief = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 86400, for_s = 200";
    for inbound in [WIFI, brief] {
        let mut story =
            Story::new([0, 2], &[(0, 1, inbound), (1, 2, DAILY), (1, 3, WIFI), (1, 4, WIFI)], &[]);
        (story.region.nodes[1].storage_bytes, story.crowd) = (12 << 20, vec![3]);
        story.send_as(Class::Bulk, 100, [ANN, BOB], 8_000_000);
        story.send_as(Class::Bulk, 300, [CAI, ResidentId(3)], 100_000);
        story.play(330, &["unshown=1", "refused=0"]);
    }
}

#[test]
fn mail_that_has_gone_round_and_is_delivered_leaves_its_room_at_the_window() {
    send_photos_round("abca");
}

fn send_photos_round(counties: &str) {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (0, 2, WIFI), (0, 1, DAILY), (0, 3, WIFI)];
    let mut story = Story::of_counties(counties, [3, 1], &links, &[]);
    story.sever(0);
    (0..8).for_each(|turn| _ = story.send_as(Class::Bulk, 100 + 30 * turn, [ANN, BOB], 2_000_000));
    story.play(400, &["unshown=0", "refused=0"]);
}

#[test]
fn mail_that_has_gone_round_leaves_its_room_at_a_window_in_a_county_between() {
    send_photos_round("abcd");
}

/// The third county has no way on, so each comes back to the pier, whose store then refuses the rest.
#[test]
fn photos_that_have_come_back_to_a_full_pier_take_the_first_ferry() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (0, 2, WIFI), (0, 1, DAILY), (0, 3, WIFI)];
    let mut story = Story::of_counties("abca", [3, 1], &links, &[]);
    [1, 3].into_iter().for_each(|node| story.region.nodes[node].storage_bytes = 64 << 20);
    [0, 1].into_iter().for_each(|link| story.sever(link));
    (0..8).for_each(|turn| _ = story.send_as(Class::Bulk, FERRY_S - 300 + 3 * turn, [ANN, BOB], 2_000_000));
    story.at(FERRY_S - 200, Action::Kill(vec![NodeId(2)]));
    story.play(FERRY_S + 100, &["unshown=0", "refused=0"]);
}
