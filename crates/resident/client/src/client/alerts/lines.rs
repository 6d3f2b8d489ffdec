//! Which version of an alert holds, when several alerters have signed one.

use std::ops::Range;

use harbor_alert::{Line, Signed};
use harbor_bundle::Instant;

use super::{KnownAlert, Note, last_warning};
use crate::Storage;
use crate::client::Client;

/// As dates these lie between 1973 and 2001, when no line begins.
const ASIDE_NUMBERS: Range<u32> = 100_000_000..1_000_000_000;

impl KnownAlert {
    /// Alerters who open one CAP file before they hear of each other begin a line each. To a reader those are one alert.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        let file = |it: &Self| it.signed.alert().extras.source.map(|it| (it.name, it.sent_s));
        let warnings = self.last_warning.as_ref().zip(other.last_warning.as_ref());
        self.standing == other.standing
            && warnings
                .is_some_and(|(a, b)| (&a.wordings, &a.area, a.is_test) == (&b.wordings, &b.area, b.is_test))
            && file(self).is_some_and(|own| Some(own) == file(other))
    }
}

impl<S: Storage> Client<S> {
    /// Only a revocation voids what a key has signed.
    pub(super) fn is_valid(&self, signed: &Signed) -> bool {
        self.alerts.signers().any(|key| key == signed.thread.key)
    }

    /// A revoked key replaces nothing that a valid one has signed.
    pub(super) fn is_replaced(&self, signed: &Signed) -> bool {
        let mut later = self.alerts.ledger.iter().filter(|(other, _)| other.replaces(signed));
        later.any(|(other, _)| self.is_valid(other) || !self.is_valid(signed))
    }

    /// Alerters who were cut off from each other may each have left one.
    fn unreplaced(&self, line: Line) -> impl Iterator<Item = &(Signed, Note)> {
        self.alerts.ledger.iter().filter(move |(it, _)| it.line == line && !self.is_replaced(it))
    }

    /// The version that the line's number means here.
    pub(super) fn head(&self, line: Line) -> Option<&(Signed, Note)> {
        self.foremost(self.unreplaced(line))
    }

    /// An alerter's own comes first, and for a reader the one that warns them or last did.
    pub(super) fn foremost<'a>(
        &self,
        versions: impl Iterator<Item = &'a (Signed, Note)>,
    ) -> Option<&'a (Signed, Note)> {
        let weight = |(signed, note): &(Signed, Note)| {
            let holds = self.holds(signed);
            let is_mine = match self.is_alerter() {
                true => {
                    [signed.thread.key == self.card().key && (holds || signed.is_cancellation_by_hand()); 2]
                }
                false => [self.warns_me(signed), self.has_warned_me(signed, note)],
            };
            (self.is_valid(signed), is_mine, holds, last_warning(signed, note).is_some(), signed.rank())
        };
        versions.max_by(|a, b| weight(a).cmp(&weight(b)))
    }

    /// A version that holds beside its line's head is an alert of its own. Its number follows from its bytes alone, so
    /// that it never passes to another.
    pub(super) fn number_of(&self, signed: &Signed) -> u32 {
        let is_aside = self
            .head(signed.line)
            .is_some_and(|(head, _)| head.id != signed.id || self.is_number_ambiguous(head))
            && self.is_valid(signed)
            && !self.is_replaced(signed);
        let [a, b, c, d, ..] = signed.id.0;
        if is_aside {
            ASIDE_NUMBERS.start + u32::from_be_bytes([a, b, c, d]) % ASIDE_NUMBERS.len() as u32
        } else {
            signed.line.begun_s
        }
    }

    /// Where a colleague has gone on with this app's own version of a line, if that is in another.
    fn moved_to(&self, line: Line) -> Option<Line> {
        let all = || self.alerts.ledger.iter().map(|(it, _)| it);
        let own = all().find(|it| it.line == line && it.thread.key == self.card().key)?;
        all().find(|it| it.line != line && it.replaces(own) && self.is_valid(it)).map(|it| it.line)
    }

    /// An alerter must never revise one order by a number that she had for another.
    fn is_number_ambiguous(&self, head: &Signed) -> bool {
        let has_rival = || {
            self.unreplaced(head.line).any(|(it, _)| it.id != head.id && self.is_valid(it) && self.holds(it))
        };
        head.thread.key != self.card().key
            && self.is_alerter()
            && (self.moved_to(head.line).is_some() || has_rival())
    }

    /// The alert that this app means by a number.
    pub(super) fn numbered(&self, number: u32) -> Option<&(Signed, Note)> {
        let is_it = |(it, _): &&(Signed, Note)| it.line.begun_s != number && self.number_of(it) == number;
        match self.line_begun_at(number) {
            Some(line) => {
                self.head(self.moved_to(line).unwrap_or(line)).filter(|(it, _)| !self.is_number_ambiguous(it))
            }
            None => self.alerts.ledger.iter().find(is_it),
        }
    }

    /// The numbers of the alerts that say the same as this one, and so are revised with it.
    pub fn twins_of(&self, now: Instant, number: u32) -> Vec<u32> {
        let is_meant = |it: &KnownAlert| self.line_begun_at(it.signed.line.begun_s) == Some(it.signed.line);
        let (own, others): (Vec<_>, Vec<_>) =
            self.alerts(now).filter(is_meant).partition(|it| it.number == number);
        let twins =
            others.iter().filter(|it| it.standing.is_in_force() && own.iter().any(|own| own.is_twin_of(it)));
        twins.map(|it| it.number).collect()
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
