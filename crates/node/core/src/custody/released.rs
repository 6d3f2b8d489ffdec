//! Releases that a holder of copies may have missed. It would hand those messages back as lost, so they are remembered on
//! disk until they would have expired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant, Standing};
use harbor_store::{Disk, Key};

use super::record::RELEASE_V1;
use super::{Custody, Move, Reason, Record, Role, Second, Tag};

/// Past either limit, those that expire first are forgotten. They then take under 1% of the store.
const MOST: usize = 1 << 14;
const QUOTA_BYTES_EACH: u64 = 8192;

/// On disk a bundle's time is rounded up and the clock's reading down, so the last bundle can seem this much later than the start.
const ROUNDING: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Release {
    pub tag: Tag,
    /// Then any node that was ever the mirror may have a copy.
    pub is_from_before_start: bool,
    id: BundleId,
    expires: Second,
}

#[derive(Default)]
pub struct Released {
    /// Since the mirror last looked.
    fresh: Vec<Release>,
    /// One has no key until the store takes it.
    records: BTreeMap<BundleId, (Second, Option<Key>)>,
    by_expiry: BTreeSet<(Second, BundleId)>,
    unwritten: Vec<BundleId>,
}

impl Released {
    /// Takes up a record at the start. False if it is no release.
    pub fn replay(&mut self, key: Key, record: &[u8]) -> bool {
        let fields = record.strip_prefix(&[RELEASE_V1]).and_then(|it| postcard::from_bytes(it).ok());
        let Some((id, expires_s)) = fields else { return false };
        let expires = Second::default() + Duration::from_secs(expires_s);
        self.insert(id, expires, Some(key));
        true
    }

    fn insert(&mut self, id: BundleId, expires: Second, key: Option<Key>) {
        self.records.insert(id, (expires, key));
        self.by_expiry.insert((expires, id));
    }
}

impl<D: Disk> Custody<D> {
    /// Drops a bundle that its sender has finished with.
    pub fn release(&mut self, key: Key, id: BundleId, record: &Record) {
        if let Some(entry) = self.index.get(key).filter(|entry| entry.role == Role::OwnMessage) {
            // One that a mirror has handed back was written later than it was first saved.
            let is_from_before_start =
                record.written.saturating_sub(record.bundle.age) <= self.clock.uptime_at_boot + ROUNDING;
            self.released.fresh.push(Release {
                tag: Tag::of(key, &entry),
                is_from_before_start,
                id,
                expires: entry.expires,
            });
        }
        self.apply_at(key, Move::End(Reason::Released));
    }

    pub fn has_releases(&self) -> bool {
        !self.released.fresh.is_empty()
    }

    pub fn take_releases(&mut self) -> Vec<Release> {
        std::mem::take(&mut self.released.fresh)
    }

    pub fn remember(&mut self, Release { id, expires, tag, .. }: Release) {
        if !self.was_released(id) && !self.is_origin_of(tag.fingerprint()) {
            self.released.insert(id, expires, None);
            self.released.unwritten.push(id);
        }
    }

    pub fn was_released(&self, id: BundleId) -> bool {
        self.released.records.contains_key(&id)
    }

    /// Whether a mirror has sent this on while this node was down, after its sender had finished with it. A repair passes, as
    /// an app that has gone back to a backup may want it again.
    pub fn is_called_off(&self, Bundle { envelope, route, .. }: &Bundle) -> bool {
        !self.released.records.is_empty()
            && route.standing != Standing::Repair
            && self.was_released(envelope.id())
    }

    /// Its sender has submitted it again, or it need be remembered no longer.
    pub fn undo_release(&mut self, id: BundleId) {
        if let Some((expires, key)) = self.released.records.remove(&id) {
            self.released.by_expiry.remove(&(expires, id));
            key.into_iter().for_each(|key| self.store.remove(key));
        }
    }

    /// A full disk is freed by releases, so theirs must wait for that room.
    pub(super) fn write_releases(&mut self, now: Instant) {
        let most = MOST.min((self.quota_bytes / QUOTA_BYTES_EACH) as usize);
        while let Some(&(expires, id)) = self.released.by_expiry.first()
            && (expires <= self.clock.second(now) || self.released.by_expiry.len() > most)
        {
            self.released.by_expiry.pop_first();
            self.undo_release(id);
        }
        while let Some(&id) = self.released.unwritten.last().filter(|_| !self.store.stats().failing) {
            if let Some((expires, key @ None)) = self.released.records.get_mut(&id) {
                let record = postcard::to_extend(&(id, expires.uptime().as_secs()), vec![RELEASE_V1])
                    .expect("a release always encodes");
                let Ok(written) = self.store.put(&record) else { return };
                *key = Some(written);
            }
            self.released.unwritten.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        let (mut released, id) = (Released::default(), BundleId(std::array::from_fn(|_| 7)));
        assert!(released.replay(Key(3), &[&[0x12][..], &id.0, &[0xac, 0x02]].concat()));
        assert_eq!(released.records[&id], (Second::default() + Duration::from_secs(300), Some(Key(3))));
    }
}
