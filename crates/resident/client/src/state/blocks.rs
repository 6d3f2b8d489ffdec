//! When a contact was blocked, and which of their messages that took.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Block {
    /// In the [utmost time](crate::clock). It is empty until the block has ended.
    pub span: Range<Instant>,
    /// In the steady time.
    pub began: Instant,
    /// How much earlier it may have ended, if the wall clock was fast then.
    pub doubt: Duration,
    pub their_clock: TheirClock,
}

/// What the contact has said of their clock since a block.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TheirClock {
    Unasked,
    Asked,
    /// It agreed with ours at this steady time.
    Right(Instant),
    Doubtful,
}

impl Block {
    pub fn new(began: Instant, span: Range<Instant>) -> Self {
        Self { span, began, doubt: Duration::ZERO, their_clock: TheirClock::Unasked }
    }
}

/// Messages of one series that were written in one block.
#[derive(Serialize, Deserialize)]
pub struct BlockedRun {
    pub block_start: Instant,
    pub series: u64,
    pub numbers: RangeInclusive<u32>,
}
