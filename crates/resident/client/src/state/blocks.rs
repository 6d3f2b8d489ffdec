//! When a contact was blocked, and which of their messages that took.

use std::ops::{Range, RangeInclusive};

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Block {
    /// In the [utmost time](crate::clock). It is empty until the block has ended.
    pub span: Range<Instant>,
    /// In the steady time.
    pub began: Instant,
}

/// Messages of one series that were written in one block.
#[derive(Serialize, Deserialize)]
pub struct BlockedRun {
    pub block_start: Instant,
    pub series: u64,
    pub numbers: RangeInclusive<u32>,
}
