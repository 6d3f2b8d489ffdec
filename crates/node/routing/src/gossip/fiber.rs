//! The pace of a channel's news of fiber, in a region that has so much of it that a cut would fill the air.
//!
//! One cut puts all fiber in doubt, so word of a distant link only rules out a last resort. Those facts share a small
//! part of the channel, nearest first. Meanwhile a gateway that still has fiber tells its `sightline`.
//! But for some places fiber is the only resort, so `lifelines` have a larger share of their own.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant};
use harbor_carrier::Segment;

use crate::graph::{Graph, Hop, PortId};
use crate::sightline::{self, Runs};
use crate::topology::Topology;
use crate::wire::{Message, size};

/// With no more ends of fiber than this, all their news is a few frames.
const FEW_PORTS: usize = 64;
/// On a larger island, such as satellites make, most links are far from any one channel.
const SMALL_ISLAND: usize = 16;
/// A sightline waits this long for the rest of a change.
const SPREAD: Duration = Duration::from_secs(8);
const BETWEEN_SIGHTLINES: Duration = Duration::from_secs(25);
/// For distant fiber at large, and for lifelines.
const SHARES: [Share; 2] = [
    Share { of_time: 0.005, burst_bytes: 300, spread: SPREAD },
    Share { of_time: 0.03, burst_bytes: 1000, spread: Duration::from_secs(1) },
];

struct Share {
    /// Of the channel's, and the bytes that may go ahead of that.
    of_time: f64,
    burst_bytes: usize,
    /// Those who wait for it are spread over about this time, so that one speaks for all.
    spread: Duration,
}

/// What a channel has used of a share.
#[derive(Default)]
struct Bucket {
    used: Allowance,
    /// When this node may next tell news. What the channel has heard before waits until the bucket is empty, or the
    /// many members who repeat would leave no turn to the few who have something new.
    news_from: Instant,
    repeats_from: Instant,
}

impl Bucket {
    fn fill(&mut self, now: Instant, share: &Share, segment: &Segment, bytes: usize, jitter: f64) {
        let [cost, burst] = [bytes, share.burst_bytes].map(|it| segment.airtime(it).div_f64(share.of_time));
        // A debt has a limit, or a member that hears many hidden speakers would never speak.
        self.used.spend(now, cost);
        self.used.forgive_beyond(now, 4 * burst);
        let turn = share.spread.mul_f64(jitter);
        self.news_from = self.used.allows_at(burst).max(now) + turn;
        self.repeats_from = self.used.paid_at() + turn;
    }
}

#[derive(Default)]
pub(super) struct FiberNews {
    port: PortId,
    buckets: [Bucket; SHARES.len()],
    /// What the channel last heard from this island, and when.
    told: (Runs, Instant),
    sightline_due: Option<Instant>,
}

impl FiberNews {
    pub fn new(port: PortId) -> Self {
        Self { port, ..Self::default() }
    }

    pub fn is_distant(&self, graph: &Graph, hop: Hop) -> bool {
        if graph.fragile_ports <= FEW_PORTS || !graph.layout(hop.from).is_fragile() {
            return false;
        }
        let speaker = [graph.port(hop.from).node];
        let island = &graph.plan.islands()[graph.plan.island_of(speaker[0]).index()];
        let near = if island.len() <= SMALL_ISLAND { &island[..] } else { &speaker };
        near.iter().all(|&node| graph.port_in(node, graph.port(self.port).segment).is_none())
    }

    /// When this node may next tell of a distant hop.
    pub fn allowed_from(&self, topology: &Topology, hop: Hop, is_news: bool) -> Instant {
        let bucket = &self.buckets[usize::from(topology.is_lifeline(hop))];
        if is_news { bucket.news_from } else { bucket.repeats_from }
    }

    /// The channel has heard this message.
    pub fn count(
        &mut self,
        now: Instant,
        topology: &Topology,
        message: &Message,
        is_from_island: bool,
        jitter: f64,
    ) {
        if is_from_island && !message.sightline.is_empty() {
            self.told = (message.sightline.clone(), now);
            self.sightline_due = Some(now + BETWEEN_SIGHTLINES + SPREAD.mul_f64(jitter));
        }
        let (graph, mut bytes) = (&topology.graph, [message.sightline.len(), 0]);
        for item in &message.facts {
            if let Some((hop, _)) = item.read(now, graph).filter(|&(hop, _)| self.is_distant(graph, hop)) {
                bytes[usize::from(topology.is_lifeline(hop))] += size(item);
            }
        }
        for ((bucket, share), bytes) in self.buckets.iter_mut().zip(&SHARES).zip(bytes).filter(|it| it.1 > 0)
        {
            bucket.fill(now, share, graph.segment(self.port), bytes, jitter);
        }
    }

    /// This node's sightline may have changed.
    pub fn stir(&mut self, now: Instant, graph: &Graph, jitter: f64) {
        if graph.fragile_ports > FEW_PORTS {
            let due = (now + SPREAD).max(self.told.1 + BETWEEN_SIGHTLINES);
            if self.sightline_due.is_none_or(|other| other > due + SPREAD) {
                self.sightline_due = Some(due + SPREAD.mul_f64(jitter));
            }
        }
    }

    /// Some neighbour may have missed the sightline.
    pub fn retell(&mut self, now: Instant) {
        self.told.0.clear();
        self.sightline_due = self.sightline_due.map(|_| now);
    }

    /// When the sightline is next to be told, or to be compared with the last.
    pub fn sightline_due(&mut self, now: Instant, topology: &Topology) -> Option<Instant> {
        if self.sightline_due? <= now {
            let (runs, refresh_at) = (sightline::own(topology), self.told.1 + sightline::REFRESH);
            if runs.is_empty() {
                (self.told.0, self.sightline_due) = (runs, None);
            } else if runs == self.told.0 {
                self.sightline_due = Some(refresh_at);
            }
        }
        self.sightline_due
    }
}
