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

    /// By node: those that reach a desk only through it, in the file's order. One search in depth from the desks finds all.
    fn dependents(&self) -> Vec<Vec<NodeId>> {
        let mut dependents = vec![Vec::new(); self.parts.node_count()];
        // By vertex: its place in the order, from 1, and the earliest that those below it touch. Desks touch 0.
        let (mut places, mut earliest, mut order) =
            (vec![0; dependents.len()], vec![0; dependents.len()], Vec::new());
        let mut is_served = vec![false; dependents.len()];
        self.served.iter().for_each(|node| is_served[node.index()] = true);
        let mut path = vec![(None, Vec::from_iter(self.desks.iter().map(|&desk| vertex(desk))))];
        while let Some((here, untried)) = path.last_mut() {
            let here: Option<usize> = *here;
            if let Some(next) = untried.pop().map(NodeIndex::index) {
                if places[next] == 0 {
                    order.push(next);
                    places[next] = order.len();
                    let is_desk = matches!(self.parts[NodeIndex::new(next)], Part::Node(it) if self.desks.contains(&it));
                    earliest[next] = if is_desk { 0 } else { order.len() };
                    path.push((Some(next), self.parts.neighbors(NodeIndex::new(next)).collect()));
                } else if let Some(here) = here {
                    earliest[here] = earliest[here].min(places[next]);
                }
                continue;
            }
            path.pop();
            let Some((here, above)) = here.zip(path.last().and_then(|it| it.0)) else { continue };
            earliest[above] = earliest[above].min(earliest[here]);
            if earliest[here] >= places[above] && matches!(self.parts[NodeIndex::new(above)], Part::Node(_)) {
                let below = order[places[here] - 1..].iter().filter(|&&it| is_served[it]);
                dependents[above].extend(below.map(|&it| NodeId::at(it)));
            }
        }
        dependents.iter_mut().for_each(|nodes| nodes.sort_unstable());
        dependents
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
    /// The other nodes that reach no desk once these are gone, in the file's order.
    pub fn without(region: &Region, desks: &[NodeId], gone: &[NodeId]) -> Vec<NodeId> {
        let mut region = region.clone();
        gone.iter().for_each(|node| region.nodes[node.index()].revoked = true);
        let graph = Graph::of(&region, desks, false);
        if graph.desks.is_empty() && !desks.is_empty() { graph.served } else { graph.deskless(None) }
    }

    pub fn of(region: &Region, desks: &[NodeId]) -> Self {
        let graph = Graph::of(region, desks, false);
        let always = graph.deskless(None);
        let spots = graph.weak_spots().into_iter().filter_map(|spot| match spot {
            Part::Node(node) => Some(node),
            _ => None,
        });
        let dependents = (!graph.desks.is_empty()).then(|| graph.dependents());
        let lost = |node: NodeId| match &dependents {
            Some(dependents) => (node, dependents[node.index()].clone()),
            None => (node, without(graph.deskless(Some(Part::Node(node))), &always)),
        };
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

#[cfg(test)]
mod tests {
    use harbor_region::Link;

    use super::*;

    #[test]
    fn one_search_finds_whom_each_loss_cuts_off() {
        let node = |n| {
            format!("[[node]]\nname = 'n{n}'\nkind = 'gateway'\nx_km = {n}.0\ny_km = 0.0\nstorage_mib = 16\n")
        };
        let mut region =
            Region::parse(&format!("name = 'r'\n{}", String::from_iter((0..6).map(node)))).unwrap();
        let pairs = Vec::from_iter((0..6).flat_map(|a| (0..a).map(move |b| [a, b].map(NodeId::at))));
        // Every seventh of all maps of six nodes.
        for map in (0..1 << pairs.len()).step_by(7) {
            let chosen = pairs.iter().enumerate().filter(|(bit, _)| map >> bit & 1 == 1);
            region.links = chosen.map(|(_, &ends)| Link::usual(String::new(), ends, Medium::Wifi)).collect();
            let graph = Graph::of(&region, &[2, 4].map(NodeId::at)[..1 + map % 2], false);
            let (always, dependents) = (graph.deskless(None), graph.dependents());
            for node in region.node_ids() {
                assert_eq!(
                    dependents[node.index()],
                    without(graph.deskless(Some(Part::Node(node))), &always),
                    "{map}"
                );
            }
        }
    }
}
