//! What the network can do now. Any node asked about may be one that this node's plan lacks.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane, Trail};
use harbor_carrier::Due;
use harbor_carrier::{Capacity, Queue};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::loads::Tier;
use crate::search::Terms;
use crate::topology::Topology;
use crate::{Hop, Journey, Loss, PortId, Router, Step};

const TYPICAL_TEXT_BYTES: u32 = 100;
/// A queue with fewer bundles than this leaves at once.
const FLOWING_BUNDLES: u32 = 32;
/// With more texts than this waiting for a link, their receipts come later than an app expects by IP.
const CLOGGED_S: f64 = 20.0;

/// Why a bundle can't leave. The numbers are on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    NoWay = 1,
    Refusal = 2,
    Duty = 3,
    Window = 4,
    Silence = 5,
    /// It has no way, but a copy is being carried by hand.
    Stick = 6,
    Truck = 7,
}

/// For questions that are about no bundle in particular.
fn text_for(target: NodeId) -> Journey {
    Journey { target, lane: Lane::Text, sealed_bytes: TYPICAL_TEXT_BYTES }
}

impl Router {
    /// What a bundle that is late at this first hop is likeliest to be waiting for.
    pub fn hindrance(&self, hop: Hop) -> Hindrance {
        let Topology { graph, links, loads, .. } = &self.topology;
        match graph.layout(hop.from).window() {
            Some(_) if !links.is_live(hop) => Hindrance::Window,
            _ if loads.load(hop.from).is_spent() => Hindrance::Duty,
            _ => Hindrance::Silence,
        }
    }

    /// Whether this port has only its reserve for emergencies left.
    pub fn is_low_on_duty(&self, port: PortId) -> bool {
        self.topology.loads.load(port).is_low()
    }

    /// Whether this node has found a metered hop to be down, or others its far end.
    pub fn is_down(&self, hop: Hop) -> bool {
        let links = &self.topology.links;
        links.state(hop) == Some(crate::links::State::Down)
            || self.is_out(hop) && !links.is_vouched(hop.reversed())
    }

    /// Whether some member of this port's segment hears all the others.
    pub fn has_hub(&self, port: PortId) -> bool {
        self.graph().layout(port).has_hub
    }

    /// The first metered segment of the cheapest way, and the port that sends on it. Links may lead there.
    pub fn first_air(&mut self, now: Instant, journey: Journey) -> Option<(usize, PortId)> {
        self.absorb(now);
        let (graph, tree) =
            (&self.topology.graph, self.trees.get(now, &self.topology, journey, Terms::Priced));
        let hop = tree.way(graph, journey.target).filter(|hop| graph.is_metered(hop.from)).last()?;
        Some((graph.port(hop.from).segment, hop.from))
    }

    /// Whether this node has several links with windows.
    pub fn may_be_ferry(&self) -> bool {
        let Topology { graph, me, .. } = &self.topology;
        graph.ports_of(*me).iter().filter_map(|&port| graph.layout(port).window()).nth(1).is_some()
    }

    /// Whether a way begins with a link whose window is closed.
    pub fn awaits_window(&self, step: Step) -> bool {
        self.hindrance(step.hop) == Hindrance::Window
    }

    /// If some way waits for no window, even over fiber that is in doubt, the node at which it first leaves the air or ends.
    /// That node knows better than this one whether it leads on.
    pub fn way_round_windows(&mut self, now: Instant, journey: Journey) -> Option<NodeId> {
        self.absorb(now);
        let graph = &self.topology.graph;
        let tree = self.trees.get(now, &self.topology, journey, Terms::Windowless);
        tree.step(journey.target).filter(|step| !step.is_blocked)?;
        let way = Vec::from_iter(tree.way(graph, journey.target));
        let from_air = way.into_iter().rev().skip_while(|hop| !graph.is_metered(hop.from));
        from_air.take_while(|hop| graph.is_metered(hop.from)).last().map(|hop| graph.port(hop.to).node)
    }

