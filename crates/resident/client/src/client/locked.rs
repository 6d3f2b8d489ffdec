//! Telling a restored resident of mail that only its sender can make readable.
//!
//! It was sealed with keys that the backup lacks. One pending line stands for all of it, until the sender has heard of
//! the restore, and a message comes that was sealed since.

use std::collections::BTreeMap;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use super::Client;
use super::receive::Incoming;
use crate::state::{Conversation, Records, Table};
use crate::wire::GapExpiry;
use crate::{Error, Event, RecordKey, Storage};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Line {
    pos: u64,
    /// Present while it is pending.
    missing_at: Option<Instant>,
}

/// By handle.
#[derive(Default)]
pub struct Locked(BTreeMap<u32, Line>);

impl Locked {
    pub fn load<S: Storage>(records: &Records<S>, keys: &[RecordKey]) -> Result<Self, Error> {
        let line = |row| Ok((row as u32, records.get(Table::Locked, row)?));
        Table::Locked.rows(keys).map(line).collect::<Result<_, _>>().map(Self)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.0.values().filter_map(|line| line.missing_at).min()
    }
}

impl<S: Storage> Client<S> {
    /// True if the conversation has changed.
    pub(super) fn tell_of_locked(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
    ) -> bool {
        let (from, handle) = (conversation.contact.card.key, conversation.handle);
        let left = GapExpiry::after_writing(None, incoming.delivery.envelope.lifetime)
            .saturating_sub(incoming.delivery.age);
        let missing_at = Some(incoming.now + left);
        if self.locked.0.contains_key(&handle) {
            return false;
        }
        let pos = conversation.inbox.next_pos();
        self.events.push(Event::Pending { from, positions: pos..pos + 1 });
        self.events.push(Event::Awaited { from, positions: pos..pos + 1 });
        self.put_locked(handle, Line { pos, missing_at });
        true
    }

    /// They have heard of the restore. The mail is sealed anew, unless the other device had confirmed it.
    pub(super) fn supersede_locked(&mut self, conversation: &Conversation) {
        if let Some(&Line { pos, missing_at: Some(_) }) = self.locked.0.get(&conversation.handle) {
            self.events
                .push(Event::Superseded { from: conversation.contact.card.key, positions: pos..pos + 1 });
        }
    }

    /// A message of their new series has come, and any that is late will have a gap of its own.
    pub(super) fn forget_locked(&mut self, conversation: &Conversation) {
        if let Some(Line { pos, missing_at }) = self.locked.0.remove(&conversation.handle) {
            self.records.remove(Table::Locked, conversation.handle.into());
            let from = conversation.contact.card.key;
            self.events.staged.extend(missing_at.map(|_| Event::Vacant { from, pos }));
        }
    }

    pub(super) fn give_up_locked(&mut self, now: Instant) -> Result<(), Error> {
        let is_due = |(_, line): &(&u32, &Line)| line.missing_at.is_some_and(|at| at <= now);
        while let Some((&handle, &Line { pos, .. })) = self.locked.0.iter().find(is_due) {
            let from = self.book.read(&self.records, handle, |known| known.contact.card.key)?;
            self.events.push(Event::Missing { from, positions: pos..pos + 1 });
            self.put_locked(handle, Line { pos, missing_at: None });
        }
        Ok(())
    }

    fn put_locked(&mut self, handle: u32, line: Line) {
        self.records.put(Table::Locked, handle.into(), &line);
        self.locked.0.insert(handle, line);
    }
}
