//! Mail that the usual ways lead astray: round loops, past a home that is alive, or after stale notes.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::ToNode;
use harbor_region::{ChannelId, LinkId, NodeId, NodeKind};
use harbor_scenario::{Action, Paths, ResidentId, StartDisk, What};
use harbor_sim::Tap;

use crate::story::{ANN, BOB, CAI, FIBER, HOUR_S, Story, WIFI, WINDOW};

#[test]
fn gateways_that_each_count_on_the_others_fiber_find_the_way_that_is_left() {
    let links = [(0, 1, FIBER), (1, 4, FIBER), (4, 5, FIBER), (5, 6, FIBER)];
    let mut story = Story::new([0, 6], &links, &[&[1, 2], &[2, 3], &[3, 5], &[0, 1, 4]]);
    story.sever(2);
    story.send(60, [ANN, BOB], 20);
    story.settles_by(HOUR_S / 2);
}

#[test]
fn a_node_with_only_fiber_is_reached_when_the_nearer_end_of_its_fiber_is_dead() {
    let mut story =
        Story::new([0, 5], &[(2, 5, FIBER), (4, 5, FIBER)], &[&[0, 1], &[1, 2, 3], &[3, 6], &[6, 4]]);
    story.at(10, Action::Kill(vec![NodeId(2)]));
    story.send(60, [ANN, BOB], 20);
    story.settles_by(3 * HOUR_S);
}

#[test]
fn a_window_stands_in_for_a_dead_bridge() {
    let links = [(1, 3, WINDOW), (3, 4, WIFI)];
    let mut story = Story::new([0, 5], &links, &[&[0, 1, 2], &[2, 4, 5]]);
    story.at(10, Action::Kill(vec![NodeId(2)]));
    story.send(60, [ANN, BOB], 20);
    story.settles_by(6 * HOUR_S);
}

#[test]
fn a_receipt_that_follows_a_trail_of_stale_notes_arrives_wherever_the_trail_ends() {
    for trail in [[3, 4, 5, 6], [3, 0, 5, 6]] {
        let mut story = Story::new([0, 1], &[], &[&[0, 1, 2, 3, 4, 5, 6]]);
        story.at(5, Action::Move { resident: BOB, node: None });
        story.go(10, ANN, 2);
        story.send(20, [ANN, BOB], 20);
        (3..).zip(trail).for_each(|(turn, node)| story.go(turn * 100, ANN, node));
        story.go(900, BOB, 1);
        story.settles_by(6 * HOUR_S);
    }
}

#[test]
fn a_home_that_was_out_for_a_while_soon_hears_of_a_move_that_it_missed() {
    let mut story = Story::new([1, 1], &[], &[&[0, 1, 2, 3]]);
    story.outage(1, [10, 1000]);
    story.go(20, ANN, 0);
    story.go(400, ANN, 3);
    story.go(500, BOB, 0);
    story.send(2000, [ANN, BOB], 20);
    story.settles_by(HOUR_S);
}

#[test]
fn a_note_gets_into_a_home_that_is_full_of_its_residents_mail() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1, 2]]);
    story.region.nodes[1].storage_bytes = 32 << 10;
    story.at(5, Action::Move { resident: BOB, node: None });
    (0..600).for_each(|_| _ = story.send(10, [ANN, BOB], 20));
    story.go(HOUR_S, BOB, 2);
    story.settles_by(12 * HOUR_S);
}

#[test]
fn mail_that_a_full_home_refused_soon_goes_to_an_heir_when_that_home_dies() {
    let mut story = Story::new([2, 1], &[], &[&[0, 1, 2]]);
    story.region.nodes[1].storage_bytes = 32 << 10;
    story.at(5, Action::Move { resident: BOB, node: None });
    (0..30).for_each(|_| _ = story.send(10, [ANN, BOB], 1000));
    story.at(3 * HOUR_S, Action::Kill(vec![NodeId(1)]));
    story.go(3 * HOUR_S, BOB, 0);
    // The home took at most 40% of its store, and those twelve must wait for repair.
    story.play(4 * HOUR_S, &["unshown=12"]);
}

#[test]
fn mail_for_one_who_never_comes_back_does_not_block_the_small_nodes_that_it_waits_at() {
    let mut story = Story::new([0, 2], &[], &[&[0, 1], &[1, 2], &[2, 3]]);
    story.region.nodes[1..3].iter_mut().for_each(|node| node.storage_bytes = 32 << 10);
    story.at(5, Action::Move { resident: BOB, node: None });
    (0..80).for_each(|_| _ = story.send(10, [ANN, BOB], 1000));
    let id = story.send(4 * HOUR_S, [ANN, CAI], 1000);
    let delivered = What::Delivered { id };
    assert!(story.play(8 * HOUR_S, &[]).history.iter().any(|event| event.what == delivered));
}

#[test]
fn two_who_shelter_at_a_relay_get_their_mail_when_every_home_and_heir_is_gone() {
    let mut story = Story::new([0, 2], &[(0, 1, FIBER), (1, 2, FIBER)], &[]);
    story.region.nodes[1].kind = NodeKind::Relay;
    story.at(10, Action::Kill(vec![NodeId(2)]));
    story.go(20, ANN, 1);
    story.at(30, Action::Kill(vec![NodeId(0)]));
    story.at(30, Action::Move { resident: BOB, node: None });
    story.go(40, BOB, 1);
    story.at(50, Action::Move { resident: BOB, node: None });
    story.send(60, [ANN, BOB], 20);
    story.go(3 * HOUR_S, BOB, 1);
    story.settles_by(5 * HOUR_S);
}

