//! Link state across another make of bundle node, which may lose, delay, repeat or reorder anything.
//!
//! Facts are numbered, so only their loss does harm. They cross a batch at a time, and one that the far end doesn't
//! confirm is owed again.

use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;

use crate::graph::Hop;

/// The wait for a confirmation doubles, as the relay may be much slower than the plan says.
const PATIENCE: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(256));

pub(super) struct Batch {
    pub hops: Vec<Hop>,
    pub greets: bool,
}

pub(super) struct Relay {
    /// The last batch's. The first is random, as the relay may still have an earlier session's confirmations.
    number: u32,
    unconfirmed: Option<(Batch, Instant)>,
    patience: Backoff,
    /// The far end's batch that has yet to be confirmed.
    pub to_confirm: Option<u32>,
}

impl Relay {
    pub fn new(number: u32) -> Self {
        Self { number, unconfirmed: None, patience: PATIENCE, to_confirm: None }
    }

    /// Returns the batch's number.
    pub fn send(&mut self, now: Instant, batch: Batch) -> u32 {
        (self.number, self.unconfirmed) =
            (self.number.wrapping_add(1), Some((batch, now + self.patience.wait())));
        self.number
    }

    pub fn hear_confirmation(&mut self, number: u32) {
        if number == self.number {
            self.unconfirmed = None;
            self.patience.reset();
        }
    }

    /// Until when the next batch waits for the last one's confirmation.
    pub fn awaits_until(&self) -> Option<Instant> {
        self.unconfirmed.as_ref().map(|&(_, until)| until)
    }

    pub fn take_overdue(&mut self, now: Instant) -> Option<Batch> {
        let (batch, _) = self.unconfirmed.take_if(|(_, until)| *until <= now)?;
        self.patience.fail();
        Some(batch)
    }
}
