//! The rules for what a recipient sees of one sender's messages.

use std::collections::BTreeMap;

use harbor_scenario::{Digest, Place, Scenario};

use crate::fault::{Fault, Findings};
use crate::ledger::{Entry, Micros, NEVER, REPORT_WITHIN, clearly_before, describe_place};

/// One event on a recipient's screen.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    pub place: Place,
    pub at: Micros,
    pub sight: Sight,
}

#[derive(Clone, Copy)]
pub(crate) enum Sight {
    Shown(Digest),
    Pending,
    Overdue,
    Missing,
    Skipped,
    Vacant,
    Forked,
    /// It stands directly above this position.
    Above(u64),
    /// The app says that it or the sender's was restored. This and the next have no position.
    Notice,
    /// A restore has taken this many of the latest marks off the screen.
    Undone {
        marks: usize,
    },
}

/// All that happened at one position.
#[derive(Clone, Copy)]
struct Slot {
    /// Which of the conversation's sends took the position.
    owner: Option<usize>,
    digest: Option<Digest>,
    first_marked: Micros,
    shown: Micros,
    missing: Micros,
    skipped: Micros,
    /// Unless that was taken back.
    overdue: Micros,
    /// When the earlier positions are due to be marked missing, if this one reveals them.
    gaps_due: Micros,
}

const BLANK: Slot = Slot {
    owner: None,
    digest: None,
    first_marked: NEVER,
    shown: NEVER,
    missing: NEVER,
    skipped: NEVER,
    overdue: NEVER,
    gaps_due: NEVER,
};

/// The messages from one resident to another. Judging it also fills in each send's `shown`.
pub(crate) struct Conversation<'a> {
    pub scenario: &'a Scenario,
    /// In send order.
    pub sends: &'a mut [Entry],
    /// In the history's order.
    pub marks: &'a [Mark],
    pub findings: &'a mut Findings,
}

