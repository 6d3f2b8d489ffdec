//! Finds conversations by key, by handle and by deadline. Only those in use are in memory.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{Instant, ResidentKey};

use super::{Conversation, Records, Table};
use crate::{Error, Storage};

/// Ten times the residents of the largest region, so that only invented senders can reach it.
const MOST_CONVERSATIONS: usize = 1 << 20;

#[derive(Default)]
pub struct Book {
    /// Handles count up from zero, and no conversation is ever removed.
    handles: BTreeMap<ResidentKey, u32>,
    deadlines: BTreeSet<(Instant, u32)>,
    /// Those that have begun, or been identified, since the last commit.
    pub newly_named: Vec<u32>,
    /// Those that changed since the last commit.
    changed: BTreeMap<u32, Box<Conversation>>,
}

/// A conversation that is out of the book.
pub struct Loan {
    pub conversation: Box<Conversation>,
    deadline: Option<Instant>,
    had_changed: bool,
}

impl Book {
    pub fn handle_of(&self, key: &ResidentKey) -> Option<u32> {
        self.handles.get(key).copied()
    }

    /// The contacts whose mailboxes have this hint, with their handles.
    pub fn with_hint(&self, hint: u16) -> impl Iterator<Item = (ResidentKey, u32)> {
        self.handles.range(ResidentKey::with_hint(hint)).map(|(&key, &handle)| (key, handle))
    }

    pub fn rekey(&mut self, old: &ResidentKey, new: ResidentKey) {
        if let Some(handle) = self.handles.remove(old) {
            self.handles.insert(new, handle);
            self.newly_named.push(handle);
        }
    }

    pub fn handles(&self) -> std::ops::Range<u32> {
        0..self.handles.len() as u32
    }

    pub fn next_handle(&self) -> Option<u32> {
        (self.handles.len() < MOST_CONVERSATIONS).then(|| self.handles().end)
    }

    /// Lists a conversation that storage already has.
    pub fn index(&mut self, conversation: &Conversation) {
        self.handles.insert(conversation.contact.card.key, conversation.handle);
        self.deadlines.extend(conversation.review_at().map(|at| (at, conversation.handle)));
    }

    pub fn add(&mut self, conversation: Conversation) {
        self.index(&conversation);
        self.newly_named.push(conversation.handle);
        self.changed.insert(conversation.handle, Box::new(conversation));
    }

    pub fn read<S: Storage, T>(
        &self,
        records: &Records<S>,
        handle: u32,
        look: impl FnOnce(&Conversation) -> T,
    ) -> Result<T, Error> {
        match self.changed.get(&handle) {
            Some(conversation) => Ok(look(conversation)),
            None => Ok(look(&records.get(Table::Conversation, handle.into())?)),
        }
    }

    pub fn lend<S: Storage>(&mut self, records: &Records<S>, handle: u32) -> Result<Loan, Error> {
        let (conversation, had_changed) = match self.changed.remove(&handle) {
            Some(conversation) => (conversation, true),
            None => (records.get(Table::Conversation, handle.into())?, false),
        };
        Ok(Loan { deadline: conversation.review_at(), conversation, had_changed })
    }

    pub fn take_back(&mut self, loan: Loan, has_changed: bool) {
        let (handle, deadline) = (loan.conversation.handle, loan.conversation.review_at());
        if deadline != loan.deadline {
            if let Some(at) = loan.deadline {
                self.deadlines.remove(&(at, handle));
            }
            self.deadlines.extend(deadline.map(|at| (at, handle)));
        }
        if has_changed || loan.had_changed {
            self.changed.insert(handle, loan.conversation);
        }
    }

    /// The soonest, and whose it is.
    pub fn deadline(&self) -> Option<(Instant, u32)> {
        self.deadlines.first().copied()
    }

    pub fn save<S: Storage>(&mut self, records: &mut Records<S>) {
        for (handle, conversation) in std::mem::take(&mut self.changed) {
            records.put(Table::Conversation, handle.into(), &conversation);
        }
        if self.deadlines.is_empty() {
            // An emptied tree keeps a node, and the lab has 100,000 idle apps.
            self.deadlines.clear();
        }
    }
}
