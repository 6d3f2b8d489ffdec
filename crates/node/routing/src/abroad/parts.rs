//! The parts of this county that no route reaches, and that a neighbour may.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Trail};
use harbor_region::{Bond, NodeId};

use super::chart::{Chart, NO_WAY};
use crate::{Hop, Router};

/// Any of them may be what has failed, and each costs a spare.
const MOST_DOORS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Reached,
    /// No border leads there either.
    Enclosed,
    /// Radios or lasting links should lead there, so it is likely to be what has failed.
    Silent,
    Beyond,
}

/// As of one of the router's epochs.
pub(crate) struct Parts {
    epoch: u64,
    districts: Vec<Part>,
    doors: BTreeMap<NodeId, Vec<NodeId>>,
}

fn parts(chart: &Chart, reached: impl Iterator<Item = NodeId>) -> Vec<Part> {
    let own = chart.own_districts();
    let mut parts = vec![Part::Enclosed; own];
    reached.filter_map(|node| chart.district_of(node)).for_each(|district| parts[district] = Part::Reached);
    let mut open = Vec::from_iter((0..own).filter(|&it| chart.ties(it).iter().any(|&(to, _)| to >= own)));
    while let Some(district) = open.pop() {
        if parts[district] == Part::Enclosed {
            let ties = || chart.ties(district).iter().filter(|&&(to, _)| to < own);
            let is_silent = ties().any(|&(to, by)| by != Bond::Fiber && parts[to] == Part::Reached);
            parts[district] = if is_silent { Part::Silent } else { Part::Beyond };
            open.extend(ties().map(|&(to, _)| to));
        }
    }
    parts
}

impl Router {
    /// If the whole district of one of this county's nodes is cut off, the full name of a node that a neighbour may reach
    /// in its place: that one, or an heir of the home.
    pub fn way_round(&mut self, now: Instant, target: NodeId, home: NodeId) -> Option<NodeId> {
        matches!(self.part(now, target)?, Part::Silent | Part::Beyond).then_some(())?;
        let graph = self.graph().clone();
        let mut nodes = [target].into_iter().chain(graph.plan.heirs(home).iter().copied());
        let node = nodes.find(|&node| self.part(now, node) == Some(Part::Beyond)).unwrap_or(target);
        Some(node.in_county(graph.chart.as_ref()?.code)).filter(|&node| self.has_route(now, node))
    }

    /// The full name of such a node itself, unless it has probably failed and looking for it would take the air.
    pub fn name_in_other_part(&mut self, now: Instant, node: NodeId) -> Option<NodeId> {
        let name = node.in_county(self.graph().chart.as_ref()?.code);
        if self.has_route(now, node) {
            return None;
        }
        match self.part(now, node)? {
            Part::Beyond => self.has_route(now, name),
            Part::Silent => self.outlook(now, name) == Outlook::Fast,
            Part::Reached | Part::Enclosed => false,
        }
        .then_some(name)
    }

    /// For a node with no route, in a district that may itself be cut in two: the full names of the nearest nodes at
    /// borders that may be in its part. One that a radio of this part should hear has probably failed, and joins nothing.
    pub fn doors_to(&mut self, now: Instant, node: NodeId) -> Vec<NodeId> {
        let Some(part) = self.part(now, node).filter(|_| !self.has_route(now, node)) else {
            return Vec::new();
        };
        if let Some(doors) = self.parts.as_ref().and_then(|parts| parts.doors.get(&node)) {
            return doors.clone();
        }
        let graph = self.graph().clone();
        let (mut seen, mut open, mut doors) = (BTreeSet::from([node]), VecDeque::from([node]), Vec::new());
        while let Some(here) = open.pop_front().filter(|_| doors.len() < MOST_DOORS) {
            let ports = graph.ports_of(here).iter().flat_map(|&port| graph.neighbours(port));
            let peers = ports.map(|port| (graph.port(port).node, graph.is_metered(port)));
            let (guests, own): (Vec<_>, Vec<_>) =
                peers.filter(|it| !graph.ports_of(it.0).is_empty()).partition(|it| graph.is_guest(it.0));
            if own.iter().any(|&(peer, is_by_air)| is_by_air && self.has_route(now, peer)) {
                continue;
            }
            let name =
                graph.plan.region.code().filter(|_| !guests.is_empty()).map(|code| here.in_county(code));
            // The chart itself leads to a whole district's own borders. Any other may seem further off than ours.
            let district = |node| graph.chart.as_ref().map(|chart| chart.district_of(node));
            let is_hidden = part != Part::Beyond || district(here) != district(node);
            doors.extend(name.filter(|&name| is_hidden && self.has_route(now, name)));
            open.extend(
                own.into_iter().map(|it| it.0).filter(|&it| seen.insert(it) && !self.has_route(now, it)),
            );
        }
        self.parts.iter_mut().for_each(|parts| _ = parts.doors.insert(node, doors.clone()));
        doors
    }

