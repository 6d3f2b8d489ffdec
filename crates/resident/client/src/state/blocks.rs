//! When a contact was blocked, and which of their messages came meanwhile.

use std::ops::RangeInclusive;
use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use crate::Now;
use crate::clock::LEAST_LEAP;
use crate::seal::Print;
use crate::wire::Place;

#[derive(Serialize, Deserialize)]
pub struct Block {
    pub began: Now,
    /// The same, until it has ended.
    pub ended: Now,
    /// A gateway had borne out the wall clock at one of the two.
    pub had_true_time: bool,
}

impl Block {
    /// By either clock, it lasted `age` ago.
    pub fn covers(&self, now: Now, age: Duration) -> bool {
        let by = |read: fn(Now) -> Instant| {
            (read(now) - read(self.ended) + LEAST_LEAP..=read(now) - read(self.began)).contains(&age)
        };
        by(|at| at.steady) || by(|at| at.wall)
    }
}

/// A message that was discarded.
#[derive(Serialize, Deserialize)]
pub struct Blocked {
    pub series: u64,
    /// Version 4 kept runs of numbers, with no prints.
    pub numbers: RangeInclusive<u32>,
    /// A sender who has gone back in time gives the same number to another message.
    pub print: Option<Print>,
}

impl Blocked {
    pub fn has(&self, place: &Place) -> bool {
        self.series == place.series
            && self.numbers.contains(&place.number)
            && self.print.is_none_or(|print| print == place.print)
    }
}
