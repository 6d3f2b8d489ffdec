//! A channel as its nodes see it: the [`Air`] beyond the cables, and beyond drivers that must
//! estimate what their modems don't report.

use std::collections::{BTreeSet, VecDeque};

use harbor_bundle::Instant;
use harbor_modem::{Access, Estimate, ModemCommand, ModemEvent, Spec};
use harbor_region::{ChannelId, ModemKind, Region};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Air, AirEvent, Cables, Profile, Spectrum, Toward};

/// KISS's two FENDs and command byte.
const FRAMING_BYTES: usize = 3;
/// Any message without a frame. An RNode's two reports of a frame's signal also come to this.
const SHORT_MESSAGE_BYTES: usize = 8;

enum Message {
    Command(ModemCommand),
    Event(ModemEvent),
}

pub struct Ether {
    /// For cuts, loss and totals. Power and commands go through the `Ether`.
    pub air: Air,
    spec: Spec,
    cables: Cables<Message>,
    /// By member, where modems report no frame's end.
    estimates: Vec<(Estimate, Access)>,
    /// Each estimate's deadline.
    agenda: BTreeSet<(Instant, usize)>,
    events: VecDeque<AirEvent>,
    rng: ChaCha8Rng,
}

impl Ether {
    pub fn new(region: &Region, id: ChannelId, profile: Profile, seed: u64) -> Self {
        let (mut rng, spec) = (ChaCha8Rng::seed_from_u64(seed), profile.spec);
        let members = region.channels[id.index()].members.len();
        let estimating = if spec.reports_end() { 0 } else { members };
        Self {
            air: Air::with_profile(region, id, profile, rng.random()),
            spec,
            cables: Cables::new(members, profile.timing.cable),
            estimates: (0..estimating).map(|_| (Estimate::new(spec), Access::DEFAULT)).collect(),
            agenda: BTreeSet::new(),
            events: VecDeque::new(),
            rng,
        }
    }

    /// See [`Air::join`].
    pub fn within(mut self, spectrum: &Spectrum) -> Self {
        self.air.join(spectrum);
        self
    }

    /// A modem that gains power tells its node that it is attached.
    pub fn set_power(&mut self, now: Instant, member: usize, is_on: bool) {
        self.cables.unplug(member);
        let fresh = (Estimate::new(self.spec), Access::DEFAULT);
        self.revise(member, |estimate, access| (*estimate, *access) = fresh);
        if is_on {
            self.air.power_on(now, member);
            self.events.push_back(AirEvent::Modem { member, event: ModemEvent::Attached });
        } else {
            self.air.power_off(now, member);
        }
    }

    pub fn handle(&mut self, now: Instant, member: usize, command: ModemCommand) {
        let bytes = match &command {
            // The driver keeps it from a modem that would misread it.
            ModemCommand::Access(_) if self.spec.window.is_some() => return,
            ModemCommand::Access(new) => {
                self.revise(member, |_, access| *access = *new);
                SHORT_MESSAGE_BYTES
            }
            ModemCommand::Transmit(frame) => {
                self.revise(member, |estimate, access| estimate.handle_given(now, frame.len(), *access));
                frame.len() + FRAMING_BYTES
            }
            ModemCommand::Replace(frame) => frame.len() + FRAMING_BYTES,
            ModemCommand::Withdraw | ModemCommand::Tune(_) | ModemCommand::Watch | ModemCommand::Doubt => {
                SHORT_MESSAGE_BYTES
            }
        };
        if self.cables.is_instant() {
            self.air.handle(now, member, command);
        } else {
            self.cables.send(now, member, Toward::Modem, bytes, Message::Command(command), &mut self.rng);
        }
    }

    /// Call it at each deadline, and after every other call, until it gives `None`.
    pub fn poll(&mut self, now: Instant) -> Option<AirEvent> {
        while self.events.is_empty() {
            if let Some(event) = self.air.poll(now) {
                self.leave_modem(now, event);
            } else if let Some((member, message)) = self.cables.poll(now) {
                match message {
                    Message::Command(command) => self.air.handle(now, member, command),
                    Message::Event(event) => self.reach_node(member, event),
                }
            } else {
                let &(_, member) = self.agenda.first().filter(|first| first.0 <= now)?;
                self.revise(member, |estimate, _| _ = estimate.poll_left(now));
                self.events.push_back(AirEvent::Modem { member, event: ModemEvent::Left });
            }
        }
        self.events.pop_front()
    }

    pub fn deadline(&self) -> Option<Instant> {
        let estimate = self.agenda.first().map(|first| first.0);
        [self.air.deadline(), self.cables.deadline(), estimate].into_iter().flatten().min()
    }

    fn leave_modem(&mut self, now: Instant, event: AirEvent) {
        let AirEvent::Modem { member, event } = event else { return self.events.push_back(event) };
        let bytes = match &event {
            ModemEvent::Left if !self.spec.reports_end() => return,
            _ if self.cables.is_instant() => return self.reach_node(member, event),
            ModemEvent::Heard(frame, _) if self.spec.kind == ModemKind::RNode => {
                frame.len() + FRAMING_BYTES + SHORT_MESSAGE_BYTES
            }
            ModemEvent::Heard(frame, _) => frame.len() + FRAMING_BYTES,
            _ => SHORT_MESSAGE_BYTES,
        };
        self.cables.send(now, member, Toward::Node, bytes, Message::Event(event), &mut self.rng);
    }

    fn reach_node(&mut self, member: usize, event: ModemEvent) {
        if let ModemEvent::Heard(frame, _) = &event {
            self.revise(member, |estimate, _| estimate.handle_heard(frame.len()));
        }
        self.events.push_back(AirEvent::Modem { member, event });
    }

    fn revise(&mut self, member: usize, change: impl FnOnce(&mut Estimate, &mut Access)) {
        let Some((estimate, access)) = self.estimates.get_mut(member) else { return };
        if let Some(due) = estimate.deadline() {
            self.agenda.remove(&(due, member));
        }
        change(estimate, access);
        self.agenda.extend(estimate.deadline().map(|due| (due, member)));
    }
}
