//! Counts wrong tags. Radio tags are short, so whoever guesses them must not be allowed to do so quickly.

use std::time::Duration;

use harbor_bundle::Instant;

/// A leaky bucket.
pub struct Guesses {
    /// One is forgotten each so long.
    each: Duration,
    borne: u32,
    forgotten_at: Instant,
}

impl Guesses {
    /// Late repeats of true answers are wrong too, a few at a time.
    pub fn of_answers() -> Self {
        Self { each: Duration::from_secs(10), borne: 64, forgotten_at: Instant::ZERO }
    }

    /// An honest sender's is never wrong, and it has only two bytes.
    pub fn of_deputy_tags() -> Self {
        Self { each: Duration::from_secs(600), borne: 8, forgotten_at: Instant::ZERO }
    }

    pub fn count(&mut self, now: Instant) {
        self.forgotten_at = (self.forgotten_at.max(now) + self.each).min(now + self.each * (self.borne + 2));
    }

    pub fn are_too_many(&self, now: Instant) -> bool {
        self.forgotten_at - now > self.each * self.borne
    }
}
