//! Three whole nodes, and a fourth machine that has true keys and runs only the carriers, so that it can say anything.
//!
//! The liar has a link and a channel to Ann's gateway. That has a channel to a second, which has a link to Bob's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use harbor_bundle::app::{Attach, Submit, ToApp, ToNode};
use harbor_bundle::{Bundle, Envelope, Instant, Lane, ResidentKey};
use harbor_carrier::{
    Backlog, Carrier, Contact, Due, Event, Parcel, Queue, SegmentId, Ticket, Urgency, Verdict,
};
use harbor_modem::{ModemCommand, ModemEvent};
use harbor_radio::Radio;
use harbor_region::{Alerter, ChannelId, Desk, Division, LinkId, NodeId, OperatorKey, Region};
use harbor_stack::{AppConnection, Atlas, Config, Input, Output, Stack};
use harbor_store::MemoryDisk;
use harbor_stream::{Connection, Foreign, Streams};

pub const ANN: usize = 0;
pub const BOB: usize = 2;
pub const LIAR: usize = 3;
const APP: AppConnection = AppConnection(0);

pub fn app_key(node: usize) -> SigningKey {
    SigningKey::from_bytes(&[node as u8 + 1; 32])
}

/// Bob is a dispatcher and an alerter, and so is the liar in its own county.
fn map() -> Region {
    let node =
        |n| format!("[[node]]\nname = 'n{n}'\nkind = 'gateway'\nx_km = {n}.0\ny_km = 0.0\nstorage_mib = 1\n");
    let link = |[a, b]: [u8; 2]| {
        format!(
            "[[link]]\nname = 'l{a}'\na = 'n{a}'\nb = 'n{b}'\ncarrier = 'wifi'\nrate_bps = 10000000\ndelay_ms = 5\n"
        )
    };
    let radio = "rate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\nmodem = 'ideal'";
    let channel = |n| format!("[[channel]]\nname = 'c{n}'\nmembers = ['n0', 'n{n}']\n{radio}\n");
    let text =
        String::from_iter((0..4).map(node).chain([[3, 0], [1, 2]].map(link)).chain([1, 3].map(channel)));
    let key = |n| ResidentKey::of(&app_key(n)).0;
    Region {
        desks: [BOB, LIAR].map(|n| Desk { name: format!("d{n}"), key: key(n), home: NodeId::at(n) }).into(),
        alerters: [BOB, LIAR].map(|n| Alerter { name: format!("a{n}"), key: key(n) }).into(),
        ..Region::parse(&text).expect("a sound region")
    }
}

/// What the liar has yet to say by one carrier.
pub struct Mouth {
    contact: Contact,
    news: VecDeque<Bytes>,
    announcement: [(SegmentId, Urgency); 1],
    bundles: VecDeque<Bundle>,
    queue: Option<Queue>,
    taken: BTreeMap<Ticket, Bundle>,
    revision: u64,
}

impl Mouth {
    fn new(segment: u16, peer: NodeId) -> Self {
        let (contact, (news, bundles, taken)) =
            (Contact { segment: SegmentId(segment), peer }, Default::default());
        let announcement = [(contact.segment, Urgency::Prompt)];
        Self { contact, news, announcement, bundles, queue: None, taken, revision: 0 }
    }

    pub fn say(&mut self, news: Bytes) {
        self.news.push_back(news);
        self.revision += 1;
    }

    pub fn send(&mut self, bundle: Bundle) {
        self.bundles.push_back(bundle);
        self.review();
    }

    fn review(&mut self) {
        self.revision += 1;
        self.queue = self.bundles.front().map(|next| {
            let (bundles, next_sealed_bytes) = (self.bundles.len() as u32, next.envelope.sealed.len() as u32);
            let (contact, lane, sealed_bytes) =
                (self.contact, next.lane(), u64::from(bundles * next_sealed_bytes));
            Queue {
                contact,
                lane,
                bundles,
                sealed_bytes,
                due: Due(0),
                next_sealed_bytes,
                since: Instant::ZERO,
            }
        });
    }
}

