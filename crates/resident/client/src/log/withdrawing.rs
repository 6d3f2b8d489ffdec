//! The gaps of messages that were cancelled or replaced. Each gets its mark, so that it closes no gap of another life,
//! no other message takes its place, and a fork shows even if none of them ever comes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::{Change, Entry, Line, Log, What};
use crate::expiry::Expiry;
use crate::wire::Withdrawn;

impl Log {
    /// `by` is in the log, and says that these will not come. Their gaps end by `ended`, or with no report if they were
    /// replaced.
    pub fn withdraw(&mut self, runs: &[Withdrawn], by: &Entry, ended: Expiry) -> Vec<Change> {
        let (mut runs, mut changes) = (Vec::from_iter(runs), Vec::new());
        let Some(mut index) = runs.first().and_then(|_| self.index_of(by.number, by.mark)) else {
            return changes;
        };
        runs.sort_by_key(|it| Reverse(it.run.last));
        // A gap that is to get its marks may stand for another life's parent too, which keeps that gap's time.
        let is_apart = |it: &&Line| {
            it.parent().is_some_and(|mark| runs.iter().any(|run| run.denies(it.first - 1, mark)))
        };
        let held = BTreeMap::from_iter(
            self.lines
                .iter()
                .filter(is_apart)
                .map(|it| ((it.first, it.parent()), self.expiry_at(it.first - 1))),
        );
        let mut is_forked = false;
        for withdrawn in &runs {
            let lies_between = |[above, below]: &&[Line; 2]| {
                above.first > withdrawn.run.last
                    && above.may_hold(below.first - 1, below.parent())
                    && !above.parent().is_some_and(|mark| withdrawn.denies(above.first - 1, mark))
            };
            index -= self.lines[..=index].array_windows().rev().take_while(lies_between).count();
            // Runs may overlap, and the one before has then already passed this one's end.
            index = index.max(self.end_of(withdrawn).unwrap_or(index));
            is_forked |= self.close_run(withdrawn, &mut index, [by.expiry, Some(ended)], &mut changes);
            is_forked |= self.await_parent_of_run(withdrawn, &mut index, by.expiry, &mut changes);
        }
        for index in (0..self.lines.len()).rev() {
            let line = self.lines[index];
            if let Some(expiry) = held.get(&(line.first, line.parent())) {
                let entry = Entry { expiry: expiry.or(by.expiry), settled: 0, ..*by };
                is_forked |= self.await_parent(index, line, self.top(), &entry, &mut changes) > 0;
            }
        }
        self.close_idle_gaps(&mut changes);
        if is_forked {
            self.divide(true, &mut changes);
        }
        changes
    }

    /// The line that is known to have the last of these messages.
    fn end_of(&self, Withdrawn { run, .. }: &Withdrawn) -> Option<usize> {
        self.lines.iter().position(|it| it.mark_at(run.last) == Some(run.mark))
    }

    /// Moves the index up to the run's first line. True if another life has some of its numbers.
    fn close_run(
        &mut self,
        withdrawn: &Withdrawn,
        index: &mut usize,
        [expiry, ended]: [Option<Expiry>; 2],
        changes: &mut Vec<Change>,
    ) -> bool {
        let (is_replaced, mut is_forked) = (withdrawn.run.is_replaced, false);
        for (numbers, last_mark) in withdrawn.stretches() {
            let mut last = *numbers.end();
            while numbers.contains(&last) {
                let (rest, mark) = (*numbers.start()..=last, last_mark.minus(numbers.end() - last));
                // Once two lives have parted, the other may fill a gap that leads to it, and leave no trace of this.
                let is_rival = |it: &Line| {
                    it.last <= last && it.mark.is_some_and(|mark| withdrawn.denies(it.last, mark))
                };
                let keeps_trace = |&it: &usize| {
                    !(is_replaced
                        && self.lines[it].is_gap()
                        && self.ends_apart(it, withdrawn)
                        && self.lines[..it].iter().any(is_rival))
                };
                if let Some(holder) = self.holder_of(last, *index, withdrawn).filter(keeps_trace) {
                    *index = holder;
                } else {
                    let what = What::Gap(expiry.filter(|_| !is_replaced));
                    let gap = Line::new(self.unheld_end_of(&rest, *index, withdrawn), Some(mark), what);
                    self.add(*index, gap, !is_replaced, changes);
                    is_forked = true;
                }
                if self.is_own_gap(*index, withdrawn) {
                    *index = self.cut(*index, rest.clone());
                    let gap = &mut self.lines[*index];
                    (gap.mark, gap.is_even) = (Some(mark), true);
                    if is_replaced && gap.expiry().is_some() {
                        gap.what = What::Gap(None);
                        changes.extend(gap.positions().map(Change::Skipped));
                    }
                    gap.narrow(ended);
                }
                last = self.lines[*index].first.max(*rest.start()) - 1;
            }
        }
        is_forked
    }

    /// The run begins at this index. True if that opens a gap, as another life has the parent's number.
    fn await_parent_of_run(
        &mut self,
        withdrawn: &Withdrawn,
        index: &mut usize,
        expiry: Option<Expiry>,
        changes: &mut Vec<Change>,
    ) -> bool {
        let Some((number, mark)) = withdrawn.parent().filter(|_| self.lines[*index].is_gap()) else {
            return false;
        };
        let is_lacking = !self.lines.iter().any(|line| line.may_hold(number, Some(mark)));
        if is_lacking {
            self.add(*index, Line::new(number..=number, Some(mark), What::Gap(expiry)), true, changes);
        } else if let Some(gap) =
            self.holder_of(number, *index, withdrawn).filter(|&it| self.is_own_gap(it, withdrawn))
        {
            *index = self.cut(gap, 1..=number);
            self.lines[*index].mark = Some(mark);
        }
        is_lacking
    }

    /// The nearest line, from this index upward, that may stand for the message with this number.
    fn holder_of(&self, number: u32, index: usize, withdrawn: &Withdrawn) -> Option<usize> {
        let holders = || (0..=index).rev().filter(|&it| self.may_stand_for(it, number, withdrawn));
        // A run is named again until a receipt comes, and another life's gap may have opened meanwhile.
        let is_theirs = |&it: &usize| self.lines[it].mark_at(number).is_some();
        let is_marked = holders().any(|it| is_theirs(&it));
        holders().find(|it| !is_marked || is_theirs(it) || !self.leads_past(*it, withdrawn))
    }

    /// Whether the first mark that is known below this line has a number at which the run's own start has another message.
    fn leads_past(&self, index: usize, Withdrawn { run, .. }: &Withdrawn) -> bool {
        let next = self.lines[index..].iter().find_map(|it| Some((it.last, it.mark?)));
        next.filter(|&(number, _)| number > run.last).is_some_and(|(number, mark)| {
            let own = run.mark.plus(number - run.last);
            mark != own && self.lines.iter().any(|it| it.mark_at(number) == Some(own))
        })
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
