//! Sends the most urgent thing first, within a window, and learns what became of each transfer.
//!
//! Bytes that are written can't be overtaken. So the window holds just what the link carries in a
//! round trip and a sync, and urgent lanes have a second window to themselves.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Event, Parcel, Shelf, Ticket};

use super::Peer;
use super::leaving::{HeadStarts, Leaving};
use super::queues::{ControlQueue, MOST_TICKETS, Rank, TicketQueue};
use super::receiver::Mark;
use super::watchdog::Awaited;
use super::writer::Writer;
use crate::Fault;
use crate::neighbour::Neighbour;
use crate::outbox::{Outbox, shrink_if_empty};
use crate::wire::payload::Payload;

/// Keeps the link busy while slow flash syncs, and is about what an emergency waits on a full link.
const SYNC_ALLOWANCE: Duration = Duration::from_millis(100);
/// From a few packets, to what 100,000 small bundles a second need with a slow sync.
const SMALLEST_WINDOW_BYTES: usize = 2 << 10;
const LARGEST_WINDOW_BYTES: usize = 2 << 20;
/// Bounds what the receiver must remember, for each of the two windows.
pub const MOST_TRANSFERS: usize = 8192;
/// A piece is a small share of the window, but large enough for headers not to matter.
const PIECES_IN_WINDOW: usize = 8;
const SMALLEST_PIECE_BYTES: usize = 1 << 10;
const LARGEST_PIECE_BYTES: usize = 32 << 10;
/// More than the payload's fields and BPv7 add to the sealed bytes.
const WRAPPING_BYTES: usize = 256;

/// A transfer that has had no answer yet.
struct Flight {
    transfer: u64,
    bytes: usize,
    /// The bundle that it completes.
    cargo: Option<(Ticket, Rank)>,
}

/// The transfers in flight that count against one window.
#[derive(Default)]
struct Load {
    bytes: usize,
    transfers: usize,
    /// When the first of them left, or the last answer came.
    since: Instant,
}

pub struct Sender {
    queues: [TicketQueue; Rank::ALL.len()],
    pub control: ControlQueue,
    pub head_starts: HeadStarts,
    flights: VecDeque<Flight>,
    ordinary: Load,
    urgent: Load,
    window_bytes: usize,
    piece_bytes: usize,
    largest_sealed_bytes: usize,
}

impl Sender {
    pub fn new(neighbour: &Neighbour, peer: Peer) -> Self {
        let span = neighbour.round_trip() + SYNC_ALLOWANCE;
        let window_bytes = ((neighbour.spec.rate_bps as f64 / 8.0 * span.as_secs_f64()) as usize)
            .clamp(SMALLEST_WINDOW_BYTES, LARGEST_WINDOW_BYTES);
        let piece_bytes = (window_bytes / PIECES_IN_WINDOW).clamp(SMALLEST_PIECE_BYTES, LARGEST_PIECE_BYTES);
        let (piece_bytes, largest_sealed_bytes) = match peer {
            Peer::Own => (piece_bytes, usize::MAX),
            Peer::Foreign { transfer_mru, .. } => (usize::MAX, transfer_mru.saturating_sub(WRAPPING_BYTES)),
        };
        Self {
            queues: Default::default(),
            control: ControlQueue::default(),
            head_starts: HeadStarts::default(),
            flights: VecDeque::new(),
            ordinary: Load::default(),
            urgent: Load::default(),
            window_bytes,
            piece_bytes,
            largest_sealed_bytes,
        }
    }

    pub fn room(&self, lane: Lane) -> usize {
        MOST_TICKETS
            - Rank::of_lane(lane).iter().map(|&rank| self.queues[rank as usize].tickets.len()).sum::<usize>()
    }

    /// The caller has found room.
    pub fn offer(&mut self, parcel: Parcel) {
        self.queues[Rank::of(&parcel) as usize].tickets.push_back(parcel.ticket);
    }

    pub fn send(&mut self, now: Instant, writer: &mut Writer, shelf: &mut dyn Shelf, outbox: &mut Outbox) {
        for rank in Rank::ALL {
            // Control messages go behind the urgent lanes, and ahead of the rest.
            while rank == Rank::Text
                && self.has_window(false)
                && let Some(message) = self.control.pop()
            {
                self.launch(now, &Payload::Control(message), None, writer);
            }
            while self.has_window(rank.is_urgent())
                && let Some((payload, completed)) = self.next(now, rank, shelf, outbox)
            {
                self.launch(now, &payload, completed.map(|ticket| (ticket, rank)), writer);
            }
        }
    }

