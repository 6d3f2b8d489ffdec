//! What a node's links carry of its health, in regions of each size.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Capacity, ContactState, Segment, SegmentId};
use harbor_health::{Board, Record};
use harbor_region::{Node, NodeId, NodeKeys, NodeKind, Plan, Region};
use harbor_routing::{CarrierId, Graph};
use harbor_tap::Rider;

/// The minutes in which it sends its record. Another of its links goes down in minute 7.
fn minutes_told(nodes: usize) -> Vec<u64> {
    let nodes = (0..nodes).map(|number| Node::new(number.to_string(), NodeKind::Gateway, [0.0; 2])).collect();
    let link = Segment {
        name: "fiber".into(),
        members: vec![NodeId(0), NodeId(1)],
        hearers: None,
        delay: Duration::from_millis(2),
        bytes_per_s: 1e6,
        framing: Duration::ZERO,
        largest_sealed_bytes: 1000,
        capacity: Capacity::Unmetered { window: None, is_fragile: true },
    };
    let graph = Graph::new(Arc::new(Plan::unkeyed(Region { nodes, ..Region::default() })), vec![vec![link]]);
    let keys = NodeKeys::new([1; 32], [2; 32]);
    let (mut board, way) =
        (Board::new(Instant::ZERO, graph.into(), NodeId(0), &keys, [3; 32]), (CarrierId(0), SegmentId(0)));
    Rider::handle_contact(&mut board, Instant::ZERO, way, ContactState::Up);
    let tells = |&minute: &u64| {
        let now = Instant::ZERO + Duration::from_mins(minute);
        board.publish(now, Record { links_down: if minute < 7 { 0 } else { 2 }, ..Record::default() });
        board.drive(now);
        Rider::message(&mut board, now, way, 1000, true).is_some()
    };
    (0..15).filter(tells).collect()
}

#[test]
fn a_large_region_hears_news_at_once_and_the_rest_less_often() {
    assert_eq!(minutes_told(1000), Vec::from_iter(0..15));
    assert_eq!(minutes_told(5000), [0, 5, 7, 12]);
}
