//! A secret that a resident shares with all of her county's nodes. From abroad, its short tag can stand for her key and
//! signature, which are twelve times as long.

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

/// Only a node can test a guess, and each costs a journey.
pub type PassTag = [u8; 8];

/// The stamp of a resident's latest note, for her app alone. It is sealed by SIV, with keyed BLAKE3 as the function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedStamp {
    tag: [u8; 8],
    masked: [u8; 8],
}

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

    /// It opens only while her own note has the stamp that it answers, so it can't be played again later.
    pub fn seal_stamp(&self, answered_ms: u64, later_ms: u64) -> SealedStamp {
        let tag = self.draw("harbor stamp tag 1", &[answered_ms, later_ms].map(u64::to_be_bytes).concat());
        SealedStamp { tag, masked: (later_ms ^ self.mask(tag)).to_be_bytes() }
    }

    pub fn open_stamp(&self, own_ms: u64, sealed: SealedStamp) -> Option<u64> {
        let later_ms = u64::from_be_bytes(sealed.masked) ^ self.mask(sealed.tag);
        (self.seal_stamp(own_ms, later_ms) == sealed).then_some(later_ms)
    }

    fn mask(&self, tag: [u8; 8]) -> u64 {
        u64::from_be_bytes(self.draw("harbor stamp mask 1", &tag))
    }

    fn draw(&self, purpose: &str, input: &[u8]) -> [u8; 8] {
        let hash = blake3::keyed_hash(&blake3::derive_key(purpose, &self.0), input);
        std::array::from_fn(|place| hash.as_bytes()[place])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_opens_only_whole_for_its_resident_and_the_note_that_it_answers() {
        let [hers, anothers] = [1, 2].map(|id| Pass::issue(&[7; 32], [id; 8], NodeId(0)));
        let sealed = hers.seal_stamp(5, 900);
        assert_eq!(hers.open_stamp(5, sealed), Some(900));
        assert_ne!(sealed.masked, 900_u64.to_be_bytes());
        let altered = SealedStamp { masked: sealed.masked.map(|byte| byte ^ 1), ..sealed };
        assert_eq!(
            [hers.open_stamp(6, sealed), anothers.open_stamp(5, sealed), hers.open_stamp(5, altered)],
            [None; 3]
        );
    }
}
