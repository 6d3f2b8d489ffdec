//! Bulk that must pass to the radio through a store which is past bulk's part.
//!
//! Nothing leaves by radio at once, and what fills the store may stay for days. So some bulk may wait in the room that
//! lies above all other mail's parts, where it counts against none of them. The next node may refuse a mailbox's for
//! as long, so each has one bundle there at a time.

use harbor_bundle::{Bundle, Instant};
use harbor_store::{Disk, Key};

use super::{Claim, Custody, Entry, Exemption, Fingerprint, Place, Role};

/// This fits between the last part of the store that texts and receipts use, and the reserve for emergencies.
const ROOM_PERCENT: u64 = 5;
const MOST_BUNDLES: usize = 16;
/// A larger bundle takes room that texts may want. So one is let in at a time, once it has waited for this part of its life.
const LARGER_AFTER: u32 = 64;

/// Some may have left.
#[derive(Default)]
pub struct BulkForAir(pub Vec<(Key, Fingerprint)>);

impl<D: Disk> Custody<D> {
    pub fn has_room_for_bulk_to_wait(&self, Bundle { envelope, age, .. }: &Bundle) -> bool {
        let (sealed_bytes, room_bytes) =
            (envelope.sealed.len() as u64, self.quota_bytes * ROOM_PERCENT / 100);
        let sizes = || self.bulk_for_air().map(|(key, entry)| u64::from(self.sealed_bytes(key, &entry)));
        let fits = if sealed_bytes > room_bytes {
            *age >= envelope.lifetime.pace() / LARGER_AFTER && sizes().all(|bytes| bytes <= room_bytes)
        } else {
            sizes().filter(|&bytes| bytes <= room_bytes).sum::<u64>() + sealed_bytes <= room_bytes
        };
        fits && sizes().count() < MOST_BUNDLES
            && self.bulk_for_air().all(|(_, entry)| entry.to != envelope.to)
            && self.has_room_to_pass(Claim::Bulk, sealed_bytes)
    }

    /// Takes custody of a bundle that has that room. It holds up no file that passes by link.
    pub fn take_in_bulk_to_wait(&mut self, now: Instant, bundle: Bundle) -> Option<Key> {
        let waiting = Vec::from_iter(self.bulk_for_air().map(|(key, entry)| (key, entry.fingerprint)));
        self.destinations.bulk_for_air = BulkForAir(waiting);
        self.take_in_as(now, bundle, false, Exemption::WaitsForAir, || true)
    }

    pub(super) fn bulk_for_air_bytes(&self) -> u64 {
        self.bulk_for_air().filter_map(|(key, _)| self.store.record_len(key)).sum::<usize>() as u64
    }

    fn bulk_for_air(&self) -> impl Iterator<Item = (Key, Entry)> {
        self.destinations.bulk_for_air.0.iter().filter_map(|&(key, whose)| {
            let entry = self.index.get(key).filter(|entry| entry.fingerprint == whose)?;
            (entry.role == Role::Transit && !matches!(entry.place, Place::Kept(_))).then_some((key, entry))
        })
    }
}
