//! A small region in virtual time, which jumps from one deadline to the next.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, BundleId, Envelope, Instant, Kind, Lifetime, Mailbox, Route};
use harbor_carrier::{Contact, SegmentId};
use harbor_physics::{AirEvent, Ether, Profile, Transmission};
use harbor_radio::{Atlas, ModemCommand, ModemEvent, Radio, WIRE_VERSION};
use harbor_region::{Channel, ChannelId, ModemKind, Node, NodeId, NodeKeys, NodeKind, Plan, Region, Site};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::host::{Host, Ledger};

/// More steps than this in one instant is a livelock.
const MOST_STEPS_AT_ONCE: u32 = 1000;

/// Says what a node hears in place of a frame.
pub type Meddler = Box<dyn FnMut(usize, Bytes, &mut ChaCha8Rng) -> Vec<Bytes>>;

pub const MODEMS: [ModemKind; 5] =
    [ModemKind::Ideal, ModemKind::Sx1262, ModemKind::MeshCore, ModemKind::RNode, ModemKind::Kiss];

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Radio nodes a kilometre apart in a row, on clean channels of 3,000 bit/s with these members.
pub fn region(channels: &[&[usize]]) -> Region {
    let channel = |(number, members): (usize, &&[usize])| Channel {
        name: format!("ch-{number}"),
        rate_bps: 3000,
        frame_bytes: 200,
        overhead: Duration::from_millis(40),
        loss: 0.0,
        burst: 1.0,
        duty: 1.0,
        duty_window: secs(3600),
        range_km: None,
        radio: Default::default(),
        members: members.iter().copied().map(id).collect(),
    };
    let count = channels.concat().into_iter().max().map_or(0, |last| last + 1);
    Region {
        nodes: (0..count).map(|number| node(number, NodeKind::Radio)).collect(),
        channels: channels.iter().enumerate().map(channel).collect(),
        ..Region::default()
    }
}

pub fn node(number: usize, kind: NodeKind) -> Node {
    let (name, x_km) = (format!("node-{number}"), number as f64);
    Node { name, kind, x_km, y_km: 0.0, storage_bytes: 1 << 30, revoked: false, site: Site::default() }
}

pub fn id(node: usize) -> NodeId {
    NodeId::at(node)
}

/// The first hop of a shortest way to each other node.
fn routes(region: &Region, from: NodeId) -> BTreeMap<NodeId, Contact> {
    let (mut routes, mut open) = (BTreeMap::new(), VecDeque::from([from]));
    while let Some(node) = open.pop_front() {
        for (segment, channel) in
            (0..).map(SegmentId).zip(&region.channels).filter(|(_, on)| on.members.contains(&node))
        {
            for &peer in
                channel.members.iter().filter(|&&peer| peer != from && region.in_range(channel, node, peer))
            {
                if !routes.contains_key(&peer) {
                    routes.insert(peer, routes.get(&node).copied().unwrap_or(Contact { segment, peer }));
                    open.push_back(peer);
                }
            }
        }
    }
    routes
}

pub struct Rig {
    pub now: Instant,
    pub rng: ChaCha8Rng,
    /// Only up to the last node with a modem.
    pub hosts: Vec<Host>,
    pub airs: Vec<Ether>,
    pub frames: Vec<Transmission>,
    pub meddler: Option<Meddler>,
    /// Whether this node senses this frame, and can't read it.
    pub garbles: fn(usize, &[u8]) -> bool,
    /// Frames at a quicker rate are lost, whatever their signal.
    pub quickest_rung: u8,
    seed: u64,
    plan: Arc<Plan>,
    atlas: Arc<Atlas>,
    keys: Vec<NodeKeys>,
    ledger: Ledger,
}

impl Rig {
    /// Every node has started, and has said so.
    pub fn new(region: Region, seed: u64) -> Self {
        let airs = (0..)
            .zip(&region.channels)
            .map(|(id, on)| Ether::new(&region, ChannelId(id), Profile::of(on), seed))
            .collect();
        Self::on(region, airs, seed)
    }

