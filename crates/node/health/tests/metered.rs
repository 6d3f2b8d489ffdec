//! What a satellite link carries of a large region's health.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Capacity, ContactState, Segment, SegmentId};
use harbor_health::{Board, Record};
use harbor_region::{Link, Medium, Node, NodeId, NodeKeys, NodeKind, Plan, Region};
use harbor_routing::{CarrierId, Graph};
use harbor_tap::Rider;

const NODES: usize = 300;
const HUB: usize = 0;
const VALLEY: usize = 1;
/// TCP, the session's seal and the mark that answers a message.
const PACKET_COST_BYTES: usize = 450;

/// Every other node has a link to the hub, and the valley's is by satellite.
struct Star {
    boards: Vec<Board>,
    second: u64,
    satellite_bytes: usize,
    records: Vec<Record>,
}

fn way(spoke: usize) -> (CarrierId, SegmentId) {
    (CarrierId(0), SegmentId(spoke as u16 - 1))
}

impl Star {
    fn new() -> Self {
        let nodes =
            (0..NODES).map(|number| Node::new(number.to_string(), NodeKind::Gateway, [0.0; 2])).collect();
        let medium = |spoke| if spoke == VALLEY { Medium::Satellite } else { Medium::Fiber };
        let link = |spoke: usize| Link::usual(spoke.to_string(), [HUB, spoke].map(NodeId::at), medium(spoke));
        let links = Vec::from_iter((1..NODES).map(link));
        let segment = |link: &Link| Segment {
            name: link.name.clone(),
            members: vec![link.a, link.b],
            hearers: None,
            delay: link.delay,
            bytes_per_s: 1e6,
            framing: Duration::ZERO,
            turns: harbor_carrier::Turns::PLAIN,
            largest_sealed_bytes: 1000,
            capacity: Capacity::Unmetered { window: None, is_fragile: false },
        };
        let segments = vec![links.iter().map(segment).collect()];
        let graph = Arc::new(Graph::new(
            Plan::unkeyed(Region { nodes, links, ..Region::default() }).into(),
            segments,
        ));
        let keys = NodeKeys::new([1; 32], [2; 32]);
        let board =
            |node| Board::new(Instant::ZERO, graph.clone(), NodeId::at(node), &keys, [node as u8; 32]);
        let mut boards = Vec::from_iter((0..NODES).map(board));
        for (spoke, board) in boards.iter_mut().enumerate().skip(1) {
            Rider::handle_contact(board, Instant::ZERO, way(spoke), ContactState::Up);
        }
        // Only the valley need be told.
        Rider::handle_contact(&mut boards[HUB], Instant::ZERO, way(VALLEY), ContactState::Up);
        Self { boards, second: 0, satellite_bytes: 0, records: vec![Record::default(); NODES] }
    }

    fn now(&self) -> Instant {
        Instant::ZERO + Duration::from_secs(self.second)
    }

    fn tick(&mut self) {
        self.second += 1;
        let now = self.now();
        for (node, board) in self.boards.iter_mut().enumerate() {
            if self.second % 60 == node as u64 % 60 {
                board.publish(now, self.records[node]);
            }
            board.drive(now);
        }
        for (from, to) in (1..NODES).map(|spoke| (spoke, HUB)).chain([(HUB, VALLEY)]) {
            let way = way(from.max(to));
            while let Some(message) = Rider::message(&mut self.boards[from], now, way, 10_000, true) {
                self.satellite_bytes +=
                    usize::from(from.max(to) == VALLEY) * (message.len() + PACKET_COST_BYTES);
                assert!(Rider::handle_message(&mut self.boards[to], now, way, NodeId::at(from), &message));
            }
        }
    }
}

#[test]
fn it_takes_a_few_megabytes_a_day_brings_news_at_once_and_makes_nobody_seem_overdue() {
    let mut star = Star::new();
    (0..120).for_each(|_| star.tick());
    star.satellite_bytes = 0;
    for _ in 0..1800 {
        star.tick();
        let [hub, valley] = [HUB, VALLEY].map(|node| star.boards[node].status(star.now()));
        assert_eq!([hub.overdue, valley.overdue, valley.heard], [0, 0, NODES as u64]);
    }
    assert!(48 * star.satellite_bytes < 3_000_000, "{} bytes in half an hour", star.satellite_bytes);

    let (now, stuck) = (star.now(), Record { hindrance: 1, ..Record::default() });
    star.records[7] = stuck;
    star.boards[7].publish(now, stuck);
    (0..3).for_each(|_| star.tick());
    assert_eq!(Record::decode(&star.boards[VALLEY].heard(star.now())[7].record), Some(stuck));
}
