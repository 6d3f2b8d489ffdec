//! What the wall clocks of this node and its neighbours read.
//!
//! An alert that a slow clock has dated looks like the replay of an old one, and only its signer can say that it is not.
//! So a node tells its apps of a neighbour's clock that is ahead. A new alert looks just as old by a clock that is fast,
//! so it also tells them what earlier clocks make of each alert's age. Nothing at a node depends on a reading.

use std::collections::BTreeMap;

use harbor_bundle::Instant;
use harbor_region::NodeId;

/// Two clocks that are this close agree.
const TOLERANCE_S: i64 = 60;

/// Each is kept as its lead over the steady clock, in seconds.
#[derive(Default)]
pub struct Clocks {
    own: Option<i64>,
    neighbours: BTreeMap<NodeId, i64>,
}

pub fn steady_s(now: Instant) -> i64 {
    (now - Instant::ZERO).as_secs().cast_signed()
}

fn read(now: Instant, lead_s: i64) -> u32 {
    (steady_s(now) + lead_s).clamp(0, u32::MAX.into()) as u32
}

/// A lead of one clock over another, unless they agree or it is behind.
pub fn excess_s(lead_s: i64) -> Option<u32> {
    (lead_s > TOLERANCE_S).then(|| lead_s.try_into().unwrap_or(u32::MAX))
}

impl Clocks {
    /// True if the neighbours should be told.
    pub fn set_own(&mut self, now: Instant, unix_s: u32) -> bool {
        let lead_s = i64::from(unix_s) - steady_s(now);
        let is_news = self.own.is_none_or(|own| (own - lead_s).abs() > TOLERANCE_S / 2);
        self.own = is_news.then_some(lead_s).or(self.own);
        is_news
    }

    pub fn own_s(&self, now: Instant) -> Option<u32> {
        Some(read(now, self.own?))
    }

    /// True if that clock is behind this node's.
    pub fn hear(&mut self, now: Instant, from: NodeId, unix_s: u32) -> bool {
        let lead_s = i64::from(unix_s) - steady_s(now);
        self.neighbours.insert(from, lead_s);
        self.own > Some(lead_s + TOLERANCE_S)
    }

    pub fn agrees_with(&self, neighbour: NodeId) -> bool {
        self.own
            .zip(self.neighbours.get(&neighbour))
            .is_some_and(|(own, other)| (own - other).abs() <= TOLERANCE_S)
    }

    pub fn is_ahead(&self, neighbour: NodeId) -> bool {
        self.own.zip(self.neighbours.get(&neighbour)).is_some_and(|(own, &other)| other > own + TOLERANCE_S)
    }

    /// How far this node's is ahead of half of the neighbours' or more. A few that are behind have probably lost power.
    pub fn lead_s(&self) -> Option<u32> {
        let mut all = Vec::from_iter(self.neighbours.values().copied());
        let middle = all.len().checked_sub(1)? / 2;
        excess_s(self.own? - *all.select_nth_unstable(middle).1)
    }

    pub fn retain(&mut self, is_trusted: impl Fn(NodeId) -> bool) {
        self.neighbours.retain(|&node, _| is_trusted(node));
    }

    /// The latest of the neighbours', if that is ahead of this node's.
    pub fn later_s(&self, now: Instant) -> Option<u32> {
        let latest = *self.neighbours.values().max()?;
        (latest > self.own? + TOLERANCE_S).then(|| read(now, latest))
    }
}
