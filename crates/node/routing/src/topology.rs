//! What this node knows of the region: link state and loads, kept up to date from its own carriers and from news.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::{ContactState, Urgency};
use harbor_region::NodeId;

use crate::clock::PlanClock;
use crate::fiber::{Alarm, Fiber};
use crate::gossip::{Gossip, Sources};
use crate::graph::{Graph, Hop, PortId};
use crate::links::{Fact, Links, State, second};
use crate::loads::{Load, Loads, Report};
use crate::search::View;
use crate::watch::Watch;
use crate::wire::{Error, Message};

/// Urgent bundles try other ways for this long after a neighbour has refused one, or been suspect for the
/// second time, which is more than a few collisions explain.
const SHUNNING: Duration = Duration::from_secs(30);
const LASTING: Duration = Duration::from_secs(8);
/// A port's own load is news once it moves a price by this factor.
const NOTABLE: f64 = 1.08;

/// What may have changed since the router last looked.
#[derive(Default)]
pub(crate) struct Changes {
    pub routes: bool,
    pub own_prices: bool,
    pub prices: bool,
    pub news: bool,
}

pub(crate) struct Topology {
    pub graph: Arc<Graph>,
    pub me: NodeId,
    pub links: Links,
    pub loads: Loads,
    pub changes: Changes,
    /// Contacts that the carriers should try.
    pub probes: Vec<Hop>,
    /// As [`Links::reach`]. Worked out afresh once a link has changed.
    reach: OnceCell<Vec<bool>>,
    watch: Watch,
    clock: PlanClock,
    gossip: Gossip,
    /// And since when.
    suspects: BTreeMap<Hop, Instant>,
    /// Neighbours' ports that have lately refused urgent bundles or kept them waiting, and until when that counts.
    shunned: BTreeMap<PortId, Instant>,
    fiber: Fiber,
    /// Fiber is down, and has yet to cut this node's island off.
    may_be_cut_off: bool,
    /// When some belief will have aged enough to change a route.
    reviews: BTreeSet<Instant>,
}

/// Borrows what gossip is made from, and leaves the gossip itself free.
macro_rules! sources {
    ($topology:ident, $now:ident) => {
        &Sources { now: $now, graph: &$topology.graph, links: &$topology.links, loads: &$topology.loads }
    };
}

impl Topology {
    pub fn new(now: Instant, graph: Arc<Graph>, me: NodeId, seed: [u8; 32]) -> Self {
        let ports = graph.ports_of(me).iter().filter(|&&port| !graph.is_metered(port));
        let hops = ports.flat_map(|&from| graph.neighbours(from).map(move |to| Hop { from, to }));
        let mut topology = Self {
            me,
            links: Links::default(),
            loads: Loads::default(),
            changes: Changes::default(),
            probes: Vec::new(),
            reach: OnceCell::new(),
            watch: Watch::new(now, hops),
            clock: PlanClock::new(me),
            gossip: Gossip::new(&graph, me, seed),
            suspects: BTreeMap::new(),
            shunned: BTreeMap::new(),
            fiber: Fiber::default(),
            may_be_cut_off: false,
            reviews: BTreeSet::new(),
            graph,
        };
        topology.advertise(now);
        topology
    }

    pub fn reach(&self) -> &[bool] {
        self.reach.get_or_init(|| self.links.reach(&self.graph, self.me))
    }

