//! Alerts that carry CAP messages: what their rulings mean for this resident, and the dossiers of this app's own.

use harbor_alert::{Alert, Dossier, Ending, Messages, Nodes, Ruling, Signed, Source, Version, Warning};
use harbor_bundle::Instant;

use super::{AlertStanding, KnownAlert, Note, last_warning, unix};
use crate::Storage;
use crate::client::Client;

impl<S: Storage> Client<S> {
    pub(super) fn warnable(&self) -> Nodes {
        self.alerts.plan.iter().flat_map(|plan| harbor_alert::warnable(&plan.region)).collect()
    }

    /// Also those that have been replaced, as their dossiers still count.
    pub fn valid_alerts(&self) -> Vec<&Signed> {
        self.alerts.ledger.iter().map(|(it, _)| it).filter(|it| self.is_valid(it)).collect()
    }

    /// Call it after each change to the ledger or the plan.
    pub(super) fn review_incidents(&mut self) {
        let mut alerts = self.valid_alerts();
        alerts.retain(|it| it.alert().extras.source.is_some());
        self.alerts.rulings =
            if alerts.is_empty() { Vec::new() } else { Ruling::of(&alerts, &self.warnable()) };
    }

    pub(super) fn ruling(&self, signed: &Signed) -> Option<&Ruling> {
        self.alerts.rulings.iter().find(|it| it.alert == signed.id)
    }

    fn left_of(&self, signed: &Signed) -> Option<&Nodes> {
        self.ruling(signed)?.left.as_ref()
    }

    pub(super) fn is_narrowed(&self, signed: &Signed) -> bool {
        self.left_of(signed).is_some()
    }

    pub(super) fn are_of_one_incident(&self, a: &Signed, b: &Signed) -> bool {
        self.ruling(a).zip(self.ruling(b)).is_some_and(|(a, b)| a.incident == b.incident)
    }

    /// Whether it has a warning that its incident leaves anywhere.
    pub(super) fn holds(&self, signed: &Signed) -> bool {
        signed.alert().warning.is_some() && self.left_of(signed).is_none_or(|left| !left.is_empty())
    }

    fn is_among(&self, nodes: &Nodes) -> bool {
        self.own_nodes().any(|node| nodes.contains(&node))
    }

    pub(super) fn warns_me(&self, signed: &Signed) -> bool {
        signed.alert().warning.is_some_and(|it| self.is_in(&it.area))
            && self.left_of(signed).is_none_or(|left| self.is_among(left))
    }

    /// Whether it, or what it has replaced, has been in force for this resident.
    pub(super) fn has_warned_me(&self, signed: &Signed, note: &Note) -> bool {
        let own = last_warning(signed, note).filter(|_| !note.hearing.is_untold);
        own.iter().chain(note.ended.as_deref()).any(|it| self.is_in(&it.area))
    }

    /// An evacuee may have one warning for her home, and another for where she is.
    pub(super) fn are_for_one_place(&self, a: &Warning, b: &Warning) -> bool {
        self.own_nodes().any(|node| a.area.contains(node) && b.area.contains(node))
    }

    /// Whether it gives this resident the words of a file that an earlier alert gives them.
    pub(super) fn repeats_file(&self, signed: &Signed, earlier: &Signed) -> bool {
        let (new, old) = (signed.alert(), earlier.alert());
        let is_same = |(a, b): (&Warning, &Warning)| {
            (&a.wordings, a.is_test) == (&b.wordings, b.is_test) && self.are_for_one_place(a, b)
        };
        let end_s =
            |it: &Alert| it.warning.as_ref().map(|warning| it.start_s().saturating_add(warning.lifetime_s));
        // A block that takes effect later may have the same words.
        let is_same_block = |(a, b): (&Source, &Source)| {
            a.file().is_some()
                && a.file() == b.file()
                && (a.early_blocks == b.early_blocks || end_s(&new) == end_s(&old))
        };
        signed.dossier().is_some_and(|it| !it.is_by_hand)
            && new.extras.source.as_ref().zip(old.extras.source.as_ref()).is_some_and(is_same_block)
            && new.warning.as_ref().zip(old.warning.as_ref()).is_some_and(is_same)
            && self.is_valid(earlier)
            && self.warns_me(earlier)
    }

