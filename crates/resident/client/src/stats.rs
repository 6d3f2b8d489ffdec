//! Counters since the client was opened.

use std::iter::Sum;

use serde::Serialize;

/// What a sealed byte is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The packed body.
    Text,
    /// A message's authentication tag.
    Tag,
    /// The form, conversation and position of a message.
    Session,
    /// The sender's veiled key and home, and the handles that replace them.
    FirstContact,
    /// When a message was written.
    Written,
    GapExpiry,
    /// A receipt that travels alone, with its tag.
    Receipt,
    RidingReceipt,
    /// Word of where the resident now lives.
    Move,
    /// Fresh Diffie-Hellman keys, and recovery from a restore.
    Handshake,
    /// All of a call but its words.
    Call,
    /// A dispatcher's word to a caller.
    Answer,
    /// A caller's name and ticket, ahead of any call.
    Enrolment,
    /// One dispatcher's word to another.
    Dispatch,
}

impl Purpose {
    pub const ALL: [Self; 14] = [
        Self::Text,
        Self::Tag,
        Self::Session,
        Self::FirstContact,
        Self::Written,
        Self::GapExpiry,
        Self::Receipt,
        Self::RidingReceipt,
        Self::Move,
        Self::Handshake,
        Self::Call,
        Self::Answer,
        Self::Enrolment,
        Self::Dispatch,
    ];
}

/// Why a delivery showed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Discard {
    #[error("it is not in the envelope format")]
    Malformed,
    #[error("it is forged, altered, or for someone else")]
    Unopened,
    #[error("it came before")]
    Duplicate,
    #[error("it looks like one that came before, and can no longer be checked")]
    Stale,
    #[error("its sender is blocked")]
    Blocked,
    #[error("it is past one of the client's limits")]
    OverLimit,
}

impl Discard {
    pub const ALL: [Self; 6] =
        [Self::Malformed, Self::Unopened, Self::Duplicate, Self::Stale, Self::Blocked, Self::OverLimit];
}

/// Sum these to account for a whole town.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    sealed_bytes: [u64; Purpose::ALL.len()],
    discards: [u64; Discard::ALL.len()],
    /// Every attempt to open an envelope with a key, whether or not it fitted.
    pub decryptions: u64,
}

impl Stats {
    /// Each envelope counts once, however often it is submitted and whatever carries it.
    pub fn sealed_bytes(&self, purpose: Purpose) -> u64 {
        self.sealed_bytes[purpose as usize]
    }

    pub fn discards(&self, reason: Discard) -> u64 {
        self.discards[reason as usize]
    }

    pub(crate) fn spend(&mut self, purpose: Purpose, bytes: usize) {
        self.sealed_bytes[purpose as usize] += bytes as u64;
    }

    pub(crate) fn discard(&mut self, reason: Discard) {
        self.discards[reason as usize] += 1;
    }
}

impl<'a> Sum<&'a Stats> for Stats {
    fn sum<I: Iterator<Item = &'a Stats>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            sealed_bytes: std::array::from_fn(|i| sum.sealed_bytes[i] + more.sealed_bytes[i]),
            discards: std::array::from_fn(|i| sum.discards[i] + more.discards[i]),
            decryptions: sum.decryptions + more.decryptions,
        })
    }
}
