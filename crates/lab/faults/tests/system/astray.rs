//! Mail that the usual ways lead astray: round loops, past a home that is alive, or after stale notes.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId, NodeKind, Region};
use harbor_scenario::{
    Action, Body, Message, MessageId, Paths, Resident, ResidentId, Scenario, StartDisk, Step, What,
};
use harbor_sim::Outcome;

use crate::valley::play_within;

const ANN: ResidentId = ResidentId(0);
const BOB: ResidentId = ResidentId(1);
const CAI: ResidentId = ResidentId(2);
const HOUR_S: u64 = 3600;

const FIBER: &str = "carrier = 'fiber', rate_bps = 100000000, delay_ms = 2";
const WIFI: &str = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5";
const WINDOW: &str = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 300, for_s = 30";

struct Story {
    region: Region,
    /// Ann's, and then Bob's. Cai lives at the last node.
    homes: [u16; 2],
    steps: Vec<Step>,
}

impl Story {
    /// Nodes stand in a row, and those with a link are gateways.
    fn new(homes: [u16; 2], links: &[(u16, u16, &str)], channels: &[&[u16]]) -> Self {
        let wired: Vec<_> = links.iter().flat_map(|&(a, b, _)| [a, b]).collect();
        let last = channels.concat().into_iter().chain(wired.clone()).max().unwrap_or(0);
        let node = |n| {
            let kind = if wired.contains(&n) { "gateway" } else { "radio" };
            format!("{{ name = 'n{n}', kind = '{kind}', x_km = {n}.0, y_km = 0.0, storage_mib = 16 }},")
        };
        let link = |(l, (a, b, carrier))| format!("{{ name = 'l{l}', a = 'n{a}', b = 'n{b}', {carrier} }},");
        let channel = |(c, members): (usize, &&[u16])| {
            let members: Vec<_> = members.iter().map(|n| format!("n{n}")).collect();
            let radio = "rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.0, duty = 0.1";
            format!("{{ name = 'c{c}', members = {members:?}, {radio} }},")
        };
        let text = format!(
            "node = [{}]\nlink = [{}]\nchannel = [{}]",
            (0..=last).map(node).collect::<String>(),
            links.iter().copied().enumerate().map(link).collect::<String>(),
            channels.iter().enumerate().map(channel).collect::<String>(),
        );
        Self { region: Region::parse(&text).expect("a sound region"), homes, steps: Vec::new() }
    }

    fn at(&mut self, at_s: u64, action: Action) {
        self.steps.push(Step { at: Duration::from_secs(at_s), action });
    }

    fn sever(&mut self, link: u16) {
        let paths = Paths { links: vec![LinkId(link)], channels: Vec::new() };
        self.at(10, Action::Cut { paths, from: None });
    }

    fn outage(&mut self, node: u16, [from_s, until_s]: [u64; 2]) {
        self.at(from_s, Action::Kill(vec![NodeId(node)]));
        self.at(until_s, Action::Start { nodes: vec![NodeId(node)], disk: StartDisk::Kept });
    }

    fn go(&mut self, at_s: u64, resident: ResidentId, node: u16) {
        self.at(at_s, Action::Move { resident, node: Some(NodeId(node)) });
    }

    fn send(&mut self, at_s: u64, [from, to]: [ResidentId; 2], bytes: usize) {
        let (id, lifetime) = (MessageId::Number(self.steps.len() as u64), Message::DEFAULT_LIFETIME);
        let (class, body) = (Class::Normal, Body::Bytes(bytes));
        self.at(at_s, Action::Send(Message { id, from, to, class, body, lifetime }));
    }

    /// Every message must be shown, and have its receipt, by then.
    fn settles_by(self, end_s: u64) {
        self.play(end_s, &["unshown=0", "unsettled=0"]);
    }

    fn play(mut self, end_s: u64, limits: &[&str]) -> Outcome {
        self.at(end_s, Action::End);
        self.steps.sort_by_key(|step| step.at);
        let resident = |(name, home): (&str, _)| Resident { name: name.into(), home: NodeId(home) };
        let homes = self.homes.into_iter().chain([self.region.nodes.len() as u16 - 1]);
        let residents = ["ann", "bob", "cai"].into_iter().zip(homes).map(resident).collect();
        let scenario = Scenario::new(self.region, residents, vec![(ANN, BOB)], self.steps);
        play_within(&scenario, 1, &mut (), true, limits).0
    }
}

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
    (0..600).for_each(|_| story.send(10, [ANN, BOB], 20));
    story.go(HOUR_S, BOB, 2);
    story.settles_by(12 * HOUR_S);
}

#[test]
fn mail_that_a_full_home_refused_soon_goes_to_an_heir_when_that_home_dies() {
    let mut story = Story::new([2, 1], &[], &[&[0, 1, 2]]);
    story.region.nodes[1].storage_bytes = 32 << 10;
    story.at(5, Action::Move { resident: BOB, node: None });
    (0..30).for_each(|_| story.send(10, [ANN, BOB], 1000));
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
    (0..80).for_each(|_| story.send(10, [ANN, BOB], 1000));
    let id = MessageId::Number(story.steps.len() as u64);
    story.send(4 * HOUR_S, [ANN, CAI], 1000);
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
