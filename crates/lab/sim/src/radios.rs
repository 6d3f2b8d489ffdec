//! One radio channel, as far as its nodes' hosts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_modem::{GateOutput, ModemCommand, ModemEvent, Reception};
use harbor_physics::{AirEvent, AirTotals, Ether, Launch, Profile, Spectrum, Transmission};
use harbor_region::{Channel, ChannelId, NodeId, Region};
use harbor_scenario::StartDisk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::agenda::earlier;
use crate::gates::Gates;
use crate::shard::Crossing;
use crate::{Options, Tap, ZERO};

pub(crate) struct Radios {
    id: ChannelId,
    ether: Ether,
    gates: Gates,
    members: Vec<NodeId>,
    places: BTreeMap<NodeId, usize>,
    arrived: VecDeque<(NodeId, ModemEvent)>,
    duplicate_chance: f64,
    heard: Vec<Bytes>,
    rng: ChaCha8Rng,
    sense: Duration,
    /// Of the shards that share a channel, each sees every frame and one records them.
    records: bool,
}

pub(crate) fn profile(channel: &Channel, options: &Options) -> Profile {
    let mut profile = Profile::of(channel);
    options.doubled.iter().for_each(|&number| profile.double(number));
    profile.timing.cable.jitter += options.modem_jitter;
    profile
}

impl Radios {
    pub(crate) fn new(region: &Region, id: ChannelId, options: &Options, seed: u64) -> Self {
        let channel = &region.channels[id.index()];
        let profile = profile(channel, options);
        Self {
            id,
            ether: Ether::new(region, id, profile, seed),
            gates: Gates::new(channel, options),
            members: channel.members.clone(),
            places: channel.members.iter().copied().zip(0..).collect(),
            arrived: VecDeque::new(),
            duplicate_chance: 0.0,
            heard: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(!seed),
            sense: profile.timing.sense,
            records: true,
        }
    }

    pub(crate) fn join(&mut self, spectrum: &Spectrum) {
        self.ether.air.join(spectrum);
    }

    /// Other shards play some of its members.
    pub(crate) fn share(&mut self, records: bool) {
        self.ether.air.report_launches();
        self.records = records;
    }

    /// A frame that those must be told of, and by when.
    pub(crate) fn poll_crossing(&mut self) -> Option<(Instant, Crossing)> {
        let launch = self.ether.air.poll_launch()?;
        Some((launch.at + self.sense, Crossing::Channel(self.id, launch)))
    }

    pub(crate) fn handle_launch(&mut self, launch: Launch) {
        self.ether.air.handle_launch(launch);
    }

    /// Does nothing if the node is no member. `disk` is `None` for a loss of power.
    pub(crate) fn set_power(&mut self, now: Instant, node: NodeId, disk: Option<StartDisk>) {
        if let Some(&member) = self.places.get(&node) {
            self.ether.set_power(now, member, disk.is_some());
            self.gates.set_power(now, member, disk);
            self.serve_gate(now, member);
        }
    }

    /// With `from`, only what that node sends.
    pub(crate) fn set_cut(&mut self, now: Instant, from: Option<NodeId>, cut: bool) {
        match from.map(|node| self.places.get(&node)) {
            Some(Some(&member)) => self.ether.air.set_cut_from(now, member, cut),
            Some(None) => {}
            None => self.ether.air.set_cut(now, cut),
        }
    }

    pub(crate) fn set_loss(&mut self, now: Instant, loss: f64) {
        self.ether.air.set_loss(now, loss);
    }

    pub(crate) fn set_duplicate_chance(&mut self, chance: f64) {
        self.duplicate_chance = chance;
    }

    pub(crate) fn handle(&mut self, now: Instant, node: NodeId, command: ModemCommand) {
        if let Some(&member) = self.places.get(&node) {
            if let Some(gate) = self.gates.of(member) {
                gate.handle_command(now, command);
            }
            self.serve_gate(now, member);
        }
    }

    /// Plays what is due. Call it at the deadline and after each fault, and then poll.
    pub(crate) fn drive(
        &mut self,
        now: Instant,
        frames: &mut Vec<(ChannelId, Transmission)>,
        tap: &mut dyn Tap,
    ) {
        while let Some(member) = self.gates.due(now) {
            self.serve_gate(now, member);
        }
        while let Some(event) = self.ether.poll(now) {
            match event {
                AirEvent::Modem { member, event: ModemEvent::Heard(frame, reception) } => {
                    self.hear(now, self.members[member], (frame, reception), tap)
                }
                AirEvent::Modem { member, event } => {
                    if let Some(gate) = self.gates.of(member) {
                        gate.handle_event(now, event);
                    }
                    self.serve_gate(now, member);
                }
                AirEvent::Ended(sent) => frames.extend(self.records.then_some((self.id, sent))),
            }
        }
    }

    pub(crate) fn poll(&mut self) -> Option<(NodeId, ModemEvent)> {
        self.arrived.pop_front()
    }

    pub(crate) fn deadline(&self, now: Instant) -> Option<Instant> {
        if self.arrived.is_empty() {
            earlier(self.ether.deadline(), self.gates.deadline())
        } else {
            Some(now)
        }
    }

    pub(crate) fn totals(&self) -> &AirTotals {
        self.ether.air.totals()
    }

    fn serve_gate(&mut self, now: Instant, member: usize) {
        while let Some(output) = self.gates.poll(now, member) {
            match output {
                GateOutput::ToDriver(command) => self.ether.handle(now, member, command),
                GateOutput::ToNode(event) => self.arrived.push_back((self.members[member], event)),
                GateOutput::Record(_) => {}
            }
        }
    }

    fn hear(
        &mut self,
        now: Instant,
        node: NodeId,
        (frame, reception): (Bytes, Option<Reception>),
        tap: &mut dyn Tap,
    ) {
        if self.duplicate_chance > 0.0 && self.rng.random::<f64>() < self.duplicate_chance {
            self.heard.push(frame.clone());
        }
        self.heard.push(frame);
        tap.heard(now - ZERO, self.id, node, &mut self.heard);
        self.arrived.extend(self.heard.drain(..).map(|frame| (node, ModemEvent::Heard(frame, reception))));
    }
}
