//! What a store does for itself while its writes fail.
//!
//! What passes through memory must not pile up there, so the unsynced end of the log is laid out again without its
//! waste. And a disk that is really full has no room for compaction, which copies a whole segment behind all that waits.
//! So a rescue spends the disk's reserve on the last few records of a segment, syncs only those, and cuts the segment
//! back. Each step frees at least what it took. A jotted record passes what waits in the same way.
//!
//! Another program may take whatever is free for a moment. So a step draws only what it needs, and one that finds no room
//! punches holes where its segment has waste, which needs none.
//!
//! Segments are cut and deleted here before a census stands in for their lists, at the risk that a crash brings back
//! some removed records.

use std::cmp::Reverse;
use std::io;

use super::Store;
use crate::format::Frame;
use crate::index::Place;
use crate::log::{BLOCK_BYTES, Segment, movable_bytes, reserve_bytes};
use crate::{Disk, Key};

/// A segment whose last record found no room waits this long, so that others get their turn.
const FAILED_REST_MS: u64 = 20_000;

/// What a new file may take beyond its bytes: the rest of its last block, and its name.
const FILE_SLACK_BYTES: u64 = 3 * BLOCK_BYTES as u64;

/// A step whose sync is running.
#[derive(Debug)]
pub(super) struct Rescue {
    /// The victim, and its length once the copies are durable. A jotted record has none.
    cut: Option<(u32, u32)>,
    copies: Vec<Copy>,
}

#[derive(Debug)]
struct Copy {
    key: Key,
    from: Place,
    to: Place,
}

impl<D: Disk> Store<D> {
    /// For a disk that is really full. True if it needs a sync.
    pub(super) fn make_room(&mut self, now_ms: u64) -> bool {
        self.tidy_tail();
        self.shed_dead_segments();
        self.is_out_of_room = !self.begin_rescue(now_ms);
        !self.is_out_of_room || self.pass_jotted(now_ms)
    }

    pub(super) fn keep_reserve(&mut self) {
        self.log.disk.set_reserve(reserve_bytes(self.log.segment_bytes));
    }

    /// Moves the live records that are not yet durable to new segments, and forgets all else that is not.
    pub(super) fn tidy_tail(&mut self) {
        self.undo_copies();
        let mut waiting = Vec::from_iter(self.index.iter().filter(|(_, place)| self.log.is_unsynced(*place)));
        waiting.sort_unstable_by_key(|&(_, place)| place);
        waiting.iter().for_each(|&(_, place)| self.log.release(place));
        self.compaction.abandon_round();
        self.compaction.unpin_where(|place| self.log.is_unsynced(place));
        let tails = self.log.take_tails();
        for (key, place) in waiting {
            let body = tails.body(place);
            let place = self.append(Frame::Record { key, flagged: self.index.is_flagged(key), body });
            self.log.hold(place);
            self.index.insert(key, place);
        }
        (self.lazy.census_owed, self.tidy_bytes) = (true, self.log.unsynced_bytes);
    }

    fn shed_dead_segments(&mut self) {
        let mut dead = self.dead_segments();
        dead.retain(|&number| self.compaction.pins_in(number).next().is_none());
        for number in dead {
            if self.log.delete(number).is_ok() {
                self.lazy.census_owed = true;
                self.compaction.abandon_round();
            }
        }
    }

    fn begin_rescue(&mut self, now_ms: u64) -> bool {
        let Some(victim) = self.most_wasteful(now_ms) else { return false };
        // A version that is pinned here is saved by making the latest one durable.
        let mut needed = self.needed_in(victim);
        let len = self.log.segments[&victim].len();
        let is_stuck =
            |&(_, last): &(Key, Place)| u64::from(last.len) > movable_bytes(self.log.segment_bytes);
        if let Some((_, last)) = needed.last().filter(|it| is_stuck(it) && len - it.1.end() >= BLOCK_BYTES) {
            let rescue = Rescue { cut: Some((victim, last.end())), copies: Vec::new() };
            return self.write_rescue(now_ms, rescue, Ok(()));
        }
        let mut copies = Vec::new();
        let copied = self.copy_apart(&mut needed, &mut copies);
        let cut = Some((victim, needed.last().map_or(0, |(_, place)| place.end())));
        self.write_rescue(now_ms, Rescue { cut, copies }, copied)
    }

    /// In the order of their places.
    fn needed_in(&self, segment: u32) -> Vec<(Key, Place)> {
        let live = self.index.iter().filter(|(_, place)| place.segment == segment);
        let mut needed = Vec::from_iter(live.chain(self.compaction.pins_in(segment)));
        needed.sort_unstable_by_key(|&(_, place)| place);
        needed
    }

    fn punch_waste(&mut self, victim: u32) {
        let (file, mut start) = (self.log.segments[&victim].name.id(), 0_u32);
        for (_, place) in self.needed_in(victim) {
            let hole = start.next_multiple_of(BLOCK_BYTES)..place.offset - place.offset % BLOCK_BYTES;
            if !hole.is_empty() {
                self.log.disk.punch(file, hole.start.into()..hole.end.into());
                self.lazy.census_owed = true;
            }
            start = place.end();
        }
    }

