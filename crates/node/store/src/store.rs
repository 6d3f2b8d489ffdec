//! The store's operations, its quota, and group commit.

mod compaction;
mod lazy;
mod recovery;
mod rescue;
mod strays;

use std::io::{self, ErrorKind};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{Frame, MAX_RECORD_BYTES, MAX_RECORDS, RECORD_OVERHEAD_BYTES};
use crate::index::{Index, Place};
use crate::log::Log;
use crate::{Disk, Key};
use compaction::Compaction;
use lazy::Lazy;
use rescue::Rescue;
pub use strays::Strays;

/// Large enough that making files costs little, and small enough to read whole at opening.
const MAX_SEGMENT_BYTES: u64 = 4 << 20;

/// Compaction needs room for a segment, so a segment must be a small share of the quota.
const MIN_SEGMENTS_IN_QUOTA: u64 = 32;

/// Bounds memory while the disk is stalled. It is room for several of the largest messages.
const MAX_UNSYNCED_BYTES: u64 = 64 << 20;

/// The wait after a disk failure doubles between these: a glitch costs little, and so does a dead disk.
const MIN_RETRY_MS: u64 = 50;
const MAX_RETRY_MS: u64 = 5_000;

/// A sync has hung once it has taken this long, and a millisecond for each of so many bytes, which the slowest card beats.
const HUNG_AFTER_MS: u64 = 20_000;
const LEAST_BYTES_PER_MS: u64 = 1_000;

/// While writes fail, the waste among what waits is dropped whenever that has grown by this share of a segment.
const TIDY_EVERY_PARTS: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most that the files' sizes may add up to.
    pub quota_bytes: u64,
    /// Salts the checksums of new files, and must be unknown to senders. It may change at each boot.
    pub seed: u64,
}

/// A point in the order of writes, since this opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u64);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the storage quota is used up")]
    Quota,
    #[error("too much is waiting for a slow or failing disk")]
    Backlog,
    #[error("a record of {0} bytes is over the limit of {MAX_RECORD_BYTES}")]
    TooLarge(usize),
    #[error("no record has this key")]
    NoSuchKey,
    #[error("the record is corrupt")]
    Corrupt,
    #[error("the store has format version {0}, which this program cannot read")]
    Version(u32),
    #[error("the store did not make {0}: move it out of the folder")]
    ForeignFile(crate::FileId),
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
}

/// The store's size now, and counts since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub records: u64,
    /// The records' bytes with their headers.
    pub live_bytes: u64,
    /// The files' sizes, with what is about to be written.
    pub file_bytes: u64,
    pub peak_file_bytes: u64,
    pub unsynced_bytes: u64,
    pub written_bytes: u64,
    /// The part of `written_bytes` that compaction copied.
    pub copied_bytes: u64,
    pub syncs: u64,
    pub failed_syncs: u64,
    pub failed_writes: u64,
    pub failed_reads: u64,
    pub corrupt_records: u64,
    /// Torn or corrupt bytes that were skipped at opening.
    pub damaged_bytes: u64,
    /// Whether the last write or sync failed, or the running sync has hung.
    pub failing: bool,
    pub hung: bool,
}

/// Opaque records on a [`Disk`]. The crate's documentation shows how to drive it.
#[derive(Debug)]
pub struct Store<D> {
    log: Log<D>,
    index: Index,
    compaction: Compaction,
    quota_bytes: u64,
    lazy: Lazy,
    mark: Mark,
    durable: Mark,
    /// The last mark that somebody waits for.
    hurried: Mark,
    /// What the running sync covers.
    syncing: Option<Mark>,
    /// When the running sync will have hung, unless it has already.
    hangs_at_ms: Option<u64>,
    retry: Option<Retry>,
    rescue: Option<Rescue>,
    is_out_of_room: bool,
    is_over_user_quota: bool,
    jotted: Option<Key>,
    /// In the index it is like a record that is lost.
    unstored: Option<(Key, Bytes)>,
    /// What was unsynced when the tail was last tidied.
    tidy_bytes: u64,
    /// Whether `drive` may have anything to do.
    changed: bool,
    counts: Stats,
}

#[derive(Clone, Copy, Debug)]
struct Retry {
    at_ms: u64,
    wait_ms: u64,
}

