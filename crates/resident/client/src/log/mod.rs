//! One direction of a conversation as its recipient has it: what has come, the gaps, and the order of them all.
//!
//! A message names its number, its mark and its parent's mark. An app that has gone back in time uses numbers again, so
//! its messages form a tree, which is shown as a list. A new line goes in at one place, and moves only if a
//! later message proves that place wrong.
//! The log has no keys, storage or clock.

mod line;
mod mending;
mod placing;
mod runs;
#[cfg(test)]
mod tests;
mod when;
mod withdrawing;

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

pub use line::{Come, Line, Owed, What};
pub use when::{Moment, When};

use crate::Lateness;
use crate::expiry::Expiry;
use crate::wire::{Mark, Name, Withdrawn};
use placing::Spot;

/// Far more than one resident writes to another in a lifetime. Of a longer gap, only the end is shown.
const LONGEST_GAP: u32 = 65_536;
/// So many of the latest lines stay apart, with their dates.
const APART: usize = 32;
/// So does the first message of each of this many starts, as that is where a fork can be.
const STARTS_APART: usize = 256;
/// Past this the oldest is forgotten, and a new gap waits while the oldest one is pending.
const MOST_LINES: usize = 16_384;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Log {
    /// From the top of the screen.
    lines: Vec<Line>,
    /// Positions are given out as lines become known, so they equal the numbers until there is a restore.
    last_pos: u64,
}

/// An authentic message.
#[derive(Clone, Copy)]
pub struct Entry {
    pub number: u32,
    pub mark: Mark,
    pub name: Option<Name>,
    pub come: Come,
    /// Its fingerprint is known.
    pub is_copy: bool,
    /// No gap is shown for the numbers up to this.
    pub settled: u32,
    /// Of the messages before it.
    pub expiry: Option<Expiry>,
}

/// What an arrival changes on the screen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Shown(u64),
    Gap(Range<u64>),
    Divider(u64),
    /// These now stand directly above the first of those, which are in the order of the screen.
    Above(Range<u64>, Vec<Range<u64>>),
    /// The messages of this gap are elsewhere on the screen, or this divider parts nothing.
    Vacant(Range<u64>),
    /// This gap is of replaced check-ins, and is hidden.
    Skipped(Range<u64>),
}

impl Change {
    fn above(positions: Range<u64>, lines: &[Line]) -> Option<Self> {
        let below = Vec::from_iter(lines.iter().filter_map(Line::positions).take(APART + STARTS_APART));
        (!below.is_empty()).then_some(Self::Above(positions, below))
    }
}

impl Log {
    pub fn of(lines: Vec<Line>, last_pos: u64) -> Self {
        Self { lines, last_pos }
    }

    pub fn is_blank(&self) -> bool {
        self.last_pos == 0
    }

    /// The highest number that has come.
    pub fn top(&self) -> u32 {
        self.lines.iter().map(|line| line.last).max().unwrap_or(0)
    }

    /// Whether a message with this number and mark may have come. Only its fingerprint can prove it.
    pub fn has(&self, number: u32, mark: Mark) -> bool {
        self.index_of(number, mark).is_some()
    }

    fn index_of(&self, number: u32, mark: Mark) -> Option<usize> {
        let come = || self.lines.iter().enumerate().rev().filter(|(_, line)| line.come().is_some());
        let sure = come().find(|(_, line)| line.mark_at(number) == Some(mark));
        sure.or_else(|| come().find(|(_, line)| line.may_hold(number, Some(mark)))).map(|(index, _)| index)
    }

    /// Whether some message has come with each of these numbers.
    pub fn has_all(&self, numbers: Range<u64>) -> bool {
        let overlaps = |gap: &Line| u64::from(gap.first) < numbers.end && numbers.start <= gap.last.into();
        numbers.end <= u64::from(self.top()) + 1 && !self.gaps().any(overlaps)
    }

    /// Whether a message has come from a life that was restored at this number.
    pub fn knows_restore(&self, at: u32) -> bool {
        self.lines.iter().any(|line| line.restored_at() == Some(at))
    }

