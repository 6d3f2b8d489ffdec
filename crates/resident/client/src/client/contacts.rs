//! Beginning conversations, and naming, trusting and blocking people.

use harbor_bundle::{Instant, ResidentKey};

use super::{Client, next_stamp_ms};
use crate::seal::{Secret, pair_secret};
use crate::state::{Conversation, Table};
use crate::{Card, Contact, Error, Event, Storage, Trust};

/// A long name in a script of three bytes a letter.
pub const LONGEST_NAME_BYTES: usize = 200;

impl<S: Storage> Client<S> {
    /// Adds, renames or accepts a contact. It is not needed before `send`. A name belongs to one key,
    /// so giving it to another is reported as [`Event::KeyChanged`].
    pub fn add_contact(&mut self, card: Card, name: &str) -> Result<(), Error> {
        if name.len() > LONGEST_NAME_BYTES {
            return Err(Error::NameTooLong);
        }
        self.handle_for(card)?;
        let contacts = if name.is_empty() { Vec::new() } else { self.contacts()? };
        if let Some(old) = contacts.iter().find(|old| old.name == name && old.card.key != card.key) {
            self.edit_contact(&old.card.key, |contact| contact.name.clear())?;
            self.events.push(Event::KeyChanged { name: name.to_owned(), old: old.card.key, new: card.key });
        }
        self.edit_contact(&card.key, |contact| {
            contact.name = name.to_owned();
            if contact.trust == Trust::Stranger {
                contact.trust = Trust::Accepted;
            }
        })
    }

    pub fn set_trust(&mut self, now: Instant, key: &ResidentKey, trust: Trust) -> Result<(), Error> {
        self.change_trust(now, key, trust)?;
        self.stop_posts_to(now, key, |_, copy| trust == Trust::Blocked && !copy.is_accepted)
    }

    pub(super) fn change_trust(
        &mut self,
        now: Instant,
        key: &ResidentKey,
        trust: Trust,
    ) -> Result<(), Error> {
        let handle = self.book.handle_of(key).ok_or(Error::UnknownContact)?;
        let was = self.book.read(&self.records, handle, |known| known.contact.trust)?;
        self.edit_contact(key, |contact| contact.trust = trust)?;
        if (was == Trust::Blocked) != (trust == Trust::Blocked) {
            let last_ms = self.block_stamp(handle)?;
            self.records.put(Table::BlockStamp, handle.into(), &next_stamp_ms(self.wall(now), last_ms));
            self.records.remove(Table::BlockedInBackup, handle.into());
            self.book.newly_named.push(handle);
            self.time_block(now, handle, was == Trust::Blocked)?;
            if was == Trust::Blocked {
                self.unblock_in_groups(now, *key);
            } else {
                self.note_kept_groups()?;
            }
        }
        Ok(())
    }

    /// Whether anything has come from them, be it only a receipt.
    pub fn has_heard_from(&self, key: &ResidentKey) -> Result<bool, Error> {
        let Some(handle) = self.book.handle_of(key) else { return Ok(false) };
        self.book.read(&self.records, handle, |known| known.their_handle.is_some())
    }

    /// Everyone with a conversation, oldest first. It reads them all from storage.
    pub fn contacts(&self) -> Result<Vec<Contact>, Error> {
        let contact =
            |handle| self.book.read(&self.records, handle, |conversation| conversation.contact.clone());
        self.book.handles().map(contact).collect()
    }

    fn edit_contact(&mut self, key: &ResidentKey, edit: impl FnOnce(&mut Contact)) -> Result<(), Error> {
        let handle = self.book.handle_of(key).ok_or(Error::UnknownContact)?;
        self.with(handle, |client, Conversation { contact, .. }| {
            let before = contact.clone();
            edit(contact);
            if *contact != before {
                client.events.push(Event::Contact(contact.clone()));
            }
            Ok(())
        })
    }

    /// Finds or begins a conversation that the resident has asked for.
    pub(super) fn handle_for(&mut self, card: Card) -> Result<u32, Error> {
        if let Some(handle) = self.recognize(card)? {
            return self.hear_of_home(handle, card.home).and(Ok(handle));
        }
        self.begin(card, Trust::Accepted)
    }

    /// Begins a conversation with someone who is no contact. Returns its handle, unless there was one already.
    pub fn meet_stranger(&mut self, card: Card) -> Result<Option<u32>, Error> {
        self.recognize(card)?.is_none().then(|| self.begin(card, Trust::Stranger)).transpose()
    }

    fn begin(&mut self, card: Card, trust: Trust) -> Result<u32, Error> {
        let pair = pair_secret(&self.identity, &card.key).ok_or(Error::UnusableKey)?;
        let conversation = self.meet(card, trust, pair)?;
        let handle = conversation.handle;
        self.events.push(Event::Contact(conversation.contact.clone()));
        self.book.add(conversation);
        Ok(handle)
    }

    /// A new conversation, which is not in the book yet.
    pub(super) fn meet(&self, card: Card, trust: Trust, pair: Secret) -> Result<Conversation, Error> {
        let handle = self.book.next_handle().ok_or(Error::TooManyConversations)?;
        let mut conversation =
            Conversation::new(Contact { card, name: String::new(), trust, is_walk_up: false }, pair, handle);
        conversation.inbox.is_of_this_life = true;
        // It may be one that we have forgotten.
        conversation.sending.restored_at = self.was_restored().then_some(1);
        Ok(conversation)
    }
}
