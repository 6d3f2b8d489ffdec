//! The pace of a channel's news of fiber, in a region that has so much of it that a cut would fill the air.
//!
//! One cut puts all fiber in doubt, so word of a distant link only rules out a last resort. Those facts share a small
//! part of the channel, nearest first. Meanwhile a gateway that still has fiber tells its `sightline`.

use std::time::Duration;

use harbor_bundle::Instant;

use crate::graph::{Graph, Hop, PortId};
use crate::sightline::{self, Runs};
use crate::topology::Topology;
use crate::wire::{Message, size};

/// With no more ends of fiber than this, all their news is a few frames.
const FEW_PORTS: usize = 64;
/// On a larger island, such as satellites make, most links are far from any one channel.
const SMALL_ISLAND: usize = 16;
/// Of the channel's time, and the bytes that may go ahead of that.
const SHARE: f64 = 0.005;
const BURST_BYTES: usize = 300;
/// Those who wait for the share are spread over about this time, so that one speaks for all. A sightline waits as long
/// for the rest of a change.
const SPREAD: Duration = Duration::from_secs(8);
const BETWEEN_SIGHTLINES: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(super) struct FiberNews {
    port: PortId,
    /// A leaky bucket, as the time at which it is empty.
    used_until: Instant,
    /// When this node may next tell of distant fiber.
    pub allowed_from: Instant,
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

    /// The channel has heard this message.
    pub fn count(
        &mut self,
        now: Instant,
        graph: &Graph,
        message: &Message,
        is_from_island: bool,
        jitter: f64,
    ) {
        if is_from_island && !message.sightline.is_empty() {
            self.told = (message.sightline.clone(), now);
            self.sightline_due = Some(now + BETWEEN_SIGHTLINES + SPREAD.mul_f64(jitter));
        }
        let facts = message.facts.iter();
        let distant =
            facts.filter(|it| it.read(now, graph).is_some_and(|(hop, _)| self.is_distant(graph, hop)));
        let bytes = distant.map(size).sum::<usize>() + message.sightline.len();
        if bytes > 0 {
            let [cost, burst] =
                [bytes, BURST_BYTES].map(|it| graph.segment(self.port).airtime(it).div_f64(SHARE));
            // A debt has a limit, or a member that hears many hidden speakers would never speak.
            self.used_until = (self.used_until.max(now) + cost).min(now + 4 * burst);
            self.allowed_from = now + (self.used_until - now).saturating_sub(burst) + SPREAD.mul_f64(jitter);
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