    /// The full names of all this county's nodes at borders that have no route, and that a neighbour may reach.
    pub fn all_doors(&mut self, now: Instant) -> Vec<NodeId> {
        let Some(code) = self.graph().plan.region.code() else { return Vec::new() };
        let mut nodes = self.border_nodes();
        nodes.retain(|&node| !self.has_route(now, node) && self.has_route(now, node.in_county(code)));
        nodes.into_iter().map(|node| node.in_county(code)).collect()
    }

    /// This county's nodes that have a hop to a guest, in order.
    pub fn border_nodes(&self) -> Vec<NodeId> {
        let graph = self.graph();
        let ports = graph.plan.region.guests().iter().flat_map(|guest| graph.ports_of(guest.node));
        let nodes = ports.flat_map(|&port| graph.neighbours(port)).map(|port| graph.port(port).node);
        BTreeSet::from_iter(nodes.filter(|&node| !graph.is_guest(node))).into_iter().collect()
    }

    /// For a node abroad that has no route: the full names of this county's nodes that have none either, and whose
    /// borders lead there. The nearest come first.
    pub fn doors_towards(&mut self, now: Instant, target: NodeId) -> Vec<NodeId> {
        let nodes = self.border_nodes_towards(target);
        nodes.into_iter().filter_map(|node| self.name_as_door(now, node)).take(MOST_DOORS).collect()
    }

    /// This county's nodes whose borders lead to a node abroad, by the chart alone. The nearest come first.
    pub fn border_nodes_towards(&mut self, target: NodeId) -> Vec<NodeId> {
        let (hops, mut seen) = (self.border_hops_towards(target), BTreeSet::new());
        hops.into_iter()
            .map(|hop| self.graph().port(hop.from).node)
            .filter(|&node| seen.insert(node))
            .collect()
    }

    /// Whether IP reaches such a node, and goes on across its border.
    pub fn has_link_towards(&mut self, target: NodeId) -> bool {
        self.border_hops_towards(target).into_iter().any(|hop| {
            !self.graph().is_metered(hop.from)
                && self.topology.links.is_live(hop)
                && self.reaches(self.graph().port(hop.from).node)
        })
    }

    fn border_hops_towards(&mut self, target: NodeId) -> Vec<Hop> {
        let graph = self.graph().clone();
        let Some((chart, district)) = graph.chart.as_ref().and_then(|it| Some((it, it.district_of(target)?)))
        else {
            return Vec::new();
        };
        let trail = Trail { dead_ends: [Some(chart.code), None, None], ..Trail::NONE };
        let distances = self.trees.bearings().of(chart, district, trail).from_gates.iter();
        let mut gates = Vec::from_iter(distances.map(|it| it.from_gateways).zip(&chart.gates));
        gates.sort_by_key(|&(distance, _)| distance);
        let guests = gates.iter().filter(|it| it.0 != NO_WAY).flat_map(|(_, gate)| &gate.guests);
        let ports = guests.flat_map(|&guest| graph.ports_of(guest));
        let hops = ports.flat_map(|&to| graph.neighbours(to).map(move |from| Hop { from, to }));
        hops.filter(|hop| graph.plan.key(graph.port(hop.from).node).is_some()).collect()
    }

    /// The full name of one of this county's nodes, if it may stand in another part that a neighbour leads to.
    pub fn name_as_door(&mut self, now: Instant, node: NodeId) -> Option<NodeId> {
        let name = node.in_county(self.graph().chart.as_ref()?.code);
        self.name_in_other_part(now, node)
            .or_else(|| self.doors_to(now, node).contains(&name).then_some(name))
    }

    fn part(&mut self, now: Instant, node: NodeId) -> Option<Part> {
        let graph = self.graph().clone();
        let chart = graph.chart.as_ref().filter(|_| graph.plan.key(node).is_some())?;
        self.absorb(now);
        if self.parts.as_ref().is_none_or(|parts| parts.epoch != self.epoch()) {
            let own = graph.plan.region.node_ids().filter(|&node| !graph.is_guest(node));
            let districts = parts(chart, own.filter(|&node| self.has_route(now, node)));
            self.parts = Some(Parts { epoch: self.epoch(), districts, doors: BTreeMap::new() });
        }
        self.parts.as_ref()?.districts.get(chart.district_of(node)?).copied()
    }
}
