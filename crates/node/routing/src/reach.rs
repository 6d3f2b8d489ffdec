//! The nodes that unmetered links join to this one. News of those is always fresh.

use std::cell::OnceCell;

use harbor_region::NodeId;

use crate::graph::{Graph, Hop};
use crate::links::{Links, State};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    /// Without windows, even those that are open beyond their time, and without foreign links.
    Lasting,
    UpToForeignEnds,
    BeyondForeignLinks,
}

pub(crate) struct Reach {
    extent: Extent,
    /// Worked out afresh once a link within it has gone down. One that comes up only adds to it.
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
        if nodes.has_foreign
            || ways
                .iter()
                .any(|&it| links.state(it) == Some(State::Foreign) || was_live && !links.is_live(it))
        {
            self.nodes.take();
        } else {
            nodes.is_reached[near.index()] = false;
            nodes.flood(graph, links, self.extent, [me, near]);
        }
    }
}

impl Nodes {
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
            let ports = graph.ports_of(node).iter().filter(|&&port| !graph.is_metered(port));
            let hops = ports.flat_map(|&from| graph.neighbours(from).map(move |to| Hop { from, to }));
            for hop in hops.filter(|&hop| links.is_live(hop) && !graph.crosses_border(hop)) {
                let is_foreign = links.state(hop) == Some(State::Foreign);
                self.has_foreign |= is_foreign;
                match extent {
                    Extent::Lasting if is_foreign || graph.layout(hop.from).window().is_some() => {}
                    Extent::UpToForeignEnds if is_foreign => ends.push(graph.port(hop.to).node),
                    _ => open.push(graph.port(hop.to).node),
                }
            }
        }
        ends.into_iter().for_each(|node| _ = mark(node));
    }
}
