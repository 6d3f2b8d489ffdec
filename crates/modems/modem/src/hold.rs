//! The frames that a driver holds, and the wait before the oldest may go.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Access, Dial, Doubt, ModemCommand, ModemEvent, Spec};

/// A channel is jammed once it has been busy for as long as this many of the longest frames, with
/// none heard. That is 15 s at the usual tuning. Frames that really collide leave gaps far sooner.
const JAMMED_FRAMES: u32 = 20;
/// The channel must have been found busy at least once in so many, or the count starts again.
const GAP_FRAMES: u32 = 2;

pub struct Hold {
    access: Access,
    /// Those that have not been handed to the device.
    frames: VecDeque<(Dial, Bytes)>,
    spec: Spec,
    /// The last dial that the node has named, and the one that the device is on.
    named: Dial,
    dial: Dial,
    /// `None` while the channel is busy, with another's frame or this modem's.
    clear_since: Option<Instant>,
    /// When the oldest frame was given, or last drew badly.
    wanted_since: Instant,
    longest_frame: Duration,
    /// The first and last time that the channel was found busy, since a frame was last heard or sent.
    busy_spell: Option<(Instant, Instant)>,
    has_sent_blind: bool,
    /// The node wants to know when frames begin.
    pub is_watched: bool,
    doubt: Doubt,
    rng: ChaCha8Rng,
}

impl Hold {
    pub fn new(now: Instant, spec: &Spec, seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            access: Access::DEFAULT,
            frames: VecDeque::new(),
            spec: *spec,
            named: Dial::HOME,
            dial: Dial::HOME,
            clear_since: Some(now),
            wanted_since: now,
            longest_frame: spec.airtime(u8::MAX.into()),
            busy_spell: None,
            has_sent_blind: false,
            is_watched: false,
            doubt: Doubt::default(),
            rng,
        }
    }

    /// Gives the answer, for a command that has one.
    pub fn handle(&mut self, now: Instant, command: ModemCommand) -> Option<ModemEvent> {
        match command {
            ModemCommand::Access(access) => self.access = access,
            ModemCommand::Transmit(frame) => {
                if self.frames.is_empty() {
                    self.wanted_since = now;
                }
                self.frames.push_back((self.named, frame));
            }
            ModemCommand::Tune(dial) => self.named = self.spec.allowed(dial),
            ModemCommand::Watch => self.is_watched = true,
            ModemCommand::Doubt => self.doubt = Doubt::since(now, &self.spec),
            ModemCommand::Withdraw => return Some(ModemEvent::Withdrawn(self.frames.drain(..).count())),
            ModemCommand::Replace(frame) => {
                return Some(ModemEvent::Replaced(
                    self.frames.back_mut().map(|newest| newest.1 = frame).is_some(),
                ));
            }
        }
        None
    }

    /// Where the device must move now. Ask only while it isn't sending.
    pub fn poll_retune(&mut self, now: Instant) -> Option<Dial> {
        let dial =
            Some(self.frames.front().map_or(self.named, |next| next.0)).filter(|&it| it != self.dial)?;
        (self.dial, self.clear_since, self.busy_spell) = (dial, Some(now), None);
        Some(dial)
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn is_busy(&self) -> bool {
        self.clear_since.is_none()
    }

    /// The modem says that the channel is busy. Gives false once that is no longer believed, so that
    /// noise or a stuck receiver can't keep a frame back for ever. On a side frequency it never counts.
    pub fn sense_busy(&mut self, now: Instant) -> bool {
        if self.dial.side > 0 {
            return false;
        }
        let unbroken = self.busy_spell.filter(|&(_, last)| now - last <= self.longest_frame * GAP_FRAMES);
        self.busy_spell = Some((unbroken.map_or(now, |(first, _)| first), now));
        let is_believed = !self.is_jammed();
        self.clear_since.take_if(|_| is_believed);
        self.doubt = Doubt::default();
        is_believed
    }

    /// A frame that was decoded shows that the receiver works.
    pub fn handle_heard(&mut self) {
        self.busy_spell = None;
    }

    /// Whether the last frame went into a jammed channel. Reset the modem once it has left.
    pub fn has_sent_blind(&self) -> bool {
        self.has_sent_blind
    }

    fn is_jammed(&self) -> bool {
        self.busy_spell.is_some_and(|(first, last)| last - first >= self.longest_frame * JAMMED_FRAMES)
    }

    /// The wait starts afresh at that time.
    pub fn set_clear(&mut self, since: Instant) {
        self.clear_since = Some(since);
    }

    fn waits_from(&self) -> Option<Instant> {
        self.frames.front().filter(|next| next.0 == self.dial)?;
        Some(self.clear_since?.max(self.wanted_since))
    }

    /// When the device must scan, if it must before the wait begins.
    pub fn scan_at(&self) -> Option<Instant> {
        self.doubt.scan_at(self.waits_from().filter(|_| self.dial == Dial::HOME)?)
    }

    pub fn end_scan(&mut self, now: Instant, has_found: bool) {
        self.doubt.end_scan(now, has_found, &self.spec);
    }

    /// When the wait runs out.
    pub fn due(&self) -> Option<Instant> {
        Some(self.waits_from().filter(|_| self.scan_at().is_none())? + self.access.wait)
    }

    /// The frame to send at once, if the channel was found clear at `sensed` and the wait was over
    /// by then. The channel then counts as busy.
    pub fn release(&mut self, sensed: Instant) -> Option<Bytes> {
        self.due().filter(|&due| due <= sensed)?;
        self.wanted_since = sensed;
        let (_, frame) = self.frames.pop_front_if(|_| self.rng.random::<u8>() <= self.access.persistence)?;
        let is_recent = |(_, last): (Instant, Instant)| sensed - last <= self.longest_frame * GAP_FRAMES;
        self.has_sent_blind = self.is_jammed() && self.busy_spell.is_some_and(is_recent);
        (self.clear_since, self.busy_spell) = (None, None);
        Some(frame)
    }
}