impl<D: Disk> Store<D> {
    /// Opens the store, and shows `replay` each record once. All of them are covered by [`Self::mark`],
    /// which is durable at once unless the disk is failing.
    ///
    /// The order is not that of the puts, as compaction moves records. A record that was removed
    /// after the last sync began may be among them.
    pub fn open(disk: D, config: Config, replay: impl FnMut(Key, &[u8])) -> Result<Self, Error> {
        let mut log = Log::new(disk, segment_bytes(config.quota_bytes), config.seed);
        let (index, damaged_bytes) = recovery::rebuild_index(&mut log)?;
        recovery::replay(&mut log, &index, replay)?;
        let mut store = Self {
            counts: Stats { damaged_bytes, peak_file_bytes: log.size_bytes, ..Stats::default() },
            log,
            index,
            compaction: Compaction::default(),
            quota_bytes: config.quota_bytes,
            lazy: Lazy::default(),
            mark: Mark::default(),
            durable: Mark::default(),
            hurried: Mark::default(),
            syncing: None,
            hangs_at_ms: None,
            retry: None,
            rescue: None,
            is_out_of_room: false,
            is_over_user_quota: false,
            jotted: None,
            unstored: None,
            tidy_bytes: 0,
            changed: true,
        };
        if store.log.disk.mend().is_err() {
            store.raise_mark();
            store.back_off(0);
        } else {
            store.keep_reserve();
        }
        Ok(store)
    }

    /// Nothing is dropped for a lower quota. The store takes no more until it is within it.
    pub fn set_quota(&mut self, quota_bytes: u64) {
        (self.quota_bytes, self.log.segment_bytes, self.changed) =
            (quota_bytes, segment_bytes(quota_bytes), true);
    }

    /// Adds a record under the lowest free key. It is safe once [`Self::durable`] reaches [`Self::mark`].
    pub fn put(&mut self, record: &[u8]) -> Result<Key, Error> {
        self.write(None, record, self.room_bytes())
    }

    /// Changes a record. A crash leaves the old or the new, where a put and a removal could leave neither.
    /// The new one is not flagged.
    pub fn replace(&mut self, key: Key, record: &[u8]) -> Result<(), Error> {
        self.write(Some(key), record, self.room_bytes()).map(drop)
    }

    /// Puts or replaces a record of a few bytes that even a full store must take. It may use the room that is kept
    /// for removals. On a disk that is really full, the latest one passes whatever does not fit.
    pub fn jot(&mut self, key: Option<Key>, record: &[u8]) -> Result<Key, Error> {
        self.write(key, record, self.room_for_lazy_changes()).inspect(|&key| self.jotted = Some(key))
    }

    /// Gives a key to bytes that stay in memory, and take nothing of the quota. Only one is held at a time.
    pub fn hold_unstored(&mut self, record: Bytes) -> Result<Key, Error> {
        if self.unstored.is_some() || self.index.len() == MAX_RECORDS {
            return Err(Error::Quota);
        }
        let key = self.index.lowest_free();
        self.index.insert(key, Place::LOST);
        // No frame will supersede the key's last record, whose removal may not have been written yet.
        (self.unstored, self.lazy.census_owed, self.changed) = (Some((key, record)), true, true);
        Ok(key)
    }

    /// The length of those bytes, if this is their key. [`Self::record_len`] is zero for it.
    pub fn unstored_len(&self, key: Key) -> Option<usize> {
        self.unstored.as_ref().filter(|(held, _)| *held == key).map(|(_, record)| record.len())
    }

    /// What [`Stats::live_bytes`] should be.
    pub fn recount_live_bytes(&self) -> u64 {
        self.index.iter().map(|(_, place)| u64::from(place.len)).sum()
    }

    /// Reads a record, durable or not. A corrupt record keeps its key until it is removed.
    pub fn get(&mut self, key: Key) -> Result<Bytes, Error> {
        let place = self.index.get(key).ok_or(Error::NoSuchKey)?;
        if place == Place::LOST {
            return self
                .unstored
                .clone()
                .filter(|(held, _)| *held == key)
                .map(|(_, it)| it)
                .ok_or(Error::Corrupt);
        }
        let (file, bytes) = self.log.read(place).inspect_err(|_| {
            self.counts.failed_reads += 1;
            // A new copy must not share the fate of this file.
            self.log.active.take_if(|active| *active == place.segment);
        })?;
        if Frame::decode(file, place.offset, &bytes).is_none() {
            self.lose(key);
            return Err(Error::Corrupt);
        }
        Ok(Bytes::from(bytes).slice(RECORD_OVERHEAD_BYTES..))
    }

