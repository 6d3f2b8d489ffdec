//! One shortest-path search, which gives the first hop toward every node.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use harbor_region::{ChannelId, NodeId};

use super::Routes;
use crate::atlas::uplink;
use crate::wire::frame::{Member, Room};
use crate::wire::status::{Port, Span};

/// A silent modem is used only when nothing else leads there. So mail for a node that is down
/// gathers next to it, where its return is noticed first.
const SILENT_COST: u64 = 1 << 36;
/// A neighbour's fiber may not lead to the target, but is a better hope than a silent modem.
const REPORTED_FIBER_COST: u64 = 1 << 32;
/// Where this node's own Wi-Fi has failed, a sibling's is a hope only for what no radio reaches.
const BROKEN_ISLAND_COST: u64 = 1 << 44;
/// Fiber that can't be seen from here is a hope only for what no radio reaches at all.
const UNSEEN_FIBER_COST: u64 = 1 << 48;
/// Dearer than any preference among twins, so a bundle goes by the twin whose job it is.
const FIBER_COST: u64 = 256;
/// For each place in the order among twins. It is two, so that a node's own modem can break a tie with one.
const TWIN_COST: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// From this node, counting on the fiber.
    Seeking,
    /// From this node, with the fiber taken as cut.
    Overland,
    /// As `Overland`, from any node that an IP path reaches.
    Reach,
    /// One hop from this node.
    Neighbours,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// The node that first puts it on the air, and with which of its modems.
    pub exit: Port,
    pub to: Member,
    pub hops: u8,
    /// The longest backlog on the way.
    pub backlog: Span,
    /// The first hop has stopped answering.
    pub is_blocked: bool,
    pub needs_fiber: bool,
    /// A later hop has long been silent, so an ordinary bundle would only have to come back from there.
    pub is_hopeless: bool,
}

struct Search<'a> {
    routes: &'a Routes,
    scope: Scope,
    is_urgent: bool,
    costs: Vec<u64>,
    steps: Vec<Option<Step>>,
    open: BinaryHeap<Reverse<(u64, NodeId)>>,
    /// The least cost at which each channel that all members hear has been entered.
    entered: Vec<u64>,
    is_island_done: Vec<bool>,
    is_grid_done: Vec<bool>,
    /// By channel: its pressing backlog, and that as a cost.
    prices: Vec<(Span, u64)>,
}

pub fn tree(routes: &Routes, scope: Scope, is_urgent: bool) -> Vec<Option<Step>> {
    let (region, nodes) = (&routes.plan.region, routes.plan.region.nodes.len());
    let channels = (0..region.channels.len() as u16).map(ChannelId);
    let price = |channel| routes.backlogs.price(channel, routes.atlas.layout(channel).hop_cost);
    let mut search = Search {
        routes,
        scope,
        is_urgent,
        costs: vec![u64::MAX; nodes],
        steps: vec![None; nodes],
        open: BinaryHeap::new(),
        entered: vec![u64::MAX; region.channels.len()],
        is_island_done: vec![false; nodes],
        is_grid_done: vec![false; nodes],
        prices: channels.map(|channel| if is_urgent { (Span(0), 0) } else { price(channel) }).collect(),
    };
    let is_source = |&node: &NodeId| node == routes.me || scope == Scope::Reach && routes.reaches(node);
    let sources: Vec<_> = region.node_ids().filter(is_source).collect();
    sources.iter().for_each(|source| search.costs[source.index()] = 0);
    sources.into_iter().for_each(|source| search.transmit(source, 0, None));
    if scope == Scope::Neighbours {
        return search.steps;
    }
    while let Some(Reverse((cost, node))) = search.open.pop() {
        if let Some(step) = search.steps[node.index()].filter(|_| cost == search.costs[node.index()]) {
            search.follow_links(node, cost, step);
            search.transmit(node, cost, Some(step));
        }
    }
    if scope == Scope::Overland && !routes.atlas.is_wired(routes.me) {
        search.hand_to_fiber();
    }
    search.steps
}

