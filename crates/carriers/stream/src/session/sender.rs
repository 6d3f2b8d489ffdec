//! Sends the most urgent thing first, within a window, and learns what became of each transfer.
//!
//! Bytes that are written can't be overtaken. So the window holds just what the link carries in a
//! round trip and a sync, urgent lanes have a second window to themselves, and flash news has a third.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{BundleId, Instant, Lane};
use harbor_carrier::{Backlog, Contact, Event, Ticket, Urgency};

use super::Peer;
use super::leaving::{HeadStarts, Leaving};
use super::ramp::Ramp;
use super::receiver::Mark;
use super::watchdog::{ANSWER_TIMEOUT, Awaited};
use super::writer::Writer;
use crate::LARGEST_CONTROL_BYTES;
use crate::neighbour::Neighbour;
use crate::outbox::{Outbox, shrink_if_empty};
use crate::pace::{self, TICK};
use crate::wire::payload::{Fate, Payload};

/// Keeps the link busy while slow flash syncs, and is about what an emergency waits on a full link.
const SYNC_ALLOWANCE: Duration = Duration::from_millis(100);
/// From a few packets, to what 100,000 small bundles a second need with a slow sync.
const SMALLEST_WINDOW_BYTES: usize = 2 << 10;
const LARGEST_WINDOW_BYTES: usize = 2 << 20;
/// Bounds what the receiver must remember, for each of the windows.
pub const MOST_TRANSFERS: usize = 8192;
/// A piece is a small share of the window, but large enough for headers not to matter.
const PIECES_IN_WINDOW: usize = 8;
const SMALLEST_PIECE_BYTES: usize = 1 << 10;
const LARGEST_PIECE_BYTES: usize = 32 << 10;
/// More than the payload's fields and BPv7 add to the sealed bytes.
const WRAPPING_BYTES: usize = 256;
/// While both wait, this many bytes of mail go for each byte of news.
const MAIL_FOR_NEWS: usize = 3;

#[derive(Clone, Copy)]
enum Window {
    Ordinary,
    Urgent,
    Flash,
}

pub const WINDOWS: usize = 3;

impl Window {
    fn of(lane: Lane) -> Self {
        if lane.is_urgent() { Self::Urgent } else { Self::Ordinary }
    }
}

/// Then receipts may go, as each may end many of the texts that wait. Their turn is as long as one of those texts.
const MOST_TEXTS_IN_A_ROW: u32 = 8;

/// A transfer that has had no answer yet.
struct Flight {
    transfer: u64,
    bytes: usize,
    window: Window,
    is_bulk: bool,
    /// The bundle that it completes.
    cargo: Option<(Ticket, Lane)>,
    /// When it left, if it is a piece.
    piece_since: Option<Instant>,
    /// When a foreign relay took it.
    relayed_at: Option<Instant>,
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
    /// Each lane's bundle that is partly sent.
    leaving: [Option<Box<Leaving>>; Lane::ALL.len()],
    head_starts: HeadStarts,
    /// The neighbour may hold pieces from the window's last call. It says so no later than with its first mark.
    awaits_head_starts: bool,
    flights: VecDeque<Flight>,
    loads: [Load; WINDOWS],
    /// What files have of the ordinary window.
    bulk_bytes: usize,
    window_bytes: usize,
    ramp: Ramp,
    piece_bytes: usize,
    largest_sealed_bytes: usize,
    /// How far news is ahead of its share.
    news_lead_bytes: usize,
    /// Since the receipts' lane last had a turn.
    texts_in_a_row: u32,
    /// What is left of its next turn.
    receipts_turn_bytes: usize,
    /// Across a foreign relay: whether the neighbour answers, so that transfers wait for its confirmation.
    is_confirming: bool,
    /// The piece that the next must wait for, as a foreign relay may reorder them.
    awaited_piece: Option<u64>,
    is_foreign: bool,
    /// When a transfer that the neighbour has not confirmed is next looked for.
    next_review: Instant,
    newest_confirmed: Option<u64>,
}

pub fn window_bytes(neighbour: &Neighbour) -> usize {
    let span = neighbour.round_trip() + SYNC_ALLOWANCE;
    ((neighbour.spec.rate_bps as f64 / 8.0 * span.as_secs_f64()) as usize)
        .clamp(SMALLEST_WINDOW_BYTES, LARGEST_WINDOW_BYTES)
}

pub fn piece_bytes(window_bytes: usize) -> usize {
    (window_bytes / PIECES_IN_WINDOW).clamp(SMALLEST_PIECE_BYTES, LARGEST_PIECE_BYTES)
}

