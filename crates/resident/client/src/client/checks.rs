//! A draft's *check* tells it from other words with the same mark and name. Those come from an app that has gone on from
//! a snapshot of its memory, and has yet to notice that its link is dead.
//!
//! Both apps keep hashes of the check for good, so it must not let a thief test a guess at an erased text. It is a tag of
//! the body under the key that is to seal it, which both apps delete. Only an envelope under another key has to state it.

use harbor_bundle::{Class, Instant};

use super::Client;
use crate::seal::{Key, Print};
use crate::state::{Conversation, Naming, Sending, Start};
use crate::wire::{self, Check};
use crate::{Draft, Error, Storage};

impl Check {
    /// What an envelope has that states none. A lasting key would hide nothing from a thief, so it takes no part.
    pub(super) fn implied(ratcheted: Option<(u64, &Key)>, packed: &[u8]) -> Self {
        let (ratchet, key) = ratcheted.unzip();
        let print =
            key.map_or_else(|| Print::of(blake3::hash(packed).as_bytes()), |key| key.print_of(packed));
        Self { print, ratchet }
    }
}

impl Sending {
    pub(super) fn implied_check(&self, naming: Naming, number: u32, packed: &[u8]) -> Check {
        let branch = naming.stamp(number, None, false).branch();
        let key =
            self.ratchet.as_ref().and_then(|it| Some((it.id, it.step(number)?.leaf().key(Some(branch))?)));
        Check::implied(key.as_ref().map(|(id, key)| (*id, key)), packed)
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn name_draft(&mut self, now: Instant, handle: u32, draft: &Draft) -> Result<Naming, Error> {
        let count = self.book.read(&self.records, handle, |known| known.sending.count)?;
        let (wall, is_first) = (self.wall(now), self.starts.are_first);
        let mut may_pass_others = false;
        for serial in self.outbox.drafts_for(handle).filter(|_| draft.body.class == Class::Emergency) {
            may_pass_others |= self.in_group(serial)?.is_some();
        }
        // Two lives that go on from one snapshot of memory draw the same secrets.
        let mut random = || self.random.draw().tag(b"start", &wire::encode(&(now, wall, draft.id)));
        let naming = if may_pass_others {
            // Within a start, a lower mark proves a lower number, and no other start comes above a bare message.
            self.starts.end(handle);
            Start::new(random()).name_draft(count)
        } else {
            let start = || if is_first { Start::first() } else { Start::new(random()) };
            self.starts.by_handle.entry(handle).or_insert_with(start).name_draft(count)
        };
        let check = if self.outbox.unnumbered(handle).next().is_some() {
            // Its number is not yet known, and so nor is the key that will be deleted.
            Check { print: Print::of(&random()), ratchet: None }
        } else {
            let implied =
                |it: &Conversation| it.sending.implied_check(naming, count + 1, draft.body.packed());
            self.book.read(&self.records, handle, implied)?
        };
        Ok(Naming { check, ..naming })
    }
}
