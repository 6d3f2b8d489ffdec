//! Which node a bundle is for: its recipient's home, the place in their latest note, or an heir.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_region::{NodeId, Plan};
use harbor_store::{Disk, Key};

use crate::custody::{Course, Entry, Role, Stage};
use crate::transit::Turn;

/// How long a target may be out of reach before its mail goes to an heir. A restart takes less.
pub(super) const GRACE: Duration = Duration::from_secs(120);
const URGENT_GRACE: Duration = Duration::from_secs(30);

impl<D: Disk> Turn<'_, D> {
    /// The recipient's home, or the heir that stands in for it as far as this bundle has found.
    pub(crate) fn keeper(&self, entry: &Entry) -> Option<NodeId> {
        self.plan.heirs(entry.to.home).get(usize::from(entry.course.heir)).copied()
    }

    /// The course of a bundle that is bound for another node, in the light of what this one knows.
    pub(crate) fn readdress(&mut self, now: Instant, entry: &Entry) -> Course {
        let (mut course, home) = (entry.course, entry.to.home);
        if course.target == self.id || course.stage == Stage::Final {
            return course;
        }
        if course.heir > 0 && self.keeper(entry) == Some(course.target) && self.network.reaches(home) {
            course = Course::to(home, course.stage);
        }
        let (apps, mut cx) = self.context(now);
        apps.whereabouts.address(&mut cx, &Entry { course, ..*entry })
    }

    /// Deals with a bundle whose target neither IP, nor a sure window, nor the radio reaches.
    pub(super) fn strand(&mut self, now: Instant, key: Key, entry: &Entry) {
        let grace = if entry.lane == Lane::Emergency { URGENT_GRACE } else { GRACE };
        let grace_left = grace.saturating_sub(self.network.blocked_for(now, entry.course.target));
        let hope = self.network.contact_for(now, self.journey(key, entry));
        if !grace_left.is_zero() {
            match hope.filter(|contact| contact.ready) {
                Some(contact) => self.take_window(now, key, entry, contact),
                None => self.custody.rest(now, key, grace_left),
            }
        } else if self.may_search(now, entry) && self.start_search(key) {
            self.custody.requeue(key);
        } else if let Some(course) = self.next_heir(now, entry) {
            self.send_to_heir(now, key, entry, course);
            // The target may be alive beyond a window that can't be counted on, so a copy waits for that.
            if hope.is_some()
                && entry.course.heir == 0
                && let Some(copy) = self.custody.copy(now, key, entry.course, false)
            {
                self.custody.index.update(copy, |copy| copy.tries = 1);
            }
        } else if let Some(contact) = hope {
            self.take_window(now, key, entry, contact);
        } else {
            self.custody.rest(now, key, GRACE);
        }
    }

    pub(super) fn send_to_heir(&mut self, now: Instant, key: Key, entry: &Entry, course: Course) {
        self.tally.count("sent_to_heir");
        if course.target == self.id {
            self.network.give_up(now, entry.to.home);
        }
        self.custody.send_on(key, course);
    }

    /// The first of the home's remaining heirs that has a way. Notes go down the same order, so mail
    /// meets them there.
    fn next_heir(&mut self, now: Instant, entry: &Entry) -> Option<Course> {
        let waits_for_window = entry.role != Role::OwnMessage && entry.tries > 0;
        if waits_for_window {
            return None;
        }
        heirs_left(self.plan, entry).find(|course| self.network.has_way(now, course.target, entry.lane))
    }
}

/// The courses that a bundle may take in place of its own, in order.
pub(super) fn heirs_left(plan: &Plan, entry: &Entry) -> impl Iterator<Item = Course> {
    let Course { target, heir, stage, .. } = entry.course;
    let heirs = (0..).zip(plan.heirs(entry.to.home)).skip(heir.into());
    let left = heirs.filter(move |&(_, &node)| node != target && stage < Stage::Final);
    left.map(move |(heir, &node)| Course { heir, ..Course::to(node, stage) })
}
