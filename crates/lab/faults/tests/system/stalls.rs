//! Emergencies and calls while nodes die, return and disagree. None may wait for a minute with a way open.

use harbor_bundle::Class;
use harbor_region::{ChannelId, ModemKind, NodeId};
use harbor_scenario::{Action, MessageId, Notice, Paths, ResidentId, StartDisk};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::story::*;
use crate::stranded::play_open;

const LIMITS: [&str; 2] = ["unshown=0", "stalled=0"];

/// Radio nodes in a row, each on a channel with the next. Ann lives at the first, Bob at the second, and Cai's desk is at the last.
fn row(nodes: u16, seed: u64) -> Story {
    let pairs = Vec::from_iter((1..nodes).map(|node| [node - 1, node]));
    let mut story = Story::new([0, 1], &[], &Vec::from_iter(pairs.iter().map(|pair| &pair[..])));
    story.region.equip(ModemKind::Sx1262);
    (story.desks, story.takers, story.seed) = (vec![CAI], vec![CAI], seed);
    story
}

fn call(story: &mut Story, at_s: u64, from: ResidentId) {
    let id = MessageId::Number(story.steps.len() as u64);
    story.at(at_s, Action::Call(Notice { id, from, text: "The water is in the house".into() }));
}

fn fade(story: &mut Story, channel: u16, [from_s, until_s]: [u64; 2]) {
    let paths = Paths { links: Vec::new(), channels: vec![ChannelId(channel)] };
    story.at(from_s, Action::Cut { paths: paths.clone(), from: None });
    story.at(until_s, Action::Restore(paths));
}

/// The far relay goes dark, and the one before it says so. Then all the relays go dark, and they return from the far end.
fn night(relays: u16, seed: u64) -> Story {
    let mut story = row(relays + 2, seed);
    story.outage(relays, [2, 8 * HOUR_S]);
    story.send(5, [BOB, CAI], 20);
    (1..relays).for_each(|relay| story.outage(relay, [1800, 8 * HOUR_S + 60 * u64::from(relays - relay)]));
    story
}

#[test]
fn a_call_after_dawn_passes_the_relays_that_were_accused_at_dusk() {
    for (relays, seed) in [2, 2, 2, 3, 5].into_iter().zip(1..) {
        let mut story = night(relays, seed);
        call(&mut story, 8 * HOUR_S + 60 * u64::from(relays), ANN);
        story.play(10 * HOUR_S, &LIMITS);
    }
}

#[test]
fn and_so_does_a_text_with_no_emergency_to_test_the_way() {
    for (relays, seed) in [2, 2, 3, 5].into_iter().zip(1..) {
        let mut story = night(relays, seed);
        let sent_s = 8 * HOUR_S + 60 * u64::from(relays);
        story.send(sent_s, [ANN, CAI], 20);
        let outcome = story.play(10 * HOUR_S, &LIMITS);
        assert!(crate::fairness::shown_s(&outcome, ANN) < sent_s + 120, "with {relays} relays");
    }
}

#[test]
fn a_call_tests_a_hop_that_has_faded_however_far_away() {
    for (nodes, seed) in [2, 3, 3, 3, 6, 9].into_iter().zip(1..) {
        let (mut story, ends_s) = (row(nodes, seed), 2 * HOUR_S + 70 * seed);
        fade(&mut story, nodes - 2, [2, ends_s]);
        story.send(5, [ANN, CAI], 20);
        call(&mut story, ends_s + 5, ANN);
        story.play(3 * HOUR_S, &LIMITS);
    }
}

#[test]
fn an_emergency_that_waits_for_hours_leaves_soon_after_a_fade() {
    for (nodes, seed) in [2, 3, 3, 6].into_iter().zip(1..) {
        let mut story = row(nodes, seed);
        fade(&mut story, nodes - 2, [2, 3 * HOUR_S + 130 * seed]);
        story.send_as(Class::Emergency, 60, [ANN, CAI], 20);
        story.send_as(Class::Emergency, 90, [CAI, ANN], 20);
        story.play(4 * HOUR_S, &LIMITS);
    }
}

#[test]
fn two_fades_in_a_row_are_tested_one_after_the_other() {
    for seed in 1..=4 {
        let mut story = row(6, seed);
        fade(&mut story, 4, [2, 2 * HOUR_S]);
        story.send(5, [ANN, CAI], 20);
        fade(&mut story, 1, [600, 2 * HOUR_S]);
        story.send(605, [ANN, ResidentId(3)], 20);
        story.crowd.push(3);
        call(&mut story, 2 * HOUR_S + 5, ANN);
        story.play(3 * HOUR_S, &LIMITS);
    }
}

