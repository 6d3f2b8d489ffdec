//! Sends the most urgent thing first, within a window, and learns what became of each transfer.
//!
//! Bytes that are written can't be overtaken. So the window holds just what the link carries in a
//! round trip and a sync, and urgent lanes have a second window to themselves.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Contact, Event, Ticket};

use super::Peer;
use super::lanes::LaneState;
use super::leaving::{HeadStarts, Leaving};
use super::receiver::Mark;
use super::watchdog::Awaited;
use super::writer::Writer;
use crate::neighbour::Neighbour;
use crate::outbox::{Outbox, shrink_if_empty};
use crate::wire::payload::Payload;
use crate::{Fault, LARGEST_CONTROL_BYTES};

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
    cargo: Option<(Ticket, Lane)>,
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
    contact: Contact,
    lanes: [LaneState; Lane::ALL.len()],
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
            contact: neighbour.contact(),
            lanes: Default::default(),
            head_starts: HeadStarts::default(),
            flights: VecDeque::new(),
            ordinary: Load::default(),
            urgent: Load::default(),
            window_bytes,
            piece_bytes,
            largest_sealed_bytes,
        }
    }

    pub fn send(
        &mut self,
        now: Instant,
        writer: &mut Writer,
        backlog: &mut dyn Backlog,
        outbox: &mut Outbox,
    ) {
        for lane in Lane::ALL {
            // News goes behind the urgent lanes, and ahead of the rest.
            while lane == Lane::Text
                && self.has_window(false)
                && let Some(message) = backlog.news(now, self.contact.segment, LARGEST_CONTROL_BYTES)
            {
                self.launch(now, &Payload::Control(message), None, writer);
            }
            while self.has_window(lane.is_urgent())
                && let Some((payload, completed)) = self.next(now, lane, backlog, outbox)
            {
                self.launch(now, &payload, completed.map(|ticket| (ticket, lane)), writer);
            }
        }
    }

    /// The lane's next transfer, with the ticket if that completes a bundle.
    fn next(
        &mut self,
        now: Instant,
        lane: Lane,
        backlog: &mut dyn Backlog,
        outbox: &mut Outbox,
    ) -> Option<(Payload, Option<Ticket>)> {
        let state = &mut self.lanes[lane as usize];
        loop {
            if let Some(mut leaving) = state.leaving.take() {
                if let Some(piece) = leaving.next_piece(self.piece_bytes, &mut self.head_starts) {
                    state.leaving = Some(leaving);
                    return Some((piece, None));
                }
                let ticket = leaving.ticket;
                if let Some(rest) = leaving.finish(now, backlog, &mut self.head_starts) {
                    return Some((rest, Some(ticket)));
                }
            }
            if now < state.paused_until {
                return None;
            }
            let ticket = backlog.take(now, self.contact, lane, u32::MAX)?.ticket;
            let Some(bundle) = backlog.load(now, ticket) else { continue };
            if bundle.envelope.sealed.len() > self.largest_sealed_bytes {
                outbox.count(Fault::TooLong);
                outbox.events.push_back(Event::Returned(ticket));
                state.note_refusal(now);
            } else if bundle.envelope.sealed.len() > self.piece_bytes {
                state.leaving = Some(Box::new(Leaving::new(now, ticket, bundle)));
            } else {
                return Some((Payload::Bundle(bundle), Some(ticket)));
            }
        }
    }

    fn launch(
        &mut self,
        now: Instant,
        payload: &Payload,
        cargo: Option<(Ticket, Lane)>,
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
        if flight.cargo.is_some_and(|(_, lane)| lane.is_urgent()) {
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
            let fate = mark.fate(flight.transfer);
            self.land(now, flight, fate, outbox);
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
        let Some((ticket, lane)) = flight.cargo else { return };
        let state = &mut self.lanes[lane as usize];
        match success {
            Some(_) => state.note_success(),
            None => state.note_refusal(now),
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
        self.lanes.iter().map(|lane| lane.paused_until).filter(|&until| until > now).min()
    }

    pub fn shrink(&mut self) {
        shrink_if_empty(&mut self.flights);
    }

    /// Returns every ticket, in the order in which they would have arrived.
    pub fn return_all(self, outbox: &mut Outbox) {
        let sent = self.flights.into_iter().filter_map(|flight| Some(flight.cargo?.0));
        let leaving = self.lanes.into_iter().filter_map(|lane| Some(lane.leaving?.ticket));
        outbox.events.extend(sent.chain(leaving).map(Event::Returned));
    }
}
