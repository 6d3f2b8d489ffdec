//! Keeps each app's alerts up to date by way of the gateway where the resident is, whichever county that is in.

use super::Device;
use crate::Now;
use crate::api::{Alert, Visit};

impl Device {
    /// Call it after each input.
    pub(super) fn follow_alerts(&mut self, now: Now) {
        let words = self.home.engine.take_words_from_afar();
        let hosts = Vec::from_iter(self.guests.values().map(|guest| self.home.has_treaty_with(&guest.app)));
        let guests = self.guests.values_mut().zip(hosts).filter(|(_, is_host)| *is_host);
        let mut followed = Vec::new();
        for (app, is_guest) in
            [(&mut self.home, false)].into_iter().chain(guests.map(|(it, _)| (&mut it.app, true)))
        {
            let Some(home) = app.engine.distant_home() else { continue };
            let theirs = words.iter().filter(|(county, _)| home.county() == Some(*county));
            let theirs = Vec::from_iter(theirs.map(|(_, word)| word.clone()));
            if !theirs.is_empty() {
                app.with_engine(now, |it| it.hear_from_afar(now, theirs, is_guest));
            }
            followed.extend((!is_guest || app.engine.has_alert_in_force()).then_some(home));
        }
        if self.home.engine.follow_alerts(followed) {
            self.home.settle(now);
        }
    }

    /// Those of the host where the resident is, and then their own county's.
    pub(super) fn alerts(&self, visits: &[Visit]) -> Vec<Alert> {
        let host = visits.iter().filter(|it| it.is_here && it.has_treaty);
        // A host may give its alerter the name of one of ours.
        let named = |host: &Visit, alert: &Alert| Alert {
            from: alert.from.as_ref().map(|from| format!("{}: {from}", host.name)),
            ..alert.clone()
        };
        let hosts = host.flat_map(|host| host.status.alerts.iter().map(move |alert| named(host, alert)));
        hosts.chain(self.home.status().alerts.iter().cloned()).collect()
    }
}
