//! A rider's messages for one neighbour each, which a carrier hands over as it does emergencies: with a request that
//! clears the way, and repeats until there is an answer. No node takes custody of them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Budget, Bundle, Envelope, Instant, Kind, Lane, Lifetime, Mailbox, Route};
use harbor_carrier::{Contact, ContactState, Due, Parcel, Queue, Ticket};
use harbor_region::NodeId;
use harbor_routing::CarrierId;

use crate::Way;

/// A carrier gives a message back when its neighbour seems to be jammed or dead.
const MOST_TRIES: u32 = 3;

#[derive(Default)]
pub struct Express {
    letters: Vec<Letter>,
    /// The contacts that are not up. Polling a dead one would leave broadcasts no lull in which to go round it.
    doubted: BTreeMap<(CarrierId, Contact), ContactState>,
    serial: u32,
    revision: u64,
}

struct Letter {
    about: BulletinId,
    carrier: CarrierId,
    contact: Contact,
    message: Bytes,
    since: Instant,
    /// While the carrier has it.
    ticket: Option<Ticket>,
    tries: u32,
}

impl Express {
    /// Each travels as a note, which no app can submit.
    pub const LARGEST_BYTES: usize = Kind::SEALING_BYTES;

    pub fn post(
        &mut self,
        now: Instant,
        (carrier, segment): Way,
        peer: NodeId,
        about: BulletinId,
        message: Bytes,
    ) {
        let contact = Contact { segment, peer };
        if self.doubted.get(&(carrier, contact)) == Some(&ContactState::Down) {
            return;
        }
        self.letters.push(Letter { about, carrier, contact, message, since: now, ticket: None, tries: 0 });
        self.revision += 1;
    }

    /// Keeps only what is still wanted. What a carrier has packed already may yet arrive.
    pub fn retain(&mut self, is_wanted: impl Fn(NodeId, BulletinId) -> bool) {
        let needless = self.letters.extract_if(.., |letter| !is_wanted(letter.contact.peer, letter.about));
        self.revision += needless.count() as u64;
    }

    /// The carriers start afresh, with no tickets and no doubts.
    pub fn restart(&mut self) {
        self.retain(|_, _| false);
        self.doubted.clear();
    }

    pub(crate) fn handle_contact(&mut self, carrier: CarrierId, contact: Contact, state: ContactState) {
        match state {
            ContactState::Up => _ = self.doubted.remove(&(carrier, contact)),
            _ => _ = self.doubted.insert((carrier, contact), state),
        }
        if self.letters.iter().any(|letter| (letter.carrier, letter.contact) == (carrier, contact)) {
            self.letters.retain(|letter| {
                state != ContactState::Down || (letter.carrier, letter.contact) != (carrier, contact)
            });
            self.revision += 1;
        }
    }

    fn is_ready(&self, letter: &Letter, carrier: CarrierId) -> bool {
        letter.carrier == carrier
            && letter.ticket.is_none()
            && !self.doubted.contains_key(&(carrier, letter.contact))
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The node's tickets end in the key of a record, and no store has this many.
    pub(crate) fn owns(ticket: Ticket) -> bool {
        ticket.0 as u32 == u32::MAX
    }

    /// The node's queues with these behind its own emergencies, or none if no message waits.
    pub(crate) fn join(&self, carrier: CarrierId, node: &[Queue]) -> Vec<Queue> {
        let mut queues = Vec::new();
        for letter in self.letters.iter().filter(|letter| self.is_ready(letter, carrier)) {
            if queues.is_empty() {
                queues.extend(node);
            }
            let (&Letter { contact, since, .. }, lane) = (letter, Lane::Emergency);
            let (due, next_sealed_bytes) = (Due::at(since), letter.message.len() as u32);
            let found = queues.binary_search_by_key(&(contact, lane), |it: &Queue| (it.contact, it.lane));
            let place = found.unwrap_or_else(|place| {
                queues.insert(
                    place,
                    Queue { contact, lane, bundles: 0, sealed_bytes: 0, due, next_sealed_bytes, since },
                );
                place
            });
            queues[place].bundles += 1;
            queues[place].sealed_bytes += u64::from(next_sealed_bytes);
        }
        queues
    }

    pub(crate) fn take(&mut self, carrier: CarrierId, contact: Contact, most_bytes: u32) -> Option<Parcel> {
        let place = self.letters.iter().position(|it| it.contact == contact && self.is_ready(it, carrier))?;
        let letter = Some(&mut self.letters[place]).filter(|it| it.message.len() as u32 <= most_bytes)?;
        (self.serial, self.revision) = (self.serial.wrapping_add(1), self.revision + 1);
        let ticket = *letter.ticket.insert(Ticket(u64::from(self.serial) << 32 | u64::from(u32::MAX)));
        let (sealed_bytes, due) = (letter.message.len() as u32, Due::at(letter.since));
        Some(Parcel { ticket, lane: Lane::Emergency, sealed_bytes, due })
    }

    pub(crate) fn load(&self, ticket: Ticket) -> Option<Bundle> {
        let Letter { contact, message, .. } = self.letters.iter().find(|it| it.ticket == Some(ticket))?;
        let (to, sealed) = (Mailbox { home: contact.peer, hint: 0 }, message.clone());
        Some(Bundle {
            envelope: Envelope { to, kind: Kind::Note, lifetime: Lifetime::DEFAULT, sealed },
            route: Route { budget: Budget { metered: 0, links: 0 }, ..Route::to(contact.peer) },
            age: Duration::ZERO,
        })
    }

    pub(crate) fn end_handover(&mut self, ticket: Ticket, has_arrived: bool) {
        self.letters.retain_mut(|letter| {
            let is_it = letter.ticket.take_if(|held| *held == ticket).is_some();
            letter.tries += u32::from(is_it);
            !is_it || !has_arrived && letter.tries < MOST_TRIES
        });
        self.revision += 1;
    }
}
