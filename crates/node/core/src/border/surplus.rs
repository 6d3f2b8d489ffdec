//! Mail from other counties that is beyond their share. It uses only the air that nobody else wants.
//!
//! A deferral orders a queue, and that is not enough. An idle modem would spend its whole allowance on such mail before
//! ours is written, and a file that it has begun would hold its lane for days.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Lane;
use harbor_carrier::Ticket;
use harbor_routing::{Journey, PortId};
use harbor_store::Disk;

use crate::context::Context;
use crate::custody::Entry;
use crate::transit::InFlight;

/// Mail that falls due later than this is surplus. A rush defers no text for so long.
const HORIZON: Duration = Duration::from_secs(1800);
/// It may fill this much of the duty that its lane gets.
const MOST_USED: f64 = 0.75;
/// A file is large if its port needs longer than this to earn the duty for it.
const LARGE_TOLL_S: f64 = 3600.0;
const REST: Duration = Duration::from_secs(60);

/// The large files that are queued or being sent, which is one for each port.
#[derive(Default)]
pub struct Surplus(BTreeSet<Ticket>);

impl Surplus {
    /// Lets a bundle join a queue of this port, or else says how long it must rest.
    pub fn take_turn<D: Disk>(
        cx: &Context<D>,
        entry: &Entry,
        (journey, port): (Journey, PortId),
        in_flight: &InFlight,
    ) -> Result<(), Duration> {
        if !entry.trail.is_imported() || entry.lane.is_urgent() {
            return Ok(());
        }
        let is_early = entry.deferral.duration() > entry.age(cx.custody.clock.second(cx.now)) + HORIZON;
        let is_sending_bulk = || {
            let mut tickets = in_flight.iter().filter(|(_, (hop, ..))| hop.from == port);
            tickets.any(|(&ticket, _)| cx.custody.redeem(ticket).is_some_and(|(_, it)| it.lane == Lane::Bulk))
        };
        let must_wait = is_early && cx.routes.duty_used(port, entry.lane) >= MOST_USED
            || is_large(cx, entry, (journey, port)) && (has_queued_bulk(cx, port) || is_sending_bulk());
        if must_wait { Err(REST) } else { Ok(()) }
    }

    pub fn note_queued<D>(&mut self, cx: &Context<D>, entry: &Entry, way: (Journey, PortId), ticket: Ticket) {
        self.0.extend(is_large(cx, entry, way).then_some(ticket));
    }

    /// Takes a large file off the air while other bulk waits. The radio later goes on from where it was.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>, in_flight: &mut InFlight) {
        self.0.retain(|ticket| {
            let Some((key, _)) = cx.custody.redeem(*ticket) else { return false };
            let gives_way = in_flight.get(ticket).is_some_and(|(hop, ..)| {
                cx.routes.graph().is_metered(hop.from) && has_queued_bulk(cx, hop.from)
            });
            if gives_way {
                in_flight.remove(ticket);
                cx.custody.rest(cx.now, key, REST);
            }
            !gives_way
        });
    }
}

fn is_large<D>(cx: &Context<D>, entry: &Entry, (journey, port): (Journey, PortId)) -> bool {
    let graph = cx.routes.graph();
    entry.trail.is_imported()
        && journey.lane == Lane::Bulk
        && graph.is_metered(port)
        && f64::from(journey.sealed_bytes) > graph.segment(port).lasting_bytes_per_s() * LARGE_TOLL_S
}

fn has_queued_bulk<D>(cx: &Context<D>, port: PortId) -> bool {
    cx.routes.queues_at(port).any(|queue| queue.lane == Lane::Bulk)
}
