//! The cryptography: X25519 to agree on secrets, BLAKE3 to derive keys, AES-256-SIV to seal.

mod agreement;
mod alias;
mod cipher;
mod leaf;
mod ratchet;
mod recipe;
mod rehearsal;
mod ticket;
mod veil;

use harbor_bundle::BundleId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

pub use agreement::{fresh_public, fresh_root, is_usable, pair_secret};
pub use alias::Alias;
pub use cipher::{Binding, Key, Print, TAG_BYTES};
pub use leaf::{Branch, Leaf};
pub use ratchet::Ratchet;
pub use recipe::Recipe;
pub use rehearsal::Rehearsal;
pub use ticket::{Grant, Role, Ticket};
pub use veil::Veil;

#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "serde_bytes")] [u8; 32]);

impl Secret {
    /// The start of a stream of random secrets. Mixing in the private key keeps a weak seed secret.
    pub fn seeded(seed: &[u8; 32], private: &[u8; 32]) -> Self {
        Self(blake3::keyed_hash(private, seed).into())
    }

    /// The next secret of the stream. What remains doesn't reveal it.
    pub fn draw(&mut self) -> Self {
        let [drawn, rest] = self.split();
        *self = rest;
        drawn
    }

    /// Stands for all of an envelope, to those who have this secret.
    pub fn seal_of(&self, bundle: BundleId) -> Print {
        Print::of(blake3::keyed_hash(&self.0, &bundle.0).as_bytes())
    }

    /// A keyed hash of some bytes, for one purpose.
    pub fn tag<const N: usize>(&self, purpose: &[u8], bytes: &[u8]) -> [u8; N] {
        let mut tag = [0; N];
        self.expand(&[purpose, &[0], bytes].concat(), &mut tag);
        tag
    }

    fn split(&self) -> [Self; 2] {
        let mut halves = [[0; 32]; 2];
        self.expand(b"split", halves.as_flattened_mut());
        halves.map(Self)
    }

    fn expand(&self, label: &[u8], output: &mut [u8]) {
        blake3::Hasher::new_keyed(&self.0).update(label).finalize_xof().fill(output);
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}
