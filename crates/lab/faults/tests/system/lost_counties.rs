//! Mail for a county that nothing leads to.

use std::time::Duration;

use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, StartDisk, Step};

use crate::story::{ANN, BOB, HOUR_S, Story, WIFI};
use crate::stranded::{load_open, play_open};

/// Bob's county is node 0, and is destroyed with node 1, which is its only neighbour and has all its heirs.
/// Ann's has nodes 2 and 3, the next 4 and 5, and the last 6 and 7.
fn ann_writes_to_bob_at(shelter: u16, more_borders: &[(u16, u16)]) {
    let links = (0..7).map(|node| (node, node + 1)).chain(more_borders.iter().copied());
    let links = Vec::from_iter(links.map(|(a, b)| (a, b, WIFI)));
    let mut story = Story::of_counties("abccddee", [3, 0], &links, &[]);
    story.at(10, Action::Kill(vec![NodeId(0), NodeId(1)]));
    story.go(100, BOB, shelter);
    story.send(200, [ANN, BOB], 60);
    story.settles_by(2 * HOUR_S);
}

#[test]
fn mail_finds_him_in_any_county_where_nothing_leads_to_his_own() {
    [2, 5, 7].into_iter().for_each(|shelter| ann_writes_to_bob_at(shelter, &[]));
}

#[test]
fn and_where_two_counties_each_count_on_the_others_way_there() {
    [2, 5, 7].into_iter().for_each(|shelter| ann_writes_to_bob_at(shelter, &[(1, 4)]));
}

/// No gossip tells the border of a shelter that only a radio reaches, and its notes have no keeper to go to.
#[test]
fn mail_finds_him_at_a_shelter_that_only_a_radio_reaches() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI)];
    let mut story = Story::of_counties("abcdd", [2, 0], &links, &[&[3, 4]]);
    story.at(10, Action::Kill(vec![NodeId(0), NodeId(1)]));
    story.go(100, BOB, 4);
    story.send(200, [ANN, BOB], 60);
    story.settles_by(6 * HOUR_S);
}

#[test]
fn and_in_a_county_that_only_a_radio_reaches() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI), (5, 6, WIFI)];
    for shelter in [4, 6, 7] {
        let mut story = Story::of_counties("abcddeee", [2, 0], &links, &[&[3, 4], &[3, 5], &[6, 7]]);
        story.at(10, Action::Kill(vec![NodeId(0), NodeId(1)]));
        story.go(100, BOB, shelter);
        story.send(200, [ANN, BOB], 60);
        story.settles_by(12 * HOUR_S);
    }
}

/// His own county is all that lay beyond the border, so his shelter itself knows that his notes have no way.
#[test]
fn and_where_his_hosts_border_led_to_those_two() {
    let links = [(0, 1, WIFI), (1, 3, WIFI), (2, 3, WIFI)];
    let mut story = Story::of_counties("abcdd", [2, 0], &links, &[&[3, 4]]);
    story.at(10, Action::Kill(vec![NodeId(0), NodeId(1)]));
    story.go(100, BOB, 4);
    story.send(200, [ANN, BOB], 60);
    story.settles_by(6 * HOUR_S);
}

/// Ann's county has a second part, which alone borders on Bob's. Her neighbour reaches it by another node than that border's.
#[test]
fn mail_crosses_its_own_countys_other_part_on_its_way_abroad() {
    play_open("340000061");
}

/// The fiber's cut splits a county, whose spares for its other part come back to it. They once made 11,000 more.
#[test]
fn spares_that_come_back_from_a_neighbour_do_not_breed() {
    let script = load_open("310002064");
    let mut steps = Vec::from_iter(script.scenario.timeline().expect("a timeline").flatten());
    let at = Duration::from_secs(1200);
    steps.retain(|step| step.at < at);
    steps.push(Step { at, action: Action::End });
    let outcome = harbor_sim::play(&script.scenario.with_steps(steps), &script.settings.options(), &mut ())
        .expect("it plays");
    let spares = outcome.summary.counts["sent_round"];
    assert!(spares < 1000, "{spares} spares went round");
}

/// journal/bugs/lost-in-split-counties.md has the causes of this and the next, which are drawn with `splits`.
#[test]
fn every_text_of_trial_310003079_is_shown() {
    play_open("310003079");
}

#[test]
fn every_text_of_trial_310003157_is_shown_and_has_its_receipt() {
    play_open("310003157");
}

/// Bob's home and the three borders nearest to it are destroyed. That leaves nodes 4 and 5 of his county, which only the
/// neighbour's node 6 joins. He stays there before he moves to node 4, and node 5 never hears that he has left.
fn bob_has_left_the_neighbour(pair: [ResidentId; 2]) -> Story {
    let mut story = Story::of_counties("aaaaaab", [5, 0], &[(5, 6, WIFI)], &[&[0, 1, 2, 3, 4, 6]]);
    story.region.channels[0].loss = 0.2;
    story.at(10, Action::Kill(Vec::from_iter((0..4).map(NodeId))));
    story.go(20, BOB, 6);
    story.go(1200, BOB, 4);
    story.send(1800, pair, 60);
    story
}

#[test]
fn a_host_sends_texts_and_receipts_on_to_a_part_that_their_keeper_knows_nothing_of() {
    [[ANN, BOB], [BOB, ANN]].into_iter().for_each(|pair| bob_has_left_the_neighbour(pair).settles_by(HOUR_S));
}

#[test]
fn mail_that_a_forgetful_host_keeps_handing_back_tries_every_border() {
    for pair in [[ANN, BOB], [BOB, ANN]] {
        let mut story = bob_has_left_the_neighbour(pair);
        story.at(1400, Action::Kill(vec![NodeId(6)]));
        story.at(1410, Action::Start { nodes: vec![NodeId(6)], disk: StartDisk::Empty });
        story.settles_by(24 * HOUR_S);
    }
}

/// Nodes 0 and 1 are one county, and node 2's radios join them. So many chains of links through two more counties each
/// seem a better way to node 2, and are cut.
fn mail_passes_broken_ways(ways: u16) {
    let chains = (0..ways).map(|way| (3 + 2 * way, 4 + 2 * way));
    let links = chains.clone().flat_map(|(near, far)| [(0, near, WIFI), (near, far, WIFI), (far, 2, WIFI)]);
    let (links, letters) = (Vec::from_iter(links), &"aabcdefgh"[..usize::from(3 + 2 * ways)]);
    for pair in [[ANN, BOB], [BOB, ANN]] {
        let mut story = Story::of_counties(letters, [0, 1], &links, &[&[0, 2], &[2, 1]]);
        story.at(10, Action::Kill(Vec::from_iter(chains.clone().map(|(_, far)| NodeId::numbered(far)))));
        story.send(600, pair, 60);
        story.settles_by(2 * HOUR_S);
    }
}

#[test]
fn mail_for_another_part_tries_a_second_and_a_third_neighbour() {
    (1..=2).for_each(mail_passes_broken_ways);
}

/// A trail names three counties at most, and such a spare's own is one of them.
#[test]
#[should_panic(expected = "unshown")]
fn known_issue_mail_for_another_part_tries_a_fourth_neighbour() {
    mail_passes_broken_ways(3);
}

#[test]
fn every_call_of_trial_420000541_is_shown() {
    play_open("420000541");
}

/// The one node that joined her shelter to her county is destroyed. Her home stands, and never hears that she has moved.
#[test]
#[should_panic(expected = "never shown")]
fn known_issue_mail_follows_a_reader_to_a_part_that_only_a_neighbour_joins() {
    play_open("cut_off_reader");
}
