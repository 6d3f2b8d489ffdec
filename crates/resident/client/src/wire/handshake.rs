//! The two envelopes that give one direction of a conversation a fresh ratchet, and that show whether
//! both apps remember the same past.

use serde::{Deserialize, Serialize};

use super::{Mark, Run, put, take};
use crate::Discard;
use crate::seal::{Branch, Print};

/// As many as always fit the size limit of a receipt.
pub const MOST_RUNS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handshake {
    /// This and the others that are named so are of version 4, and are void.
    FormerOffer,
    FormerAnswer,
    /// Follows an emergency that went under an alias. Its veil is all that it has to say.
    Identity,
    FormerOvertaken,
    Offer(Offer),
    Answer(Answer),
    /// In place of an answer to the offer whose key has this print, as one with this stamp has come before it. Whoever
    /// still awaits that answer has gone back in time, and must offer again with a higher stamp.
    Overtaken {
        offer: Print,
        stamp: u64,
    },
    /// Its veil is the sender's own word on their card, and it may ask for the same in return. Without the salt, a node
    /// would take a second one for a repeat.
    Greeting {
        asks: bool,
        salt: [u8; 2],
    },
}

/// From the side that will send with the new ratchet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// It rises with each offer. Only the answer to the latest is taken up.
    pub stamp: u64,
    pub public: [u8; 32],
    /// The first number for which the new ratchet has a key.
    pub next: u32,
    /// The ratchet in use, and a check of its key for `next`. Any that was offered after it was never taken up.
    pub ratchet: Option<(u64, Print)>,
    pub oldest: Option<Oldest>,
    /// Names a restore from a backup, in which the offerer may have lost the keys of the other direction.
    pub restore: Option<u64>,
}

/// The oldest message that still awaits a receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Oldest {
    pub number: u32,
    pub mark: Mark,
    /// Its ratchet and its branch, unless it has a lasting key.
    pub key: Option<(u64, Branch)>,
    /// That lasting key is an alias's.
    pub is_aliased: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The print of the offer's key.
    pub offer: Print,
    pub public: [u8; 32],
    /// The ratchet in use is known, and the oldest message has arrived or will open when it does.
    pub can_open: bool,
    /// Some message has arrived with its number and mark, and is in the first run.
    pub has_oldest: bool,
    /// What has arrived, from the oldest message on.
    pub runs: Vec<Run>,
}

impl Answer {
    /// Rises with the offers' stamps. A restored app may answer one offer twice, and the two ratchets
    /// must not pass for each other, so some of the answer's key goes into it. Where that is the same, the next offer's check differs.
    pub fn ratchet_id(&self, stamp: u64) -> u64 {
        stamp << 16 | u64::from(u16::from_le_bytes([self.public[0], self.public[1]]))
    }
}

impl Handshake {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put(&mut bytes, self);
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Discard> {
        take(&mut bytes)
    }
}