    fn pass_jotted(&mut self, now_ms: u64) -> bool {
        let jotted = self.jotted.and_then(|key| Some((key, self.index.get(key)?)));
        let Some(jotted) = jotted.filter(|&(_, place)| self.log.is_unsynced(place)) else { return false };
        let mut copies = Vec::new();
        let copied = self.copy_apart(&mut vec![jotted], &mut copies);
        self.write_rescue(now_ms, Rescue { cut: None, copies }, copied)
    }

    /// The copies get segments of their own, which can be written ahead of all that waits.
    fn copy_apart(&mut self, needed: &mut Vec<(Key, Place)>, copies: &mut Vec<Copy>) -> io::Result<()> {
        self.log.active = None;
        let copied = self.copy_last(needed, copies);
        self.log.active = None;
        copied
    }

    fn write_rescue(&mut self, now_ms: u64, rescue: Rescue, copied: io::Result<()>) -> bool {
        let bytes = rescue.copies.iter().map(|copy| u64::from(copy.to.len)).sum::<u64>() + FILE_SLACK_BYTES;
        // A jotted record frees nothing, so it leaves a step what that needs.
        let spare = reserve_bytes(self.log.segment_bytes).saturating_sub(bytes);
        let kept =
            if rescue.cut.is_some() { 0 } else { spare.min(reserve_bytes(self.log.segment_bytes) / 2) };
        self.log.disk.draw_reserve(bytes, kept - kept % u64::from(BLOCK_BYTES));
        let first = rescue.copies.first().map_or(u32::MAX, |copy| copy.to.segment);
        if let Err(error) = copied.and_then(|()| self.log.write_from(first)) {
            if let Some((victim, _)) = rescue.cut.filter(|_| super::is_full(&error)) {
                self.punch_waste(victim);
            }
            self.end_rescue(now_ms, rescue, false);
            return false;
        }
        (self.rescue, self.syncing) = (Some(rescue), Some(self.durable));
        true
    }

    /// True if it has made room.
    pub(super) fn end_rescue(&mut self, now_ms: u64, rescue: Rescue, is_synced: bool) -> bool {
        let Rescue { cut, copies } = rescue;
        if !is_synced {
            self.log.abandon(copies.iter().map(|copy| copy.to.segment));
        }
        for Copy { key, from, to } in copies.into_iter().filter(|_| is_synced) {
            match self.index.get(key) {
                Some(place) if place == from => {
                    self.index.insert(key, to);
                    self.log.release(from);
                    self.log.hold(to);
                    self.compaction.unpin(key);
                }
                Some(_) => self.compaction.pin(key, to, self.mark),
                None => {}
            }
        }
        let Some((victim, cut)) = cut else {
            // The last jotted record's file goes back to the reserve.
            self.shed_dead_segments();
            self.keep_reserve();
            return false;
        };
        let is_cut = is_synced && {
            self.compaction.unpin_where(|place| place.segment == victim && place.offset >= cut);
            self.lazy.census_owed = true;
            self.log.cut(victim, cut).is_ok()
        };
        if let Some(victim) = self.log.segments.get_mut(&victim).filter(|_| !is_cut) {
            victim.rest_until_ms = now_ms + FAILED_REST_MS;
        }
        self.keep_reserve();
        is_cut
    }

    /// The durable segment that frees most for what it costs to copy.
    fn most_wasteful(&self, now_ms: u64) -> Option<u32> {
        let kept = |segment: &Segment| {
            let pinned = self.compaction.pins_in(segment.name.number).map(|(_, place)| place.len);
            segment.live_bytes + pinned.sum::<u32>()
        };
        let rested = self.log.segments.values().filter(|it| it.is_durable() && it.rest_until_ms <= now_ms);
        rested
            .map(|segment| (segment, kept(segment)))
            .filter(|&(segment, kept)| segment.len() - kept >= BLOCK_BYTES.max(kept / 8))
            .filter(|(segment, _)| !self.log.disk.is_shared(segment.name.id()))
            .min_by_key(|&(segment, kept)| {
                (u64::from(kept) * 1000 / u64::from(segment.len()), Reverse(segment.len()))
            })
            .map(|(segment, _)| segment.name.number)
    }

    /// Takes records off the end of `needed`: at least one, and as many as half the reserve holds.
    fn copy_last(&mut self, needed: &mut Vec<(Key, Place)>, copies: &mut Vec<Copy>) -> io::Result<()> {
        let mut copied_bytes = 0;
        while let Some(&(key, _)) = needed.last() {
            let from = self.index.get(key).unwrap_or(Place::LOST);
            copied_bytes += u64::from(from.len);
            if !copies.is_empty() && copied_bytes > reserve_bytes(self.log.segment_bytes) / 2 {
                break;
            }
            if self.log.size_bytes + self.log.freed_bytes + u64::from(from.len) > self.quota_bytes {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
            match self.get(key) {
                _ if copies.iter().any(|copy| copy.key == key) => {}
                Ok(body) => {
                    let to =
                        self.append(Frame::Record { key, flagged: self.index.is_flagged(key), body: &body });
                    copies.push(Copy { key, from, to });
                }
                Err(super::Error::Disk(error)) => return Err(error),
                Err(_) => {}
            }
            needed.pop();
        }
        Ok(())
    }
}
