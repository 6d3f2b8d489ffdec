//! Where a warning still stands that has ended somewhere, so that an end for one place is not read as the end for all.

use harbor_alert::{Nodes, Signed};

use super::{AlertStanding, KnownAlert, Note};
use crate::Storage;
use crate::client::Client;
use harbor_bundle::Instant;

impl<S: Storage> Client<S> {
    /// Narrows a cancelled alert's area to where it is lifted, and says where it stands.
    pub(super) fn with_places(&self, now: Instant, mut alert: KnownAlert) -> KnownAlert {
        let Some(warning) =
            alert.last_warning.as_mut().filter(|_| alert.standing == AlertStanding::Cancelled)
        else {
            return alert;
        };
        let (all, signed) = (self.warnable(), &alert.signed);
        let sequels = signed.alert().extras.sequels;
        let goes_on = |it: &Signed| {
            it.line == signed.line
                || self.are_of_one_incident(it, signed)
                || sequels.iter().any(|sequel| sequel.begun_s == it.line.begun_s)
        };
        let others = self.alerts.ledger.iter().filter(|(it, _)| goes_on(it) && !self.is_replaced(it));
        let mut stands = Nodes::from_iter(others.flat_map(|(it, note)| self.warned_by(now, it, note, &all)));
        let awaited = sequels.iter().filter(|it| self.held_sequel(signed, it).is_none());
        let unexpired = awaited.filter(|it| self.wall(now) < super::unix(it.expires_s));
        stands.extend(unexpired.flat_map(|it| it.area.among(&all)));

        let lifted = &warning.area.among(&all) - &stands;
        // With none lifted, other alerts have only taken its place.
        if !lifted.is_empty() && !stands.is_empty() {
            (warning.area, alert.stands) = (lifted.into_iter().collect(), stands);
        }
        alert
    }

    fn warned_by(&self, now: Instant, signed: &Signed, note: &Note, all: &Nodes) -> Nodes {
        let warning = signed.alert().warning.filter(|it| !it.details.is_all_clear());
        let Some(warning) = warning.filter(|_| self.standing(now, signed, note).is_in_force()) else {
            return Nodes::new();
        };
        match self.ruling(signed) {
            Some(harbor_alert::Ruling { left: Some(left), lingering, .. }) => left | &lingering.0,
            _ => warning.area.among(all),
        }
    }
}
