//! The router's news, on its way out of one modem.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::Urgency;
use rand::{Rng, RngExt};

use crate::wire::frame::Broadcast;

/// After lone news, prompt and routine news wait for about so many times its airtime, times a factor in this range.
const PROMPT_PAUSE: u32 = 2;
const ROUTINE_PAUSE: u32 = 16;
const SPREAD: Range<f64> = 0.5..4.5;
/// Between turns a lone frame also costs its slots, which take longer than it does, and it may soon get a ride.
const BUSY_PAUSE: u32 = 48;
/// In a wave prompt news rides on the emergencies, which a lone frame is likely to spoil.
const WAVE_PAUSE: u32 = 8;

pub struct Outbox {
    /// Taken from the node, and not yet on the air.
    pub unsent: Option<(Broadcast, Urgency)>,
    /// The backlog's revision when it announced news and had none that fitted.
    pub empty_in: Option<u64>,
    serial: u32,
    /// The end of the last frame of only news, and about its airtime.
    last_alone: (Instant, Duration),
}

impl Outbox {
    pub fn new() -> Self {
        Self { unsent: None, empty_in: None, serial: u32::MAX, last_alone: Default::default() }
    }

    pub fn put(&mut self, bytes: Bytes, urgency: Urgency, rng: &mut impl Rng) {
        let is_spent = self.serial as u16 == u16::MAX;
        self.serial = if is_spent { u32::from(rng.random::<u16>()) << u16::BITS } else { self.serial + 1 };
        self.unsent = Some((Broadcast { serial: self.serial, bytes }, urgency));
    }

    /// Any member's news has gone alone.
    pub fn note_alone(&mut self, now: Instant, airtime: Duration, rng: &mut impl Rng) {
        self.last_alone = (now, airtime.mul_f64(rng.random_range(SPREAD)));
    }

    /// News is never acknowledged, so nobody would back off. All members therefore keep what goes alone to a
    /// share of the channel, and spread it over a time in which collisions are few.
    pub fn alone_at(&self, urgency: Urgency, is_busy: bool, is_quiet: bool) -> Instant {
        let (ended_at, airtime) = self.last_alone;
        match urgency {
            Urgency::Flash => ended_at,
            Urgency::Prompt => ended_at + airtime * if is_quiet { WAVE_PAUSE } else { PROMPT_PAUSE },
            Urgency::Routine => ended_at + airtime * if is_busy { BUSY_PAUSE } else { ROUTINE_PAUSE },
        }
    }
}