    pub fn view(&self, now: Instant) -> View<'_> {
        View {
            graph: &self.graph,
            links: &self.links,
            loads: &self.loads,
            reach: self.reach(),
            suspects: &self.suspects,
            shunned: &self.shunned,
            alarm: self.fiber.alarm,
            me: self.me,
            now,
            plan_micros: self.clock.read(now),
        }
    }

    pub fn is_suspect(&self, hop: Hop) -> bool {
        self.suspects.contains_key(&hop)
    }

    fn suspects_fiber(&self) -> bool {
        self.suspects.keys().any(|hop| self.graph.layout(hop.from).is_fragile())
    }

    /// Whether a bundle that leaves by this port should warn the next node off the fiber. Hearsay is passed on only
    /// by the bundle that brought it, or an alarm could keep itself going.
    pub fn warns_of_fiber(&self, port: PortId, came_warning: bool) -> bool {
        self.suspects_fiber()
            || match self.graph.is_metered(port) {
                true => came_warning || self.links.has_fragile_down(),
                false => came_warning && self.fiber.alarm == Alarm::Failing,
            }
    }

    /// A bundle has come by this port with such a warning, ahead of any link state.
    pub fn hear_warning(&mut self, now: Instant, port: PortId) {
        if self.graph.is_metered(port) {
            self.fiber.hear_rumour(now);
        } else {
            self.fiber.hear_failing(now);
        }
        self.review_fiber(now);
    }

    pub fn review_fiber(&mut self, now: Instant) {
        let was_calm = self.fiber.alarm == Alarm::None;
        if self.fiber.review(now, self.links.has_fragile_down(), self.suspects_fiber()) {
            self.may_be_cut_off = self.fiber.alarm != Alarm::None && (was_calm || self.may_be_cut_off);
            self.changes.routes = true;
            self.advertise(now);
        }
    }

    pub fn handle_refusal(&mut self, now: Instant, hop: Hop) {
        self.changes.routes |= self.shunned.insert(hop.to, now + SHUNNING).is_none();
    }

    /// Whether links that are up lead off this node's island.
    pub fn reaches_abroad(&self) -> bool {
        let plan = &self.graph.plan;
        let mut reached = plan.region.node_ids().zip(self.reach()).filter(|(_, is_reached)| **is_reached);
        reached.any(|(node, _)| plan.island_of(node) != plan.island_of(self.me))
    }

    /// True once for each time that fiber has gone down, when no link leads off this node's island any more.
    pub fn poll_cut_off(&mut self) -> bool {
        let is_cut_off = self.may_be_cut_off && !self.reaches_abroad();
        self.may_be_cut_off &= !is_cut_off;
        is_cut_off
    }

    /// True if a session has begun.
    pub fn handle_contact(&mut self, now: Instant, hop: Hop, state: ContactState) -> bool {
        if state != ContactState::Suspect {
            self.changes.routes |= self.suspects.remove(&hop).is_some();
        } else if !self.is_suspect(hop) {
            self.suspects.insert(hop, now);
            self.changes.routes = true;
        }
        if self.graph.is_metered(hop.from) {
            let is_vouching = self.links.record(hop.from).out_since.is_some() && hop.from != hop.to;
            match state {
                ContactState::Down => self.publish(now, hop, State::Down),
                ContactState::Up if is_vouching || self.links.get(hop).is_some() => {
                    self.publish(now, hop, State::Up)
                }
                _ => {}
            }
        } else if self.watch.set(now, hop, state) {
            self.gossip.part(hop.from);
            // The router of a new plan may first hear of a session while it is suspect.
            let is_met = matches!(state, ContactState::Up | ContactState::Suspect);
            if is_met {
                self.gossip.meet(sources!(self, now), hop.from);
            }
            if let Some(window) = self.graph.layout(hop.from).window().filter(|_| state != ContactState::Down)
            {
                self.clock.see_opening(now, window);
                self.elect_clock(now);
            }
            self.changes.news = true;
            self.advertise(now);
            return is_met;
        }
        false
    }

    pub fn handle_ailing(&mut self, now: Instant, is_ailing: bool) {
        if std::mem::replace(&mut self.watch.is_ailing, is_ailing) != is_ailing {
            self.advertise(now);
        }
    }

    pub fn handle_plan_time(&mut self, now: Instant, plan_micros: i64) {
        if self.graph.has_windows && self.clock.hear(now, self.me, plan_micros) {
            self.gossip.nudge_links();
            self.changes.news = true;
            self.elect_clock(now);
        }
    }

    fn elect_clock(&mut self, now: Instant) {
        if self.clock.elect() {
            self.watch.restart_checks(now);
        }
    }

    fn advertise(&mut self, now: Instant) {
        for (hop, state) in self.watch.states(&self.graph, self.fiber.word) {
            self.publish(now, hop, state);
        }
    }

    fn publish(&mut self, now: Instant, hop: Hop, state: State) {
        let held = self.links.get(hop);
        if held.is_none_or(|held| held.state != state) {
            let version = held.map_or(0, |held| held.version.saturating_add(1));
            self.learn(now, hop, Fact { version, state, since: second(now) });
        }
    }

    fn learn(&mut self, now: Instant, hop: Hop, fact: Fact) {
        let (plan, speaker) = (&self.graph.plan, self.graph.port(hop.from).node);
        let grace = self.graph.layout(hop.from).grace();
        self.links.set(&self.graph, hop, fact);
        let is_near = plan.island_of(speaker) == plan.island_of(self.me) && fact.age(now) < grace;
        if fact.state == State::Down {
            let whole_second = Instant::ZERO + Duration::from_secs((now - Instant::ZERO).as_secs());
            self.reviews.extend(grace.checked_sub(fact.age(now)).map(|left| whole_second + left));
        }
        if !self.graph.is_metered(hop.from) {
            self.reach.take();
        }
        self.gossip.spread_fact(sources!(self, now), hop, fact, is_near);
        if fact.state == State::Down && self.graph.is_metered(hop.from) {
            // What speaks for the accused port goes wherever the accusation does.
            let hops = self.graph.neighbours(hop.to).map(|from| Hop { from, ..hop });
            for hop in hops.flat_map(|hop| [hop, hop.reversed()]).filter(|&hop| self.links.is_vouched(hop)) {
                let Some(fact) = self.links.get(hop) else { continue };
                self.gossip.spread_fact(sources!(self, now), hop, fact, false);
            }
        }
        if is_near && fact.state == State::Down && self.graph.layout(hop.from).is_fragile() {
            self.fiber.hear_failing(now);
        }
        (self.changes.routes, self.changes.news) = (true, true);
    }

    /// Takes news from a neighbour, whom the carrier has authenticated.
    pub fn handle_news(&mut self, now: Instant, came_by: Hop, bytes: &[u8]) -> Result<(), Error> {
        let (message, graph) = (Message::decode(bytes)?, self.graph.clone());
        let jitter = self.gossip.hear_message(sources!(self, now), came_by.from, bytes.len());
        if let Some(session) = &message.session {
            if session.is_greeting {
                self.gossip.hear_greeting(sources!(self, now), came_by.from);
            }
            let peer = graph.port(came_by.to).node;
            if session.plan_micros.is_some_and(|reading| self.clock.hear(now, peer, reading)) {
                self.elect_clock(now);
            }
        }
        for (hop, fact) in message.facts.iter().filter_map(|item| item.read(now, &graph)) {
            self.hear_fact(now, came_by, hop, fact, jitter);
        }
        for (port, report) in message.loads.iter().filter_map(|item| item.read(now, &graph)) {
            self.hear_load(now, came_by.from, port, report);
        }
        if graph.is_metered(came_by.from) {
            // Those who take this port for dead may only be out of its reach. This neighbour is not.
            let own = self.links.record(came_by.from);
            if own.out_since.is_some() && own.accused == 0 && self.links.get(came_by).is_none() {
                self.probes.push(came_by);
            }
        } else if self.watch.hear(came_by) {
            self.advertise(now);
        }
        self.changes.news = true;
        Ok(())
    }

    fn hear_fact(&mut self, now: Instant, came_by: Hop, hop: Hop, fact: Fact, jitter: f64) {
        let held = self.links.get(hop);
        let is_new = held.is_none_or(|held| held.rank() < fact.rank());
        if is_new {
            self.learn(now, hop, fact);
        }
        // A restarted node meets what it said before. It outbids that, or else finds out whether it still holds.
        if is_new && self.graph.port(hop.from).node == self.me {
            match held {
                Some(held) => self.publish(now, hop, held.state),
                None if hop.from == hop.to => self.publish(now, hop, State::Up),
                None => self.probes.extend((fact.state == State::Down).then_some(hop)),
            }
        }
        let is_stale = self.links.get(hop).is_some_and(|held| held.rank() > fact.rank());
        self.gossip.hear_fact(sources!(self, now), came_by, hop, is_stale, is_new, jitter);
    }

    fn hear_load(&mut self, now: Instant, came_by: PortId, port: PortId, report: Report) {
        let graph = self.graph.clone();
        self.gossip.hear_load(came_by, port, &report);
        let ports = if report.is_exact { &[port][..] } else { &graph.twins[graph.port(port).twins] };
        for &port in ports.iter().filter(|&&port| graph.port(port).node != self.me) {
            if self.loads.hear(&graph, port, report) {
                self.gossip.spread_load(sources!(self, now), port, Some(came_by));
                // What a sibling holds is as good as this node's own.
                let is_near = self.reach()[graph.port(port).node.index()];
                *if is_near { &mut self.changes.own_prices } else { &mut self.changes.prices } = true;
            }
        }
    }

    /// Takes a reading of one of this node's own ports.
    pub fn handle_load(&mut self, now: Instant, port: PortId, load: Load) {
        let (held, segment) = (self.loads.get(port), self.graph.segment(port));
        let is_lapsing = held.is_some_and(|held| now - held.at > held.load.life(segment) / 2);
        let old = if is_lapsing { Load::default() } else { self.loads.load(port) };
        // A call is booked to the byte, and news of it travels free.
        let is_booking = load != old && !self.graph.is_metered(port);
        if is_booking
            || load.surprise(&old, segment, self.graph.twins[self.graph.port(port).twins].len()) >= NOTABLE
        {
            self.loads.set(&self.graph, port, Report { load, at: now, is_exact: true });
            self.gossip.spread_load(sources!(self, now), port, None);
            (self.changes.own_prices, self.changes.news) = (true, true);
        }
    }

    pub fn retell(&mut self, now: Instant, port: PortId, is_urgent: bool) {
        self.gossip.retell(sources!(self, now), port, is_urgent);
        self.changes.news = true;
    }

    pub fn queue_news(&mut self, port: PortId, message: Bytes) -> bool {
        self.changes.news = true;
        self.gossip.queue(port, message)
    }

    pub fn news(&mut self, now: Instant, port: PortId, most_bytes: usize) -> Option<Bytes> {
        let reading = self.clock.read_own(now);
        self.gossip.compose(sources!(self, now), port, reading, most_bytes)
    }

    pub fn announcements(&mut self, now: Instant) -> (Vec<(PortId, Urgency)>, Option<Instant>) {
        self.gossip.announcements(sources!(self, now))
    }

    pub fn drive(&mut self, now: Instant) {
        if self.watch.drive(now, &self.graph, &self.clock) {
            self.advertise(now);
            self.changes.routes |= self.graph.has_windows;
        }
        while self.reviews.first().is_some_and(|&at| at <= now) {
            self.reviews.pop_first();
            self.changes.routes = true;
        }
        for (port, _) in self.shunnings().filter(|&(_, at)| at <= now).collect::<Vec<_>>() {
            self.changes.routes |= self.shunned.insert(port, now + SHUNNING).is_none();
        }
        self.changes.routes |= self.shunned.extract_if(.., |_, until| *until <= now).count() > 0;
        self.review_fiber(now);
    }

    /// When each suspect neighbour is to be shunned. Where this node is low on duty too, a way round only spends more.
    fn shunnings(&self) -> impl Iterator<Item = (PortId, Instant)> {
        let suspects = self.suspects.iter().filter(|(hop, _)| !self.loads.load(hop.from).is_low());
        suspects.map(|(hop, &since)| (hop.to, since + LASTING))
    }

    pub fn deadline(&self) -> Option<Instant> {
        let shunnings =
            self.shunnings().filter(|(port, _)| !self.shunned.contains_key(port)).map(|(_, at)| at);
        let others = [self.watch.deadline(), self.reviews.first().copied(), self.fiber.deadline()];
        shunnings.chain(self.shunned.values().copied()).chain(others.into_iter().flatten()).min()
    }
}
