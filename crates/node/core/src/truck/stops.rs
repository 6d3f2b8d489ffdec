//! Where a truck has lately been. A stop is a set of Wi-Fi neighbours whose links were up between two times with none up.
//!
//! A node that stands still has one stop, as each new one takes the place of any with which it shares a neighbour.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::{Medium, NodeId, Region};
use harbor_routing::Graph;
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use crate::context::Context;

const STOPS_V1: u8 = 0x1d;
const MOST_STOPS: usize = 32;
const LATELY: Duration = Duration::from_hours(14 * 24);
/// A node that starts, or comes back, has all of its links by then.
const SETTLING: Duration = Duration::from_secs(4);
/// What IP reaches is written no more often.
const WRITE_EVERY: Duration = Duration::from_secs(60);

/// A bit for each node.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Nodes(Vec<u8>);

impl Nodes {
    pub fn has(&self, node: NodeId) -> bool {
        self.0.get(node.index() / 8).is_some_and(|byte| byte >> (node.index() % 8) & 1 == 1)
    }

    pub fn add(&mut self, node: NodeId) {
        self.0.resize(self.0.len().max(node.index() / 8 + 1), 0);
        self.0[node.index() / 8] |= 1 << (node.index() % 8);
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Stop {
    neighbours: BTreeSet<NodeId>,
    reached: Nodes,
    /// On the store's clock.
    arrived: Duration,
}

#[derive(Default)]
pub struct Stops {
    /// The latest last.
    known: Vec<Stop>,
    record: Option<Key>,
    /// The neighbours that could be stops, in this graph.
    candidates: Option<(Arc<Graph>, BTreeSet<NodeId>)>,
    as_of: Option<(u64, u64)>,
    visit: Option<Visit>,
}

struct Visit {
    stop: Stop,
    /// When it is next to be noted among the known stops.
    due: Option<Instant>,
    noted: Option<Instant>,
}

impl Stops {
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        let known = bytes.strip_prefix(&[STOPS_V1]).and_then(|it| postcard::from_bytes(it).ok());
        known.map(|known| (self.known, self.record) = (known, Some(key))).is_some()
    }

    /// True if the node has arrived somewhere, or left.
    pub fn follow_links<D: Disk>(&mut self, cx: &mut Context<D>) -> bool {
        let graph = cx.routes.graph();
        if self.candidates.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, graph)) {
            self.candidates = Some((graph.clone(), candidates(&graph.plan().region, cx.me)));
            self.as_of = None;
        }
        let Some((_, candidates)) = self.candidates.as_ref().filter(|it| it.1.len() > 1) else {
            return self.visit.take().is_some();
        };
        let as_of = Some((cx.routes.epoch(), cx.routes.link_changes()));
        if std::mem::replace(&mut self.as_of, as_of) == as_of {
            return false;
        }
        let is_up = |&node: &NodeId| cx.routes.reaches(node) && !cx.routes.own_links_to(node).is_empty();
        let up = BTreeSet::from_iter(candidates.iter().copied().filter(is_up));
        if up.is_empty() {
            return self.visit.take().is_some();
        }
        let (has_arrived, arrived) = (self.visit.is_none(), cx.custody.clock.uptime(cx.now));
        let first = || Visit { stop: Stop { arrived, ..Stop::default() }, due: None, noted: None };
        let visit = self.visit.get_or_insert_with(first);
        if !up.is_subset(&visit.stop.neighbours) {
            visit.stop.neighbours.extend(up);
            visit.due = Some(cx.now + SETTLING);
        }
        // Only this node's own links can show that it moves, so one that has them all up needs no more.
        if visit.stop.neighbours.len() < candidates.len() {
            let before = visit.stop.reached.clone();
            let reached = cx.routes.graph().plan().region.node_ids().filter(|&node| cx.routes.reaches(node));
            reached.for_each(|node| visit.stop.reached.add(node));
            if visit.stop.reached != before && self.known.len() > 1 {
                visit.due = visit.due.or(visit.noted.map(|at| at + WRITE_EVERY));
            }
        }
        has_arrived
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.visit.as_ref()?.due
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.deadline().is_some_and(|due| due <= now)
    }

    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        let Some(visit) = self.visit.as_mut().filter(|it| it.due.is_some_and(|due| due <= cx.now)) else {
            return;
        };
        (visit.due, visit.noted) = (None, Some(cx.now));
        let (stop, uptime) = (visit.stop.clone(), cx.custody.clock.uptime(cx.now));
        let is_as_before = matches!(&self.known[..], [only] if only.neighbours == stop.neighbours);
        let nodes = cx.routes.graph().plan().region.nodes.len();
        self.known.retain(|it| {
            it.neighbours.is_disjoint(&stop.neighbours)
                && uptime.saturating_sub(it.arrived) < LATELY
                && it.neighbours.iter().all(|node| node.index() < nodes)
        });
        self.known.drain(..self.known.len().saturating_sub(MOST_STOPS - 1));
        let stands_still = self.candidates.as_ref().is_some_and(|it| it.1 == stop.neighbours);
        self.known.push(stop);
        let store = cx.custody.store_mut();
        if stands_still {
            self.record.take().into_iter().for_each(|key| store.remove(key));
        } else if !is_as_before {
            let bytes = postcard::to_extend(&self.known, vec![STOPS_V1]).expect("a vector has room");
            // With no room, a restart costs a round of its stops.
            match self.record {
                Some(key) => drop(store.replace(key, &bytes)),
                None => self.record = store.put(&bytes).ok(),
            }
        }
    }

    /// It is at a stop, and has been for long enough to know its routes.
    pub fn is_parked(&self) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.noted.is_some())
    }

    pub fn has_others(&self) -> bool {
        self.known.len() > 1
    }

    pub fn is_neighbour(&self, node: NodeId) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.stop.neighbours.contains(&node))
    }

    /// From where it is now.
    pub fn distance_km(&self, region: &Region, node: NodeId) -> f64 {
        self.visit.as_ref().map_or(0.0, |visit| visit.stop.distance_km(region, node))
    }

    /// For each node that IP doesn't reach now, a neighbour at the stop that suits its mail, if any does. That is the last
    /// from which IP reached it, or else the nearest, if that is nearer than this one.
    pub fn ways<D>(&self, cx: &Context<D>) -> Vec<Option<NodeId>> {
        let region = &cx.routes.graph().plan().region;
        let others = self.known.split_last().map_or(&[][..], |(_, others)| others);
        let way = |node| {
            let distance = |stop: &&Stop| stop.distance_km(region, node);
            let nearest = || {
                let nearest = others.iter().min_by(|a, b| distance(a).total_cmp(&distance(b)));
                nearest.filter(|stop| distance(stop) < self.distance_km(region, node))
            };
            others
                .iter()
                .rev()
                .find(|stop| stop.reached.has(node))
                .or_else(nearest)?
                .neighbours
                .first()
                .copied()
        };
        region.node_ids().map(|node| if cx.routes.reaches(node) { None } else { way(node) }).collect()
    }
}