    /// The queue's next transfer, with the ticket if that completes a bundle.
    fn next(
        &mut self,
        now: Instant,
        rank: Rank,
        shelf: &mut dyn Shelf,
        outbox: &mut Outbox,
    ) -> Option<(Payload, Option<Ticket>)> {
        let queue = &mut self.queues[rank as usize];
        loop {
            if let Some(mut leaving) = queue.leaving.take() {
                if let Some(piece) = leaving.next_piece(self.piece_bytes, &mut self.head_starts) {
                    queue.leaving = Some(leaving);
                    return Some((piece, None));
                }
                let ticket = leaving.ticket;
                if let Some(rest) = leaving.finish(now, shelf, &mut self.head_starts) {
                    return Some((rest, Some(ticket)));
                }
            }
            let ticket = queue.tickets.pop_front_if(|_| now >= queue.paused_until)?;
            let Some(bundle) = shelf.load(now, ticket) else { continue };
            if bundle.envelope.sealed.len() > self.largest_sealed_bytes {
                outbox.count(Fault::TooLong);
                outbox.events.push_back(Event::Returned(ticket));
                queue.note_refusal(now);
            } else if bundle.envelope.sealed.len() > self.piece_bytes {
                queue.leaving = Some(Box::new(Leaving::new(now, ticket, bundle)));
            } else {
                return Some((Payload::Bundle(bundle), Some(ticket)));
            }
        }
    }

    fn launch(
        &mut self,
        now: Instant,
        payload: &Payload,
        cargo: Option<(Ticket, Rank)>,
        writer: &mut Writer,
    ) {
        let (transfer, bytes) = writer.transfer(payload);
        let flight = Flight { transfer, bytes, cargo };
        let load = self.load_of(&flight);
        let since = if load.transfers == 0 { now } else { load.since };
        *load = Load { bytes: load.bytes + bytes, transfers: load.transfers + 1, since };
        self.flights.push_back(flight);
    }

    fn load_of(&mut self, flight: &Flight) -> &mut Load {
        if flight.cargo.is_some_and(|(_, rank)| rank.is_urgent()) {
            &mut self.urgent
        } else {
            &mut self.ordinary
        }
    }

    fn has_window(&self, is_urgent: bool) -> bool {
        let load = if is_urgent { &self.urgent } else { &self.ordinary };
        load.bytes < self.window_bytes && load.transfers < MOST_TRANSFERS
    }

    pub fn handle_mark(&mut self, now: Instant, mark: Mark, outbox: &mut Outbox) {
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.transfer < mark.answered) {
            let is_kept = !mark.refuses(flight.transfer);
            self.land(now, flight, is_kept.then_some(Event::Handed), outbox);
        }
    }

    pub fn handle_foreign_answer(
        &mut self,
        now: Instant,
        transfer: u64,
        is_taken: bool,
        outbox: &mut Outbox,
    ) {
        let place = self.flights.binary_search_by_key(&transfer, |flight| flight.transfer);
        if let Some(flight) = place.ok().and_then(|place| self.flights.remove(place)) {
            self.land(now, flight, is_taken.then_some(Event::Relayed), outbox);
        }
    }

    fn land(
        &mut self,
        now: Instant,
        flight: Flight,
        success: Option<impl Fn(Ticket) -> Event>,
        outbox: &mut Outbox,
    ) {
        let load = self.load_of(&flight);
        *load = Load { bytes: load.bytes - flight.bytes, transfers: load.transfers - 1, since: now };
        let Some((ticket, rank)) = flight.cargo else { return };
        let queue = &mut self.queues[rank as usize];
        match success {
            Some(_) => queue.note_success(),
            None => queue.note_refusal(now),
        }
        outbox.events.push_back(success.map_or(Event::Refused(ticket), |event| event(ticket)));
    }

    pub fn awaited(&self) -> Awaited {
        let since = |load: &Load| (load.transfers > 0).then_some(load.since);
        Awaited {
            bytes: self.ordinary.bytes + self.urgent.bytes,
            since: since(&self.ordinary).into_iter().chain(since(&self.urgent)).min(),
            urgent_since: since(&self.urgent),
        }
    }

    /// When a paused lane may go on. A full window needs no timer: an answer opens it.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let waiting = self.queues.iter().filter(|queue| !queue.tickets.is_empty());
        waiting.map(|queue| queue.paused_until).filter(|&until| until > now).min()
    }

    pub fn shrink(&mut self) {
        shrink_if_empty(&mut self.flights);
        shrink_if_empty(&mut self.control.messages);
        self.queues.iter_mut().for_each(|queue| shrink_if_empty(&mut queue.tickets));
    }

    /// Returns every ticket, in the order in which they would have arrived.
    pub fn return_all(self, outbox: &mut Outbox) {
        let sent = self.flights.into_iter().filter_map(|flight| Some(flight.cargo?.0));
        let queued = self
            .queues
            .into_iter()
            .flat_map(|queue| queue.leaving.map(|leaving| leaving.ticket).into_iter().chain(queue.tickets));
        outbox.events.extend(sent.chain(queued).map(Event::Returned));
    }
}
