//! Nodes in a chain of channels, each with one app. A frame arrives as it ends, if the two modems are tuned alike.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use harbor_bundle::app::{Attach, Bulletin, BulletinRequest, Submit, ToApp, ToNode};
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey};
use harbor_modem::{ModemCommand, ModemEvent};
use harbor_region::{Alerter, Channel, ChannelId, NodeId, NodeKeys, OperatorKey, Plan, Region};
use harbor_stack::{AppConnection, Atlas, Config, Input, Output, Stack, Status};
use harbor_store::MemoryDisk;

/// A channel at this rate reaches nobody, as one with too little range would.
pub const DEAF_BPS: u32 = 9000;
const APP: AppConnection = AppConnection(0);

pub fn operator() -> OperatorKey {
    OperatorKey::new([7; 32])
}

/// The key of the app at this node.
pub fn app_key(node: usize) -> SigningKey {
    SigningKey::from_bytes(&[node as u8 + 1; 32])
}

/// Channel `n` joins nodes `n` and `n + 1`. The first two apps are alerters.
pub fn chain(nodes: usize) -> Region {
    let node = |n| format!("[[node]]\nname = 'n{n}'\nkind = 'radio'\nstorage_mib = 16\n");
    let radio = "rate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 1.0\nmodem = 'ideal'";
    let channel = |n| format!("[[channel]]\nname = 'c{n}'\nmembers = ['n{n}', 'n{}']\n{radio}\n", n + 1);
    let text = String::from_iter((0..nodes).map(node).chain((0..nodes - 1).map(channel)));
    let alerter = |n| Alerter { name: format!("a{n}"), key: ResidentKey::of(&app_key(n)).0 };
    Region { alerters: (0..2).map(alerter).collect(), ..Region::parse(&text).expect("a sound region") }
}

pub fn plan(region: &Region, serial: u64) -> Plan {
    let mut plan = Plan::with_seeded_keys(region.clone(), 1).0;
    plan.serial = serial;
    plan
}

pub fn sign(region: &Region, serial: u64) -> Bytes {
    operator().sign(&plan(region, serial)).into()
}

pub struct Site {
    stack: Option<Stack<MemoryDisk>>,
    pub disk: MemoryDisk,
    keys: NodeKeys,
    pub signed: Bytes,
    pub plan: Arc<Plan>,
    /// What its app has been told.
    pub told: Vec<Bulletin>,
    pub is_deaf: bool,
    /// It hears no longer frame.
    pub longest_bytes: usize,
    /// Its modem takes frames, and neither sends them nor says so.
    pub is_hung: bool,
    worked: Option<Vec<harbor_region::Channel>>,
}

pub struct Net {
    pub now: Instant,
    pub sites: Vec<Site>,
    /// Each with its end, in order.
    flying: VecDeque<(Instant, usize, ChannelId, Bytes)>,
    pub airtime: Duration,
    boots: u8,
}

fn open(signed: &[u8]) -> Plan {
    Plan::open(signed, &operator().id()).expect("a sound plan")
}

impl Net {
    /// It has been up for two minutes.
    pub fn new(region: &Region) -> Self {
        let signed = sign(region, 1);
        let site = |keys| {
            let (plan, (stack, disk, told)) = (Arc::new(open(&signed)), Default::default());
            Site {
                stack,
                disk,
                keys,
                signed: signed.clone(),
                plan,
                told,
                is_deaf: false,
                longest_bytes: usize::MAX,
                is_hung: false,
                worked: None,
            }
        };
        let sites = Plan::with_seeded_keys(region.clone(), 1).1.into_iter().map(site).collect();
        let mut net =
            Self { now: Instant::ZERO, sites, flying: VecDeque::new(), airtime: Duration::ZERO, boots: 0 };
        (0..net.sites.len()).for_each(|node| net.start(node));
        net.run(120);
        net
    }

    pub fn start(&mut self, node: usize) {
        let (site, id) = (&mut self.sites[node], NodeId::at(node));
        (site.plan, self.boots) = (Arc::new(open(&site.signed)), self.boots + 1);
        let (plan, atlas, keys) = (site.plan.clone(), Arc::new(Atlas::new(&site.plan)), site.keys.clone());
        let config = Config { plan, atlas, id, keys, seed: [self.boots; 32], foreign_links: Vec::new() };
        site.stack =
            Some(Stack::open(config, std::mem::take(&mut site.disk), self.now).expect("a sound disk"));
        site.stack
            .iter_mut()
            .zip(site.worked.clone())
            .for_each(|(stack, worked)| stack.restore_channels(worked));
        let signed = site.signed.clone();
        self.give(node, Input::SignedPlan { signed, installed: None });
        self.attach_modems(node, &[]);
        self.attach(node);
    }

    /// For each of its channels that it was not on before.
    fn attach_modems(&mut self, node: usize, before: &[Channel]) {
        let (plan, is_on) =
            (self.sites[node].plan.clone(), |it: &Channel| it.members.contains(&NodeId::at(node)));
        for (id, channel) in (0..).map(ChannelId).zip(&plan.region.channels) {
            if is_on(channel) && !before.get(id.index()).is_some_and(is_on) {
                self.give(node, Input::Modem(id, ModemEvent::Attached));
            }
        }
    }

    pub fn kill(&mut self, node: usize) {
        let site = &mut self.sites[node];
        site.disk = site.stack.take().expect("it runs").into_disk();
        site.disk.power_loss(1);
        self.flying.retain(|frame| frame.1 != node);
    }

