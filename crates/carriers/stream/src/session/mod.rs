//! An established session: the [`sender`] and the [`receiver`] of transfers, and the [`watchdog`]
//! that says whether the peer is still there.

mod beyond;
mod leaving;
mod parley;
mod ramp;
mod receiver;
mod sender;
mod watchdog;
mod writer;

use harbor_bundle::{Instant, Kind};
use harbor_carrier::{Backlog, ContactState};

use crate::neighbour::Neighbour;
use crate::outbox::Outbox;
use crate::remnants::Remnants;
use crate::stray::Stray;
use crate::wire::payload::{Confirmation, Key, Payload};
use crate::wire::tcpcl::{self, Message};
use crate::{Connection, Fault};
use beyond::Beyond;
use parley::Parley;
pub use parley::SignedPlan;
use receiver::{ForSender, Receiver, Segment};
use sender::Sender;
use watchdog::Watchdog;
use writer::Writer;

/// Above any transfer between our own nodes: a control message, or a mark that refuses a whole window.
pub const SEGMENT_MRU: u64 = 256 << 10;

/// The largest transfer that we take. A bundle may cross a foreign relay whole.
pub fn transfer_mru(neighbour: &Neighbour) -> u64 {
    SEGMENT_MRU + if neighbour.is_foreign { Kind::Bulk.largest_sealed_bytes() as u64 } else { 0 }
}

/// Who is at the other end of the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peer {
    /// The neighbour itself, which has proven it. Its marks release custody.
    Own,
    /// A relay on the way to the neighbour. Its acknowledgements promise nothing.
    Foreign { segment_mru: usize, transfer_mru: usize, has_heartbeat: bool },
}

/// What a handshake has settled.
#[derive(Clone)]
pub struct Terms {
    pub peer: Peer,
    /// One end has revoked the other.
    pub is_outlet: bool,
    pub sending_key: Key,
    pub receiving_key: Key,
    /// Across a foreign relay: the same two for a [`parley`].
    pub parley_keys: Option<Box<[Key; 2]>>,
    /// The BPv7 sequence number of the first transfer. It is random, so no old disk or clock repeats it.
    pub first_sequence: u64,
}

pub struct Session {
    pub connection: Connection,
    pub is_outlet: bool,
    pub sender: Sender,
    pub receiver: Receiver,
    pub watchdog: Watchdog,
    peer: Peer,
    /// Where the peer is foreign.
    beyond: Option<Beyond>,
    parley: Option<Parley>,
    writer: Writer,
    /// The start of a message whose end has yet to come.
    unread: Vec<u8>,
    /// More than a heartbeat has come since our last.
    is_addressed: bool,
}

impl Session {
    /// `serial` sets this session's arrivals apart from those of others.
    pub fn new(
        now: Instant,
        connection: Connection,
        serial: u16,
        neighbour: &Neighbour,
        terms: Terms,
    ) -> Self {
        Self {
            connection,
            is_outlet: terms.is_outlet,
            sender: Sender::new(neighbour, terms.peer),
            writer: Writer::new(neighbour, &terms),
            watchdog: Watchdog::new(now, neighbour, terms.peer),
            peer: terms.peer,
            beyond: (terms.peer != Peer::Own).then(|| Beyond::new(now, neighbour, terms.sending_key.salt())),
            parley: terms.parley_keys.as_ref().map(|keys| Parley::new(keys[0].clone())),
            receiver: Receiver::new(serial, neighbour, terms),
            unread: Vec::new(),
            is_addressed: false,
        }
    }

    /// This node is [behind](crate::lag) by so much, or no longer is.
    pub fn ask_grace(&mut self, seconds: u8) {
        if std::mem::replace(&mut self.watchdog.own_grace_s, seconds) != seconds && self.peer == Peer::Own {
            self.writer.transfer(&Payload::Grace { seconds });
        }
    }

    /// Whether the peer may be waiting for an answer, and so takes a rest for a cut.
    pub fn take_expectation(&mut self) -> bool {
        std::mem::take(&mut self.is_addressed) || self.receiver.owes_answer()
    }

    /// Returns whether the bytes were more than a heartbeat.
    pub fn receive(
        &mut self,
        now: Instant,
        bytes: &[u8],
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        outbox: &mut Outbox,
    ) -> Result<bool, Fault> {
        self.watchdog.hear(now);
        if self.unread.is_empty() {
            if bytes == tcpcl::KEEPALIVE_MESSAGE {
                return Ok(false);
            }
            self.unread = self.read(now, bytes, neighbour, remnants, outbox)?.to_vec();
        } else {
            let mut buffer = std::mem::take(&mut self.unread);
            buffer.extend_from_slice(bytes);
            let rest = self.read(now, &buffer, neighbour, remnants, outbox)?;
            self.unread = if rest.len() == buffer.len() { buffer } else { rest.to_vec() };
        }
        self.is_addressed = true;
        Ok(true)
    }

