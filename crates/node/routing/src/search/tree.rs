//! A search that stops as soon as it can answer, and goes on from there for the next question.
//!
//! Most mail is for somewhere near, so most trees never leave their neighbourhood.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;
use rustc_hash::FxHashMap;

use super::{Class, Label, Search, Stage, Step, View};
use crate::graph::{Graph, Hop};
use crate::topology::Topology;

/// Fiber that still counts after a sign of a cut is next door, and so is found before so many channels are.
const NEXT_DOOR: usize = 16;

/// What a search has found so far.
pub(crate) struct Found {
    /// Its facts are as of then.
    pub began_at: Instant,
    /// When it was searched from nothing, if it has been mended since.
    pub(super) mended_since: Option<Instant>,
    /// A better way has turned up to a node that others' ways lead through.
    is_outdone: bool,
    class: Class,
    /// By node: one more than the place of its label, or zero.
    places: Vec<u16>,
    /// This node's comes first. One that has been taken back costs [`u64::MAX`].
    pub(super) labels: Vec<Label>,
    /// By the least that it can lead to, each node with the cost of its label then.
    pub(super) open: BinaryHeap<Reverse<(u64, NodeId, Stage, u64)>>,
    /// By segment.
    pub(super) channels: FxHashMap<usize, Channel>,
    pub(super) has_fiber: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Channel {
    /// What waits at all its ports.
    pub shared_s: f64,
    /// The least cost at which all have been reached.
    pub entered: u64,
    /// No member's label costs more, so a dearer sender can improve none.
    pub ceiling: u64,
    /// If it was passed as a whole, the label of each member that no fact names.
    pub entry: Option<Label>,
}

pub(crate) struct Tree<'a> {
    pub topology: &'a Topology,
    pub found: &'a RefCell<Found>,
}

impl Found {
    pub fn new(now: Instant, me: NodeId, class: Class) -> Self {
        let (places, labels, open, channels, has_fiber, mended_since, is_outdone) = Default::default();
        let mut found = Self {
            began_at: now,
            mended_since,
            is_outdone,
            class,
            places,
            labels,
            open,
            channels,
            has_fiber,
        };
        found.set(me, Label::default());
        found.reopen(me, 0);
        found
    }

    pub(super) fn reopen(&mut self, node: NodeId, cost: u64) {
        self.open.push(Reverse((cost, node, Stage::Links, cost)));
    }

    fn place(&self, node: NodeId) -> Option<usize> {
        usize::from(*self.places.get(node.index())?).checked_sub(1)
    }

    pub(super) fn label_mut(&mut self, node: NodeId) -> Option<&mut Label> {
        let place = self.place(node)?;
        Some(&mut self.labels[place]).filter(|label| label.cost < u64::MAX)
    }

    pub(super) fn label(&self, node: NodeId) -> Option<&Label> {
        Some(&self.labels[self.place(node)?]).filter(|label| label.cost < u64::MAX)
    }

    pub(super) fn cost(&self, node: NodeId) -> u64 {
        self.label(node).map_or(u64::MAX, |label| label.cost)
    }

    pub(super) fn set(&mut self, node: NodeId, label: Label) {
        match self.place(node).map(|place| &mut self.labels[place]) {
            Some(known) => {
                self.is_outdone |= self.mended_since.is_some() && known.left_in_sight.is_some();
                *known = label;
            }
            None => {
                self.labels.push(label);
                self.places.resize(self.places.len().max(node.index() + 1), 0);
                self.places[node.index()] = self.labels.len() as u16;
            }
        }
    }

    /// Whether a way to the node has turned up, if perhaps not the best.
    pub fn has_way(&self, topology: &Topology, node: NodeId) -> bool {
        node != topology.me && self.best(topology, node).is_some()
    }

    pub fn is_exhausted(&self) -> bool {
        self.open.is_empty()
    }

    fn best(&self, Topology { graph, links, .. }: &Topology, node: NodeId) -> Option<Label> {
        let ports = graph.ports_of(node).iter().filter(|&&port| !links.is_named(port));
        let passed = ports.filter_map(|&to| {
            let entry = self.channels.get(&graph.port(to).segment)?.entry?;
            Some(Label { last: Hop { to, ..entry.last }, ..entry })
        });
        self.label(node).copied().into_iter().chain(passed).min_by_key(|label| label.cost)
    }
}

impl Tree<'_> {
    pub fn step(&self, target: NodeId) -> Option<Step> {
        let label = self.label(target)?;
        let [wait, backlog] = [label.travel_s + label.backlog_s, label.backlog_s]
            .map(|span_s| Duration::from_millis((1000.0 * span_s) as u64));
        let Label { first: hop, is_blocked, metered_hops, first_links, has_window, has_trunk, .. } = label;
        Some(Step { hop, is_blocked, wait, backlog, has_window, metered_hops, first_links, has_trunk })
    }

    pub fn cost(&self, target: NodeId) -> Option<u64> {
        self.label(target).map(|label| label.cost)
    }

    /// Whether even the best way there leads through a node whose disk is failing.
    pub fn is_ailed(&self, target: NodeId) -> bool {
        self.label(target).is_some_and(|label| label.is_ailed)
    }

    /// Whether some way counts on fiber.
    pub fn has_fiber(&self) -> bool {
        let Topology { fiber, graph, .. } = self.topology;
        let most = if fiber.is_in_doubt() || graph.fragile_ports == 0 { NEXT_DOOR } else { usize::MAX };
        self.resume(|search| {
            while !search.found.has_fiber && search.found.channels.len() < most && search.advance(u64::MAX) {}
            search.found.has_fiber
        })
    }

    /// The hops of the way to a target, from the last to the first.
    pub fn way(&self, graph: &Graph, target: NodeId) -> impl Iterator<Item = Hop> {
        let last_to = |node: NodeId| Some(self.label(node)?.last);
        std::iter::successors(last_to(target), move |hop| last_to(graph.port(hop.from).node))
    }

    fn label(&self, node: NodeId) -> Option<Label> {
        let Topology { graph, me, .. } = self.topology;
        if node == *me || graph.ports_of(node).is_empty() {
            return None;
        }
        self.resume(|search| {
            loop {
                if search.found.is_outdone {
                    *search.found = Found::new(search.found.began_at, *me, search.class);
                }
                let best = search.found.best(self.topology, node);
                let bound = best.map_or(u64::MAX, |label| label.cost);
                // Looking costs about as much as a step, and a few steps too many change no answer.
                if (0..8).take_while(|_| search.advance(bound)).count() == 0 {
                    return best;
                }
            }
        })
    }

    fn resume<T>(&self, work: impl FnOnce(&mut Search) -> T) -> T {
        let (topology, found) = (self.topology, &mut *self.found.borrow_mut());
        let Topology { graph, loads, suspects, me, .. } = topology;
        let is_fiber_failing = topology.suspects_fiber() || topology.fiber.failing_until.is_some();
        let sight = topology.sight();
        let view =
            &View { topology, graph, loads, sight, suspects, me: *me, now: found.began_at, is_fiber_failing };
        work(&mut Search { view, class: found.class, found })
    }
}
