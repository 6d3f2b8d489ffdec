//! What the shelf makes of time that a neighbour has counted for it.

use std::time::Duration;

use harbor_alert::Signed;
use harbor_bundle::Instant;
use harbor_region::NodeId;

use super::{Change, MOST_DECLINED, Record, Shelf};
use crate::bulletin::{Bulletin, Content};
use crate::timeline::Mark;

/// A former alerter's alert that only a witness could bar waits this long for one, which allows for two questions.
const WITNESS_WAIT: Duration = Duration::from_secs(60);

impl Shelf {
    pub fn wanted_marks(&self, now: Instant) -> impl Iterator<Item = Mark> {
        self.timeline.wanted().chain(self.alerts.uncounted(now).map(Mark::Issue))
    }

    pub fn hear_ages(&mut self, now: Instant, from: NodeId, ages: &[(Mark, u32)]) {
        let uncounted = Vec::from_iter(self.alerts.uncounted(now));
        for &(mark, age_s) in ages {
            match mark {
                Mark::Start(run) => self.timeline.hear_start(now, from, run, age_s),
                Mark::Issue(id) if uncounted.contains(&id) => self.timeline.note(now, id, age_s),
                Mark::Issue(_) => {}
            }
        }
        for id in uncounted {
            let age = self.timeline.since_s(now, id).map(|age_s| Duration::from_secs(age_s.into()));
            self.changes.extend(age.and_then(|age| self.alerts.witness(now, id, age, &self.clocks)));
        }
    }

    /// Whether its alerter had left the list when it was begun.
    pub fn bars(&self, now: Instant, alert: &Signed, whole_age: Option<Duration>) -> bool {
        let since_s =
            self.departures.event_against(alert).and_then(|event| self.timeline.since_s(now, event));
        self.departures.bars(alert, self.clocks.own_s(now), whole_age, since_s)
    }

    /// True if it has been kept back for that.
    pub(super) fn waits_for_witness(&mut self, now: Instant, bulletin: &Bulletin) -> bool {
        if self.doubted.len() >= MOST_DECLINED
            || !bulletin.is_alert()
            || self.timeline.wanted().next().is_none()
        {
            return false;
        }
        let Some(Content::Alert(bytes)) = bulletin.unpack() else { return false };
        let event = self.alerts.open(bytes).ok().and_then(|alert| self.departures.event_against(&alert));
        let Some(event) = event.filter(|&event| self.timeline.awaits(event)) else { return false };
        self.doubted.push_back((now + WITNESS_WAIT, event, bulletin.clone()));
        self.has_new_questions = true;
        true
    }

    /// One of those that has its witness, or has waited in vain.
    pub fn poll_judged(&mut self, now: Instant) -> Option<Bulletin> {
        let place =
            self.doubted.iter().position(|&(until, event, _)| until <= now || !self.timeline.awaits(event));
        self.doubted.remove(place?).map(|(.., bulletin)| bulletin)
    }

    pub fn judges_at(&self) -> Option<Instant> {
        self.doubted.front().map(|&(until, ..)| until)
    }

    /// A departure's record or a run's, from a copy.
    pub fn take_in_time(&mut self, record: Record) {
        if let Some((key, heard)) = record.departure() {
            self.departures.take_in(key, heard, &mut self.timeline, &mut self.changes);
        } else if let Record::Moments(moments) = &record
            && self.timeline.recall(moments)
        {
            self.changes.push_back(Change::Keep(record.id(), record));
            self.has_new_questions = true;
        }
    }

    pub fn save_timeline(&mut self, now: Instant) {
        // Records that wait for the driver's plan may be what its events are about.
        if self.undecided.is_empty() {
            let is_live = |event| self.alerts.get(event).is_some_and(|held| now < held.expires_at);
            self.timeline.save(|event| is_live(event) || self.departures.has_event(event), &mut self.changes);
        }
    }
}
