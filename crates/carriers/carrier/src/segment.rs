//! A carrier's part of the contact graph. Every node works out the same segments from the plan.

use std::time::Duration;

use harbor_bundle::Lane;
use harbor_region::{NodeId, Window};

/// Nodes that can hand each other bundles: the two ends of a link, or the members of a channel.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub name: String,
    /// A node's place here is its member number.
    pub members: Vec<NodeId>,
    /// For each member, the sorted numbers of those that it reaches. `None` if each reaches all.
    pub hearers: Option<Vec<Vec<u16>>>,
    /// The expected time that a small bundle takes when nothing else waits.
    pub delay: Duration,
    /// Of sealed bytes while a member sends, after headers, answers and losses.
    pub bytes_per_s: f64,
    /// What a message that goes alone takes besides its bytes: its preamble, header and check.
    pub framing: Duration,
    pub largest_sealed_bytes: u32,
    pub capacity: Capacity,
    pub turns: Turns,
}

/// How mail that is not urgent crosses a segment, where that differs from how news and emergencies do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Turns {
    /// How many times as quick it is.
    pub speedup: f64,
    /// Several pairs of members can send at once.
    pub are_parallel: bool,
    /// If nearer pairs go quicker, the distance at which none does.
    pub reach_km: Option<f64>,
    /// A member can't use it and another such segment at once.
    pub is_exclusive: bool,
}

impl Turns {
    pub const PLAIN: Self = Self { speedup: 1.0, are_parallel: false, reach_km: None, is_exclusive: false };
}

impl Segment {
    /// How long a member takes to send so many sealed bytes.
    pub fn sending_s(&self, lane: Lane, bytes: u64) -> f64 {
        bytes as f64 / self.bytes_per_s / if lane.is_urgent() { 1.0 } else { self.turns.speedup }
    }

    /// Of a short message that goes alone.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.framing + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)
    }

    /// What a member can keep up for ever, within its duty or its windows.
    pub fn lasting_bytes_per_s(&self) -> f64 {
        match self.capacity {
            Capacity::Metered { duty: Some(duty) } => {
                self.bytes_per_s * duty.allowance.div_duration_f64(duty.window)
            }
            Capacity::Unmetered { window: Some(window), .. } => {
                self.bytes_per_s * window.open.div_duration_f64(window.every)
            }
            _ => self.bytes_per_s,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Capacity {
    /// A session between two members, whose bytes cost nothing and whose state is watched all the time.
    Unmetered {
        /// It is planned to be up only then.
        window: Option<Window>,
        /// A disaster tends to take all such segments at once, as it does fiber.
        is_fragile: bool,
    },
    /// The members share its time, and every byte counts. A fault is found only by sending.
    Metered { duty: Option<Duty> },
}

/// Each member may send for `allowance` in any `window`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Duty {
    pub allowance: Duration,
    pub window: Duration,
}
