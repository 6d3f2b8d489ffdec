//! When a contact was blocked, and which of their messages that took.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use crate::clock::Unproven;

#[derive(Serialize, Deserialize)]
pub struct Block {
    /// In the [utmost time](crate::clock). It is empty until the block has ended.
    pub span: Range<Instant>,
    /// In the steady time.
    pub began: Instant,
    /// Its end, if that may have been earlier.
    pub doubt: Option<Unproven>,
    pub their_clock: TheirClock,
}

/// What the contact has said of their clock since a block.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TheirClock {
    Unasked,
    /// First at this utmost time.
    Asked(Instant),
    /// At this steady time it was no further behind ours than this, besides what any two clocks may differ by.
    Heard {
        at: Instant,
        lag: Duration,
    },
    Doubtful,
}

impl Block {
    pub fn new(began: Instant, span: Range<Instant>) -> Self {
        Self { span, began, doubt: None, their_clock: TheirClock::Unasked }
    }
}

/// Messages of one series that were written in one block.
#[derive(Serialize, Deserialize)]
pub struct BlockedRun {
    pub block_start: Instant,
    pub series: u64,
    pub numbers: RangeInclusive<u32>,
}
