//! Bundles that have been taken, and are kept only in case. They give way to all else, so they count against nobody.

use harbor_store::Disk;

use super::Custody;

#[derive(Default)]
pub struct Aside {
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
    pub fn forget_counts(&mut self) {
        self.bytes = self.spare_copy_bytes + self.exchanged_bytes;
    }

    /// Of second copies, and of any that may be the last.
    pub fn last_copy_bytes(&self) -> u64 {
        self.copy_bytes - self.spare_copy_bytes - self.exchanged_bytes
    }
}

impl<D: Disk> Custody<D> {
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

    /// Whether the disk works, and nothing has lately been short of room on it.
    pub fn is_untroubled(&self) -> bool {
        !(self.store.stats().failing || self.needs_room_of_aside() || self.aside.are_seconds_in_the_way)
            && self.quota_bytes == self.planned_quota_bytes
    }

    pub fn is_disk_full(&self) -> bool {
        self.store.is_out_of_room()
    }

    /// Whether all that is aside must go, however empty the store is.
    pub fn needs_room_of_aside(&self) -> bool {
        self.aside.is_in_the_way || self.store.is_out_of_room()
    }
}
