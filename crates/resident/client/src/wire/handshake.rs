//! The two envelopes that give one direction of a conversation a fresh ratchet, and that show whether
//! both apps remember the same past.

use serde::{Deserialize, Serialize};

use super::{Run, Written, put, take};
use crate::Discard;
use crate::seal::Print;

/// As many as always fit the size limit of a receipt.
pub const MOST_RUNS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handshake {
    Offer(Offer),
    Answer(Answer),
    /// Follows an emergency that went under an alias. Its veil is all that it has to say.
    Identity,
    /// In place of an answer to the offer with this stamp, as a later offer or series has come before it. Whoever
    /// still awaits that answer has gone back in time, and must begin a series above this one.
    Overtaken {
        stamp_ms: u64,
        series: u64,
    },
}

/// From the side that will send with the new ratchet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Milliseconds, which rise within a series. Only the answer to the latest offer is taken up.
    pub stamp_ms: u64,
    pub public: [u8; 32],
    pub series: u64,
    /// The first number for which the new ratchet has a key.
    pub next: u32,
    /// The ratchet in use. Any that was offered after it was never taken up.
    pub ratchet: Option<u64>,
    /// The number and the ratchet of the oldest message that still awaits a receipt.
    pub oldest: Option<(u32, Option<u64>)>,
    /// Names a restore from a backup, in which the offerer may have lost the keys of the other direction.
    pub restored_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The offer's.
    pub stamp_ms: u64,
    pub public: [u8; 32],
    /// The oldest message has arrived, or will open when it does.
    pub can_open: bool,
    /// What has arrived, from the oldest message on.
    pub runs: Vec<Run>,
}

impl Answer {
    /// Rises with the offers' stamps. A restored app may answer one offer twice, and the two ratchets
    /// must not pass for each other, so some of the answer's key goes into it.
    pub fn ratchet_id(&self) -> u64 {
        self.stamp_ms << 16 | u64::from(u16::from_le_bytes([self.public[0], self.public[1]]))
    }
}

impl Handshake {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put(&mut bytes, self);
        bytes
    }

    /// Since version 4, a date that nothing reads follows an answer, and then the start of the offer's key.
    pub fn decode(mut bytes: &[u8]) -> Result<(Self, Option<Print>), Discard> {
        Ok((take(&mut bytes)?, Written::take(&mut bytes).and_then(|_| take(&mut bytes)).ok()))
    }
}
