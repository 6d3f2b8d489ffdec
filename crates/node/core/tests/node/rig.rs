//! A small driver: nodes, the pipes between them, and apps that do only what a test says.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use harbor_bundle::app::{Attach, Challenge, Delivery, Packet, Refusal, Submit, ToApp, ToNode};
use harbor_bundle::{
    BundleId, Class, Envelope, Instant, Kind, Lifetime, ReaderCheck, ResidentKey, Whereabouts,
};
use harbor_region::{Division, LinkId, NodeId, NodeKeys, OperatorKey, Plan, Region};
use harbor_stack::Atlas;
use harbor_stack::{AppConnection, Config, Input, Output, Stack, Status};
use harbor_store::MemoryDisk;
use harbor_stream::{self as stream, Connection};

/// How long every pipe and every sync takes.
const DELAY: Duration = Duration::from_millis(2);

pub const WIFI: &str = "carrier = 'wifi'\nrate_bps = 10000000\ndelay_ms = 5";
pub const FIBER: &str = "carrier = 'fiber'\nrate_bps = 100000000\ndelay_ms = 1";

/// Gateways one kilometre apart, each with this many MiB.
pub fn region(storage_mib: &[u32], links: &[(usize, usize, &str)]) -> Region {
    region_with(storage_mib, links, "")
}

/// `tables` is added to the region file as it is. No modem is ever attached.
pub fn region_with(storage_mib: &[u32], links: &[(usize, usize, &str)], tables: &str) -> Region {
    let nodes = storage_mib.iter().enumerate().map(|(n, mib)| {
        format!("[[node]]\nname = 'n{n}'\nkind = 'gateway'\nx_km = {n}.0\ny_km = 0.0\nstorage_mib = {mib}\n")
    });
    let links = links.iter().enumerate().map(|(l, (a, b, medium))| {
        format!("[[link]]\nname = 'l{l}'\na = 'n{a}'\nb = 'n{b}'\nloss = 0.0\n{medium}\n")
    });
    Region::parse(&format!("name = 'rig'\n{}{tables}", nodes.chain(links).collect::<String>())).unwrap()
}

pub struct Rig {
    pub now: Instant,
    pub plan: Arc<Plan>,
    keys: Vec<NodeKeys>,
    /// With several counties, `plan` is the whole map, and each node starts on its own county's.
    pub division: Option<Division>,
    nodes: Vec<Option<Stack<MemoryDisk>>>,
    boots: Vec<u8>,
    /// Inputs on their way to one boot of one node.
    pending: VecDeque<(Instant, usize, u8, Input)>,
    /// Both ends of a connection use one number.
    connections: BTreeMap<Connection, LinkId>,
    /// Links that silently lose what this node writes to them.
    mute: BTreeSet<(LinkId, usize)>,
    /// Nodes whose syncs hang, and whether one is hanging.
    stalled: BTreeMap<usize, bool>,
    pub apps: Vec<App>,
    /// All that nodes have written to links.
    pub link_bytes: usize,
    /// Otherwise mail is as it would be after a hop by radio.
    pub checks_readers: bool,
}

pub struct App {
    pub signing: SigningKey,
    pub home: NodeId,
    pub node: Option<usize>,
    note: Option<Whereabouts>,
    /// For its next notes, in place of the time.
    pub stamp_ms: Option<u64>,
    pub manner: Manner,
    /// All but the standing leave, of which the latest is kept.
    pub heard: Vec<ToApp>,
    pub leave: Option<harbor_bundle::app::StandingLeave>,
    sent: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    Honest,
    /// Says `Taken` to everything.
    Greedy,
    /// Takes whatever it can't open for an old receipt of its own.
    Unsure,
    Silent,
}

impl App {
    pub fn key(&self) -> ResidentKey {
        ResidentKey::of(&self.signing)
    }

    /// Where sealing would tell, these apps look for their key at the start.
    fn owns(&self, envelope: &Envelope) -> bool {
        envelope.sealed.starts_with(&self.key().0[..8])
    }

    pub fn deliveries(&self) -> Vec<&Delivery> {
        self.heard
            .iter()
            .filter_map(|word| if let ToApp::Deliver(it) = word { Some(it) } else { None })
            .collect()
    }

    pub fn copies_of(&self, envelope: &Envelope) -> usize {
        self.deliveries().iter().filter(|delivery| delivery.envelope == *envelope).count()
    }

    pub fn has_saved(&self, envelope: &Envelope) -> bool {
        !self.counts_of(envelope).is_empty()
    }

