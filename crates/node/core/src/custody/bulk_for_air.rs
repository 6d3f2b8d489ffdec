//! Bulk that must pass to the radio through a store which is past bulk's part.
//!
//! Nothing leaves by radio at once, and what fills the store may stay for days. So one bundle at a time may wait in the
//! texts' part. The next node may refuse it for as long, so it must be slight, and hold up no file that passes by link.

use harbor_bundle::{Bundle, Instant};
use harbor_store::{Disk, Key};

use super::{Claim, Custody, Place, Role, is_file};

const LARGEST_FILE_PERCENT: u64 = 1;

impl<D: Disk> Custody<D> {
    pub fn has_room_for_bulk_to_wait(&self, sealed_bytes: u64) -> bool {
        let mut waiting = self.bulk_for_air.into_iter().flat_map(|bulk| self.index.with_fingerprint(bulk));
        !waiting.any(|(_, entry)| entry.role == Role::Transit && !matches!(entry.place, Place::Kept(_)))
            && (!is_file(sealed_bytes) || sealed_bytes * 100 <= self.quota_bytes * LARGEST_FILE_PERCENT)
            && self.has_room(Claim::Text, sealed_bytes)
    }

    /// Takes custody of a bundle that has that room.
    pub fn take_in_bulk_to_wait(&mut self, now: Instant, bundle: Bundle) -> Option<Key> {
        let passing_file = self.destinations.passing_file;
        let key = self.take_in(now, bundle, || true)?;
        self.destinations.passing_file = passing_file;
        self.bulk_for_air = self.index.get(key).map(|entry| entry.fingerprint);
        Some(key)
    }
}
