//! Where a new line goes.
//!
//! 1. Below its proven ancestors, and above its proven descendants.
//! 2. Within those bounds, in a gap that may be its own.
//! 3. Otherwise above any gap that may lead back to it, and below the lower numbers that it may follow.
//! 4. Within those, last, unless it is older than a line.
//!
//! Dates count only near a fork or a restore, so no clock can disturb a conversation that has had neither.

use super::{Come, Entry, Line, Log, What};
use crate::wire::{Mark, Withdrawn};

/// So many drafts may be dropped in one life and sent in another, and their marks still order the rest.
pub(super) const NEAR: i32 = 16;
/// A fork or a restore puts in doubt the numbers that are this near to it.
const REACH: u32 = 256;

pub(super) enum Spot {
    /// The gap at this index.
    In(usize),
    Before(usize),
}

/// Whether marks prove that `a` was written before `b`. Away from a fork, a likeness with no name is taken for chance.
fn is_ancestor(a: &Line, b: &Line, is_forked: bool) -> bool {
    let Some(mark) = a.mark else { return false };
    let leads_to = |later: Mark, number: u32, least: i32, name| {
        let (steps, drift) = (later.steps_after(mark), later.minus(number).steps_after(mark.minus(a.last)));
        let is_one_start = match a.name.zip(name) {
            Some((ours, theirs)) => ours == theirs,
            None => is_forked && (drift == 0 || steps <= NEAR),
        };
        is_one_start && steps >= least && drift.abs() <= NEAR
    };
    b.mark.is_some_and(|later| leads_to(later, b.last, 1, b.name))
        || b.parent().is_some_and(|parent| {
            a.parent() != Some(parent) && leads_to(parent, b.first - 1, 0, b.name_of_parent())
        })
}

/// Whether only `a` had its number before the upgrade from version 4. The numbers of two series say nothing of that.
fn spans_upgrade(a: &Line, b: &Line) -> bool {
    a.come().zip(b.come()).is_some_and(|(a, b)| a.is_former && !b.is_former)
}

/// What an app wrote before it knew of a restore is probably from before that.
fn is_clearly_older(a: &Come, b: &Come) -> bool {
    a.written.is_surely_before(&b.written)
        || a.restored_at.is_none() && b.restored_at.is_some() && a.written.is_likely_no_later_than(&b.written)
}

impl Log {
    pub(super) fn spot_for(&self, new: &Line, is_copy: bool, withdrawn: &[Withdrawn]) -> Spot {
        let (lines, number, come) = (&self.lines, new.first, new.come().copied().unwrap_or_default());
        let is_rival = |index: usize| withdrawn.iter().any(|it| self.is_rival_of(index, it));
        let is_forked = self.is_near_fork(new) || (0..lines.len()).any(is_rival);
        let parent =
            come.parent.and_then(|mark| lines.iter().rposition(|it| it.mark_at(number - 1) == Some(mark)));
        // A gap may hold both the parent and the new line.
        let below = |index: usize| {
            index + usize::from(!(lines[index].is_gap() && lines[index].may_hold(number, new.mark)))
        };
        let is_named =
            |it: &Line| it.mark.is_some() && withdrawn.iter().any(|run| run.mark_at(it.last) == it.mark);
        let named = lines.iter().rposition(|it| it.come().is_some() && is_named(it));
        let (mut low, mut high) = (parent.max(named).map_or(0, below), lines.len());
        // Messages count first, as another life may have come between a gap and the message that it leads to.
        for counts_gaps in [false, true] {
            let counts = |it: &usize| counts_gaps || !lines[*it].is_gap();
            let precedes = |a, b| is_ancestor(a, b, is_forked) || spans_upgrade(a, b);
            high = (low..high).filter(counts).find(|&it| precedes(new, &lines[it])).unwrap_or(high);
            low = (low..high).filter(counts).rfind(|&it| precedes(&lines[it], new)).map_or(low, below);
        }

        let child_of = |gap: usize| lines[gap..].iter().find_map(Line::come);
        let older_child_of = |gap: usize| child_of(gap).filter(|child| is_clearly_older(child, &come));
        // Only a restored reader has a gap for a parent that is unsaid, or one that is not shown.
        let may_lead_to = |gap: usize| {
            let is_restored = |child: &Come| {
                child.parent.is_none() || lines[gap].pos.is_none() || come.restored_at.is_some()
            };
            // Below the gap, another life has lower numbers that it more likely follows.
            let is_likelier = |it: &Line| {
                it.last < number && it.come().is_some_and(|it| it.written.is_likely_before(&come.written))
            };
            !self.is_outlived(gap, new)
                && !older_child_of(gap).is_some_and(is_restored)
                && !lines[gap..high.max(gap)].iter().any(is_likelier)
        };
        // A parent that is unsaid has been confirmed, so it is a message that has come. Nothing will prove which,
        // so its child takes no gap above any of them. An app that was told of its restore states its parents.
        let may_be_unsaid = |it: &Line| {
            come.parent.is_none()
                && !come.is_former
                && it.may_hold(number - 1, None)
                && it
                    .come()
                    .is_some_and(|it| it.restored_at.is_none() || !come.written.is_likely_before(&it.written))
        };
        let below_unsaid = (low..high).rfind(|&it| may_be_unsaid(&lines[it])).map_or(low, |it| it + 1);
        let gaps = (low..lines.len().min(high + 1)).filter(|&it| lines[it].is_gap());
        let mut fitting = gaps.clone().filter(|&it| lines[it].may_hold(number, new.mark));
        let proven = fitting.clone().find(|&it| lines[it].offset() == new.offset());
        if let Some(gap) = proven.or_else(|| fitting.find(|&it| it >= below_unsaid && may_lead_to(it))) {
            return Spot::In(gap);
        }
        let is_twin = |it: &Line| it.come().is_some() && (it.mark, it.name) == (new.mark, new.name);
        if let Some(twin) = lines.iter().position(is_twin).filter(|&twin| is_copy && twin >= low) {
            return Spot::Before(self.above_lead_in(twin, low, new));
        }
        if !is_forked {
            return Spot::Before(high);
        }

        let low = below_unsaid;
        let is_awaited = |it: usize| {
            lines[it].first > number && lines[it].expiry().is_some() && older_child_of(it).is_none()
        };
        let high = gaps.clone().find(|&it| it >= low && is_awaited(it)).unwrap_or(high);
        // Dates alone must not put it above what may be its ancestor.
        let is_of_later_life = |it: &Come| {
            it.restored_at.is_some()
                && (it.restored_at != come.restored_at || it.is_former)
                && is_clearly_older(&come, it)
        };
        let may_follow = |index: usize| {
            let it = &lines[index];
            // A gap that begins after a restore is of the same life as the message that it leads to.
            let is_of_its_life = |child: &&Come| !it.is_gap() || child.restored_at <= Some(it.first);
            (it.last + 1 < number && !it.is_divider() || it.may_hold(number - 1, come.parent))
                && !is_rival(index)
                && !child_of(index).filter(is_of_its_life).is_some_and(is_of_later_life)
        };
        let has_parent = parent.is_some_and(|it| lines[it].come().is_some());
        let low = (low..high).rfind(|&it| !has_parent && may_follow(it)).map_or(low, |it| it + 1);
        let is_later = |it: &Come| come.written.is_likely_before(&it.written) || is_clearly_older(&come, it);
        let index = (low..high).find(|&it| lines[it].come().is_some_and(is_later)).unwrap_or(high);
        Spot::Before(self.above_lead_in(index, low, new))
    }

