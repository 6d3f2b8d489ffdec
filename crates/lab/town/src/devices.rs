//! Devices that are not ideal: their clocks can be wrong, and their folders be put back unnoticed.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;
use harbor_client::Now;
use harbor_region::NodeId;
use harbor_scenario::ResidentId;
use rustc_hash::FxHashMap;

/// By default an app knows the true time, and is told of each restore.
#[derive(Clone, Debug, Default)]
pub struct Devices {
    /// With any of these, every app keeps time as on a real device, by its own clocks and its gateways'.
    pub clock_steps: Vec<ClockStep>,
    /// These apps are not told that they come from a backup.
    pub untold: Vec<ResidentId>,
    /// For each plan that the operator signs, the nodes' quotas as a percentage of their first. Later plans have all of that.
    pub quota_percents: Vec<u8>,
}

/// A device's wall clock is set.
#[derive(Clone, Copy, Debug)]
pub struct ClockStep {
    pub at: Duration,
    pub resident: ResidentId,
    pub shift_s: i64,
}

/// What each device's and each gateway's clock reads.
pub(crate) struct Clocks {
    steps: Vec<ClockStep>,
    zero: Instant,
    gateways: FxHashMap<NodeId, Gateway>,
}

#[derive(Clone, Copy, Default)]
struct Gateway {
    started: Instant,
    shift_s: i64,
}

impl Clocks {
    pub fn new(steps: Vec<ClockStep>, zero: Instant) -> Self {
        Self { steps, zero, gateways: FxHashMap::default() }
    }

    pub fn of_device(&self, now: Instant, resident: ResidentId) -> Now {
        let past = self.steps.iter().filter(|step| step.resident == resident && self.zero + step.at <= now);
        Now { wall: shifted(now, past.map(|step| step.shift_s).sum()), steady: now }
    }

    pub fn next_step(&self, now: Instant, resident: ResidentId) -> Option<Instant> {
        let own = self.steps.iter().filter(|step| step.resident == resident);
        own.map(|step| self.zero + step.at).filter(|&at| at > now).min()
    }

    pub fn of_gateway(&self, now: Instant, node: NodeId) -> GatewayClock {
        let Gateway { started, shift_s } = self.gateways.get(&node).copied().unwrap_or_default();
        let run = started.as_micros().wrapping_mul(1 << u16::BITS) | u64::from(node.0);
        GatewayClock { unix: shifted(now, shift_s), run, uptime: Instant::ZERO + (now - started) }
    }

    pub fn start_gateway(&mut self, now: Instant, node: NodeId) {
        self.gateways.entry(node).or_default().started = now;
    }

    pub fn step_gateway(&mut self, node: NodeId, shift_s: i64) {
        self.gateways.entry(node).or_default().shift_s += shift_s;
    }
}

fn shifted(time: Instant, shift_s: i64) -> Instant {
    Instant::from_micros(time.as_micros().saturating_add_signed(shift_s.saturating_mul(1_000_000)))
}