impl Sender {
    pub fn new(neighbour: &Neighbour, peer: Peer) -> Self {
        let window_bytes = window_bytes(neighbour);
        let piece_bytes = piece_bytes(window_bytes);
        let (piece_bytes, largest_sealed_bytes) = match peer {
            Peer::Own => (piece_bytes, usize::MAX),
            Peer::Foreign { transfer_mru, .. } => {
                let largest = transfer_mru - WRAPPING_BYTES;
                (window_bytes.max(pace::relayed_piece_bytes(&neighbour.spec)).min(largest), largest)
            }
        };
        Self {
            contact: neighbour.contact(),
            leaving: Default::default(),
            head_starts: HeadStarts::default(),
            awaits_head_starts: peer == Peer::Own && neighbour.spec.window.is_some(),
            flights: VecDeque::new(),
            loads: Default::default(),
            bulk_bytes: 0,
            window_bytes,
            ramp: Ramp::new(usize::MAX),
            piece_bytes,
            largest_sealed_bytes,
            news_lead_bytes: 0,
            texts_in_a_row: 0,
            receipts_turn_bytes: 0,
            is_confirming: true,
            awaited_piece: None,
            is_foreign: peer != Peer::Own,
            next_review: Instant::ZERO,
            newest_confirmed: None,
        }
    }

    /// See [`Ramp`]. Across a foreign relay one piece goes at a time anyway.
    pub fn start_small(&mut self) {
        if !self.is_foreign {
            self.ramp = Ramp::new(SMALLEST_WINDOW_BYTES);
        }
    }

    pub fn has_file_under_way(&self) -> bool {
        self.leaving[Lane::Bulk as usize].is_some()
            || self.flights.iter().any(|flight| flight.cargo.is_some_and(|(_, lane)| lane == Lane::Bulk))
    }

    pub fn send(&mut self, now: Instant, writer: &mut Writer, backlog: &mut dyn Backlog) {
        for lane in Lane::ALL {
            while self.has_window(Window::of(lane)) {
                // Other news goes behind the urgent lanes, and ahead of all other mail until it is a window ahead of its share.
                // Prompt news is free ahead of a file, as it may be a stick's export that somebody is waiting for.
                if lane == Lane::Bulk
                    && backlog.announcements().contains(&(self.contact.segment, Urgency::Prompt))
                {
                    self.news_lead_bytes = self.news_lead_bytes.min(self.window_bytes - 1);
                }
                let is_news_due = !lane.is_urgent() && self.news_lead_bytes < self.window_bytes;
                if is_news_due && self.send_news(now, writer, backlog) {
                    continue;
                }
                let is_receipts_turn = lane == Lane::Text && self.texts_in_a_row >= MOST_TEXTS_IN_A_ROW;
                let receipt = is_receipts_turn.then(|| self.next_among_texts(now, backlog));
                let next = receipt.flatten().or_else(|| Some((lane, self.next(now, lane, backlog)?)));
                let Some((lane, (payload, completed))) = next else { break };
                let window = if completed.is_some() { Window::of(lane) } else { Window::Ordinary };
                let bytes = self.launch(now, &payload, window, Some((completed, lane)), writer);
                self.news_lead_bytes = self.news_lead_bytes.saturating_sub(bytes / MAIL_FOR_NEWS);
                match lane {
                    Lane::Text if self.texts_in_a_row < MOST_TEXTS_IN_A_ROW => {
                        self.texts_in_a_row += u32::from(completed.is_some());
                        self.receipts_turn_bytes += bytes / MOST_TEXTS_IN_A_ROW as usize;
                    }
                    Lane::Receipt | Lane::Bulk
                        if is_receipts_turn && self.receipts_turn_bytes >= 2 * bytes =>
                    {
                        self.receipts_turn_bytes -= bytes
                    }
                    Lane::Receipt | Lane::Bulk if completed.is_some() => {
                        (self.texts_in_a_row, self.receipts_turn_bytes) = (0, 0)
                    }
                    _ => {}
                }
            }
            while lane == Lane::Emergency
                && self.has_window(Window::Flash)
                && backlog.announcements().contains(&(self.contact.segment, Urgency::Flash))
                && let Some(news) = self.next_news(now, backlog)
            {
                self.launch(now, &news, Window::Flash, None, writer);
            }
        }
        // What no mail wants is free.
        while self.has_window(Window::Ordinary) {
            self.news_lead_bytes = self.news_lead_bytes.min(self.window_bytes);
            if !self.send_news(now, writer, backlog) {
                self.news_lead_bytes = 0;
                break;
            }
        }
    }

