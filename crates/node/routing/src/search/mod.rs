//! The one route search: the cheapest way from this node to any other, over all carriers. A `tree` grows only as far as
//! it is asked to, passes a `distant` channel as a whole, and needs only `mending` after distant news.
//!
//! Costs are microseconds. An unmetered hop costs the time that it takes, the wait for a window included. A
//! metered hop costs a multiple of that, by its price.

mod distant;
mod mending;
mod metered;
mod tree;
mod unmetered;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Capacity;
use harbor_region::{IslandId, NodeId};

use crate::graph::{Graph, Hop, Layout};
use crate::links::{Since, State};
use crate::loads::{Loads, Tier};
use crate::topology::Topology;
pub(crate) use metered::idle_hop_cost;
pub(crate) use tree::{Found, Tree};

/// A port that has refused urgent bundles, or long kept them waiting, is worth about five hops more.
const SHUNNED: u64 = 15_000_000;
/// What the shortest way adds for a metered hop, and for a link before the first. Only a spent modem or a long wait for a window weighs more with an
/// urgent bundle, and nothing with any other.
const URGENT_TOLLS: [u64; 2] = [600_000_000, 20_000_000];
const TOLLS: [u64; 2] = [1 << 40, 1 << 32];
/// A hop that has just gone down. Mail for a node that is restarting gathers next to it.
pub(crate) const BLOCKED: u64 = 1 << 48;
/// Only urgent bundles get through a node whose disk is failing. For the rest, any way that works is better.
pub(crate) const AILING: u64 = 1 << 47;
/// Keeps the sum of all prices on a way under that, and under what doubtful fiber adds.
const DEAREST: f64 = (1u64 << 40) as f64;

/// A bundle that needs a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Journey {
    pub target: NodeId,
    pub lane: Lane,
    pub sealed_bytes: u32,
}

/// The start of the cheapest way to a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub hop: Hop,
    /// The first hop has just gone down, and no way is better than waiting for it.
    pub is_blocked: bool,
    /// How long the bundle should take to arrive, behind all that waits on its way.
    pub wait: Duration,
    /// The part of that which it spends in a queue.
    pub backlog: Duration,
    pub has_window: bool,
    pub metered_hops: u8,
    /// The unmetered hops before the first of those.
    pub(crate) first_links: u8,
    /// It is a text's way, and crosses a channel of only a few modems.
    pub(crate) has_trunk: bool,
}

/// Journeys that share a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Class {
    pub tier: Tier,
    pub terms: Terms,
    /// Only segments and relays that take this much will do.
    fits: u32,
    /// Bulk within a quarter in size shares a search, and the time of anything else is slight.
    timed_bytes: u32,
    /// It is an urgent receipt, and some neighbour has refused those.
    is_refused_receipt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Terms {
    Priced,
    /// The fewest metered hops, and then the fewest links. All nodes that know of the same faults agree on it.
    Shortest,
    /// The same, by no link that is closed until its next window.
    Windowless,
}

/// The region as this node sees it now.
struct View<'a> {
    topology: &'a Topology,
    graph: &'a Graph,
    loads: &'a Loads,
    sight: &'a [bool],
    suspects: &'a BTreeMap<Hop, Instant>,
    me: NodeId,
    now: Instant,
    /// This island's fiber may be failing this instant, so urgent bundles avoid even what looks up.
    is_fiber_failing: bool,
}

/// The best way found to one node.
#[derive(Clone, Copy, Default)]
struct Label {
    cost: u64,
    first: Hop,
    last: Hop,
    /// Backlogs on the way drain side by side, so only the longest counts toward the wait.
    travel_s: f32,
    backlog_s: f32,
    metered_hops: u8,
    first_links: u8,
    is_blocked: bool,
    has_window: bool,
    counts_on_fiber: bool,
    is_ailed: bool,
    has_trunk: bool,
    /// What a neighbour says of the fiber that it has taken since its last metered hop, and its island.
    word: Option<(State, IslandId)>,
    /// Once the search has gone on from here, whether the node was in sight then.
    left_in_sight: Option<bool>,
}

/// What the search has yet to do at a node. The air comes later, so a way by links is found with no look at any channel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Links,
    Air,
}

struct Search<'a> {
    view: &'a View<'a>,
    class: Class,
    found: &'a mut Found,
}

impl Class {
    /// An emergency's prices only say which modems have run out, which it must never ignore.
    pub fn is_priced(&self) -> bool {
        self.terms == Terms::Priced || self.tier == Tier::Urgent
    }

    /// Whether all that takes its bundles takes the other's.
    pub fn covers(&self, other: &Self) -> bool {
        self.fits >= other.fits
    }

