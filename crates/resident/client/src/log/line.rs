//! One line of a log.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::When;
use crate::expiry::Expiry;
use crate::seal::Print;
use crate::wire::{Mark, Name};

/// Consecutive numbers, each the parent of the next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Line {
    pub first: u32,
    pub last: u32,
    /// These two are the last one's, if they are known.
    pub mark: Option<Mark>,
    pub name: Option<Name>,
    /// The marks are known to count up throughout.
    pub is_even: bool,
    /// Where it begins, if it is on the screen.
    pub pos: Option<u64>,
    pub what: What,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum What {
    Come(Come),
    /// It has an expiry until its lifetime has ended.
    Gap(Option<Expiry>),
    /// It has the number that the line below had.
    Divider,
}

/// Messages that have arrived.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Come {
    /// These two are the first one's.
    pub parent: Option<Mark>,
    pub written: When,
    pub digest: Print,
    pub owed: Owed,
    /// These two are as in its [`crate::wire::Aside`].
    pub is_resealed: bool,
    pub restored_at: Option<u32>,
    /// Version 4 or an earlier one gave it its number.
    pub is_former: bool,
}

/// The receipt that a message is owed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owed {
    #[default]
    Nothing,
    Ordinary,
    Urgent,
}

impl Come {
    /// Under version 4, its sender went back in time unawares. Any other first envelope of that version has a parent.
    pub(super) fn repeats_former_number(&self) -> bool {
        self.is_former && self.parent.is_none() && !self.is_resealed
    }
}

impl Line {
    pub fn new(numbers: RangeInclusive<u32>, mark: Option<Mark>, what: What) -> Self {
        let (first, last) = numbers.into_inner();
        Self { first, last, mark, name: None, is_even: false, pos: None, what }
    }

    pub(super) fn come(&self) -> Option<&Come> {
        if let What::Come(come) = &self.what { Some(come) } else { None }
    }

    pub(super) fn come_mut(&mut self) -> Option<&mut Come> {
        if let What::Come(come) = &mut self.what { Some(come) } else { None }
    }

    pub(super) fn is_gap(&self) -> bool {
        matches!(self.what, What::Gap(_))
    }

    pub(super) fn is_divider(&self) -> bool {
        matches!(self.what, What::Divider)
    }

    pub(super) fn expiry(&self) -> Option<Expiry> {
        if let What::Gap(expiry) = self.what { expiry } else { None }
    }

    /// A gap that has ended, and whose marks are known. A late child of those messages needs no new one.
    pub(super) fn is_spent_link(&self) -> bool {
        matches!(self.what, What::Gap(None)) && self.is_even && self.mark.is_some()
    }

    pub(super) fn is_pending(&self) -> bool {
        self.expiry().is_some_and(|expiry| !expiry.told.is_reported())
    }

    pub(super) fn parent(&self) -> Option<Mark> {
        self.come()?.parent
    }

    pub(super) fn restored_at(&self) -> Option<u32> {
        self.come()?.restored_at
    }

    pub(super) fn offset(&self) -> Option<Mark> {
        self.mark.map(|mark| mark.minus(self.last))
    }

    pub(super) fn name_of_parent(&self) -> Option<Name> {
        self.name.filter(|_| self.parent().map(|mark| mark.minus(self.first - 1)) == self.offset())
    }

    pub(super) fn positions(&self) -> Option<Range<u64>> {
        self.pos.map(|pos| pos..pos + u64::from(self.last - self.first) + 1)
    }

    pub(super) fn mark_at(&self, number: u32) -> Option<Mark> {
        let is_known = number == self.last || self.is_even && (self.first..self.last).contains(&number);
        self.mark.filter(|_| is_known).map(|mark| mark.minus(self.last - number))
    }

    pub(super) fn is_one_start(&self) -> bool {
        self.mark_at(self.first).is_some()
    }

    /// It has the number, and is not known to have another mark there.
    pub(super) fn may_hold(&self, number: u32, mark: Option<Mark>) -> bool {
        (self.first..=self.last).contains(&number)
            && !self.is_divider()
            && self.mark_at(number).zip(mark).is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// One start goes on from this line to the end of the next, and drops no draft.
    pub(super) fn runs_on_into(&self, next: &Self) -> bool {
        self.last + 1 == next.first
            && self.mark.is_some()
            && (self.offset(), self.name) == (next.offset(), next.name)
    }

    /// One receipt may cover both. A run begins anew at a message that had to be sealed again, as its sender may have
    /// found that the lines above it are not what they sent.
    pub(super) fn joins(&self, next: &Self) -> bool {
        self.come().zip(next.come()).is_some_and(|(ours, theirs)| ours.is_resealed || !theirs.is_resealed)
            && self.last + 1 == next.first
            && self.may_hold(self.last, next.parent())
    }

    /// False if the next line must stay apart.
    pub(super) fn absorb(&mut self, next: &Self) -> bool {
        let traits = |it: &Come| (it.is_resealed, it.restored_at, it.is_former);
        let (Some(&ours), Some(theirs)) = (self.come(), next.come()) else { return false };
        let is_next_shown = self.positions().map(|it| it.end) == next.pos;
        if !self.joins(next) || !is_next_shown || traits(&ours) != traits(theirs) {
            return false;
        }
        let is_even = self.runs_on_into(next) && self.is_one_start() && next.is_one_start();
        let come = Come { digest: ours.digest ^ theirs.digest, owed: ours.owed.max(theirs.owed), ..ours };
        *self = Self { first: self.first, is_even, pos: self.pos, what: What::Come(come), ..*next };
        true
    }

    /// Another envelope of one of its messages has come.
    pub(super) fn note_copy(&mut self, copy: &Come) {
        let is_single = self.first == self.last;
        if let Some(come) = self.come_mut().filter(|_| is_single) {
            come.is_resealed |= copy.is_resealed;
            come.parent = copy.parent.or(come.parent);
        }
    }

    /// Takes from a gap the numbers below this one, if that leaves some on each side.
    pub(super) fn split_above(&mut self, number: u32) -> Option<Self> {
        (self.first < number && number <= self.last).then(|| {
            let name = self.name.filter(|_| self.is_even);
            let upper = Self { last: number - 1, mark: self.mark_at(number - 1), name, ..*self };
            self.pos = self.pos.map(|pos| pos + u64::from(number - self.first));
            self.first = number;
            upper
        })
    }

    /// For a second word on when a gap expires.
    pub(super) fn narrow(&mut self, expiry: Option<Expiry>) {
        if let Some((old, new)) = self.expiry().zip(expiry) {
            self.what = What::Gap(Some(old.narrowed(new)));
        }
    }
}