    /// On how many machines it has been told that this is saved, each time.
    pub fn counts_of(&self, envelope: &Envelope) -> Vec<u8> {
        let wanted = envelope.id();
        let count = |word: &ToApp| match *word {
            ToApp::Saved { id, machines } if id == wanted => Some(machines),
            _ => None,
        };
        self.heard.iter().filter_map(count).collect()
    }
}

impl Rig {
    /// Every node is up, and every link too.
    pub fn new(region: Region) -> Self {
        let (plan, keys) = Plan::with_seeded_keys(region, 1);
        Self::with(plan, keys, None)
    }

    /// With one letter for each node's county.
    pub fn counties(region: Region, letters: &str) -> Self {
        let names = Vec::from_iter(letters.chars().map(String::from));
        let division = Division::new(region.clone(), &names, 1, |part| OperatorKey::new([part as u8; 32]));
        Self::with(Plan::unkeyed(region), division.keys.clone(), Some(division))
    }

    fn with(plan: Plan, keys: Vec<NodeKeys>, division: Option<Division>) -> Self {
        let count = keys.len();
        let mut rig = Self {
            now: Instant::ZERO,
            plan: Arc::new(plan),
            keys,
            division,
            nodes: (0..count).map(|_| None).collect(),
            boots: vec![0; count],
            pending: VecDeque::new(),
            connections: BTreeMap::new(),
            mute: BTreeSet::new(),
            stalled: BTreeMap::new(),
            apps: Vec::new(),
            link_bytes: 0,
            checks_readers: false,
        };
        (0..count).for_each(|node| rig.start(node, MemoryDisk::default()));
        rig.run_s(6);
        rig
    }

    /// Nodes in a row, joined by Wi-Fi. Link `n` joins node `n` to the next.
    pub fn line(storage_mib: &[u32]) -> Self {
        let links: Vec<_> = (1..storage_mib.len()).map(|n| (n - 1, n, WIFI)).collect();
        Self::new(region(storage_mib, &links))
    }

    pub fn start(&mut self, node: usize, disk: MemoryDisk) {
        self.boots[node] += 1;
        let id = NodeId::at(node);
        let (plan, id) =
            self.division.as_ref().map_or((&self.plan, id), |it| (&it.part_of(id).plan, it.seat(id).id));
        let config = Config {
            plan: plan.clone(),
            atlas: Arc::new(Atlas::new(plan)),
            id,
            keys: self.keys[node].clone(),
            seed: std::array::from_fn(|place| [node as u8, self.boots[node]][place % 2]),
            foreign_links: Vec::new(),
        };
        self.nodes[node] = Some(Stack::open(config, disk, self.now).unwrap());
    }

    /// Cuts the power, and returns what is left on the disk.
    pub fn kill(&mut self, node: usize) -> MemoryDisk {
        self.apps.iter_mut().for_each(|app| app.node = app.node.filter(|&at| at != node));
        self.stalled.remove(&node);
        let mut disk = self.nodes[node].take().unwrap().into_disk();
        disk.power_loss(self.now.as_micros());
        disk
    }

    pub fn restart(&mut self, node: usize) {
        let disk = self.kill(node);
        self.start(node, disk);
    }

    pub fn wipe(&mut self, node: usize) {
        self.kill(node);
        self.start(node, MemoryDisk::default());
    }

    pub fn node(&mut self, node: usize) -> &mut Stack<MemoryDisk> {
        self.nodes[node].as_mut().unwrap()
    }

    pub fn give(&mut self, node: usize, input: Input) {
        self.pending.push_back((self.now + DELAY, node, self.boots[node], input));
    }

    pub fn status(&self, node: usize) -> Status {
        self.nodes[node].as_ref().unwrap().status(self.now)
    }

    pub fn held(&self, node: usize) -> u64 {
        self.status(node).store.bundles
    }

    /// A count or a drop, by name.
    pub fn tally(&self, node: usize, name: &str) -> u64 {
        let status = self.status(node);
        status.counts.get(name).or(status.drops.get(name)).copied().unwrap_or(0)
    }

    pub fn mute(&mut self, link: u16, node: usize) {
        self.mute.insert((LinkId(link), node));
    }

    pub fn cut(&mut self, link: u16) {
        (0..self.nodes.len()).for_each(|node| self.mute(link, node));
    }

    pub fn restore(&mut self, link: u16) {
        self.mute.retain(|&(muted, _)| muted != LinkId(link));
    }

    pub fn stall_disk(&mut self, node: usize) {
        self.stalled.insert(node, false);
    }

    pub fn free_disk(&mut self, node: usize) {
        if self.stalled.remove(&node) == Some(true) {
            self.give(node, Input::Synced { ok: true });
        }
    }

