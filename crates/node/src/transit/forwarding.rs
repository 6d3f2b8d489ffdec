//! Which way a bundle leaves: by an IP path that is up, a planned window, or the radio, in that order.
//!
//! Bundles wait their turn here, most urgent lane first, and only a slice of them is routed in each
//! call of `drive`. So a backlog of any size never holds up the node, nor an emergency.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Carrier;
use harbor_radio::Way;
use harbor_region::{LinkId, NodeId};
use harbor_routing::{Contact, Journey};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::refusals::Refusals;
use crate::custody::{Course, Entry, Place, Role, Stage};
use crate::transit::Turn;

/// Bundles routed in one call of `drive`: about a millisecond's work.
const SLICE: usize = 4096;

/// A searching bundle counts as this many, as it may need the whole plan charted many times.
const SEARCH_WORK: usize = SLICE / 8;

/// Over half a day of one modem's duty. The rest wait in the index, where they cost less memory.
const MAX_ON_AIR: u64 = 50_000;

/// Until a bundle that the radio can't take now is looked at again.
const RADIO_REST: Duration = Duration::from_secs(60);

/// A link with this much room in a lane has next to nothing waiting in it.
const FLOWING_ROOM: usize = harbor_stream::MOST_TICKETS - 32;

#[derive(Default)]
pub struct Queues {
    /// Bundles that found no room on their link. No queue here is empty.
    for_links: BTreeMap<(Lane, LinkId), VecDeque<Key>>,
    /// Urgent bundles that are out on a link, and must not be left there if it falls under suspicion.
    in_flight: BTreeMap<Key, LinkId>,
    /// The neighbours that handed over bundles which have yet to be routed for the first time.
    senders: FxHashMap<Key, NodeId>,
    pub(super) refusals: Refusals,
}

impl Queues {
    pub fn link_with_room(&self, network: &super::Network) -> Option<(Lane, LinkId)> {
        self.for_links.keys().copied().find(|&(lane, link)| network.streams.room(link, lane) > 0)
    }

    /// Two ports that disagree about a window must not pass a bundle back and forth.
    pub fn came_from(&mut self, key: Key, neighbour: NodeId) {
        self.senders.insert(key, neighbour);
    }

    /// The bundle is no longer out on a link.
    pub fn land(&mut self, key: Key) {
        self.in_flight.remove(&key);
    }

    /// The routes have changed, so those that wait for a link may be waiting for the wrong one.
    pub fn reroute(&mut self, unrouted: &mut [VecDeque<Key>]) {
        self.refusals.forget_all();
        for ((lane, _), mut keys) in std::mem::take(&mut self.for_links) {
            keys.append(&mut unrouted[lane as usize]);
            unrouted[lane as usize] = keys;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let keys: usize = self.for_links.values().map(VecDeque::capacity).sum();
        keys * size_of::<Key>() + self.senders.capacity() * size_of::<(Key, NodeId)>()
    }

    /// Gives back the memory of a backlog that has cleared.
    pub fn shrink(&mut self, now: Instant) {
        self.refusals.shrink(now);
        self.senders.shrink_to(2 * self.senders.len());
    }
}

impl<D: Disk> Turn<'_, D> {
    /// Sends urgent bundles around a suspect link. What it was given is on the wire, and may yet arrive.
    pub(crate) fn hedge(&mut self) {
        let doubtful = self.queues.in_flight.extract_if(.., |_, link| self.network.avoids(*link));
        for key in doubtful.map(|(key, _)| key).collect::<Vec<_>>() {
            if let Some(Entry { place: Place::OnLink(_), course, .. }) = self.custody.index.get(key) {
                self.tally.count("hedged");
                self.custody.send_on(key, course.afresh());
            }
        }
    }

    pub(crate) fn forward(&mut self, now: Instant) {
        let mut work = 0;
        while work < SLICE
            && let Some(key) = self.next_in_turn()
        {
            work += if self.custody.searches.get(key).is_some() { SEARCH_WORK } else { 1 };
            if let Some(entry) = self.custody.index.get(key).filter(|entry| entry.place == Place::Queued) {
                self.route(now, key, entry);
                if let Some(entry @ Entry { place: Place::OnLink(_) | Place::OnAir(_), .. }) =
                    self.custody.index.get(key)
                {
                    self.queues.refusals.note_try(now, &entry);
                }
            }
            self.queues.senders.remove(&key);
        }
    }

    pub(super) fn is_flowing(&self, link: LinkId, lane: Lane) -> bool {
        self.network.streams.room(link, lane) >= FLOWING_ROOM
    }

    fn next_in_turn(&mut self) -> Option<Key> {
        let lane = self.custody.unrouted_lane();
        match self
            .queues
            .link_with_room(self.network)
            .filter(|&(waiting, _)| lane.is_none_or(|lane| waiting <= lane))
        {
            Some(queue) => {
                let mut keys = self.queues.for_links.remove(&queue)?;
                let key = keys.pop_front();
                self.queues.for_links.extend((!keys.is_empty()).then_some((queue, keys)));
                key
            }
            None => self.custody.unrouted[lane? as usize].pop_front(),
        }
    }

