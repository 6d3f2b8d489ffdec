//! Turns payloads into numbered transfers, and gathers a batch of messages into one write.

use std::time::Duration;

use harbor_region::NodeId;

use super::parley::Word;
use super::{Peer, SEGMENT_MRU, Terms};
use crate::neighbour::{Neighbour, NewsLifetime};
use crate::wire::bpv7;
use crate::wire::payload::{Key, Payload};
use crate::wire::tcpcl::{END, Message, START};

/// How long a foreign relay may keep a control message for a neighbour that is away, unless it is lasting news.
const SIGNAL_LIFETIME: Duration = Duration::from_secs(3600);
/// And a probe, of which it would otherwise gather thousands.
const PROBE_LIFETIME: Duration = Duration::from_secs(120);
/// Scratch space that has grown past a text's needs is given back.
const KEPT_SCRATCH_BYTES: usize = 1024;

pub struct Writer {
    key: Key,
    source: NodeId,
    destination: NodeId,
    first_sequence: u64,
    news_lifetime: NewsLifetime,
    segment_mru: usize,
    next_transfer: u64,
    batch: Vec<u8>,
    sealed: Vec<u8>,
    bundle: Vec<u8>,
}

impl Writer {
    pub fn new(neighbour: &Neighbour, terms: &Terms) -> Self {
        Self {
            key: terms.sending_key.clone(),
            source: neighbour.names[0],
            destination: neighbour.names[1],
            first_sequence: terms.first_sequence,
            news_lifetime: neighbour.news_lifetime,
            segment_mru: match terms.peer {
                Peer::Own => SEGMENT_MRU as usize,
                Peer::Foreign { segment_mru, .. } => {
                    segment_mru.min(crate::pace::relayed_piece_bytes(&neighbour.spec))
                }
            },
            next_transfer: 0,
            batch: Vec::new(),
            sealed: Vec::new(),
            bundle: Vec::new(),
        }
    }

    pub fn message(&mut self, message: Message) {
        message.write(&mut self.batch);
    }

    /// Returns the transfer's number, and its size in bytes.
    pub fn transfer(&mut self, payload: &Payload) -> (u64, usize) {
        let (lifetime, age) = match payload {
            Payload::Bundle(bundle) | Payload::Rest { bundle, .. } => {
                (bundle.envelope.lifetime.duration(), bundle.age)
            }
            // It must last for as long as the rest, which is useless without it.
            Payload::Piece { lifetime, .. } => (lifetime.duration(), Duration::ZERO),
            Payload::Control(news) => ((self.news_lifetime)(news).max(SIGNAL_LIFETIME), Duration::ZERO),
            Payload::Probe => (PROBE_LIFETIME, Duration::ZERO),
            _ => (SIGNAL_LIFETIME, Duration::ZERO),
        };
        self.key.seal(self.next_transfer, payload, &mut self.sealed);
        self.wrap(lifetime, age)
    }

    pub fn transfer_word(&mut self, key: &Key, word: &Word) {
        key.seal(self.next_transfer, word, &mut self.sealed);
        self.wrap(SIGNAL_LIFETIME, Duration::ZERO);
    }

    /// Makes the next transfer of what has just been sealed.
    fn wrap(&mut self, lifetime: Duration, age: Duration) -> (u64, usize) {
        let (transfer, start) = (self.next_transfer, self.batch.len());
        self.next_transfer += 1;
        let (source, destination, sequence) = (self.source, self.destination, self.first_sequence + transfer);
        self.bundle.clear();
        let header = bpv7::Header { source, destination, sequence, lifetime, age };
        bpv7::write(&header, &self.sealed, &mut self.bundle);

        let mut segments = self.bundle.chunks(self.segment_mru).peekable();
        let mut flags = START;
        while let Some(data) = segments.next() {
            flags |= if segments.peek().is_none() { END } else { 0 };
            Message::Segment { flags, transfer, data }.write(&mut self.batch);
            flags = 0;
        }
        (transfer, self.batch.len() - start)
    }

    pub fn take(&mut self) -> Option<Vec<u8>> {
        if self.bundle.capacity() > KEPT_SCRATCH_BYTES {
            (self.sealed, self.bundle) = Default::default();
        }
        (!self.batch.is_empty()).then(|| std::mem::take(&mut self.batch))
    }
}