    fn next_news(&self, now: Instant, backlog: &mut dyn Backlog) -> Option<Payload> {
        let most_bytes = LARGEST_CONTROL_BYTES.min(self.largest_sealed_bytes);
        backlog.news(now, self.contact.segment, most_bytes).map(Payload::Control)
    }

    /// What receipts leave of their turn goes to bulk that is no longer than a text.
    fn next_among_texts(
        &mut self,
        now: Instant,
        backlog: &mut dyn Backlog,
    ) -> Option<(Lane, (Payload, Option<Ticket>))> {
        if let Some(receipt) = self.next(now, Lane::Receipt, backlog) {
            return Some((Lane::Receipt, receipt));
        }
        self.leaving[Lane::Bulk as usize].is_none().then_some(())?;
        let most_bytes = self.receipts_turn_bytes.min(self.piece_bytes) as u32;
        let ticket = backlog.take(now, self.contact, Lane::Bulk, most_bytes)?.ticket;
        Some((Lane::Bulk, (Payload::Bundle(backlog.load(now, ticket)?), Some(ticket))))
    }

    fn send_news(&mut self, now: Instant, writer: &mut Writer, backlog: &mut dyn Backlog) -> bool {
        let Some(news) = self.next_news(now, backlog) else { return false };
        self.news_lead_bytes += self.launch(now, &news, Window::Ordinary, None, writer);
        true
    }

    /// The lane's next transfer, with the ticket if that completes a bundle.
    fn next(
        &mut self,
        now: Instant,
        lane: Lane,
        backlog: &mut dyn Backlog,
    ) -> Option<(Payload, Option<Ticket>)> {
        // Pieces that nobody confirms may be reordered, so a bundle then goes whole if it can.
        let mut piece_bytes = if self.is_confirming { self.piece_bytes } else { self.largest_sealed_bytes };
        if lane == Lane::Bulk && self.ramp.limit_bytes < self.window_bytes {
            (self.bulk_bytes < self.ramp.limit_bytes).then_some(())?;
            piece_bytes = self::piece_bytes(self.ramp.limit_bytes);
        }
        let partly_sent = &mut self.leaving[lane as usize];
        if let Some(leaving) = partly_sent.take_if(|leaving| backlog.is_void(leaving.ticket)) {
            leaving.abandon(&mut self.head_starts);
        }
        loop {
            let expects_head_starts = self.awaits_head_starts && !self.flights.is_empty();
            if partly_sent.is_some() && (self.awaited_piece.is_some() || expects_head_starts) {
                return None;
            }
            if let Some(mut leaving) = partly_sent.take() {
                if let Some(piece) = leaving.next_piece(piece_bytes, &mut self.head_starts) {
                    *partly_sent = Some(leaving);
                    return Some((piece, None));
                }
                let ticket = leaving.ticket;
                if let Some(rest) = leaving.finish(now, backlog, &mut self.head_starts) {
                    return Some((rest, Some(ticket)));
                }
            }
            let ticket = backlog.take(now, self.contact, lane, u32::MAX)?.ticket;
            let Some(bundle) = backlog.load(now, ticket) else { continue };
            if bundle.envelope.sealed.len() > piece_bytes {
                *partly_sent = Some(Box::new(Leaving::new(now, ticket, bundle)));
            } else {
                return Some((Payload::Bundle(bundle), Some(ticket)));
            }
        }
    }

    /// Returns the transfer's size in bytes. Mail has a lane, and a ticket if this completes a bundle.
    fn launch(
        &mut self,
        now: Instant,
        payload: &Payload,
        window: Window,
        mail: Option<(Option<Ticket>, Lane)>,
        writer: &mut Writer,
    ) -> usize {
        let (transfer, bytes) = writer.transfer(payload);
        let piece_since = matches!(payload, Payload::Piece { .. }).then_some(now);
        if self.is_foreign && piece_since.is_some() {
            self.awaited_piece = Some(transfer);
        }
        let cargo = mail.and_then(|(ticket, lane)| Some((ticket?, lane)));
        let is_bulk = mail.is_some_and(|(_, lane)| lane == Lane::Bulk);
        self.bulk_bytes += if is_bulk { bytes } else { 0 };
        let flight = Flight { transfer, bytes, window, is_bulk, cargo, piece_since, relayed_at: None };
        let load = &mut self.loads[window as usize];
        let since = if load.transfers == 0 { now } else { load.since };
        *load = Load { bytes: load.bytes + bytes, transfers: load.transfers + 1, since };
        self.flights.push_back(flight);
        bytes
    }

