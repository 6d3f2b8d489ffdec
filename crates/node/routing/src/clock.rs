//! The plan's time, by a vote among this node's clock and its neighbours' clocks.
//!
//! Each reading is kept as an offset from the monotonic clock. Neighbours send uncorrected
//! readings, so that a wrong clock can't win by being echoed.

use std::collections::BTreeMap;

use harbor_bundle::Instant;
use harbor_region::NodeId;

use crate::calendar::{MAX_MICROS, micros};

/// Readings this close agree. It covers a message's time in flight.
const TOLERANCE_MICROS: u64 = 2_000_000;

#[derive(Default)]
pub(crate) struct PlanClock {
    offsets: BTreeMap<NodeId, i64>,
    offset: i64,
}

impl PlanClock {
    pub fn read(&self, now: Instant) -> i64 {
        micros(now - Instant::ZERO) + self.offset
    }

    pub fn read_of(&self, now: Instant, node: NodeId) -> Option<i64> {
        Some(micros(now - Instant::ZERO) + self.offsets.get(&node)?)
    }

    /// Notes what a node's clock reads. Then follows the clock that most others agree with, or in a tie that of `me`.
    /// True if the time has jumped.
    pub fn hear(&mut self, now: Instant, me: NodeId, node: NodeId, plan_micros: i64) -> bool {
        self.offsets.insert(node, plan_micros.clamp(-MAX_MICROS, MAX_MICROS) - micros(now - Instant::ZERO));
        let agree = |a: i64, b: i64| a.abs_diff(b) <= TOLERANCE_MICROS;
        let votes = |offset| self.offsets.values().filter(|&&other| agree(other, offset)).count();
        let winner = self.offsets.iter().max_by_key(|&(&node, &offset)| (votes(offset), node == me));
        winner.is_some_and(|(_, &offset)| !agree(std::mem::replace(&mut self.offset, offset), offset))
    }
}
