//! What a message says only after a restore, a cancellation or an upgrade. It follows the other extras.

use serde::{Deserialize, Serialize};

use super::{Mark, take};
use crate::Discard;
use crate::seal::Print;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aside {
    /// It has had another envelope, which may not have opened, or whose receipt its sender could not check.
    pub is_resealed: bool,
    /// Its sender's app knows that it was restored, and went on from this number.
    pub restored_at: Option<u32>,
    /// For a recipient who has gone back in time: no message up to this number will be sent again.
    pub settled: u32,
    pub cancelled: Vec<Cancelled>,
    pub former: Option<Former>,
}

impl Aside {
    /// An empty one is left out.
    pub(super) fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let is_sound = |it: &Self| *it != Self::default() && it.cancelled.len() <= Cancelled::MOST;
        Some(take(bytes)?).filter(is_sound).ok_or(Discard::Malformed)
    }
}

/// Consecutive messages that their sender has taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancelled {
    pub first: u32,
    pub last: u32,
    /// The last one's.
    pub mark: Mark,
}

impl Cancelled {
    /// As many as always fit beside the largest body.
    pub const MOST: usize = 3;
}

/// How a message that was written under version 4 or earlier is known in an envelope of that version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    pub salt: [u8; 7],
    /// Of its first envelope and of its last, if it had any.
    pub prints: Option<[Print; 2]>,
}