#[test]
fn mail_that_has_no_keeper_left_goes_to_a_recipient_who_turns_up_later() {
    let mut story = Story::new([0, 2], &[(0, 1, FIBER), (1, 2, FIBER)], &[]);
    story.region.nodes[1].kind = NodeKind::Relay;
    story.at(10, Action::Kill(vec![NodeId(0), NodeId(2)]));
    story.go(20, ANN, 1);
    story.send(60, [ANN, BOB], 20);
    story.at(100, Action::Move { resident: ANN, node: None });
    story.go(HOUR_S, BOB, 1);
    story.play(HOUR_S + 60, &["unshown=0"]);
}

/// Bob's home is node 0, and its first heir node 1. Sixty of his neighbours shelter with him at node 3.
fn evacuation() -> Story {
    let mut story = Story::new([2, 0], &[], &[&[0, 1, 2, 3]]);
    story.crowd = vec![0; 60];
    (1..63).for_each(|resident| story.go(10 + u64::from(resident), ResidentId(resident), 3));
    story
}

#[test]
fn a_shelter_tells_the_heir_as_soon_as_a_home_that_had_its_notes_is_lost() {
    let mut story = evacuation();
    story.at(600, Action::Kill(vec![NodeId(0)]));
    story.send(610, [ANN, BOB], 20);
    story.settles_by(1500);
}

#[test]
fn a_home_soon_hears_of_a_move_whichever_end_is_out_just_then() {
    for (node, outage) in [(3, [22, 30]), (0, [15, 100]), (0, [23, 80]), (0, [23, 200])] {
        let mut story = Story::new([0, 0], &[], &[&[0, 1, 2], &[2, 3]]);
        story.go(20, BOB, 3);
        story.outage(node, outage);
        story.send(10 + outage[1], [ANN, BOB], 20);
        story.settles_by(900);
    }
}

#[test]
fn a_refresh_tells_a_home_that_has_lost_its_disk() {
    let mut story = evacuation();
    story.at(600, Action::Kill(vec![NodeId(0)]));
    story.at(601, Action::Start { nodes: vec![NodeId(0)], disk: StartDisk::Empty });
    story.send(610, [ANN, BOB], 20);
    story.settles_by(2400);
}

#[test]
fn a_note_takes_about_a_dozen_bytes_and_is_refreshed_ever_less_often() {
    let mut story = evacuation();
    story.go(100, ANN, 2);
    story.send(12 * HOUR_S - 100, [ANN, BOB], 20);
    // At once, and after half an hour, and then two, four and four hours more.
    let bytes = story.play(12 * HOUR_S, &["unshown=0"]).summary.air_bytes["note"];
    assert!((5 * 61 * 9..5 * 61 * 14).contains(&bytes), "{bytes}");
}

#[test]
fn a_crowd_that_is_too_large_for_a_small_nodes_disk_is_still_found() {
    let mut story = Story::new([0, 1], &[(0, 1, WIFI)], &[]);
    story.region.nodes.iter_mut().for_each(|node| node.storage_bytes = 64 << 10);
    story.crowd = vec![0; 600];
    for resident in (3..603).map(ResidentId) {
        story.go(10, resident, 1);
        story.send(20 + u64::from(resident.0), [ANN, resident], 20);
    }
    story.settles_by(700);
}

#[derive(Default)]
struct Wiretap {
    moved: Vec<[u8; 32]>,
    written: Vec<u8>,
}

impl Tap for Wiretap {
    fn written(&mut self, _: Duration, _: LinkId, _: NodeId, bytes: &mut Bytes) {
        self.written.extend(&bytes[..]);
    }

    fn to_node(&mut self, _: Duration, _: NodeId, packet: &mut ToNode) {
        if let ToNode::Attach(attach) = packet {
            self.moved.extend(attach.note.map(|note| note.key.0));
        }
    }
}

#[test]
fn no_note_crosses_a_link_in_clear() {
    let (mut story, mut tap) = (Story::new([0, 0], &[(0, 1, WIFI)], &[]), Wiretap::default());
    story.go(10, BOB, 1);
    story.send(20, [ANN, BOB], 20);
    story.play_through(&mut tap, 30, &["unshown=0"]);
    let [key] = tap.moved[..] else { panic!("Bob moved once") };
    assert!(tap.written.len() > 100 && !tap.written.windows(8).any(|window| window == &key[..8]));
}

#[test]
fn texts_left_on_a_destroyed_node_go_again_from_the_shelter_though_the_air_is_busy() {
    let mut story = Story::new([0, 2], &[], &[&[0, 1], &[1, 2]]);
    story.crowd = vec![1; 40];
    story.at(5, Action::Cut { paths: Paths { links: Vec::new(), channels: vec![ChannelId(0)] }, from: None });
    let texts: Vec<_> = (0..20).map(|_| story.send(10, [ANN, BOB], 40)).collect();
    story.at(15, Action::Kill(vec![NodeId(0)]));
    story.go(16, ANN, 1);
    for n in 0..480 {
        story.send(20 + 30 * u64::from(n), [ResidentId(3 + n % 40), CAI], 600);
    }
    let outcome = story.play(4 * HOUR_S + 60, &[]);
    let is_soon =
        |what: What| outcome.history.iter().any(|event| event.what == what && event.at.as_secs() < 600);
    assert!(texts.into_iter().all(|id| is_soon(What::Delivered { id })));
}