impl Backlog for Mouth {
    fn queues(&self) -> &[Queue] {
        self.queue.as_slice()
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn take(&mut self, _: Instant, _: Contact, lane: Lane, most_bytes: u32) -> Option<Parcel> {
        let sealed_bytes =
            self.queue.filter(|it| it.lane == lane && it.next_sealed_bytes <= most_bytes)?.next_sealed_bytes;
        let ticket = Ticket(self.revision);
        self.taken.insert(ticket, self.bundles.pop_front()?);
        self.review();
        Some(Parcel { ticket, lane, sealed_bytes, due: Due(0) })
    }

    fn load(&mut self, _: Instant, ticket: Ticket) -> Option<Bundle> {
        self.taken.get(&ticket).cloned()
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        &self.announcement[..self.news.len().min(1)]
    }

    fn news(&mut self, _: Instant, segment: SegmentId, most_bytes: usize) -> Option<Bytes> {
        let news = self.news.pop_front_if(|news| segment == self.contact.segment && news.len() <= most_bytes);
        news.inspect(|_| self.revision += 1)
    }
}

pub struct Net {
    pub now: Instant,
    pub division: Division,
    pub atlas: Arc<Atlas>,
    pub nodes: Vec<Stack<MemoryDisk>>,
    /// What the app at each node has been told, and when.
    pub told: [Vec<(Instant, ToApp)>; LIAR],
    /// By link, and by radio.
    pub mouths: [Mouth; 2],
    /// All that the liar's carriers have given it.
    pub overheard: Vec<Event>,
    streams: Streams,
    radio: Radio,
    /// By when it comes, and a count: each input, and whom it is for. Channels are numbered as on the whole map.
    coming: BTreeMap<(Instant, u64), (usize, Input)>,
    count: u64,
    busy_until: [Instant; 2],
}

impl Net {
    /// Unless the liar `is_abroad`, it is a captured node of the same county.
    pub fn new(seed: u64, is_abroad: bool) -> Self {
        let counties = ["ours", "ours", "ours", if is_abroad { "theirs" } else { "ours" }].map(String::from);
        let division = Division::new(map(), &counties, seed, |part| OperatorKey::new([part as u8 + 1; 32]));
        let (ours, theirs, now) = (&division.parts[0], division.part_of(NodeId::at(LIAR)), Instant::ZERO);
        let atlas = Arc::new(Atlas::new(&ours.plan));
        let open = |node| {
            let (plan, atlas, keys) =
                (ours.plan.clone(), atlas.clone(), harbor_region::NodeKeys::clone(&division.keys[node]));
            let seed = [seed as u8 ^ (node as u8) << 6; 32];
            let config = Config { plan, atlas, id: NodeId::at(node), keys, seed, foreign_links: Vec::new() };
            Stack::open(config, MemoryDisk::default(), now).expect("a sound disk")
        };
        let (id, keys) = (division.seat(NodeId::at(LIAR)).id, division.keys[LIAR].clone());
        let peer =
            NodeId::at(theirs.nodes.iter().position(|node| node.index() == ANN).expect("its neighbour"));
        let (channel, signed) =
            (theirs.channel(ChannelId(1)).expect("its channel"), Bytes::from(ours.signed()));
        let their_atlas = harbor_radio::Atlas::new(&theirs.plan).into();
        let (told, overheard, coming) = Default::default();
        let mut net = Self {
            nodes: (0..LIAR).map(open).collect(),
            mouths: [Mouth::new(0, peer), Mouth::new(channel.0, peer)],
            streams: Streams::new(&theirs.plan, Foreign::NONE, id, keys.clone(), [9; 32], now),
            radio: Radio::new(now, theirs.plan.clone(), their_atlas, id, keys, seed),
            now,
            atlas,
            division,
            told,
            overheard,
            coming,
            count: 0,
            busy_until: [now; 2],
        };
        for (node, channel) in [(ANN, 0), (1, 0), (ANN, 1), (LIAR, 1)] {
            net.post(now, node, Input::Modem(ChannelId(channel), ModemEvent::Attached));
        }
        for node in 0..LIAR {
            net.post(now, node, Input::SignedPlan { signed: signed.clone(), installed: None });
            net.post(now, node, Input::App(APP, ToNode::Hello.into()));
        }
        net.run(60);
        net
    }

    pub fn submit(&mut self, node: usize, envelope: Envelope) {
        let submit = Submit {
            request: None,
            envelope,
            age: Duration::ZERO,
            again: false,
            seen_at: None,
            train: None,
            reader: None,
        };
        self.post(self.now, node, Input::App(APP, ToNode::Submit(submit).into()));
    }

