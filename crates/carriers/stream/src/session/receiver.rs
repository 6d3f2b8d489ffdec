//! Opens each transfer, hands it to the node, and answers once the node has settled it.
//!
//! Answers leave in the order of the segments, as other TCPCL nodes require. To our own nodes, one
//! custody mark then vouches for the whole batch.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant};
use harbor_carrier::{Arrival, Event, Ticket, Verdict};

use super::parley::Word;
use super::sender::{MOST_TRANSFERS, WINDOWS};
use super::watchdog::{ANSWER_TIMEOUT, Proofs};
use super::writer::Writer;
use super::{Peer, Terms, transfer_mru};
use crate::Fault;
use crate::neighbour::Neighbour;
use crate::outbox::{Outbox, shrink_if_empty};
use crate::remnants::{MOST_REMNANTS, Remnants};
use crate::stray::Stray;
use crate::wire::bpv7;
use crate::wire::payload::{Confirmation, Fate, Key, Payload, Salt};
use crate::wire::tcpcl::{END, Message, NO_RESOURCES, NOT_ACCEPTABLE, RETRANSMIT, START};

/// The peer's windows, and as many marks again for ours.
const MOST_UNANSWERED: usize = 2 * WINDOWS * MOST_TRANSFERS;
/// A node whose disk keeps all answers back ends the session itself, as its own transfers make it seem sound.
/// If it sends none, the peer has done so a little earlier.
const DISK_PATIENCE: Duration = ANSWER_TIMEOUT.saturating_add(Duration::from_secs(5));
/// As many as fit the smallest transfer that a relay may take.
const CONFIRMATIONS_AT_ONCE: usize = 24;
/// An arrival holds the session's serial above this many bits, and a count of segments below.
const COUNT_BITS: u32 = 48;

pub struct Segment<'a> {
    pub flags: u8,
    pub transfer: u64,
    pub data: &'a [u8],
}

/// What the peer says of our own transfers.
pub enum ForSender {
    Mark(Mark),
    Remnants(Vec<(BundleId, u32)>),
    Confirmed(Vec<Confirmation>),
    Grace {
        seconds: u8,
    },
    Word(Word),
    /// A foreign relay has brought something that no key opens.
    Unopened,
}

/// The peer's custody mark.
pub struct Mark {
    pub answered: u64,
    refused: Vec<u64>,
    passed: Vec<u64>,
}

impl Mark {
    /// What to say of the bundle in a transfer that it answers. `None` if that was refused.
    pub fn fate(&self, transfer: u64) -> Option<fn(Ticket) -> Event> {
        let [is_refused, is_passed] =
            [&self.refused, &self.passed].map(|it| it.binary_search(&transfer).is_ok());
        (!is_refused).then_some(if is_passed { Event::Passed } else { Event::Handed })
    }
}

#[derive(Clone, Copy)]
enum Answer {
    Ack,
    Refuse(u8),
    /// TCPCL has no word for it, so it is a refusal there.
    Pass,
}

#[derive(Default)]
struct Unanswered {
    /// It came by another session, which has answered the relay.
    is_stray: bool,
    flags: u8,
    transfer: u64,
    length: u64,
    /// `None` until the node has settled it.
    answer: Option<Answer>,
    is_urgent: bool,
    /// False for answers, or two nodes would mark each other's marks for ever.
    earns_mark: bool,
    /// The remnant that it is the rest of.
    completes: Option<BundleId>,
    /// Across a foreign relay: the neighbour's own name for the transfer, if it is to be confirmed.
    origin: Option<(Salt, u64)>,
}

impl Unanswered {
    /// A relay also carries what strangers send us, and is not to blame for it.
    fn reject(&mut self, fault: Fault, outbox: &mut Outbox) -> Option<ForSender> {
        outbox.count(fault);
        self.answer = Some(Answer::Refuse(NOT_ACCEPTABLE));
        (fault == Fault::Forged).then_some(ForSender::Unopened)
    }
}