    pub fn run_s(&mut self, seconds: u64) {
        self.run_ms(seconds * 1000);
    }

    pub fn run_ms(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        loop {
            let deadlines = self.nodes.iter().flatten().filter_map(Stack::deadline);
            let next = deadlines.chain(self.pending.front().map(|&(at, ..)| at)).min();
            let Some(next) = next.filter(|&next| next <= end) else { break };
            self.now = self.now.max(next);
            let now = self.now;
            while let Some((_, index, boot, mut input)) = self.pending.pop_front_if(|(at, ..)| *at <= now) {
                let Some(node) = self.nodes[index].as_mut().filter(|_| boot == self.boots[index]) else {
                    continue;
                };
                if let Input::Synced { ok } = &mut input {
                    *ok = node.disk_mut().finish_sync();
                }
                node.handle(now, input);
            }
            for index in 0..self.nodes.len() {
                self.nodes[index].iter_mut().for_each(|node| node.drive(now));
                while let Some(output) = self.nodes[index].as_mut().and_then(Stack::poll_output) {
                    self.carry_out(index, output);
                }
            }
        }
        self.now = end;
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        match output {
            Output::Sync => {
                self.node(node).disk_mut().begin_sync();
                match self.stalled.get_mut(&node) {
                    Some(is_hanging) => *is_hanging = true,
                    None => self.give(node, Input::Synced { ok: true }),
                }
            }
            Output::Stream(stream::Output::Dial(link)) => {
                let connection = Connection(self.connections.len() as u64);
                let part = self.division.as_ref().map(|it| it.part_of(NodeId::at(node)));
                self.connections.insert(connection, part.map_or(link, |it| it.links[link.index()]));
                if self.pipe(node, connection, stream::Input::Opened { connection, dialled: None }) {
                    self.give(node, Input::Stream(stream::Input::Opened { connection, dialled: Some(link) }));
                }
            }
            Output::Stream(stream::Output::Write { connection, bytes }) => {
                self.link_bytes += bytes.len();
                self.pipe(node, connection, stream::Input::Received { connection, bytes });
            }
            Output::Stream(stream::Output::Close { connection }) => {
                self.pipe(node, connection, stream::Input::Closed { connection });
            }
            Output::App(_, Packet { slot, body }) => self.hear(node, slot as usize, body),
            _ => {}
        }
    }

    fn pipe(&mut self, from: usize, connection: Connection, input: stream::Input) -> bool {
        let id = self.connections[&connection];
        let link = &self.plan.region.links[id.index()];
        let peer = if link.a.index() == from { link.b } else { link.a }.index();
        let passes = !self.mute.contains(&(id, from)) && self.nodes[peer].is_some();
        if passes {
            self.give(peer, Input::Stream(input));
        }
        passes
    }

    /// A resident who is attached at home.
    pub fn resident(&mut self, home: usize) -> usize {
        self.resident_with(key_number(self.apps.len() as u32), home)
    }

    /// Two residents of one home, whose keys give the same mailbox.
    pub fn twins(&mut self, home: usize) -> (usize, usize) {
        let mut seen = BTreeMap::new();
        let mut keys = (1000..).map(key_number);
        let (first, second) = keys
            .find_map(|key| Some((seen.insert(ResidentKey::of(&key).mailbox(NodeId(0)), key.clone())?, key)))
            .unwrap();
        (self.resident_with(first, home), self.resident_with(second, home))
    }

    fn resident_with(&mut self, signing: SigningKey, home: usize) -> usize {
        let app = self.absent_resident(signing, home);
        self.attach(app, home);
        app
    }

    pub fn absent_resident(&mut self, signing: SigningKey, home: usize) -> usize {
        let (manner, heard) = (Manner::Honest, Vec::new());
        self.apps.push(App {
            signing,
            home: NodeId::at(home),
            node: None,
            note: None,
            stamp_ms: None,
            manner,
            heard,
            leave: None,
            sent: 0,
        });
        self.apps.len() - 1
    }

    pub fn attach(&mut self, app: usize, node: usize) {
        self.detach(app);
        self.apps[app].node = Some(node);
        self.say(app, ToNode::Hello);
        self.run_ms(50);
    }

    /// From now on the app names its home and its last shelter as its own county does.
    pub fn return_from_abroad(&mut self, app: usize, home: NodeId, shelter: NodeId) {
        self.apps[app].home = home;
        self.apps[app].note.iter_mut().for_each(|note| note.at = shelter);
    }

    pub fn detach(&mut self, app: usize) {
        self.say(app, ToNode::Detach);
        self.apps[app].node = None;
    }

