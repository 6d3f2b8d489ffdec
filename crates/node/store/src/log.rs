//! The log's files, called segments, and their ends that are not yet durable.
//!
//! Every byte stays in memory until a sync has covered it. After a failed write or sync nothing
//! unsynced can be trusted, so each file is cut back to its durable length and the same bytes are
//! written again.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use crate::Disk;
use crate::format::{FileName, Frame, RECORD_OVERHEAD_BYTES};
use crate::index::Place;

/// Less waste than a block frees nothing.
pub const BLOCK_BYTES: u32 = 4096;

/// What is set aside on the disk. The quota keeps back more than that.
pub fn reserve_bytes(segment_bytes: u64) -> u64 {
    (segment_bytes / 4).min(256 << 10)
}

/// The largest record that a full disk has room to move. A larger one begins a segment, so that no waste lies before it.
pub fn movable_bytes(segment_bytes: u64) -> u64 {
    (reserve_bytes(segment_bytes) * 3 / 4).max(BLOCK_BYTES.into())
}

#[derive(Debug)]
pub struct Segment {
    pub name: FileName,
    /// The bytes of frames that the index points to.
    pub live_bytes: u32,
    /// Whether it holds removals or flags that no census since opening repeats. An older census does
    /// not count: it may name a key whose new record a crash lost, and so spare the removed one.
    pub needs_census: bool,
    /// Compaction leaves the segment alone until then.
    pub rest_until_ms: u64,
    durable_len: u32,
    /// Everything after `durable_len`, of which the disk has been given `tail_written`.
    tail: Vec<u8>,
    tail_written: usize,
    /// Whether the disk may have a file of this name.
    has_file: bool,
}

impl Segment {
    fn new(name: FileName, durable_len: u32) -> Self {
        Self {
            name,
            live_bytes: 0,
            needs_census: false,
            rest_until_ms: 0,
            durable_len,
            tail: Vec::new(),
            tail_written: 0,
            has_file: durable_len > 0,
        }
    }

    pub fn len(&self) -> u32 {
        self.durable_len + self.tail.len() as u32
    }

    pub fn is_durable(&self) -> bool {
        self.tail.is_empty()
    }
}

/// Ends that have been taken off their segments, each with the offset at which it began.
pub struct Tails(BTreeMap<u32, (u32, Vec<u8>)>);

impl Tails {
    pub fn body(&self, place: Place) -> &[u8] {
        let (start, tail) = &self.0[&place.segment];
        &tail[(place.offset - start) as usize + RECORD_OVERHEAD_BYTES..(place.end() - start) as usize]
    }
}

#[derive(Debug)]
pub struct Log<D> {
    pub disk: D,
    pub segments: BTreeMap<u32, Segment>,
    /// The segment that takes appends. It is the last.
    pub active: Option<u32>,
    /// A segment grows past this only to hold one larger frame alone.
    pub segment_bytes: u64,
    pub size_bytes: u64,
    pub live_bytes: u64,
    pub unsynced_bytes: u64,
    pub written_bytes: u64,
    /// The size of deleted files that a crash could still bring back.
    pub freed_bytes: u64,
    freed_bytes_at_write: u64,
    /// Numbers start at 1, which leaves 0 for [`Place::LOST`].
    last_number: u32,
    /// No segment below this has a tail.
    first_unsynced: u32,
    must_rewind: bool,
    name: u32,
    seed: u64,
}

impl<D: Disk> Log<D> {
    pub fn new(disk: D, segment_bytes: u64, seed: u64) -> Self {
        Self {
            disk,
            segments: BTreeMap::new(),
            active: None,
            segment_bytes,
            size_bytes: 0,
            live_bytes: 0,
            unsynced_bytes: 0,
            written_bytes: 0,
            freed_bytes: 0,
            freed_bytes_at_write: 0,
            last_number: 0,
            first_unsynced: 0,
            must_rewind: false,
            name: FileName::new_log(seed),
            seed,
        }
    }

