//! Removals and flags: changes that nobody waits for, which ride on the next write and sync.

use super::Store;
use crate::format::{self, CENSUS_ENTRY_BYTES, Frame, RECORD_OVERHEAD_BYTES};
use crate::{Disk, Key};

/// Linux writes a dirty page back after this long anyway, so a sync then adds little wear.
const SYNC_AFTER_MS: u64 = 30_000;

/// Whatever is written stays in memory until a sync, so this much earns one at once.
const SYNC_AFTER_BYTES: u64 = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Lazy {
    /// Keys removed, and keys flagged, since the last write.
    pub removed: Vec<Key>,
    pub flagged: Vec<Key>,
    /// Whether the log lacks some earlier changes, which only a census can now make up for.
    pub census_owed: bool,
    /// When to sync, if no put has done so by then.
    pub sync_ms: Option<u64>,
}

impl<D: Disk> Store<D> {
    /// Logs the changes as lists or as a census, whichever is shorter, if the quota has room.
    pub(super) fn log_lazy_changes(&mut self) {
        let (removed, flagged) =
            (std::mem::take(&mut self.lazy.removed), std::mem::take(&mut self.lazy.flagged));
        // A key may be in use again, and the change must not reach its new record.
        let removed = format::encode_keys(removed.into_iter().filter(|key| self.index.get(*key).is_none()));
        let flagged = format::encode_keys(flagged.into_iter().filter(|key| self.index.is_flagged(*key)));
        let lists = [Frame::Removals(&removed), Frame::Flags(&flagged)];
        let lists = lists.into_iter().filter(|list| list.encoded_len() > RECORD_OVERHEAD_BYTES);
        let list_bytes: u64 = lists.clone().map(|list| list.encoded_len() as u64).sum();

        let as_census = self.lazy.census_owed || self.census_bytes() < list_bytes;
        if (if as_census { self.census_bytes() } else { list_bytes }) > self.room_for_lazy_changes() {
            self.lazy.census_owed = true;
        } else if as_census {
            self.log_census();
        } else {
            for list in lists {
                self.append(list);
            }
        }
    }

    pub(super) fn lazy_sync_due(&mut self, now_ms: u64) -> bool {
        if self.log.unsynced_bytes == 0 {
            return false;
        }
        let sync_ms = *self.lazy.sync_ms.get_or_insert(now_ms + SYNC_AFTER_MS);
        sync_ms <= now_ms || self.log.unsynced_bytes > SYNC_AFTER_BYTES
    }

    pub(super) fn census_bytes(&self) -> u64 {
        (RECORD_OVERHEAD_BYTES + self.index.pages_used() * CENSUS_ENTRY_BYTES) as u64
    }

    pub(super) fn log_census(&mut self) {
        let unstored = self.unstored.as_ref().map(|&(key, _)| key);
        let pages = self.index.census().map(|page| unstored.map_or(page, |key| page.without(key)));
        self.append(Frame::Census(&format::encode_census(pages)));
        self.lazy.census_owed = false;
    }
}
