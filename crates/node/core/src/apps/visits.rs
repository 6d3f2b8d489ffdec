//! How long an emergency waits at a node that another took for its keeper.
//!
//! Other mail waits there for about its age. But an emergency may have waited out a whole night's split, and nodes have
//! disagreed about its keeper only since it first came here. So a term is as long as it has
//! been coming here, and it ends at once if this node comes to know of another keeper.

use std::time::Duration;

use harbor_bundle::Mailbox;
use harbor_region::NodeId;
use rustc_hash::FxHashMap;

use crate::custody::{Entry, Fingerprint, Role, Second, Stage};

/// About as long as news takes to cross a channel.
const FIRST_TERM: Duration = Duration::from_secs(8);
/// One that stays away for this much longer than it had been coming here has met with a new disagreement.
const ROUND_TRIP: Duration = Duration::from_secs(60);
/// Ten times the emergencies of a whole evacuation. Any more wait as other mail does.
const MOST_VISITS: usize = 2048;

#[derive(Default)]
pub struct Visits(FxHashMap<(Mailbox, Fingerprint), Visit>);

struct Visit {
    keeper: NodeId,
    since: Second,
    until: Second,
}

impl Visits {
    /// For a bundle whose recipient is not staying here. `None` if it has no such term.
    pub fn term_end(&mut self, now: Second, entry: &Entry, keeper: NodeId) -> Option<Second> {
        let name = name(entry)?;
        self.0.retain(|_, visit| now < visit.until + (visit.until - visit.since) + ROUND_TRIP);
        let last = self.0.remove(&name).filter(|visit| visit.keeper == keeper);
        let mut visit = last.unwrap_or(Visit { keeper, since: now, until: now });
        // A duplicate must not put the end off.
        if visit.until <= now {
            visit.until = now + (now - visit.since).max(FIRST_TERM);
        }
        (self.0.len() < MOST_VISITS).then(|| self.0.entry(name).or_insert(visit).until)
    }

    /// Whether its term began while this node knew of another keeper.
    pub fn is_outdated(&self, entry: &Entry, keeper: NodeId) -> bool {
        name(entry).and_then(|name| self.0.get(&name)).is_some_and(|visit| visit.keeper != keeper)
    }
}

fn name(entry: &Entry) -> Option<(Mailbox, Fingerprint)> {
    let is_original = entry.is_first_emergency() && entry.role != Role::Note && !entry.is_spare();
    (is_original && entry.course.stage == Stage::Open).then_some((entry.to, entry.fingerprint))
}
