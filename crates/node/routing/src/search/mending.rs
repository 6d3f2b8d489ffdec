//! Distant news costs a tree only the ways that it is about.
//!
//! Those are taken back, with all that lead on from them, and the search goes on from the nodes beside them. If it then
//! finds a better way to a node that it has kept, it starts afresh, as a way's cost depends on how it began.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;

use super::{Found, Label};
use crate::graph::{Graph, PortId};
use crate::topology::Topology;

/// Some of what a search goes by lapses with no news.
const LONGEST_MENDED: Duration = Duration::from_secs(60);

impl Found {
    /// For new facts about the hops of these segments. False if it is not worth keeping.
    pub fn mend(&mut self, now: Instant, topology: &Topology, segments: &BTreeSet<usize>) -> bool {
        let searched_at = *self.mended_since.get_or_insert(self.began_at);
        if now - searched_at > LONGEST_MENDED {
            return false;
        }
        self.began_at = now;
        let (graph, sight, mut segments) = (&topology.graph, topology.sight(), segments.clone());
        for label in self.labels.iter().skip(1) {
            let node = graph.port(label.last.to).node;
            if label.left_in_sight.is_some_and(|was| was != sight[node.index()]) {
                let links = graph.ports_of(node).iter().filter(|&&port| !graph.is_metered(port));
                segments.extend(links.map(|&port| graph.port(port).segment));
            }
        }
        let ports = segments.iter().flat_map(|&segment| graph.segments[segment].ports.clone()).map(PortId);
        let mut lost = Vec::from_iter(ports.filter_map(|port| self.take_back(topology, port, |_| true)));
        while let Some(node) = lost.pop() {
            for &from in graph.ports_of(node) {
                segments.insert(graph.port(from).segment);
                let is_beyond = |label: &Label| label.last.from == from;
                lost.extend(graph.neighbours(from).filter_map(|to| self.take_back(topology, to, is_beyond)));
            }
        }
        self.reopen_all(graph, &segments);
        self.has_fiber = self.labels.iter().any(|it| it.counts_on_fiber && it.left_in_sight.is_some());
        true
    }

    /// Gives the port's node, if that was reached through this port in such a way.
    fn take_back(
        &mut self,
        topology: &Topology,
        port: PortId,
        is_such: impl Fn(&Label) -> bool,
    ) -> Option<NodeId> {
        let node = Some(topology.graph.port(port).node).filter(|&node| node != topology.me)?;
        let label = self.label_mut(node).filter(|label| label.last.to == port && is_such(label))?;
        (label.cost, label.left_in_sight) = (u64::MAX, None);
        Some(node)
    }

    fn reopen_all(&mut self, graph: &Graph, segments: &BTreeSet<usize>) {
        let mut members = Vec::new();
        for segment in segments {
            self.channels.remove(segment);
            members.extend(&graph.segments[*segment].spec.members);
        }
        members.sort_unstable();
        members.dedup();
        for node in members {
            if let Some(&Label { cost, .. }) = self.label(node) {
                self.reopen(node, cost);
            }
        }
    }
}

#[cfg(test)]
mod tests;
