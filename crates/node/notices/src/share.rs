//! How much of a channel notices may take. Each member counts what it hears as well as what it says, so all who hear each
//! other keep to one share.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant};
use harbor_carrier::Segment;

/// Of the channel's time, and of one modem's duty.
const TIME_SHARE: f64 = 0.01;
const DUTY_SHARE: f64 = 0.05;
/// After a quiet spell, about ten notices go at once.
const BURST_BYTES: usize = 2000;
/// What is said ahead of waiting texts counts so many times.
const OVERDUE_FACTOR: u32 = 4;

pub struct Share {
    /// What a message costs besides its bytes, and what each of those does, as the time that the share takes to earn it.
    framing: Duration,
    byte: Duration,
    used: Allowance,
}

impl Share {
    pub fn of(segment: &Segment) -> Self {
        let duty = segment.lasting_bytes_per_s() / segment.bytes_per_s;
        let share = TIME_SHARE.min(DUTY_SHARE * duty).max(f64::from(f32::EPSILON));
        let byte = Duration::from_secs_f64(1.0 / segment.bytes_per_s / share);
        Self { framing: segment.framing.div_f64(share), byte, used: Allowance::UNUSED }
    }

    /// A new plan starts no new burst.
    pub fn follow(&mut self, earlier: &Self) {
        self.used = earlier.used;
    }

    fn burst(&self) -> Duration {
        self.byte * BURST_BYTES as u32
    }

    /// Neighbours who can't hear each other may together say more than the share, and can't silence this node for long.
    pub fn charge(&mut self, now: Instant, bytes: usize, is_overdue: bool) {
        let cost = (self.framing + self.byte * bytes as u32) * if is_overdue { OVERDUE_FACTOR } else { 1 };
        self.used.spend(now, cost);
        self.used.forgive_beyond(now, 2 * self.burst());
    }

    /// From when this node may say more.
    pub fn allows_at(&self) -> Instant {
        self.used.allows_at(self.burst())
    }
}
