//! Custody changing hands: bundles that come in from carriers, and carriers' word on those that left.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Mailbox, Route};
use harbor_carrier::{Arrival, Event, Verdict};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::Door;
use super::searching::is_astray;
use crate::Node;
use crate::custody::{Claim, Course, Entry, Record, Role};
use crate::promises::Promise;

/// Longer than any true path. A bundle that has made this many is caught in a passing loop.
const MAX_HOPS: u8 = 96;
/// A younger bundle may only have been caught while routes settled after a cut.
const LASTING_LOOP_AGE: Duration = Duration::from_secs(120);

/// It rests for an eighth of its age, within these limits, so a loop that lasts costs ever less.
const LOOP_RESTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(300)];

/// Until a foreign peer's copy is presumed lost.
const RELAYED_REST: Duration = Duration::from_secs(600);

impl<D: Disk> Node<D> {
    pub(crate) fn handle_carrier_event(&mut self, now: Instant, door: Door, event: Event) {
        let ticket = match event {
            Event::Arrived { arrival, from, bundle } => {
                return self.receive(now, door, arrival, from, bundle);
            }
            Event::Handed(ticket)
            | Event::Relayed(ticket)
            | Event::Returned(ticket)
            | Event::Refused(ticket) => ticket,
        };
        let Some((key, entry)) = self.custody.redeem(ticket) else { return };
        self.queues.land(key);
        match event {
            Event::Refused(_) => {
                self.queues.refusals.note(now, door, key, &entry);
                self.patrol.hear_of(entry.to);
            }
            Event::Returned(_) => self.queues.refusals.allow_try(now, &entry),
            Event::Handed(_) | Event::Relayed(_) if self.queues.refusals.end(&entry) => {
                self.patrol.hear_of(entry.to)
            }
            _ => {}
        }
        match event {
            Event::Returned(_) | Event::Refused(_) => {
                self.tally.count("returned");
                self.send_on(key, entry.course.afresh());
            }
            Event::Relayed(_) if entry.role != Role::OwnMessage => self.park(now, key, RELAYED_REST),
            _ => {
                self.tally.count("forwarded");
                self.let_go(now, key, &entry);
            }
        }
    }

    fn receive(&mut self, now: Instant, door: Door, arrival: Arrival, from: NodeId, mut bundle: Bundle) {
        let needless = if !bundle.envelope.is_within_limits() {
            Some("oversized")
        } else {
            (bundle.age >= bundle.envelope.lifetime.duration()).then_some("expired")
        };
        if let Some(reason) = needless {
            self.tally.drop(reason);
            return self.network.settle(now, door, arrival, Verdict::Kept);
        }
        if bundle.lane().is_urgent()
            && bundle.route.exit.is_some()
            && self.network.reaches(bundle.route.target)
        {
            // The sender has chosen the radio over a path that still looks whole from here.
            self.network.share_doubt(now);
        }
        let is_in_lasting_loop = bundle.route.hops >= MAX_HOPS && bundle.age >= LASTING_LOOP_AGE;
        let is_lost = is_in_lasting_loop || is_astray(door, &bundle);
        let home = bundle.envelope.to.home;
        if bundle.route.heir > 0 && bundle.route.target == self.id && self.plan.key(home).is_some() {
            self.network.hear_given_up(now, home);
        }
        if bundle.envelope.kind == Kind::Note && bundle.route.target == self.id && self.can_promise() {
            // It takes no room, as it may be all that can empty a store that is full of its resident's mail.
            self.open_note(now, &bundle.envelope);
            return self.promise(Promise::ToNode(door, arrival));
        }
        let rest = rest_for(&mut bundle.route, bundle.age);
        let seeks_window = door == Door::Link && !self.network.reaches(bundle.route.target);
        match self.take_in(now, bundle) {
            Some(key) => {
                self.tally.count("received");
                if seeks_window {
                    self.queues.came_from(key, from);
                }
                if is_lost {
                    self.start_search(key);
                }
                rest.inspect(|&rest| self.park(now, key, rest));
                self.promise(Promise::ToNode(door, arrival));
            }
            None => {
                self.tally.drop("pushed_back");
                self.network.settle(now, door, arrival, Verdict::Full);
            }
        }
    }

