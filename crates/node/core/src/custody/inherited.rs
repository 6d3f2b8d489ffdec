//! Mail that a node holds in place of one that has fallen silent.
//!
//! None of it may give way, though some of its copies were let in because they would. So a part of the store's size is not
//! counted against other mail, or the loss of one gateway would have its mirror refuse its own residents.

use harbor_store::{Disk, Key};

use super::{Claim, Custody, Exemption, Pages, Record};

/// Copies stop at 63% of the store. These let bulk go on to 75%, and texts to 85%. Stronger claims keep their reserves,
/// which are of the room that is really free.
const UNCOUNTED_PERCENTS: [u64; 2] = [20, 10];

/// The second copies of wards in reach let bulk go on to 70%. They count in full against all else, as what passes a full
/// store needs the room above texts.
const UNCOUNTED_SECONDS_PERCENT: u64 = 15;

/// The bundles that have come from another node's custody, which no longer keeps them.
pub struct Inherited {
    sizes: Pages<u32>,
    pub bytes: u64,
}

impl Inherited {
    pub fn new() -> Self {
        Self { sizes: Pages::new(), bytes: 0 }
    }

    pub fn note(&mut self, key: Key, record: &Record, bytes: usize) {
        if record.exemption == Exemption::Inherited {
            self.sizes.insert(key, bytes as u32);
            self.bytes += bytes as u64;
        }
    }

    pub fn forget(&mut self, key: Key) {
        self.bytes -= self.sizes.remove(key).map_or(0, u64::from);
    }

    pub fn recount(&mut self, size: impl Fn(Key) -> usize) {
        let keys = Vec::from_iter(self.sizes.iter().map(|(key, _)| key));
        keys.into_iter().for_each(|key| self.sizes.insert(key, size(key) as u32));
        self.bytes = self.sizes.iter().map(|(_, bytes)| u64::from(bytes)).sum();
    }

    pub fn memory_bytes(&self) -> usize {
        self.sizes.memory_bytes()
    }
}

impl<D: Disk> Custody<D> {
    /// It covers the copies that are about to be taken over.
    pub(super) fn uncounted_inheritance_bytes(&self, claim: Claim) -> u64 {
        let most_bytes = self.quota_bytes / 100 * UNCOUNTED_PERCENTS[usize::from(claim != Claim::Bulk)];
        let seconds_bytes = self.aside.second_copy_bytes.min(self.aside.last_copy_bytes());
        let percent = if claim == Claim::Bulk { UNCOUNTED_SECONDS_PERCENT } else { 0 };
        let counted_bytes = seconds_bytes.saturating_sub(self.quota_bytes / 100 * percent);
        (self.inherited.bytes + self.aside.last_copy_bytes() - counted_bytes).min(most_bytes)
    }
}