impl Stop {
    fn distance_km(&self, region: &Region, node: NodeId) -> f64 {
        let known = self.neighbours.iter().filter(|it| it.index() < region.nodes.len());
        known.map(|&it| region.distance_km(it, node)).fold(f64::INFINITY, f64::min)
    }
}

/// The router knows what to do with a link that has a timetable. A node that has fiber stands still.
fn candidates(region: &Region, me: NodeId) -> BTreeSet<NodeId> {
    let own = || region.links.iter().filter(|link| [link.a, link.b].contains(&me));
    let peers = own().filter(|link| link.medium == Medium::Wifi && link.window.is_none());
    let peers = peers.map(|link| if link.a == me { link.b } else { link.a });
    let can_move = own().all(|link| link.medium != Medium::Fiber);
    peers.filter(|&peer| can_move && !region.is_guest(peer) && !region.node(peer).revoked).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        const SAMPLE: &[u8] = b"\x1d\x02\x02\x01\x09\x02\x02\x02\x05\x00\x01\x04\x01\x10\xac\x02\x07";
        let stop = |nodes: &[u32], arrived| {
            let (neighbours, mut reached) =
                (BTreeSet::from_iter(nodes.iter().copied().map(NodeId)), Nodes::default());
            neighbours.iter().for_each(|&node| reached.add(node));
            Stop { neighbours, reached, arrived }
        };
        let known = vec![stop(&[1, 9], Duration::from_secs(5)), stop(&[4], Duration::new(300, 7))];
        let mut stops = Stops::default();
        assert!(stops.replay(Key(3), SAMPLE));
        assert!(stops.known == known && stops.record == Some(Key(3)));
        assert_eq!(postcard::to_extend(&known, vec![STOPS_V1]).unwrap(), SAMPLE);
    }
}