    /// A record's length, without reading it.
    pub fn record_len(&self, key: Key) -> Option<usize> {
        self.index.get(key).map(Place::body_len)
    }

    /// Removes a record, if there is one. This never fails, and asks for no sync.
    pub fn remove(&mut self, key: Key) {
        if let Some(place) = self.index.remove(key) {
            self.log.release(place);
            self.compaction.unpin(key);
            self.jotted.take_if(|jotted| *jotted == key);
            self.unstored.take_if(|(held, _)| *held == key);
            self.lazy.removed.push(key);
            self.changed = true;
        }
    }

    /// Sets a record's one flag, without rewriting the record. Like a removal, this asks for no sync
    /// and may be undone by a crash. Only [`Self::replace`] clears it.
    pub fn flag(&mut self, key: Key) {
        if self.index.set_flag(key, true) {
            self.lazy.flagged.push(key);
            self.changed = true;
        }
    }

    pub fn is_flagged(&self, key: Key) -> bool {
        self.index.is_flagged(key)
    }

    /// The mark that covers every put and replacement so far.
    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// Everything up to this mark survives a power loss. It only rises, and waits while the disk fails.
    pub fn durable(&self) -> Mark {
        self.durable
    }

    /// What the quota has left for records, each of which also takes [`RECORD_OVERHEAD_BYTES`].
    pub fn room_bytes(&self) -> u64 {
        // A segment is kept back for removals and flags.
        self.room_for_lazy_changes().saturating_sub(self.log.segment_bytes)
    }

    /// Whether what waits does not fit the disk, and the last try found no more waste to free.
    pub fn is_out_of_room(&self) -> bool {
        self.is_out_of_room && self.syncing.is_none()
    }

    /// Whether the last write that failed met a limit on its user, and not the end of the disk.
    pub fn is_over_user_quota(&self) -> bool {
        self.is_over_user_quota
    }

    /// Writes what has gathered, and does a bounded step of compaction. Call it after each batch of
    /// operations, after [`Self::handle_sync`], and at the deadline.
    ///
    /// If it returns true, sync the disk and report to [`Self::handle_sync`]. One sync runs at a time.
    #[must_use = "true asks for a sync"]
    pub fn drive(&mut self, now_ms: u64) -> bool {
        if self.deadline_ms().is_none_or(|deadline| deadline > now_ms) {
            return false;
        }
        if self.hangs_at_ms.take().is_some() {
            return false;
        }
        let wants_sync = self.write_out(now_ms);
        wants_sync.then(|| self.note_sync(now_ms));
        self.hangs_at_ms =
            wants_sync.then(|| now_ms + HUNG_AFTER_MS + self.log.unsynced_bytes / LEAST_BYTES_PER_MS);
        wants_sync
    }

    fn write_out(&mut self, now_ms: u64) -> bool {
        (self.changed, self.is_out_of_room) = (false, false);
        if self.retry.is_some()
            && self.log.unsynced_bytes > self.tidy_bytes + self.log.segment_bytes / TIDY_EVERY_PARTS
        {
            self.tidy_tail();
        }
        self.log_lazy_changes();
        let deleted = self.compact(now_ms);
        let mended = deleted.and_then(|()| if self.retry.is_some() { self.log.disk.mend() } else { Ok(()) });
        if let Err(error) = mended.and_then(|()| self.log.write()) {
            self.counts.failed_writes += 1;
            self.back_off(now_ms);
            self.is_over_user_quota = error.kind() == ErrorKind::QuotaExceeded;
            return is_full(&error) && self.make_room(now_ms);
        }
        if self.retry.is_some() || self.lazy_sync_due(now_ms) {
            self.raise_mark();
        }
        self.syncing = (self.hurried > self.durable).then_some(self.mark);
        self.syncing.is_some()
    }

    /// Takes the result of the sync that [`Self::drive`] asked for. The store repairs a failure by itself.
    pub fn handle_sync(&mut self, now_ms: u64, succeeded: bool) {
        let Some(covered) = self.syncing.take() else { return };
        self.log.handle_sync(succeeded);
        (self.lazy.sync_ms, self.hangs_at_ms) = (None, None);
        self.counts.syncs += 1;
        self.counts.failed_syncs += u64::from(!succeeded);
        self.changed = true;
        if let Some(rescue) = self.rescue.take() {
            if self.end_rescue(now_ms, rescue, succeeded) {
                self.retry = Some(Retry { at_ms: now_ms, wait_ms: MIN_RETRY_MS });
            }
        } else if succeeded {
            (self.durable, self.tidy_bytes) = (covered, 0);
            self.compaction.handle_durable(covered);
            if self.retry.take().is_some() {
                self.keep_reserve();
            }
        } else {
            self.back_off(now_ms);
        }
    }

