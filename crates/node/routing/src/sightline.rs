//! What a gateway tells its radio neighbours while some fiber is down: which nodes its own still leads to.
//!
//! Where there is much fiber, the air hears of distant links only slowly. This stands for all of them in a few bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::{IslandId, NodeId};

use crate::graph::{Graph, Hop};
use crate::topology::Topology;

/// It is said again this often, and forgotten after several times as long.
pub(crate) const REFRESH: Duration = Duration::from_secs(600);
const LIFE: Duration = Duration::from_secs(3600);
/// Of the nodes after these, only facts tell.
const MOST_RUNS: usize = 64;

/// The lengths of the runs of [`Graph::fiber_ends`] that are reached and that are not, in turn.
pub(crate) type Runs = Vec<u8>;

pub(crate) struct Sightline {
    runs: Runs,
    pub heard_at: Instant,
}

/// By the island that told each.
#[derive(Default)]
pub(crate) struct Sightlines(BTreeMap<IslandId, Sightline>);

/// Empty if this node has nothing to tell.
pub(crate) fn own(topology: &Topology) -> Runs {
    let Topology { graph, links, me, .. } = topology;
    let mut fiber = graph.ports_of(*me).iter().filter(|&&port| graph.layout(port).is_fragile());
    if !links.has_fragile_down()
        || !fiber.any(|&from| graph.neighbours(from).any(|to| links.is_live(Hop { from, to })))
    {
        return Runs::new();
    }
    let (mut runs, mut run) = (Runs::new(), 0);
    for is_reached in graph.fiber_ends.iter().map(|node| topology.sight()[node.index()]) {
        while run == u8::MAX || is_reached != runs.len().is_multiple_of(2) {
            runs.push(std::mem::take(&mut run));
        }
        run += 1;
    }
    runs.push(run);
    runs.truncate(MOST_RUNS);
    runs
}

impl Sightline {
    /// Whether the speaker reaches a node that has fiber. `None` if it was cut short before that one.
    pub fn shows(&self, graph: &Graph, node: NodeId) -> Option<bool> {
        let place = graph.fiber_places[node.index()];
        let mut end = 0;
        let run = self.runs.iter().position(|&length| {
            end += usize::from(length);
            place < end
        });
        run.map(|run| run.is_multiple_of(2))
    }
}

impl Sightlines {
    pub fn get(&self, now: Instant, island: IslandId) -> Option<&Sightline> {
        self.0.get(&island).filter(|it| now - it.heard_at < LIFE)
    }

    /// True if it is news.
    pub fn hear(&mut self, now: Instant, island: IslandId, mut runs: Runs) -> bool {
        runs.truncate(MOST_RUNS);
        let is_news = self.get(now, island).is_none_or(|old| old.runs != runs);
        self.0.insert(island, Sightline { runs, heard_at: now });
        is_news
    }

    pub fn forget(&mut self, island: IslandId) {
        self.0.remove(&island);
    }
}
