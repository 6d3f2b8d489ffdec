//! The contact graph: every carrier's segments in one list, and each node's ports on them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Kind;
use harbor_carrier::{Capacity, Contact, Segment, SegmentId};
use harbor_region::{Medium, NodeId, Plan, Window};

use crate::abroad::Chart;
use crate::backbone;
use crate::lifelines::Lands;

/// The rest of a store is kept for compaction and for emergencies.
const RELAYED_PERCENT: u64 = 85;

const GRACE: Duration = Duration::from_secs(30);

/// A carrier's place in the list that the graph was made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CarrierId(pub u8);

/// One node's place on one segment: the end of a link, or a modem.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PortId(pub(crate) u32);

/// From one port to another on the same segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hop {
    pub from: PortId,
    pub to: PortId,
}

pub(crate) struct Port {
    pub node: NodeId,
    pub segment: usize,
    /// Twins are the ports of a segment that lead to the same places, such as an island's gateways on one
    /// channel. They share out their work, so distant nodes hear of them as one.
    pub twins: usize,
    /// Its place among them.
    pub rank: u8,
    /// The same for emergencies.
    pub urgent_rank: u8,
    pub reaches_all: bool,
}

pub(crate) struct Layout {
    pub spec: Segment,
    pub carrier: CarrierId,
    pub id: SegmentId,
    /// In the order of the members.
    pub ports: Range<u32>,
    /// The share of the other members that one shares its time with.
    pub overlap: f64,
    /// Pairs of members that join the islands into a tree. Empty where all reach all.
    pub border_pairs: BTreeSet<(u16, u16)>,
    /// For each member and each that it reaches, how much an exchange between them is in the way of others. Empty
    /// where all reach all.
    pub crowds: Vec<Vec<f32>>,
    /// Some member reaches all others.
    pub has_hub: bool,
    /// Its sets of twins that lead to other segments.
    pub onward: Vec<usize>,
    /// A member's island has a satellite link that is always open, which draws the mail of all the land around.
    pub is_funnel: bool,
}

/// It is costly to make, so nodes in one process share one.
pub struct Graph {
    pub(crate) plan: Arc<Plan>,
    pub(crate) segments: Vec<Layout>,
    pub(crate) ports: Vec<Port>,
    pub(crate) twins: Vec<Vec<PortId>>,
    /// By node. A revoked one has none.
    ports_of: Vec<Vec<PortId>>,
    /// The sizes at which some segment or node stops taking a bundle, in order.
    pub(crate) size_limits: Vec<u32>,
    pub(crate) has_windows: bool,
    /// The time that a byte needs on all links that are always open, and so more than on any path of them.
    pub(crate) links_s_per_byte: f64,
    pub(crate) fragile_ports: usize,
    /// The nodes that have fiber, in the order of a sightline, and by node the place of each in that.
    pub(crate) fiber_ends: Vec<NodeId>,
    pub(crate) fiber_places: Vec<usize>,
    pub(crate) lands: Lands,
    /// `None` for a region with no treaty.
    pub(crate) chart: Option<Chart>,
    /// By node.
    is_guest: Vec<bool>,
    /// The guests' full names, in order, and their places.
    guests: Vec<(NodeId, NodeId)>,
}

impl CarrierId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl PortId {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

impl Hop {
    pub(crate) fn reversed(self) -> Self {
        Self { from: self.to, to: self.from }
    }
}

impl Layout {
    pub fn is_metered(&self) -> bool {
        matches!(self.spec.capacity, Capacity::Metered { .. })
    }

    /// Whether it can run out of room.
    pub fn has_budget(&self) -> bool {
        self.is_metered() || self.window().is_some()
    }

    pub fn is_fragile(&self) -> bool {
        matches!(self.spec.capacity, Capacity::Unmetered { is_fragile: true, .. })
    }

    /// How long a hop must have been down before it counts as gone. A restart takes less. A call that seems to have
    /// been missed may only be at another time than the clock says.
    pub fn grace(&self) -> Duration {
        GRACE + self.window().map_or(Duration::ZERO, |window| window.every)
    }

