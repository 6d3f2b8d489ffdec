//! Which numbers of one series have arrived, where its gaps are shown, and the keys that are left.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Lateness;
use crate::expiry::Expiry;
use crate::seal::{Leaf, Print, Ratchet};
use crate::wire::Run;

/// Past this many gaps the oldest missing one is forgotten, and new ones wait while it is pending.
const MOST_SPANS: usize = 8192;
/// Far more than one resident writes to another in a lifetime.
const LONGEST_GAP: u32 = 65_536;
/// An old ratchet stays only while it has the key of a gap. This bounds the trials for one envelope.
const MOST_RATCHETS: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub struct Series {
    pub id: u64,
    /// In rising order, with no number between one and the next.
    spans: Vec<Span>,
    /// The oldest comes first.
    pub ratchets: Vec<Ratchet>,
}

/// A gap and the run that follows it. Only the first span's gap can be empty.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    gap_first: u32,
    /// Where `gap_first` is shown.
    gap_pos: u64,
    /// Present until the gap's lifetime has ended.
    #[serde(with = "super::version_4::gap_expiry")]
    expiry: Option<Expiry>,
    run: Run,
    owed: Owed,
}

/// The receipt that a run is owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owed {
    Nothing,
    Ordinary,
    Urgent,
}

/// Where an arrival goes.
pub enum Place {
    InGap {
        pos: u64,
    },
    /// After everything that is shown, and after a new gap at these positions.
    AtEnd {
        gap: Range<u64>,
    },
}

impl Span {
    fn is_pending(&self) -> bool {
        self.expiry.is_some_and(|expiry| !expiry.told.is_reported())
    }

    fn gap_positions(&self) -> Range<u64> {
        self.gap_pos..self.gap_pos + u64::from(self.run.first - self.gap_first)
    }
}

impl Series {
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// The span that holds the number, or the count of spans if it is beyond them.
    fn index_of(&self, number: u32) -> usize {
        self.spans.partition_point(|span| span.run.last < number)
    }

