//! Lowest-delay next hops over the links that are up now: one search for all targets.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use harbor_region::{LinkId, Medium, NodeId};

use crate::graph::Graph;
use crate::wire::Report;

/// Any steady path beats a shaky link, which still serves when it is the only way.
const SHAKY_PENALTY_MICROS: u64 = 2_000_000;

/// Links to treat as down, while a cut is suspected but not yet known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Avoid {
    pub links: Vec<LinkId>,
    /// Every link of these media, anywhere in the region.
    pub media: Vec<Medium>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Routes {
    next_hop: Vec<Option<LinkId>>,
    reachable: Vec<bool>,
}

impl Routes {
    /// `None` for this node itself, and for a target that is unknown or has no path up.
    pub fn next_hop(&self, target: NodeId) -> Option<LinkId> {
        *self.next_hop.get(target.index())?
    }

    /// Indexed by node. This node reaches itself.
    pub fn reachable(&self) -> &[bool] {
        &self.reachable
    }

    pub(crate) fn search(graph: &Graph, me: NodeId, avoid: &Avoid) -> Self {
        let count = graph.node_count();
        let mut routes = Self { next_hop: vec![None; count], reachable: vec![false; count] };
        let mut open = BinaryHeap::from([Reverse((0, me, None, false))]);
        while let Some(Reverse((micros, node, first, foreign))) = open.pop() {
            if std::mem::replace(&mut routes.reachable[node.index()], true) {
                continue;
            }
            routes.next_hop[node.index()] = first;
            for edge in graph.edges(node).iter().filter(|edge| !routes.reachable[edge.name.peer.index()]) {
                let (link, reports) = (graph.link(edge), graph.reports(edge));
                let up = graph.is_up(edge) || (foreign && link.window.is_none());
                if up && !avoid.links.contains(&edge.link) && !avoid.media.contains(&link.medium) {
                    let penalty =
                        if reports.contains(&Some(Report::Shaky)) { SHAKY_PENALTY_MICROS } else { 0 };
                    let micros = micros + u64::from(edge.delay_micros) + penalty;
                    let foreign = reports[0] == Some(Report::Foreign);
                    open.push(Reverse((micros, edge.name.peer, first.or(Some(edge.link)), foreign)));
                }
            }
        }
        routes
    }
}