    fn route(&mut self, now: Instant, key: Key, mut entry: Entry) {
        let course = self.readdress(now, &entry);
        if std::mem::replace(&mut entry.course, course) != course {
            self.custody.set_course(key, course);
        }
        if course.target == self.id {
            self.custody.searches.end(key);
            let home = entry.to.home;
            if course.heir > 0 && self.keeper(&entry) == Some(self.id) && entry.role != Role::Note {
                if self.apps.whereabouts.directory.claimants(entry.to).next().is_none()
                    && self.network.is_back(now, home)
                {
                    self.network.stands_in.remove(&home);
                    return self.custody.send_on(key, Course::to(home, course.stage.min(Stage::Direct)));
                }
                self.network.stands_in.insert(home);
            }
            let (apps, mut cx) = self.context(now);
            return apps.receive(&mut cx, key, &entry);
        }
        if let Some(wait) = self.queues.refusals.hold(now, key, &entry) {
            return self.custody.rest(now, key, wait);
        }
        let routes = self.network.routes(entry.lane);
        if let Some(link) = routes.next_hop(course.target) {
            self.take_link(now, key, &entry, link, course.target);
        } else if let Some(search) = self.custody.searches.get(key).cloned() {
            self.search_on(now, key, &entry, search);
        } else if course.via == self.id {
            self.take_radio(now, key, &entry);
        } else if let Some(link) = routes.next_hop(course.via) {
            self.take_link(now, key, &entry, link, course.via);
        } else {
            self.take_slow_way(now, key, &entry);
        }
    }

    fn take_slow_way(&mut self, now: Instant, key: Key, entry: &Entry) {
        let target = entry.course.target;
        let way = self.network.radio_way(now, target, entry.lane, entry.is_overland());
        if let Some(contact) = self.better_window(now, key, entry, way) {
            return self.take_window(now, key, entry, contact);
        }
        let journey = self.journey(key, entry);
        let exit = match way {
            Way::Blocked => None,
            _ if self.network.radio_time(journey.bytes).is_none() => {
                return match self.network.contact_for(now, journey) {
                    Some(contact) => self.take_window(now, key, entry, contact),
                    None => self.custody.rest(now, key, RADIO_REST),
                };
            }
            Way::Here => return self.take_radio(now, key, entry),
            Way::Exit(exit) => self.network.routes(entry.lane).next_hop(exit).zip(Some(exit)),
        };
        // A doubtful link is better than none.
        let doubtful = self.network.router.routes().next_hop(target).zip(Some(target));
        match exit.or(doubtful) {
            Some((link, via)) => self.take_link(now, key, entry, link, via),
            None if self.network.needs_search(now, target, entry.lane, journey.bytes)
                && self.start_search(key) =>
            {
                self.custody.requeue(key)
            }
            None => self.strand(now, key, entry),
        }
    }

    /// A planned window that can be counted on, and that serves this bundle better than the radio.
    pub(crate) fn better_window(
        &mut self,
        now: Instant,
        key: Key,
        entry: &Entry,
        way: Way,
    ) -> Option<Contact> {
        let contact =
            self.network.contact_for(now, self.journey(key, entry)).filter(|contact| contact.sure)?;
        let to_beat = match entry.lane {
            _ if way == Way::Blocked => Duration::MAX,
            Lane::Emergency | Lane::UrgentReceipt => Duration::ZERO,
            Lane::Text | Lane::Receipt => {
                self.network.radio_wait(now, entry.course.target).unwrap_or(Duration::MAX)
            }
            Lane::Bulk => entry.expires - self.custody.clock.second(now),
        };
        (contact.wait < to_beat).then_some(contact)
    }

    pub(super) fn take_window(&mut self, now: Instant, key: Key, entry: &Entry, contact: Contact) {
        // One that must queue for the link is routed again, and books then.
        if !contact.ready || self.network.streams.room(contact.link, entry.lane) > 0 {
            self.network.router.book(now, self.journey(key, entry));
        }
        if contact.ready {
            self.take_link(now, key, entry, contact.link, entry.course.target);
        } else {
            self.custody.set_place(key, Place::Booked);
        }
    }

    pub(super) fn journey(&self, key: Key, entry: &Entry) -> Journey {
        let (bytes, from) = (self.custody.sealed_bytes(key, entry), self.queues.senders.get(&key).copied());
        Journey { target: entry.course.target, bytes, lane: entry.lane, from }
    }

    pub(super) fn take_link(&mut self, now: Instant, key: Key, entry: &Entry, link: LinkId, via: NodeId) {
        if via != entry.course.via {
            self.custody.set_course(key, Course { via, ..entry.course });
        }
        if self.network.streams.room(link, entry.lane) == 0 {
            return self.queues.for_links.entry((entry.lane, link)).or_default().push_back(key);
        }
        if entry.lane.is_urgent() {
            self.queues.in_flight.insert(key, link);
        }
        let parcel = self.custody.parcel(now, key, entry, Place::OnLink);
        self.network.streams.offer(now, link, parcel);
    }

    fn take_radio(&mut self, now: Instant, key: Key, entry: &Entry) {
        if self.plan.key(entry.course.target).is_none() {
            return self.take_slow_way(now, key, entry);
        }
        if !entry.lane.is_urgent() && self.custody.index.census().on_air.iter().sum::<u64>() >= MAX_ON_AIR {
            return self.custody.rest(now, key, RADIO_REST);
        }
        self.custody.set_course(key, Course { via: self.id, ..entry.course });
        let parcel = self.custody.parcel(now, key, entry, Place::OnAir);
        self.network.radio.offer(now, entry.course.target, parcel);
    }
}