    pub fn window(&self) -> Option<Window> {
        match self.spec.capacity {
            Capacity::Unmetered { window, .. } => window,
            Capacity::Metered { .. } => None,
        }
    }
}

impl Graph {
    /// `carriers` has each carrier's segments.
    pub fn new(plan: Arc<Plan>, carriers: Vec<Vec<Segment>>) -> Self {
        let mut guests = Vec::from_iter(plan.region.guests().iter().map(|guest| (guest.name, guest.node)));
        guests.retain(|&(_, node)| plan.peer_key(node).is_some());
        guests.sort_unstable();
        let mut graph = Self {
            chart: Chart::new(&plan),
            is_guest: plan.region.node_ids().map(|node| plan.region.is_guest(node)).collect(),
            guests,
            ports_of: vec![Vec::new(); plan.region.nodes.len()],
            plan,
            segments: Vec::new(),
            ports: Vec::new(),
            twins: Vec::new(),
            size_limits: Vec::new(),
            has_windows: false,
            links_s_per_byte: 0.0,
            fragile_ports: 0,
            fiber_ends: Vec::new(),
            fiber_places: Vec::new(),
            lands: Lands::default(),
        };
        for (carrier, segments) in (0..).map(CarrierId).zip(carriers) {
            (0..=u16::MAX).map(SegmentId).zip(segments).for_each(|(id, spec)| graph.add(carrier, id, spec));
        }
        let stores = Vec::from_iter(graph.plan.region.node_ids().map(|node| graph.largest_to_relay(node)));
        graph.size_limits.extend(stores);
        graph.size_limits.sort_unstable();
        graph.size_limits.dedup();
        graph.find_twins();
        graph.rank_for_emergencies();
        graph.find_funnels();
        graph.lands = Lands::new(&graph);
        graph.find_fiber_ends();
        graph
    }

    /// The most sealed bytes that a node could take in passing, were its store empty. No limit is known for one that the plan lacks.
    pub fn largest_to_relay(&self, node: NodeId) -> u32 {
        let Some(node) = self.plan.region.nodes.get(node.index()) else { return u32::MAX };
        let bytes = node.storage_bytes / 100 * RELAYED_PERCENT;
        if bytes < Kind::Bulk.largest_sealed_bytes() as u64 { bytes as u32 } else { u32::MAX }
    }

    fn add(&mut self, carrier: CarrierId, id: SegmentId, spec: Segment) {
        let (first, others) = (self.ports.len() as u32, spec.members.len().saturating_sub(1));
        let reached = |member: usize| spec.hearers.as_ref().map_or(others, |hearers| hearers[member].len());
        for (member, &node) in spec.members.iter().enumerate() {
            if self.plan.peer_key(node).is_some() {
                self.ports_of[node.index()].push(PortId(self.ports.len() as u32));
            }
            let (segment, reaches_all) = (self.segments.len(), reached(member) == others);
            self.ports.push(Port { node, segment, twins: 0, rank: 0, urgent_rank: 0, reaches_all });
        }
        let has_hub = self.ports[first as usize..].iter().any(|port| port.reaches_all);
        let pairs: usize = (0..spec.members.len()).map(reached).sum();
        let overlap = pairs as f64 / (others * spec.members.len()).max(1) as f64;
        self.size_limits.push(spec.largest_sealed_bytes);
        let (border_pairs, crowds) = backbone::choose(&self.plan, &spec);
        let layout = Layout {
            spec,
            carrier,
            id,
            ports: first..self.ports.len() as u32,
            overlap,
            border_pairs,
            crowds,
            has_hub,
            onward: Vec::new(),
            is_funnel: false,
        };
        self.has_windows |= layout.window().is_some();
        self.links_s_per_byte += if layout.has_budget() { 0.0 } else { layout.spec.bytes_per_s.recip() };
        self.fragile_ports += if layout.is_fragile() { layout.ports.len() } else { 0 };
        self.segments.push(layout);
    }

