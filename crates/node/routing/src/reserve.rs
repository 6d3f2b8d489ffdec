//! What a node that is running out of power tells the others, in the words that they already have for a full or failing one.

use harbor_bundle::Instant;

use crate::Router;
use crate::loads::Tier;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reserve {
    #[default]
    Ample,
    /// Hours are left. Mail goes round it where that costs little, so that none is caught there in the dark.
    Low,
    /// Minutes are left. Heirs keep its residents' mail, and its mirror takes over what it holds.
    Last,
}

impl Reserve {
    /// The least share of its duty that a modem calls spent. That makes it about four times as dear for texts, and
    /// stays short of the share past which receipts would be expected to wait.
    pub(crate) fn least_spent(self) -> f64 {
        if self == Self::Ample { 0.0 } else { 0.97 * Tier::Rest.share() }
    }
}

impl Router {
    pub fn handle_reserve(&mut self, now: Instant, reserve: Reserve) {
        if self.topology.handle_reserve(now, reserve) {
            self.next_reading = Some(now);
        }
    }

    pub fn reserve(&self) -> Reserve {
        self.topology.reserve()
    }
}
