//! The fiber on which it depends whether some residents have any way at all, such as a valley's with no radio link out.
//!
//! A *land* is a part of the region that holds together without fiber. Within one, news of distant fiber only saves
//! time. Between two, a node that lacks it sends mail to a dead link, or keeps it from a mended one.

use std::collections::{BinaryHeap, VecDeque};

use harbor_region::{NodeId, NodeKind};

use crate::graph::{Graph, Hop};
use crate::links::{Links, State};

#[derive(Default)]
pub(crate) struct Lands {
    /// By node.
    land_of: Vec<usize>,
    lands: Vec<Land>,
    /// Those that mail can be for: all but the region's own lone relays.
    settled: Vec<usize>,
}

#[derive(Default)]
struct Land {
    /// Its fiber to other lands, and the land at the end of each.
    fiber: Vec<(Hop, usize)>,
    is_guest: bool,
}

/// By land, whether its fiber decides the way to a settled one. Empty where there is no other.
#[derive(Default)]
pub(crate) struct Lifelines(Vec<bool>);

impl Lands {
    pub fn new(graph: &Graph) -> Self {
        let region = &graph.plan.region;
        let mut this = Self { land_of: vec![usize::MAX; region.nodes.len()], ..Self::default() };
        for first in region.node_ids() {
            if this.land_of[first.index()] == usize::MAX {
                this.add(graph, first);
            }
        }
        for node in region.node_ids() {
            let ports = graph.ports_of(node).iter().filter(|&&port| graph.layout(port).is_fragile());
            for hop in ports.flat_map(|&from| graph.neighbours(from).map(move |to| Hop { from, to })) {
                let [near, far] = this.ends(graph, hop);
                this.lands[near].fiber.extend((near != far).then_some((hop, far)));
            }
        }
        this
    }

    fn add(&mut self, graph: &Graph, first: NodeId) {
        let (land, is_guest) = (self.lands.len(), graph.is_guest(first));
        let (mut open, mut is_settled) = (vec![first], is_guest);
        self.land_of[first.index()] = land;
        while let Some(node) = open.pop().filter(|_| !is_guest) {
            let ports = graph.ports_of(node);
            is_settled |= !ports.is_empty() && graph.plan.region.node(node).kind != NodeKind::Relay;
            let sturdy = ports.iter().filter(|&&port| !graph.layout(port).is_fragile());
            for next in sturdy.flat_map(|&port| graph.neighbours(port)).map(|port| graph.port(port).node) {
                if self.land_of[next.index()] == usize::MAX && !graph.is_guest(next) {
                    self.land_of[next.index()] = land;
                    open.push(next);
                }
            }
        }
        self.lands.push(Land { fiber: Vec::new(), is_guest });
        self.settled.extend(is_settled.then_some(land));
    }

    pub fn is_settled(&self, node: NodeId) -> bool {
        self.settled.binary_search(&self.land_of[node.index()]).is_ok()
    }

    fn ends(&self, graph: &Graph, hop: Hop) -> [usize; 2] {
        [hop.from, hop.to].map(|port| self.land_of[graph.port(port).node.index()])
    }
}

impl Lifelines {
    /// Fiber that is in doubt is taken by its fewest links. So the way to a land that is so many links away depends
    /// on the fiber of all lands that are fewer from it. If there is none, it depends on all that it is still joined to.
    pub fn new(graph: &Graph, links: &Links, me: NodeId) -> Self {
        let Lands { land_of, lands, settled } = &graph.lands;
        let own = land_of[me.index()];
        if settled.iter().all(|&land| land == own) {
            return Self::default();
        }
        let is_open = |hop: Hop| [hop, hop.reversed()].iter().all(|&it| links.state(it) != Some(State::Down));
        let onward = |land: usize| lands[land].fiber.iter().filter(|it| is_open(it.0)).map(|it| it.1);

        let (mut distances, mut open) = (vec![usize::MAX; lands.len()], VecDeque::from([(own, 0)]));
        while let Some((land, distance)) = open.pop_front() {
            if distances[land] == usize::MAX {
                distances[land] = distance;
                open.extend(onward(land).filter(|_| !lands[land].is_guest).map(|next| (next, distance + 1)));
            }
        }
        let mut decides = vec![false; lands.len()];
        let mut open = BinaryHeap::from_iter(settled.iter().map(|&land| (distances[land], land)));
        while let Some((links_left, land)) = open.pop().filter(|it| it.0 > 0) {
            if land != own && !std::mem::replace(&mut decides[land], true) {
                open.extend(onward(land).map(|next| (links_left - 1, next)));
            }
        }
        Self(decides)
    }

    pub fn has(&self, graph: &Graph, hop: Hop) -> bool {
        !self.0.is_empty() && graph.lands.ends(graph, hop).iter().any(|&land| self.0[land])
    }
}