pub struct Receiver {
    key: Key,
    parley_key: Option<Key>,
    peer: Peer,
    next_transfer: u64,
    /// The transfer whose last segment has yet to come, and its bytes so far.
    partial: Option<(u64, Vec<u8>)>,
    unanswered: VecDeque<Unanswered>,
    /// The arrival that stands for the front of `unanswered`.
    front: u64,
    unanswered_urgent: usize,
    reassurance: Duration,
    reassure_at: Instant,
    /// Since when an arrival has waited for the node, with no answer leaving.
    held_since: Option<Instant>,
    pub proofs: Proofs,
    answered_transfers: u64,
    owes_mark: bool,
    owes_remnants: bool,
}

impl Receiver {
    pub fn new(serial: u16, neighbour: &Neighbour, terms: Terms) -> Self {
        Self {
            key: terms.receiving_key,
            parley_key: terms.parley_keys.map(|keys| keys[1].clone()),
            peer: terms.peer,
            next_transfer: 0,
            partial: None,
            unanswered: VecDeque::new(),
            front: u64::from(serial) << COUNT_BITS,
            unanswered_urgent: 0,
            reassurance: crate::pace::reassurance(&neighbour.spec),
            reassure_at: Instant::ZERO,
            held_since: None,
            proofs: Proofs::default(),
            answered_transfers: 0,
            // An empty mark is the dialler's proof.
            owes_mark: neighbour.we_dial(),
            owes_remnants: true,
        }
    }

    pub fn receive(
        &mut self,
        now: Instant,
        Segment { flags, transfer, data }: Segment,
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        outbox: &mut Outbox,
    ) -> Result<Option<ForSender>, Fault> {
        let mut bytes = match (self.partial.take(), flags & START != 0) {
            (None, true) => Vec::new(),
            (Some((started, bytes)), false) if started == transfer => bytes,
            _ => return Err(Fault::Unexpected),
        };
        let length = (bytes.len() + data.len()) as u64;
        if length > transfer_mru(neighbour) || self.unanswered.len() == MOST_UNANSWERED {
            return Err(Fault::TooLong);
        }
        let answer = Some(Answer::Ack);
        let mut segment = Unanswered { flags, transfer, length, answer, ..Unanswered::default() };
        let is_whole = flags & (START | END) == START | END;
        if !is_whole {
            bytes.extend_from_slice(data);
        }
        let mut for_sender = None;
        if flags & END == 0 {
            self.partial = Some((transfer, bytes));
            if self.peer != Peer::Own {
                self.proofs.load = now;
            }
        } else {
            let bundle = if is_whole { data } else { &bytes };
            match self.deliver(now, bundle, &mut segment, neighbour, remnants, outbox) {
                Ok(found) => for_sender = found,
                Err(fault) if self.peer == Peer::Own => return Err(fault),
                Err(Fault::Forged) if neighbour.has_twin || !neighbour.is_source_of(bundle) => {
                    outbox.strays.push((neighbour.link, bundle.to_vec()))
                }
                Err(fault) => for_sender = segment.reject(fault, outbox),
            }
        }
        self.await_answer(now, segment);
        Ok(for_sender)
    }

    pub fn receive_stray(
        &mut self,
        now: Instant,
        stray: &Stray,
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        outbox: &mut Outbox,
    ) -> Option<ForSender> {
        (self.unanswered.len() < MOST_UNANSWERED).then_some(())?;
        let mut segment = Unanswered { is_stray: true, answer: Some(Answer::Ack), ..Unanswered::default() };
        let delivered = self.deliver(now, stray.bundle(), &mut segment, neighbour, remnants, outbox);
        match delivered {
            Err(Fault::Forged) if stray.may_be_anothers() => return Some(ForSender::Unopened),
            Err(Fault::Forged) => {}
            _ => stray.note_opened(),
        }
        let for_sender = delivered.unwrap_or_else(|fault| segment.reject(fault, outbox));
        self.await_answer(now, segment);
        for_sender
    }