    /// Acts on every whole message, and returns the rest.
    fn read<'a>(
        &mut self,
        now: Instant,
        mut input: &'a [u8],
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        outbox: &mut Outbox,
    ) -> Result<&'a [u8], Fault> {
        while let Some(message) = Message::take(&mut input, SEGMENT_MRU)? {
            match message {
                Message::Segment { flags, transfer, data } => {
                    let segment = Segment { flags, transfer, data };
                    let word = self.receiver.receive(now, segment, neighbour, remnants, outbox)?;
                    self.hear(now, word, outbox);
                }
                // Anyone on the path could write these, so from our own nodes only marks release custody.
                Message::Ack { transfer, .. } if self.peer == Peer::Own => remnants.note_read(transfer),
                Message::Refuse { .. } if self.peer == Peer::Own => {}
                Message::Ack { flags, transfer, .. } if flags & tcpcl::END != 0 => {
                    self.sender.handle_foreign_answer(now, transfer, true, outbox);
                }
                Message::Refuse { reason, transfer } => {
                    self.sender.handle_foreign_answer(now, transfer, reason == tcpcl::COMPLETED, outbox);
                }
                Message::Ack { .. } | Message::Keepalive => {}
                Message::Term { reason, .. } => return Err(Fault::Terminated(reason)),
                Message::Init(_) | Message::Reject { .. } => return Err(Fault::Unexpected),
            }
        }
        Ok(input)
    }

    /// A bundle from the neighbour, which a foreign relay has given to another session.
    pub fn receive_stray(
        &mut self,
        now: Instant,
        stray: &Stray,
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        outbox: &mut Outbox,
    ) {
        let word = self.receiver.receive_stray(now, stray, neighbour, remnants, outbox);
        self.hear(now, word, outbox);
    }

    fn hear(&mut self, now: Instant, word: Option<ForSender>, outbox: &mut Outbox) {
        match word {
            Some(ForSender::Mark(mark)) => self.sender.handle_mark(now, mark, outbox),
            Some(ForSender::Remnants(list)) => self.sender.handle_remnants(list),
            Some(ForSender::Confirmed(list)) => {
                for Confirmation { salt, transfer, fate } in list {
                    if self.beyond.as_mut().is_some_and(|it| it.hear(now, salt, transfer)) {
                        self.sender.handle_confirmation(now, transfer, fate, outbox);
                    }
                }
            }
            Some(ForSender::Grace { seconds }) => self.watchdog.peers_grace_s = seconds,
            Some(ForSender::Word(word)) => {
                let plan = self.parley.as_mut().and_then(|parley| parley.hear(word));
                outbox.plan = plan.or(outbox.plan.take());
            }
            Some(ForSender::Unopened) => self.parley.iter_mut().for_each(Parley::note_unopened),
            None => {}
        }
    }

    /// Sends what can be sent, in one write. Returns the link's state, and when to call again.
    pub fn drive(
        &mut self,
        now: Instant,
        neighbour: &Neighbour,
        remnants: &mut Remnants,
        backlog: &mut dyn Backlog,
        outbox: &mut Outbox,
    ) -> Result<(ContactState, Option<Instant>), Fault> {
        self.receiver.answer(now, remnants, &mut self.writer);
        if self.receiver.is_stalled(now) {
            return Err(Fault::Stalled);
        }
        if let Some(beyond) = &mut self.beyond {
            beyond.drive(now, neighbour, self.sender.awaited().bytes, &mut self.writer);
            self.sender.review_relayed(now, neighbour, beyond.is_heard, outbox);
            if let Some(parley) = &mut self.parley {
                parley.drive(now, neighbour.plan.as_ref(), beyond.is_heard, &mut self.writer);
            }
        }
        self.sender.send(now, &mut self.writer, backlog);
        if let Some(bytes) = self.writer.take() {
            outbox.write(self.connection, bytes);
        }
        let (state, watch_due) =
            self.watchdog.check(now, neighbour, self.sender.awaited(), self.receiver.proofs)?;
        let across =
            |beyond: &Beyond| if beyond.is_heard { ContactState::Foreign } else { ContactState::Unheard };
        let state = self.beyond.as_ref().map_or(state, across);
        Ok((state, [watch_due, self.receiver.due()].into_iter().flatten().min()))
    }

    pub fn end(self, fault: Fault, outbox: &mut Outbox) {
        outbox.close(self.connection, fault, true);
        self.sender.return_all(outbox);
    }
}
