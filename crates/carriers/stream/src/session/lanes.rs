//! Each lane's own state on a link: the bundle that is partly sent, and the pause after a refusal.

use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;

use super::leaving::Leaving;

const PAUSE_AFTER_REFUSAL: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// A lane that is not refused for this long after a pause has no backlog to hold, and starts over.
const QUIET_SPELL: Duration = Duration::from_secs(2);

pub struct LaneState {
    pub leaving: Option<Box<Leaving>>,
    pub paused_until: Instant,
    pause: Backoff,
}

impl Default for LaneState {
    fn default() -> Self {
        Self { leaving: None, paused_until: Instant::default(), pause: PAUSE_AFTER_REFUSAL }
    }
}

impl LaneState {
    /// A full peer refuses a whole window, which counts once.
    pub fn note_refusal(&mut self, now: Instant) {
        if now >= self.paused_until + QUIET_SPELL {
            self.pause.reset();
        }
        if now >= self.paused_until {
            self.paused_until = now + self.pause.fail();
        }
    }

    pub fn note_success(&mut self) {
        self.pause.reset();
    }
}
