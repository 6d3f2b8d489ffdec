//! The gaps of messages that were cancelled or replaced. Each gets its mark, so that it closes no gap of another life,
//! no other message takes its place, and a fork shows even if none of them ever comes.

use std::ops::RangeInclusive;

use super::{Change, Entry, Line, Log, What};
use crate::expiry::Expiry;
use crate::wire::Withdrawn;

impl Log {
    /// `by` is in the log, and says that these will not come. Their gaps end by `ended`, or with no report if they were
    /// replaced.
    pub fn withdraw(&mut self, withdrawn: &Withdrawn, by: &Entry, ended: Expiry) -> Vec<Change> {
        let (run, mut changes) = (withdrawn.run, Vec::new());
        // If no line can be the last of them, then a gap that is still shown lies between.
        let Some(mut index) =
            self.index_of(by.number, by.mark).and_then(|by| self.holder_of(run.last, by, withdrawn))
        else {
            return changes;
        };
        let mut is_forked = false;
        for (numbers, last_mark) in withdrawn.stretches() {
            let mut last = *numbers.end();
            while numbers.contains(&last) {
                let (rest, mark) = (*numbers.start()..=last, last_mark.minus(numbers.end() - last));
                index = self.holder_of(last, index, withdrawn).unwrap_or_else(|| {
                    is_forked = true;
                    let gap =
                        Line::new(self.unheld_end_of(&rest, index, withdrawn), Some(mark), What::Gap(None));
                    let what = What::Gap(by.expiry.filter(|_| !run.is_replaced));
                    self.add(index, Line { what, ..gap }, !run.is_replaced, &mut changes);
                    index
                });
                if self.is_own_gap(index, withdrawn) {
                    index = self.cut(index, rest.clone());
                    let gap = &mut self.lines[index];
                    (gap.mark, gap.is_even) = (Some(mark), true);
                    if run.is_replaced && gap.expiry().is_some() {
                        gap.what = What::Gap(None);
                        changes.extend(gap.positions().map(Change::Skipped));
                    }
                    gap.narrow(Some(ended));
                }
                last = self.lines[index].first.max(*rest.start()) - 1;
            }
        }
        if let Some((number, mark)) = withdrawn.parent().filter(|_| self.lines[index].is_gap()) {
            if let Some(gap) =
                self.holder_of(number, index, withdrawn).filter(|&it| self.is_own_gap(it, withdrawn))
            {
                let gap = self.cut(gap, 1..=number);
                self.lines[gap].mark = Some(mark);
            } else if !self.lines.iter().any(|line| line.may_hold(number, Some(mark))) {
                is_forked = true;
                let gap = Line::new(number..=number, Some(mark), What::Gap(by.expiry));
                self.add(index, gap, true, &mut changes);
            }
        }
        // A gap that has got its marks may have stood for another life's parent too.
        for index in (0..self.lines.len()).rev() {
            let line = self.lines[index];
            if line.parent().is_some_and(|mark| withdrawn.denies(line.first - 1, mark)) {
                is_forked |= self.await_parent(index, line, self.top(), by, &mut changes) > 0;
            }
        }
        if is_forked {
            self.divide(true, &mut changes);
        }
        changes
    }

    /// The nearest line, from this index upward, that may stand for the message with this number.
    fn holder_of(&self, number: u32, index: usize, withdrawn: &Withdrawn) -> Option<usize> {
        (0..=index).rfind(|&it| self.may_stand_for(it, number, withdrawn))
    }

    fn may_stand_for(&self, index: usize, number: u32, withdrawn: &Withdrawn) -> bool {
        self.lines[index].may_hold(number, withdrawn.mark_at(number)) && !self.is_rival_of(index, withdrawn)
    }

    /// The last of these numbers, for which only another life has lines above this index.
    fn unheld_end_of(
        &self,
        numbers: &RangeInclusive<u32>,
        index: usize,
        withdrawn: &Withdrawn,
    ) -> RangeInclusive<u32> {
        let (&first, &last) = (numbers.start(), numbers.end());
        // A gap may be of another life only at its end.
        let ends = (0..=index).flat_map(|it| [0, 1].map(|back| (it, self.lines[it].last - back)));
        let held = ends.filter(|&(it, number)| {
            (first..last).contains(&number) && self.may_stand_for(it, number, withdrawn)
        });
        held.map(|(_, number)| number + 1).max().unwrap_or(first)..=last
    }

    /// A gap that leads to another life stays as it is, as it may stand for that one's messages.
    fn is_own_gap(&self, index: usize, withdrawn: &Withdrawn) -> bool {
        self.lines[index].is_gap() && !self.ends_apart(index, withdrawn)
    }

    /// Whether the first mark that is known, from this line's end downward, is of another life.
    fn ends_apart(&self, index: usize, withdrawn: &Withdrawn) -> bool {
        let ends =
            self.lines[index..].iter().flat_map(|it| [(it.first - 1, it.parent()), (it.last, it.mark)]);
        ends.skip(1).find_map(|(number, mark)| Some(withdrawn.denies(number, mark?))).unwrap_or(false)
    }

    /// Whether all of this line is of another life than these messages.
    pub(super) fn is_rival_of(&self, index: usize, withdrawn: &Withdrawn) -> bool {
        let line = &self.lines[index];
        let above = self.lines[..index].iter().rev().map(|it| (it.last, it.mark));
        let mut beginnings = [(line.first, line.mark_at(line.first))].into_iter().chain(above);
        beginnings.find_map(|(number, mark)| Some(withdrawn.denies(number, mark?))).unwrap_or(false)
            && self.ends_apart(index, withdrawn)
    }
}