    /// Whether a path of unmetered links is up. A node reaches itself.
    pub fn reaches(&self, node: NodeId) -> bool {
        self.reach().get(node.index()) == Some(&true)
    }

    /// The reached nodes at the far ends of foreign links. What lies behind them doesn't count as reached.
    pub fn foreign_ends(&self) -> Vec<NodeId> {
        let (graph, links) = (&self.topology.graph, &self.topology.links);
        let foreign = links.hops().filter(|&hop| links.state(hop) == Some(crate::links::State::Foreign));
        foreign
            .filter(|hop| self.reaches(graph.port(hop.from).node))
            .map(|hop| graph.port(hop.to).node)
            .collect()
    }

    /// Whether a path is up whose links have no window, and pass through no other make of bundle node.
    pub fn reaches_lastingly(&self, node: NodeId) -> bool {
        self.topology.lasting_reach().get(node.index()) == Some(&true)
    }

    /// Moves with each piece of news about a link that has no window, so also when a node on one has restarted.
    pub fn link_changes(&self) -> u64 {
        self.topology.link_changes
    }

    /// Moves whenever a node may have come into reach or left it, or its disk has failed or recovered.
    pub fn facts_learnt(&self) -> u64 {
        self.topology.facts_learnt
    }

    /// Whether a path of unmetered links is up, by node.
    pub fn reach(&self) -> &[bool] {
        self.topology.reach()
    }

    /// Whether fiber is down, and no link that is up leads off this node's island.
    pub fn is_cut_off(&self) -> bool {
        self.topology.links.has_fragile_down() && !self.topology.reaches_off_island()
    }

    /// False once every way has been down for a grace.
    pub fn has_route(&mut self, now: Instant, node: NodeId) -> bool {
        self.reaches(node) || {
            self.absorb(now);
            self.trees.has_way(now, &self.topology, text_for(node))
        }
    }

    /// Whether another node's disk is failing, so that it takes nothing but emergencies and their receipts.
    pub fn is_ailing(&self, node: NodeId) -> bool {
        self.topology.is_ailing(node)
    }

    /// Whether a failing disk, the node's own or one on every way there, keeps texts from it.
    pub fn is_barred(&mut self, now: Instant, node: NodeId) -> bool {
        if !self.topology.links.has_ailing() {
            return false;
        }
        self.absorb(now);
        self.is_ailing(node)
            || self.trees.get(now, &self.topology, text_for(node), Terms::Shortest).is_ailed(node)
    }

    /// Whether a node has a route, and would take a bundle. Only one that `needs_disk` must go round a failing one.
    pub fn takes(&mut self, now: Instant, node: NodeId, needs_disk: bool) -> bool {
        self.has_route(now, node) && !(needs_disk && self.is_ailing(node))
    }

    /// The home, or else its first heir that has a route.
    pub fn keeper(&mut self, now: Instant, home: NodeId) -> Option<NodeId> {
        self.keeper_for(now, home, false)
    }

    /// The home, or else its first heir that would take such a bundle.
    pub fn keeper_for(&mut self, now: Instant, home: NodeId, needs_disk: bool) -> Option<NodeId> {
        let graph = self.topology.graph.clone();
        graph.plan.first_heir(home, |node| self.takes(now, node, needs_disk))
    }

    /// The expected wait, with backlogs and duty. `None` if no route can carry a bundle of that size.
    pub fn estimate(
        &mut self,
        now: Instant,
        target: NodeId,
        lane: Lane,
        sealed_bytes: u32,
    ) -> Option<Duration> {
        let step = self.route(now, Journey { target, lane, sealed_bytes });
        step.map(|step| step.wait).or((target == self.topology.me).then_some(Duration::ZERO))
    }