impl Search<'_> {
    fn relax(&mut self, node: NodeId, cost: u64, step: Step) {
        if cost < self.costs[node.index()] {
            (self.costs[node.index()], self.steps[node.index()]) = (cost, Some(step));
            if !self.routes.atlas.is_dead_end(node) {
                self.open.push(Reverse((cost, node)));
            }
        }
    }

    fn transmit(&mut self, node: NodeId, cost: u64, so_far: Option<Step>) {
        let Routes { plan, atlas, outages, .. } = self.routes;
        for (modem, &(channel, from)) in (0..).zip(atlas.modems(node)) {
            let (layout, exit) = (atlas.layout(channel), Port { node, modem });
            let (backlog, price) = self.prices[channel.index()];
            let silence =
                |port| outages.probes(port).map_or(0, |probes| SILENT_COST + u64::from(probes) * FIBER_COST);
            let heeds_outages = !self.is_urgent;
            let is_long_silent =
                |port| heeds_outages && (outages.is_lasting(exit) || outages.is_lasting(port));
            let start = if so_far.is_none() { self.exit_cost(exit, channel, from) } else { 0 };
            let cost = cost + start + silence(exit) + layout.hop_cost + price;
            if layout.is_mesh() && cost >= self.entered[channel.index()] {
                continue;
            }
            self.entered[channel.index()] = cost;
            for to in (0..layout.roles.len() as u8).filter(|&to| layout.hears(from, to)) {
                let port = atlas.port(plan, channel, to);
                if plan.key(port.node).is_none() {
                    continue;
                }
                let cost = cost + silence(port);
                if let Some(step) = so_far {
                    let step = Step {
                        hops: step.hops.saturating_add(1),
                        backlog: step.backlog.max(backlog),
                        is_hopeless: step.is_hopeless || cost >= SILENT_COST && is_long_silent(port),
                        ..step
                    };
                    self.relax(port.node, cost, step);
                } else {
                    let step = Step {
                        exit,
                        to,
                        hops: 1,
                        backlog,
                        is_blocked: cost >= SILENT_COST,
                        needs_fiber: false,
                        is_hopeless: false,
                    };
                    let preference =
                        if self.scope == Scope::Reach { 0 } else { self.neighbour_cost(modem, channel, to) };
                    self.relax(port.node, cost + preference, step);
                }
            }
        }
    }

    fn follow_links(&mut self, node: NodeId, cost: u64, step: Step) {
        let routes @ Routes { plan, atlas, outages, me, .. } = self.routes;
        let island = plan.island_of(node);
        if island == plan.island_of(*me) && routes.reaches(node) {
            // Its links lead nowhere that this node's don't.
            return;
        }
        if !self.is_island_done[island.index()] {
            self.is_island_done[island.index()] = true;
            for &other in &plan.islands()[island.index()] {
                let is_doubtful = island == plan.island_of(*me) && !atlas.modems(other).is_empty();
                self.relax(other, cost + if is_doubtful { BROKEN_ISLAND_COST } else { 1 }, step);
            }
        }
        let (grid, members) = atlas.grid(node);
        // What this node says of its island's fiber holds only for the part that it reaches.
        let has_fiber = |node| {
            plan.island_of(node) == plan.island_of(*me) && !routes.reaches(node)
                || outages.probes(uplink(plan, node)).is_none()
        };
        if members.len() > 1 && !self.is_grid_done[grid] && has_fiber(node) {
            self.is_grid_done[grid] = true;
            let cost = cost
                + match self.scope {
                    Scope::Seeking => FIBER_COST,
                    _ if routes.neighbours.is_wide(island) => REPORTED_FIBER_COST,
                    _ => UNSEEN_FIBER_COST,
                };
            for &other in members.iter().filter(|&&other| has_fiber(other)) {
                self.relax(other, cost, Step { needs_fiber: true, ..step });
            }
        }
    }

    /// Chooses among the gateways that could put a bundle on the same channel.
    fn exit_cost(&self, exit: Port, channel: ChannelId, member: Member) -> u64 {
        let Routes { atlas, neighbours, me, .. } = self.routes;
        let (layout, is_me) = (atlas.layout(channel), exit.node == *me);
        let shared = atlas.modems(*me).iter().position(|&(on, _)| on == channel);
        let heard = shared.map_or(Room::Open, |modem| neighbours.get(modem, member).room);
        let room = if is_me { self.routes.room } else { heard };
        let order = match (self.is_urgent, is_me) {
            (true, _) => layout.role(member).sends_urgent.into(),
            (false, true) => 0,
            // All choose alike, so that mail for one radio node gathers into full batches.
            (false, false) => 1 + u64::from(layout.role(member).takes_ordinary),
        };
        // Of two equally short ways, a node takes the one on which its modem can still send.
        let is_drained =
            is_me && self.scope != Scope::Reach && self.routes.is_drained[usize::from(exit.modem)];
        let room = if is_drained { room.max(Room::Crowded) } else { room };
        order * TWIN_COST + u64::from(!is_me) + self.room_cost(room, layout.hop_cost)
    }

    /// Chooses among the neighbours that are equally far along.
    fn neighbour_cost(&self, modem: u8, channel: ChannelId, member: Member) -> u64 {
        let Routes { plan, atlas, neighbours, .. } = self.routes;
        let (layout, neighbour) = (atlas.layout(channel), neighbours.get(modem.into(), member));
        let role = layout.role(member);
        let order = if self.is_urgent { role.takes_urgent } else { role.takes_ordinary };
        // A tired gateway still takes anything, as its Wi-Fi is free.
        let is_wired = atlas.is_wired(atlas.port(plan, channel, member).node);
        let room = if is_wired && neighbour.room == Room::Tired { Room::Open } else { neighbour.room };
        let is_shunned = neighbour.is_doubted() || neighbour.is_refusing(self.is_urgent);
        let kept = if role.is_kept && !self.is_urgent { FIBER_COST / 2 } else { 0 };
        u64::from(order) * TWIN_COST
            + kept
            + self.room_cost(room, layout.hop_cost)
            + u64::from(is_shunned) * layout.hop_cost / 3
    }

    fn room_cost(&self, room: Room, hop_cost: u64) -> u64 {
        match room {
            Room::Spent => hop_cost / 4,
            Room::Crowded if !self.is_urgent => hop_cost / 6,
            Room::Tired if self.is_urgent => 0,
            Room::Crowded | Room::Tired => FIBER_COST / 4,
            Room::Open => 0,
        }
    }

    /// A gateway on the way that says it has fiber takes over. It is no farther from the target
    /// than this node, so the bundle can't go round even if that fiber leads nowhere useful.
    fn hand_to_fiber(&mut self) {
        let Routes { plan, atlas, neighbours, outages, me, .. } = self.routes;
        for (modem, &(channel, from)) in (0..).zip(atlas.modems(*me)) {
            let layout = atlas.layout(channel);
            let has_fiber = |&member: &Member| {
                let port = atlas.port(plan, channel, member);
                neighbours.is_wide(plan.island_of(port.node)) && outages.probes(port).is_none()
            };
            let members = (0..layout.roles.len() as u8).filter(|&to| layout.hears(from, to));
            let mut gateways: Vec<_> = members.filter(has_fiber).collect();
            gateways.sort_by_key(|&member| self.neighbour_cost(modem, channel, member));
            for step in self.steps.iter_mut().flatten() {
                if step.exit.modem == modem && step.hops > 1 && !step.is_blocked {
                    let is_no_farther =
                        |&&gateway: &&Member| gateway == step.to || layout.hears(gateway, step.to);
                    step.to = *gateways.iter().find(is_no_farther).unwrap_or(&step.to);
                }
            }
        }
    }
}
