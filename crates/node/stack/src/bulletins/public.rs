//! The alerts in force at this node, for those who have no app to judge them: a newcomer's first screen, and bells.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_alert::{Flag, Nodes, Ruling, Signed, Warning, Wording, warnable};
use harbor_bundle::Instant;
use harbor_store::Disk;
use serde::Serialize;

/// The fields are named as in the app's interface.
#[derive(Debug, PartialEq, Serialize)]
pub struct PublicAlert {
    /// The most that it can still last, by its counted age.
    #[serde(skip)]
    pub left: Duration,
    pub from: String,
    pub thread: u32,
    pub issued_s: u32,
    pub expires_s: u32,
    pub wordings: Vec<Wording>,
    pub is_test: bool,
    pub onset_s: Option<u32>,
    pub flags: BTreeSet<Flag>,
    pub events: Vec<String>,
    pub is_time_unsure: bool,
    pub is_from_former_alerter: bool,
}

impl<D: Disk> crate::Stack<D> {
    /// The newest first. They change only by their ends, or when [`Self::poll_alerts`] has news.
    pub fn public_alerts(&self, now: Instant) -> Vec<PublicAlert> {
        let (spread, plan, me) = (self.bulletins.spread.borrow(), &self.config.plan, self.config.id);
        let held = Vec::from_iter(spread.alerts(now));
        let is_replaced = |old: &Signed| held.iter().any(|(new, _)| new.replaces(old));
        let with_source =
            Vec::from_iter(held.iter().map(|it| it.0).filter(|it| it.alert().extras.source.is_some()));
        let rulings = Ruling::of(&with_source, &Nodes::from_iter(warnable(&plan.region)));
        let describe = |&(signed, ages): &(&Signed, harbor_spread::Ages)| {
            let alert = signed.alert();
            let start_s = alert.start_s();
            let Warning { lifetime_s, is_test, area, wordings, details } = alert.warning?;
            let mut expires_s = start_s.saturating_add(lifetime_s);
            if let Some(Ruling { left: Some(left), lingering, .. }) =
                rulings.iter().find(|it| it.alert == signed.id)
                && !left.contains(&me)
            {
                expires_s = expires_s.min(lingering.0.contains(&me).then_some(lingering.1)?);
            }
            (area.contains(me) && !is_replaced(signed)).then_some(())?;
            let key = &signed.thread.key.0;
            Some(PublicAlert {
                left: Duration::from_secs(lifetime_s.into()).checked_sub(ages.least)?,
                from: plan.alert_signers().find(|it| it.key == *key)?.name.clone(),
                thread: signed.line.begun_s,
                issued_s: signed.issued_s,
                expires_s,
                wordings,
                is_test,
                onset_s: details.onset_s,
                flags: details.flags,
                events: details.events,
                is_time_unsure: alert.extras.is_time_unsure,
                is_from_former_alerter: plan.alerter_left_s(key).is_some(),
            })
        };
        let mut alerts = Vec::from_iter(held.iter().filter_map(describe));
        alerts.sort_by_key(|it| std::cmp::Reverse(it.issued_s));
        // Two alerters may have opened the same file.
        let mut seen = BTreeSet::new();
        alerts.retain(|it| {
            seen.insert((
                it.is_test,
                it.expires_s,
                Vec::from_iter(it.wordings.iter().map(|it| it.text.clone())),
            ))
        });
        alerts
    }
}
