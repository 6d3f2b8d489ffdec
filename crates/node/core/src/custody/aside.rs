//! Bundles that have been taken, and are kept only in case. They give way to all else, so they count against nobody.

use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::{Custody, Role};

#[derive(Default)]
pub struct Aside {
    sizes: FxHashMap<Key, u32>,
    /// With the spare copies that are held for other nodes.
    pub bytes: u64,
    copy_bytes: u64,
    spare_copy_bytes: u64,
    /// Of the second copies whose wards are in reach.
    pub second_copy_bytes: u64,
    /// Mail has been refused that might have had room without those.
    pub are_seconds_in_the_way: bool,
    /// The rest of those copies, during an exchange.
    exchanged_bytes: u64,
    /// The store had no room for a bundle that was promised theirs.
    pub is_in_the_way: bool,
}

impl Aside {
    pub fn has(&self, key: Key) -> bool {
        self.sizes.contains_key(&key)
    }

    pub fn recount(&mut self, size: impl Fn(Key) -> usize) {
        self.sizes.iter_mut().for_each(|(&key, bytes)| *bytes = size(key) as u32);
        self.bytes = self.spare_copy_bytes + self.sizes.values().copied().map(u64::from).sum::<u64>();
    }

    /// Of second copies, and of any that may be the last.
    pub fn last_copy_bytes(&self) -> u64 {
        self.copy_bytes - self.spare_copy_bytes - self.exchanged_bytes
    }

    pub fn shrink(&mut self) {
        self.sizes.shrink_to(2 * self.sizes.len());
    }

    pub fn memory_bytes(&self) -> usize {
        self.sizes.capacity() * size_of::<(Key, u32)>()
    }
}

impl<D: Disk> Custody<D> {
    /// For a bundle that is now kept. A resident's own goes on counting.
    pub(super) fn stop_counting(&mut self, key: Key) {
        let Some(entry) = self.index.get(key).filter(|entry| entry.role == Role::Transit) else { return };
        let bytes = self.store.record_len(key).unwrap_or(0);
        if self.aside.sizes.insert(key, bytes as u32).is_none() {
            self.aside.bytes += bytes as u64;
            self.inherited.forget(key);
            self.destinations.subtract(&entry, bytes);
        }
    }

    /// Call it before any change to a bundle that may be aside.
    pub(super) fn count_again(&mut self, key: Key) {
        if let Some((bytes, entry)) = self.aside.sizes.remove(&key).zip(self.index.get(key)) {
            self.aside.bytes -= u64::from(bytes);
            self.aside.is_in_the_way &= self.aside.bytes > 0;
            self.destinations.add(&entry, bytes as usize);
        }
    }

    pub fn copy_bytes(&self) -> u64 {
        self.aside.copy_bytes
    }

    /// Says how much is held for other nodes, and of that how much for wards in reach would stay and would give way. The
    /// rest counts as `inherited` mail does.
    pub fn set_copy_bytes(&mut self, bytes: u64, second_bytes: u64, spare_bytes: u64) {
        self.aside.second_copy_bytes = second_bytes;
        let before = std::mem::replace(&mut self.aside.copy_bytes, bytes);
        let spare_before = std::mem::replace(&mut self.aside.spare_copy_bytes, spare_bytes);
        self.aside.bytes = self.aside.bytes + spare_bytes - spare_before;
        self.aside.is_in_the_way &= self.aside.bytes > 0;
        if bytes > before {
            self.timekeeper.note_bundle();
        }
    }

    /// A copy is about to become a bundle of this size, which leaves the store no fuller. So if both fit for a moment, no
    /// copies count against it. Otherwise those of one ward could keep each other out for good.
    pub fn begin_exchange(&mut self, sealed_bytes: u64) {
        if self.store.room_bytes() >= self.room_to_pass(sealed_bytes) {
            self.aside.exchanged_bytes = self.aside.copy_bytes - self.aside.spare_copy_bytes;
            self.aside.bytes += self.aside.exchanged_bytes;
        }
    }

    pub fn end_exchange(&mut self) {
        self.aside.bytes -= std::mem::take(&mut self.aside.exchanged_bytes);
    }

    /// Whether second copies have kept mail out since this was last asked.
    pub fn take_want_of_room(&mut self) -> bool {
        std::mem::take(&mut self.aside.are_seconds_in_the_way)
    }

    /// Whether all that is aside must go, however empty the store is.
    pub fn needs_room_of_aside(&self) -> bool {
        self.aside.is_in_the_way || self.store.is_out_of_room()
    }
}
