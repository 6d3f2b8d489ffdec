//! A session between a node and a neighbour whose plan revokes it. It carries only that node's sealed mail, away from it.
//!
//! Both ends count the link as down, so no route or news uses it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Backlog, Contact, Due, Event, Parcel, Queue, SegmentId, Ticket, Urgency};

use crate::Streams;

/// An outlet is given no more while it has this many bundles unanswered, or this many bytes.
const MOST_PARCELS: usize = 256;
const MOST_BYTES: usize = 1 << 20;

/// What one outlet has been given, in place of the node's backlog.
#[derive(Default)]
pub struct Parcels {
    unsent: VecDeque<Ticket>,
    /// Each with when it was given.
    unanswered: BTreeMap<Ticket, (Bundle, Instant)>,
    bytes: usize,
}

impl Backlog for Parcels {
    fn queues(&self) -> &[Queue] {
        &[]
    }

    fn revision(&self) -> u64 {
        0
    }

    fn take(&mut self, now: Instant, _: Contact, lane: Lane, _: u32) -> Option<Parcel> {
        let ticket = self.unsent.pop_front_if(|_| lane == Lane::Bulk)?;
        let sealed_bytes = self.unanswered.get(&ticket)?.0.envelope.sealed.len() as u32;
        Some(Parcel { ticket, lane, sealed_bytes, due: Due::at(now) })
    }

    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        let (bundle, given) = self.unanswered.get(&ticket)?;
        Some(Bundle { age: bundle.age + (now - *given), ..bundle.clone() })
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        &[]
    }

    fn news(&mut self, _: Instant, _: SegmentId, _: usize) -> Option<Bytes> {
        None
    }
}

impl Streams {
    /// The neighbours that have revoked this node and take its mail, and since when.
    pub fn outlets(&self) -> impl Iterator<Item = (Contact, Instant)> {
        self.links.iter().filter_map(|link| Some((link.neighbour.contact(), link.outlet_since()?)))
    }

    /// Whether an outlet can be given more now.
    pub fn has_outlet_room(&self, outlet: Contact) -> bool {
        self.links.iter().any(|link| {
            let Parcels { unanswered, bytes, .. } = &link.parcels;
            link.neighbour.contact() == outlet && unanswered.len() < MOST_PARCELS && *bytes < MOST_BYTES
        })
    }

    /// Sends a bundle by an outlet, unless that has it under way. It is forgotten if the session ends.
    pub fn surrender(&mut self, now: Instant, outlet: Contact, ticket: Ticket, bundle: Bundle) {
        let mut links = self.links.iter_mut().filter(|link| link.outlet_since().is_some());
        let Some(link) = links.find(|link| link.neighbour.contact() == outlet) else { return };
        if !link.parcels.unanswered.contains_key(&ticket) {
            link.parcels.bytes += bundle.envelope.sealed.len();
            link.parcels.unanswered.insert(ticket, (bundle, now));
            link.parcels.unsent.push_back(ticket);
            link.wake();
        }
    }

    /// The answer to a surrendered bundle, or the arrival of a revoked neighbour's, which is settled like any other.
    pub fn poll_outlet(&mut self) -> Option<Event> {
        loop {
            match self.outbox.outlet_events.pop_front()? {
                event @ Event::Arrived { .. } => return Some(event),
                event @ (Event::Handed(ticket) | Event::Refused(ticket) | Event::Passed(ticket)) => {
                    for Parcels { unanswered, bytes, .. } in
                        self.links.iter_mut().map(|link| &mut link.parcels)
                    {
                        *bytes -=
                            unanswered.remove(&ticket).map_or(0, |(bundle, _)| bundle.envelope.sealed.len());
                    }
                    return Some(event);
                }
                _ => {}
            }
        }
    }
}
