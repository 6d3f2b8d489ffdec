//! Removals and flags: changes that nobody waits for, which ride on the next write and sync. Unhurried records do too, if
//! that comes soon.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant};

use super::Store;
use crate::format::{self, CENSUS_ENTRY_BYTES, Frame, RECORD_OVERHEAD_BYTES};
use crate::log::BLOCK_BYTES;
use crate::{Disk, Key};

/// Linux writes a dirty page back after this long anyway, so a sync then adds little wear.
const SYNC_AFTER_MS: u64 = 30_000;

/// Whatever is written stays in memory until a sync, so this much earns one at once.
const SYNC_AFTER_BYTES: u64 = 64 << 10;

/// Each sync writes a whole block of flash, so unhurried records wait this long for others, or until they fill one.
const UNHURRIED_MS: u64 = 50;

/// For the same reason, a quick disk that is kept busy syncs no more often than a card does. It is busy once it has run so
/// many syncs ahead of half that rate. See journal/turns.md.
const SYNC_GAP_MS: u64 = 30;
const MOST_SYNCS_AHEAD: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Lazy {
    /// Keys removed, and keys flagged, since the last write.
    pub removed: Vec<Key>,
    pub flagged: Vec<Key>,
    /// Whether the log lacks some earlier changes, which only a census can now make up for.
    pub census_owed: bool,
    /// When to sync, if no put has done so by then.
    pub sync_ms: Option<u64>,
    spaces_syncs: bool,
    syncs: Allowance,
    /// Nothing small is written until then.
    held_until_ms: u64,
}

impl<D: Disk> Store<D> {
    /// What is put here asks for no sync of its own for a moment.
    pub fn unhurried<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let (hurried, outcome) = (self.hurried, write(self));
        self.hurried = hurried;
        outcome
    }

    /// From now on, small writes that come thick and fast wait for each other.
    pub fn space_syncs(&mut self) {
        self.lazy.spaces_syncs = true;
    }

    /// The next write doesn't.
    pub fn rush(&mut self) {
        self.lazy.held_until_ms = 0;
    }

    pub(super) fn note_sync(&mut self, now_ms: u64) {
        let Lazy { spaces_syncs, syncs, held_until_ms, .. } = &mut self.lazy;
        let (now, each) =
            (Instant::ZERO + Duration::from_millis(now_ms), Duration::from_millis(2 * SYNC_GAP_MS));
        let busy = each * MOST_SYNCS_AHEAD;
        syncs.spend(now, each);
        syncs.forgive_beyond(now, 2 * busy);
        *held_until_ms = if *spaces_syncs && syncs.owed(now) > busy { now_ms + SYNC_GAP_MS } else { 0 };
    }

    /// When what has changed may be written. Two blocks waste little.
    pub(super) fn next_write_ms(&self) -> u64 {
        let is_small = match self.log.unsynced_bytes {
            0 => !(self.lazy.removed.is_empty() && self.lazy.flagged.is_empty()),
            bytes => bytes < 2 * u64::from(BLOCK_BYTES),
        };
        if is_small { self.lazy.held_until_ms } else { 0 }
    }

    /// Somebody waits for all that has been put so far.
    pub fn hurry(&mut self) {
        self.changed |=
            std::mem::replace(&mut self.hurried, self.mark) < self.mark && self.durable < self.mark;
    }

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
        let (wait_ms, most_bytes) = match self.mark > self.durable {
            true => (UNHURRIED_MS, BLOCK_BYTES.into()),
            false => (SYNC_AFTER_MS, SYNC_AFTER_BYTES),
        };
        let sync_ms = self.lazy.sync_ms.unwrap_or(u64::MAX).min(now_ms + wait_ms);
        self.lazy.sync_ms = Some(sync_ms);
        sync_ms <= now_ms || self.log.unsynced_bytes > most_bytes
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
