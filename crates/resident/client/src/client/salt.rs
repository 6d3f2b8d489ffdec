//! Keeping two messages apart when an app has gone back in time and doesn't know it.
//!
//! Sealing is deterministic, so the same words at the same number and time make the same envelope, and the recipient
//! receipts the second as a duplicate. Any start of the app may be from a copy. So until a receipt has shown that it
//! is not, messages carry a *salt*. That follows from the draft's id, so a draft that both lives send is still one message.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;

use super::Client;
use crate::Storage;
use crate::seal::{Print, Secret};
use crate::state::Outgoing;
use crate::wire::{Salt, Written};

/// A draft that has waited this long may be in a copy, which will send it too.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// Of a run that began from stored records.
pub struct Doubt {
    /// That of the first message written in this run.
    first_serial: u64,
    /// The conversations in which such a message has had a receipt.
    confirmed: BTreeSet<u32>,
}

impl Doubt {
    pub fn new(first_serial: u64) -> Self {
        Self { first_serial, confirmed: BTreeSet::new() }
    }

    pub fn note_receipt(&mut self, handle: u32, serial: u64) {
        if serial >= self.first_serial {
            self.confirmed.insert(handle);
        }
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn salt_for(&self, now: Instant, message: &Outgoing) -> Option<Salt> {
        // A receipt says nothing of forgotten messages beyond a gap, but those have an earlier time of writing by then.
        let is_doubted = self.doubt.as_ref().is_some_and(|doubt| {
            !doubt.confirmed.contains(&message.handle) || self.link.attached_for(now) < Written::SLOT
        });
        (is_doubted || message.sealed.is_some() || now - message.sent >= LONG_WAIT).then(|| {
            let secret =
                Secret::seeded(b"harbor salts of messages, form 1", self.identity.signing.as_bytes());
            secret.tag(b"salt", &message.id.0.to_le_bytes())
        })
    }
}

/// Stands for a salted draft, however it was sealed.
pub fn print_of_draft(salt: Salt, packed: &[u8]) -> Print {
    Print::of(blake3::Hasher::new().update(&salt).update(packed).finalize().as_bytes())
}