    /// The same on these channels.
    pub fn on(region: Region, airs: Vec<Ether>, seed: u64) -> Self {
        let members = region.channels.iter().flat_map(|channel| &channel.members);
        let count = members.max().map_or(0, |last| last.index() + 1);
        let (plan, keys) = Plan::with_seeded_keys(region, seed);
        let mut rig = Self {
            now: Instant::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            hosts: (0..count).map(id).map(|node| Host::new(node, routes(&plan.region, node))).collect(),
            airs,
            frames: Vec::new(),
            meddler: None,
            garbles: |_, _| false,
            quickest_rung: u8::MAX,
            seed,
            atlas: Arc::new(Atlas::new(&plan)),
            plan: Arc::new(plan),
            keys,
            ledger: Ledger::default(),
        };
        (0..count).for_each(|node| rig.start(node));
        rig.run(secs(30));
        rig
    }

    /// Two nodes on one channel, as `tune` leaves it.
    pub fn pair(seed: u64, tune: impl FnOnce(&mut Channel)) -> Self {
        let mut region = region(&[&[0, 1]]);
        tune(&mut region.channels[0]);
        Self::new(region, seed)
    }

    /// Two nodes with modems of this kind.
    pub fn pair_of(kind: ModemKind, seed: u64, loss: f64) -> Self {
        let mut region = region(&[&[0, 1]]);
        region.channels[0].loss = loss;
        region.equip(kind);
        Self::new(region, seed)
    }

    pub fn radio(&mut self, node: usize) -> &mut Radio {
        self.hosts[node].radio.as_mut().expect("a node with power")
    }

    pub fn start(&mut self, node: usize) {
        let seed = self.rng.random();
        self.start_with_seed(node, seed);
    }

    /// Two lives with one seed draw the same nonces.
    pub fn start_with_seed(&mut self, node: usize, seed: u64) {
        let (plan, atlas, keys) = (self.plan.clone(), self.atlas.clone(), self.keys[node].clone());
        self.boot(node, Radio::new(self.now, plan, atlas, id(node), keys, seed));
    }

    fn boot(&mut self, node: usize, radio: Radio) {
        for (channel, member) in self.modems(node) {
            self.airs[channel.index()].set_power(self.now, member, true);
        }
        self.hosts[node].reboot(Some(radio));
        self.drive(node);
    }

    /// Nodes that start from now on have a plan with one more node, which is not on the air.
    pub fn extend_plan(&mut self) {
        let mut region = self.plan.region.clone();
        let keys = region.node_ids().map(|node| self.plan.key(node).copied()).chain([None]).collect();
        region.nodes.push(node(region.nodes.len(), NodeKind::Gateway));
        self.plan = Arc::new(Plan::new(region, keys));
    }

    /// Nodes that start from now on have a plan without this node's key.
    pub fn revoke(&mut self, node: usize) {
        let mut region = self.plan.region.clone();
        region.nodes[node].revoked = true;
        let keys = region.node_ids().map(|other| self.plan.key(other).copied().filter(|_| other != id(node)));
        self.plan = Arc::new(Plan::new(region.clone(), keys.collect()));
        self.atlas = Arc::new(Atlas::new(&self.plan));
    }

    /// The node starts again with the files of another, on its own modem.
    pub fn start_as(&mut self, node: usize, other: usize) {
        let (plan, atlas, keys) = (self.plan.clone(), self.atlas.clone(), self.keys[other].clone());
        self.boot(node, Radio::new(self.now, plan, atlas, id(other), keys, node as u64));
    }

    /// The node starts again with a plan that has the first channel's members the other way round.
    pub fn start_renumbered(&mut self, node: usize) {
        let mut plan = Plan::clone(&self.plan);
        plan.region.channels[0].members.reverse();
        let (atlas, keys) = (Arc::new(Atlas::new(&plan)), self.keys[node].clone());
        self.boot(node, Radio::new(self.now, plan.into(), atlas, id(node), keys, node as u64));
    }

