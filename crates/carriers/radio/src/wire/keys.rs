//! How neighbours authenticate each other, with keyed BLAKE3.
//!
//! One tag covers a whole batch and its nonce, and an acknowledgement that releases custody is tagged
//! under a key that only that batch yields. Four bytes are a trade against airtime: a slow channel limits
//! guessing, and the origin's own copy repairs a lucky guess. docs/reference/security.md has the odds.

use bytes::Bytes;
use harbor_bundle::Lane;
use harbor_region::{NodeId, NodeKeys, PublicKey};

use super::VERSION;

pub const TAG_BYTES: usize = 4;

pub type Tag = [u8; TAG_BYTES];
/// What a key is made from, where that must cross the air.
pub type Secret = [u8; 16];
/// Tells apart a sender's batches and requests, so that an old answer fits no new one.
pub type Nonce = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key([u8; 32]);

/// The keys for one neighbour, named for the way in which batches go.
#[derive(Clone, Copy)]
pub struct LinkKeys {
    pub outbound: Key,
    pub inbound: Key,
}

impl LinkKeys {
    pub fn between(me: NodeId, keys: &NodeKeys, peer: NodeId, public: &PublicKey) -> Self {
        let pair = Key(keys.pair_with(public).derive("harbor radio link"));
        let from = |sender: NodeId| pair.derive(&[&[VERSION], &sender.number().to_be_bytes()]);
        Self { outbound: from(me), inbound: from(peer) }
    }
}

impl Key {
    /// Every node of the region has it.
    pub fn gossip(keys: &NodeKeys) -> Self {
        Self(blake3::derive_key("harbor radio gossip", keys.gossip()))
    }

    /// For the frames of one county on a channel that counties share.
    pub fn of_county(secret: &Secret) -> Self {
        Self(blake3::derive_key("harbor radio shared channel", secret))
    }

    /// Only this node has it. It is costly.
    pub fn own(keys: &NodeKeys) -> Self {
        Self(keys.pair_with(&keys.public()).derive("harbor radio proof"))
    }

    pub fn derive(&self, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    pub fn tag(&self, parts: &[&[u8]]) -> Tag {
        let [a, b, c, d, ..] = self.derive(parts).0;
        [a, b, c, d]
    }

    pub fn secret(&self, parts: &[&[u8]]) -> Secret {
        let key = self.derive(parts).0;
        std::array::from_fn(|place| key[place])
    }

    /// What vouches for a batch to a deputy, from that batch's key.
    pub fn short_tag(&self) -> u16 {
        let [high, low, ..] = self.tag(&[b"deputy"]);
        u16::from_be_bytes([high, low])
    }

    /// That of a channel's frames, from the gossip key.
    pub fn for_frames(&self, channel: &str) -> Self {
        self.derive(&[b"frame", &[VERSION], channel.as_bytes()])
    }

    /// The key for answers to this nonce that release nothing.
    pub fn for_poll(&self, nonce: Nonce) -> Self {
        self.derive(&[b"poll", &nonce.to_be_bytes()])
    }

    /// The sealed batch, and the key for answers that say that it has come whole.
    pub fn seal(&self, lane: Lane, nonce: Nonce, packed: &[u8]) -> (Bytes, Self) {
        let key = self.for_batch(lane, nonce, packed);
        ([packed, &key.tag(&[])].concat().into(), key)
    }

    /// The reverse, if the batch is authentic.
    pub fn open(&self, lane: Lane, nonce: Nonce, sealed: &Bytes) -> Option<(Bytes, Self)> {
        let (packed, tag) = sealed.split_last_chunk()?;
        let key = self.for_batch(lane, nonce, packed);
        (key.tag(&[]) == *tag).then(|| (sealed.slice_ref(packed), key))
    }

    pub fn for_batch(&self, lane: Lane, nonce: Nonce, packed: &[u8]) -> Self {
        self.derive(&[b"batch", &[lane as u8], &nonce.to_be_bytes(), packed])
    }
}