    /// The same for a file, which may itself use up the duty that bulk gets, at one hop after another.
    pub fn estimate_file(&mut self, now: Instant, target: NodeId, sealed_bytes: u32) -> Option<Duration> {
        let wait = self.estimate(now, target, Lane::Bulk, sealed_bytes)?;
        let way = self.shortest_way(now, Journey { target, lane: Lane::Bulk, sealed_bytes });
        let (graph, loads) = (&self.topology.graph, &self.topology.loads);
        let stalls_s = way.iter().map(|hop| {
            let (segment, mut load) = (graph.segment(hop.from), loads.load(hop.from));
            let Capacity::Metered { duty: Some(duty) } = segment.capacity else { return 0.0 };
            load.all_s += segment.sending_s(Lane::Bulk, sealed_bytes.into());
            let starved_s = load.quote(segment, Tier::Rest, 0.0).wait_s;
            // A quote takes the duty for half a window old, but the file spends it now.
            if starved_s > 0.0 { starved_s + duty.window.as_secs_f64() / 2.0 } else { 0.0 }
        });
        Some(wait + Duration::from_secs_f64(stalls_s.sum()))
    }

    pub fn outlook(&mut self, now: Instant, target: NodeId) -> Outlook {
        if self.reaches(target) {
            return Outlook::Fast;
        }
        let exit = self.exit(now, text_for(target), Trail::NONE);
        if exit.is_some_and(|exit| exit.is_fast) {
            return Outlook::Fast;
        }
        let tree = self.trees.get(now, &self.topology, text_for(target), Terms::Priced);
        let step = exit.map(|exit| exit.step).or_else(|| tree.step(target)).filter(|step| !step.is_blocked);
        let is_last_mile = self.topology.reaches_off_island() || tree.has_fiber();
        step.map_or(Outlook::NoPath, |step| Outlook::Slow { wait: step.wait, is_last_mile })
    }

    /// The same for an app whose receipts are late. Behind a backlog on this node's link, handshakes would only lengthen it.
    pub fn outlook_behind_backlog(&mut self, now: Instant, target: NodeId) -> Outlook {
        let (outlook, graph) = (self.outlook(now, target), self.graph().clone());
        let texts =
            self.queued().filter(|(hop, queue)| queue.lane == Lane::Text && !graph.is_metered(hop.from));
        let waits = texts.map(|(hop, it)| (hop, graph.segment(hop.from).sending_s(it.lane, it.sealed_bytes)));
        let clogged =
            Vec::from_iter(waits.filter(|&(_, wait_s)| outlook == Outlook::Fast && wait_s > CLOGGED_S));
        let is_on_way =
            |&(hop, _): &(Hop, f64)| self.route(now, text_for(target)).is_some_and(|it| it.hop == hop);
        let slow = |(_, wait_s)| Outlook::Slow { wait: Duration::from_secs_f64(wait_s), is_last_mile: true };
        clogged.into_iter().find(is_on_way).map_or(outlook, slow)
    }

    /// Whether such a bundle would leave again at once, on a link that has next to nothing waiting.
    pub fn is_flowing(&mut self, now: Instant, journey: Journey) -> bool {
        let Some(Step { hop, .. }) = self.route(now, journey) else { return false };
        let (graph, links) = (&self.topology.graph, &self.topology.links);
        !graph.is_metered(hop.from)
            && links.is_live(hop)
            && self.queued_for(hop, journey.lane) < FLOWING_BUNDLES
    }

    /// How many bundles wait in a lane for a first hop.
    pub fn queued_for(&self, hop: Hop, lane: Lane) -> u32 {
        let graph = &self.topology.graph;
        let mut queues = self.queues(graph.owner(hop.from).0).iter();
        queues
            .find(|queue| (queue.contact, queue.lane) == (graph.contact(hop), lane))
            .map_or(0, |queue| queue.bundles)
    }

    /// The queues of one of this node's ports.
    pub fn queues_at(&self, port: PortId) -> impl Iterator<Item = &Queue> {
        let (carrier, segment) = self.graph().owner(port);
        self.queues(carrier).iter().filter(move |queue| queue.contact.segment == segment)
    }

