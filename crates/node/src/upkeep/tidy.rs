//! Giving back the memory of a backlog that has cleared.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::Disk;

use crate::transit::Turn;

/// Seldom enough that a busy node hardly notices growing its queues again.
const TIDY_EVERY: Duration = Duration::from_secs(10);

impl<D: Disk> Turn<'_, D> {
    /// It sets no deadline. Whatever wakes the node will do, be it only a neighbour's heartbeat.
    pub(crate) fn tidy(&mut self, now: Instant) {
        if now < *self.next_tidy {
            return;
        }
        *self.next_tidy = now + TIDY_EVERY;
        self.custody.shrink();
        self.queues.shrink(now);
        self.apps.shrink();
        self.network.radio.shrink();
    }
}
