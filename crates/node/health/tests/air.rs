//! On the air, health goes behind emergencies and texts.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Arrival, Backlog, Capacity, Carrier, Contact, Due, Event, Parcel, Queue};
use harbor_carrier::{Segment, SegmentId, Ticket, Urgency, Verdict};
use harbor_health::{Board, Record};
use harbor_region::{NodeId, Plan, Region};
use harbor_routing::{CarrierId, Graph};
use harbor_tap::Tapped;

const AIR: SegmentId = SegmentId(0);

/// Mail that never leaves.
struct Waiting(Vec<Queue>);

impl Backlog for Waiting {
    fn queues(&self) -> &[Queue] {
        &self.0
    }
    fn revision(&self) -> u64 {
        0
    }
    fn take(&mut self, _: Instant, _: Contact, _: Lane, _: u32) -> Option<Parcel> {
        None
    }
    fn load(&mut self, _: Instant, _: Ticket) -> Option<Bundle> {
        None
    }
    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        &[]
    }
    fn news(&mut self, _: Instant, _: SegmentId, _: usize) -> Option<Bytes> {
        None
    }
}

/// It asks for news at every chance, as a radio does for each frame that it sends.
struct Modem {
    spent: f64,
    messages: usize,
}

impl Carrier for Modem {
    fn drive(&mut self, now: Instant, backlog: &mut dyn Backlog) {
        self.messages += backlog.news(now, AIR, 180).iter().count();
    }
    fn poll_event(&mut self) -> Option<Event> {
        None
    }
    fn settle(&mut self, _: Instant, _: Arrival, _: Verdict) {}
    fn deadline(&self) -> Option<Instant> {
        None
    }
    fn spent(&self, _: Instant, _: SegmentId) -> f64 {
        self.spent
    }
}

fn messages_in_an_hour(waiting: Option<Lane>, spent: f64) -> usize {
    let nodes = "node = [{ name = 'a', kind = 'radio', storage_mib = 1 }, { name = 'b', kind = 'gateway', storage_mib = 1 }]";
    let (plan, keys) = Plan::with_seeded_keys(Region::parse(nodes).expect("a sound region"), 1);
    let segment = Segment {
        name: "air".into(),
        members: vec![NodeId(0), NodeId(1)],
        hearers: None,
        delay: Duration::from_secs(1),
        bytes_per_s: 300.0,
        framing: Duration::from_millis(70),
        turns: harbor_carrier::Turns::PLAIN,
        largest_sealed_bytes: 1000,
        capacity: Capacity::Metered { duty: None },
    };
    let graph = Arc::new(Graph::new(Arc::new(plan), vec![vec![segment]]));
    let board = RefCell::new(Board::new(Instant::ZERO, graph, NodeId(0), &keys[0], [1; 32]));
    let contact = Contact { segment: AIR, peer: NodeId(1) };
    let queue = |lane| Queue {
        contact,
        lane,
        bundles: 1,
        sealed_bytes: 50,
        due: Due(0),
        next_sealed_bytes: 50,
        since: Instant::ZERO,
    };
    let (mut backlog, mut modem) =
        (Waiting(waiting.map(queue).into_iter().collect()), Modem { spent, messages: 0 });
    for now in (0..360).map(|step| Instant::ZERO + Duration::from_secs(10 * step)) {
        board.borrow_mut().publish(now, Record::default());
        board.borrow_mut().drive(now);
        Tapped { carrier: &mut modem, id: CarrierId(0), riders: &[&board], region: &Default::default(), now }
            .drive(now, &mut backlog);
    }
    modem.messages
}

#[test]
fn nothing_is_said_while_an_emergency_or_text_waits_or_duty_is_short() {
    for waiting in [None, Some(Lane::Bulk)] {
        assert!((10..=13).contains(&messages_in_an_hour(waiting, 0.0)), "{waiting:?}");
    }
    for (waiting, spent) in [(Some(Lane::Emergency), 0.0), (Some(Lane::Text), 0.0), (None, 0.8)] {
        assert_eq!(messages_in_an_hour(waiting, spent), 0, "{waiting:?}");
    }
}
