//! How a message says when the messages before it expire, usually in no bytes at all.
//!
//! A gap may be marked missing at any time from the last expiry before the message to 2% of that
//! lifetime and a minute later. The sender picks the shortest form that lands in this span. Every form
//! counts from when the message was written, so a wrong clock can't keep a gap pending.

use std::time::Duration;

use harbor_bundle::{Instant, Lifetime};
use harbor_region::Region;
use serde::{Deserialize, Serialize};

/// Codes below this, in one byte, take so many steps off the message's own lifetime. The rest are this
/// plus the seconds from its writing.
const STEPS: u64 = 128;
const STEPS_A_LIFETIME: u32 = 120;

/// Without one, gaps expire when the message itself would.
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

    pub fn covers(&self, expiry: Instant) -> bool {
        expiry <= self.earliest
    }

    /// What a message of this age has to say.
    pub fn code(&self, now: Instant, age: Duration, lifetime: Lifetime) -> Option<GapExpiry> {
        let wanted = self.earliest + age - now;
        let exact = GapExpiry(STEPS + wanted.as_secs() + u64::from(wanted.subsec_nanos() > 0));
        // The recipient's idea of the age errs low, and that takes up to half of the slack.
        let allowed = (self.latest + age - now).checked_sub(nominal(lifetime) / 100);
        let Some((spare, allowed)) = nominal(lifetime).checked_sub(wanted).zip(allowed) else {
            return Some(if wanted.is_zero() { GapExpiry(STEPS - 1) } else { exact });
        };
        let steps =
            GapExpiry((spare.as_micros() / (nominal(lifetime) / STEPS_A_LIFETIME).as_micros()) as u64);
        let is_prompt =
            |code| lifetime >= Lifetime::DEFAULT && GapExpiry::after_writing(code, lifetime) <= allowed;
        [None, Some(steps)].into_iter().find(|&code| is_prompt(code)).unwrap_or(Some(exact))
    }
}

impl GapExpiry {
    /// It is good only beside a time of writing to the second.
    pub fn is_exact(self) -> bool {
        self.0 >= STEPS
    }

    pub fn after_writing(code: Option<Self>, lifetime: Lifetime) -> Duration {
        match code {
            None => nominal(lifetime),
            Some(Self(code @ STEPS..)) => Duration::from_secs(code - STEPS),
            Some(Self(steps)) => {
                nominal(lifetime).saturating_sub(nominal(lifetime) / STEPS_A_LIFETIME * steps as u32)
            }
        }
    }

    /// How long from now, for an envelope of version 1. Its codes were Unix seconds plus 128, or below
    /// that the number of a sixtieth of the lifetime, modulo 128.
    pub fn left_in_version_1(self, unix: Instant, lifetime: Lifetime) -> Duration {
        let slot_s = lifetime.duration().as_secs().div_ceil(60).max(32);
        let last = unix.as_micros().div_ceil(1_000_000) / slot_s + 62;
        let second = match self.0 {
            code @ STEPS.. => code - STEPS,
            code => last.saturating_sub((last + STEPS - code) % STEPS) * slot_s,
        };
        Instant::ZERO + Duration::from_secs(second) - unix
    }
}

/// The codes of the two usual lifetimes are 1.1% and 8% over, which would use up the slack.
fn nominal(lifetime: Lifetime) -> Duration {
    let advised = Duration::from_hours(24 * u64::from(Region::ADVISED_LIFETIME_DAYS));
    let coded = Lifetime(lifetime.0.saturating_sub(1)).duration()..lifetime.duration();
    [Region::DEFAULT_LIFETIME, advised].into_iter().find(|usual| coded.contains(usual)).unwrap_or(coded.end)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::wire::Written;

    #[test]
    fn a_gap_expires_neither_early_nor_late_whatever_the_lifetimes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut span = |most: Duration| {
            Duration::from_micros((most.as_micros() as f64 * rng.random::<f64>().powi(3)) as u64)
        };
        let lifetimes = [5, 60, 1800, 250_000, 259_200, 262_000, 1_209_600, 1_300_000, 3_000_000]
            .map(Duration::from_secs);
        for round in 0..100_000 {
            let (earlier, own) = (lifetimes[round % 9], lifetimes[round / 9 % 9]);
            let first = Instant::ZERO + Duration::from_secs(1_800_000_000) + span(lifetimes[8]);
            let sent = first + span(earlier * 2);
            let sealed = sent + span(own);
            let arrival = sealed + span(own - (sealed - sent));
            let mut horizon = Horizon::default();
            horizon.cover(first, first + earlier);
            let lifetime = Lifetime::at_least(own);
            let code = horizon.code(sealed, sealed - sent, lifetime);
            let written = if code.is_some_and(GapExpiry::is_exact) {
                Written::second(sent)
            } else {
                Written::slot(sent)
            };
            let age = written
                .age(Some(arrival), (arrival - sent).saturating_sub(span(Duration::from_secs(200_000))));
            let expiry = arrival + GapExpiry::after_writing(code, lifetime).saturating_sub(age);
            assert!(expiry >= first + earlier, "early in round {round}");
            assert!(expiry <= horizon.latest.max(arrival) + Duration::from_secs(60), "late in round {round}");
        }
    }
}
