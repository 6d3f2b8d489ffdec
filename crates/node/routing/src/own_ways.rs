//! The quickest ways by lasting links that have no foreign node in them. The search goes only as far as it is asked to,
//! and a link that goes down or comes up costs it only the ways that take that link.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use harbor_carrier::Segment;
use harbor_region::NodeId;
use rustc_hash::FxHashMap;

use crate::graph::{Graph, Hop};
use crate::links::{Links, State};
use crate::reach::{Extent, onward};

/// A link is as quick as it is for this much news, and not for one packet. Links that all carry that in a moment go by their delay.
const LOAD_BYTES: f64 = 65_536.0;
const MOMENT: Duration = Duration::from_millis(100);

pub(crate) fn slowness(link: &Segment) -> Duration {
    link.delay + Duration::from_secs_f64(LOAD_BYTES / link.bytes_per_s).saturating_sub(MOMENT)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnWay {
    slowness: Duration,
    pub delay: Duration,
    pub neighbour: NodeId,
    /// Of its slowest link.
    pub bytes_per_s: u64,
}

#[derive(Default)]
pub(crate) struct OwnWays {
    /// Each with its last hop. It is empty until the search has begun.
    ways: FxHashMap<NodeId, (OwnWay, Option<Hop>)>,
    open: BinaryHeap<Reverse<(OwnWay, NodeId, Hop)>>,
}

impl OwnWays {
    pub fn is_usable(links: &Links, hop: Hop) -> bool {
        links.is_live(hop) && links.state(hop) != Some(State::Foreign)
    }

    pub fn get(&mut self, graph: &Graph, links: &Links, me: NodeId, target: NodeId) -> Option<OwnWay> {
        if self.ways.is_empty() {
            let (slowness, delay) = Default::default();
            self.ways.insert(me, (OwnWay { slowness, delay, neighbour: me, bytes_per_s: u64::MAX }, None));
            self.leave(graph, links, me);
        }
        while self.open.peek().is_some_and(|Reverse((way, ..))| self.is_better(*way, target)) {
            let Reverse((way, node, last)) = self.open.pop()?;
            if self.is_better(way, node) && Self::is_usable(links, last) {
                self.ways.insert(node, (way, Some(last)));
                self.leave(graph, links, node);
            }
        }
        Some(self.ways.get(&target)?.0).filter(|_| target != me)
    }

    fn is_better(&self, way: OwnWay, node: NodeId) -> bool {
        self.ways.get(&node).is_none_or(|known| way < known.0 && known.1.is_some())
    }

    fn leave(&mut self, graph: &Graph, links: &Links, node: NodeId) {
        let Some(&(way, last)) = self.ways.get(&node) else { return };
        for (hop, next) in onward(graph, links, Extent::Lasting, node) {
            let link = graph.segment(hop.from);
            let longer = OwnWay {
                slowness: way.slowness + slowness(link),
                delay: way.delay + link.delay,
                neighbour: if last.is_none() { next } else { way.neighbour },
                bytes_per_s: way.bytes_per_s.min(link.bytes_per_s.ceil() as u64),
            };
            if self.is_better(longer, next) {
                self.open.push(Reverse((longer, next, hop)));
            }
        }
    }

    /// A fact about this hop or its reverse has changed.
    pub fn review(&mut self, graph: &Graph, links: &Links, hop: Hop, was_usable: bool) {
        let [near, far] = [hop.from, hop.to].map(|port| graph.port(port).node);
        match (was_usable, Self::is_usable(links, hop)) {
            (false, true) => self.leave(graph, links, near),
            (true, false) if self.ways.get(&far).is_some_and(|it| it.1 == Some(hop)) => {
                self.cut(graph, links, far)
            }
            _ => {}
        }
    }

    /// Forgets the way to a node, and all that lead through it.
    fn cut(&mut self, graph: &Graph, links: &Links, first: NodeId) {
        let (mut lost, mut beside) = (vec![first], Vec::new());
        while let Some(node) = lost.pop() {
            self.ways.remove(&node);
            for &from in graph.ports_of(node).iter().filter(|&&port| !graph.is_metered(port)) {
                for to in graph.neighbours(from) {
                    let next = graph.port(to).node;
                    let is_beyond = self.ways.get(&next).is_some_and(|it| it.1 == Some(Hop { from, to }));
                    if is_beyond { &mut lost } else { &mut beside }.push(next);
                }
            }
        }
        self.open.retain(|Reverse((.., last))| self.ways.contains_key(&graph.port(last.from).node));
        beside.sort_unstable();
        beside.dedup();
        beside.into_iter().for_each(|node| self.leave(graph, links, node));
    }
}
