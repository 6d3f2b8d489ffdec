//! Which version of an alert holds, when several alerters have signed one.

use harbor_alert::{Line, Signed};

use super::Note;
use crate::Storage;
use crate::client::Client;

impl<S: Storage> Client<S> {
    pub(super) fn is_listed(&self, signed: &Signed) -> bool {
        self.alerts.keys().any(|key| key == signed.thread.key)
    }

    /// A revoked key replaces nothing that a listed one has signed.
    pub(super) fn is_replaced(&self, signed: &Signed) -> bool {
        let mut later = self.alerts.ledger.iter().filter(|(other, _)| other.replaces(signed));
        later.any(|(other, _)| self.is_listed(other) || !self.is_listed(signed))
    }

    /// The version that holds.
    pub(super) fn head(&self, line: Line) -> Option<&(Signed, Note)> {
        let versions = self.alerts.ledger.iter().filter(|(it, _)| it.line == line && !self.is_replaced(it));
        versions.max_by_key(|(signed, _)| self.is_listed(signed))
    }

    /// A line's number is the second in which it began, so the plan's alerters take the seconds in turn.
    pub(super) fn may_begin_at(&self, at_s: u32) -> bool {
        let turn = (at_s as usize).checked_rem(self.alerts.keys().count());
        turn.is_none_or(|turn| self.alerts.keys().nth(turn) == Some(self.card().key))
    }

    /// The line that this app means by a number. Alerters with different plans may have begun two in one second, and
    /// it is then the one that it has signed in.
    pub fn line_begun_at(&self, begun_s: u32) -> Option<Line> {
        let all = || self.alerts.ledger.iter().map(|(it, _)| it).filter(|it| it.line.begun_s == begun_s);
        let only = all().next().filter(|first| all().all(|it| it.line == first.line));
        only.or_else(|| all().find(|it| it.thread.key == self.card().key)).map(|it| it.line)
    }
}
