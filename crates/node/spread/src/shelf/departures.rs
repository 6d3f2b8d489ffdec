//! When this node learnt that each former alerter had left the list.
//!
//! A node that has missed a plan may take a new warning from someone whom that has left out. Only one that had the plan
//! by then can tell that from a warning which came before the plan was published.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_alert::Signed;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};
use harbor_region::Plan;

use super::{Change, Record};
use crate::clocks::{Clocks, excess_s};
use crate::timeline::Timeline;

#[derive(Default)]
pub struct Departures(BTreeMap<ResidentKey, Departure>);

#[derive(Default)]
struct Departure {
    /// The plan's Unix time. It may have been published long after.
    signed_s: u64,
    heard: Option<Heard>,
    /// Set if that was in this run, so that it can be dated again as more is known of the clocks.
    heard_at: Option<Instant>,
}

/// What this node's wall clock read, and how far that was ahead of its neighbours'.
#[derive(Clone, Copy)]
pub struct Heard {
    pub unix_s: u32,
    pub lead_s: u32,
}

impl Heard {
    fn record(self, key: ResidentKey) -> Record {
        match self {
            Self { unix_s, lead_s: 0 } => Record::Departure { key: key.0, unix_s },
            Self { unix_s, lead_s } => Record::DepartureAndLead { key: key.0, unix_s, lead_s },
        }
    }

    fn keep(self, key: ResidentKey) -> Change {
        Change::Keep(BulletinId::of(&key.0), self.record(key))
    }
}

impl Departure {
    /// A key may leave the list more than once.
    fn event(&self, key: &ResidentKey) -> BulletinId {
        BulletinId::of(&[&key.0[..], &self.signed_s.to_le_bytes()].concat())
    }
}

impl Departures {
    pub fn follow(&mut self, plan: &Plan, changes: &mut VecDeque<Change>) {
        let mut before = std::mem::take(&mut self.0);
        let departure = |key: ResidentKey| {
            let signed_s = plan.alerter_left_s(&key.0)?;
            Some((key, Departure { signed_s, ..before.remove(&key).unwrap_or_default() }))
        };
        self.0 = plan.alert_signers().map(|alerter| ResidentKey(alerter.key)).filter_map(departure).collect();
        changes.extend(before.keys().map(|key| Change::Forget(BulletinId::of(&key.0))));
    }

    pub fn contains(&self, key: &ResidentKey) -> bool {
        self.0.contains_key(key)
    }

    pub fn has_event(&self, event: BulletinId) -> bool {
        self.0.iter().any(|(key, it)| it.event(key) == event)
    }

    /// The departure that would bar this alert if it came first, as an event of the timeline.
    pub fn event_against(&self, alert: &Signed) -> Option<BulletinId> {
        let it = self.0.get(&alert.thread.key)?;
        (it.signed_s <= alert.thread.begun_s.into() && alert.alert().warning.is_some())
            .then(|| it.event(&alert.thread.key))
    }

    pub fn date(
        &mut self,
        now: Instant,
        clocks: &Clocks,
        timeline: &mut Timeline,
        changes: &mut VecDeque<Change>,
    ) {
        for (&key, it) in self.0.iter_mut().filter(|(_, it)| it.heard.is_none() || it.heard_at.is_some()) {
            timeline.note(now, it.event(&key), (now - it.heard_at.unwrap_or(now)).as_secs() as u32);
            let Some(unix_s) = clocks.own_s(*it.heard_at.get_or_insert(now)) else { continue };
            let heard = Heard { unix_s, lead_s: clocks.lead_s().unwrap_or(0) };
            let is_same = |old: Heard| {
                old.unix_s == unix_s && excess_s(old.lead_s.abs_diff(heard.lead_s).into()).is_none()
            };
            if !it.heard.is_some_and(is_same) {
                it.heard = Some(heard);
                changes.push_back(heard.keep(key));
            }
        }
    }

    /// From this node's store. False unless the plan has left that key out.
    pub fn recall(&mut self, key: ResidentKey, heard: Heard, timeline: &mut Timeline) -> bool {
        let Some(it) = self.0.get_mut(&key) else { return false };
        if it.heard_at.take().is_some() {
            timeline.forget(it.event(&key));
        }
        it.heard = Some(heard);
        true
    }

    /// From a copy, for a store that has lost it. One from before the plan may be of an earlier departure,
    /// unless it is only as early as two sound clocks can differ.
    pub fn take_in(
        &mut self,
        key: ResidentKey,
        heard: Heard,
        timeline: &mut Timeline,
        changes: &mut VecDeque<Change>,
    ) {
        let is_lost = |it: &Departure| {
            (it.heard.is_none() || it.heard_at.is_some())
                && excess_s(it.signed_s.cast_signed() - i64::from(heard.unix_s)).is_none()
        };
        if self.0.get(&key).is_some_and(is_lost) && self.recall(key, heard, timeline) {
            changes.push_back(heard.keep(key));
        }
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.0.iter().filter_map(|(&key, it)| Some(it.heard?.record(key)))
    }

    /// `own_s` is what this node's wall clock reads. That may have been fast when the plan came, or its neighbours' slow, so
    /// it takes two witnesses to overrule it. Where nodes have counted `since_s`, the time since the plan came, a whole age is proof enough.
    pub fn bars(
        &self,
        alert: &Signed,
        own_s: Option<u32>,
        whole_age: Option<Duration>,
        since_s: Option<u32>,
    ) -> bool {
        let Some(Departure { heard, .. }) = self.0.get(&alert.thread.key) else {
            return false;
        };
        let begun_s = alert.thread.begun_s;
        let thread_age_s = whole_age.map(|age| age.as_secs() + u64::from(alert.issued_s - begun_s));
        let is_later_by_count =
            thread_age_s.zip(since_s).is_some_and(|(age_s, since_s)| age_s < since_s.into());
        let is_later_by_clock_now =
            own_s.zip(since_s).is_some_and(|(own_s, since_s)| own_s.saturating_sub(since_s) <= begun_s);
        let is_later = |Heard { unix_s, lead_s }| {
            let (by_neighbours_s, own_s) = (unix_s.saturating_sub(lead_s), own_s.unwrap_or(0));
            let has_gone_back = (by_neighbours_s..unix_s).contains(&own_s);
            let is_younger = thread_age_s.is_some_and(|age_s| u64::from(unix_s) + age_s < own_s.into());
            unix_s <= begun_s
                || is_later_by_count
                || by_neighbours_s <= begun_s && (is_younger || has_gone_back || is_later_by_clock_now)
        };
        self.event_against(alert).is_some() && heard.is_none_or(is_later)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_counts_though_the_nodes_clock_was_a_second_behind_the_signers() {
        for (unix_s, is_taken) in [(99_999, true), (10_000, false)] {
            let key = ResidentKey([7; 32]);
            let mut departures =
                Departures([(key, Departure { signed_s: 100_000, ..Departure::default() })].into());
            departures.take_in(
                key,
                Heard { unix_s, lead_s: 0 },
                &mut Timeline::new(Instant::ZERO, &[0; 32]),
                &mut VecDeque::new(),
            );
            assert_eq!(departures.records().count() == 1, is_taken);
        }
    }
}
