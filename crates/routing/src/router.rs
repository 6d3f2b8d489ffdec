//! The state machine that a node drives: link events and messages in, messages and routes out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::{LinkId, NodeId, Plan};

use crate::calendar::Call;
use crate::clock::PlanClock;
use crate::flood::Flood;
use crate::graph::Graph;
use crate::planner::{Contact, Journey, Planner, View};
use crate::port::{LinkState, Port};
use crate::routes::{Avoid, Routes};
use crate::wire::{Error, MAX_LINKS_PER_NODE, Message, Report};

/// The first news leaves at once. What follows within this time is sent, and searched, as a batch.
const PACE: Duration = Duration::from_millis(20);

/// Keeps nothing on disk. For a new plan, make a new router and tell it of the links that are up.
pub struct Router {
    me: NodeId,
    graph: Graph,
    ports: Vec<Port>,
    flood: Flood,
    outbox: VecDeque<(LinkId, Bytes)>,
    /// The graph has changed since `routes` was searched.
    stale: bool,
    routes: Routes,
    detour: Option<(Avoid, Routes)>,
    has_windows: bool,
    is_ailing: bool,
    clock: PlanClock,
    planner: Planner,
    changes: u64,
    next_batch: Instant,
    /// When our planned links were last compared with the plan, and when they next will be.
    checked: Option<Instant>,
    next_check: Option<Instant>,
    deadline: Option<Instant>,
}

impl Router {
    /// Every link starts down. Until it is told otherwise, the plan's clock reads the same as `now`.
    pub fn new(plan: Arc<Plan>, me: NodeId) -> Self {
        let graph = Graph::new(plan, me);
        let ports: Vec<_> = graph.edges(me).iter().take(MAX_LINKS_PER_NODE).copied().map(Port::new).collect();
        let has_windows =
            !ports.is_empty() && graph.plan.region.links.iter().any(|link| link.window.is_some());
        Self {
            me,
            ports,
            flood: Flood::new(me),
            outbox: VecDeque::new(),
            stale: false,
            routes: Routes::search(&graph, me, &Avoid::default()),
            detour: None,
            has_windows,
            is_ailing: false,
            clock: PlanClock::new(me),
            planner: Planner::default(),
            changes: 0,
            next_batch: Instant::ZERO,
            checked: None,
            next_check: has_windows.then_some(Instant::ZERO),
            deadline: has_windows.then_some(Instant::ZERO),
            graph,
        }
    }

    /// Gives this node's reading of the clock that windows are planned on: at the start, and
    /// whenever that clock is stepped. It may be wrong, even negative.
    pub fn handle_plan_time(&mut self, now: Instant, plan_micros: i64) {
        if self.has_windows && self.clock.hear(now, self.me, plan_micros) {
            self.flood.nudge_all();
            self.elect_clock(now);
            self.schedule();
        }
    }

    /// Report `Down` and then `Up` whenever messages on the link may have been lost.
    pub fn handle_link(&mut self, now: Instant, link: LinkId, state: LinkState) {
        let Some(port) = self.ports.iter_mut().find(|port| port.edge.link == link && port.state != state)
        else {
            return;
        };
        port.set(now, state);
        if let Some(window) = self.graph.link(&port.edge).window.filter(|_| state != LinkState::Down) {
            self.clock.see_opening(now, window);
            self.elect_clock(now);
        }
        match state {
            LinkState::Up => self.flood.meet(link),
            LinkState::Down | LinkState::Foreign => self.flood.part(link),
        }
        self.advertise();
        // No bundle may be sent toward a dead link of our own, so this does not wait for a batch.
        self.search(now);
        self.schedule();
    }

    /// Says whether this node is unable to take custody. Others then go round it where they can.
    pub fn handle_ailing(&mut self, is_ailing: bool) {
        if std::mem::replace(&mut self.is_ailing, is_ailing) != is_ailing {
            self.advertise();
            self.schedule();
        }
    }

    /// Takes a message from the router at the other end of `link`, which the carrier has authenticated.
    pub fn handle_message(&mut self, now: Instant, link: LinkId, bytes: &[u8]) -> Result<(), Error> {
        let port = self.ports.iter_mut().find(|port| port.edge.link == link).ok_or(Error::UnknownLink)?;
        let mut message = Message::decode(bytes)?;
        // A neighbour may have a newer plan, with more nodes.
        message.adverts.retain(|advert| advert.origin.index() < self.graph.node_count());
        let (peer, first) = (port.edge.name.peer, !std::mem::replace(&mut port.heard, true));
        if message.plan_micros.is_some_and(|reading| self.clock.hear(now, peer, reading)) {
            self.elect_clock(now);
        }
        self.flood.receive(link, message, |advert| self.stale |= self.graph.apply(advert));
        if first {
            self.advertise();
        }
        self.schedule();
        Ok(())
    }