    pub fn kill(&mut self, node: usize) {
        for (channel, member) in self.modems(node) {
            self.airs[channel.index()].set_power(self.now, member, false);
        }
        self.hosts[node].reboot(None);
    }

    /// A fresh bundle of random bytes.
    pub fn bundle(&mut self, to: usize, kind: Kind, sealed_bytes: usize) -> Bundle {
        let mut sealed = vec![0; sealed_bytes];
        self.rng.fill(&mut sealed[..]);
        // Random bytes must not pass for a cover.
        sealed.iter_mut().take(1).for_each(|first| *first |= 0xF8);
        let mailbox = Mailbox { home: id(to), hint: self.rng.random() };
        let envelope = Envelope { to: mailbox, kind, lifetime: Lifetime::DEFAULT, sealed: sealed.into() };
        Bundle { envelope, route: Route::to(id(to)), age: Duration::ZERO }
    }

    pub fn submit(&mut self, from: usize, bundle: Bundle) -> BundleId {
        let id = bundle.envelope.id();
        self.ledger.sent.insert(id, (self.now, bundle.clone()));
        self.hosts[from].hold(self.now, bundle, self.now);
        id
    }

    pub fn send(&mut self, from: usize, to: usize, kind: Kind, sealed_bytes: usize) -> BundleId {
        let bundle = self.bundle(to, kind, sealed_bytes);
        self.submit(from, bundle)
    }

    pub fn send_texts(&mut self, from: usize, to: usize, count: usize) -> Vec<BundleId> {
        (0..count).map(|_| self.send(from, to, Kind::Normal, 60)).collect()
    }

    /// Some of each track.
    pub fn send_mixture(&mut self, from: usize, to: usize) {
        self.send_texts(from, to, 20);
        for (kind, bytes) in
            [(Kind::Emergency, 90), (Kind::Emergency, 350), (Kind::UrgentReceipt, 18), (Kind::Bulk, 4000)]
        {
            self.send(from, to, kind, bytes);
        }
    }

    /// How long the bundle took to its target's disk, if it is there.
    pub fn wait_of(&self, id: BundleId) -> Option<Duration> {
        let (sent_at, sent) = &self.ledger.sent[&id];
        let delivered = &self.hosts[sent.route.target.index()].delivered;
        delivered.iter().find(|(_, bundle)| bundle.envelope == sent.envelope).map(|(at, _)| *at - *sent_at)
    }

    /// Puts the frame's check right, as any node of the region could, for the first channel.
    pub fn as_insider(&self, frame: &[u8]) -> Bytes {
        self.insider()(frame)
    }

    pub fn watch_hearing(&mut self, node: usize) {
        let now = self.now;
        self.radio(node).watch_hearing(now);
        self.drive(node);
    }

    pub fn gossip_key(&self) -> [u8; 32] {
        blake3::derive_key("harbor radio gossip", self.keys[0].gossip())
    }

    pub fn insider(&self) -> impl Fn(&[u8]) -> Bytes + use<> {
        let gossip = self.gossip_key();
        let key = blake3::keyed_hash(&gossip, &[&b"frame"[..], &[WIRE_VERSION], b"ch-0"].concat());
        move |frame| {
            let check_bytes = if frame.first().is_some_and(|first| first >> 7 == 1) { 4 } else { 2 };
            let signed = &frame[..frame.len().saturating_sub(check_bytes)];
            [signed, &blake3::keyed_hash(key.as_bytes(), signed).as_bytes()[..check_bytes]].concat().into()
        }
    }

    /// Gives the node a frame that nobody sent, on its first channel.
    pub fn inject(&mut self, node: usize, frame: Bytes) {
        let (now, channel) = (self.now, self.modems(node)[0].0);
        self.radio(node).handle_modem(now, channel, ModemEvent::Heard(frame, None));
        self.drive(node);
    }

    /// Puts a frame on the air from a dead node's place, on its first channel.
    pub fn shout(&mut self, node: usize, frame: Bytes) {
        let (channel, member) = self.modems(node)[0];
        let air = &mut self.airs[channel.index()];
        air.set_power(self.now, member, true);
        air.handle(self.now, member, ModemCommand::Transmit(frame));
    }

