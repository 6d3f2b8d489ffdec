//! A link that is paid for by the byte carries news at once, and all other records in rare batches.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_routing::{Graph, PortId};

/// A record takes about 20 bytes, so each way carries under 2 MB a day in a region of any size.
const FOR_EACH_NODE: Duration = Duration::from_secs(1);
const SHORTEST_PERIOD: Duration = Duration::from_secs(120);
/// While links come and go. A node whose records came by one that is now cut must not seem overdue meanwhile.
const HURRIED_PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Ration {
    /// Whose records wait for the next batch.
    pub deferred: BTreeSet<NodeId>,
    next_batch: Instant,
    hurried_until: Instant,
}

pub fn period(graph: &Graph) -> Duration {
    (FOR_EACH_NODE * graph.plan().region.nodes.len() as u32).max(SHORTEST_PERIOD)
}

impl Ration {
    /// `None` for a link whose bytes cost nothing.
    pub fn of(graph: &Graph, port: PortId) -> Option<Self> {
        let links = &graph.plan().region.links;
        let link = links.get(usize::from(graph.owner(port).1.0))?;
        (link.is_metered() && link.name == graph.segment(port).name).then(Self::default)
    }

    pub fn hurry(&mut self, now: Instant, span: Duration) {
        self.hurried_until = now + span + HURRIED_PERIOD;
        self.next_batch = self.next_batch.min(now + HURRIED_PERIOD);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.deferred.is_empty()).then_some(self.next_batch)
    }

    pub fn release(&mut self, now: Instant, graph: &Graph, owed: &mut BTreeSet<NodeId>) {
        if self.deadline().is_some_and(|due| due <= now) {
            owed.append(&mut self.deferred);
            self.next_batch = now + if now < self.hurried_until { HURRIED_PERIOD } else { period(graph) };
        }
    }
}
