//! Which link carries a message of the node's other parts. It goes as news, with no custody.

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;

use crate::gossip::Errand;
use crate::graph::PortId;
use crate::own_ways::{OwnWay, slowness};
use crate::router::Router;
use crate::search::Journey;
use crate::topology::Topology;
use crate::wire::{CONTROL_TOPIC, DATAGRAM_TOPIC};

impl Router {
    /// The way of letters to a node that lasting links reach. Mail may have a cheaper one, which takes no letters.
    pub fn own_way(&mut self, target: NodeId) -> Option<OwnWay> {
        let Topology { graph, links, own_ways, me, .. } = &mut self.topology;
        own_ways.get(graph, links, *me, target)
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