    /// Takes in a file found at opening, oldest first.
    pub fn adopt(&mut self, name: FileName, len: u32) {
        self.segments.insert(name.number, Segment::new(name, len));
        self.size_bytes += u64::from(len);
        (self.name, self.last_number) = (name.log, name.number);
        self.first_unsynced = name.number;
    }

    /// Adds a frame, in memory only.
    pub fn append(&mut self, frame: Frame) -> Place {
        let len = frame.encoded_len() as u32;
        let active = self.active.and_then(|number| self.segments.get_mut(&number));
        let leads =
            matches!(frame, Frame::Record { .. }) && u64::from(len) > movable_bytes(self.segment_bytes);
        let fits = |segment: &&mut Segment| !leads && u64::from(segment.len() + len) <= self.segment_bytes;
        let segment = match active.filter(fits) {
            Some(segment) => segment,
            None => {
                self.last_number += 1;
                self.active = Some(self.last_number);
                let name = FileName::new(self.name, self.last_number, self.seed);
                self.segments.entry(name.number).or_insert(Segment::new(name, 0))
            }
        };
        let place = Place { segment: segment.name.number, offset: segment.len(), len };
        frame.encode(segment.name, place.offset, &mut segment.tail);
        self.size_bytes += u64::from(len);
        self.unsynced_bytes += u64::from(len);
        if let Frame::Census(_) = frame {
            self.segments.values_mut().for_each(|segment| segment.needs_census = false);
        }
        self.note(place.segment, frame);
        place
    }

    /// Notes that a segment has this frame.
    pub fn note(&mut self, number: u32, frame: Frame) {
        if !matches!(frame, Frame::Record { .. }) {
            self.segments.entry(number).and_modify(|segment| segment.needs_census = true);
        }
    }

    /// Counts a frame as live.
    pub fn hold(&mut self, place: Place) {
        if let Some(segment) = self.segments.get_mut(&place.segment) {
            segment.live_bytes += place.len;
            self.live_bytes += u64::from(place.len);
        }
    }

    /// Counts a frame that was live as waste.
    pub fn release(&mut self, place: Place) {
        if let Some(segment) = self.segments.get_mut(&place.segment) {
            segment.live_bytes -= place.len;
            self.live_bytes -= u64::from(place.len);
        }
    }

    /// Reads a stretch of a segment, taking what is unsynced from memory.
    pub fn read(&mut self, span: Place) -> io::Result<(FileName, Vec<u8>)> {
        let segment = self.segments.get(&span.segment).ok_or(ErrorKind::NotFound)?;
        let mut bytes = vec![0; span.len as usize];
        let durable_len = segment.durable_len.saturating_sub(span.offset).min(span.len);
        let (durable, unsynced) = bytes.split_at_mut(durable_len as usize);
        if !durable.is_empty() {
            self.disk.read_at(segment.name.id(), span.offset.into(), durable)?;
        }
        let start = span.offset.saturating_sub(segment.durable_len) as usize;
        unsynced.copy_from_slice(&segment.tail[start..start + unsynced.len()]);
        Ok((segment.name, bytes))
    }

    /// Gives the disk all that it lacks, in one write for each segment. No sync may be running.
    pub fn write(&mut self) -> io::Result<()> {
        self.write_from(self.first_unsynced)
    }

    /// The same for this segment and later ones alone.
    pub fn write_from(&mut self, first: u32) -> io::Result<()> {
        // An early return leaves the flag set.
        if std::mem::replace(&mut self.must_rewind, true) {
            self.rewind()?;
        }
        for (_, segment) in self.segments.range_mut(first..) {
            let unwritten = &segment.tail[segment.tail_written..];
            if !unwritten.is_empty() {
                segment.has_file = true;
                self.disk.append(segment.name.id(), unwritten)?;
                self.written_bytes += unwritten.len() as u64;
                segment.tail_written = segment.tail.len();
            }
        }
        self.must_rewind = false;
        self.freed_bytes_at_write = self.freed_bytes;
        Ok(())
    }

