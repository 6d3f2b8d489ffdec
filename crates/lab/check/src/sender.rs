//! The rules for what a sender is told about one message.

use harbor_bundle::Class;
use harbor_scenario::Reason;

use crate::fault::{Fault, Findings};
use crate::ledger::{Entry, Micros, NEVER, REPORT_WITHIN, clearly_before};

/// A sender's event, without the id that led to its entry.
#[derive(Clone, Copy)]
pub(crate) enum Answer {
    Accepted {
        pos: u64,
    },
    Refused(Reason),
    Delivered,
    Expired {
        pos: Option<u64>,
    },
    Overdue(bool),
    /// It stands for the label only where nothing in the app's reach could have told it the time.
    Untimed {
        is_label: bool,
    },
    Withheld,
    Replaced,
    Stopped,
}

pub(crate) struct SenderRules {
    /// What a clock that was put back before a restore has hidden of the message's age.
    pub unseen: Micros,
    pub running_since: Micros,
    pub stores_fill: bool,
    pub is_untold: bool,
    /// When the sender's app was last restored from a backup.
    pub restored: Option<Micros>,
}

impl SenderRules {
    /// Notes an answer, and applies the rules that depend on the order of answers.
    pub fn record(&self, entry: &mut Entry, at: Micros, answer: Answer, findings: &mut Findings) {
        let pos = match answer {
            Answer::Accepted { pos } => Some(pos),
            Answer::Expired { pos } => pos,
            Answer::Refused(_)
            | Answer::Delivered
            | Answer::Overdue(_)
            | Answer::Untimed { .. }
            | Answer::Withheld
            | Answer::Replaced
            | Answer::Stopped => None,
        };
        let memory = entry.memory;
        // Its app can't know that the life which it has forgotten sent this draft, or was refused it.
        let is_unaware = self.is_untold && memory.may_withhold;
        let is_refusal = matches!(answer, Answer::Refused(_));
        entry.may_have_gone |= is_unaware && is_refusal;
        entry.is_sent_anew |= is_unaware && pos.is_some() && entry.revived != NEVER;
        let known_pos = if self.is_untold { memory.pos } else { entry.pos };
        let has_moved = known_pos.zip(pos).is_some_and(|(old, new)| old != new);
        let breaches = [
            (Fault::BeforeItsSend, clearly_before(at, entry.sent)),
            (Fault::TwoPositions, has_moved),
            (Fault::RefusedYetCarried, memory.is_given_up && !is_refusal),
            (Fault::RefusedYetCarried, entry.is_sent_anew && is_refusal && !is_unaware),
            (Fault::AcceptedOversize, pos.is_some() && entry.is_oversize),
            match answer {
                Answer::Accepted { .. } => (Fault::PositionSkipped, pos == Some(0)),
                Answer::Refused(reason) => (Fault::RefusedWithoutCause, !self.justifies(reason, entry)),
                Answer::Delivered => (Fault::DeliveredUnaccepted, !memory.is_accepted),
                Answer::Expired { .. } | Answer::Overdue(_) | Answer::Untimed { .. } => {
                    (Fault::ExpiredAfterDelivery, memory.is_delivered)
                }
                Answer::Replaced => (
                    Fault::ReplacedWithoutCause,
                    clearly_before(at, entry.replaceable) || memory.is_delivered,
                ),
                Answer::Stopped => (Fault::StoppedWithoutCause, memory.is_accepted),
                Answer::Withheld => (Fault::WithheldWithoutCause, !memory.may_withhold),
            },
        ];
        report(entry, breaches, findings);
        entry.pos = pos.or(entry.pos);
        let memory = &mut entry.memory;
        (memory.pos, memory.may_withhold) = (
            pos.or(memory.pos),
            memory.may_withhold && matches!(answer, Answer::Overdue(_) | Answer::Untimed { .. }),
        );
        memory.is_settled |=
            !matches!(answer, Answer::Accepted { .. } | Answer::Overdue(_) | Answer::Untimed { .. });
        match answer {
            Answer::Accepted { .. } => (memory.is_accepted, entry.accepted) = (true, entry.accepted.min(at)),
            Answer::Refused(_) => (memory.is_given_up, entry.refused) = (true, entry.refused.min(at)),
            Answer::Delivered => (memory.is_delivered, entry.delivered) = (true, entry.delivered.min(at)),
            Answer::Expired { .. } => entry.expired = entry.expired.min(at),
            Answer::Overdue(is_so) => entry.overdue = if is_so { entry.overdue.min(at) } else { NEVER },
            Answer::Untimed { is_label: true } => entry.overdue = entry.overdue.min(at),
            Answer::Untimed { is_label: false } => {}
            Answer::Replaced => entry.replaced = entry.replaced.min(at),
            Answer::Stopped => {
                (entry.replaced, entry.stopped) = (entry.replaced.min(at), entry.stopped.min(at))
            }
            Answer::Withheld => (memory.is_given_up, entry.withheld) = (true, entry.withheld.min(at)),
        }
    }

