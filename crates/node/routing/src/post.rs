//! Which link carries a message of the node's other parts. It goes as news, with no custody.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_carrier::Segment;
use harbor_region::NodeId;

use crate::gossip::Errand;
use crate::graph::PortId;
use crate::links::State;
use crate::reach::{Extent, onward};
use crate::router::Router;
use crate::search::Journey;
use crate::topology::Topology;
use crate::wire::{CONTROL_TOPIC, DATAGRAM_TOPIC};

/// A link is as quick as it is for this much news, and not for one packet. Links that all carry that in a moment go by their delay.
const LOAD_BYTES: f64 = 65_536.0;
const MOMENT: Duration = Duration::from_millis(100);

fn slowness(link: &Segment) -> Duration {
    link.delay + Duration::from_secs_f64(LOAD_BYTES / link.bytes_per_s).saturating_sub(MOMENT)
}

/// The quickest ways by lasting links that have no foreign node in them.
#[derive(Default)]
pub(crate) struct OwnWays {
    /// The router's epoch and its count of links' changes, when they were worked out.
    as_of: Option<(u64, u64)>,
    ways: BTreeMap<NodeId, OwnWay>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnWay {
    slowness: Duration,
    pub delay: Duration,
    pub neighbour: NodeId,
    /// Of its slowest link.
    pub bytes_per_s: u64,
}

fn own_ways(Topology { graph, links, me, .. }: &Topology) -> BTreeMap<NodeId, OwnWay> {
    let start =
        OwnWay { slowness: Duration::ZERO, delay: Duration::ZERO, neighbour: *me, bytes_per_s: u64::MAX };
    let (mut ways, mut open) = (BTreeMap::new(), BinaryHeap::from([Reverse((start, *me))]));
    while let Some(Reverse((way, node))) = open.pop() {
        if ways.contains_key(&node) {
            continue;
        }
        ways.insert(node, way);
        for (hop, next) in onward(graph, links, Extent::Lasting, node) {
            if links.state(hop) != Some(State::Foreign) && !ways.contains_key(&next) {
                let link = graph.segment(hop.from);
                let longer = OwnWay {
                    slowness: way.slowness + slowness(link),
                    delay: way.delay + link.delay,
                    neighbour: if node == *me { next } else { way.neighbour },
                    bytes_per_s: way.bytes_per_s.min(link.bytes_per_s.ceil() as u64),
                };
                open.push(Reverse((longer, next)));
            }
        }
    }
    ways
}

impl Router {
    /// The way of letters to a node that lasting links reach. Mail may have a cheaper one, which takes no letters.
    pub fn own_way(&mut self, target: NodeId) -> Option<OwnWay> {
        let as_of = Some((self.epoch(), self.link_changes()));
        if self.own_ways.as_of != as_of {
            self.own_ways = OwnWays { as_of, ways: own_ways(&self.topology) };
        }
        self.own_ways.ways.get(&target).copied().filter(|_| target != self.topology.me)
    }

    /// The neighbour who is next on a letter's way.
    pub fn next_for_letter(&mut self, now: Instant, target: NodeId) -> Option<NodeId> {
        self.reaches(target).then_some(())?;
        self.own_way(target).map(|way| way.neighbour).or_else(|| {
            let step = self.route(now, Journey { target, lane: Lane::Text, sealed_bytes: 0 })?;
            Some(self.graph().contact(step.hop).peer)
        })
    }

    /// This node's own links to a neighbour that are up, the quickest first.
    pub fn own_links_to(&self, neighbour: NodeId) -> Vec<PortId> {
        let ports = self.graph().hops_between(self.topology.me, neighbour).map(|hop| hop.from);
        let mut ports = Vec::from_iter(ports.filter(|&port| self.gossip.errands(port).is_some()));
        ports.sort_by_key(|&port| slowness(self.graph().segment(port)));
        ports
    }

    fn has_room_on(&self, port: PortId, errand: Errand) -> bool {
        self.gossip.errands(port).is_some_and(|errands| errands.has_room(errand))
    }

    /// Whether a link to the neighbour is up, and holds as much of this kind as it can soon carry.
    pub fn is_backed_up(&self, neighbour: NodeId, errand: Errand) -> bool {
        self.own_links_to(neighbour).first().is_some_and(|&port| !self.has_room_on(port, errand))
    }

    /// Queues a message on the quickest link to a neighbour. That may be silently cut, so what nobody would repeat also goes
    /// on each other link that has room. False if none is up, or too much waits.
    pub fn send_control(
        &mut self,
        neighbour: NodeId,
        errand: Errand,
        is_urgent: bool,
        message: &[u8],
    ) -> bool {
        let message = Bytes::from([&[CONTROL_TOPIC], message].concat());
        let links = self.own_links_to(neighbour);
        let Some((&quickest, others)) = links.split_first() else { return false };
        for &port in others {
            if !errand.is_repeated() && self.has_room_on(port, errand) {
                self.gossip.queue(port, errand, is_urgent, message.clone());
            }
        }
        self.gossip.queue(quickest, errand, is_urgent, message)
    }

    /// Queues a message on the first link towards a node. It is lost if that is no unmetered link that is up.
    pub fn send_datagram(&mut self, now: Instant, target: NodeId, message: &[u8]) {
        if let Some(step) = self.route(now, Journey { target, lane: Lane::Text, sealed_bytes: 0 }) {
            let message = Bytes::from([&[DATAGRAM_TOPIC], message].concat());
            self.gossip.queue(step.hop.from, Errand::Datagram, false, message);
        }
    }
}
