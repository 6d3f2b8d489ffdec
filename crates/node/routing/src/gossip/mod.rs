//! What this node has yet to tell each of its segments, and when.

mod air;
mod link;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::Urgency;
use harbor_region::NodeId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::graph::{Graph, Hop, PortId};
use crate::links::{Fact, Links, State};
use crate::loads::{Loads, Report};
use air::Air;
use link::Link;

/// The first news leaves on links at once. What follows within this time goes as a batch.
const PACE: Duration = Duration::from_millis(20);

/// What a message is made from.
pub(crate) struct Sources<'a> {
    pub now: Instant,
    pub graph: &'a Graph,
    pub links: &'a Links,
    pub loads: &'a Loads,
}

impl Sources<'_> {
    /// Whether a metered segment must hear what is held of a hop, and again now and then.
    fn is_notable(&self, hop: Hop, is_near: bool) -> bool {
        let is_notable = |state: State| state == State::Down || is_near && state.is_notable();
        self.links.state(hop).is_some_and(is_notable) || self.links.is_vouched(hop)
    }
}

pub(crate) struct Gossip {
    me: NodeId,
    /// Only those that are up.
    links: BTreeMap<PortId, Link>,
    airs: BTreeMap<PortId, Air>,
    next_batch: Instant,
    rng: ChaCha8Rng,
}

impl Gossip {
    pub fn new(graph: &Graph, me: NodeId, seed: [u8; 32]) -> Self {
        let metered = graph.ports_of(me).iter().filter(|&&port| graph.is_metered(port));
        let airs = metered.map(|&port| (port, Air::new(port))).collect();
        Self { me, links: BTreeMap::new(), airs, next_batch: Instant::ZERO, rng: ChaCha8Rng::from_seed(seed) }
    }

    pub fn meet(&mut self, from: &Sources, port: PortId) {
        let mut link = Link::default();
        link.greets = true;
        link.owe_everything(from);
        self.links.insert(port, link);
    }

    pub fn hear_greeting(&mut self, from: &Sources, port: PortId) {
        self.links.entry(port).and_modify(|link| link.owe_everything(from));
    }

    pub fn part(&mut self, port: PortId) {
        self.links.remove(&port);
    }

    pub fn nudge_links(&mut self) {
        self.links.values_mut().for_each(|link| link.nudges = true);
    }

    /// False if the link is down, or too much waits for it.
    pub fn queue(&mut self, port: PortId, message: Bytes) -> bool {
        self.links.get_mut(&port).is_some_and(|link| link.queue(message))
    }

    /// Passes on a new fact. `is_near` if it is of this node's island.
    pub fn spread_fact(&mut self, from: &Sources, hop: Hop, fact: Fact, is_near: bool) {
        self.links.values_mut().for_each(|link| _ = link.facts.insert(hop));
        for air in self.airs.values_mut() {
            air.tell(from, hop, fact.age(from.now), is_near, &mut self.rng);
        }
    }

    /// A neighbour has said what this node now holds of a hop, or something older.
    pub fn hear_fact(
        &mut self,
        from: &Sources,
        came_by: Hop,
        hop: Hop,
        is_stale: bool,
        was_new: bool,
        jitter: f64,
    ) {
        if let Some(link) = self.links.get_mut(&came_by.from) {
            _ = if is_stale { link.facts.insert(hop) } else { link.facts.remove(&hop) };
        }
        let Some(air) = self.airs.get_mut(&came_by.from) else { return };
        if is_stale {
            return air.correct(from.now, hop, &mut self.rng);
        }
        // Where all have heard the teller, the echo is the teller's to give.
        let is_over = was_new && from.graph.port(came_by.to).reaches_all;
        air.count_told(from, hop, is_over, jitter);
    }

    /// Passes on a change in the loads of these ports, which are all of one set of twins.
    pub fn spread_load(&mut self, from: &Sources, port: PortId, came_by: Option<PortId>) {
        let graph = from.graph;
        self.links
            .iter_mut()
            .filter(|(on, _)| Some(**on) != came_by)
            .for_each(|(_, link)| _ = link.loads.insert(port));
        let twins = &graph.twins[graph.port(port).twins];
        let is_own = graph.port(port).node == self.me;
        for (&on, air) in &mut self.airs {
            let speaks_there =
                |&twin: &PortId| graph.port_in(graph.port(twin).node, graph.port(on).segment).is_some();
            if is_own {
                air.owe_load(from.now, port, true, self.rng.random());
            } else if graph.ports_of(self.me).len() > 1 && !twins.iter().all(speaks_there) {
                air.owe_load(from.now, twins[0], false, self.rng.random());
            }
        }
    }

    pub fn hear_load(&mut self, came_by: PortId, port: PortId, report: &Report) {
        self.airs.entry(came_by).and_modify(|air| air.count_load_told(port, report));
    }

    /// After each message. Gives a number from 0 to 1, by which the facts in it stay together.
    pub fn hear_message(&mut self, from: &Sources, came_by: PortId, bytes: usize) -> f64 {
        self.airs.entry(came_by).and_modify(|air| air.count_heard(from.now, from.graph, bytes));
        self.rng.random()
    }

    pub fn retell(&mut self, from: &Sources, port: PortId, is_urgent: bool) {
        self.airs.entry(port).and_modify(|air| air.retell(from.now, from.graph.ports_of(self.me), is_urgent));
    }

    pub fn compose(
        &mut self,
        from: &Sources,
        port: PortId,
        plan_micros: Option<i64>,
        most_bytes: usize,
    ) -> Option<Bytes> {
        match self.airs.get_mut(&port) {
            Some(air) => Some(air.compose(from, most_bytes, &mut self.rng)?.encode()),
            None => self.links.get_mut(&port)?.compose(from, plan_micros, most_bytes),
        }
    }

    /// The ports whose news should not wait for other traffic, and when there may be more.
    pub fn announcements(&mut self, from: &Sources) -> (Vec<(PortId, Urgency)>, Option<Instant>) {
        let now = from.now;
        let is_held = |link: &Link| link.is_owed() && !link.is_released;
        if self.next_batch <= now && self.links.values().any(is_held) {
            self.next_batch = now + PACE;
            self.links.values_mut().for_each(|link| link.is_released = link.is_owed());
        }
        let mut next = self.links.values().any(is_held).then_some(self.next_batch);
        let mut due: Vec<_> = self
            .links
            .iter()
            .filter(|(_, link)| link.has_news())
            .map(|(&port, _)| (port, Urgency::Prompt))
            .collect();
        for (&port, air) in &mut self.airs {
            if air.has_loads_due(now) {
                air.sift_loads(from);
            }
            match air.next_announcement(from.graph, now) {
                Some((at, urgency)) if at <= now => due.push((port, urgency)),
                later => next = next.into_iter().chain(later.map(|(at, _)| at)).min(),
            }
        }
        (due, next)
    }
}
