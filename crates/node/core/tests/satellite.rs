//! A carrier that the product has never heard of: a satellite messenger with 340-byte packets and a meter.
//! This file is all that it takes for nodes to route over it.

#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use harbor_bundle::app::{Attach, Packet, Submit, ToApp, ToNode};
use harbor_bundle::{Bundle, Class, Envelope, Instant, Lifetime, ResidentKey};
use harbor_carrier::{
    Arrival, Backlog, Capacity, Carrier, Contact, Duty, Event, Segment, SegmentId, Ticket, Verdict,
};
use harbor_node::{AppConnection, Node};
use harbor_region::{NodeId, Plan, Region};
use harbor_routing::Graph;
use harbor_store::MemoryDisk;

const PACKET_BYTES: u32 = 340;
const HEADER_BYTES: u32 = 20;
/// A terminal sends one packet in this time.
const TURN: Duration = Duration::from_secs(10);
/// Nodes 0 and 2 have different providers, and node 1 has a terminal of each.
const PROVIDERS: [[u16; 2]; 2] = [[0, 1], [1, 2]];

fn segments() -> Vec<Segment> {
    let segment = |members: [u16; 2]| Segment {
        name: format!("satellite-{}", members[0]),
        members: members.map(NodeId::numbered).to_vec(),
        hearers: None,
        delay: TURN,
        bytes_per_s: f64::from(PACKET_BYTES - HEADER_BYTES) / TURN.as_secs_f64(),
        framing: TURN,
        turns: harbor_carrier::Turns::PLAIN,
        largest_sealed_bytes: PACKET_BYTES - HEADER_BYTES,
        capacity: Capacity::Metered {
            duty: Some(Duty { allowance: 200 * TURN, window: Duration::from_secs(86_400) }),
        },
    };
    PROVIDERS.map(segment).to_vec()
}

enum Payload {
    Bundle(Ticket, Bundle),
    Answer(Ticket, Verdict),
    News(Bytes),
}

/// The provider authenticates terminals and loses nothing, which spares this one keys and retries.
#[derive(Default)]
struct Terminal {
    next_turn: Option<Instant>,
    sent: u32,
    uplink: VecDeque<(Contact, Payload)>,
    unsettled: BTreeMap<Arrival, (Contact, Ticket)>,
    arrivals: u64,
    events: VecDeque<Event>,
    contacts: Vec<Contact>,
    /// It answers every bundle as a node with no room would.
    is_full: bool,
}

impl Terminal {
    fn receive(&mut self, from: Contact, payload: Payload) {
        self.events.push_back(match payload {
            Payload::Bundle(ticket, _) if self.is_full => {
                return self.uplink.push_back((from, Payload::Answer(ticket, Verdict::Full)));
            }
            Payload::Bundle(ticket, bundle) => {
                self.arrivals += 1;
                self.unsettled.insert(Arrival(self.arrivals), (from, ticket));
                Event::Arrived { arrival: Arrival(self.arrivals), from, bundle }
            }
            Payload::Answer(ticket, Verdict::Kept) => Event::Handed(ticket),
            Payload::Answer(ticket, Verdict::Full) => Event::Refused(ticket),
            Payload::News(bytes) => Event::News { from, bytes },
        });
    }

    fn next(&self, now: Instant, backlog: &mut dyn Backlog) -> Option<(Contact, Payload)> {
        while let Some(queue) = backlog.queues().iter().min_by_key(|queue| (queue.lane, queue.due)).copied() {
            let Some(parcel) = backlog.take(now, queue.contact, queue.lane, u32::MAX) else { continue };
            assert!(parcel.sealed_bytes + HEADER_BYTES <= PACKET_BYTES);
            if let Some(bundle) = backlog.load(now, parcel.ticket) {
                return Some((queue.contact, Payload::Bundle(parcel.ticket, bundle)));
            }
        }
        let &(segment, _) = backlog.announcements().first()?;
        let contact = *self.contacts.iter().find(|contact| contact.segment == segment)?;
        Some((contact, Payload::News(backlog.news(now, segment, PACKET_BYTES as usize)?)))
    }
}

