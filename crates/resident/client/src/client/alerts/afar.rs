//! Alerts that come by way of another county's gateway.

use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Signed, SignersDigest, signers_digest};
use harbor_bundle::Instant;

use super::unix;
use crate::Storage;
use crate::client::Client;

/// Of the alerts that bear on none that this app has. One may yet be named as a sequel.
const MOST_ASIDE: usize = 64;

impl<S: Storage> Client<S> {
    /// With `only_changes`, which is for a county that the resident has left behind, no new warning is taken.
    pub fn hear_alert_from_afar(&mut self, now: Instant, bytes: Bytes, age: Duration, only_changes: bool) {
        let Ok(signed) = Signed::open(bytes, self.alerts.signers()) else { return };
        // A false age would end the alert for good, and any county on the way can give one.
        let by_clocks =
            self.wall(now).max(self.gateway_time(now).unwrap_or_default()) - unix(signed.issued_s);
        self.alerts.aside.retain(|(it, ..)| it.id != signed.id);
        self.alerts.aside.push((signed, now, age.min(by_clocks)));
        while let Some(place) =
            self.alerts.aside.iter().position(|(it, ..)| !only_changes || self.is_change(it))
        {
            let (signed, came, age) = self.alerts.aside.remove(place);
            self.hear_alert(now, signed.bytes().clone(), age + (now - came), None);
        }
        self.alerts.aside.drain(..self.alerts.aside.len().saturating_sub(MOST_ASIDE));
    }

    /// Whether this app believes the same alerters. If not, it may have passed over a change.
    pub fn has_signers(&self, digest: SignersDigest) -> bool {
        signers_digest(self.alerts.signers()) == digest
    }

    fn is_change(&self, new: &Signed) -> bool {
        let source = new.alert().extras.source;
        self.alerts.ledger.iter().any(|(old, _)| {
            let extras = old.alert().extras;
            let is_of_incident = source.as_ref().zip(extras.source).is_some_and(|(new, old)| {
                new.ancestors()
                    .iter()
                    .chain([&new.name])
                    .any(|id| *id == old.name || old.ancestors().contains(id))
            });
            old.line == new.line
                || new.replaces(old)
                || is_of_incident
                || extras.sequels.iter().any(|it| it.begun_s == new.line.begun_s)
        })
    }
}