    /// Whether another alert tells this resident what has become of this one.
    fn is_succeeded(&self, signed: &Signed) -> bool {
        let place = |it: &Signed| {
            let is_signed_end = it.alert().warning.is_none_or(|it| !self.is_in(&it.area));
            (it.alert().extras.source.map(|it| it.sent_s), self.warns_me(it), is_signed_end, it.rank())
        };
        self.alerts.ledger.iter().any(|(other, note)| {
            self.are_of_one_incident(signed, other)
                && place(other) > place(signed)
                && (self.warns_me(other) || self.has_warned_me(other, note))
                && !self.is_replaced(other)
                && (other.alert().warning.iter().chain(note.ended.as_deref()))
                    .any(|it| signed.alert().warning.is_some_and(|own| self.are_for_one_place(&own, it)))
        })
    }

    /// The alert as its incident leaves it. That is nothing for a reader who never had it, or who has later words.
    pub(super) fn as_ruled(&self, now: Instant, mut alert: KnownAlert, note: &Note) -> Option<KnownAlert> {
        let signed = &alert.signed;
        let Some(Ruling { left: Some(left), lingering: (lingering, until_s), .. }) =
            self.ruling(signed).filter(|_| self.lost_warning(signed, note).is_none())
        else {
            return Some(alert);
        };
        let (is_reader, mut left) = (!self.is_alerter(), left.clone());
        if self.wall(now).min(self.gateway_time(now).unwrap_or(self.wall(now))) < unix(*until_s) {
            left.extend(lingering);
        }
        let has_ended_here = alert.is_here
            && !self.is_among(&left)
            && self.has_warned_me(signed, note)
            && !self.is_succeeded(signed);
        if left.is_empty() || is_reader && has_ended_here {
            alert.is_read = !has_ended_here || note.is_read_as_end;
            alert.is_news = !alert.is_read && alert.standing.is_in_force();
            alert.standing = AlertStanding::Cancelled;
            return (has_ended_here || !is_reader).then_some(alert);
        }
        alert.is_news &= self.is_among(&left) || !alert.is_here;
        alert.is_here = self.is_among(&left);
        alert.last_warning.as_mut()?.area = left.into_iter().collect();
        Some(alert)
    }

    /// Completes the dossier of a version that this app signs in place of `earlier`, in its line or else in a new one.
    /// With no `source`, it is signed by hand.
    pub(super) fn source_after(
        &self,
        earlier: &Signed,
        is_in_line: bool,
        source: Option<Source>,
        is_test: bool,
    ) -> Option<Source> {
        let (is_by_hand, before) = (source.is_none(), earlier.alert());
        let source = source.or(before.extras.source)?;
        let mut dossier = Dossier { is_test, ..source.dossier().unwrap_or_default() };
        if is_by_hand {
            dossier =
                Dossier { is_test, is_by_hand, is_overruled: dossier.is_overruled, ..Dossier::default() };
        }
        // An area that was chosen by hand may take in the file's other parts.
        let ends_file = is_by_hand && earlier.dossier().is_none_or(|it| !it.is_by_hand);
        if let Some((name, warning)) = source.file().zip(before.warning).filter(|_| ends_file) {
            dossier.endings.push(Ending { name, early_blocks: source.early_blocks, area: warning.area });
        }

        let is_over =
            |it: &&Signed| is_in_line && it.line == earlier.line && (self.is_replaced(it) || !self.holds(it));
        let mut replaced = Vec::new();
        for gone in self.valid_alerts().into_iter().filter(|it| it.id == earlier.id || is_over(it)) {
            let (is_own, theirs) = (gone.thread.key == self.card().key, gone.dossier().unwrap_or_default());
            replaced.extend((!is_own).then(|| Version::of(gone)));
            replaced.extend(theirs.replaced.iter().filter(|it| is_own || it.begun_s == gone.line.begun_s));
            // Everybody keeps only a key's latest version of a line.
            if is_own {
                let all = self.warnable();
                dossier.messages = Messages::pack(&[dossier.messages(&all), theirs.messages(&all)].concat());
                let is_needed = |it: &Ending| {
                    !dossier.endings.contains(it)
                        && (Some(it.name) == source.file() || !source.ancestors().contains(&it.name.id))
                };
                dossier.endings.extend(Vec::from_iter(theirs.endings.into_iter().filter(is_needed)));
            }
        }
        for version in replaced {
            if !dossier.replaced.iter().any(|it| it.covers(&version)) {
                dossier.replaced.retain(|it| !version.covers(it));
                dossier.replaced.push(version);
            }
        }
        Some(source.with(&dossier))
    }
}
