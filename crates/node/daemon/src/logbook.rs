//! Logs the links that come and go, which the node itself shows only in its status.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_stack::LinkStatus;

/// A new connection has a session, or has failed, within about this long.
const WATCH_FOR: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It sets no timer, as a node with links wakes every second for their heartbeats.
#[derive(Default)]
pub(crate) struct Logbook {
    up: BTreeSet<String>,
    watches_until: Instant,
    next_look: Instant,
}

impl Logbook {
    /// A link's connection has opened or closed.
    pub fn stir(&mut self, now: Instant) {
        self.watches_until = now + WATCH_FOR;
    }

    pub fn look(&mut self, now: Instant, links: impl FnOnce() -> Vec<LinkStatus>) {
        if !(self.next_look..self.watches_until).contains(&now) {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        for LinkStatus { name, peer, up, unheard, .. } in links() {
            // Only connections are watched here. Silence beyond a foreign relay is logged as a problem.
            let up = up || unheard;
            if up && self.up.insert(name.clone()) {
                tracing::info!(link = name, peer, "link up");
            } else if !up && self.up.remove(&name) {
                tracing::warn!(link = name, peer, "link down");
            }
        }
    }
}
