//! What the spread asks its neighbours about time that it could not count, and does with their answers.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_tap::Way;
use rand::RngExt;

use super::Spread;
use crate::link::Link;
use crate::timeline::Mark;

impl Spread {
    /// In another make of node an age may wait for days, so none is asked or believed there.
    fn counts_time(&self, way: Way) -> bool {
        self.airs.contains_key(&way) || self.links.get(&way).is_some_and(|link| !Link::is_foreign(link))
    }

    /// A time for this node to speak, so that a channel's members don't all do so at once.
    fn turn_at(&mut self, now: Instant, way: Way) -> Instant {
        now + self.airs.get(&way).map_or(Duration::ZERO, |(_, air)| air.turn(self.rng.random()))
    }

    pub(super) fn inquire(&mut self, now: Instant, way: Way) {
        if self.counts_time(way) && self.shelf.wanted_marks(now).next().is_some() {
            let at = self.turn_at(now, way);
            self.inquiries.entry(way).or_default().begin(at);
        }
    }

    pub(super) fn review_inquiries(&mut self, now: Instant) {
        if std::mem::take(&mut self.shelf.has_new_questions) {
            let ways = Vec::from_iter(self.airs.keys().chain(self.links.keys()).copied());
            ways.into_iter().for_each(|way| self.inquire(now, way));
        }
        self.inquiries.retain(|way, _| self.airs.contains_key(way) || self.links.contains_key(way));
        for inquiry in self.inquiries.values_mut() {
            inquiry.drive(now, || self.shelf.wanted_marks(now).next().is_some());
        }
    }

    pub(super) fn hear_marks(
        &mut self,
        now: Instant,
        way: Way,
        from: NodeId,
        asked: &[Mark],
        ages: &[(Mark, u32)],
    ) {
        if !self.counts_time(way) {
            return;
        }
        if !asked.is_empty() || self.inquiries.contains_key(&way) {
            let at = if asked.is_empty() { now } else { self.turn_at(now, way) };
            self.inquiries.entry(way).or_default().hear(at, asked, ages);
        }
        self.shelf.hear_ages(now, from, ages);
    }
}
