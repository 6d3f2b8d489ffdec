//! Gets a plan across a foreign relay to a neighbour that has missed it, and so has the wrong keys for all else.
//!
//! An end that can't open what comes says which plan it runs, under the key that all nodes share. The end with the later
//! plan answers with that. A plan proves itself, so neither need trust the other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::delta::LARGEST_SPREAD_PLAN_BYTES;
use serde::{Deserialize, Serialize};

use super::writer::Writer;
use crate::wire::payload::Key;

const STATE_EVERY: Duration = Duration::from_secs(15);
/// A plan that was sent and changed nothing has been refused, or lost on the way.
const REPEAT_AFTER: Duration = Duration::from_secs(600);
/// It fits the smallest transfer that a relay may take.
const PIECE_BYTES: usize = 768;

#[derive(Clone)]
pub struct SignedPlan {
    pub serial: u64,
    pub signed: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Word {
    Serial(u64),
    /// The relay may reorder or repeat them.
    Piece {
        serial: u64,
        total_bytes: u32,
        place: u32,
        bytes: Bytes,
    },
}

pub struct Parley {
    key: Key,
    is_puzzled: bool,
    states_at: Instant,
    heard_serial: Option<u64>,
    /// The serial of the plan that was last sent, and when.
    sent: Option<(u64, Instant)>,
    /// The serial and size of the plan that `pieces` are of.
    coming: (u64, u32),
    pieces: BTreeMap<u32, Bytes>,
}

impl Parley {
    pub fn new(key: Key) -> Self {
        let (is_puzzled, states_at, heard_serial, sent, coming, pieces) = Default::default();
        Self { key, is_puzzled, states_at, heard_serial, sent, coming, pieces }
    }

    pub fn note_unopened(&mut self) {
        self.is_puzzled = true;
    }

    /// Gives a plan that has come whole. Nothing has checked it.
    pub fn hear(&mut self, word: Word) -> Option<Bytes> {
        match word {
            Word::Serial(serial) => self.heard_serial = Some(serial),
            Word::Piece { serial, total_bytes, place, bytes } => {
                let count = (total_bytes as usize).div_ceil(PIECE_BYTES);
                let fits = (place as usize) < count && bytes.len() <= PIECE_BYTES;
                (fits && total_bytes as usize <= LARGEST_SPREAD_PLAN_BYTES).then_some(())?;
                if std::mem::replace(&mut self.coming, (serial, total_bytes)) != self.coming {
                    self.pieces.clear();
                }
                self.pieces.insert(place, bytes);
                if self.pieces.len() == count {
                    return Some(std::mem::take(&mut self.pieces).into_values().flatten().collect());
                }
            }
        }
        None
    }

    /// While the neighbour is heard the plan spreads as usual, and whatever seems otherwise is old or a stranger's.
    pub fn drive(&mut self, now: Instant, plan: Option<&SignedPlan>, is_heard: bool, writer: &mut Writer) {
        let (is_puzzled, theirs) = (std::mem::take(&mut self.is_puzzled), self.heard_serial.take());
        let Some(&SignedPlan { serial, ref signed }) = plan.filter(|_| !is_heard) else { return };
        if is_puzzled && now >= self.states_at {
            self.states_at = now + STATE_EVERY;
            writer.transfer_word(&self.key, &Word::Serial(serial));
        }
        let is_repeat = self.sent.is_some_and(|(sent, at)| sent == serial && now - at < REPEAT_AFTER);
        if theirs.is_some_and(|theirs| theirs < serial) && !is_repeat {
            self.sent = Some((serial, now));
            for (place, piece) in (0..).zip(signed.chunks(PIECE_BYTES)) {
                let (total_bytes, bytes) = (signed.len() as u32, signed.slice_ref(piece));
                writer.transfer_word(&self.key, &Word::Piece { serial, total_bytes, place, bytes });
            }
        }
    }
}
