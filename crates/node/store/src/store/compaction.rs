//! Gives back the space of removed records, a bounded step at a time.
//!
//! A round picks the most wasteful segment and copies its live records to the end of the log. If the
//! segment holds removals or flags that still matter, a census is added to stand in for them. Only
//! when all that is durable is the segment deleted. A copy keeps its key, so a crash at any point
//! leaves each record once.

use std::collections::BTreeMap;
use std::io;

use super::{Mark, Store};
use crate::format::Frame;
use crate::index::Place;
use crate::log::Segment;
use crate::{Disk, Key};

/// What one step reads beyond keeping pace with new writes: under a millisecond's work.
const STEP_BYTES: u64 = 256 << 10;

/// Less waste than this is not worth a new file.
const SLACK_BYTES: u64 = 16 << 10;

/// The active segment waits this long, as most records in transit leave sooner and need no copy.
const SETTLE_MS: u64 = 3_000;

/// A segment that can't be read waits this long, so that others get their turn.
const UNREADABLE_REST_MS: u64 = 60_000;

#[derive(Debug, Default)]
pub(super) struct Compaction {
    phase: Phase,
    /// What may be a key's last durable version, until its newer one reaches the mark.
    pins: BTreeMap<(Key, Place), Mark>,
    /// Copies that are not yet durable, and where each came from.
    origins: BTreeMap<Place, (Key, Place)>,
    /// The active segment, and when it will have been worth compacting for long enough.
    settling: Option<(u32, u64)>,
    /// When a segment that is waiting becomes due.
    pub wake_ms: Option<u64>,
    /// Room that has been asked for, until there is that much or no round would give more.
    wanted_bytes: u64,
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// The victim, and its records that are yet to be copied, last first.
    Copying(u32, Vec<(Place, Key)>),
    /// Segments to delete once the mark is durable.
    Deleting(Vec<u32>, Mark),
}

impl Compaction {
    pub fn pin(&mut self, key: Key, place: Place, until: Mark) {
        self.pins.insert((key, place), until);
    }

    pub fn unpin(&mut self, key: Key) {
        self.pins.extract_if((key, Place::LOST)..(Key(key.0 + 1), Place::LOST), |_, _| true).for_each(drop);
    }

    pub fn unpin_where(&mut self, is_gone: impl Fn(Place) -> bool) {
        self.pins.retain(|&(_, place), _| !is_gone(place));
    }

    pub fn pins_in(&self, segment: u32) -> impl Iterator<Item = (Key, Place)> {
        self.pins.keys().copied().filter(move |(_, place)| place.segment == segment)
    }

    /// For when places, or the census that the round counts on, are no longer what it saw.
    pub fn abandon_round(&mut self) {
        self.phase = Phase::Idle;
    }

    pub fn handle_durable(&mut self, durable: Mark) {
        self.pins.retain(|_, until| *until > durable);
        self.origins.retain(|_, origin| self.pins.contains_key(origin));
    }
}

impl<D: Disk> Store<D> {
    /// Frees waste that would otherwise be left, if that can bring [`Self::room_bytes`] up to this.
    pub fn want_room(&mut self, bytes: u64) {
        let (room, waste) = (self.room_bytes(), self.log.size_bytes.saturating_sub(self.log.live_bytes));
        if room < bytes && bytes <= room + waste {
            self.compaction.wanted_bytes = self.compaction.wanted_bytes.max(bytes);
            self.changed = true;
        }
    }

    /// Takes the round as far as one step allows. Whatever is left waits for a sync or `wake_ms`.
    pub(super) fn compact(&mut self, now_ms: u64) -> io::Result<()> {
        self.compaction.wake_ms = None;
        if let Phase::Deleting(segments, mark) = &self.compaction.phase
            && *mark <= self.durable
        {
            segments.iter().try_for_each(|number| self.log.delete(*number))?;
            self.compaction.phase = Phase::Idle;
            // A crash could otherwise bring the files back.
            self.raise_mark();
        }
        // A new round's reserve may be the very space whose freeing is not yet durable.
        if self.retry.is_some() || self.log.freed_bytes > 0 && self.room_bytes() == 0 {
            return Ok(());
        }
        if matches!(self.compaction.phase, Phase::Idle)
            && let Some(victim) = self.choose_victim(now_ms)
        {
            self.log.active.take_if(|active| *active == victim);
            self.compaction.phase = Phase::Copying(victim, self.records_in(victim));
        }
        self.compaction.phase = match std::mem::take(&mut self.compaction.phase) {
            Phase::Copying(victim, records) => self.copy_step(victim, records, now_ms),
            phase => phase,
        };
        Ok(())
    }

    /// Takes back the copies that wait for the disk, where the originals are on it. Nothing else then waits behind them.
    pub(super) fn undo_copies(&mut self) {
        for (copy, (key, origin)) in std::mem::take(&mut self.compaction.origins) {
            if self.index.get(key) == Some(copy)
                && self.log.is_unsynced(copy)
                && !self.log.is_unsynced(origin)
                && self.compaction.pins.remove(&(key, origin)).is_some()
            {
                self.index.insert(key, origin);
                self.log.release(copy);
                self.log.hold(origin);
            }
        }
    }

    pub(super) fn dead_segments(&self) -> Vec<u32> {
        self.log
            .segments
            .iter()
            .filter(|(_, segment)| segment.live_bytes == 0)
            .map(|(number, _)| *number)
            .collect()
    }

