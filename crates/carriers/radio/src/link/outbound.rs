//! The sender's side of a batch.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::queue::Waiting;
use crate::wire::frame::{Answer, Label, Member, PIECE_HEADER_BYTES, Part, Piece, Progress, WINDOW_PIECES};
use crate::wire::seal::Key;
use crate::wire::varint_bytes;

/// A neighbour that answers this often in a row without having gained a piece is given up on.
const MOST_FRUITLESS_ROUNDS: u32 = 16;

pub struct Batch {
    pub to: Member,
    pub label: Label,
    /// In the order in which they are packed.
    pub parcels: Vec<Waiting>,
    sealed: Bytes,
    key: Key,
    piece_bytes: usize,
    /// The pieces to send before the next answer.
    unsent: VecDeque<u32>,
    /// One more than the highest piece that has been on the air.
    sent_pieces: u32,
    confirmed_pieces: u32,
    fruitless_rounds: u32,
}

/// What an answer means for a batch.
pub enum Outcome {
    /// There are pieces to send.
    Unfinished,
    Hopeless,
    Heard,
    Stored {
        refused: Vec<u8>,
    },
}

impl Batch {
    pub fn new(
        to: Member,
        label: Label,
        parcels: Vec<Waiting>,
        (sealed, key): (Bytes, Key),
        frame_bytes: usize,
    ) -> Self {
        let room = frame_bytes - PIECE_HEADER_BYTES;
        let piece_bytes = room - varint_bytes(sealed.len() / (room - 3));
        let mut batch = Self {
            to,
            label,
            parcels,
            sealed,
            key,
            piece_bytes,
            unsent: VecDeque::new(),
            sent_pieces: 0,
            confirmed_pieces: 0,
            fruitless_rounds: 0,
        };
        batch.plan_round(0, 0);
        batch
    }

    pub fn pieces(&self) -> u32 {
        self.sealed.len().div_ceil(self.piece_bytes) as u32
    }

    /// Whether the neighbour can have none of it yet.
    pub fn is_untouched(&self) -> bool {
        self.sent_pieces == 0
    }

    /// About what the round under way has yet to send.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len() * self.piece_bytes
    }

    /// Asks the neighbour what it has.
    pub fn poll(&self) -> Piece {
        Piece { to: self.to, label: self.label, polls: true, part: None }
    }

    /// The next piece, and whether it has been on the air before. It polls if `polls` or if it is
    /// the round's last, and a round with no pieces left is a bare poll.
    pub fn next_piece(&mut self, polls: bool) -> (Piece, bool) {
        let Some(index) = self.unsent.pop_front() else { return (self.poll(), false) };
        let start = index as usize * self.piece_bytes;
        let bytes = self.sealed.slice(start..self.sealed.len().min(start + self.piece_bytes));
        let part = Some(Part { index, is_last: index + 1 == self.pieces(), bytes });
        let is_resent = index < self.sent_pieces;
        self.sent_pieces = self.sent_pieces.max(index + 1);
        (Piece { polls: polls || self.unsent.is_empty(), part, ..self.poll() }, is_resent)
    }

    /// Has the last piece sent again, which for a short batch is quicker than asking about it.
    pub fn repeat_last_piece(&mut self) {
        if self.unsent.is_empty() {
            self.unsent.push_back(self.pieces() - 1);
        }
    }

    /// `None` if the answer is about some other batch, or is forged.
    pub fn handle_answer(&mut self, answer: &Answer, link_key: &Key) -> Option<Outcome> {
        let is_signed_by = |key| answer.progress.tag(key) == answer.tag;
        match &answer.progress {
            &Progress::Partial { label, first_missing, bitmap } => (label == self.label
                && is_signed_by(link_key))
            .then(|| self.plan_round(first_missing, bitmap)),
            Progress::Heard => is_signed_by(&self.key).then_some(Outcome::Heard),
            Progress::Stored { refused } => {
                is_signed_by(&self.key).then(|| Outcome::Stored { refused: refused.clone() })
            }
        }
    }

    /// Plans to send the pieces that the neighbour lacks.
    pub fn plan_round(&mut self, first_missing: u32, bitmap: u64) -> Outcome {
        let window = |first: u32| first..self.pieces().min(first.saturating_add(WINDOW_PIECES));
        let mut unsent: VecDeque<u32> =
            window(first_missing).filter(|index| bitmap >> (index - first_missing) & 1 == 0).collect();
        if unsent.is_empty() {
            // It holds pieces of an older batch with this label. Ours will displace them.
            unsent.extend(window(0));
        }
        self.unsent = unsent;
        let confirmed = first_missing.saturating_add(bitmap.count_ones());
        self.fruitless_rounds = if confirmed > self.confirmed_pieces { 0 } else { self.fruitless_rounds + 1 };
        self.confirmed_pieces = self.confirmed_pieces.max(confirmed);
        if self.fruitless_rounds > MOST_FRUITLESS_ROUNDS { Outcome::Hopeless } else { Outcome::Unfinished }
    }
}
