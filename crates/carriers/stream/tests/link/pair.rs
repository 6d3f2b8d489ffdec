//! Two carriers joined by the lab's model of an IP link, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lane, Lifetime, Mailbox, Route};
use harbor_carrier::{
    Arrival, Backlog, Carrier, Contact, ContactState, Due, Event, Parcel, Queue, SegmentId, Ticket, Urgency,
    Verdict,
};
use harbor_physics::{End, Wire};
use harbor_region::{Link, LinkId, NodeId, NodeKeys, Plan, Region};
use harbor_stream::{Connection, Foreign, Input, Output, Streams, dial_timeout};

pub const LINK: LinkId = LinkId(0);
pub const FIBER: &str = "carrier = 'fiber'\nrate_bps = 100000000\ndelay_ms = 3\nloss = 0.0";
pub const WIFI: &str = "carrier = 'wifi'\nrate_bps = 10000000\ndelay_ms = 5\nloss = 0.01";
pub const SATELLITE: &str = "carrier = 'satellite'\nrate_bps = 256000\ndelay_ms = 300\nloss = 0.01";
/// 1,200 bytes a second.
pub const SLOW: &str = "carrier = 'satellite'\nrate_bps = 9600\ndelay_ms = 300\nloss = 0.0";

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn region(link: &str) -> Region {
    let node = |name| {
        format!("[[node]]\nname = '{name}'\nkind = 'gateway'\nx_km = 0.0\ny_km = 0.0\nstorage_mib = 64\n")
    };
    let text =
        format!("name = 'pair'\n{}{}[[link]]\nname = 'a-b'\na = 'a'\nb = 'b'\n{link}", node("a"), node("b"));
    Region::parse(&text).expect("the test's region is valid")
}

/// End `a` has a second link, to end `b` or to a third node.
pub fn fork(far_end: usize) -> (Arc<Plan>, Vec<NodeKeys>) {
    let mut region = region(FIBER);
    region.nodes.push(harbor_region::Node { name: "c".into(), ..region.nodes[1].clone() });
    region.links.push(Link { name: "a-c".into(), b: NodeId::at(far_end), ..region.links[0].clone() });
    let (plan, keys) = Plan::with_seeded_keys(region, 1);
    (Arc::new(plan), keys)
}

pub fn bundle(kind: Kind, sealed_bytes: usize) -> Bundle {
    let sealed = (0..sealed_bytes).map(|index| (index % 251) as u8).collect();
    let to = Mailbox { home: NodeId(1), hint: 7 };
    let envelope = Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed };
    Bundle { envelope, route: Route::to(NodeId(1)), age: millis(1500) }
}

/// What waits for the link.
#[derive(Default)]
pub struct Held {
    pub bundles: BTreeMap<Ticket, Bundle>,
    pub waiting: [VecDeque<Ticket>; Lane::ALL.len()],
    news: VecDeque<Bytes>,
    queues: Vec<Queue>,
    revision: u64,
}

impl Held {
    pub fn tell(&mut self, message: Bytes) {
        self.news.push_back(message);
        self.revision += 1;
    }
}

