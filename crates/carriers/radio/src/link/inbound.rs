//! The receiver's side: putting batches together, and knowing what to answer about each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Kind};
use harbor_carrier::Verdict;

use crate::track::Track;
use crate::wire::frame::{BATCH_NUMBERS, Label, Member, Part, Progress, WINDOW_PIECES};
use crate::wire::seal::Key;

/// Room for the largest bundle and plenty of texts. Past it, the stalest batch is forgotten.
const MOST_PARTIAL_BYTES: usize = Kind::Bulk.largest_sealed_bytes() + (1 << 20);
/// A photo may yield to other traffic for several of its sender's duty windows.
const PARTIAL_LIFE: Duration = Duration::from_secs(12 * 3600);
/// Whole batches remembered, so that a lost answer costs no second delivery.
const MOST_RECORDS: usize = 256;

struct Partial {
    number: u8,
    /// The pieces before `first_missing`, joined.
    head: Vec<u8>,
    first_missing: u32,
    later: BTreeMap<u32, Bytes>,
    last: Option<Part>,
    /// When the piece with index 0 came. Any other may be left over from an older batch.
    first_heard: Instant,
    last_heard: Instant,
}

/// A batch that arrived whole.
pub struct Record {
    pub from: Member,
    pub track: Track,
    /// `None` once the sender may be about to use the number again.
    number: Option<u8>,
    pub key: Key,
    serial: u32,
    unsettled: usize,
    refused: Vec<u8>,
    /// Since when the sender, told only "heard", has been owed the word on custody.
    owed_since: Option<Instant>,
}

#[derive(Default)]
pub struct Inbound {
    partials: BTreeMap<(Member, Track), Partial>,
    records: VecDeque<Record>,
    /// The last piece of the batch that was last made whole, and the piece that made it so. A copy
    /// of either starts no new batch, which would hide the whole one from the next poll.
    closing: BTreeMap<(Member, Track), (u8, [Part; 2])>,
    serial: u32,
    owed: usize,
}

impl Partial {
    fn new(now: Instant, number: u8) -> Self {
        let (head, later) = (Vec::new(), BTreeMap::new());
        Self { number, head, first_missing: 0, later, last: None, first_heard: now, last_heard: now }
    }

    /// Whether the part could belong to the same batch as those held.
    fn fits(&self, number: u8, part: &Part) -> bool {
        let start = part.index as usize * part.bytes.len();
        let held = if part.index < self.first_missing {
            Some(self.head.get(start..start + part.bytes.len()).unwrap_or_default())
        } else {
            self.later.get(&part.index).map(|bytes| &bytes[..])
        };
        number == self.number && held.is_none_or(|held| held == part.bytes)
    }
}

impl Record {
    pub fn progress(&self) -> Progress {
        if self.unsettled == 0 { Progress::Stored { refused: self.refused.clone() } } else { Progress::Heard }
    }
}

impl Inbound {
    /// Once the batch is whole, gives its bytes and when its first piece came.
    pub fn add(&mut self, now: Instant, from: Member, label: Label, part: Part) -> Option<(Bytes, Instant)> {
        let place = (from, label.track);
        let is_copy = |(number, parts): &(u8, [Part; 2])| *number == label.number && parts.contains(&part);
        if self.closing.get(&place).is_some_and(is_copy) && self.find(from, label).is_some() {
            return None;
        }
        let partial = self.partials.entry(place).or_insert_with(|| Partial::new(now, label.number));
        if !partial.fits(label.number, &part) {
            *partial = Partial::new(now, label.number);
        }
        partial.last_heard = now;
        if part.index.checked_sub(partial.first_missing).is_some_and(|ahead| ahead < WINDOW_PIECES) {
            partial.last = part.is_last.then(|| part.clone()).or(partial.last.take());
            partial.later.insert(part.index, part.bytes.clone());
        }
        if partial.first_missing == 0 {
            partial.first_heard = now;
        }
        while let Some(bytes) = partial.later.remove(&partial.first_missing) {
            partial.head.extend_from_slice(&bytes);
            partial.first_missing += 1;
        }
        if let Some(last) = partial.last.take_if(|last| last.index < partial.first_missing) {
            self.closing.insert(place, (label.number, [last, part]));
            return self.partials.remove(&place).map(|whole| (whole.head.into(), whole.first_heard));
        }
        self.make_room(now);
        None
    }