impl Carrier for Terminal {
    fn drive(&mut self, now: Instant, backlog: &mut dyn Backlog) {
        self.next_turn.take_if(|turn| *turn <= now);
        if self.next_turn.is_none()
            && let Some(packet) = self.next(now, backlog)
        {
            self.uplink.push_back(packet);
            (self.next_turn, self.sent) = (Some(now + TURN), self.sent + 1);
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn settle(&mut self, _now: Instant, arrival: Arrival, verdict: Verdict) {
        let answer = self.unsettled.remove(&arrival);
        self.uplink.extend(answer.map(|(contact, ticket)| (contact, Payload::Answer(ticket, verdict))));
    }

    fn deadline(&self) -> Option<Instant> {
        self.next_turn
    }

    fn spent(&self, _now: Instant, _segment: SegmentId) -> f64 {
        f64::from(self.sent) / 200.0
    }
}

/// Three nodes, with one resident each.
struct Sky {
    now: Instant,
    nodes: Vec<(Node<MemoryDisk>, Terminal)>,
    heard: Vec<(usize, ToApp)>,
}

fn signing(node: usize) -> SigningKey {
    SigningKey::from_bytes(&[node as u8; 32])
}

impl Sky {
    fn new() -> Self {
        let node = |n| {
            format!("[[node]]\nname = 'n{n}'\nkind = 'gateway'\nx_km = {n}.0\ny_km = 0.0\nstorage_mib = 8\n")
        };
        let region = Region::parse(&format!("name = 'sky'\n{}", [0, 1, 2].map(node).concat())).unwrap();
        let graph = Arc::new(Graph::new(Arc::new(Plan::with_seeded_keys(region, 1).0), vec![segments()]));
        let start = |me: u16| {
            let own = (0..).map(SegmentId).zip(PROVIDERS).filter(|(_, members)| members.contains(&me));
            let contacts =
                own.map(|(segment, [a, b])| Contact { segment, peer: NodeId::numbered(a + b - me) });
            let node = Node::open(
                Instant::ZERO,
                graph.clone(),
                NodeId::numbered(me),
                [me as u8; 32],
                MemoryDisk::default(),
            );
            (node.unwrap(), Terminal { contacts: contacts.collect(), ..Terminal::default() })
        };
        let mut sky = Self { now: Instant::ZERO, nodes: (0..3).map(start).collect(), heard: Vec::new() };
        (0..3).for_each(|node| sky.say(node, ToNode::Hello));
        sky.run_s(5);
        sky
    }

    fn say(&mut self, node: usize, body: ToNode) {
        self.nodes[node].0.handle_app(self.now, AppConnection(0), Packet { slot: 0, body });
    }

    fn post(&mut self, from: usize, to: usize, class: Class, sealed: Vec<u8>) {
        let to = ResidentKey::of(&signing(to)).mailbox(NodeId::at(to));
        let envelope =
            Envelope { to, kind: class.kind(), lifetime: Lifetime::DEFAULT, sealed: sealed.into() };
        let submit = Submit {
            request: None,
            envelope,
            age: Duration::ZERO,
            again: false,
            seen_at: None,
            train: None,
            reader: None,
        };
        self.say(from, ToNode::Submit(submit));
    }

    fn run_s(&mut self, seconds: u64) {
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            (0..self.nodes.len()).for_each(|node| self.drive(node));
        }
    }

    fn drive(&mut self, index: usize) {
        let (node, terminal) = &mut self.nodes[index];
        node.drive(self.now, &mut [terminal]);
        if node.poll_sync() {
            node.disk_mut().begin_sync();
            let ok = node.disk_mut().finish_sync();
            node.handle_synced(self.now, ok);
        }
        while let Some((contact, payload)) = self.nodes[index].1.uplink.pop_front() {
            self.nodes[contact.peer.index()]
                .1
                .receive(Contact { peer: NodeId::at(index), ..contact }, payload);
        }
        while let Some((_, Packet { body, .. })) = self.nodes[index].0.poll_app() {
            match &body {
                ToApp::Challenge(challenge) => {
                    let (key, home) = (ResidentKey::of(&signing(index)), NodeId::at(index));
                    let proof = challenge.prove(&signing(index), home);
                    let attach = Attach { key, home, proof, note: None, previous: None, has_moved: false };
                    self.say(index, ToNode::Attach(Box::new(attach)));
                }
                ToApp::Deliver(delivery) => self.say(index, ToNode::Taken(delivery.number)),
                _ => {}
            }
            self.heard.push((index, body));
        }
    }

    /// The first byte of each message that a node's resident has been given.
    fn shown_at(&self, node: usize) -> Vec<u8> {
        let shown = self.heard.iter().filter_map(|(at, word)| match word {
            ToApp::Deliver(delivery) if *at == node => Some(delivery.envelope.sealed[0]),
            _ => None,
        });
        shown.collect()
    }
}

#[test]
fn nodes_route_over_a_carrier_that_no_crate_knows() {
    let mut sky = Sky::new();
    (1..=3).for_each(|number| sky.post(0, 2, Class::Normal, vec![number; 300]));
    sky.post(0, 2, Class::Bulk, vec![8; 2000]);
    sky.post(0, 2, Class::Emergency, vec![9; 100]);
    sky.run_s(90);

    // The emergency overtakes what was waiting, and what no packet can hold never leaves.
    let shown = sky.shown_at(2);
    assert!(shown.iter().take(2).any(|&first| first == 9), "{shown:?}");
    assert_eq!(shown.into_iter().filter(|&first| first != 9).collect::<Vec<_>>(), [1, 2, 3]);
    assert_eq!(sky.nodes[1].0.status().store.bundles, 0);
}

#[test]
fn an_emergency_that_a_neighbour_keeps_refusing_is_tried_ever_less_often() {
    let mut sky = Sky::new();
    sky.nodes[1].1.is_full = true;
    sky.post(0, 1, Class::Emergency, vec![9; 100]);
    sky.run_s(1800);
    let before = sky.nodes[0].1.sent;
    sky.run_s(1800);
    assert!((5..10).contains(&(sky.nodes[0].1.sent - before)), "{before} to {}", sky.nodes[0].1.sent);
    sky.nodes[1].1.is_full = false;
    sky.run_s(260);
    assert_eq!(sky.shown_at(1).first(), Some(&9));
}