    /// When [`Self::drive`] is next needed: 0 for at once, and `None` while idle or hung.
    pub fn deadline_ms(&self) -> Option<u64> {
        match self.retry {
            _ if self.syncing.is_some() => self.hangs_at_ms,
            Some(retry) => Some(retry.at_ms),
            None if self.changed => Some(self.next_write_ms()),
            None => self.compaction.wake_ms.into_iter().chain(self.lazy.sync_ms).min(),
        }
    }

    pub fn stats(&self) -> Stats {
        let hung = self.syncing.is_some() && self.hangs_at_ms.is_none();
        Stats {
            records: self.index.len() as u64,
            live_bytes: self.log.live_bytes,
            file_bytes: self.log.size_bytes,
            unsynced_bytes: self.log.unsynced_bytes,
            written_bytes: self.log.written_bytes,
            failing: self.retry.is_some() || hung,
            hung,
            ..self.counts
        }
    }

    pub fn disk(&self) -> &D {
        &self.log.disk
    }

    /// For the driver's syncs and faults. Files must be left to the store.
    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.log.disk
    }

    /// Ends the store as a crash would, writing nothing more.
    pub fn into_disk(self) -> D {
        self.log.disk
    }

    fn write(&mut self, replaced: Option<Key>, record: &[u8], room_bytes: u64) -> Result<Key, Error> {
        crate::trial::check(record);
        let key = match replaced {
            Some(key) => self.index.get(key).map(|_| key).ok_or(Error::NoSuchKey)?,
            None if self.index.len() == MAX_RECORDS => return Err(Error::Quota),
            None => self.index.lowest_free(),
        };
        self.admit(record, room_bytes)?;
        self.index.set_flag(key, false);
        self.append_record(key, record);
        Ok(key)
    }

    fn admit(&self, record: &[u8], room_bytes: u64) -> Result<(), Error> {
        let frame_bytes = (RECORD_OVERHEAD_BYTES + record.len()) as u64;
        if record.len() > MAX_RECORD_BYTES {
            Err(Error::TooLarge(record.len()))
        } else if frame_bytes > room_bytes {
            Err(Error::Quota)
        } else if self.log.unsynced_bytes + frame_bytes > MAX_UNSYNCED_BYTES {
            Err(Error::Backlog)
        } else {
            Ok(())
        }
    }

    /// Keeps back what compaction needs: a segment for copies, and 3/4 of one for a census.
    fn room_for_lazy_changes(&self) -> u64 {
        self.quota_bytes
            .saturating_sub(self.log.size_bytes + self.log.freed_bytes + self.log.segment_bytes * 7 / 4)
    }

    fn raise_mark(&mut self) {
        self.mark.0 += 1;
        self.hurried = self.mark;
    }

    fn append(&mut self, frame: Frame) -> Place {
        let place = self.log.append(frame);
        self.counts.peak_file_bytes = self.counts.peak_file_bytes.max(self.log.size_bytes);
        place
    }

    fn append_record(&mut self, key: Key, record: &[u8]) -> Place {
        let place = self.append(Frame::Record { key, flagged: self.index.is_flagged(key), body: record });
        self.log.hold(place);
        self.raise_mark();
        self.changed = true;
        if let Some(previous) = self.index.insert(key, place) {
            self.log.release(previous);
            self.compaction.pin(key, previous, self.mark);
        }
        place
    }

    fn lose(&mut self, key: Key) {
        if let Some(place) = self.index.insert(key, Place::LOST) {
            self.log.release(place);
            self.counts.corrupt_records += 1;
        }
    }

    fn back_off(&mut self, now_ms: u64) {
        let wait_ms = self.retry.map_or(MIN_RETRY_MS, |retry| (retry.wait_ms * 2).min(MAX_RETRY_MS));
        self.retry = Some(Retry { at_ms: now_ms + wait_ms, wait_ms });
    }
}

/// Whether a write failed for want of room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn segment_bytes(quota_bytes: u64) -> u64 {
    (quota_bytes / MIN_SEGMENTS_IN_QUOTA).min(MAX_SEGMENT_BYTES)
}