    pub fn run(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Gives whether `is_done` came true in time.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let (end, mut steps_at_once) = (self.now + limit, 0);
        self.step();
        while !is_done(self) {
            let deadlines =
                self.airs.iter().map(Ether::deadline).chain(self.hosts.iter().map(Host::deadline));
            let Some(next) = deadlines.flatten().min().filter(|&next| next <= end) else {
                self.now = end;
                return false;
            };
            steps_at_once = if next > self.now { 0 } else { steps_at_once + 1 };
            assert!(steps_at_once < MOST_STEPS_AT_ONCE, "time stands still at {:?}", self.now);
            self.now = self.now.max(next);
            self.step();
        }
        true
    }

    /// Runs until every custodian has let go, and checks that every bundle is at its target.
    #[track_caller]
    pub fn finish(&mut self, limit: Duration) {
        let is_done = self.run_until(limit, |rig| rig.hosts.iter().all(|host| host.queues.held.is_empty()));
        let held: Vec<_> = self.hosts.iter().map(|host| host.queues.held.len()).collect();
        assert!(is_done, "after {limit:?} the nodes still hold {held:?}");
        assert!(self.ledger.sent.keys().all(|&id| self.wait_of(id).is_some()), "a bundle is lost");
        assert!(self.airs.iter().all(|ether| ether.air.totals().dropped == 0), "a modem dropped a frame");
    }

    fn step(&mut self) {
        let (now, plan) = (self.now, self.plan.clone());
        let is_due = |host: &Host| host.deadline().is_some_and(|at| at <= now);
        let mut stirred: Vec<_> = self.hosts.iter().map(is_due).collect();
        for (channel, spec) in (0..).map(ChannelId).zip(&plan.region.channels) {
            while let Some(event) = self.airs[channel.index()].poll(now) {
                match event {
                    AirEvent::Ended(transmission) => self.frames.push(transmission),
                    AirEvent::Modem { member, event } => {
                        stirred[spec.members[member].index()] = true;
                        self.tell(spec.members[member].index(), channel, event);
                    }
                }
            }
        }
        (0..self.hosts.len()).filter(|&node| stirred[node]).for_each(|node| self.drive(node));
    }

    fn tell(&mut self, node: usize, channel: ChannelId, event: ModemEvent) {
        let Some(radio) = &mut self.hosts[node].radio else { return };
        match (event, &mut self.meddler) {
            (ModemEvent::Heard(_, Some(reception)), _) if reception.dial.rung > self.quickest_rung => {}
            (ModemEvent::Heard(frame, _), _) if (self.garbles)(node, &frame) => {
                radio.handle_modem(self.now, channel, ModemEvent::Garbled)
            }
            (ModemEvent::Heard(frame, reception), Some(meddler)) => {
                for frame in meddler(node, frame, &mut self.rng) {
                    radio.handle_modem(self.now, channel, ModemEvent::Heard(frame, reception));
                }
            }
            (event, _) => radio.handle_modem(self.now, channel, event),
        }
    }

    pub fn drive(&mut self, node: usize) {
        self.hosts[node].drive(self.now, &mut self.ledger);
        while let Some((channel, command)) = self.hosts[node].radio.as_mut().and_then(Radio::poll_modem) {
            let member = self.member(channel, node).expect("one of the node's own channels");
            self.airs[channel.index()].handle(self.now, member, command);
        }
    }

    fn member(&self, channel: ChannelId, node: usize) -> Option<usize> {
        self.plan.region.channels[channel.index()].members.iter().position(|&member| member == id(node))
    }

    fn modems(&self, node: usize) -> Vec<(ChannelId, usize)> {
        let channels = (0..self.airs.len() as u16).map(ChannelId);
        channels.filter_map(|channel| Some((channel, self.member(channel, node)?))).collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {}, at {:.3} s", self.seed, self.now.as_secs_f64());
        }
    }
}