    fn rewind(&mut self) -> io::Result<()> {
        for (_, segment) in self.segments.range_mut(self.first_unsynced..).filter(|(_, it)| it.has_file) {
            match segment.durable_len {
                // The file's name is in doubt too, so it is made afresh.
                0 => self.disk.remove(segment.name.id())?,
                len => self.disk.truncate(segment.name.id(), len.into())?,
            }
            (segment.tail_written, segment.has_file) = (0, segment.durable_len > 0);
        }
        self.forget_empty();
        Ok(())
    }

    fn forget_empty(&mut self) {
        self.segments.extract_if(self.first_unsynced.., |_, it| it.len() == 0 && !it.has_file).for_each(drop);
    }

    pub fn is_unsynced(&self, place: Place) -> bool {
        self.segments.get(&place.segment).is_some_and(|segment| place.offset >= segment.durable_len)
    }

    /// Takes all that is not durable out of the log. None of it may count as live, and no sync may be running.
    pub fn take_tails(&mut self) -> Tails {
        let numbers = Vec::from_iter(self.segments.range(self.first_unsynced..).map(|(&number, _)| number));
        let tails =
            numbers.into_iter().filter_map(|number| Some((number, self.take_tail(number)?))).collect();
        // What stood at these offsets may still be on the disk, so nothing else is ever put there.
        self.active = None;
        self.forget_empty();
        // It gives a full disk its room back. If it fails, it is tried again before the next write.
        self.must_rewind = self.rewind().is_err();
        Tails(tails)
    }

    /// Gives up on frames that were never live, and have these segments to themselves.
    pub fn abandon(&mut self, numbers: impl Iterator<Item = u32>) {
        numbers.for_each(|number| drop(self.take_tail(number)));
        self.must_rewind = self.rewind().is_err();
    }

    fn take_tail(&mut self, number: u32) -> Option<(u32, Vec<u8>)> {
        let segment = self.segments.get_mut(&number)?;
        let tail = std::mem::take(&mut segment.tail);
        segment.tail_written = 0;
        self.size_bytes -= tail.len() as u64;
        self.unsynced_bytes -= tail.len() as u64;
        Some((segment.durable_len, tail))
    }

    /// Cuts a durable segment down to this length, past which it has nothing live.
    pub fn cut(&mut self, number: u32, len: u32) -> io::Result<()> {
        let Some(segment) = self.segments.get_mut(&number).filter(|_| len > 0) else {
            return self.delete(number);
        };
        self.disk.truncate(segment.name.id(), len.into())?;
        let cut_bytes = u64::from(std::mem::replace(&mut segment.durable_len, len) - len);
        self.size_bytes -= cut_bytes;
        self.freed_bytes += cut_bytes;
        Ok(())
    }

    /// Takes the result of a sync that began after the last [`Self::write`].
    pub fn handle_sync(&mut self, succeeded: bool) {
        if !succeeded {
            self.must_rewind = true;
            return;
        }
        self.freed_bytes -= std::mem::take(&mut self.freed_bytes_at_write);
        let mut first_unsynced = self.last_number;
        for (&number, segment) in self.segments.range_mut(self.first_unsynced..) {
            let synced = std::mem::take(&mut segment.tail_written);
            segment.tail = segment.tail.split_off(synced);
            segment.durable_len += synced as u32;
            self.unsynced_bytes -= synced as u64;
            if !segment.tail.is_empty() {
                first_unsynced = first_unsynced.min(number);
            }
        }
        self.first_unsynced = first_unsynced;
    }

    /// Deletes a segment that has nothing live.
    pub fn delete(&mut self, number: u32) -> io::Result<()> {
        if let Some(segment) = self.segments.get(&number) {
            self.disk.remove(segment.name.id())?;
            self.size_bytes -= u64::from(segment.len());
            self.freed_bytes += u64::from(segment.len());
            self.unsynced_bytes -= segment.tail.len() as u64;
            self.segments.remove(&number);
            self.active.take_if(|active| *active == number);
        }
        Ok(())
    }
}
