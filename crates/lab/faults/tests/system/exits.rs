//! Which of several borders mail takes.

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId};
use harbor_scenario::{Action, Paths, StartDisk};

use crate::story::{ANN, BOB, FIBER, HOUR_S, Story, WIFI};
use crate::stranded::play_open;

#[test]
fn mail_enters_a_district_that_is_cut_in_two_by_the_border_of_its_own_part() {
    // Its second border is with the same node, another of that county, or a third county. Ann lives on either side of the first.
    for (counties, far) in [("aaabb", 3), ("aaabb", 4), ("aaabc", 4)] {
        for (home, has_moved) in [(3, false), (0, false), (3, true)] {
            let links = [(0, 1, WIFI), (1, 2, WIFI), (0, 3, WIFI), (1, far, WIFI), (3, 4, WIFI)];
            let mut story = Story::of_counties(counties, [home, if has_moved { 0 } else { 2 }], &links, &[]);
            story.sever(0);
            story.go(60, BOB, 2);
            for pair in [[ANN, BOB], [BOB, ANN]] {
                story.send_as(Class::Emergency, 100, pair, 60);
                story.send(101, pair, 60);
            }
            story.play(200, &["unshown=0", "unsettled=0", "all_p100_s=5"]);
        }
    }
}

#[test]
fn two_nodes_of_a_channel_agree_on_the_exit() {
    play_open("103100080");
}

#[test]
fn two_radio_nodes_pass_no_receipt_to_and_fro() {
    play_open("215001847");
}

#[test]
fn trial_215000460_settles_within_a_day() {
    play_open("215000460");
}

/// Ann writes to Bob once the first link is cut.
fn passes(counties: &str, homes: [u16; 2], links: &[(u16, u16, &str)]) {
    let mut story = Story::of_counties(counties, homes, links, &[]);
    story.sever(0);
    story.send_as(Class::Emergency, 100, [ANN, BOB], 60);
    story.send(101, [ANN, BOB], 60);
    story.play(200, &["unshown=0"]);
}

#[test]
fn mail_reaches_a_district_behind_one_that_is_cut_in_two() {
    let shut = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 86400, for_s = 5";
    passes(
        "abbbcd",
        [4, 1],
        &[(2, 3, WIFI), (1, 2, FIBER), (0, 2, WIFI), (3, 4, WIFI), (0, 4, FIBER), (1, 5, shut)],
    );
}

#[test]
fn mail_passes_a_county_that_is_cut_in_two_by_the_part_that_borders_its_target() {
    passes("aabcd", [2, 4], &[(0, 1, WIFI), (1, 2, WIFI), (0, 3, FIBER), (4, 0, WIFI), (3, 1, FIBER)]);
}

#[test]
fn mail_passes_both_parts_of_a_county_on_its_way_to_one_that_neither_borders() {
    passes("aabcd", [0, 4], &[(0, 1, WIFI), (0, 2, FIBER), (2, 1, WIFI), (1, 3, WIFI), (3, 4, WIFI)]);
}

#[test]
fn a_spare_goes_round_again_if_the_far_border_was_down() {
    let mut story = Story::of_counties("aab", [0, 1], &[(0, 1, FIBER), (0, 2, WIFI), (2, 1, WIFI)], &[]);
    [0, 2].into_iter().for_each(|link| story.sever(link));
    story.send(200, [ANN, BOB], 60);
    story.at(210, Action::Kill(vec![NodeId(2)]));
    story.at(220, Action::Start { nodes: vec![NodeId(2)], disk: StartDisk::Empty });
    story.at(400, Action::Restore(Paths { links: vec![LinkId(2)], channels: Vec::new() }));
    story.settles_by(3600);
}

#[test]
fn a_home_soon_hears_of_one_who_came_to_the_other_part_while_its_border_was_down() {
    let mut story = Story::of_counties("abba", [3, 3], &[(1, 0, WIFI), (2, 1, FIBER), (2, 3, FIBER)], &[]);
    story.at(44, Action::Move { resident: BOB, node: None });
    story.send(48, [ANN, BOB], 60);
    story.outage(1, [58, 120]);
    story.go(120, BOB, 0);
    story.settles_by(300);
}

/// The last node of a row is Bob's home, and the first of that row has its part's only border.
fn bob_goes_to_the_other_part(carrier: &str, row: u16, is_wiped: bool) {
    let home = row + 1;
    let mut links = vec![(0, 2, carrier), (0, 1, WIFI), (1, 2, WIFI)];
    links.extend((2..home).map(|node| (node, node + 1, carrier)));
    let mut story = Story::of_counties(&format!("ab{}", "a".repeat(row.into())), [1, home], &links, &[]);
    story.sever(0);
    story.at(20, Action::Move { resident: BOB, node: None });
    if is_wiped {
        let nodes = Vec::from_iter((2..=home).map(NodeId::numbered));
        story.at(30, Action::Kill(nodes.clone()));
        story.at(40, Action::Start { nodes, disk: StartDisk::Empty });
    }
    story.send(100, [ANN, BOB], 60);
    story.go(120, BOB, 0);
    story.send(200, [ANN, BOB], 60);
    story.settles_by(300);
}

#[test]
fn a_home_that_has_forgotten_a_resident_sends_her_mail_to_the_other_part() {
    for (carrier, row) in [(FIBER, 1), (FIBER, 6), (WIFI, 1), (WIFI, 6)] {
        bob_goes_to_the_other_part(carrier, row, true);
    }
}

#[test]
fn word_from_the_other_part_reaches_a_home_behind_a_border_node_that_never_knew_her() {
    [FIBER, WIFI].into_iter().for_each(|carrier| bob_goes_to_the_other_part(carrier, 6, false));
}

#[test]
fn mail_goes_round_to_one_who_has_gone_home_from_the_part_where_she_was_last_seen() {
    let mut story = Story::of_counties("aab", [0, 1], &[(0, 1, FIBER), (0, 2, WIFI), (2, 1, WIFI)], &[]);
    story.go(1, BOB, 0);
    story.send(5, [BOB, ANN], 60);
    story.sever(0);
    story.go(100, BOB, 1);
    story.send_as(Class::Emergency, 200, [ANN, BOB], 60);
    story.settles_by(210);
}

/// The life that his app has forgotten had outbid an earlier one, which put its notes in a later era.
#[test]
fn mail_follows_an_app_abroad_that_is_put_back_to_an_earlier_era() {
    let mut story = Story::of_counties("aab", [0, 0], &[(0, 1, WIFI), (1, 2, WIFI)], &[]);
    story.untold = vec![BOB];
    story.at(10, Action::BackupApp(BOB));
    story.go(20, BOB, 1);
    story.at(30, Action::RestoreApp(BOB));
    story.at(40, Action::Move { resident: BOB, node: None });
    story.at(50, Action::RestoreApp(BOB));
    story.go(60, BOB, 2);
    story.send(200, [ANN, BOB], 60);
    story.play(6 * HOUR_S, &["unshown=0"]);
}