    /// Call it after each batch of inputs, and at the deadline. It is free when nothing is due.
    pub fn drive(&mut self, now: Instant) {
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        for port in &mut self.ports {
            port.shaky_until.take_if(|until| *until <= now);
        }
        if self.next_check.is_some_and(|check| check <= now) {
            self.check_windows(now);
        }
        self.advertise();
        if self.next_batch <= now && (self.stale || self.flood.is_due()) {
            self.next_batch = now + PACE;
            self.search(now);
            let reading = self.clock.read_own(now);
            self.flood.flush(reading, |link, message| self.outbox.push_back((link, message.encode())));
        }
        self.schedule();
    }

    /// A message for the router at the other end of a link, to be sent reliably and in order.
    pub fn poll_message(&mut self) -> Option<(LinkId, Bytes)> {
        self.outbox.pop_front()
    }

    /// May be in the past. `None` when the region is calm and this node has no planned links.
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Moves whenever a next hop, the reach or a contact may have changed. The bookings of bundles that
    /// were told to wait are then void: route and book them again, the most important first.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// When one of this node's own links last went down, if it has ever been up.
    pub fn last_drop(&self, link: LinkId) -> Option<Instant> {
        self.ports.iter().find(|port| port.edge.link == link)?.last_drop
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    /// The routes as if some links were down. The last answer is cached.
    pub fn routes_avoiding(&mut self, avoid: &Avoid) -> &Routes {
        self.detour.take_if(|(cached, _)| cached != avoid);
        &self.detour.get_or_insert_with(|| (avoid.clone(), Routes::search(&self.graph, self.me, avoid))).1
    }

    /// The earliest way over planned windows, behind all that is booked, to a target with no path up.
    pub fn contact(&mut self, now: Instant, journey: Journey) -> Option<Contact> {
        self.plan(now, journey, false)
    }

    /// Like [`Router::contact`], and takes the bundle's volume from each window on the way.
    pub fn book(&mut self, now: Instant, journey: Journey) -> Option<Contact> {
        self.plan(now, journey, true)
    }

    fn plan(&mut self, now: Instant, journey: Journey, book: bool) -> Option<Contact> {
        if !self.has_windows {
            return None;
        }
        let reachable = self.routes.reachable();
        let view = View { graph: &self.graph, reachable, me: self.me, now: self.clock.read(now) };
        self.planner.route(&view, journey, book)
    }

    fn advertise(&mut self) {
        let reports = self.ports.iter().map(|port| (port.edge.name, port.report(self.is_ailing)));
        self.flood.advertise(reports.filter(|&(_, report)| report != Report::Down).collect());
        self.stale |= self.graph.apply(self.flood.own());
    }

    fn search(&mut self, now: Instant) {
        if std::mem::take(&mut self.stale) {
            self.detour = None;
            let routes = Routes::search(&self.graph, self.me, &Avoid::default());
            if self.has_windows || routes != self.routes {
                self.routes = routes;
                self.replan(now);
            }
        }
    }

    fn replan(&mut self, now: Instant) {
        self.planner.reset(&self.graph, self.clock.read(now));
        self.changes += 1;
    }

    fn elect_clock(&mut self, now: Instant) {
        if self.clock.elect() {
            self.checked = None;
            self.next_check = Some(now);
            self.replan(now);
        }
    }

    /// Notes the calls that our own links have missed, and has waiting bundles routed again.
    fn check_windows(&mut self, now: Instant) {
        let (time, since) = (self.clock.read(now), self.clock.read(self.checked.replace(now).unwrap_or(now)));
        let mut next = None;
        for port in &mut self.ports {
            let Some(window) = self.graph.link(&port.edge).window else { continue };
            let late = Call::at(&window, since).late();
            port.missed |= port.state == LinkState::Down && since < late && late <= time;
            let check = now + Duration::from_micros(Call::next_check(&window, time).abs_diff(time));
            next = next.into_iter().chain([check]).min();
        }
        self.next_check = next;
        self.replan(now);
    }

    fn schedule(&mut self) {
        let batch = (self.stale || self.flood.is_due()).then_some(self.next_batch);
        let calm = self.ports.iter().filter_map(|port| port.shaky_until);
        self.deadline = calm.chain(batch).chain(self.next_check).min();
    }
}
