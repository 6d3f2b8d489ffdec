//! Keeping two messages apart when an app has gone back in time and doesn't know it.
//!
//! Sealing is deterministic, so the same words at the same number and time would make the same envelope, and any two
//! messages at one number would have one key. Any start of the app may be from a copy, so in every run but the first a
//! message names a *branch* of its number's keys. A draft that has waited may be sent by both lives, so it has a *salt*, by
//! which it is known under any number. Both follow from the draft.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;

use super::Client;
use crate::seal::{Branch, Print, Secret};
use crate::state::{Outbox, Outgoing};
use crate::wire::Salt;
use crate::{MessageId, Storage};

/// A draft that has waited this long, or for a gateway, may be in a copy, which will send it too.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// Of a run that began from stored records.
pub struct Doubt {
    /// Those that were waiting at its start.
    drafts: BTreeSet<MessageId>,
}

impl Doubt {
    pub fn new(outbox: &Outbox) -> Self {
        let waiting =
            outbox.unexpired(Instant::ZERO).into_iter().filter(|(_, message)| message.sealed.is_none());
        Self { drafts: waiting.map(|(_, message)| message.id).collect() }
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn branch_for(&self, now: Instant, message: &Outgoing, packed: &[u8]) -> Option<Branch> {
        let may_go_twice = self.may_go_twice(now, message);
        // A script that has gone back in time may give other words the same id.
        let purpose = || [&b"branch"[..], blake3::hash(packed).as_bytes()].concat();
        self.doubt.as_ref().map(|_| Branch::new(self.tag_of(&purpose(), message.id), may_go_twice))
    }

    /// A message under an alias has no header, so a short salt stands for its branch.
    pub(super) fn salt_for(&self, now: Instant, message: &Outgoing, is_aliased: bool) -> Option<Salt> {
        let may_go_twice = self.may_go_twice(now, message);
        let is_doubted = is_aliased && self.doubt.is_some();
        (is_doubted || may_go_twice).then(|| Salt::new(self.tag_of(b"salt", message.id), may_go_twice))
    }

    fn may_go_twice(&self, now: Instant, message: &Outgoing) -> bool {
        // No time is counted against a draft while the app is closed.
        let is_of_earlier_run = self.doubt.as_ref().is_some_and(|doubt| doubt.drafts.contains(&message.id));
        let waited = now - message.sent;
        let has_waited = waited >= LONG_WAIT || waited > self.link.attached_for(now);
        is_of_earlier_run || message.sealed.is_some() || has_waited
    }

    /// It is the same in every copy of the app.
    pub(super) fn tag_of<const N: usize>(&self, purpose: &[u8], draft: MessageId) -> [u8; N] {
        let secret = Secret::seeded(b"harbor salts of messages, form 1", self.identity.signing.as_bytes());
        secret.tag(purpose, &draft.0.to_le_bytes())
    }
}

/// Together they stand for a draft with a long salt, however it was sealed. One alone would now and then match by chance.
pub fn prints_of_draft(salt: Salt, packed: &[u8]) -> Option<[Print; 2]> {
    let Salt::Long(salt) = salt else { return None };
    let hash = blake3::Hasher::new().update(&salt).update(packed).finalize();
    Some([0, size_of::<Print>()].map(|start| Print::of(&hash.as_bytes()[start..])))
}
