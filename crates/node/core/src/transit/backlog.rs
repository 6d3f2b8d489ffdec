//! The router's queues and the store, as one carrier sees them.

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Backlog, Contact, Parcel, Queue, SegmentId, Ticket, Urgency};
use harbor_routing::CarrierId;
use harbor_store::Disk;

use super::InFlight;
use super::manifests::Manifests;
use crate::border::Border;
use crate::context::Context;
use crate::custody::{Flag, Move};

pub struct CarrierBacklog<'a, 'b, D> {
    carrier: CarrierId,
    cx: &'a mut Context<'b, D>,
    in_flight: &'a mut InFlight,
    manifests: &'a mut Manifests,
    /// Those of overdue manifests and the router's, or none if there are none of the first.
    announcements: Vec<(SegmentId, Urgency)>,
    /// The carrier has asked for mail or news, which may have changed the node.
    pub is_drawn_on: bool,
}

impl<'a, 'b, D> CarrierBacklog<'a, 'b, D> {
    pub fn new(
        carrier: CarrierId,
        cx: &'a mut Context<'b, D>,
        in_flight: &'a mut InFlight,
        manifests: &'a mut Manifests,
    ) -> Self {
        let mut backlog =
            Self { carrier, cx, in_flight, manifests, announcements: Vec::new(), is_drawn_on: false };
        backlog.gather_announcements();
        backlog
    }

    fn gather_announcements(&mut self) {
        let owners = self.manifests.overdue().map(|port| self.cx.routes.graph().owner(port));
        let own = owners.filter(|&(carrier, _)| carrier == self.carrier);
        self.announcements = own.map(|(_, segment)| (segment, Urgency::Routine)).collect();
        if !self.announcements.is_empty() {
            self.announcements.extend(self.cx.routes.announcements(self.carrier));
        }
    }
}

impl<D: Disk> Backlog for CarrierBacklog<'_, '_, D> {
    fn queues(&self) -> &[Queue] {
        self.cx.routes.queues(self.carrier)
    }

    fn revision(&self) -> u64 {
        self.cx.routes.revision(self.carrier) + self.manifests.revision
    }

    fn take(&mut self, _: Instant, contact: Contact, lane: Lane, most_sealed_bytes: u32) -> Option<Parcel> {
        self.is_drawn_on = true;
        let Context { routes, custody, .. } = self.cx;
        let (hop, waiting, (key, entry)) = loop {
            let (hop, waiting) = routes.dequeue(self.carrier, contact, lane, most_sealed_bytes)?;
            if let Some(held) = custody.redeem(waiting.ticket) {
                break (hop, waiting, held);
            }
        };
        self.in_flight.insert(waiting.ticket, (hop, waiting.budget, waiting.due));
        let overland = routes.is_overland(hop.from, lane, entry.marks.is_overland());
        custody.apply(entry.tag(key), Move::Mark(Flag::Overland, overland));
        custody.apply(entry.tag(key), Move::Mark(Flag::LeftByLink, !routes.graph().is_metered(hop.from)));
        Some(Parcel {
            ticket: waiting.ticket,
            lane,
            sealed_bytes: waiting.journey.sealed_bytes,
            due: waiting.due,
        })
    }

    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        self.is_drawn_on = true;
        let bundle = self.cx.custody.redeem(ticket).and_then(|(key, _)| self.cx.custody.bundle(now, key));
        let Some((mut bundle, &(hop, budget, _))) = bundle.zip(self.in_flight.get(&ticket)) else {
            self.in_flight.remove(&ticket);
            return None;
        };
        bundle.route.budget = budget;
        if self.cx.routes.graph().is_metered(hop.from) {
            bundle.route.trail = self.cx.routes.trail_for_air(hop, &bundle);
        }
        Border::of(self.cx.routes.graph(), hop).inspect(|border| border.export(&mut bundle));
        Some(bundle)
    }

    fn is_void(&self, ticket: Ticket) -> bool {
        self.cx.custody.redeem(ticket).is_none()
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        if self.announcements.is_empty() {
            self.cx.routes.announcements(self.carrier)
        } else {
            &self.announcements
        }
    }

    fn news(&mut self, now: Instant, segment: SegmentId, most_bytes: usize) -> Option<Bytes> {
        self.is_drawn_on = true;
        let port = self.cx.routes.graph().port_on(self.cx.me, self.carrier, segment)?;
        let news = self
            .cx
            .routes
            .news(now, port, most_bytes)
            .or_else(|| self.manifests.compose(now, self.cx.custody.clock.uptime(now), port, most_bytes));
        self.gather_announcements();
        news
    }
}