    /// The segment with the least live share, among those that are worth a round now.
    fn choose_victim(&mut self, now_ms: u64) -> Option<u32> {
        let (census_bytes, segment_bytes) = (self.census_bytes(), self.log.segment_bytes);
        let total_gain = self.log.size_bytes.saturating_sub(self.log.live_bytes + census_bytes);
        // Waste of 5/8, with a round under way, keeps the files under twice the size of 150-byte records.
        let wasteful = total_gain > SLACK_BYTES.max(self.log.live_bytes * 5 / 8);
        // Space is short, or a large record could be refused for want of what is wasted.
        let is_wanted = self.room_bytes() < self.compaction.wanted_bytes;
        let tight = is_wanted || self.room_bytes() < (self.quota_bytes / 8).max(total_gain);
        let copies_for_each_gained = if is_wanted { 32 } else { 8 };
        // One census serves every segment that needs one, but only spare room may pay for it in advance.
        let served = self.log.segments.values().filter(|segment| segment.needs_census).count().max(1) as u64;
        let census_cost =
            census_bytes / if self.room_for_lazy_changes() >= census_bytes { served } else { 1 };
        let worthwhile = |segment: &Segment| {
            let live = u64::from(segment.live_bytes);
            // Net of the round's census, so that rounds shrink the log and come to an end.
            let cost = if segment.needs_census || self.lazy.census_owed { census_cost } else { 0 };
            let gain = u64::from(segment.len()).saturating_sub(live + cost);
            let free = live == 0 && self.log.active != Some(segment.name.number);
            gain > 0
                && (free
                    || wasteful && gain >= live / 2
                    || tight && gain >= live.max(segment_bytes / 2) / copies_for_each_gained)
        };

        let settling = self.compaction.settling.take();
        let mut best: Option<&Segment> = None;
        for (&number, segment) in self.log.segments.iter().filter(|(_, segment)| worthwhile(segment)) {
            let mut due_ms = segment.rest_until_ms;
            if self.log.active == Some(number) && !tight {
                let settling = settling.filter(|(waiting, _)| *waiting == number);
                let (_, settled_ms) =
                    self.compaction.settling.insert(settling.unwrap_or((number, now_ms + SETTLE_MS)));
                due_ms = due_ms.max(*settled_ms);
            }
            let share = |of: &Segment, other: &Segment| u64::from(of.live_bytes) * u64::from(other.len());
            if due_ms > now_ms {
                self.compaction.wake_ms =
                    Some(self.compaction.wake_ms.map_or(due_ms, |wake| wake.min(due_ms)));
            } else if best.is_none_or(|best| share(segment, best) < share(best, segment)) {
                best = Some(segment);
            }
        }
        if !is_wanted || best.is_none() {
            self.compaction.wanted_bytes = 0;
        }
        best.map(|segment| segment.name.number)
    }

    fn records_in(&self, victim: u32) -> Vec<(Place, Key)> {
        if self.log.segments.get(&victim).is_none_or(|segment| segment.live_bytes == 0) {
            return Vec::new();
        }
        let records = self.index.iter().filter(|(_, place)| place.segment == victim);
        let mut records: Vec<_> = records.map(|(key, place)| (place, key)).collect();
        records.sort_unstable_by(|a, b| b.cmp(a));
        records
    }

    /// Copies the records of one stretch of the victim, with one read. Returns the next phase.
    fn copy_step(&mut self, victim: u32, mut records: Vec<(Place, Key)>, now_ms: u64) -> Phase {
        if let Some(&(first, _)) = records.last() {
            // Reading four times what was just put lets compaction outrun any rate of puts.
            let limit = u64::from(first.end()) + STEP_BYTES + 4 * self.log.unsynced_bytes;
            let step =
                records.split_off(records.partition_point(|(place, _)| u64::from(place.end()) > limit));
            let span = Place { len: step[0].0.end() - first.offset, ..first };
            if self.copy(span, &step).is_err() {
                self.counts.failed_reads += 1;
                if let Some(victim) = self.log.segments.get_mut(&victim) {
                    victim.rest_until_ms = now_ms + UNREADABLE_REST_MS;
                }
                self.changed = true;
                return Phase::Idle;
            }
        }
        // The sync that this asks for brings the next step.
        self.raise_mark();
        if !records.is_empty() {
            return Phase::Copying(victim, records);
        }
        if self.lazy.census_owed || self.log.segments.get(&victim).is_some_and(|victim| victim.needs_census) {
            self.log_census();
        }
        let mut dead = self.dead_segments();
        dead.retain(|number| self.log.active != Some(*number) && !self.log.segments[number].needs_census);
        Phase::Deleting(dead, self.mark)
    }

    fn copy(&mut self, span: Place, records: &[(Place, Key)]) -> io::Result<()> {
        let (file, bytes) = self.log.read(span)?;
        for &(place, key) in records.iter().rev() {
            if self.index.get(key) != Some(place) {
                continue;
            }
            match Frame::decode(file, place.offset, &bytes[(place.offset - span.offset) as usize..]) {
                Some(Frame::Record { body, .. }) => {
                    let copy = self.append_record(key, body);
                    self.compaction.origins.insert(copy, (key, place));
                    self.counts.copied_bytes += u64::from(place.len);
                }
                _ => self.lose(key),
            }
        }
        Ok(())
    }
}
