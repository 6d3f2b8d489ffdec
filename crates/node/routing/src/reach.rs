//! The nodes that unmetered links join to this one. News of those is always fresh.

use std::cell::OnceCell;

use harbor_region::NodeId;

use crate::graph::{Graph, Hop, PortId};
use crate::links::{Links, State};

/// So many nodes are tried for a way round a link that has gone down, before the whole reach is worked out afresh.
const NEIGHBOURHOOD: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    /// Without windows, even those that are open beyond their time, and without foreign links.
    Lasting,
    UpToForeignEnds,
    BeyondForeignLinks,
}

pub(crate) struct Reach {
    extent: Extent,
    nodes: OnceCell<Nodes>,
}

pub(crate) struct Nodes {
    pub is_reached: Vec<bool>,
    pub leaves_island: bool,
    has_foreign: bool,
}

impl Reach {
    pub fn new(extent: Extent) -> Self {
        Self { extent, nodes: OnceCell::new() }
    }

    pub fn get(&self, graph: &Graph, links: &Links, me: NodeId) -> &Nodes {
        self.nodes.get_or_init(|| {
            let is_reached = vec![false; graph.plan.region.nodes.len()];
            let mut nodes = Nodes { is_reached, leaves_island: false, has_foreign: false };
            nodes.flood(graph, links, self.extent, [me, me]);
            nodes
        })
    }

    /// A fact about this link has changed. `was_live` if it was so either way.
    pub fn review(&mut self, graph: &Graph, links: &Links, me: NodeId, hop: Hop, was_live: bool) {
        let Some(nodes) = self.nodes.get_mut() else { return };
        let (ways, ends) = ([hop, hop.reversed()], [hop.from, hop.to].map(|port| graph.port(port).node));
        let Some(near) = ends.into_iter().find(|end| nodes.is_reached[end.index()]) else { return };
        if nodes.has_foreign || ways.iter().any(|&it| links.state(it) == Some(State::Foreign)) {
            self.nodes.take();
        } else if !was_live {
            nodes.is_reached[near.index()] = false;
            nodes.flood(graph, links, self.extent, [me, near]);
        } else if !links.is_live(hop) && ends.iter().all(|end| nodes.is_reached[end.index()]) {
            let [a, b] = ends;
            let mut parts =
                [[a, b], [b, a]].into_iter().filter_map(|ends| parted(graph, links, self.extent, ends));
            match parts.next().filter(|part| !part.contains(&me)) {
                Some(part) => nodes.remove(graph, me, &part),
                None => _ = self.nodes.take(),
            }
        }
    }
}

/// The live hops from a node that count for this extent, with the node at the end of each.
pub(crate) fn onward(
    graph: &Graph,
    links: &Links,
    extent: Extent,
    node: NodeId,
) -> impl Iterator<Item = (Hop, NodeId)> {
    let counts = move |&port: &PortId| {
        !graph.is_metered(port) && (extent != Extent::Lasting || graph.layout(port).window().is_none())
    };
    let ports = graph.ports_of(node).iter().copied().filter(counts);
    let hops = ports.flat_map(|from| graph.neighbours(from).map(move |to| Hop { from, to }));
    hops.filter(|&hop| links.is_live(hop) && !graph.crosses_border(hop))
        .map(|hop| (hop, graph.port(hop.to).node))
}

/// The nodes that are left with one end of a link that has gone down, or none if it still reaches the other. `None` if
/// its neighbourhood doesn't show which.
fn parted(graph: &Graph, links: &Links, extent: Extent, [end, other]: [NodeId; 2]) -> Option<Vec<NodeId>> {
    let mut part = vec![end];
    for place in 0..NEIGHBOURHOOD {
        let Some(&node) = part.get(place) else { return Some(part) };
        for (_, next) in onward(graph, links, extent, node) {
            if next == other {
                return Some(Vec::new());
            }
            part.extend((!part.contains(&next)).then_some(next));
        }
    }
    None
}

impl Nodes {
    fn remove(&mut self, graph: &Graph, me: NodeId, part: &[NodeId]) {
        part.iter().for_each(|node| self.is_reached[node.index()] = false);
        let mut reached = graph.plan.region.node_ids().filter(|node| self.is_reached[node.index()]);
        self.leaves_island = reached.any(|node| graph.plan.island_of(node) != graph.plan.island_of(me));
    }

    fn flood(&mut self, graph: &Graph, links: &Links, extent: Extent, [me, start]: [NodeId; 2]) {
        let (mut open, mut ends) = (vec![start], Vec::new());
        let mut mark = |node: NodeId| {
            self.leaves_island |= graph.plan.island_of(node) != graph.plan.island_of(me);
            !std::mem::replace(&mut self.is_reached[node.index()], true)
        };
        while let Some(node) = open.pop() {
            if !mark(node) {
                continue;
            }
            for (hop, next) in onward(graph, links, extent, node) {
                let is_foreign = links.state(hop) == Some(State::Foreign);
                self.has_foreign |= is_foreign;
                match extent {
                    Extent::Lasting if is_foreign => {}
                    Extent::UpToForeignEnds if is_foreign => ends.push(next),
                    _ => open.push(next),
                }
            }
        }
        ends.into_iter().for_each(|node| _ = mark(node));
    }
}