    /// Those of an island stay together, which makes for few runs. Lone relays come last, as a sightline may be cut short.
    fn find_fiber_ends(&mut self) {
        let has_fiber =
            |&node: &NodeId| self.ports_of(node).iter().any(|&port| self.layout(port).is_fragile());
        let mut ends = Vec::from_iter(self.plan.region.node_ids().filter(has_fiber));
        ends.sort_by_key(|&node| (!self.lands.is_settled(node), self.plan.island_of(node)));
        self.fiber_places = vec![usize::MAX; self.ports_of.len()];
        ends.iter().enumerate().for_each(|(place, node)| self.fiber_places[node.index()] = place);
        self.fiber_ends = ends;
    }

    /// Where a node can use only one segment at a time, each set of twins starts from a node that others don't.
    fn rank_for_emergencies(&mut self) {
        let mut first_on = vec![0; self.ports_of.len()];
        let mut sets = Vec::from_iter(&self.twins);
        sets.sort_by_key(|set| set.len());
        for set in sets {
            let node = |place: usize| self.ports[set[place].index()].node.index();
            let is_exclusive = self.segments[self.ports[set[0].index()].segment].spec.turns.is_exclusive;
            let first = (0..set.len()).min_by_key(|&place| first_on[node(place)]).filter(|_| is_exclusive);
            first.into_iter().for_each(|place| first_on[node(place)] += 1);
            for (rank, port) in set.iter().cycle().skip(first.unwrap_or(0)).take(set.len()).enumerate() {
                self.ports[port.index()].urgent_rank = rank.try_into().unwrap_or(u8::MAX);
            }
        }
    }

    /// Whether its node has no island, and can use only one of its segments at a time.
    pub(crate) fn is_exclusive_bridge(&self, port: PortId) -> bool {
        let island = self.plan.island_of(self.port(port).node);
        self.segment(port).turns.is_exclusive && self.plan.islands()[island.index()].len() == 1
    }

    fn find_funnels(&mut self) {
        let links =
            self.plan.region.links.iter().filter(|it| it.medium == Medium::Satellite && it.window.is_none());
        let gates = self.chart.iter().flat_map(|chart| {
            chart.gates.iter().filter(|gate| !gate.is_outlying && chart.is_funnel(gate.district))
        });
        let guests = gates.flat_map(|gate| gate.guests.iter().copied());
        let islands = BTreeSet::from_iter(
            links.flat_map(|it| [it.a, it.b]).chain(guests).map(|end| self.plan.island_of(end)),
        );
        for layout in &mut self.segments {
            layout.is_funnel =
                layout.spec.members.iter().any(|&it| islands.contains(&self.plan.island_of(it)));
        }
    }

    fn find_twins(&mut self) {
        let mut sets = BTreeMap::<_, Vec<PortId>>::new();
        for (id, port) in (0..).map(PortId).zip(&self.ports) {
            let segments: Vec<_> =
                self.ports_of(port.node).iter().map(|&own| self.port(own).segment).collect();
            let island = self.plan.island_of(port.node);
            let leads_to = match segments.len() {
                count if count <= 1 || !self.is_metered(id) || self.is_guest(port.node) => {
                    (None, vec![], Some(id))
                }
                _ if self.plan.islands()[island.index()].len() > 1 => (Some(island), vec![], None),
                _ => (None, segments, None),
            };
            sets.entry((port.segment, leads_to)).or_default().push(id);
        }
        self.twins = sets.into_values().collect();
        for (twins, members) in self.twins.iter().enumerate() {
            let Port { node, segment, .. } = self.ports[members[0].index()];
            self.segments[segment].onward.extend((self.ports_of[node.index()].len() > 1).then_some(twins));
            for (rank, id) in members.iter().enumerate() {
                let port = &mut self.ports[id.index()];
                (port.twins, port.rank) = (twins, rank.try_into().unwrap_or(u8::MAX));
            }
        }
    }

    /// Whether it is a neighbour's node, at which every way ends.
    pub fn is_guest(&self, node: NodeId) -> bool {
        self.is_guest.get(node.index()) == Some(&true)
    }

    pub(crate) fn guest_named(&self, name: NodeId) -> Option<NodeId> {
        self.guests.binary_search_by_key(&name, |guest| guest.0).ok().map(|place| self.guests[place].1)
    }

