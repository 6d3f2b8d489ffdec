//! Tells a message's reader from others who share her mailbox.
//!
//! Anyone can make a key with another's 16-bit hint, and say that he has taken her mail. The check lets a node disbelieve him
//! although it has never heard of her. It differs for each message and no app is shown it, so no key can be made to fit.
//! A node can test a guess at the reader with it, so it travels only on IP links, which are encrypted.

use serde::{Deserialize, Serialize};

use crate::{BundleId, ResidentKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderCheck(pub [u8; 2]);

impl ReaderCheck {
    /// A node puts this where an app gives none, so that only mail which has taken the air lacks a check.
    pub const UNSAID: Self = Self([0; 2]);

    pub fn of(BundleId(id): BundleId, ResidentKey(reader): &ResidentKey) -> Self {
        Self::of_starts(std::array::from_fn(|place| id[place]), std::array::from_fn(|place| reader[place]))
    }

    /// Whether it is for this reader, by the starts of the id and the key, which are all that a node keeps at hand.
    pub fn names(self, id: [u8; 4], reader: [u8; 8]) -> Option<bool> {
        (self != Self::UNSAID).then(|| self == Self::of_starts(id, reader))
    }

    fn of_starts(id: [u8; 4], reader: [u8; 8]) -> Self {
        let [first, second, ..] = blake3::derive_key("harbor reader check 1", &[&id[..], &reader].concat());
        Self([first, second])
    }
}
