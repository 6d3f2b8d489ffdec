//! Sealing and opening one envelope. AES-SIV needs no nonce, and stays safe when a restored app uses
//! a key twice.

use std::ops::BitXor;

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use bytes::Bytes;
use harbor_bundle::{Envelope, Kind, Lifetime, Mailbox, ResidentKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use super::Secret;

pub const TAG_BYTES: usize = 16;

/// The start of a hash or a tag. Only the two residents can make a message that opens, so a print has to tell apart
/// honest messages only. The XOR of the prints of a run of messages is that run's digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Print(pub [u8; 4]);

impl Print {
    /// `sealed` is what follows the header.
    pub fn of(sealed: &[u8]) -> Self {
        Self(sealed.first_chunk().copied().unwrap_or_default())
    }

    pub fn pair(hash: blake3::Hash) -> [Self; 2] {
        [0, size_of::<Self>()].map(|start| Self::of(&hash.as_bytes()[start..]))
    }
}

impl BitXor for Print {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(std::array::from_fn(|i| self.0[i] ^ other.0[i]))
    }
}

/// What a tag covers besides the plaintext. The series and the digest cost no bytes: both ends know them.
#[derive(Clone, Copy)]
pub struct Binding<'a> {
    pub to: Mailbox,
    pub kind: Kind,
    pub lifetime: Lifetime,
    pub header: &'a [u8],
    pub series: u64,
    /// Of the messages that a receipt covers.
    pub digest: Print,
    /// The plaintext begins with its time of writing, as that of every message has since version 2.
    pub is_dated: bool,
}

impl Binding<'_> {
    fn fixed_part(&self) -> [u8; 18] {
        let mut bytes = [0; 18];
        bytes[..2].copy_from_slice(&self.to.home.number().to_be_bytes());
        bytes[2..4].copy_from_slice(&self.to.hint.to_be_bytes());
        bytes[4..6].copy_from_slice(&[self.kind as u8 | u8::from(self.is_dated) << 7, self.lifetime.0]);
        bytes[6..14].copy_from_slice(&self.series.to_be_bytes());
        bytes[14..].copy_from_slice(&self.digest.0);
        bytes
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Key(#[serde(with = "serde_bytes")] [u8; 64]);

impl Drop for Key {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl Key {
    /// For receipts, handshakes, and messages before a handshake. Each direction has its own, so
    /// nothing can be reflected to its sender.
    pub fn lasting(pair: &Secret, from: &ResidentKey) -> Self {
        Self::derive(pair, &from.0)
    }

    pub fn derive(secret: &Secret, label: &[u8]) -> Self {
        let mut key = Self([0; 64]);
        secret.expand(label, &mut key.0);
        key
    }

    /// Nobody who lacks the key can tell what it is of.
    pub fn print_of(&self, bytes: &[u8]) -> Print {
        let mut hasher = blake3::Hasher::new_derive_key("harbor message check 1");
        Print::of(hasher.update(&self.0).update(bytes).finalize().as_bytes())
    }

    /// The header, the tag and the ciphertext.
    pub fn seal(&self, binding: &Binding<'_>, plain: &[u8]) -> Bytes {
        let sealed = self.cipher().encrypt([&binding.fixed_part(), binding.header], plain);
        [binding.header, &sealed.expect("two headers are within SIV's limit")].concat().into()
    }

    pub fn envelope(&self, binding: &Binding<'_>, plain: &[u8]) -> Envelope {
        Envelope {
            to: binding.to,
            kind: binding.kind,
            lifetime: binding.lifetime,
            sealed: self.seal(binding, plain),
        }
    }

    /// `sealed` is what follows the header.
    pub fn open(&self, binding: &Binding<'_>, sealed: &[u8]) -> Option<Vec<u8>> {
        self.cipher().decrypt([&binding.fixed_part(), binding.header], sealed).ok()
    }

    /// For calls and their letters. The tag doesn't cover the address, so that nodes can change it.
    pub fn seal_loose(&self, header: &[u8], context: u64, plain: &[u8]) -> Bytes {
        let sealed = self.cipher().encrypt([&context.to_be_bytes(), header], plain);
        [header, &sealed.expect("two headers are within SIV's limit")].concat().into()
    }

    pub fn open_loose(&self, header: &[u8], context: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        self.cipher().decrypt([&context.to_be_bytes(), header], sealed).ok()
    }

    fn cipher(&self) -> Aes256Siv {
        Aes256Siv::new((&self.0).into())
    }
}