    pub fn owes_answer(&self) -> bool {
        !self.unanswered.is_empty()
    }

    fn await_answer(&mut self, now: Instant, segment: Unanswered) {
        if segment.is_urgent && self.unanswered_urgent == 0 {
            self.reassure_at = now + self.reassurance;
        }
        self.unanswered_urgent += usize::from(segment.is_urgent);
        self.unanswered.push_back(segment);
    }

    fn deliver(
        &mut self,
        now: Instant,
        bundle: &[u8],
        segment: &mut Unanswered,
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        outbox: &mut Outbox,
    ) -> Result<Option<ForSender>, Fault> {
        let sealed = bpv7::payload(bundle)?;
        let (number, payload) = match (self.key.open(sealed), &mut self.parley_key) {
            (Err(Fault::Forged), Some(key)) => return Ok(Some(ForSender::Word(key.open_as(sealed)?.1))),
            // No handshake with a foreign relay tells the neighbour's version, which is the payload's first byte.
            (Err(Fault::OtherRelease), _) => {
                outbox.other_versions.insert(neighbour.link, sealed[0]);
                return Err(Fault::OtherRelease);
            }
            (opened, _) => opened?,
        };
        outbox.other_versions.remove(&neighbour.link);
        let is_own = self.peer == Peer::Own;
        if is_own && (number != self.next_transfer || number != segment.transfer) {
            return Err(Fault::OutOfTurn);
        }
        self.next_transfer += 1;
        segment.earns_mark = !matches!(
            payload,
            Payload::Mark { .. } | Payload::Remnants(_) | Payload::Confirmed(_) | Payload::Grace { .. }
        );
        self.proofs.any = now;
        if is_own && segment.earns_mark {
            self.proofs.load = now;
        }
        segment.origin = (segment.earns_mark && !is_own).then(|| (self.key.salt(), number));
        match payload {
            Payload::Bundle(bundle) => self.hand_over(bundle, segment, neighbour, outbox)?,
            Payload::Control(message) => {
                outbox.events.extend(
                    (!neighbour.is_guest).then(|| Event::News { from: neighbour.contact(), bytes: message }),
                );
            }
            Payload::Probe if !is_own => {}
            Payload::Confirmed(list) if !is_own => return Ok(Some(ForSender::Confirmed(list))),
            Payload::Piece { id, lifetime, offset, sealed } => {
                remnants.add(now, id, lifetime, offset, &sealed)?
            }
            Payload::Rest { id, offset, mut bundle } => {
                remnants.add(now, id, bundle.envelope.lifetime, offset, &bundle.envelope.sealed)?;
                segment.completes = Some(id);
                if remnants.complete(id, &mut bundle.envelope) {
                    self.hand_over(bundle, segment, neighbour, outbox)?;
                } else {
                    outbox.count(Fault::BadPieces);
                    segment.answer = Some(Answer::Refuse(RETRANSMIT));
                }
            }
            Payload::Mark { answered, refused, passed }
                if is_own && refused.is_sorted() && passed.is_sorted() =>
            {
                return Ok(Some(ForSender::Mark(Mark { answered, refused, passed })));
            }
            Payload::Remnants(list) if is_own && list.len() <= MOST_REMNANTS => {
                return Ok(Some(ForSender::Remnants(list)));
            }
            Payload::Grace { seconds } if is_own && seconds <= crate::lag::MOST_GRACE_S => {
                return Ok(Some(ForSender::Grace { seconds }));
            }
            Payload::Mark { .. }
            | Payload::Remnants(_)
            | Payload::Probe
            | Payload::Confirmed(_)
            | Payload::Grace { .. } => {
                return Err(Fault::BadPayload);
            }
        }
        Ok(None)
    }