/// A ring of twelve is cut in four places, and each part finds the cuts beside it. Hours later all but one are mended.
#[test]
fn emergencies_take_the_long_way_round_once_a_split_has_healed() {
    for seed in 1..=4 {
        let pairs = Vec::from_iter((0..12).map(|node| [node, (node + 1) % 12]));
        let mut story = Story::new([0, 0], &[], &Vec::from_iter(pairs.iter().map(|pair| &pair[..])));
        story.region.equip(ModemKind::Sx1262);
        (story.crowd, story.seed) = ((0..12).collect(), seed);
        let resident = |node: u32| ResidentId(3 + node);
        story.at(2, Action::Kill(vec![NodeId(11)]));
        [2, 5, 8].into_iter().for_each(|node| story.outage(node, [2, 3 * HOUR_S + 100 * u64::from(node)]));
        for [from, to] in [[0, 10], [10, 0], [3, 7], [7, 3], [1, 4], [9, 6]] {
            story.send_as(Class::Emergency, 60 + u64::from(from), [from, to].map(resident), 20);
        }
        story.play(5 * HOUR_S, &LIMITS);
    }
}

/// Ann's town hears that the relay to Cai's home is dark, and is then cut off itself. That relay returns in the night. So at dawn
/// her town sends the emergency to an heir in the next one, which knows that the home can be reached.
#[test]
fn an_old_emergency_soon_leaves_an_heir_that_its_sender_took_for_the_keeper() {
    for seed in 1..=6 {
        let mut story =
            Story::new([0, 1], &[(0, 1, WIFI), (3, 4, WIFI)], &[&[1, 2], &[2, 3], &[4, 5], &[5, 6]]);
        story.region.equip(ModemKind::Sx1262);
        story.seed = seed;
        story.outage(5, [2, HOUR_S]);
        story.send(5, [BOB, CAI], 20);
        story.outage(2, [1800, 6 * HOUR_S + 100 * seed]);
        story.send_as(Class::Emergency, 1900, [ANN, CAI], 20);
        story.play(12 * HOUR_S, &LIMITS);
    }
}

/// Four gateways die together, and their 1,000 residents walk to 20 radio nodes, four of which bridge to the next district.
fn dark_district(seed: u64) -> Story {
    let ring = [(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI), (3, 0, WIFI), (24, 25, WIFI)];
    let mut story = Story::new([24, 24], &ring, &[&Vec::from_iter(0..24), &[24, 25, 4, 5, 6, 7]]);
    story.region.equip(ModemKind::Sx1262);
    (story.crowd, story.seed) = ((0..4).cycle().take(1000).collect(), seed);
    story.at(60, Action::Kill((0..4).map(NodeId).collect()));
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut arrivals = Vec::from_iter((3..1003).map(|who| (rng.random_range(90..660), ResidentId(who))));
    arrivals.sort_unstable();
    arrivals.iter().for_each(|&(at_s, who)| story.go(at_s, who, rng.random_range(4..24)));
    for at_s in (300..1200).step_by(10) {
        let pair = [(); 2].map(|()| {
            let present = arrivals.partition_point(|&(since_s, _)| since_s + 10 < at_s);
            arrivals.remove(rng.random_range(0..present)).1
        });
        story.send_as(Class::Emergency, at_s, pair, 25);
    }
    story
}

#[test]
fn emergencies_cross_a_district_whose_gateways_have_all_gone_dark() {
    (1..=5).for_each(|seed| _ = dark_district(seed).play(2 * HOUR_S, &LIMITS));
}

/// The radio nodes stand in a grid, and each hears only those within two places of it.
#[test]
fn emergencies_cross_a_dark_district_whose_radios_are_hidden_from_each_other() {
    for seed in 1..=3 {
        let mut story = dark_district(seed);
        for (place, node) in (0..20).zip(&mut story.region.nodes[4..]) {
            (node.x_km, node.y_km) = (f64::from(place % 5), f64::from(place / 5));
        }
        story.region.nodes[..4].iter_mut().for_each(|gateway| gateway.x_km = 2.0);
        story.region.channels[0].range_km = Some(2.3);
        story.play(2 * HOUR_S, &LIMITS);
    }
}