    /// Nothing more is to be sent for a gap that is not shown, so an age is evidence enough that a message is later than
    /// all of it. But one that goes on with the start above the gap is of that same life.
    fn is_outlived(&self, gap: usize, new: &Line) -> bool {
        let (above, rest) = self.lines.split_at(gap);
        let is_later = |(child, new): (&Come, &Come)| child.written.is_likely_before(&new.written);
        rest[0].pos.is_none()
            && rest.iter().find_map(Line::come).zip(new.come()).is_some_and(is_later)
            && above.last().is_none_or(|it| it.offset() != new.offset())
    }

    /// Whether a restored reader can't tell if this is a message that its earlier life had, or a new one from an old copy
    /// of its sender's app.
    pub fn doubts_place_of(&self, &Entry { number, mark, come, .. }: &Entry) -> bool {
        let is_doubtful = |(index, gap): (usize, &Line)| {
            let is_undecided = |child: &Come| {
                (gap.pos.is_none() || child.parent.is_none())
                    && !is_clearly_older(child, &come)
                    && !is_clearly_older(&come, child)
            };
            gap.is_gap()
                && gap.may_hold(number, None)
                && gap.mark_at(number).is_none()
                && gap.offset() != Some(mark.minus(number))
                && self.lines[index..].iter().find_map(Line::come).is_some_and(is_undecided)
        };
        let Some(gap) = self.lines.iter().enumerate().position(is_doubtful) else { return false };
        let follows_parent =
            !self.is_outlived(gap, &Line::new(number..=number, Some(mark), What::Come(come)));
        let settles_it = |it: &Line| {
            it.come().is_some()
                && (it.may_hold(number, None)
                    || follows_parent && come.parent.is_some() && it.mark_at(number - 1) == come.parent)
        };
        come.restored_at.is_none() && !self.lines.iter().any(settles_it)
    }

    /// A line keeps the gap and the divider that stand over it, unless the new one continues them.
    fn above_lead_in(&self, mut index: usize, low: usize, new: &Line) -> usize {
        while index > low
            && let Some([above, below]) = self.lines.get(index - 1..=index)
            && (above.is_gap() && above.last + 1 == below.first
                || above.is_divider() && below.first <= new.first)
        {
            index -= 1;
        }
        index
    }

    fn is_near_fork(&self, new: &Line) -> bool {
        let number = new.first;
        let is_sign = |it: &Line| {
            let is_rival =
                |number, mark| (it.first..=it.last).contains(&number) && !it.may_hold(number, mark);
            is_rival(number, new.mark)
                || is_rival(number - 1, new.parent())
                || it.come().is_some() && it.may_hold(number, None)
                || (it.is_divider() || it.restored_at().is_some()) && it.first.abs_diff(number) <= REACH
        };
        new.restored_at().is_some() || self.lines.iter().any(is_sign)
    }

    /// Where the gap above a message near a fork begins, if it is known how far back its own life goes.
    pub(super) fn first_lacking_before(&self, child: &Line) -> Option<u32> {
        if !self.is_near_fork(child) {
            return None;
        }
        let earlier = || self.lines.iter().filter(|it| it.last < child.first);
        let alike = || earlier().filter(|it| it.offset() == child.offset());
        if child.name.is_some() && alike().any(|it| it.name == child.name) {
            return alike().map(|it| it.last + 1).max();
        }
        let restored_at = child.restored_at()?;
        earlier()
            .filter(|it| it.restored_at() == Some(restored_at))
            .map(|it| it.last + 1)
            .max()
            .or(Some(restored_at))
    }
}
