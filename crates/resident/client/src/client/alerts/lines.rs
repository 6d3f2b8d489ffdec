//! Which version of an alert holds, when several alerters have signed one.

use harbor_alert::{Line, Signed, Source};
use harbor_bundle::Instant;

use super::{AlertStanding, KnownAlert, Note};
use crate::Storage;
use crate::client::Client;

impl KnownAlert {
    /// An alerter who is cut off may begin a line with a file that a colleague's has replaced. That colleague's app ends
    /// it when it next runs, and a reader who has the later word does not wait for that.
    pub fn has_overtaken(&self, other: &Self) -> bool {
        let is_test = |it: &Self| it.last_warning.as_ref().map(|warning| warning.is_test);
        let sources = || self.signed.alert().extras.source.zip(other.signed.alert().extras.source);
        // A Cancel with another area may leave a part.
        let is_whole = |new: &Source, old: &Source| {
            new.texts.is_some()
                || [(None, None), (old.shapes, old.places)].contains(&(new.shapes, new.places))
        };
        self.is_here
            && self.standing != AlertStanding::Withdrawn
            && other.standing.is_in_force()
            && is_test(self) == is_test(other)
            && sources().is_some_and(|(new, old)| {
                new.replaces(&old) && is_whole(&new, &old) || self.is_revised_twin_of(other)
            })
    }

    /// An alerter has revised this line with no file, and had not yet heard of that twin.
    pub fn is_revised_twin_of(&self, other: &Self) -> bool {
        let gist = |it: &Self, is_amended| {
            let source = it.signed.alert().extras.source.filter(|it| it.is_amended() == is_amended)?;
            Some((source.name, source.sent_s, source.early_blocks, it.last_warning.as_ref()?.area.clone()))
        };
        gist(self, true).is_some_and(|own| Some(own) == gist(other, false))
    }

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

    pub(super) fn replaces(&self, new: &Signed, old: &Signed) -> bool {
        self.alerts.ledger.replaces(new, old, |it| self.is_valid(it))
    }

    /// A revoked key replaces nothing that a valid one has signed.
    pub(super) fn is_replaced(&self, signed: &Signed) -> bool {
        let mut later = self.alerts.ledger.iter().filter(|(other, _)| self.replaces(other, signed));
        later.any(|(other, _)| self.is_valid(other) || !self.is_valid(signed))
    }

    /// The version that holds.
    pub(super) fn head(&self, line: Line) -> Option<&(Signed, Note)> {
        let versions = self.alerts.ledger.iter().filter(|(it, _)| it.line == line && !self.is_replaced(it));
        versions.max_by_key(|(signed, _)| self.is_valid(signed))
    }

    /// This app's own warnings that would be in force, but for a colleague's version.
    pub fn displaced_alerts(&self, now: Instant) -> impl Iterator<Item = KnownAlert> {
        let own = self
            .alerts
            .ledger
            .iter()
            .filter(|(it, _)| it.thread.key == self.card().key && self.is_replaced(it));
        own.map(move |(it, note)| self.describe_alert(now, it, note)).filter(|it| it.standing.is_in_force())
    }

    /// The numbers of the lines that say the same as this one, and so are revised with it.
    pub fn twins_of(&self, now: Instant, begun_s: u32) -> Vec<u32> {
        let is_meant = |it: &KnownAlert| self.line_begun_at(it.signed.line.begun_s) == Some(it.signed.line);
        let (own, others): (Vec<_>, Vec<_>) =
            self.alerts(now).filter(is_meant).partition(|it| it.signed.line.begun_s == begun_s);
        let twins =
            others.iter().filter(|it| it.standing.is_in_force() && own.iter().any(|own| own.is_twin_of(it)));
        twins.map(|it| it.signed.line.begun_s).collect()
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
