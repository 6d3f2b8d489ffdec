//! Each lane's own state on a link: the bundle that is partly sent, and the pause after a refusal.

use std::time::Duration;

use harbor_bundle::Instant;

use super::leaving::Leaving;

/// A refused lane pauses this long at first, and twice as long each time that it is refused again.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// A lane that is not refused for this long after a pause has no backlog to hold, and starts over.
const QUIET_SPELL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LaneState {
    pub leaving: Option<Box<Leaving>>,
    pub paused_until: Instant,
    last_pause: Duration,
}

impl LaneState {
    /// A full peer refuses a whole window, which counts once.
    pub fn note_refusal(&mut self, now: Instant) {
        if now >= self.paused_until + QUIET_SPELL {
            self.last_pause = Duration::ZERO;
        }
        if now >= self.paused_until {
            self.last_pause = (self.last_pause * 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            self.paused_until = now + self.last_pause;
        }
    }

    pub fn note_success(&mut self) {
        self.last_pause = Duration::ZERO;
    }
}
