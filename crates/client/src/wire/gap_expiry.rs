//! How a message says when the messages before it expire, usually in no bytes at all.
//!
//! A gap may be marked missing at any time from the last expiry before the message to 2% of that
//! lifetime and a minute later. The sender picks the shortest form that lands in this span.

use std::time::Duration;

use harbor_bundle::{Instant, Lifetime};
use serde::{Deserialize, Serialize};

use crate::Draft;

/// Codes below this are a slot's number modulo this, in one byte. The rest are Unix seconds plus this.
const SLOTS: u64 = 128;
/// A slot is under 2% of the lifetime, and the slots span over two lifetimes.
const SLOTS_A_LIFETIME: u64 = 60;
/// The part of the allowed minute that rounding may use.
const ROUNDING: Duration = Duration::from_secs(32);

/// Without one, gaps expire when the message itself would, going by its age and its lifetime code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GapExpiry(pub(super) u64);

/// When the recipient may, and must, give up on all of some messages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Horizon {
    earliest: Instant,
    latest: Instant,
}

impl Horizon {
    pub fn cover(&mut self, sent: Instant, expiry: Instant) {
        self.earliest = self.earliest.max(expiry);
        self.latest = self.latest.max(expiry + (expiry - sent) / 50);
    }

    /// What a message that was written at `sent`, and is sealed now, has to say.
    pub fn code(&self, now: Instant, sent: Instant, lifetime: Lifetime) -> Option<GapExpiry> {
        let exact = Some(GapExpiry(SLOTS + seconds_up(self.earliest)));
        // A node that is down counts no age. The shorter forms allow for that in proportion to the lifetime.
        if lifetime < Lifetime::DEFAULT {
            return exact;
        }
        // Half of the slack is left for an age that errs low.
        let implied = sent + nominal(lifetime);
        if self.earliest <= implied && implied + nominal(lifetime) / 100 <= self.latest {
            return None;
        }
        let slot_s = slot_s(lifetime);
        let slot = seconds_up(self.earliest).div_ceil(slot_s).max(seconds_up(now) / slot_s);
        let is_prompt = from_seconds(slot * slot_s) <= self.latest.max(now) + ROUNDING;
        if is_prompt && slot <= last_slot(now, lifetime) { Some(GapExpiry(slot % SLOTS)) } else { exact }
    }
}

impl GapExpiry {
    pub fn resolve(code: Option<Self>, now: Instant, age: Duration, lifetime: Lifetime) -> Instant {
        match code {
            None => now + nominal(lifetime).saturating_sub(age),
            Some(Self(code @ SLOTS..)) => from_seconds(code - SLOTS),
            Some(Self(code)) => {
                // One more slot allows for a clock that is behind the sender's.
                let last = last_slot(now, lifetime) + 1;
                from_seconds(last.saturating_sub((last + SLOTS - code) % SLOTS) * slot_s(lifetime))
            }
        }
    }
}

/// The default lifetime's code is 1.1% over, which would use up half of the slack.
fn nominal(lifetime: Lifetime) -> Duration {
    if lifetime == Lifetime::DEFAULT { Draft::DEFAULT_LIFETIME } else { lifetime.duration() }
}

fn slot_s(lifetime: Lifetime) -> u64 {
    lifetime.duration().as_secs().div_ceil(SLOTS_A_LIFETIME).max(ROUNDING.as_secs())
}

fn last_slot(now: Instant, lifetime: Lifetime) -> u64 {
    seconds_up(now) / slot_s(lifetime) + SLOTS_A_LIFETIME + 1
}

fn seconds_up(time: Instant) -> u64 {
    time.as_micros().div_ceil(1_000_000)
}

fn from_seconds(seconds: u64) -> Instant {
    Instant::ZERO + Duration::from_secs(seconds)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_gap_expires_neither_early_nor_late_whatever_the_lifetimes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut span = |most: Duration| most.mul_f64(rng.random::<f64>().powi(3));
        let lifetimes = [5, 60, 1800, 250_000, 259_200, 262_000, 3_000_000].map(Duration::from_secs);
        for round in 0..100_000 {
            let (earlier, own) = (lifetimes[round % 7], lifetimes[round / 7 % 7]);
            let first = from_seconds(1_800_000_000 * (round as u64 % 2)) + span(lifetimes[6]);
            let sent = first + span(earlier * 2);
            let sealed = sent + span(own);
            let arrival = sealed + span(own - (sealed - sent));
            let mut horizon = Horizon::default();
            horizon.cover(first, first + earlier);
            let lifetime = Lifetime::at_least(own);
            let code = horizon.code(sealed, sent, lifetime);
            let expiry = GapExpiry::resolve(code, arrival, arrival - sent, lifetime).max(arrival);
            assert!(expiry >= first + earlier, "early in round {round}");
            assert!(expiry <= horizon.latest.max(arrival) + Duration::from_secs(60), "late in round {round}");
        }
    }
}
