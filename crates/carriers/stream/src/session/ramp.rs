//! How much of a file may be under way, after a session that ended under one.
//!
//! The link may have faded far below its planned rate. A whole window then queues for so long that heartbeats are
//! missed, and each session ends as the last did. So the next starts small, and grows while that adds no delay.

use std::time::Duration;

/// How much longer than the quickest a piece's answer may take, on a link that has room for more.
const QUEUEING: Duration = Duration::from_millis(400);

pub struct Ramp {
    pub limit_bytes: usize,
    least_bytes: usize,
    quickest: Duration,
}

impl Ramp {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, least_bytes: limit_bytes, quickest: Duration::MAX }
    }

    pub fn note_answer(&mut self, bytes: usize, delay: Duration) {
        self.quickest = self.quickest.min(delay);
        if delay - self.quickest <= QUEUEING {
            self.limit_bytes = self.limit_bytes.saturating_add(bytes);
        } else {
            // The first answers may have waited behind the last session's bytes, and so let it grow too far.
            self.limit_bytes = self.limit_bytes.saturating_sub(bytes / 2).max(self.least_bytes);
        }
    }
}
