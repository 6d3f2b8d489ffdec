//! Hides from the node each neighbour whose key a newer plan has voided, while that plan waits to be taken up.
//!
//! The carrier keeps the contact, so that the plan itself can still cross it to any nodes beyond.

use harbor_bundle::Instant;
use harbor_carrier::{Arrival, Backlog, Carrier, Contact, ContactState, Event, SegmentId, Verdict};
use harbor_region::{NodeId, Plan};

/// The contacts of one carrier.
#[derive(Default)]
pub(crate) struct Shunned {
    contacts: Vec<Contact>,
    /// The node has heard that so many of them are down.
    told: usize,
}

impl Shunned {
    /// `segments` has the members of each of the carrier's segments under `current`.
    pub fn handle_newer(
        &mut self,
        me: NodeId,
        (current, new): (&Plan, &Plan),
        segments: impl Iterator<Item = impl AsRef<[NodeId]>>,
    ) {
        let own = (0..).map(SegmentId).zip(segments).filter(|(_, members)| members.as_ref().contains(&me));
        for (segment, members) in own {
            let is_void = |&&peer: &&NodeId| new.peer_key(peer) != current.peer_key(peer);
            self.contacts
                .extend(members.as_ref().iter().filter(is_void).map(|&peer| Contact { segment, peer }));
        }
    }

    pub fn is_on(&self, segment: SegmentId) -> bool {
        self.contacts.iter().any(|contact| contact.segment == segment)
    }
}

/// It lasts for one drive of the node.
pub(crate) struct Shunning<'a, C>(pub C, pub &'a mut Shunned);

// A method that is left to its default would never reach the carrier.
#[deny(clippy::missing_trait_methods)]
impl<C: Carrier> Carrier for Shunning<'_, C> {
    fn poll_event(&mut self) -> Option<Event> {
        let Self(carrier, Shunned { contacts, told }) = self;
        if let Some(&contact) = contacts.get(*told) {
            *told += 1;
            return Some(Event::Changed(contact, ContactState::Down));
        }
        std::iter::from_fn(|| carrier.poll_event()).find(|event| match event {
            Event::Changed(from, _) | Event::News { from, .. } => !contacts.contains(from),
            _ => true,
        })
    }

    fn drive(&mut self, now: Instant, backlog: &mut dyn Backlog) {
        self.0.drive(now, backlog);
    }

    fn settle(&mut self, now: Instant, arrival: Arrival, verdict: Verdict) {
        self.0.settle(now, arrival, verdict);
    }

    fn pass(&mut self, arrival: Arrival) -> bool {
        self.0.pass(arrival)
    }

    fn deadline(&self) -> Option<Instant> {
        self.0.deadline()
    }

    fn spent(&self, now: Instant, segment: SegmentId) -> f64 {
        self.0.spent(now, segment)
    }

    fn heard_at(&self, contact: Contact) -> Option<Instant> {
        self.0.heard_at(contact)
    }

    fn brace(&mut self, now: Instant) {
        self.0.brace(now);
    }

    fn probe(&mut self, now: Instant, contact: Contact) {
        self.0.probe(now, contact);
    }
}