/// A dark district's 1,000 residents all walk within a minute, and then its gateways return. Their notes fill the channel.
#[test]
#[should_panic(expected = "stalled is")]
fn known_issue_emergencies_pass_the_notes_of_a_crowd_that_moves_within_a_minute() {
    let ring = [(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI), (3, 0, WIFI), (24, 25, WIFI)];
    let mut story = Story::new([24, 24], &ring, &[&Vec::from_iter(0..24), &[24, 25, 4, 5, 6, 7]]);
    story.region.equip(ModemKind::Sx1262);
    story.crowd = (0..4).cycle().take(1000).chain([25; 40]).collect();
    (0..4).for_each(|gateway| story.outage(gateway, [60, 140]));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for who in 3..1003 {
        story.go(rng.random_range(70..120), ResidentId(who), rng.random_range(4..24));
    }
    for count in 0..40 {
        let pair = [1003 + count, 3 + count].map(ResidentId);
        story.send_as(Class::Emergency, 70 + 2 * u64::from(count), pair, 60);
    }
    story.play(HOUR_S, &LIMITS);
}

/// The accusers of a relay are both gone for good, and it returns with an empty disk.
#[test]
fn a_relay_that_returns_is_used_although_its_accusers_never_do() {
    for seed in 1..=4 {
        let mut story = Story::new([0, 1], &[], &[&[0, 1, 2, 3], &[3, 4]]);
        story.region.equip(ModemKind::Sx1262);
        (story.crowd, story.seed) = (vec![2], seed);
        story.at(2, Action::Kill(vec![NodeId(3)]));
        [BOB, ResidentId(3)].into_iter().for_each(|who| _ = story.send(5, [who, CAI], 20));
        story.at(900, Action::Kill(vec![NodeId(1), NodeId(2)]));
        story.at(2 * HOUR_S, Action::Start { nodes: vec![NodeId(3)], disk: StartDisk::Empty });
        story.send_as(Class::Emergency, 2 * HOUR_S + 30, [ANN, CAI], 20);
        story.play(3 * HOUR_S, &["stalled=0", "unshown=2"]);
    }
}

/// Fiber is in doubt, so her node counts on a satellite link whose window has just closed, although radios lead round.
#[test]
fn a_call_that_has_missed_a_window_takes_the_radio_way() {
    play_open("7010");
}

/// Losses come in runs. The relay on the way round a dead one has lost its record of duty, and spends all that this leaves it.
#[test]
#[should_panic(expected = "after a way opened")]
fn known_issue_an_emergency_soon_passes_a_relay_that_has_lost_its_record_of_duty() {
    play_open("7066");
}

/// Ann can't sense the last node of her channel, so a jam could explain her misses, as could a run of losses.
#[test]
fn an_emergency_soon_turns_to_the_heir_of_a_home_that_has_just_gone_dark() {
    for (burst, seed) in [1.0, 1.0, 4.0, 4.0].into_iter().zip(1..) {
        let mut story = Story::new([0, 1], &[(4, 5, WIFI)], &[&[0, 1, 2, 3], &[2, 4]]);
        story.region.equip(ModemKind::Sx1262);
        let channel = &mut story.region.channels[0];
        (channel.range_km, channel.loss, channel.burst, story.seed) = (Some(2.1), 0.05, burst, seed);
        story.at(100, Action::Kill(vec![NodeId(1)]));
        story.go(105, BOB, 4);
        story.send_as(Class::Emergency, 110, [ANN, BOB], 20);
        story.play(HOUR_S, &LIMITS);
    }
}

/// Either of two relays leads on. Their far channels fade for a moment, in which one dies. A later emergency finds that out.
#[test]
fn an_emergency_that_dies_with_a_relay_is_sent_again_by_the_node_before() {
    for relay in [2, 3] {
        let mut story = Story::new([0, 1], &[], &[&[0, 1], &[1, 2, 3], &[2, 4], &[3, 4]]);
        story.region.equip(ModemKind::Sx1262);
        story.send_as(Class::Emergency, 100, [ANN, CAI], 20);
        [2, 3].into_iter().for_each(|channel| fade(&mut story, channel, [100, 102]));
        story.at(102, Action::Kill(vec![NodeId(relay)]));
        story.send_as(Class::Emergency, 104, [BOB, CAI], 20);
        story.play(HOUR_S, &LIMITS);
    }
}