    pub fn of(topology: &Topology, Journey { lane, sealed_bytes, .. }: Journey, terms: Terms) -> Self {
        let Topology { graph, shunned_by_receipts, .. } = topology;
        let is_refused_receipt = lane == Lane::UrgentReceipt && !shunned_by_receipts.is_empty();
        let fits = graph.size_limits.iter().copied().find(|&limit| sealed_bytes <= limit).unwrap_or(u32::MAX);
        let step = 1 << sealed_bytes.max(1).ilog2().saturating_sub(2);
        let rounded = sealed_bytes.checked_next_multiple_of(step).unwrap_or(u32::MAX);
        let timed_bytes = if lane == Lane::Bulk { rounded } else { 0 };
        Self { tier: Tier::of(lane), terms, fits, timed_bytes, is_refused_receipt }
    }
}

impl Search<'_> {
    /// Goes on from the cheapest node that is open, if that costs less than `bound`.
    fn advance(&mut self, bound: u64) -> bool {
        if self.found.open.peek().is_none_or(|&Reverse((cost, ..))| cost >= bound) {
            return false;
        }
        if let Some(Reverse((_, node, stage, cost))) = self.found.open.pop()
            && let Some(label) = self.found.label_mut(node).filter(|label| label.cost == cost)
        {
            label.left_in_sight = Some(self.view.sight[node.index()]);
            let label = Label { left_in_sight: None, ..*label };
            self.found.has_fiber |= label.counts_on_fiber;
            self.leave(node, stage, label);
        }
        true
    }

    fn leave(&mut self, node: NodeId, stage: Stage, mut label: Label) {
        let (cost, mut cheapest_by_air) = (label.cost, None);
        if node != self.view.me && self.view.graph.largest_to_relay(node) < self.class.fits
            || self.view.graph.is_guest(node)
        {
            return;
        }
        if self.class.tier != Tier::Urgent && self.view.topology.is_ailing(node) {
            (label.cost, label.is_ailed) = (label.cost + AILING, true);
        }
        for &port in self.view.graph.ports_of(node) {
            let layout = self.view.graph.layout(port);
            match layout.spec.capacity {
                _ if layout.spec.largest_sealed_bytes < self.class.fits => {}
                Capacity::Metered { .. } if stage == Stage::Air => self.transmit(port, layout, label),
                Capacity::Metered { .. } => {
                    let least = label.cost + self.least_hop_cost(layout);
                    cheapest_by_air = Some(cheapest_by_air.map_or(least, |other| least.min(other)));
                }
                Capacity::Unmetered { .. } if stage == Stage::Air => {}
                Capacity::Unmetered { .. } => {
                    for to in self.view.graph.neighbours(port) {
                        self.follow(Hop { from: port, to }, layout, label);
                    }
                }
            }
        }
        self.found.open.extend(cheapest_by_air.map(|least| Reverse((least, node, Stage::Air, cost))));
    }

    fn tolls(&self) -> [u64; 2] {
        match self.class {
            Class { terms: Terms::Priced, .. } => [0; 2],
            Class { tier: Tier::Urgent, .. } => URGENT_TOLLS,
            _ => TOLLS,
        }
    }

    fn sending_s(&self, layout: &Layout) -> f64 {
        layout.spec.sending_s(Lane::Bulk, self.class.timed_bytes.into())
    }

    /// Since when either end has said that a hop is down, and whether either has said anything.
    fn said_of(&self, hop: Hop) -> (Option<Since>, bool) {
        let facts = [hop, hop.reversed()].map(|hop| self.view.topology.links.get(hop));
        (facts.iter().filter_map(|&fact| fact?.down_since()).min(), facts.iter().any(Option::is_some))
    }

    /// What a hop adds if it has been down since then. `None` once it counts as gone.
    fn outage(&self, hop: Hop, since: Option<Since>) -> Option<u64> {
        let View { now, graph, topology, .. } = *self.view;
        since.map_or(Some(0), |since| {
            (now < topology.links.calls.end_of_grace(graph, hop, since)).then_some(BLOCKED)
        })
    }

    fn relax(&mut self, hop: Hop, mut label: Label, is_blocked: bool) {
        let graph = self.view.graph;
        let node = graph.port(hop.to).node;
        let Topology { shunned, shunned_by_receipts, .. } = self.view.topology;
        if self.class.tier == Tier::Urgent && shunned.contains_key(&hop.to)
            || self.class.is_refused_receipt && shunned_by_receipts.contains_key(&hop.to)
        {
            label.cost += SHUNNED;
        }
        if self.found.cost(node) <= label.cost {
            return;
        }
        let ports = graph.ports_of(node);
        if ports.is_empty() {
            return;
        }
        if graph.port(hop.from).node == self.view.me {
            (label.first, label.is_blocked) = (hop, is_blocked);
        }
        label.last = hop;
        self.found.set(node, label);
        // Most nodes have one modem, and lead nowhere that the last did not.
        if ports.len() > 1
            || self.view.topology.links.is_named(hop.to)
            || self.found.channels.get(&graph.port(hop.to).segment).is_none_or(|it| label.cost < it.entered)
        {
            self.found.reopen(node, label.cost);
        }
    }
}