    fn has_window(&self, window: Window) -> bool {
        let load = &self.loads[window as usize];
        load.bytes < self.window_bytes && load.transfers < MOST_TRANSFERS
    }

    pub fn handle_remnants(&mut self, list: Vec<(BundleId, u32)>) {
        self.head_starts.replace(list);
        self.awaits_head_starts = false;
    }

    pub fn handle_mark(&mut self, now: Instant, mark: Mark, outbox: &mut Outbox) {
        self.awaits_head_starts = false;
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
        let Some(place) = self.place(transfer) else { return };
        if is_taken && self.is_confirming {
            self.flights[place].relayed_at.get_or_insert(now);
        } else if let Some(flight) = self.flights.remove(place) {
            self.land(now, flight, is_taken.then_some(Event::Relayed), outbox);
        }
    }

    pub fn handle_confirmation(&mut self, now: Instant, transfer: u64, fate: Fate, outbox: &mut Outbox) {
        if self.newest_confirmed < Some(transfer) {
            self.newest_confirmed = Some(transfer);
            // The neighbour is still working through what went before, so the relay is slow and not stalled.
            if self.flights.front().is_some_and(|first| transfer < first.transfer) {
                self.loads.iter_mut().for_each(|load| load.since = now);
            }
        }
        let Some(flight) = self.place(transfer).and_then(|place| self.flights.remove(place)) else { return };
        let event = if fate == Fate::Passed { Event::Passed } else { Event::Handed };
        self.land(now, flight, (fate != Fate::Refused).then_some(event), outbox);
    }

    /// Gives back what a foreign relay took, once the neighbour falls silent or it is overdue and a later one is confirmed.
    pub fn review_relayed(
        &mut self,
        now: Instant,
        neighbour: &Neighbour,
        is_heard: bool,
        outbox: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.is_confirming, is_heard) == is_heard && now < self.next_review {
            return;
        }
        self.next_review = now + TICK;
        let patience =
            ANSWER_TIMEOUT / 2 + neighbour.round_trip() + neighbour.sending_time(self.awaited().bytes);
        for flight in std::mem::take(&mut self.flights) {
            let is_overtaken = Some(flight.transfer) < self.newest_confirmed;
            if flight.relayed_at.is_some_and(|at| !is_heard || is_overtaken && now - at >= patience) {
                self.land(now, flight, Some(Event::Returned), outbox);
            } else {
                self.flights.push_back(flight);
            }
        }
    }

    fn place(&self, transfer: u64) -> Option<usize> {
        self.flights.binary_search_by_key(&transfer, |flight| flight.transfer).ok()
    }

    fn land(
        &mut self,
        now: Instant,
        flight: Flight,
        success: Option<impl Fn(Ticket) -> Event>,
        outbox: &mut Outbox,
    ) {
        self.bulk_bytes -= if flight.is_bulk { flight.bytes } else { 0 };
        let load = &mut self.loads[flight.window as usize];
        *load = Load { bytes: load.bytes - flight.bytes, transfers: load.transfers - 1, since: now };
        self.awaited_piece.take_if(|piece| *piece == flight.transfer);
        flight.piece_since.inspect(|&since| self.ramp.note_answer(flight.bytes, now - since));
        let Some((ticket, _)) = flight.cargo else { return };
        outbox.events.push_back(success.map_or(Event::Refused(ticket), |event| event(ticket)));
    }

    pub fn awaited(&self) -> Awaited {
        let since = |load: &Load| (load.transfers > 0).then_some(load.since);
        Awaited {
            bytes: self.loads.iter().map(|load| load.bytes).sum(),
            since: self.loads.iter().filter_map(since).min(),
            urgent_since: since(&self.loads[Window::Urgent as usize]),
        }
    }

    pub fn shrink(&mut self) {
        shrink_if_empty(&mut self.flights);
    }

    /// Returns every ticket, in the order in which they would have arrived.
    pub fn return_all(self, outbox: &mut Outbox) {
        let sent = self.flights.into_iter().filter_map(|flight| Some(flight.cargo?.0));
        let leaving = self.leaving.into_iter().flatten().map(|leaving| leaving.ticket);
        outbox.events.extend(sent.chain(leaving).map(Event::Returned));
    }
}
