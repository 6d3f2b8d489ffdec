//! Which of a mailbox's claimants have had their turn at a bundle. Any move of the bundle clears it.

use harbor_bundle::ResidentKey;
use harbor_store::Key;
use rustc_hash::FxHashMap;

/// Only for bundles that one answer did not settle.
#[derive(Default)]
pub struct Offers(FxHashMap<Key, Round>);

#[derive(Default)]
pub struct Round {
    pub served: Vec<ResidentKey>,
    /// One of them took it, or was sent a copy.
    pub placed: bool,
}

impl Offers {
    pub fn round(&self, key: Key) -> Option<&Round> {
        self.0.get(&key)
    }

    pub fn has_served(&self, key: Key, resident: &ResidentKey) -> bool {
        self.round(key).is_some_and(|round| round.served.contains(resident))
    }

    pub fn serve(&mut self, key: Key, resident: ResidentKey, placed: bool) {
        let round = self.0.entry(key).or_default();
        round.served.push(resident);
        round.placed |= placed;
    }

    pub(super) fn forget(&mut self, key: Key) {
        self.0.remove(&key);
    }

    pub(super) fn shrink(&mut self) {
        self.0.shrink_to(2 * self.0.len());
    }
}
