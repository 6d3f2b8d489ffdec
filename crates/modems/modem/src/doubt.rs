//! When a modem that was deaf must scan for a frame whose start it has missed.
//!
//! A receiver notices a frame only by its preamble. An SX1262 can also scan for the chirps of one that is under way, but
//! receives nothing meanwhile. So it scans only while it has a frame of its own to send, and listens between two scans.

use harbor_bundle::Instant;

use crate::Spec;

#[derive(Clone, Copy, Default)]
pub struct Doubt {
    /// Any frame that it has missed has ended by then.
    until: Instant,
    scan_at: Instant,
}

impl Doubt {
    /// It has been deaf until now. A modem that can't scan has no use for doubts.
    pub fn since(now: Instant, spec: &Spec) -> Self {
        let until = spec.scan_time().map(|_| now + spec.airtime(spec.most_bytes));
        Self { until: until.unwrap_or_default(), scan_at: now }
    }

    /// For a frame that could otherwise begin its wait at that time. It may do so only if this is `None`.
    pub fn scan_at(&self, ready_at: Instant) -> Option<Instant> {
        Some(self.scan_at.max(ready_at)).filter(|_| ready_at < self.until)
    }

    /// After a find it listens for as long as the shortest frame takes, and so most likely hears the next one begin.
    pub fn end_scan(&mut self, now: Instant, has_found: bool, spec: &Spec) {
        *self = if has_found { Self { scan_at: now + spec.airtime(1), ..*self } } else { Self::default() };
    }
}
