//! What one node says to its neighbour in one transfer, sealed so that only that neighbour can read it.

use bytes::Bytes;
use harbor_bundle::{Bundle, BundleId, Lifetime};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::VERSION;
use crate::Fault;

/// The version, the salt and the transfer's number.
const HEADER_BYTES: usize = 1 + size_of::<Salt>() + size_of::<u64>();

/// The sender draws it for each session. Secrets across a foreign relay outlast their sessions, so a
/// transfer's number would otherwise repeat as a nonce.
pub type Salt = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Bundle(Bundle),
    /// Sealed bytes of a large bundle. TCPCL can't interleave or resume transfers, so only by cutting
    /// it up can an emergency pass it, or the next session go on with it.
    Piece {
        id: BundleId,
        lifetime: Lifetime,
        offset: u32,
        sealed: Bytes,
    },
    Control(Bytes),
    /// The custody mark: the first `answered` transfers are settled, and every bundle among them is
    /// on disk, unless this mark or an earlier one lists it as refused, or as passed on from memory alone.
    Mark {
        answered: u64,
        refused: Vec<u64>,
        passed: Vec<u64>,
    },
    /// A bundle, less the first `offset` sealed bytes, which came as pieces.
    Rest {
        id: BundleId,
        offset: u32,
        bundle: Bundle,
    },
    /// How many sealed bytes of each of these bundles need not be sent again. It releases no custody.
    Remnants(Vec<(BundleId, u32)>),
    /// Across a foreign relay: it asks only to be confirmed.
    Probe,
    /// Across a foreign relay, in place of marks: what became of these transfers.
    Confirmed(Vec<Confirmation>),
    /// Its sender is behind, and until the next of these may be silent for this much longer.
    Grace {
        seconds: u8,
    },
}

/// It names the transfer by its session's salt too, as the relay may hand on either one long after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub salt: Salt,
    pub transfer: u64,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// A bundle is on disk.
    Kept,
    Refused,
    /// It is passed on from memory alone.
    Passed,
}

/// Seals one direction of one session with ChaCha20-Poly1305, which is quick on a Raspberry Pi too. The key
/// follows from the secret and the salt, the nonce is the transfer's number, and the version is the associated data.
#[derive(Clone)]
pub struct Key {
    secret: [u8; 32],
    salt: Salt,
    cipher: Box<LessSafeKey>,
}

impl Key {
    /// A key that opens takes the sender's salt in place of this one.
    pub fn new(secret: [u8; 32], salt: Salt) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, blake3::keyed_hash(&secret, &salt).as_bytes());
        Self { secret, salt, cipher: Box::new(LessSafeKey::new(key.expect("a hash is as long as a key"))) }
    }

    /// Its own or, if it opens, that of the last transfer.
    pub fn salt(&self) -> Salt {
        self.salt
    }

    /// Replaces the contents of `out` with the payload, as transfer `number`. No number may be used twice.
    pub fn seal(&self, number: u64, payload: &impl Serialize, out: &mut Vec<u8>) {
        out.clear();
        *out = postcard::to_extend(&(VERSION, self.salt, number.to_be_bytes(), payload), std::mem::take(out))
            .expect("a Vec takes any number of bytes");
        let tag = self.cipher.seal_in_place_separate_tag(
            nonce(number),
            Aad::from([VERSION]),
            &mut out[HEADER_BYTES..],
        );
        out.extend_from_slice(tag.expect("a transfer is far below the cipher's limit").as_ref());
    }

    /// The transfer's number and payload. Nothing is decoded before the tag is found right.
    pub fn open(&mut self, sealed: &[u8]) -> Result<(u64, Payload), Fault> {
        self.open_as(sealed)
    }

    pub fn open_as<T: DeserializeOwned>(&mut self, sealed: &[u8]) -> Result<(u64, T), Fault> {
        let ((version, salt, number), text) = postcard::take_from_bytes(sealed).map_err(|_| Fault::Forged)?;
        if salt != self.salt {
            *self = Self::new(self.secret, salt);
        }
        let (number, mut text) = (u64::from_be_bytes(number), text.to_vec());
        let plain = self
            .cipher
            .open_in_place(nonce(number), Aad::from([version]), &mut text)
            .map_err(|_| Fault::Forged)?;
        match (version, postcard::take_from_bytes(plain)) {
            (VERSION, Ok((payload, []))) => Ok((number, payload)),
            (VERSION, _) => Err(Fault::BadPayload),
            _ => Err(Fault::OtherRelease),
        }
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - size_of::<u64>()..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