    fn hand_over(
        &self,
        bundle: Bundle,
        segment: &mut Unanswered,
        neighbour: &Neighbour,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        if !bundle.envelope.is_within_limits() {
            return Err(Fault::TooLong);
        }
        (segment.answer, segment.is_urgent) = (None, bundle.lane().is_urgent());
        let arrival = Arrival(self.front + self.unanswered.len() as u64);
        outbox.events.push_back(Event::Arrived { arrival, from: neighbour.contact(), bundle });
        Ok(())
    }

    /// With no verdict, the bundle is only in memory. False if the arrival belongs to another session.
    pub fn settle(&mut self, arrival: Arrival, verdict: Option<Verdict>) -> bool {
        let place = arrival.0.checked_sub(self.front).and_then(|place| usize::try_from(place).ok());
        let Some(segment) = place.and_then(|place| self.unanswered.get_mut(place)) else { return false };
        segment.answer.get_or_insert(match verdict {
            Some(Verdict::Kept) => Answer::Ack,
            Some(Verdict::Full) => Answer::Refuse(NO_RESOURCES),
            None => Answer::Pass,
        });
        true
    }

    pub fn answer(&mut self, now: Instant, remnants: &mut Remnants, writer: &mut Writer) {
        let (mut refused, mut passed, mut completed) = (Vec::new(), Vec::new(), Vec::new());
        let mut confirmed = Vec::new();
        while let Some(segment) = self.unanswered.pop_front_if(|segment| segment.answer.is_some()) {
            let Unanswered { flags, transfer, length, .. } = segment;
            let (fate, refusal) = match segment.answer {
                Some(Answer::Refuse(reason)) => (Fate::Refused, Some((reason, &mut refused))),
                Some(Answer::Pass) => (Fate::Passed, Some((NO_RESOURCES, &mut passed))),
                Some(Answer::Ack) | None => (Fate::Kept, None),
            };
            confirmed.extend(segment.origin.map(|(salt, transfer)| Confirmation { salt, transfer, fate }));
            // A relay would take a refusal as meant for itself, and offer the same bundle for ever. The neighbour learns of it
            // from the confirmation.
            if let Some((reason, list)) = refusal.filter(|_| self.peer == Peer::Own) {
                writer.message(Message::Refuse { reason, transfer });
                list.push(transfer);
                self.owes_remnants |= segment.completes.is_some();
            } else {
                if !segment.is_stray {
                    writer.message(Message::Ack { flags, transfer, length });
                }
                completed.extend(segment.completes.filter(|_| fate == Fate::Kept));
            }
            (self.front, self.held_since) = (self.front + 1, None);
            self.answered_transfers += u64::from(flags & END != 0);
            self.unanswered_urgent -= usize::from(segment.is_urgent);
            self.owes_mark |= segment.earns_mark;
        }
        if !self.unanswered.is_empty() {
            self.held_since.get_or_insert(now);
        }
        if self.due().is_some_and(|due| now >= due) {
            (self.owes_mark, self.reassure_at) = (true, now + self.reassurance);
        }
        if self.peer != Peer::Own {
            for some in confirmed.chunks(CONFIRMATIONS_AT_ONCE) {
                writer.transfer(&Payload::Confirmed(some.to_vec()));
            }
            completed.into_iter().for_each(|id| remnants.forget(id));
        } else if std::mem::take(&mut self.owes_mark) {
            let (mark, _) =
                writer.transfer(&Payload::Mark { answered: self.answered_transfers, refused, passed });
            completed.into_iter().for_each(|id| remnants.note_mark(id, mark));
        }
        if std::mem::take(&mut self.owes_remnants)
            && self.peer == Peer::Own
            && let list = remnants.list()
            && !list.is_empty()
        {
            writer.transfer(&Payload::Remnants(list));
        }
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.peer == Peer::Own && self.held_since.is_some_and(|since| now - since >= DISK_PATIENCE)
    }

    pub fn shrink(&mut self) {
        shrink_if_empty(&mut self.unanswered);
    }

    pub fn due(&self) -> Option<Instant> {
        (self.unanswered_urgent > 0 && self.peer == Peer::Own).then_some(self.reassure_at)
    }
}
