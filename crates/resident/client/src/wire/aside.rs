//! What a message says only after a restore, a cancellation, an upgrade or a wait. It follows the other extras.

use serde::{Deserialize, Serialize};

use super::{Check, Withdrawn, encode, take};
use crate::Discard;
use crate::seal::Print;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Aside {
    /// It has had another envelope, which may not have opened, or whose receipt its sender could not check.
    pub is_resealed: bool,
    /// Its sender's app knows that it was restored, and went on from this number.
    pub restored_at: Option<u32>,
    /// For a recipient who has gone back in time: no message up to this number will be sent again.
    pub settled: u32,
    pub withdrawn: Vec<Withdrawn>,
    pub former: Option<Former>,
    /// Unless it follows from the body and this envelope's key.
    pub check: Option<Check>,
}

impl Aside {
    /// A byte says which fields follow, and in its top two bits how many runs were withdrawn.
    pub(super) fn put(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.push(u8::from(self.is_resealed) | (self.withdrawn.len() as u8) << 6);
        let mut field = |bit: u8, value: Option<Vec<u8>>| {
            bytes[start] |= u8::from(value.is_some()) << bit;
            bytes.extend(value.unwrap_or_default());
        };
        field(1, self.restored_at.as_ref().map(encode));
        field(2, (self.settled > 0).then(|| encode(&self.settled)));
        field(3, self.former.as_ref().map(encode));
        field(4, self.check.map(|it| encode(&it.print)));
        field(5, self.check.and_then(|it| it.ratchet).as_ref().map(encode));
        bytes.extend(self.withdrawn.iter().flat_map(Withdrawn::encode));
    }

    /// An empty one is left out.
    pub(super) fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let flags: u8 = take(bytes)?;
        let has = |bit: u8| flags >> bit & 1 == 1;
        let check = |bytes: &mut &[u8]| {
            Ok(Check { print: take(bytes)?, ratchet: has(5).then(|| take(bytes)).transpose()? })
        };
        let aside = Self {
            is_resealed: has(0),
            restored_at: has(1).then(|| take(bytes)).transpose()?,
            settled: if has(2) { take(bytes)? } else { 0 },
            former: has(3).then(|| take(bytes)).transpose()?,
            check: has(4).then(|| check(bytes)).transpose()?,
            withdrawn: (0..flags >> 6).map(|_| Withdrawn::take(bytes)).collect::<Result<_, _>>()?,
        };
        Some(aside).filter(|it| *it != Self::default()).ok_or(Discard::Malformed)
    }
}

/// How a message that was written under version 4 or earlier is known in an envelope of that version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    pub salt: [u8; 7],
    /// Of its first envelope and of its last, if it had any.
    pub prints: Option<[Print; 2]>,
}
