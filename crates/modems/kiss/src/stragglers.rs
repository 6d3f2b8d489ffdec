//! Finds the airtime of frames that an RNode sends long after they were counted against its duty.
//!
//! A bin that ends under a burst can hide that a frame has stayed behind. Such a frame leaves in the next burst, and if
//! that is a minute later, the figure rises from zero by more than the frames given since can explain.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;

pub(crate) struct Stragglers {
    /// For so long after it was given, a frame may leave without being counted again.
    grace: Duration,
    /// The airtime of each such frame that the modem has yet to report, and when its grace ends.
    expected: VecDeque<(Instant, Duration)>,
    /// The same for all earlier frames.
    unreported: Duration,
}

impl Stragglers {
    pub fn new(grace: Duration) -> Self {
        Self { grace, expected: VecDeque::new(), unreported: Duration::ZERO }
    }

    pub fn handle_given(&mut self, now: Instant, airtime: Duration) {
        self.expire(now);
        self.expected.push_back((now + self.grace, airtime));
    }

    /// The modem has just sent for so long. Returns how much of that must be counted again.
    pub fn handle_sent(&mut self, now: Instant, mut airtime: Duration) -> Duration {
        self.expire(now);
        for (_, expected) in &mut self.expected {
            let explained = airtime.min(*expected);
            (airtime, *expected) = (airtime - explained, *expected - explained);
        }
        let late = airtime.min(self.unreported);
        self.unreported -= late;
        late
    }

    fn expire(&mut self, now: Instant) {
        while let Some((_, airtime)) = self.expected.pop_front_if(|frame| frame.0 < now) {
            self.unreported += airtime;
        }
    }
}