impl Backlog for Held {
    fn queues(&self) -> &[Queue] {
        if self.waiting.iter().all(VecDeque::is_empty) { &[] } else { &self.queues }
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn take(&mut self, now: Instant, _: Contact, lane: Lane, most_bytes: u32) -> Option<Parcel> {
        let fits = |it: &mut Ticket| {
            self.bundles.get(it).is_none_or(|it| it.envelope.sealed.len() <= most_bytes as usize)
        };
        let ticket = self.waiting[lane as usize].pop_front_if(fits)?;
        Some(Parcel { ticket, lane, sealed_bytes: 0, due: Due::at(now) })
    }

    fn load(&mut self, _: Instant, ticket: Ticket) -> Option<Bundle> {
        self.bundles.get(&ticket).cloned()
    }

    fn is_void(&self, ticket: Ticket) -> bool {
        !self.bundles.contains_key(&ticket)
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        if self.news.is_empty() { &[] } else { &[(SegmentId(0), Urgency::Routine)] }
    }

    fn news(&mut self, _: Instant, _: SegmentId, _: usize) -> Option<Bytes> {
        self.news.pop_front()
    }
}

/// A carrier, and as much of a node as it needs.
pub struct Side {
    pub streams: Streams,
    pub plan: Arc<Plan>,
    pub held: Held,
    /// `None` leaves the arrival in `unsettled`, as a slow disk would.
    pub verdict: fn(&Bundle) -> Option<Verdict>,
    pub unsettled: Vec<Arrival>,
    pub arrived: Vec<(Instant, Bundle)>,
    /// What became of its tickets.
    pub fates: Vec<Event>,
    pub states: Vec<(Instant, ContactState)>,
    pub control: Vec<Bytes>,
    pub is_paused: bool,
    pub wakes: usize,
}

impl Side {
    pub fn new(plan: &Arc<Plan>, end: End, keys: &NodeKeys, boot: u8, now: Instant) -> Self {
        let mut seed = [boot; 32];
        seed[0] = end as u8;
        Self {
            streams: Streams::new(plan, Foreign::NONE, NodeId::at(end as usize), keys.clone(), seed, now),
            plan: plan.clone(),
            held: Held::default(),
            verdict: |_| Some(Verdict::Kept),
            unsettled: Vec::new(),
            arrived: Vec::new(),
            fates: Vec::new(),
            states: Vec::new(),
            control: Vec::new(),
            is_paused: false,
            wakes: 0,
        }
    }

    pub fn state(&self) -> ContactState {
        self.streams.state(LINK)
    }

    pub fn faults(&self, name: &str) -> u64 {
        self.streams.faults().find(|fault| fault.0 == name).map_or(0, |fault| fault.1)
    }

    pub fn offer(&mut self, now: Instant, bundle: Bundle) -> Ticket {
        let (held, lane) = (&mut self.held, bundle.lane());
        let ticket = Ticket(held.bundles.last_key_value().map_or(0, |(last, _)| last.0 + 1));
        // The carrier looks only at which link a queue is for.
        let contact = Contact { segment: SegmentId(0), peer: NodeId(0) };
        held.queues = vec![Queue {
            contact,
            lane,
            bundles: 1,
            sealed_bytes: 0,
            due: Due::at(now),
            next_sealed_bytes: 0,
            since: now,
        }];
        held.bundles.insert(ticket, bundle);
        held.waiting[lane as usize].push_back(ticket);
        held.revision += 1;
        ticket
    }