    pub fn say(&mut self, app: usize, body: ToNode) {
        if let Some(node) = self.apps[app].node {
            self.give(node, Input::App(AppConnection(0), Packet { slot: app as u32, body }));
        }
    }

    fn hear(&mut self, node: usize, index: usize, word: ToApp) {
        let Some(app) = self.apps.get_mut(index).filter(|app| app.node == Some(node)) else { return };
        let answer = match (&word, app.manner) {
            (_, Manner::Silent) => None,
            (ToApp::Challenge(challenge), _) => {
                let host = self.division.as_ref().and_then(|it| it.part_of(NodeId::at(node)).code());
                let node = host
                    .filter(|_| app.home.is_abroad())
                    .map_or(challenge.node, |it| challenge.node.in_county(it));
                let challenge = Challenge { node, ..*challenge };
                let last = app.note.map_or(app.home, |note| note.at);
                let previous = (last != challenge.node).then_some(last);
                if previous.is_some() {
                    app.note = Some(Whereabouts::sign(
                        &app.signing,
                        app.home,
                        challenge.node,
                        app.stamp_ms.unwrap_or(self.now.as_micros()),
                    ));
                }
                let proof = challenge.prove(&app.signing, app.home);
                Some(ToNode::Attach(Box::new(Attach {
                    key: app.key(),
                    home: app.home,
                    proof,
                    note: app.note,
                    has_moved: previous.is_some(),
                    previous,
                })))
            }
            (ToApp::Deliver(it), Manner::Honest) if !app.owns(&it.envelope) => {
                Some(ToNode::NotMine(it.number))
            }
            (ToApp::Deliver(it), Manner::Unsure) if !app.owns(&it.envelope) => Some(ToNode::Stale(it.number)),
            (ToApp::Deliver(it), _) => Some(ToNode::Taken(it.number)),
            _ => None,
        };
        match word {
            ToApp::Leave(leave) => app.leave = leave,
            word => app.heard.push(word),
        }
        answer.into_iter().for_each(|answer| self.say(index, answer));
    }

    /// A new envelope of at least 16 bytes.
    pub fn seal(&mut self, from: usize, to: usize, kind: Kind, bytes: usize) -> Envelope {
        self.apps[from].sent += 1;
        let (key, serial) = (self.apps[to].key(), [from as u32, self.apps[from].sent]);
        let mut sealed = [&key.0[..8], serial.map(u32::to_be_bytes).as_flattened()].concat();
        sealed.resize(bytes.max(sealed.len()), 0);
        Envelope {
            to: key.mailbox(self.apps[to].home),
            kind,
            lifetime: Lifetime::DEFAULT,
            sealed: sealed.into(),
        }
    }

    pub fn submit(&mut self, from: usize, envelope: &Envelope, request: Option<u64>, again: bool) {
        let reader = self.apps.iter().find(|app| app.owns(envelope));
        let submit = Submit {
            request,
            envelope: envelope.clone(),
            age: Duration::ZERO,
            again,
            seen_at: None,
            train: None,
            reader: reader
                .filter(|_| self.checks_readers)
                .map(|app| ReaderCheck::of(envelope.id(), &app.key())),
        };
        self.say(from, ToNode::Submit(submit));
    }

    /// Submits without asking leave, and without letting any time pass.
    pub fn post(&mut self, from: usize, to: usize, kind: Kind) -> Envelope {
        let envelope = self.seal(from, to, kind, 100);
        self.submit(from, &envelope, None, false);
        envelope
    }

    /// Asks leave, and submits if it is given.
    pub fn send(&mut self, from: usize, to: usize, class: Class, bytes: usize) -> Result<Envelope, Refusal> {
        let envelope = self.seal(from, to, class.kind(), bytes);
        let (request, to) = (self.apps[from].sent.into(), envelope.to);
        self.say(
            from,
            ToNode::Admit { request, class, body_bytes: bytes as u32, to, lifetime: envelope.lifetime },
        );
        self.run_ms(5);
        let answer = self.apps[from].heard.iter().rev().find_map(|word| match *word {
            ToApp::Admitted { request: answered } if answered == request => Some(Ok(())),
            ToApp::Refused { request: answered, refusal } if answered == request => Some(Err(refusal)),
            _ => None,
        });
        answer.unwrap()?;
        self.submit(from, &envelope, Some(request), false);
        self.run_ms(10);
        Ok(envelope)
    }

    pub fn release(&mut self, from: usize, id: BundleId) {
        self.say(from, ToNode::Release(id));
        self.run_ms(10);
    }
}

pub fn key_number(number: u32) -> SigningKey {
    SigningKey::from_bytes(&std::array::from_fn(|place| number.to_le_bytes()[place % 4]))
}
