//! Counts wrong tags. Radio tags are short, so whoever guesses them must not be allowed to do so quickly.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant};

/// A leaky bucket.
pub struct Guesses {
    /// One is forgotten each so long.
    each: Duration,
    borne: u32,
    counted: Allowance,
}

impl Guesses {
    /// Late repeats of true answers are wrong too, a few at a time.
    pub fn of_answers() -> Self {
        Self { each: Duration::from_secs(10), borne: 64, counted: Allowance::UNUSED }
    }

    /// An honest sender's is never wrong, and it has only two bytes.
    pub fn of_deputy_tags() -> Self {
        Self { each: Duration::from_secs(600), borne: 8, counted: Allowance::UNUSED }
    }

    pub fn count(&mut self, now: Instant) {
        self.counted.spend(now, self.each);
        self.counted.forgive_beyond(now, self.each * (self.borne + 2));
    }

    pub fn are_too_many(&self, now: Instant) -> bool {
        self.counted.owed(now) > self.each * self.borne
    }
}
