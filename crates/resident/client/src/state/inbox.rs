//! Their direction of a conversation: its log, the keys that are left, and what tells a duplicate.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log::{Entry, Log, Owed};
use crate::seal::{Leaf, Print, Ratchet};
use crate::wire::{Fingerprint, Mark, Run};

/// A duplicate is known to be true if it was among this many latest arrivals.
const LATEST: usize = 1024;
/// Older prints leave the record this many at a time.
const FILED_AT_ONCE: usize = 256;
/// An old ratchet stays here only while it has the key of a gap.
const MOST_RATCHETS: usize = 4;
/// Any more get their receipts when they are repeated.
const MOST_RESEALED: usize = 4096;
/// As many as version 4 kept.
const MOST_FORMER_SERIES: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub struct Inbox {
    pub log: Log,
    /// The oldest comes first.
    pub ratchets: Vec<Ratchet>,
    /// Two make a fingerprint.
    pub prints: Prints,
    /// The key of an envelope that has come is gone, so a duplicate is known to be true by its seal.
    pub seals: Prints,
    pub(super) resealed: Vec<Resealed>,
    /// The stamp of their latest offer, and the print of its key.
    pub offer: (u64, Print),
    /// Names the latest restore that they told us of.
    pub restore: Option<u64>,
    /// We have not been restored since it began, nor found that it is one which we had forgotten.
    pub is_of_this_life: bool,
    /// The series in which envelopes of version 4 and earlier may still come, in rising order.
    pub former_series: Vec<u64>,
}

/// A message that was sealed again is owed a receipt for nothing but itself and its like, which its sender can check
/// whatever either app has forgotten.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Resealed {
    number: u32,
    mark: Mark,
    parent: Option<Mark>,
    print: Print,
    owed: Owed,
}

/// Of arrivals, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Prints(Bytes);

impl Inbox {
    pub fn remember_seal(&mut self, seal: Print) {
        self.seals.remember(seal);
        self.seals.keep_latest(LATEST);
    }

    pub fn note_former_series(&mut self, id: u64) {
        if let Err(index) = self.former_series.binary_search(&id)
            && self.former_series.len() < MOST_FORMER_SERIES
        {
            self.former_series.insert(index, id);
        }
    }

    pub fn take_older_prints(&mut self) -> Option<Prints> {
        (self.prints.len() >= LATEST + FILED_AT_ONCE).then(|| self.prints.keep_latest(LATEST))
    }

    pub fn owe(&mut self, &Entry { number, mark, come, .. }: &Entry, owed: Owed) {
        let resealed = Resealed { number, mark, parent: come.parent, print: come.digest, owed };
        if !come.is_resealed {
            self.log.owe(number, mark, owed);
        } else if self.resealed.len() < MOST_RESEALED && !self.resealed.contains(&resealed) {
            self.resealed.insert(self.resealed.partition_point(|it| it.number <= number), resealed);
        }
    }

    /// The most pressing receipt that any run is owed.
    pub fn owed(&self) -> Owed {
        self.resealed.iter().map(|it| it.owed).fold(self.log.owed(), Ord::max)
    }

    /// Each run that is taken from this is no longer owed.
    pub fn take_owed(&mut self) -> impl Iterator<Item = (Run, Owed)> {
        let resealed = &mut self.resealed;
        self.log.take_owed().chain(std::iter::from_fn(|| {
            let Resealed { number, mut parent, print, mut owed, .. } = resealed.pop()?;
            let mut run = Run { first: number, last: number, digest: print };
            while let Some(it) = resealed.pop_if(|it| it.number + 1 == run.first && Some(it.mark) == parent) {
                (run.first, run.digest) = (it.number, run.digest ^ it.print);
                (parent, owed) = (it.parent, owed.max(it.owed));
            }
            Some((run.confirming_no_name(), owed))
        }))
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
        let Self { ratchets, log, .. } = self;
        let used = ratchets.iter().position(|it| Some(it.id) == ratchet);
        let leaf = used.and_then(|used| ratchets[used].take(number));
        let earlier = ratchets[..used.unwrap_or(0)].iter_mut();
        let mut left = Vec::from_iter(earlier.map(|earlier| earlier.end_at(number)));
        if used.is_none() || ratchets.len() > 1 {
            left.extend(ratchets.iter_mut().map(|it| it.split_off(|numbers| log.has_all(numbers))));
        }
        ratchets.retain(|ratchet| !ratchet.is_spent());
        left.retain(|part| !part.is_spent());
        (leaf, left)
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

    pub fn has_fingerprint(&self, fingerprint: &Fingerprint) -> bool {
        self.0.as_chunks().0.windows(2).any(|pair| pair == fingerprint.map(|print| print.0))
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