    pub fn next(&self) -> u32 {
        self.spans.last().map_or(1, |span| span.run.last + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn has(&self, number: u32) -> bool {
        self.spans.get(self.index_of(number)).is_some_and(|span| span.run.first <= number)
    }

    /// Whether a number that has not arrived is within the limits.
    pub fn has_room_for(&self, number: u32) -> bool {
        let (gap_first, ends_gap) = match self.spans.get(self.index_of(number)) {
            Some(span) => (span.gap_first, number + 1 == span.run.first),
            None => (self.next(), false),
        };
        let may_add_span = self.spans.len() < MOST_SPANS || !self.spans[0].is_pending();
        number
            .checked_sub(gap_first)
            .is_some_and(|gap| gap <= LONGEST_GAP && (gap == 0 || ends_gap || may_add_span))
    }

    /// Notes the arrival of a number that there is room for. `end_pos` is the first unused position.
    pub fn insert(&mut self, number: u32, print: Print, expiry: Option<Expiry>, end_pos: u64) -> Place {
        let index = self.index_of(number);
        let run = Run { first: number, last: number, digest: print };
        let mut span = Span { gap_first: self.next(), gap_pos: end_pos, expiry, run, owed: Owed::Nothing };
        let place = match self.spans.get_mut(index) {
            None => Place::AtEnd { gap: span.gap_positions() },
            Some(split) => {
                (span.gap_first, span.gap_pos) = (split.gap_first, split.gap_pos);
                span.expiry = split.expiry.map(|old| expiry.map_or(old, |new| old.narrowed(new)));
                let pos = span.gap_positions().end;
                (split.gap_first, split.gap_pos) = (number + 1, pos + 1);
                Place::InGap { pos }
            }
        };
        self.spans.insert(index, span);
        self.close_empty_gap(index + 1);
        self.close_empty_gap(index);
        if self.spans.len() > MOST_SPANS {
            self.spans.remove(0);
        }
        place
    }

    fn close_empty_gap(&mut self, index: usize) {
        let Some(span) = self.spans.get_mut(index).filter(|span| span.gap_first == span.run.first) else {
            return;
        };
        span.expiry = None;
        if index > 0 {
            let Span { run, owed, .. } = self.spans.remove(index);
            let before = &mut self.spans[index - 1];
            before.run =
                Run { first: before.run.first, last: run.last, digest: before.run.digest ^ run.digest };
            before.owed = before.owed.max(owed);
        }
    }

    pub fn expiries(&self) -> impl Iterator<Item = &Expiry> {
        self.spans.iter().filter_map(|span| span.expiry.as_ref())
    }

    /// The positions of the gaps that are still awaited.
    pub fn pending(&self) -> impl Iterator<Item = Range<u64>> {
        self.spans.iter().filter(|span| span.is_pending()).map(Span::gap_positions)
    }

    /// The positions of those of these numbers that stand in gaps.
    pub fn gaps_among(&self, numbers: Range<u32>) -> impl Iterator<Item = Range<u64>> {
        let spans = self.spans[self.index_of(numbers.start)..].iter();
        spans.take_while(move |span| span.gap_first < numbers.end).filter_map(move |span| {
            let (first, end) = (numbers.start.max(span.gap_first), numbers.end.min(span.run.first));
            let pos = |number: u32| span.gap_pos + u64::from(number - span.gap_first);
            (first < end).then(|| pos(first)..pos(end))
        })
    }

    /// Returns the gaps whose lateness has changed, with the old and the new.
    pub fn relabel(&mut self, judge: impl Fn(&Expiry) -> Lateness) -> Vec<(Range<u64>, [Lateness; 2])> {
        let relabel = |span: &mut Span| {
            let old = span.expiry?;
            let new = judge(&old);
            span.expiry = (new != Lateness::Ended).then(|| old.with_told(new));
            (new != old.told).then(|| (span.gap_positions(), [old.told, new]))
        };
        self.spans.iter_mut().filter_map(relabel).collect()
    }

    /// The run that has this number is owed a receipt.
    pub fn owe(&mut self, number: u32, owed: Owed) {
        let index = self.index_of(number);
        if let Some(span) = self.spans.get_mut(index) {
            span.owed = span.owed.max(owed);
        }
    }

    /// The most pressing receipt that any run is owed.
    pub fn owed(&self) -> Owed {
        self.spans.iter().map(|span| span.owed).max().unwrap_or(Owed::Nothing)
    }

    /// Each run that is taken from this is no longer owed.
    pub fn take_owed(&mut self) -> impl Iterator<Item = (Run, Owed)> {
        let owing = self.spans.iter_mut().filter(|span| span.owed != Owed::Nothing);
        owing.map(|span| (span.run, std::mem::replace(&mut span.owed, Owed::Nothing)))
    }

    /// The runs from this number on, or else the last run.
    pub fn runs_from(&self, number: u32) -> impl Iterator<Item = Run> {
        let index = self.index_of(number).min(self.spans.len().saturating_sub(1));
        self.spans[index..].iter().map(|span| span.run)
    }

    /// `in_use` is the sender's present ratchet. Returns those that the sender has left or never took up.
    pub fn add_ratchet(&mut self, ratchet: Ratchet, in_use: Option<u64>) -> Vec<Ratchet> {
        let mut left = Vec::from_iter(self.ratchets.extract_if(.., |old| Some(old.id) > in_use));
        self.ratchets.push(ratchet);
        if self.ratchets.len() > MOST_RATCHETS {
            left.insert(0, self.ratchets.remove(0));
        }
        left
    }

    /// `number` has opened with the ratchet of this id, or with none. Gives up its leaf, if that is here, and the parts of
    /// ratchets that no message needs unless its sender has gone back in time.
    pub fn take_leaf(&mut self, number: u32, ratchet: Option<u64>) -> (Option<Leaf>, Vec<Ratchet>) {
        let mut ratchets = std::mem::take(&mut self.ratchets);
        let used = ratchets.iter().position(|it| Some(it.id) == ratchet);
        let leaf = used.and_then(|used| ratchets[used].take(number));
        let earlier = ratchets[..used.unwrap_or(0)].iter_mut();
        let mut left = Vec::from_iter(earlier.map(|earlier| earlier.end_at(number)));
        if used.is_none() || ratchets.len() > 1 {
            left.extend(ratchets.iter_mut().map(|it| it.split_off(|numbers| self.has_all(numbers))));
        }
        ratchets.retain(|ratchet| !ratchet.is_spent());
        left.retain(|part| !part.is_spent());
        self.ratchets = ratchets;
        (leaf, left)
    }

    fn has_all(&self, numbers: Range<u64>) -> bool {
        let span = u32::try_from(numbers.start).ok().and_then(|first| self.spans.get(self.index_of(first)));
        span.is_some_and(|Span { run, .. }| {
            u64::from(run.first) <= numbers.start && numbers.end <= u64::from(run.last) + 1
        })
    }
}
