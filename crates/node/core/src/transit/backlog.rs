//! The router's queues and the store, as one carrier sees them.

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Backlog, Contact, Parcel, Queue, SegmentId, Ticket, Urgency};
use harbor_routing::CarrierId;
use harbor_store::Disk;

use super::InFlight;
use crate::context::Context;

pub struct CarrierBacklog<'a, 'b, D> {
    pub carrier: CarrierId,
    pub cx: &'a mut Context<'b, D>,
    pub in_flight: &'a mut InFlight,
}

impl<D: Disk> Backlog for CarrierBacklog<'_, '_, D> {
    fn queues(&self) -> &[Queue] {
        self.cx.routes.queues(self.carrier)
    }

    fn revision(&self) -> u64 {
        self.cx.routes.revision(self.carrier)
    }

    fn take(&mut self, _: Instant, contact: Contact, lane: Lane, most_sealed_bytes: u32) -> Option<Parcel> {
        let Context { routes, custody, .. } = self.cx;
        let (hop, waiting, (key, entry)) = loop {
            let (hop, waiting) = routes.dequeue(self.carrier, contact, lane, most_sealed_bytes)?;
            if let Some(held) = custody.redeem(waiting.ticket) {
                break (hop, waiting, held);
            }
        };
        self.in_flight.insert(waiting.ticket, (hop, waiting.budget));
        let overland = routes.is_overland(hop.from, lane, entry.marks.is_overland());
        let marks =
            entry.marks.with_overland(overland).with_left_by_link(!routes.graph().is_metered(hop.from));
        custody.index.update(key, |entry| entry.marks = marks);
        Some(Parcel {
            ticket: waiting.ticket,
            lane,
            sealed_bytes: waiting.journey.sealed_bytes,
            due: waiting.due,
        })
    }

    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        let bundle = self.cx.custody.redeem(ticket).and_then(|(key, _)| self.cx.custody.bundle(now, key));
        let Some((mut bundle, &(_, budget))) = bundle.zip(self.in_flight.get(&ticket)) else {
            self.in_flight.remove(&ticket);
            return None;
        };
        bundle.route.budget = budget;
        Some(bundle)
    }

    fn is_void(&self, ticket: Ticket) -> bool {
        self.cx.custody.redeem(ticket).is_none()
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        self.cx.routes.announcements(self.carrier)
    }

    fn news(&mut self, now: Instant, segment: SegmentId, most_bytes: usize) -> Option<Bytes> {
        let port = self.cx.routes.graph().port_on(self.cx.me, self.carrier, segment)?;
        self.cx.routes.news(now, port, most_bytes)
    }
}