    /// It loses its disk, and starts again with what its driver keeps beside the second folder.
    pub fn wipe(&mut self, node: usize) {
        let copy =
            self.sites[node].stack.as_mut().and_then(|it| it.poll_alerts(self.now)).unwrap_or_default();
        self.kill(node);
        self.sites[node].disk = MemoryDisk::default();
        self.start(node);
        self.sites[node].stack.iter_mut().for_each(|it| it.restore_alerts(self.now, &copy));
    }

    /// Its app forgets what it was told, and attaches anew.
    pub fn attach(&mut self, node: usize) {
        self.sites[node].told.clear();
        self.give(node, Input::App(APP, ToNode::Hello.into()));
    }

    pub fn ask(&mut self, node: usize, request: BulletinRequest) {
        self.give(node, Input::App(APP, ToNode::Bulletin(request).into()));
    }

    /// The app at one node submits an emergency for some resident of another.
    pub fn send_mail(&mut self, from: usize, to: u16) {
        let (to, lifetime) =
            (Mailbox { home: NodeId::numbered(to), hint: 0 }, Lifetime::at_least(Duration::from_secs(3600)));
        let envelope = Envelope { to, kind: Kind::Emergency, lifetime, sealed: vec![0; 40].into() };
        let submit = Submit {
            request: None,
            envelope,
            age: Duration::ZERO,
            again: false,
            seen_at: None,
            train: None,
            reader: None,
        };
        self.give(from, Input::App(APP, ToNode::Submit(submit).into()));
    }

    pub fn status(&self, node: usize) -> Status {
        self.sites[node].stack.as_ref().expect("it runs").status(self.now)
    }

    pub fn serials(&self) -> Vec<u64> {
        self.sites.iter().map(|site| site.plan.serial).collect()
    }

    pub fn stick(&mut self, node: usize, request: harbor_file::Request) -> harbor_file::Output {
        self.give(node, Input::File(request));
        self.sites[node].stack.as_mut().and_then(Stack::poll_file_answer).expect("an answer")
    }

    pub fn run(&mut self, seconds: u64) {
        let until = self.now + Duration::from_secs(seconds);
        while self.now < until {
            let deadlines = self.sites.iter().filter_map(|site| site.stack.as_ref()?.deadline());
            let next = deadlines.chain(self.flying.front().map(|frame| frame.0)).fold(until, Instant::min);
            self.now = next.max(self.now + Duration::from_micros(100));
            while let Some((_, from, channel, frame)) = self.flying.pop_front_if(|frame| frame.0 <= self.now)
            {
                self.give(from, Input::Modem(channel, ModemEvent::Left));
                let tuning = |net: &Self, node: usize| {
                    let tuned = net.sites[node].plan.region.channels.get(channel.index())?;
                    (tuned.members.contains(&NodeId::at(node)) && tuned.rate_bps != DEAF_BPS)
                        .then_some(tuned.rate_bps)
                };
                for to in (0..self.sites.len()).filter(|&to| to != from) {
                    if tuning(self, from).is_some()
                        && tuning(self, from) == tuning(self, to)
                        && !self.sites[to].is_deaf
                        && frame.len() <= self.sites[to].longest_bytes
                    {
                        self.give(to, Input::Modem(channel, ModemEvent::Heard(frame.clone(), None)));
                    }
                }
            }
            (0..self.sites.len()).for_each(|node| self.drive(node));
        }
    }

    pub fn give(&mut self, node: usize, input: Input) {
        self.sites[node].stack.iter_mut().for_each(|stack| stack.handle(self.now, input.clone()));
        self.drive(node);
    }

    fn drive(&mut self, node: usize) {
        let Site { stack: Some(stack), worked, .. } = &mut self.sites[node] else { return };
        stack.drive(self.now);
        *worked = stack.poll_worked_channels().or(worked.take());
        for output in Vec::from_iter(std::iter::from_fn(|| stack.poll_output())) {
            self.carry_out(node, output);
        }
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        let site = &mut self.sites[node];
        match output {
            Output::Sync => {
                let disk = site.stack.as_mut().expect("it runs").disk_mut();
                disk.begin_sync();
                let ok = disk.finish_sync();
                self.give(node, Input::Synced { ok });
            }
            Output::Modem(..) if site.is_hung => {}
            Output::Modem(channel, ModemCommand::Transmit(frame)) => {
                let airtime = site.plan.region.channels[channel.index()].airtime(frame.len());
                let free_at =
                    self.flying.iter().filter(|other| other.2 == channel).map(|other| other.0).max();
                let ends_at = free_at.unwrap_or(self.now) + airtime;
                self.flying.insert(
                    self.flying.partition_point(|other| other.0 <= ends_at),
                    (ends_at, node, channel, frame),
                );
                self.airtime += airtime;
            }
            Output::App(_, packet) => match packet.body {
                ToApp::Challenge(challenge) => {
                    let (key, home) = (app_key(node), NodeId::at(node));
                    let proof = challenge.prove(&key, home);
                    let attach = Attach {
                        key: ResidentKey::of(&key),
                        home,
                        proof,
                        note: None,
                        previous: None,
                        has_moved: false,
                    };
                    self.give(node, Input::App(APP, ToNode::Attach(attach.into()).into()));
                }
                ToApp::Bulletin(bulletin) => site.told.push(bulletin),
                _ => {}
            },
            Output::Plan(adoption) => {
                let (mut plan, before) = (open(&adoption.signed), site.plan.clone());
                adoption.apply(&mut plan);
                (site.plan, site.signed) = (Arc::new(plan), adoption.signed.clone());
                let input = Input::Plan(site.plan.clone(), Arc::new(Atlas::new(&site.plan)), Vec::new());
                self.flying.retain(|frame| frame.1 != node);
                self.give(node, input);
                self.attach_modems(node, &before.region.channels);
                self.give(node, Input::SignedPlan { signed: adoption.signed, installed: None });
            }
            _ => {}
        }
    }
}