    pub fn run(&mut self, seconds: u64) {
        let until = self.now + Duration::from_secs(seconds);
        while self.now < until {
            (0..LIAR).for_each(|node| self.drive(node));
            self.drive_liar();
            let deadlines = self
                .nodes
                .iter()
                .map(Stack::deadline)
                .chain([self.streams.deadline(), self.radio.deadline()]);
            let next =
                deadlines.flatten().chain(self.coming.keys().next().map(|it| it.0)).fold(until, Instant::min);
            self.now = next.max(self.now + Duration::from_micros(100));
            while let Some(first) = self.coming.first_entry().filter(|first| first.key().0 <= self.now) {
                match first.remove() {
                    (LIAR, Input::Stream(input)) => self.streams.handle(self.now, input),
                    (LIAR, Input::Modem(_, event)) => {
                        self.radio.handle_modem(self.now, ChannelId(self.mouths[1].contact.segment.0), event)
                    }
                    (node, input) => self.nodes[node].handle(self.now, input),
                }
            }
        }
    }

    fn post(&mut self, at: Instant, node: usize, input: Input) {
        self.count += 1;
        self.coming.insert((at, self.count), (node, input));
    }

    fn drive(&mut self, node: usize) {
        self.nodes[node].drive(self.now);
        while let Some(output) = self.nodes[node].poll_output() {
            match output {
                Output::Sync => {
                    self.nodes[node].disk_mut().begin_sync();
                    let ok = self.nodes[node].disk_mut().finish_sync();
                    self.post(self.now, node, Input::Synced { ok });
                }
                Output::Stream(output) => self.carry(node, output),
                Output::Modem(channel, command) => self.transmit(node, channel, command),
                Output::App(_, packet) => self.answer(node, packet.body),
                Output::Plan(_) => panic!("a plan has spread to node {node}"),
            }
        }
    }

    fn drive_liar(&mut self) {
        let carriers: [&mut dyn Carrier; 2] = [&mut self.streams, &mut self.radio];
        for (carrier, mouth) in carriers.into_iter().zip(&mut self.mouths) {
            while let Some(event) = carrier.poll_event() {
                if let Event::Arrived { arrival, .. } = event {
                    carrier.settle(self.now, arrival, Verdict::Kept);
                }
                self.overheard.push(event);
            }
            carrier.drive(self.now, mouth);
        }
        while let Some(output) = self.streams.poll_output() {
            self.carry(LIAR, output);
        }
        while let Some((_, command)) = self.radio.poll_modem() {
            self.transmit(LIAR, ChannelId(1), command);
        }
    }

    fn carry(&mut self, from: usize, output: harbor_stream::Output) {
        use harbor_stream::{Input as In, Output as Out};
        let (at, to) = (self.now + Duration::from_millis(5), LIAR - from);
        match output {
            Out::Dial(LinkId(link)) => {
                let connection = Connection(self.count);
                self.post(at, from, Input::Stream(In::Opened { connection, dialled: Some(LinkId(link)) }));
                self.post(at, to, Input::Stream(In::Opened { connection, dialled: None }));
            }
            Out::Write { connection, bytes } => {
                self.post(at, to, Input::Stream(In::Received { connection, bytes }))
            }
            Out::Close { connection } => self.post(at, to, Input::Stream(In::Closed { connection })),
        }
    }

    fn transmit(&mut self, from: usize, channel: ChannelId, command: ModemCommand) {
        let ModemCommand::Transmit(frame) = command else { return };
        let spec = &self.division.parts[0].plan.region.channels[channel.index()];
        let to = spec.members[1].index() - from;
        let ends_at = self.busy_until[channel.index()].max(self.now) + spec.airtime(frame.len());
        self.busy_until[channel.index()] = ends_at;
        self.post(ends_at, from, Input::Modem(channel, ModemEvent::Left));
        self.post(ends_at, to, Input::Modem(channel, ModemEvent::Heard(frame, None)));
    }

    /// Ann's app releases whatever Bob's is handed, as if she had its receipt.
    fn answer(&mut self, node: usize, packet: ToApp) {
        match &packet {
            ToApp::Challenge(challenge) => {
                let (key, home) = (app_key(node), NodeId::at(node));
                let (key, proof) = (ResidentKey::of(&key), challenge.prove(&key, home));
                let attach = Attach { key, home, proof, note: None, previous: None, has_moved: false };
                self.post(self.now, node, Input::App(APP, ToNode::Attach(attach.into()).into()));
            }
            ToApp::Deliver(delivery) => {
                self.post(self.now, node, Input::App(APP, ToNode::Taken(delivery.number).into()));
                self.post(self.now, ANN, Input::App(APP, ToNode::Release(delivery.envelope.id()).into()));
            }
            _ => {}
        }
        self.told[node].push((self.now, packet));
    }
}
