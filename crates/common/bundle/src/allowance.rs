//! The one way to hold something to a rate while allowing it a burst.

use std::time::Duration;

use crate::Instant;

/// A leaky bucket. Each use costs a span of time, which passing time pays off, and its owner says how much may be owed.
///
/// A long rest earns nothing, so a burst is never larger than that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allowance {
    paid_at: Instant,
}

impl Allowance {
    pub const UNUSED: Self = Self { paid_at: Instant::ZERO };

    pub fn owed(self, now: Instant) -> Duration {
        self.paid_at - now
    }

    /// From when no more than `burst` is owed.
    pub fn allows_at(self, burst: Duration) -> Instant {
        Instant::ZERO + (self.paid_at - Instant::ZERO).saturating_sub(burst)
    }

    /// From when nothing is owed.
    pub fn paid_at(self) -> Instant {
        self.paid_at
    }

    pub fn spend(&mut self, now: Instant, cost: Duration) {
        *self = self.after(now, cost);
    }

    /// What it would be after such a use.
    #[must_use]
    pub fn after(self, now: Instant, cost: Duration) -> Self {
        Self { paid_at: self.paid_at.max(now) + cost }
    }

    /// For uses that can't be refused, whose debt would otherwise have no limit.
    pub fn forgive_beyond(&mut self, now: Instant, most_owed: Duration) {
        self.paid_at = self.paid_at.min(now + most_owed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn costs_add_up_and_are_paid_off_and_a_rest_earns_nothing() {
        let (mut allowance, now) = (Allowance::UNUSED, Instant::ZERO + 100 * SECOND);
        (0..5).for_each(|_| allowance.spend(now, 2 * SECOND));
        assert_eq!([0, 4, 11].map(|s| allowance.owed(now + s * SECOND).as_secs()), [10, 6, 0]);
        assert_eq!(allowance.allows_at(3 * SECOND), now + 7 * SECOND);
        assert_eq!(allowance.allows_at(200 * SECOND), Instant::ZERO);
        assert_eq!(allowance.after(now + 50 * SECOND, SECOND).paid_at(), now + 51 * SECOND);
        allowance.forgive_beyond(now, 20 * SECOND);
        assert_eq!(allowance.owed(now), 10 * SECOND);
        allowance.forgive_beyond(now, 4 * SECOND);
        assert_eq!(allowance.owed(now), 4 * SECOND);
    }
}
