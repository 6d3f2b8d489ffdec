//! Warnings that go on in another thread, as when an update gives each part of an area its own words.
//!
//! The two threads' alerts may come in either order. So the old warning stays in force until its sequel has come, and
//! from then on the sequel stands for it, as an update would.

use harbor_alert::{Area, Sequel, Signed, THREADS_EACH};

use super::Note;
use crate::Storage;
use crate::client::Client;

/// A thread's sequels, once it warns `area` and has these new ones. A node's latest word holds.
pub(super) fn merge(earlier: Vec<Sequel>, new: Vec<Sequel>, area: Option<&Area>) -> Vec<Sequel> {
    let rest = |sequel: Sequel| {
        let mut later = area.into_iter().chain(new.iter().map(|it| &it.area));
        Some(Sequel { area: later.try_fold(sequel.area, |rest, other| rest.without(other))?, ..sequel })
    };
    earlier.into_iter().filter_map(rest).chain(new.iter().cloned()).collect()
}

impl<S: Storage> Client<S> {
    /// Where a warning goes on that this resident had, and that its own thread no longer has for them.
    pub(super) fn sequel_for_me(&self, signed: &Signed, note: &Note) -> Option<Sequel> {
        self.lost_warning(signed, note)?;
        signed.alert().extras.sequels.into_iter().find(|sequel| self.is_in(&sequel.area))
    }

    pub(super) fn held_sequel(&self, of: &Signed, sequel: &Sequel) -> Option<&Signed> {
        let named = self.alerts.ledger.iter().filter(|(it, _)| it.line.begun_s == sequel.begun_s);
        let (named, _) = named.max_by_key(|(it, _)| it.thread.key == of.thread.key)?;
        let mut versions = self.alerts.ledger.iter().filter(|(it, _)| it.line == named.line);
        let (come, _) = versions.find(|(it, _)| it.issued_s >= sequel.issued_s && self.is_valid(it))?;
        Some(self.head(named.line).map_or(come, |(head, _)| head))
    }

    /// The alert in which a lost warning goes on. Across a cut, a colleague may have kept it going in the same line.
    fn successor(&self, signed: &Signed, note: &Note) -> Option<&Signed> {
        let lost = self.lost_warning(signed, note)?;
        let is_for_it = |it: &&Signed| it.alert().warning.is_some_and(|it| self.are_for_one_place(lost, &it));
        let beside = self.head(signed.line).map(|(head, _)| head).filter(is_for_it);
        (beside.filter(|head| self.warns_me(head) && !self.is_replaced(signed) && self.is_valid(signed)))
            .or_else(|| self.held_sequel(signed, &self.sequel_for_me(signed, note)?))
    }

    /// Makes each sequel that has come replace its old warning, so the resident is told even if it has ended since.
    pub(super) fn hand_warnings_on(&mut self) {
        // A sequel may have one too, and only a false signer's go round in a circle.
        for _ in 0..THREADS_EACH {
            let due = self.alerts.ledger.iter().find_map(|(signed, note)| {
                let sequel = self.successor(signed, note)?;
                let warns_me = sequel.alert().warning.is_some_and(|warning| self.is_in(&warning.area));
                Some((signed.id, sequel.id, note.ended.clone(), warns_me))
            });
            let Some((from, to, ended, warns_me)) = due else { return };
            self.edit_alert(from, |note| note.ended = None);
            self.edit_alert(to, |note| (note.ended, note.is_read) = (ended, note.is_read && warns_me));
        }
    }
}