    /// How much of a lane's duty at such a port is spent, or is owed to what is queued.
    pub fn duty_used(&self, port: PortId, lane: Lane) -> f64 {
        let (segment, tier) = (self.graph().segment(port), Tier::of(lane));
        let Capacity::Metered { duty: Some(duty) } = segment.capacity else { return 0.0 };
        let queues = self.queues_at(port).filter(|queue| Tier::of(queue.lane) <= tier);
        let queued_s = segment.sending_s(lane, queues.map(|queue| queue.sealed_bytes).sum());
        (self.topology.loads.load(port).spent + queued_s / duty.allowance.as_secs_f64()) / tier.share()
    }

    /// Since when no port that this node has heard of has had a backlog.
    pub fn quiet_since(&self) -> Option<Instant> {
        self.quiet_since
    }

    /// How long the scarcest port on the shortest way takes to send such a bundle and earn back the duty.
    pub fn toll(&mut self, now: Instant, journey: Journey) -> Duration {
        let way = self.shortest_way(now, journey);
        let per_byte_s = way.iter().map(|hop| self.graph().segment(hop.from)).map(|segment| {
            let speedup = if journey.lane.is_urgent() { 1.0 } else { segment.turns.speedup };
            1.0 / (segment.lasting_bytes_per_s() * speedup)
        });
        Duration::from_secs_f64(f64::from(journey.sealed_bytes) * per_byte_s.fold(0.0, f64::max))
    }

    /// When a node on the way to the target, or a twin of one, was last found down. It may have lost what it held.
    pub fn last_loss(&mut self, now: Instant, target: NodeId) -> Option<Loss> {
        let (way, Topology { graph, links, .. }) = (self.shortest_way(now, text_for(target)), &self.topology);
        way.iter().filter_map(|hop| links.last_loss(graph, hop.to)).max_by_key(|loss| loss.at)
    }

    /// The same for the target, and for the node before it, which may be the only one to hear it start.
    pub fn last_loss_at_end(&mut self, now: Instant, target: NodeId) -> Option<Loss> {
        let witness =
            self.shortest_way(now, text_for(target)).get(1).map(|hop| self.graph().port(hop.to).node);
        witness.into_iter().chain([target]).filter_map(|it| self.last_loss_of(it)).max_by_key(|loss| loss.at)
    }

    /// The same for one node alone.
    pub fn last_loss_of(&self, node: NodeId) -> Option<Loss> {
        let Topology { graph, links, .. } = &self.topology;
        graph
            .ports_of(node)
            .iter()
            .filter_map(|&port| links.last_loss(graph, port))
            .max_by_key(|loss| loss.at)
    }

    /// When a neighbour last lost this node, of those that have yet to find it again. One is no proof that it is down.
    pub fn missed_since(&self, node: NodeId) -> Option<Due> {
        let Topology { graph, links, .. } = &self.topology;
        let ports = graph.ports_of(node).iter();
        let hops = ports.flat_map(|&to| graph.neighbours(to).map(move |from| Hop { from, to }));
        hops.filter_map(|hop| Some(Due(links.get(hop)?.down_since()?))).max()
    }

    /// The nodes that would hold such a bundle before its target, as things stand.
    pub fn relays(&mut self, now: Instant, journey: Journey) -> Vec<NodeId> {
        self.absorb(now);
        let (graph, tree) =
            (&self.topology.graph, self.trees.get(now, &self.topology, journey, Terms::Priced));
        let nodes = tree.way(graph, journey.target).map(|hop| graph.port(hop.to).node);
        nodes.filter(|&node| node != journey.target).collect()
    }

    fn shortest_way(&mut self, now: Instant, journey: Journey) -> Vec<Hop> {
        self.absorb(now);
        let exit = self.trees.exit(now, &self.topology, journey, Terms::Shortest, Trail::NONE);
        let tree = self.trees.get(now, &self.topology, journey, Terms::Shortest);
        tree.way(&self.topology.graph, exit.map_or(journey.target, |exit| exit.guest)).collect()
    }
}