    fn justifies(&self, reason: Reason, entry: &Entry) -> bool {
        match reason {
            Reason::Overload => entry.class == Class::Bulk,
            Reason::Quota => self.stores_fill,
            Reason::Invalid => entry.is_oversize,
        }
    }

    /// When the first report of its expiry is due, by the true time.
    fn due(&self, entry: &Entry) -> Micros {
        entry.expiry + self.unseen + REPORT_WITHIN
    }

    /// When its label is due, by its sender's clock.
    pub fn label_due(&self, entry: &Entry) -> Micros {
        self.due(entry).max(entry.overdue_again + REPORT_WITHIN)
    }

    /// Applies the rules that need the whole history, once `shown` is known.
    pub fn conclude(&self, entry: &Entry, ended: Micros, findings: &mut Findings) {
        let (outcome, due) = (entry.delivered.min(entry.expired), self.due(entry));
        let label_due = self.label_due(entry);
        // A restored app must say again how a message ended, unless the message is not in the backup.
        let is_owed_again = |restored: Micros| {
            entry.forgotten.min(entry.overdue) == NEVER
                && !entry.memory.is_settled
                && label_due.max(restored + REPORT_WITHIN) <= ended
        };
        // A label is no end. An app that keeps running counts the lifetime by itself.
        let counted =
            self.running_since.max(entry.sent).saturating_add(entry.expiry - entry.sent + REPORT_WITHIN);
        let due_end = counted.max(due).min(if entry.overdue <= label_due { NEVER } else { label_due });
        let is_late = due_end <= ended
            && due_end < outcome.min(entry.forgotten).min(entry.withheld).min(entry.replaced);
        let is_dropped = (is_late && !entry.is_refused()) || self.restored.is_some_and(is_owed_again);
        // Only a refusal that a restore has undone can be followed by an expiry, which `record` sees to.
        let stands_until = if entry.is_sent_anew { entry.revived } else { NEVER };
        let is_carried = entry.accepted.min(entry.shown) < stands_until || outcome <= entry.refused;
        let breaches = [
            (Fault::RefusedYetCarried, entry.is_refused() && is_carried && !entry.may_have_gone),
            (Fault::BeforeItsSend, clearly_before(entry.shown, entry.sent)),
            (Fault::DeliveredUnshown, clearly_before(entry.delivered, entry.shown)),
            (Fault::ExpiredEarly, clearly_before(entry.expired, entry.expiry)),
            (Fault::SilentlyDropped, is_dropped),
        ];
        report(entry, breaches, findings);
    }
}

fn report<const N: usize>(entry: &Entry, breaches: [(Fault, bool); N], findings: &mut Findings) {
    for (fault, _) in breaches.into_iter().filter(|(_, is_broken)| *is_broken) {
        findings.add(fault, || entry.describe());
    }
}
