//! Putting a wrong guess right. A line may have been placed before the messages came that link it to its ancestors.

use std::ops::RangeInclusive;

use super::placing::NEAR;
use super::{Change, Line, Log};
use crate::wire::Mark;

/// For one arrival. Marks that are alike by chance could contradict each other for ever.
const MOST_MOVES: usize = 8;

/// Whether the line has the draft with this mark. Another life may have given it a number that is a little off.
fn has_draft(line: &Line, number: u32, mark: Mark) -> bool {
    let own = line.mark.and_then(|last| line.last.checked_add_signed(mark.steps_after(last)));
    own.is_some_and(|own| own.abs_diff(number) <= NEAR.unsigned_abs() && line.mark_at(own) == Some(mark))
}

fn is_earlier_in_start(a: &Line, b: &Line) -> bool {
    let drift = a.offset().zip(b.offset()).map(|(a, b)| b.steps_after(a)).filter(|drift| drift.abs() <= NEAR);
    let steps = drift.map(|drift| i64::from(b.first) - i64::from(a.last) + i64::from(drift));
    a.name.is_some() && a.name == b.name && b.is_one_start() && steps.is_some_and(|steps| steps > 0)
}

/// What marks and names prove about the order of a log's messages.
struct Proofs {
    /// The drafts that a second life has sent too, perhaps after other parents.
    copies: Vec<Line>,
}

impl Proofs {
    fn twins_of<'a>(&'a self, line: &'a Line) -> impl Iterator<Item = &'a Line> {
        let is_twin = |copy: &&Line| {
            copy.name == line.name
                && copy.mark_at(copy.first).is_some_and(|it| has_draft(line, copy.first, it))
        };
        self.copies.iter().filter(is_twin).chain([line])
    }

    fn has_parent_of(&self, line: &Line, child: &Line) -> bool {
        let (number, Some(mark)) = (child.first - 1, child.parent()) else { return false };
        let is_parent = |it: &Line| it.name == line.name && it.mark_at(number) == Some(mark);
        has_draft(line, number, mark) && [line].into_iter().chain(&self.copies).any(is_parent)
    }

    fn precedes(&self, a: &Line, b: &Line) -> bool {
        a.come().is_some()
            && b.come().is_some_and(|come| !come.is_former)
            && (is_earlier_in_start(a, b) || self.twins_of(b).any(|twin| self.has_parent_of(a, twin)))
    }

    /// Whether a move must keep `a` above `b`, which is below it now.
    fn holds_down(&self, a: &Line, b: &Line) -> bool {
        self.precedes(a, b) || !b.is_divider() && a.may_hold(b.first - 1, b.parent()) && a.come().is_some()
    }
}

impl Log {
    /// Moves whatever the line with this message proves to be in the wrong order. False if nothing is.
    pub(super) fn mend(&mut self, number: u32, mark: Mark, changes: &mut Vec<Change>) -> bool {
        if self.is_straight() {
            return false;
        }
        let is_copy = |it: &&Line| it.come().is_some() && it.pos.is_none();
        let proofs = Proofs { copies: self.lines.iter().filter(is_copy).copied().collect() };
        let moves = std::iter::from_fn(|| {
            let span = self.wrong_span(&proofs, number, mark)?;
            self.turn(&proofs, span, changes).then_some(())
        });
        moves.take(MOST_MOVES).count() > 0
    }

    /// From a line down to one that was written before it.
    fn wrong_span(&self, proofs: &Proofs, number: u32, mark: Mark) -> Option<RangeInclusive<usize>> {
        let lines = &self.lines;
        (0..lines.len()).filter(|&it| has_draft(&lines[it], number, mark)).find_map(|new| {
            let later = (0..new).find(|&it| proofs.precedes(&lines[new], &lines[it]));
            let earlier = || (new + 1..lines.len()).rfind(|&it| proofs.precedes(&lines[it], &lines[new]));
            later.map(|it| it..=new).or_else(|| earlier().map(|it| new..=it))
        })
    }

    /// Puts the last of these lines above the first. Those between them that are kin to neither go by their dates.
    fn turn(&mut self, proofs: &Proofs, span: RangeInclusive<usize>, changes: &mut Vec<Change>) -> bool {
        let top =
            self.lines[..*span.start()].iter().rposition(|it| it.come().is_some()).map_or(0, |it| it + 1);
        // A message keeps the gap and the divider that stand over it.
        let blocks = Vec::from_iter(self.lines[top..=*span.end()].split_inclusive(|it| it.come().is_some()));
        let (last, message) = (blocks.len() - 1, |block: usize| &blocks[block][blocks[block].len() - 1]);
        let kin = |is_bound: &dyn Fn(&Line, &Line) -> bool| {
            let (mut ancestors, mut descendants) = (vec![last], vec![0]);
            for (down, up) in (1..last).zip((1..last).rev()) {
                if descendants.iter().rev().any(|&it| is_bound(message(it), message(down))) {
                    descendants.push(down);
                }
                if ancestors.iter().rev().any(|&it| is_bound(message(up), message(it))) {
                    ancestors.push(up);
                }
            }
            ancestors.reverse();
            let are_apart = ancestors.iter().all(|it| descendants.binary_search(it).is_err());
            are_apart.then_some((ancestors, descendants))
        };
        let Some((ancestors, descendants)) =
            kin(&|a, b| proofs.holds_down(a, b)).or_else(|| kin(&|a, b| proofs.precedes(a, b)))
        else {
            return false;
        };
        let is_among = |kin: &[usize], block: &usize| kin.binary_search(block).is_ok();
        let written = |block| message(block).come().copied().unwrap_or_default().written;
        let others_are_later = (0..last)
            .find(|it| !is_among(&ancestors, it) && !is_among(&descendants, it))
            .is_some_and(|other| written(last).is_likely_before(&written(other)));
        let rises = |it: &usize| is_among(&ancestors, it) || !others_are_later && !is_among(&descendants, it);
        let (upper, lower): (Vec<_>, Vec<_>) = (0..=last).partition(rises);
        let [upper, lower] =
            [upper, lower].map(|part| Vec::from_iter(part.iter().flat_map(|&it| blocks[it]).copied()));
        changes.extend(upper.iter().filter_map(|line| Change::above(line.positions()?, &lower)));
        self.lines.splice(top..=*span.end(), upper.into_iter().chain(lower));
        true
    }

    /// A move may leave a divider where the numbers no longer go back.
    pub(super) fn close_idle_dividers(&mut self, changes: &mut Vec<Change>) {
        for index in (0..self.lines.len()).rev() {
            let (above, below) = (self.lines[..index].last(), self.lines.get(index + 1));
            let parts_lives = above.zip(below).is_some_and(|(above, below)| below.first <= above.last);
            if self.lines[index].is_divider() && !parts_lives {
                changes.extend(self.lines.remove(index).positions().map(Change::Vacant));
            }
        }
    }
}