    pub fn has_room_for(&self, number: u32) -> bool {
        let touches =
            |line: &Line| line.come().is_some() && (line.first - 1..=line.last + 1).contains(&number);
        self.lines.len() + 2 < MOST_LINES
            || !self.gaps().find(|gap| gap.pos.is_some()).is_some_and(Line::is_pending)
            || self.lines.iter().any(touches)
    }

    fn gaps(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|line| line.is_gap())
    }

    /// That of an open gap with this number, as it would be for a new one.
    fn expiry_at(&self, number: u32) -> Option<Expiry> {
        let expiry = self.gaps().filter(|gap| gap.may_hold(number, None)).find_map(Line::expiry)?;
        Some(expiry.with_told(Lateness::InTime))
    }

    pub fn insert(&mut self, entry: &Entry) -> Vec<Change> {
        self.insert_after(entry, &[])
    }

    /// The message has these among its ancestors.
    pub fn insert_after(&mut self, entry: &Entry, withdrawn: &[Withdrawn]) -> Vec<Change> {
        let (&Entry { number, mark, .. }, mut changes) = (entry, Vec::new());
        if let Some(index) = self.index_of(number, mark).filter(|_| entry.is_copy) {
            self.lines[index].note_copy(&entry.come);
            self.straighten(entry, true, &mut changes);
            return changes;
        }
        let name = entry.name.or_else(|| self.name_at(mark.minus(number)));
        let line = Line { name, ..Line::new(number..=number, Some(mark), What::Come(entry.come)) };
        let held = [number - 1, number].map(|it| self.expiry_at(it));
        let (top, is_sure) = (self.top(), !self.doubts_place_of(entry));
        let mut spot = self.spot_for(&line, entry.is_copy, withdrawn);
        if matches!(spot, Spot::Before(_)) && self.cut_gaps_around(number - 1) {
            // It may stand between the part of a gap that has its ancestors and the part that is of another life.
            spot = self.spot_for(&line, entry.is_copy, withdrawn);
        }
        match spot {
            Spot::In(index) => self.fill(index, line, entry, &mut changes),
            Spot::Before(index) => {
                let index = index + self.await_parent(index, line, top, entry, &mut changes);
                self.add(index, line, !entry.is_copy, &mut changes);
            }
        }
        self.close_idle_gaps(&mut changes);
        // It may have taken a place that was held for another's parent, or have a parent that the line above is not.
        for index in (0..self.lines.len()).rev() {
            let line = self.lines[index];
            if line.come().is_some() && (number..=number + 1).contains(&line.first) {
                // It speaks only of its own ancestors, so another's parent keeps the time that its old gap had.
                let kept =
                    held[(line.first - number) as usize].filter(|_| line.mark_at(number) != Some(mark));
                let entry = kept.map_or(*entry, |it| Entry { expiry: Some(it), settled: 0, ..*entry });
                self.await_parent(index, line, top, &entry, &mut changes);
            }
        }
        self.share_gap(&line, entry.expiry);
        self.note_even_gaps();
        self.straighten(entry, is_sure, &mut changes);
        self.fold();
        changes
    }

    /// A gap that leads to another life may be all that stands for this message's parent, and must then last as long.
    fn share_gap(&mut self, child: &Line, expiry: Option<Expiry>) {
        let number = child.first - 1;
        let may_hold = |it: &Line| it.may_hold(number, child.parent());
        let is_doubtful = |it: &Line| it.is_gap() && it.mark_at(number).is_none();
        if !self.is_straight() && self.lines.iter().filter(|it| may_hold(it)).all(is_doubtful) {
            for gap in self.lines.iter_mut().filter(|it| may_hold(it)) {
                gap.what = What::Gap(gap.expiry().map(|old| expiry.map_or(old, |new| old.widened(new))));
            }
        }
    }

    /// A divider is shown only if it `is_sure` that there was a fork.
    fn straighten(&mut self, entry: &Entry, is_sure: bool, changes: &mut Vec<Change>) {
        if self.mend(entry.number, entry.mark, changes) {
            self.close_idle_dividers(changes);
        }
        self.divide(is_sure, changes);
    }

    /// No number stands below a higher one, or twice.
    fn is_straight(&self) -> bool {
        self.lines.is_sorted_by(|above, below| above.last < below.first)
    }

    /// A bare message has the name that was confirmed for its offset.
    fn name_at(&self, offset: Mark) -> Option<Name> {
        if offset == Mark::default() {
            return Some(Name::default());
        }
        let mut names =
            self.lines.iter().filter(|line| line.offset() == Some(offset)).filter_map(|line| line.name);
        names.next().filter(|&first| names.all(|name| name == first))
    }

    fn add(&mut self, index: usize, mut line: Line, is_shown: bool, changes: &mut Vec<Change>) {
        line.pos = is_shown.then_some(self.last_pos + 1);
        if let Some(positions) = line.positions() {
            self.last_pos = positions.end - 1;
            changes.push(match line.what {
                What::Come(_) => Change::Shown(positions.start),
                What::Gap(_) => Change::Gap(positions.clone()),
                What::Divider => Change::Divider(positions.start),
            });
            changes.extend(Change::above(positions, &self.lines[index..]));
        }
        self.lines.insert(index, line);
    }

    /// Makes a line of its own of the part of a gap that has these numbers, and returns its index.
    fn cut(&mut self, mut index: usize, numbers: RangeInclusive<u32>) -> usize {
        if let Some(upper) = self.lines[index].split_above(*numbers.start()) {
            self.lines.insert(index, upper);
            index += 1;
        }
        if let Some(upper) = self.lines[index].split_above(numbers.end().saturating_add(1)) {
            self.lines.insert(index, upper);
        }
        index
    }

    /// False if that changes nothing.
    fn cut_gaps_around(&mut self, number: u32) -> bool {
        let count = self.lines.len();
        for index in (0..count).rev() {
            if self.lines[index].is_gap() && self.lines[index].may_hold(number, None) {
                self.cut(index, number..=number);
            }
        }
        self.lines.len() > count
    }

    fn fill(&mut self, gap: usize, line: Line, entry: &Entry, changes: &mut Vec<Change>) {
        let index = self.cut(gap, line.first..=line.last);
        let is_rest =
            |it: &&mut Line| it.is_gap() && it.last + 1 == line.first && (index > gap || it.mark.is_none());
        let is_shared = self.lines[..index].last().is_some_and(|upper| {
            self.lines
                .iter()
                .any(|it| it.come().is_some() && (upper.first..upper.last).contains(&(it.first - 1)))
        });
        if let Some(upper) = self.lines[..index].last_mut().filter(is_rest) {
            (upper.mark, upper.name) = (entry.come.parent, line.name_of_parent());
            upper.narrow(entry.expiry.filter(|_| !is_shared));
        }
        // A withdrawn run may have cut the gap of its ancestors in parts already, and have given those their marks.
        let is_parent =
            |it: &Line| it.last + 1 == line.first && it.mark.is_some() && it.mark == entry.come.parent;
        if self.lines[..index].last().is_some_and(is_parent) {
            let count = if self.is_straight() { index } else { 1 };
            let gaps = self.lines[..index].iter_mut().rev().take(count).take_while(|it| it.is_gap());
            gaps.for_each(|gap| gap.narrow(entry.expiry));
        }
        match self.lines.remove(index).pos {
            Some(pos) if !entry.is_copy => {
                self.lines.insert(index, Line { pos: Some(pos), ..line });
                changes.push(Change::Shown(pos));
            }
            pos => {
                changes.extend(pos.map(|pos| Change::Vacant(pos..pos + 1)));
                self.add(index, line, !entry.is_copy, changes);
            }
        }
    }

    /// Whether the line at `index` may have the parent of a child that stands at `place`. Folded starts have lost their
    /// marks and so fit any, but a life that has forked from them has its parents after the fork.
    fn may_hold_parent(&self, index: usize, child: &Line, place: usize) -> bool {
        let (line, number) = (&self.lines[index], child.first - 1);
        let is_guess = || line.come().and(child.parent()).is_some() && line.mark_at(number).is_none();
        let is_past_fork = || match child.restored_at() {
            Some(first) => first <= number && line.restored_at() != Some(first),
            // Among many short lives, a late message's parent is often folded already.
            None if line.last - number <= APART as u32 => false,
            None => {
                child.parent().map(|mark| mark.minus(number)) == child.offset()
                    || self.lines[index..place.max(index)].iter().any(|it| it.last < number)
            }
        };
        line.may_hold(number, child.parent()) && !(is_guess() && is_past_fork())
    }

    /// Opens a gap at this index, unless some line may be the child's parent. Returns how many lines that adds.
    fn await_parent(
        &mut self,
        index: usize,
        child: Line,
        top: u32,
        entry: &Entry,
        changes: &mut Vec<Change>,
    ) -> usize {
        let last = child.first - 1;
        if last == 0 || (0..self.lines.len()).any(|it| self.may_hold_parent(it, &child, index)) {
            return 0;
        }
        let first = self.first_lacking_before(&child).unwrap_or(last).min(top + 1).clamp(1, last);
        let gap = Line::new(first..=last, child.parent(), What::Gap(entry.expiry));
        let mut gap = Line { name: child.name_of_parent(), ..gap };
        // An app's first run begins at the first number, and has this offset only while it has dropped no draft.
        gap.is_even = (gap.name, gap.offset()) == (Some(Name::default()), Some(Mark::default()));
        let unawaited = entry.settled.max(last.saturating_sub(LONGEST_GAP));
        let parts = Vec::from_iter(gap.split_above(unawaited.saturating_add(1)).into_iter().chain([gap]));
        for (index, &part) in (index..).zip(&parts) {
            let is_shown = part.last > unawaited;
            self.add(
                index,
                Line { what: What::Gap(entry.expiry.filter(|_| is_shown)), ..part },
                is_shown,
                changes,
            );
        }
        parts.len()
    }

    /// Removes each gap that no longer leads to a message which lacks its parent. Only a fork leaves such a one.
    fn close_idle_gaps(&mut self, changes: &mut Vec<Change>) {
        if self.is_straight() || self.gaps().next().is_none() {
            return;
        }
        let is_orphan = |index: usize, line: &Line| {
            let is_parent =
                |it: usize| self.lines[it].come().is_some() && self.may_hold_parent(it, line, index);
            let mut nearest_first = (0..index).rev().chain(index..self.lines.len());
            line.come().is_some() && !nearest_first.any(is_parent)
        };
        let orphans = self.lines.iter().enumerate().filter(|&(index, line)| is_orphan(index, line));
        let lacking = Vec::from_iter(orphans.map(|(_, line)| (line.first - 1, line.parent())));
        for index in (0..self.lines.len()).rev() {
            let gap = self.lines[index];
            let is_needed = || {
                gap.is_spent_link()
                    || self.goes_on(index)
                    || lacking.iter().any(|&(number, mark)| gap.may_hold(number, mark))
            };
            if gap.is_gap() && (!is_needed() || self.ends_elsewhere(&gap)) {
                changes.extend(self.lines.remove(index).positions().map(Change::Vacant));
            }
        }
    }

    /// Whether another line is known to have this gap's last message, or to have ended the wait for it.
    fn ends_elsewhere(&self, gap: &Line) -> bool {
        let settles = |it: &&Line| it.come().is_some() || it.is_spent_link() && gap.expiry().is_some();
        gap.mark.is_some() && self.lines.iter().filter(settles).any(|it| it.mark_at(gap.last) == gap.mark)
    }

    /// Whether this gap leads into another. Where their marks are known, another life may stand between the two.
    fn goes_on(&self, index: usize) -> bool {
        let (gap, below) = (&self.lines[index], &self.lines[index + 1..]);
        let is_next = |it: &Line| it.is_gap() && it.first == gap.last + 1;
        let is_parted = |[above, it]: &[Line; 2]| is_next(it) && it.is_even && !above.runs_on_into(it);
        below.first().is_some_and(is_next) || gap.mark.is_some() && below.array_windows().any(is_parted)
    }

    /// Where one start runs through a gap, all of its marks are known, and no other message can take a place in it.
    fn note_even_gaps(&mut self) {
        for index in 1..self.lines.len() {
            let (above, gap) = (&self.lines[index - 1], &self.lines[index]);
            let is_spanned = gap.is_gap() && gap.name.is_some() && above.runs_on_into(gap);
            self.lines[index].is_even |= is_spanned;
        }
    }

    /// Wherever the numbers go back, two lives of the sender's app meet.
    fn divide(&mut self, is_shown: bool, changes: &mut Vec<Change>) {
        for index in (1..self.lines.len()).rev() {
            let (above, below) = (&self.lines[index - 1], &self.lines[index]);
            // Version 4 also began its numbers again when only the recipient was restored.
            let come = |index| self.lines[index..].iter().find_map(Line::come);
            let is_series_end = |(above, below): (&Come, &Come)| {
                above.is_former && !above.repeats_former_number() && !below.repeats_former_number()
            };
            if below.first <= above.last
                && !(above.is_divider() || below.is_divider())
                && !come(index - 1).zip(come(index)).is_some_and(is_series_end)
            {
                self.add(index, Line::new(below.first..=below.first, None, What::Divider), is_shown, changes);
            }
        }
    }

    /// Keeps the log short, as each message rewrites it.
    fn fold(&mut self) {
        let latest = self.lines.split_off(self.lines.len().saturating_sub(APART));
        let begins_start =
            |[above, below]: &&[Line; 2]| !above.runs_on_into(below) && { *above }.absorb(below);
        let mut excess = self.lines.array_windows().filter(begins_start).count().saturating_sub(STARTS_APART);
        self.lines.dedup_by(|below, above| {
            let is_folded = (excess > 0 || above.runs_on_into(below)) && above.absorb(below);
            excess = excess.saturating_sub(is_folded.into());
            is_folded
        });
        self.lines.extend(latest);
        if self.lines.len() > MOST_LINES {
            let last = self.lines.drain(..=self.lines.len() - MOST_LINES).map(|line| line.last).max();
            self.lines.insert(0, Line::new(1..=last.unwrap_or(1), None, What::Gap(None)));
        }
    }

    /// The positions of the gaps that these messages may stand in. The mark is the last one's.
    pub fn gaps_among(&self, numbers: RangeInclusive<u32>, mark: Mark) -> impl Iterator<Item = Range<u64>> {
        self.gaps().filter_map(move |gap| {
            let (first, last) = (gap.first.max(*numbers.start()), gap.last.min(*numbers.end()));
            let pos = gap
                .pos
                .filter(|_| first <= last && gap.may_hold(last, Some(mark.minus(numbers.end() - last))))?;
            Some(pos + u64::from(first - gap.first)..pos + u64::from(last - gap.first) + 1)
        })
    }

    pub fn has_open_gaps(&self) -> bool {
        self.expiries().next().is_some()
    }

    pub fn expiries(&self) -> impl Iterator<Item = Expiry> {
        self.lines.iter().filter_map(Line::expiry)
    }

    /// Returns the gaps whose lateness has changed, with the old and the new.
    pub fn relabel(&mut self, judge: impl Fn(&Expiry) -> Lateness) -> Vec<(Range<u64>, [Lateness; 2])> {
        let relabel = |gap: &mut Line| {
            let old = gap.expiry()?;
            let new = judge(&old);
            gap.what = What::Gap((new != Lateness::Ended).then(|| old.with_told(new)));
            Some((gap.positions().filter(|_| new != old.told)?, [old.told, new]))
        };
        self.lines.iter_mut().filter_map(relabel).collect()
    }
}
