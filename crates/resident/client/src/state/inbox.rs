//! Their direction of a conversation: exactly-once, and each message's position.
//!
//! A number arrives once in its series. Positions are given out here as numbers become known, so they
//! equal the numbers until a restore begins another series, and go on rising after it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::series::{Place, Series};
use crate::expiry::Expiry;
use crate::seal::Print;
use crate::wire;

/// A duplicate is known to be true if it was among this many latest arrivals.
const LATEST: usize = 1024;
/// Older prints leave the record this many at a time.
const FILED_AT_ONCE: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Inbox {
    /// In rising order of id, and never empty.
    pub series: Vec<Series>,
    pub(super) last_pos: u64,
    pub prints: Prints,
    /// Anyone can copy a print, so a duplicate is known to be true only by its seal.
    pub seals: Prints,
    /// Each series in which they have made an offer, with the latest one's stamp.
    pub(super) offers: Vec<(u64, u64)>,
    /// Release 0.2 kept a series here, and its place in the record stays.
    pub(super) unused: Option<u64>,
    /// The latest restore that they told us of.
    pub restored_ms: Option<u64>,
}

/// Of arrivals, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Prints(Bytes);

/// What an authentic message changes on the screen.
pub struct Arrival {
    /// The positions that it shows to be pending.
    pub gap: Range<u64>,
    /// One that has a place elsewhere has one only if it was pending.
    pub pos: Option<u64>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            series: vec![Series::new(0)],
            last_pos: 0,
            prints: Prints::default(),
            seals: Prints::default(),
            offers: Vec::new(),
            unused: None,
            restored_ms: None,
        }
    }
}

impl Inbox {
    pub fn index_of(&self, id: u64) -> Option<usize> {
        self.series.iter().position(|series| series.id == id)
    }

    /// False for a series that may have been forgotten, as its messages would be shown again.
    pub fn can_begin(&self, id: u64) -> bool {
        self.series[0].id < id
    }

    /// Adds a series that can begin. Returns the oldest others, which make room so that there are no more than `most`.
    pub fn begin(&mut self, id: u64, most: usize) -> Vec<Series> {
        let dropped = self.series.drain(..(self.series.len() + 1).saturating_sub(most)).collect();
        let index = self.series.partition_point(|series| series.id < id);
        self.series.insert(index, Series::new(id));
        dropped
    }

    pub fn latest_id(&self) -> u64 {
        self.series.last().map_or(0, |series| series.id)
    }

    pub fn remember_seal(&mut self, seal: Print) {
        self.seals.remember(seal);
        self.seals.keep_latest(LATEST);
    }

    pub fn take_older_prints(&mut self) -> Option<Prints> {
        (self.prints.len() >= LATEST + FILED_AT_ONCE).then(|| self.prints.keep_latest(LATEST))
    }

    /// The index of the latest series in which a message has come.
    pub fn latest_in_use(&self) -> usize {
        self.series.iter().rposition(|series| !series.is_empty()).unwrap_or(0)
    }

    pub fn is_blank(&self) -> bool {
        self.last_pos == 0
    }

    pub fn insert(
        &mut self,
        series: usize,
        number: u32,
        print: Print,
        expiry: Option<Expiry>,
        has_place: bool,
    ) -> Arrival {
        self.prints.remember(print);
        match self.series[series].insert(number, print, expiry, self.last_pos + 1) {
            Place::InGap { pos } => Arrival { gap: 0..0, pos: Some(pos) },
            Place::AtEnd { gap } => {
                self.last_pos = gap.end - 1;
                Arrival { gap, pos: (!has_place).then(|| self.next_pos()) }
            }
        }
    }

    /// It stands in a gap.
    pub fn awaits(&self, &wire::Place { series, number, .. }: &wire::Place) -> bool {
        let series = self.index_of(series).map(|index| &self.series[index]);
        series.is_some_and(|series| {
            number < series.next() && !series.has(number) && series.has_room_for(number)
        })
    }

    /// A gap may yet open for it.
    pub fn is_ahead(&self, &wire::Place { series, number, .. }: &wire::Place) -> bool {
        self.index_of(series).map_or(self.can_begin(series), |index| number >= self.series[index].next())
    }

    /// The position of the gap that it stood in, if any.
    pub fn fill(&mut self, place: &wire::Place) -> Option<u64> {
        let index = self.index_of(place.series).filter(|_| self.awaits(place))?;
        self.insert(index, place.number, place.print, None, true).pos
    }

    /// The first position that is not in use.
    pub fn end_pos(&self) -> u64 {
        self.last_pos + 1
    }

    pub fn next_pos(&mut self) -> u64 {
        self.last_pos += 1;
        self.last_pos
    }

    pub fn offered_ms(&self, series: u64) -> Option<u64> {
        self.offers.iter().find(|(id, _)| *id == series).map(|&(_, stamp_ms)| stamp_ms)
    }

    pub fn note_offer(&mut self, series: u64, stamp_ms: u64) {
        self.offers.retain(|&(id, _)| id != series && id >= self.series[0].id);
        self.offers.push((series, stamp_ms));
    }

    /// Some gap's lifetime has yet to end.
    pub fn has_open_gaps(&self) -> bool {
        self.series.iter().flat_map(Series::expiries).next().is_some()
    }
}

impl From<Bytes> for Prints {
    fn from(prints: Bytes) -> Self {
        Self(prints)
    }
}

impl Prints {
    pub fn remember(&mut self, print: Print) {
        self.0 = [&self.0[..], &print.0].concat().into();
    }

    pub fn append(&mut self, later: &Self) {
        self.0 = [&self.0[..], &later.0].concat().into();
    }

    /// Returns the others.
    pub fn keep_latest(&mut self, count: usize) -> Self {
        Self(self.0.split_to(self.len().saturating_sub(count) * size_of::<Print>()))
    }

    pub fn has(&self, print: Print) -> bool {
        self.0.as_chunks().0.contains(&print.0)
    }

    /// None has left an inbox's record.
    pub fn is_complete(&self) -> bool {
        self.len() < LATEST
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn len(&self) -> usize {
        self.0.len() / size_of::<Print>()
    }
}