impl Conversation<'_> {
    pub fn judge(mut self, ended: Micros) {
        let mut slots = self.read_screen();
        self.seat_sends(&mut slots);
        self.judge_positions();
        self.judge_arrivals(&mut slots);
        self.judge_gaps(&slots, ended);
    }

    /// A label is no end. An app that keeps running counts any lifetime by itself.
    pub fn judge_overdue_gaps(&mut self, running_since: Micros, ended: Micros) {
        let (mut overdue, mut screen) = (BTreeMap::new(), Vec::new());
        for mark in self.marks {
            match mark.sight {
                Sight::Undone { marks } => screen.truncate(screen.len() - marks),
                _ => screen.push(mark),
            }
        }
        for mark in screen {
            match mark.sight {
                Sight::Overdue => _ = overdue.entry(mark.place.pos).or_insert(mark.at),
                Sight::Above(_) | Sight::Notice => {}
                _ => _ = overdue.remove(&mark.place.pos),
            }
        }
        let longest = self.sends.iter().map(|send| send.missing_by() - send.sent).max().unwrap_or(0);
        for (pos, at) in overdue {
            if at.max(running_since).saturating_add(longest + REPORT_WITHIN) <= ended {
                self.fault(Fault::MissingLate, pos);
            }
        }
    }

    /// Only a screen with some mark on it can be at fault.
    pub fn fault(&mut self, fault: Fault, pos: u64) {
        self.findings.add(fault, || describe_place(self.scenario, Place { pos, ..self.marks[0].place }));
    }

    /// A slot for each position up to the last one marked. No position is past the number of sends.
    fn read_screen(&mut self) -> Vec<Slot> {
        let mut slots = Vec::new();
        for mark in self.marks {
            let pos = mark.place.pos;
            if !(1..=self.sends.len() as u64).contains(&pos) {
                self.fault(Fault::Invented, pos);
                continue;
            }
            slots.resize(slots.len().max(pos as usize), BLANK);
            let slot = &mut slots[pos as usize - 1];
            slot.first_marked = slot.first_marked.min(mark.at);
            match (mark.sight, slot.digest) {
                (Sight::Shown(_), Some(_)) => self.fault(Fault::ShownTwice, pos),
                (_, Some(_)) => self.fault(Fault::GapOverMessage, pos),
                (Sight::Shown(digest), None) => (slot.digest, slot.shown) = (Some(digest), mark.at),
                (Sight::Missing, None) => slot.missing = slot.missing.min(mark.at),
                (Sight::Skipped, None) => slot.skipped = slot.skipped.min(mark.at),
                (Sight::Overdue, None) => slot.overdue = slot.overdue.min(mark.at),
                (_, None) => slot.overdue = NEVER,
            }
        }
        slots
    }

    /// Finds the send behind each slot. One whose acceptance never reached its sender has no known
    /// position, so it is matched by its order and its body.
    fn seat_sends(&mut self, slots: &mut [Slot]) {
        for (index, send) in self.sends.iter().enumerate() {
            if let Some(slot) = send.pos.and_then(|pos| slots.get_mut((pos as usize).checked_sub(1)?)) {
                slot.owner = Some(index);
            }
        }
        let mut next = 0;
        for (pos, slot) in (1..).zip(slots) {
            let fits = |send: &Entry| {
                (!send.is_answered() || send.replaced != NEVER)
                    && send.pos.is_none()
                    && slot.digest.is_none_or(|seen| seen == send.digest)
            };
            // A post that was stopped as a draft took no position, though it may stand before a check-in that did.
            let first = self.sends[next..].iter().position(|it| it.stopped == NEVER && fits(it));
            let hidden =
                first.filter(|&it| slot.skipped != NEVER && self.sends[next + it].replaceable != NEVER);
            slot.owner =
                slot.owner.or_else(|| Some(next + hidden.or(self.sends[next..].iter().position(fits))?));
            match slot.owner {
                Some(index) => (self.sends[index].pos, next) = (Some(pos), index + 1),
                None => self.fault(Fault::Invented, pos),
            }
        }
    }

    fn judge_positions(&mut self) {
        let (mut previous, mut taken) = (0, 0);
        for send in self.sends.iter().filter(|send| send.pos.is_some() || !send.is_refused()) {
            taken += 1;
            let Some(pos) = send.pos else { continue };
            if pos <= previous {
                self.findings.add(Fault::OutOfOrder, || send.describe());
            } else if pos > taken {
                self.findings.add(Fault::PositionSkipped, || send.describe());
            }
            previous = pos;
        }
    }

    fn judge_arrivals(&mut self, slots: &mut [Slot]) {
        let (mut all_marked, mut all_expired) = (0, 0);
        for (pos, slot) in (1..).zip(slots) {
            let Some(index) = slot.owner else { continue };
            self.sends[index].shown = slot.shown;
            let Entry { digest, expiry, stopped, .. } = self.sends[index];
            if slot.digest.is_some_and(|seen| seen != digest) {
                self.fault(Fault::Altered, pos);
            }
            if clearly_before(slot.shown, all_marked) {
                self.fault(Fault::GapUnmarked, pos);
            }
            if clearly_before(slot.missing, expiry.min(stopped)) {
                self.fault(Fault::MissingEarly, pos);
            }
            if clearly_before(slot.skipped, self.sends[index].replaceable) {
                self.fault(Fault::SkippedWithoutCause, pos);
            }
            slot.gaps_due = slot.shown.max(all_expired).saturating_add(REPORT_WITHIN);
            all_marked = all_marked.max(slot.first_marked);
            all_expired = all_expired.max(self.sends[index].missing_by());
        }
    }

    /// A gap must close by the time that the message that revealed it sets. One that never closes
    /// is held to the earliest time that any message behind it sets.
    fn judge_gaps(&mut self, slots: &[Slot], ended: Micros) {
        let (mut revealer, mut earliest_due) = (BLANK, NEVER);
        for (index, slot) in slots.iter().enumerate().rev() {
            let is_late = match slot.shown.min(slot.missing).min(slot.skipped).min(slot.overdue) {
                NEVER => earliest_due <= ended,
                closed => clearly_before(revealer.gaps_due, closed),
            };
            if is_late {
                self.fault(Fault::MissingLate, index as u64 + 1);
            }
            earliest_due = earliest_due.min(slot.gaps_due);
            if slot.shown < revealer.shown {
                revealer = *slot;
            }
        }
    }
}
