//! Large batches that were given up half sent. The neighbour keeps its part for hours, so if the node offers the
//! same bundle again, its batch goes on from where it was.

use std::collections::VecDeque;

use harbor_bundle::{Bundle, Instant, Lane};

use super::inbound::PARTIAL_LASTS;
use super::outbound::Outbound;
use crate::wire::Member;
use crate::wire::keys::Nonce;

/// Each may be the largest bundle, and is nearly always a few kilobytes.
const MOST_BYTES: usize = 9 << 20;
const MOST_BATCHES: usize = 16;

/// Oldest first, each with when it was given up.
#[derive(Default)]
pub struct Shelf(VecDeque<(Instant, Outbound)>);

impl Shelf {
    pub fn put(&mut self, now: Instant, batch: Outbound) {
        if !batch.is_resumable() {
            return;
        }
        self.0.retain(|(_, old)| (old.to, old.lane) != (batch.to, batch.lane));
        self.0.push_back((now, batch));
        while self.0.len() > MOST_BATCHES
            || self.0.iter().map(|(_, it)| it.bytes()).sum::<usize>() > MOST_BYTES
        {
            self.0.pop_front();
        }
    }

    /// The batch of this bundle, if it was the last in its lane. The neighbour drops its part when another begins.
    pub fn take(&mut self, (to, lane, last): (Member, Lane, Nonce), bundle: &Bundle) -> Option<Outbound> {
        let place = self.0.iter().position(|(_, batch)| (batch.to, batch.lane) == (to, lane))?;
        self.0
            .remove(place)
            .map(|(_, batch)| batch)
            .filter(|batch| batch.nonce == last && batch.is_of(bundle))
    }

    pub fn has(&self, (to, lane): (Member, Lane), bundle: &Bundle) -> bool {
        self.0.iter().any(|(_, batch)| (batch.to, batch.lane) == (to, lane) && batch.is_of(bundle))
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|&(since, _)| now - since < PARTIAL_LASTS);
    }
}