    pub fn drive(&mut self, now: Instant) {
        self.wakes += usize::from(self.streams.deadline().is_some_and(|due| due <= now));
        self.streams.drive(now, &mut self.held);
        while let Some(event) = self.streams.poll_event() {
            let Event::Arrived { arrival, bundle, .. } = event else {
                match event {
                    Event::Changed(_, state) => self.states.push((now, state)),
                    Event::News { bytes, .. } => self.control.push(bytes),
                    _ => self.fates.push(event),
                }
                continue;
            };
            match (self.verdict)(&bundle) {
                Some(verdict) => self.streams.settle(now, arrival, verdict),
                None => self.unsettled.push(arrival),
            }
            self.arrived.push((now, bundle));
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Tcp {
    Syn(Instant),
    SynAck,
    Data,
    Fin,
}

/// Sees each write of one end, and may change it.
pub type Meddler = Box<dyn FnMut(End, &mut Vec<u8>)>;

pub struct Pair {
    pub now: Instant,
    pub a: Side,
    pub b: Side,
    pub plan: Arc<Plan>,
    pub keys: Vec<NodeKeys>,
    pub meddler: Meddler,
    /// Every write, as its sender made it.
    pub writes: Vec<(End, Connection, Bytes)>,
    wire: Wire<(Connection, Tcp)>,
    connections: u64,
}

impl Pair {
    pub fn new(link: &str) -> Self {
        let (plan, keys) = Plan::with_seeded_keys(region(link), 1);
        let (plan, now) = (Arc::new(plan), Instant::ZERO + seconds(1000));
        let [a, b] = End::BOTH.map(|end| Side::new(&plan, end, &keys[end as usize], 0, now));
        // A test opens and closes a window itself, with cuts.
        let wire = Wire::new(&Link { window: None, ..plan.region.links[0].clone() }, 1);
        Self { now, a, b, plan, keys, meddler: Box::new(|_, _| {}), writes: Vec::new(), wire, connections: 0 }
    }

    /// A pair whose link has been up for a while, and is between two heartbeats.
    pub fn up(link: &str) -> Self {
        let mut pair = Self::new(link);
        pair.run(millis(15_400));
        assert!(pair.is_up());
        pair
    }

    pub fn is_up(&self) -> bool {
        self.a.state() == ContactState::Up && self.b.state() == ContactState::Up
    }

    /// Offers a bundle at end `a`.
    pub fn send(&mut self, kind: Kind, sealed_bytes: usize) -> Ticket {
        self.a.offer(self.now, bundle(kind, sealed_bytes))
    }

    pub fn set_cut(&mut self, is_cut: bool) {
        for end in End::BOTH {
            self.wire.set_cut(self.now, end, is_cut);
        }
    }

    /// The line is now as this says, whatever the plan does. Whatever is on it is lost.
    pub fn set_line(&mut self, link: &str) {
        self.wire = Wire::new(&region(link).links[0], 1);
    }

    pub fn set_loss(&mut self, loss: f64) {
        self.wire.set_loss(loss);
    }

    pub fn run(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// How long it took for the condition to hold, if it did within the limit.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Option<Duration> {
        let (start, end) = (self.now, self.now + limit);
        loop {
            End::BOTH.into_iter().for_each(|end| self.step(end));
            if is_done(self) {
                return Some(self.now - start);
            }
            let awake =
                [(&self.a, End::B), (&self.b, End::A)].into_iter().filter(|(side, _)| !side.is_paused);
            let dues =
                awake.flat_map(|(side, peer)| [side.streams.deadline(), self.wire.deadline_from(peer)]);
            let next = dues.flatten().min().filter(|&next| next <= end);
            self.now = self.now.max(next.unwrap_or(end));
            next?;
        }
    }

    /// Timers run before input is read, which is the worse order after a pause.
    fn step(&mut self, end: End) {
        let now = self.now;
        let side = if end == End::A { &mut self.a } else { &mut self.b };
        if side.is_paused {
            return;
        }
        side.drive(now);
        while let Some(packet) = self.wire.poll_from(now, end.other()) {
            let connection = packet.tag.0;
            let input = match packet.tag.1 {
                Tcp::Syn(sent) if now - sent > dial_timeout(&self.plan.region.links[0]) => continue,
                Tcp::Syn(_) => {
                    self.wire.send(now, end, (connection, Tcp::SynAck), Bytes::new());
                    Input::Opened { connection, dialled: None }
                }
                Tcp::SynAck => Input::Opened { connection, dialled: Some(LINK) },
                Tcp::Data => Input::Received { connection, bytes: packet.bytes },
                Tcp::Fin => Input::Closed { connection },
            };
            side.streams.handle(now, input);
            side.drive(now);
        }
        while let Some(output) = side.streams.poll_output() {
            let (tag, bytes) = match output {
                Output::Dial(_) => {
                    self.connections += 1;
                    ((Connection(self.connections), Tcp::Syn(now)), Vec::new())
                }
                Output::Write { connection, bytes } => {
                    let mut sent = bytes.to_vec();
                    (self.meddler)(end, &mut sent);
                    self.writes.push((end, connection, bytes));
                    ((connection, Tcp::Data), sent)
                }
                Output::Close { connection } => ((connection, Tcp::Fin), Vec::new()),
            };
            self.wire.send(now, end, tag, bytes.into());
        }
    }
}
