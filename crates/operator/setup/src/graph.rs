//! Who can reach whom in a region, and what a single failure would cut off.

use std::collections::{BTreeMap, BTreeSet};

use harbor_region::{LinkId, Medium, NodeId, NodeKind, Region};
use petgraph::algo::articulation_points::articulation_points;
use petgraph::graph::{NodeIndex, UnGraph};
use petgraph::unionfind::UnionFind;
use petgraph::visit::EdgeRef;

/// Links are vertices too, so that one search finds the weak nodes and the weak links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Part {
    Node(NodeId),
    Link(LinkId),
    /// A channel on which all members hear each other. It is not a device, so it doesn't fail.
    #[default]
    Air,
}

pub(crate) struct Graph {
    parts: UnGraph<Part, ()>,
    /// The nodes that ought to reach each other.
    served: Vec<NodeId>,
    /// Where dispatch is.
    desks: BTreeSet<NodeId>,
}

impl Graph {
    /// A relay is there only for the fiber, so without fiber nobody misses it.
    pub fn of(region: &Region, desks: &[NodeId], has_fiber: bool) -> Self {
        let mut parts = UnGraph::default();
        for node in region.node_ids() {
            parts.add_node(Part::Node(node));
        }
        // A county's calls, alerts and plans never pass through another.
        let is_live = |node: &NodeId| !region.node(*node).revoked && !region.is_guest(*node);
        let join = |parts: &mut UnGraph<_, _>, part, ends: &[NodeId]| {
            let hub = parts.add_node(part);
            parts.extend_with_edges(ends.iter().map(|&end| (hub, vertex(end))));
        };
        for (id, link) in (0..).map(LinkId).zip(&region.links) {
            if is_live(&link.a) && is_live(&link.b) && (has_fiber || link.medium != Medium::Fiber) {
                join(&mut parts, Part::Link(id), &[link.a, link.b]);
            }
        }
        for channel in &region.channels {
            let members: Vec<_> = channel.members.iter().copied().filter(is_live).collect();
            if channel.range_km.is_none() && members.len() > 1 {
                join(&mut parts, Part::Air, &members);
                continue;
            }
            for (index, &a) in members.iter().enumerate() {
                let heard = members[..index].iter().filter(|&&b| region.in_range(channel, a, b));
                parts.extend_with_edges(heard.map(|&b| (vertex(a), vertex(b))));
            }
        }
        let is_needed = |node: &NodeId| has_fiber || region.node(*node).kind != NodeKind::Relay;
        let served = region.node_ids().filter(is_live).filter(is_needed).collect();
        Self { parts, served, desks: desks.iter().copied().filter(is_live).collect() }
    }

    /// A number for each node, which those that can reach each other share once `failed` is gone.
    fn groups(&self, failed: Option<Part>) -> Vec<usize> {
        let works = |vertex| Some(self.parts[vertex]) != failed;
        let mut groups = UnionFind::new(self.parts.node_count());
        for edge in self.parts.edge_references().filter(|edge| works(edge.source()) && works(edge.target())) {
            groups.union(edge.source().index(), edge.target().index());
        }
        groups.into_labeling()
    }

    fn standing(&self, failed: Option<Part>) -> impl DoubleEndedIterator<Item = NodeId> + Clone {
        self.served.iter().copied().filter(move |&node| Some(Part::Node(node)) != failed)
    }

    /// The nodes outside the main group, once `failed` is gone. That is the largest with a desk in
    /// it, or failing that the largest.
    pub fn stranded(&self, failed: Option<Part>) -> Vec<NodeId> {
        let (group_of, standing) = (self.groups(failed), self.standing(failed));
        let mut ranks = vec![(false, 0); group_of.len()];
        for node in standing.clone() {
            let (has_desk, size) = &mut ranks[group_of[node.index()]];
            (*has_desk, *size) = (*has_desk || self.desks.contains(&node), *size + 1);
        }
        // Of equal groups, the one with the earliest node counts as the largest.
        let main =
            standing.clone().map(|node| group_of[node.index()]).rev().max_by_key(|&group| ranks[group]);
        standing.filter(|node| Some(group_of[node.index()]) != main).collect()
    }

    /// The nodes with no way to any desk, once `failed` is gone.
    fn deskless(&self, failed: Option<Part>) -> Vec<NodeId> {
        if self.desks.is_empty() {
            return self.stranded(failed);
        }
        let (group_of, standing) = (self.groups(failed), self.standing(failed));
        let staffed = standing.clone().filter(|node| self.desks.contains(node));
        let staffed: BTreeSet<_> = staffed.map(|desk| group_of[desk.index()]).collect();
        standing.filter(|node| !staffed.contains(&group_of[node.index()])).collect()
    }

    /// The nodes and links whose failure alone splits the graph, in the file's order.
    pub fn weak_spots(&self) -> Vec<Part> {
        let parts = articulation_points(&self.parts).into_iter().map(|vertex| self.parts[vertex]);
        let mut spots: Vec<_> = parts.filter(|part| *part != Part::Air).collect();
        spots.sort_unstable();
        spots
    }
}

/// Who can't reach a desk while the fiber is down. With no desk, it is who is outside the largest group.
pub struct Isolation {
    /// With every node standing.
    pub always: Vec<NodeId>,
    /// Who else, for each node whose loss alone cuts somebody off.
    pub by_loss: BTreeMap<NodeId, Vec<NodeId>>,
}

impl Isolation {
    pub fn of(region: &Region, desks: &[NodeId]) -> Self {
        let graph = Graph::of(region, desks, false);
        let always = graph.deskless(None);
        let spots = graph.weak_spots().into_iter().filter_map(|spot| match spot {
            Part::Node(node) => Some(node),
            _ => None,
        });
        let lost = |node| (node, without(graph.deskless(Some(Part::Node(node))), &always));
        Self { by_loss: spots.chain(desks.iter().copied()).map(lost).collect(), always }
    }
}

/// A number for each node, which those that can reach each other with the fiber cut share.
pub fn groups_without_fiber(region: &Region) -> Vec<usize> {
    let mut groups = Graph::of(region, &[], false).groups(None);
    groups.truncate(region.nodes.len());
    groups
}

/// Both lists are in the file's order.
pub(crate) fn without(mut nodes: Vec<NodeId>, others: &[NodeId]) -> Vec<NodeId> {
    nodes.retain(|node| others.binary_search(node).is_err());
    nodes
}

fn vertex(node: NodeId) -> NodeIndex {
    NodeIndex::new(node.index())
}
