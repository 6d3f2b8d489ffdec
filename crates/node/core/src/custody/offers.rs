//! Which of a mailbox's claimants have had their turn at a bundle. Any move of the bundle clears it.

use harbor_store::Key;
use rustc_hash::FxHashMap;

use super::Sender;

/// Only for bundles that one answer did not settle.
#[derive(Default)]
pub struct Offers(FxHashMap<Key, Round>);

#[derive(Default)]
pub struct Round {
    pub served: Vec<Sender>,
    /// One of them took it, or was sent a copy.
    pub placed: bool,
    /// Its check names one who took it.
    pub is_proven: bool,
    credited: Vec<Sender>,
}

impl Offers {
    pub fn round(&self, key: Key) -> Option<&Round> {
        self.0.get(&key)
    }

    pub fn has_served(&self, key: Key, resident: Sender) -> bool {
        self.round(key).is_some_and(|round| round.served.contains(&resident))
    }

    pub fn serve(&mut self, key: Key, resident: Sender, placed: bool) {
        let round = self.0.entry(key).or_default();
        round.served.push(resident);
        round.placed |= placed;
    }

    pub fn note_proven(&mut self, key: Key) {
        self.0.entry(key).or_default().is_proven = true;
    }

    /// One has taken it at another node.
    pub fn note_placed(&mut self, key: Key) {
        self.0.entry(key).or_default().placed = true;
    }

    /// Gives a resident another turn at all that nobody has taken.
    pub fn reopen(&mut self, resident: Sender) {
        self.0
            .values_mut()
            .filter(|round| !round.placed)
            .for_each(|round| round.served.retain(|&it| it != resident));
    }

    /// True the first time that an emergency is handed to this resident, however often they attach.
    pub fn credit(&mut self, key: Key, resident: Sender) -> bool {
        let credited = &mut self.0.entry(key).or_default().credited;
        let is_first = !credited.contains(&resident);
        credited.extend(is_first.then_some(resident));
        is_first
    }

    pub(super) fn forget(&mut self, key: Key) {
        self.0.remove(&key);
    }

    pub(super) fn shrink(&mut self) {
        self.0.shrink_to(2 * self.0.len());
    }
}