    pub(crate) fn crosses_border(&self, hop: Hop) -> bool {
        self.is_guest(self.port(hop.to).node)
    }

    pub fn has_windows(&self) -> bool {
        self.has_windows
    }

    pub fn plan(&self) -> &Arc<Plan> {
        &self.plan
    }

    pub(crate) fn port(&self, id: PortId) -> &Port {
        &self.ports[id.index()]
    }

    pub(crate) fn layout(&self, port: PortId) -> &Layout {
        &self.segments[self.port(port).segment]
    }

    pub(crate) fn twins_of(&self, port: PortId) -> &[PortId] {
        &self.twins[self.port(port).twins]
    }

    pub fn ports_of(&self, node: NodeId) -> &[PortId] {
        self.ports_of.get(node.index()).map_or(&[], Vec::as_slice)
    }

    /// Whether mail may pass through a port's node: it has another port, or is needed between members that don't hear each other.
    pub(crate) fn leads_on(&self, port: PortId) -> bool {
        self.ports_of(self.port(port).node).len() > 1
            || self.port(port).reaches_all && self.segment(port).hearers.is_some()
            || !self.layout(port).has_hub
    }

    pub fn segment(&self, port: PortId) -> &Segment {
        &self.layout(port).spec
    }

    pub fn is_metered(&self, port: PortId) -> bool {
        self.layout(port).is_metered()
    }

    /// Whether a hop is by air, to a node that has no island and so no mirror.
    pub(crate) fn leads_to_lone_node(&self, hop: Hop) -> bool {
        let island = self.plan.island_of(self.port(hop.to).node);
        self.is_metered(hop.from) && self.plan.islands()[island.index()].len() == 1
    }

    /// The carrier of a port's segment, and the carrier's number for it.
    pub fn owner(&self, port: PortId) -> (CarrierId, SegmentId) {
        let layout = self.layout(port);
        (layout.carrier, layout.id)
    }

    pub fn contact(&self, hop: Hop) -> Contact {
        Contact { segment: self.layout(hop.from).id, peer: self.port(hop.to).node }
    }

    pub fn port_on(&self, node: NodeId, carrier: CarrierId, segment: SegmentId) -> Option<PortId> {
        self.ports_of(node).iter().copied().find(|&port| self.owner(port) == (carrier, segment))
    }

    pub fn hop(&self, node: NodeId, carrier: CarrierId, contact: Contact) -> Option<Hop> {
        let from = self.port_on(node, carrier, contact.segment)?;
        Some(Hop { from, to: self.port_in(contact.peer, self.port(from).segment)? })
    }

    pub(crate) fn port_in(&self, node: NodeId, segment: usize) -> Option<PortId> {
        self.ports_of(node).iter().copied().find(|&port| self.port(port).segment == segment)
    }

    /// The hops from one node to another, in the order of their segments.
    pub(crate) fn hops_between(&self, a: NodeId, b: NodeId) -> impl Iterator<Item = Hop> {
        let hop = move |&from: &PortId| Some(Hop { from, to: self.port_in(b, self.port(from).segment)? });
        self.ports_of(a).iter().filter_map(hop)
    }

    /// The nodes to which a port hands whatever every island should get.
    pub fn partners(&self, port: PortId) -> impl Iterator<Item = NodeId> {
        let Layout { spec, ports, border_pairs, .. } = self.layout(port);
        let me = (port.0 - ports.start) as u16;
        let others =
            border_pairs.iter().filter_map(move |&(a, b)| (a == me).then_some(b).or((b == me).then_some(a)));
        others.map(|member| spec.members[usize::from(member)])
    }

    /// The ports that this one can send to.
    pub fn neighbours(&self, from: PortId) -> impl Iterator<Item = PortId> {
        let Layout { spec, ports, .. } = self.layout(from);
        let hearers = spec.hearers.as_ref().map(|hearers| &hearers[(from.0 - ports.start) as usize]);
        let all = if hearers.is_some() { 0..0 } else { ports.clone() };
        let some = hearers.into_iter().flatten().map(|&member| ports.start + u32::from(member));
        all.chain(some).map(PortId).filter(move |&to| to != from)
    }
}
