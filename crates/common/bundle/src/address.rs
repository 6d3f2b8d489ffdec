//! Who mail is for, and where they say they are.

use std::ops::RangeInclusive;

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, Signer, SigningKey, VerifyingKey};
use harbor_region::{CountyCode, Desk, NodeId};
use serde::{Deserialize, Serialize};

/// A resident's Ed25519 public key: their whole address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResidentKey(pub [u8; 32]);

/// A stand-in ends in this many zeros. Finding a true key that does would take 2^96 tries.
const STAND_IN_ZEROS: usize = 12;

/// The short address on a bundle. Two residents may share one, so it is only a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mailbox {
    pub home: NodeId,
    pub hint: u16,
}

impl Mailbox {
    pub fn of(desk: &Desk) -> Self {
        ResidentKey(desk.key).mailbox(desk.home)
    }

    /// As [`NodeId::across`].
    pub fn across(self, from: CountyCode, to: CountyCode) -> Self {
        Self { home: self.home.across(from, to), ..self }
    }
}

/// An Ed25519 signature, in halves because serde stops at arrays of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl Signature {
    pub fn sign(key: &SigningKey, statement: &[u8]) -> Self {
        let signature = key.sign(statement);
        Self([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl ResidentKey {
    pub fn of(key: &SigningKey) -> Self {
        Self(key.verifying_key().to_bytes())
    }

    /// Names someone whose key is not known yet. It has their mailbox's hint, and most of `name`.
    pub fn stand_in(hint: u16, mut name: [u8; 32]) -> Self {
        name[..2].copy_from_slice(&hint.to_le_bytes());
        name[32 - STAND_IN_ZEROS..].fill(0);
        Self(name)
    }

    /// Its owner can be answered, but it makes no card and no safety number.
    pub fn is_stand_in(&self) -> bool {
        self.0.ends_with(&[0; STAND_IN_ZEROS])
    }

    /// All keys whose mailboxes have this hint.
    pub fn with_hint(hint: u16) -> RangeInclusive<Self> {
        let [mut first, mut last] = [[0; 32], [u8::MAX; 32]];
        [&mut first, &mut last].into_iter().for_each(|key| key[..2].copy_from_slice(&hint.to_le_bytes()));
        Self(first)..=Self(last)
    }

    pub fn mailbox(&self, home: NodeId) -> Mailbox {
        Mailbox { home, hint: u16::from_le_bytes([self.0[0], self.0[1]]) }
    }

    pub fn signed(&self, statement: &[u8], Signature([r, s]): Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(r, s);
        VerifyingKey::from_bytes(&self.0).is_ok_and(|key| key.verify_strict(statement, &signature).is_ok())
    }
}

/// A resident's signed note of the node where their mail should go. If that is in another county than their home, both
/// have their full names, whoever holds the note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub key: ResidentKey,
    pub home: NodeId,
    pub at: NodeId,
    /// Unix milliseconds on the app's clock, plus a number of [`Self::ERA_MS`]. Of two notes, the higher one holds.
    pub stamp_ms: u64,
    pub signature: Signature,
}

impl Whereabouts {
    /// A device that takes an identity over adds this to its stamps, which is more than any clock is wrong by.
    pub const ERA_MS: u64 = 1 << 44;

    pub fn era_of(stamp_ms: u64) -> u64 {
        stamp_ms / Self::ERA_MS
    }

    pub fn sign(key: &SigningKey, home: NodeId, at: NodeId, stamp_ms: u64) -> Self {
        let signature = Signature::sign(key, &Self::statement(home, at, stamp_ms));
        Self { key: ResidentKey::of(key), home, at, stamp_ms, signature }
    }

    /// The same note, with a signature that only this key's holder can tell to be this machine's, by making it again.
    /// Ed25519 takes its nonce from a secret and the statement. Here that secret is keyed by the usual one, so it stays as secret.
    pub fn signed_on(self, key: &SigningKey, machine: &[u8]) -> Self {
        let mut expanded = ExpandedSecretKey::from(key.as_bytes());
        expanded.hash_prefix = blake3::keyed_hash(&expanded.hash_prefix, machine).into();
        let statement = Self::statement(self.home, self.at, self.stamp_ms);
        let signature = raw_sign::<Sha512>(&expanded, &statement, &key.verifying_key());
        Self { signature: Signature([*signature.r_bytes(), *signature.s_bytes()]), ..self }
    }

    pub fn is_authentic(&self) -> bool {
        self.key.signed(&Self::statement(self.home, self.at, self.stamp_ms), self.signature)
    }

    pub fn mailbox(&self) -> Mailbox {
        self.key.mailbox(self.home)
    }

    fn statement(home: NodeId, at: NodeId, stamp_ms: u64) -> Vec<u8> {
        [b"harbor whereabouts 1", &spell([home, at])[..], &stamp_ms.to_be_bytes()].concat()
    }
}

/// Two nodes as a signature covers them: their numbers, and if either has a county, both codes.
pub(crate) fn spell(nodes: [NodeId; 2]) -> Vec<u8> {
    let codes = nodes.map(|node| node.county().map_or(0, |code| code.0.get()));
    let words = nodes.map(NodeId::number).into_iter().chain(codes.into_iter().filter(|_| codes != [0; 2]));
    words.flat_map(u16::to_be_bytes).collect()
}
