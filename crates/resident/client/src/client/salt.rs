//! Keeping two messages apart when an app has gone back in time and doesn't know it.
//!
//! Sealing is deterministic, so the same words at the same number and time make the same envelope, and the recipient
//! receipts the second as a duplicate. Any start of the app may be from a copy. So until a receipt has shown that it
//! is not, messages carry a *salt*. That follows from the draft's id, so a draft that both lives send is still one message.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;

use super::Client;
use crate::seal::{Print, Secret};
use crate::state::{Outbox, Outgoing};
use crate::wire::{Salt, Written};
use crate::{MessageId, Storage};

/// A draft that has waited this long may be in a copy, which will send it too.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// Of a run that began from stored records.
pub struct Doubt {
    /// That of the first message written in this run.
    first_serial: u64,
    /// The conversations in which such a message has had a receipt.
    confirmed: BTreeSet<u32>,
    /// Those that were waiting at its start.
    drafts: BTreeSet<MessageId>,
}

impl Doubt {
    pub fn new(outbox: &Outbox) -> Self {
        let waiting =
            outbox.unexpired(Instant::ZERO).into_iter().filter(|(_, message)| message.sealed.is_none());
        let drafts = waiting.map(|(_, message)| message.id).collect();
        Self { first_serial: outbox.unused_serial(), confirmed: BTreeSet::new(), drafts }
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
        // No time is counted against a draft while the app is closed.
        let is_of_earlier_run = self.doubt.as_ref().is_some_and(|doubt| doubt.drafts.contains(&message.id));
        let may_go_twice = is_of_earlier_run || message.sealed.is_some() || now - message.sent >= LONG_WAIT;
        (is_doubted || may_go_twice).then(|| {
            let secret =
                Secret::seeded(b"harbor salts of messages, form 1", self.identity.signing.as_bytes());
            Salt::new(secret.tag(b"salt", &message.id.0.to_le_bytes()), may_go_twice)
        })
    }
}

/// Together they stand for a draft with a long salt, however it was sealed. One alone would now and then match by chance.
pub fn prints_of_draft(salt: Salt, packed: &[u8]) -> Option<[Print; 2]> {
    let Salt::Long(salt) = salt else { return None };
    let hash = blake3::Hasher::new().update(&salt).update(packed).finalize();
    Some([0, size_of::<Print>()].map(|start| Print::of(&hash.as_bytes()[start..])))
}