    /// Takes custody of a bundle that no app here has sent, unless there is no room.
    pub(crate) fn take_in(&mut self, now: Instant, bundle: Bundle) -> Option<Key> {
        let (id, course) = (bundle.envelope.id(), Course::of(&bundle.route));
        // Copies that are bound for different nodes are both needed.
        if let Some((key, held)) = self.custody.find(id, |held| held.course.target == course.target) {
            // The sender lets go on our word, so our own handover, which may be to that very node,
            // must count for nothing. Queueing the bundle again voids it.
            self.tally.count("duplicates");
            self.custody.adopt_hops(key, held, bundle.route.hops, self.network.reaches(course.target));
            // Or a bundle that comes back to its origin would set out the same way again, and never rest.
            self.custody.index.update(key, |entry| entry.marks = entry.marks.after(&bundle.route));
            self.custody.searches.adopt(key, bundle.route.search);
            self.send_on(key, course);
            return Some(key);
        }
        if !self.can_take(&bundle) {
            return None;
        }
        self.take_custody(&self.custody.record_of(now, id, bundle))
    }

    fn can_take(&mut self, bundle: &Bundle) -> bool {
        let (claim, bytes) = (Claim::of(bundle.lane()), bundle.envelope.sealed.len() as u64);
        // A note is what sets its mailbox's mail moving.
        let is_fair = claim == Claim::Emergency
            || bundle.envelope.kind == Kind::Note
            || self.custody.is_within_share_of(bundle.envelope.to, bundle.route.target, bytes);
        let has_room = is_fair && self.custody.has_room(claim, bytes)
            || (is_fair || bundle.route.target == self.id)
                && self.custody.has_room(Claim::Relief, bytes)
                && self.could_leave_at_once(bundle);
        has_room && self.can_store(claim)
    }

    /// Whether an app that claims the mailbox is attached here.
    pub(crate) fn is_attended(&self, mailbox: Mailbox) -> bool {
        self.directory.claimants(mailbox).any(|claimant| claimant.app.is_some())
    }

    fn could_leave_at_once(&mut self, bundle: &Bundle) -> bool {
        let Route { target, exit, .. } = bundle.route;
        if target == self.id {
            return self.is_attended(bundle.envelope.to);
        }
        let link = self.network.router.routes().next_hop(exit.unwrap_or(target));
        link.is_some_and(|link| self.is_flowing(link, bundle.lane()))
    }

    pub(crate) fn take_custody(&mut self, record: &Record) -> Option<Key> {
        let key = self.custody.insert(record).ok()?;
        // The key's last bundle may have been dropped as corrupt, in the middle of a round.
        self.mailroom.forget(key);
        self.queues.push(key, record.bundle.lane());
        Some(key)
    }

    /// Makes a second copy of a held bundle, with a course of its own.
    pub(crate) fn copy(&mut self, now: Instant, key: Key, course: Course) -> Option<Key> {
        let mut bundle = self.custody.bundle(now, key)?;
        bundle.route = course.onto(bundle.route);
        self.take_in(now, bundle)
    }

    /// Ends this node's part in carrying a bundle. A resident's own message stays for repair.
    pub(crate) fn let_go(&mut self, now: Instant, key: Key, entry: &Entry) {
        if entry.role != Role::OwnMessage {
            return self.discard(key);
        }
        self.mailroom.forget(key);
        self.keep_for_repair(now, key);
    }

    pub(crate) fn discard(&mut self, key: Key) {
        self.mailroom.forget(key);
        self.queues.land(key);
        self.custody.remove(key);
    }
}

/// How long a bundle that has been going in circles should rest. It is never dropped for that.
fn rest_for(route: &mut Route, age: Duration) -> Option<Duration> {
    if route.hops >= MAX_HOPS {
        route.hops = 0;
        return Some((age / 8).clamp(LOOP_RESTS[0], LOOP_RESTS[1]));
    }
    None
}
