//! The test network: routers on IP links and on channels that carry only their news.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Budget, Instant, Lane};
use harbor_carrier::{Capacity, Contact, ContactState, Due, Duty, Segment, SegmentId, Ticket};
use harbor_region::{Link, Medium, NodeId, Plan, Region, Window};
use harbor_routing::{CarrierId, Graph, Hop, Journey, Router, Step, Waiting};

const DELAY: Duration = Duration::from_millis(3);
pub const IP: CarrierId = CarrierId(0);
pub const AIR: CarrierId = CarrierId(1);

pub fn link(a: u16, b: u16, medium: Medium) -> Link {
    let (name, a, b) = (format!("{a}~{b}"), NodeId::numbered(a), NodeId::numbered(b));
    Link { name, a, b, medium, rate_bps: 10_000_000, delay: DELAY, loss: 0.0, window: None }
}

/// Open for a minute in each hour.
pub fn call(a: u16, b: u16, offset_s: u64) -> Link {
    let [every, open, offset] = [3600, 60, offset_s].map(Duration::from_secs);
    Link { window: Some(Window { every, open, offset }), ..link(a, b, Medium::Wifi) }
}

/// 300 bytes a second, for a tenth of each hour.
pub fn channel(members: &[u16]) -> Segment {
    let duty = Duty { allowance: Duration::from_secs(360), window: Duration::from_secs(3600) };
    Segment {
        name: format!("{members:?}"),
        members: members.iter().copied().map(NodeId::numbered).collect(),
        hearers: None,
        delay: Duration::from_millis(300),
        bytes_per_s: 300.0,
        framing: Duration::from_millis(70),
        turns: harbor_carrier::Turns::PLAIN,
        largest_sealed_bytes: 10_000,
        capacity: Capacity::Metered { duty: Some(duty) },
    }
}

pub struct Net {
    pub graph: Arc<Graph>,
    pub routers: Vec<Router>,
    pub now: Instant,
    pub up: Vec<bool>,
    /// These hear nothing on their channels.
    pub deaf: Vec<u16>,
    /// So many of the next messages on links are lost.
    pub losses: usize,
    /// Sent so far, by carrier.
    pub bytes: [usize; 2],
    pub last_message: Bytes,
    flying: VecDeque<(Instant, CarrierId, Hop, NodeId, Bytes)>,
}

impl Net {
    pub fn new(links: Vec<Link>) -> Self {
        Self::with_channels(links, Vec::new())
    }

    /// Every link without a window is up, and the routers have settled, one second in.
    pub fn with_channels(links: Vec<Link>, channels: Vec<Segment>) -> Self {
        Self::with_relays(links, channels, |_| false)
    }

    /// Any other node is a gateway.
    pub fn with_relays(links: Vec<Link>, channels: Vec<Segment>, is_relay: fn(u16) -> bool) -> Self {
        Self::along_a_line(links, channels, is_relay, &[])
    }

    /// A node that has no place here is at the start of the line.
    pub fn along_a_line(
        links: Vec<Link>,
        channels: Vec<Segment>,
        is_relay: fn(u16) -> bool,
        places_km: &[f64],
    ) -> Self {
        let members = channels.iter().flat_map(|channel| channel.members.clone());
        let count = links
            .iter()
            .map(|link| link.a.max(link.b))
            .chain(members)
            .max()
            .expect("the test asks only for what there is")
            .0
            + 1;
        let node = |id| {
            let kind = if is_relay(NodeId(id).number()) { "relay" } else { "gateway" };
            let x_km = places_km.get(NodeId(id).index()).unwrap_or(&0.0);
            format!(
                "[[node]]\nname = 'n{id}'\nkind = '{kind}'\nx_km = {x_km:?}\ny_km = 0.0\nstorage_mib = 16\n"
            )
        };
        let nodes = format!("name = 'test'\n{}", (0..count).map(node).collect::<String>());
        let up = vec![false; links.len()];
        let region = Region { links, ..Region::parse(&nodes).expect("a valid region") };
        let plan = Arc::new(Plan::with_seeded_keys(region, 1).0);
        let graph = Arc::new(Graph::new(plan.clone(), vec![harbor_stream::segments(&plan), channels]));
        let router = |id| Router::new(Instant::ZERO, graph.clone(), NodeId(id), [id as u8; 32]);
        let mut routers: Vec<_> = (0..count).map(router).collect();
        routers.iter_mut().for_each(|router| router.handle_plan_time(Instant::ZERO, 0));
        let (flying, last_message, deaf, bytes) = Default::default();
        let mut net =
            Self { graph, routers, now: Instant::ZERO, up, deaf, losses: 0, bytes, last_message, flying };
        net.set_where(true, |link| link.window.is_none());
        net.run(1.0);
        net
    }

    pub fn hop(&self, carrier: CarrierId, segment: usize, from: NodeId, peer: NodeId) -> Hop {
        self.graph
            .hop(from, carrier, Contact { segment: SegmentId(segment as u16), peer })
            .expect("the test asks only for what there is")
    }

    /// What one node's carrier finds of its contact with another.
    pub fn report(&mut self, carrier: CarrierId, segment: usize, [from, to]: [u16; 2], state: ContactState) {
        let hop = self.hop(carrier, segment, NodeId::numbered(from), NodeId::numbered(to));
        self.routers[usize::from(from)].handle_contact(self.now, hop, state);
    }

