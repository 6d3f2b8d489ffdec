//! How much one alerter's key may have nodes do: put on the air, and take in at all.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant};

/// A key may put this much on the air in a period, and as much again at once after a quiet one. That is 30 alerts of
/// 360 characters, and about 1% of a channel of 3 kbit/s.
const AIR_BYTES: u32 = 8000;
/// Apps and links get an alert at once, up to this much. Only a thief is likely to meet that.
const INTAKE_BYTES: u32 = 10 * AIR_BYTES;
const PERIOD: Duration = Duration::from_secs(3600);
/// What the headers of its frames add to an alert.
const FRAMING_BYTES: u32 = 60;

#[derive(Clone, Copy)]
pub struct AlertShare {
    bytes: u32,
    used: Allowance,
}

impl AlertShare {
    pub const AIR: Self = Self { bytes: AIR_BYTES, used: Allowance::UNUSED };
    pub const INTAKE: Self = Self { bytes: INTAKE_BYTES, used: Allowance::UNUSED };

    /// When it next allows an alert of any size.
    pub fn allows_at(self, now: Instant) -> Instant {
        self.used.allows_at(PERIOD).max(now)
    }

    pub fn spend(&mut self, at: Instant, packed_bytes: usize) {
        self.used.spend(at, PERIOD * (packed_bytes as u32 + FRAMING_BYTES) / self.bytes);
    }
}
