//! When a contact was blocked, and which of their messages came meanwhile.

use std::ops::RangeInclusive;
use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use crate::Now;
use crate::clock::LEAST_LEAP;
use crate::log::Entry;
use crate::wire::{Fingerprint, Mark};

#[derive(Serialize, Deserialize)]
pub struct Block {
    pub began: Now,
    /// The same, until it has ended.
    pub ended: Now,
    /// A gateway had borne out the wall clock at one of the two.
    pub had_true_time: bool,
}

impl Block {
    /// By either clock, it lasted some time among these `ages` ago.
    pub fn covers(&self, now: Now, ages: RangeInclusive<Duration>) -> bool {
        let by = |read: fn(Now) -> Instant| {
            (read(now) - read(self.ended) + LEAST_LEAP).max(*ages.start())
                <= (read(now) - read(self.began)).min(*ages.end())
        };
        by(|at| at.steady) || by(|at| at.wall)
    }
}

/// A message that was discarded.
#[derive(Serialize, Deserialize)]
pub struct Blocked {
    /// Version 4 kept runs of numbers, with no fingerprints.
    pub numbers: RangeInclusive<u32>,
    /// Their marks less their numbers.
    pub offset: Mark,
    pub fingerprint: Option<Fingerprint>,
}

impl Blocked {
    pub fn is_at(&self, entry: &Entry) -> bool {
        self.numbers.contains(&entry.number) && self.offset == entry.mark.minus(entry.number)
    }
}
