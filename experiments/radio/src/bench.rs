//! One channel of the lab's model, and a station behind each modem. All send to member 0, the sink.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_physics::{Air, AirEvent};
use harbor_radio::{ModemCommand, ModemEvent};
use harbor_region::{Channel, ChannelId, Node, NodeId, NodeKind, Region, Site};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SINK: usize = 0;
pub const FRAME_BYTES: usize = 200;
/// Sealed sizes: a compressed text, and an emergency that is a first contact.
pub const TEXT_BYTES: usize = 60;
pub const EMERGENCY_BYTES: usize = 100;

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The reference workloads' channel, without its duty limit.
pub fn channel(members: usize, loss: f64, burst: f64) -> Channel {
    Channel {
        name: "channel".into(),
        rate_bps: 3000,
        frame_bytes: FRAME_BYTES,
        overhead: ms(40),
        loss,
        burst,
        duty: 1.0,
        duty_window: Duration::from_secs(3600),
        range_km: None,
        radio: Default::default(),
        members: (0..members as u16).map(NodeId).collect(),
    }
}

pub fn region(channel: &Channel) -> Region {
    let node = |id: &NodeId| Node {
        name: format!("node-{}", id.0),
        kind: if id.index() == SINK { NodeKind::Gateway } else { NodeKind::Radio },
        x_km: 0.0,
        y_km: 0.0,
        storage_bytes: 1 << 30,
        revoked: false,
        site: Site::default(),
    };
    let nodes = channel.members.iter().map(node).collect();
    Region { nodes, channels: vec![channel.clone()], ..Region::default() }
}

pub fn powered_air(channel: &Channel, seed: u64) -> Air {
    let mut air = Air::new(&region(channel), ChannelId(0), seed);
    (0..channel.members.len()).for_each(|member| air.power_on(Instant::ZERO, member));
    air
}

/// What has reached the sink.
#[derive(Default)]
pub struct Score {
    /// Sealed bytes of ordinary texts, by sender.
    pub text_bytes: BTreeMap<usize, f64>,
    /// When each numbered message first came.
    pub arrivals: BTreeMap<u32, Instant>,
}

pub trait Station {
    /// A numbered message for the sink. One of up to [`EMERGENCY_BYTES`] is an emergency.
    fn send(&mut self, now: Instant, number: u32, sealed_bytes: usize);
    fn handle(&mut self, now: Instant, event: ModemEvent, score: &mut Score);
    /// Gives its deadline.
    fn drive(&mut self, now: Instant, commands: &mut Vec<ModemCommand>, score: &mut Score)
    -> Option<Instant>;
}

enum Signal {
    Command(ModemCommand),
    Event(ModemEvent),
}

pub struct Bench {
    pub now: Instant,
    pub air: Air,
    pub score: Score,
    stations: Vec<Box<dyn Station>>,
    deadlines: Vec<Option<Instant>>,
    /// As in the simulator: each command and event is late by up to this, and they stay in order.
    jitter: Duration,
    on_cables: BTreeMap<(Instant, u64), (usize, Signal)>,
    busy_until: Vec<[Instant; 2]>,
    signals: u64,
    rng: ChaCha8Rng,
}

impl Bench {
    /// Members past the last station have only a modem.
    pub fn new(channel: &Channel, stations: Vec<Box<dyn Station>>, jitter: Duration, seed: u64) -> Self {
        Self {
            now: Instant::ZERO,
            air: powered_air(channel, seed),
            score: Score::default(),
            deadlines: vec![Some(Instant::ZERO); stations.len()],
            busy_until: vec![[Instant::ZERO; 2]; stations.len()],
            stations,
            jitter,
            on_cables: BTreeMap::new(),
            signals: 0,
            rng: ChaCha8Rng::seed_from_u64(!seed),
        }
    }

    pub fn send(&mut self, from: usize, number: u32, sealed_bytes: usize) {
        self.stations[from].send(self.now, number, sealed_bytes);
        self.deadlines[from] = Some(self.now);
    }

    /// Runs up to `end`. Gives whether anything is still to happen.
    pub fn run_to(&mut self, end: Instant) -> bool {
        loop {
            let cable = self.on_cables.first_key_value().map(|(&(at, _), _)| at);
            let next = self.deadlines.iter().copied().chain([cable, self.air.deadline()]).flatten().min();
            let Some(next) = next.filter(|&next| next <= end) else {
                self.now = end;
                return next.is_some();
            };
            self.now = self.now.max(next);
            self.step();
        }
    }

    fn step(&mut self) {
        let now = self.now;
        while let Some(first) = self.on_cables.first_entry().filter(|first| first.key().0 <= now) {
            let (member, signal) = first.remove();
            self.deliver(member, signal);
        }
        self.poll_air();
        let mut commands = Vec::new();
        for member in 0..self.stations.len() {
            if self.deadlines[member].is_some_and(|at| at <= now) {
                self.deadlines[member] = self.stations[member].drive(now, &mut commands, &mut self.score);
                commands.drain(..).for_each(|command| self.carry(member, Signal::Command(command)));
            }
        }
        self.poll_air();
    }

    fn poll_air(&mut self) {
        while let Some(event) = self.air.poll(self.now) {
            if let AirEvent::Modem { member, event } = event
                && member < self.stations.len()
            {
                self.carry(member, Signal::Event(event));
            }
        }
    }

    fn carry(&mut self, member: usize, signal: Signal) {
        if self.jitter.is_zero() {
            return self.deliver(member, signal);
        }
        let busy_until = &mut self.busy_until[member][usize::from(matches!(signal, Signal::Event(_)))];
        *busy_until = (self.now + self.jitter.mul_f64(self.rng.random())).max(*busy_until);
        self.signals += 1;
        self.on_cables.insert((*busy_until, self.signals), (member, signal));
    }

    fn deliver(&mut self, member: usize, signal: Signal) {
        match signal {
            Signal::Command(command) => self.air.handle(self.now, member, command),
            Signal::Event(event) => {
                self.stations[member].handle(self.now, event, &mut self.score);
                self.deadlines[member] = Some(self.now);
            }
        }
    }
}
