//! What a node's links carry of its health, in regions of each size.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Capacity, ContactState, Segment, SegmentId};
use harbor_health::{Board, Record};
use harbor_region::{Node, NodeId, NodeKeys, NodeKind, Plan, Region};
use harbor_routing::{CarrierId, Graph};
use harbor_tap::Rider;

const WAY: (CarrierId, SegmentId) = (CarrierId(0), SegmentId(0));

/// At one end of a link that is up.
fn board(now: Instant, nodes: usize, me: u32, seed: u8) -> Board {
    let nodes = (0..nodes).map(|number| Node::new(number.to_string(), NodeKind::Gateway, [0.0; 2])).collect();
    let link = Segment {
        name: "fiber".into(),
        members: vec![NodeId(0), NodeId(1)],
        hearers: None,
        delay: Duration::from_millis(2),
        bytes_per_s: 1e6,
        framing: Duration::ZERO,
        turns: harbor_carrier::Turns::PLAIN,
        largest_sealed_bytes: 1000,
        capacity: Capacity::Unmetered { window: None, is_fragile: true },
    };
    let graph = Graph::new(Arc::new(Plan::unkeyed(Region { nodes, ..Region::default() })), vec![vec![link]]);
    let keys = NodeKeys::new([1; 32], [2; 32]);
    let mut board = Board::new(now, graph.into(), NodeId(me), &keys, [seed; 32]);
    Rider::handle_contact(&mut board, now, WAY, ContactState::Up);
    board
}

/// The minutes in which it sends its record. Another of its links goes down in minute 7.
fn minutes_told(nodes: usize) -> Vec<u64> {
    let mut board = board(Instant::ZERO, nodes, 0, 3);
    let tells = |&minute: &u64| {
        let now = Instant::ZERO + Duration::from_mins(minute);
        board.publish(now, Record { links_down: if minute < 7 { 0 } else { 2 }, ..Record::default() });
        board.drive(now);
        Rider::message(&mut board, now, WAY, 1000, true).is_some()
    };
    (0..15).filter(tells).collect()
}

#[test]
fn a_large_region_hears_news_at_once_and_the_rest_less_often() {
    assert_eq!(minutes_told(1000), Vec::from_iter(0..15));
    assert_eq!(minutes_told(5000), [0, 5, 7, 12]);
}

#[test]
fn a_record_that_follows_another_within_a_second_takes_its_place_also_across_a_restart() {
    for seed in 0..100 {
        let mut now = Instant::ZERO + Duration::from_mins(1);
        let mut boards = [board(now, 2, 0, 200), board(now, 2, 1, 201)];
        for (step, hindrance) in (1..=4).enumerate() {
            if step == 2 {
                boards[0] = board(now, 2, 0, seed);
                for state in [ContactState::Down, ContactState::Up] {
                    Rider::handle_contact(&mut boards[1], now, WAY, state);
                }
            }
            boards[0].publish(now, Record { hindrance, ..Record::default() });
            for _ in 0..if step % 2 == 0 { 1 } else { 40 } {
                for from in [0, 1] {
                    boards[from].drive(now);
                    if let Some(message) = Rider::message(&mut boards[from], now, WAY, 1000, true) {
                        Rider::handle_message(&mut boards[1 - from], now, WAY, NodeId::at(from), &message);
                    }
                }
                now += Duration::from_millis(100);
            }
            let heard = Record::decode(&boards[1].heard(now)[0].record).map(|it| it.hindrance);
            assert!(step % 2 == 0 || heard == Some(hindrance), "seed {seed}: {heard:?} for {hindrance}");
        }
    }
}

#[test]
fn a_step_of_an_update_is_said_once_more_after_a_few_hops_worth_of_rounding() {
    let (mut board, mut record) = (board(Instant::ZERO, 2, 0, 3), Record::default());
    record.notes.update.number = 1;
    let wants_another = |at_s| {
        let now = Instant::ZERO + Duration::from_secs(at_s);
        board.publish(now, record);
        board.wants_record(now + Duration::from_secs(15))
    };
    assert_eq!([0, 15].map(wants_another), [true, false]);
}
