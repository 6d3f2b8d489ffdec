//! What it takes to make a message's envelope again from its body. A large message keeps this in place of its
//! envelope, so sealing a photo, for the first time or anew, needs no room on a full device.

use harbor_bundle::{Envelope, Kind, Lifetime, Mailbox};
use serde::{Deserialize, Serialize};

use super::{Binding, Key, Print};

/// A ratchet's key opens only the body that is stored beside this, and goes when that does. A lasting key follows from
/// the conversation's record anyway.
#[derive(Serialize, Deserialize)]
pub struct Recipe {
    key: Key,
    to: Mailbox,
    kind: Kind,
    lifetime: Lifetime,
    header: Vec<u8>,
    series: u64,
    digest: Print,
    is_dated: bool,
    /// The plaintext before the body.
    preamble: Vec<u8>,
}

impl Recipe {
    /// A smaller envelope is simply kept.
    pub const SMALLEST_BODY_BYTES: usize = 512;

    pub fn new(key: &Key, binding: &Binding<'_>, preamble: &[u8]) -> Self {
        let &Binding { to, kind, lifetime, header, series, digest, is_dated } = binding;
        let (key, header, preamble) = (key.clone(), header.to_vec(), preamble.to_vec());
        Self { key, to, kind, lifetime, header, series, digest, is_dated, preamble }
    }

    pub fn envelope(&self, body: &[u8]) -> Envelope {
        let &Self { to, kind, lifetime, series, digest, is_dated, .. } = self;
        let binding = Binding { to, kind, lifetime, header: &self.header, series, digest, is_dated };
        self.key.envelope(&binding, &[&self.preamble, body].concat())
    }
}