    fn make_room(&mut self, now: Instant) {
        self.partials.retain(|_, partial| now - partial.last_heard < PARTIAL_LIFE);
        if self.partials.values().map(|partial| partial.head.len()).sum::<usize>() > MOST_PARTIAL_BYTES
            && let Some((&stalest, _)) = self.partials.iter().min_by_key(|(_, partial)| partial.last_heard)
        {
            self.partials.remove(&stalest);
        }
    }

    /// Notes an authentic batch of so many bundles. Gives the serial under which to settle them,
    /// or `None` if this very batch has come before.
    pub fn record(&mut self, from: Member, label: Label, key: Key, bundles: usize) -> Option<u32> {
        for record in
            self.records.iter_mut().filter(|record| (record.from, record.track) == (from, label.track))
        {
            let ahead = |number: &u8| number.wrapping_sub(label.number) % BATCH_NUMBERS;
            record.number = record.number.filter(|number| ahead(number) > BATCH_NUMBERS / 2);
        }
        if let Some(record) = self.records.iter_mut().find(|record| record.key == key) {
            record.number = Some(label.number);
            return None;
        }
        if self.records.len() == MOST_RECORDS {
            self.owed -= usize::from(self.records.pop_back().is_some_and(|old| old.owed_since.is_some()));
        }
        self.serial = self.serial.wrapping_add(1);
        self.records.push_front(Record {
            from,
            track: label.track,
            number: Some(label.number),
            key,
            serial: self.serial,
            unsettled: bundles,
            refused: Vec::new(),
            owed_since: None,
        });
        Some(self.serial)
    }

    pub fn settle(&mut self, serial: u32, place: usize, verdict: Verdict) {
        let Some(record) = self.records.iter_mut().find(|record| record.serial == serial) else { return };
        record.unsettled = record.unsettled.saturating_sub(1);
        if verdict == Verdict::Full {
            record.refused.resize(record.refused.len().max(place / 8 + 1), 0);
            record.refused[place / 8] |= 1 << (place % 8);
        }
    }

    fn find(&self, from: Member, label: Label) -> Option<usize> {
        let is_partial =
            self.partials.get(&(from, label.track)).is_some_and(|part| part.number == label.number);
        let is_named = |r: &Record| (r.from, r.track, r.number) == (from, label.track, Some(label.number));
        if is_partial { None } else { self.records.iter().position(is_named) }
    }

    /// Whether the batch is whole and waits for the disk.
    pub fn is_settling(&self, from: Member, label: Label) -> bool {
        self.find(from, label).is_some_and(|place| self.records[place].unsettled > 0)
    }

    /// What to say to a poll, with the batch's key if it is whole.
    pub fn answer(&mut self, now: Instant, from: Member, label: Label) -> (Progress, Option<Key>) {
        if let Some(place) = self.find(from, label) {
            let record = &mut self.records[place];
            self.owed -= usize::from(record.owed_since.is_some());
            record.owed_since = (record.unsettled > 0).then_some(now);
            self.owed += usize::from(record.owed_since.is_some());
            return (record.progress(), Some(record.key));
        }
        let partial =
            self.partials.get(&(from, label.track)).filter(|partial| partial.number == label.number);
        let first_missing = partial.map_or(0, |partial| partial.first_missing);
        let later = partial.into_iter().flat_map(|partial| partial.later.keys());
        let bitmap = later.fold(0, |bitmap, index| bitmap | 1 << (index - first_missing));
        (Progress::Partial { label, first_missing, bitmap }, None)
    }

    /// Since when the oldest word on custody has been owed, among those that are ready.
    pub fn owed_since(&self) -> Option<Instant> {
        let records = self.records.iter().take(if self.owed == 0 { 0 } else { MOST_RECORDS });
        records.filter(|record| record.unsettled == 0).filter_map(|record| record.owed_since).min()
    }

    /// Offers each word that is owed and ready. It counts as given once `give` takes it.
    pub fn give_owed(&mut self, mut give: impl FnMut(&Record) -> bool) {
        for record in self.records.iter_mut().take(if self.owed == 0 { 0 } else { MOST_RECORDS }) {
            if record.unsettled == 0 && record.owed_since.is_some() && give(record) {
                record.owed_since = None;
                self.owed -= 1;
            }
        }
    }
}
