//! A secret that a resident shares with all of her county's nodes. From abroad, its short tag can stand for her key and
//! signature, which are twelve times as long.

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

/// Only a node can test a guess, and each costs a journey.
pub type PassTag = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass([u8; 32]);

impl Pass {
    /// Any node of the county can work it out again, from the start of her key and her home.
    pub fn issue(county_secret: &[u8; 32], id: [u8; 8], home: NodeId) -> Self {
        let material = [&county_secret[..], &id, &home.number().to_be_bytes()].concat();
        Self(blake3::derive_key("harbor pass 1", &material))
    }

    /// `at` is a full name.
    pub fn tag(&self, at: NodeId, stamp_ms: u64) -> PassTag {
        let hash = blake3::keyed_hash(&self.0, &[&at.0.to_be_bytes()[..], &stamp_ms.to_be_bytes()].concat());
        std::array::from_fn(|place| hash.as_bytes()[place])
    }
}