    pub fn set(&mut self, id: usize, up: bool) {
        let (Link { a, b, .. }, graph) = (self.graph.plan().region.links[id].clone(), self.graph.clone());
        self.up[id] = up;
        self.flying.retain(|(_, _, hop, ..)| up || graph.owner(hop.from) != (IP, SegmentId(id as u16)));
        for ends in [[a.number(), b.number()], [b.number(), a.number()]] {
            self.report(IP, id, ends, if up { ContactState::Up } else { ContactState::Down });
        }
    }

    pub fn set_where(&mut self, up: bool, chosen: impl Fn(&Link) -> bool) {
        for (id, _) in
            self.graph.clone().plan().region.links.iter().enumerate().filter(|(_, link)| chosen(link))
        {
            self.set(id, up);
        }
    }

    /// The node forgets everything, and its links are left down.
    pub fn restart(&mut self, node: NodeId) {
        self.set_where(false, |link| link.a == node || link.b == node);
        self.routers[node.index()] = Router::new(self.now, self.graph.clone(), node, [0; 32]);
    }

    pub fn step(&mut self, at: usize, target: u16, lane: Lane, sealed_bytes: u32) -> Option<Step> {
        self.routers[at].route(self.now, Journey { target: NodeId::numbered(target), lane, sealed_bytes })
    }

    /// The nodes that a bundle would pass, each going by its own view, until one has no open hop for it.
    pub fn walk(&mut self, from: u16, target: u16, lane: Lane) -> Vec<u16> {
        let mut way = vec![from];
        while way.len() <= self.routers.len()
            && let Some(step) =
                self.step(way[way.len() - 1].into(), target, lane, 100).filter(|step| !step.is_blocked)
        {
            way.push(self.graph.contact(step.hop).peer.number());
        }
        way
    }

    pub fn queue(&mut self, at: usize, target: u16, lane: Lane, sealed_bytes: u32) {
        let journey = Journey { target: NodeId::numbered(target), lane, sealed_bytes };
        let (step, budget) = self.routers[at].route_within(self.now, journey, Budget::FULL).expect("a route");
        let (due, ticket, metered_hops) = (Due::at(self.now), Ticket(0), step.metered_hops);
        self.routers[at].enqueue(self.now, step.hop, Waiting { due, ticket, journey, metered_hops, budget });
    }

    pub fn run(&mut self, seconds: f64) {
        self.run_until(self.now.as_secs_f64() + seconds);
    }

    pub fn run_until(&mut self, seconds: f64) {
        let end = Instant::ZERO + Duration::from_secs_f64(seconds);
        loop {
            let deadlines = self.routers.iter().filter_map(Router::deadline);
            let next =
                deadlines.chain(self.flying.front().map(|flight| flight.0)).min().filter(|&at| at <= end);
            self.now = self.now.max(next.unwrap_or(end));
            if next.is_none() {
                return;
            }
            while let Some((_, _, hop, to, bytes)) = self.flying.pop_front_if(|flight| flight.0 <= self.now) {
                assert_eq!(self.routers[to.index()].handle_news(self.now, hop, &bytes), Ok(()));
            }
            (0..self.routers.len()).for_each(|me| self.drive(NodeId::at(me)));
        }
    }

    fn drive(&mut self, me: NodeId) {
        let router = &mut self.routers[me.index()];
        router.drive(self.now, |_| 0.0);
        for (carrier, most_bytes) in [(IP, 60_000), (AIR, 180)] {
            while let Some(&(segment, _)) = router.announcements(carrier).first() {
                let from =
                    self.graph.port_on(me, carrier, segment).expect("the test asks only for what there is");
                let Some(bytes) = router.news(self.now, from, most_bytes) else { continue };
                self.bytes[carrier.index()] += bytes.len();
                self.last_message = bytes.clone();
                if carrier == IP && self.losses > 0 {
                    self.losses -= 1;
                    continue;
                }
                for to in self.graph.neighbours(from) {
                    let peer = self.graph.contact(Hop { from, to }).peer;
                    if carrier == IP || !self.deaf.contains(&peer.number()) {
                        let hop = Hop { from: to, to: from };
                        self.flying.push_back((self.now + DELAY, carrier, hop, peer, bytes.clone()));
                    }
                }
            }
        }
    }

    /// Every router reaches just what it truly can, by next hops that use live links and never loop.
    pub fn assert_converged(&mut self) {
        let plan = self.graph.plan().clone();
        let mut part: Vec<_> = (0..self.routers.len()).collect();
        for (link, _) in plan.region.links.iter().zip(&self.up).filter(|(_, up)| **up) {
            let (old, new) = (part[link.a.index()], part[link.b.index()]);
            part.iter_mut().filter(|part| **part == old).for_each(|part| *part = new);
        }
        for me in 0..self.routers.len() {
            assert!(self.routers[me].reach().iter().copied().eq(part.iter().map(|&other| other == part[me])));
            for target in plan.region.node_ids().filter(|target| part[target.index()] == part[me]) {
                assert_eq!(self.walk(me as u16, target.number(), Lane::Text).last(), Some(&target.number()));
                let step = self.step(me, target.number(), Lane::Text, 100);
                assert!(step.is_none_or(|step| self.up[usize::from(self.graph.contact(step.hop).segment.0)]));
            }
        }
    }
}
