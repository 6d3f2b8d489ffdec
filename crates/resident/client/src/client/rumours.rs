//! Where a contact's home is, and whether they have a walk-up identity.
//!
//! Anyone can alter a card or a group's list, so what those say serves only until the key has answered. Where such words
//! disagree, or would mark a walk-up, the app asks the key. Its veil is the answer.

use harbor_bundle::{Instant, Kind, ResidentKey};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Client;
use crate::state::{Conversation, Outgoing, Table};
use crate::wire::Handshake;
use crate::{Error, Event, RecordKey, Storage, Trust};

/// The first ones stay, so that no run of false cards pushes the true one out.
const MOST_OTHER_HOMES: usize = 4;

/// What others have said of a contact, until the contact has settled it.
#[derive(Default, Serialize, Deserialize)]
struct Rumour {
    /// The contact is marked as a walk-up, and only by another's word.
    has_marked: bool,
    other_homes: Vec<NodeId>,
    /// They are asked once in each run of the app.
    is_asked: bool,
}

impl<S: Storage> Client<S> {
    /// Their card says whether they have a walk-up identity. A card never clears the mark, as it may have been stripped of it.
    pub fn hear_of_walk_up(&mut self, key: &ResidentKey, is_walk_up: bool) -> Result<(), Error> {
        let handle = self.book.handle_of(key).ok_or(Error::UnknownContact)?;
        if self.book.read(&self.records, handle, |known| known.contact.is_walk_up)? == is_walk_up {
            return Ok(());
        }
        self.with(handle, |client, conversation| {
            let mut rumour = client.rumour(handle)?;
            if is_walk_up && conversation.their_handle.is_none() {
                (conversation.contact.is_walk_up, rumour.has_marked) = (true, true);
                client.events.push(Event::Contact(conversation.contact.clone()));
            } else if is_walk_up || rumour.has_marked {
                rumour.is_asked = true;
            } else {
                return Ok(());
            }
            client.put_rumour(handle, &rumour);
            Ok(())
        })
    }

    /// A card gives them this home.
    pub(super) fn hear_of_home(&mut self, handle: u32, mut home: NodeId) -> Result<(), Error> {
        if self.book.read(&self.records, handle, |known| known.contact.card.home)? == home {
            return Ok(());
        }
        self.with(handle, |client, conversation| {
            if conversation.their_handle.is_none() {
                std::mem::swap(&mut conversation.contact.card.home, &mut home);
                client.events.push(Event::Contact(conversation.contact.clone()));
            }
            let mut rumour = Rumour { is_asked: true, ..client.rumour(handle)? };
            rumour.other_homes.retain(|&other| other != conversation.contact.card.home);
            if !rumour.other_homes.contains(&home) {
                rumour.other_homes.truncate(MOST_OTHER_HOMES - 1);
                rumour.other_homes.push(home);
            }
            client.put_rumour(handle, &rumour);
            Ok(())
        })
    }

    /// Something authentic has come that says neither. They know of the resident, so a question gives nothing away.
    pub(super) fn doubt_rumour(&mut self, handle: u32) -> Result<(), Error> {
        if let rumour @ Rumour { has_marked: true, is_asked: false, .. } = self.rumour(handle)? {
            self.put_rumour(handle, &Rumour { is_asked: true, ..rumour });
        }
        Ok(())
    }

    /// They have introduced themselves, and the conversation has the home that they gave.
    pub(super) fn take_their_word(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        is_walk_up: bool,
    ) -> Result<(), Error> {
        let (handle, home) = (conversation.handle, conversation.contact.card.home);
        if let Some(rumour) = self.records.find::<Rumour>(Table::Rumour, handle.into())? {
            conversation.contact.is_walk_up &= !rumour.has_marked;
            self.records.remove(Table::Rumour, handle.into());
            self.unasked.remove(&handle);
        }
        conversation.contact.is_walk_up |= is_walk_up;
        let serials =
            self.outbox.all_of(handle).map(|(serial, ..)| serial).chain(self.outbox.drafts_for(handle));
        let messages = serials.filter_map(|serial| Some((serial, self.outbox.get(serial)?)));
        for (serial, astray) in
            Vec::from_iter(messages.filter(|(_, it)| it.to_home != home && !it.is_expired))
        {
            let message = Outgoing { to_home: home, ..astray };
            match message.sealed {
                Some(_) => self.seal(now, conversation, serial, message)?,
                None => self.outbox.put(&mut self.records, serial, message),
            }
        }
        Ok(())
    }

    pub(super) fn load_rumours(&mut self, keys: &[RecordKey]) -> Result<(), Error> {
        for handle in Table::Rumour.rows(keys).map(|row| row as u32) {
            self.unasked.extend(self.rumour(handle)?.is_asked.then_some(handle));
        }
        Ok(())
    }

    /// The question goes to each home that has been named.
    pub(super) fn ask_about_rumours(&mut self) -> Result<(), Error> {
        while self.link.is_attached()
            && let Some(handle) = self.unasked.pop_first()
        {
            let other_homes = self.rumour(handle)?.other_homes;
            self.with(handle, |client, conversation| {
                // Its own comes last, and so stays.
                for home in other_homes.into_iter().chain([conversation.contact.card.home]) {
                    conversation.contact.card.home = home;
                    client.introduce_ourselves(conversation, true);
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Tells them our home, and whether this is a walk-up identity.
    pub(super) fn introduce_ourselves(&mut self, conversation: &Conversation, asks: bool) {
        if conversation.contact.trust != Trust::Blocked && !conversation.contact.card.key.is_stand_in() {
            let salt = self.random.draw().tag(b"greeting", &[]);
            self.post_handshake(Kind::Receipt, conversation, None, &Handshake::Greeting { asks, salt });
        }
    }

    fn rumour(&self, handle: u32) -> Result<Rumour, Error> {
        self.records.get_or_default(Table::Rumour, handle.into())
    }

    fn put_rumour(&mut self, handle: u32, rumour: &Rumour) {
        self.records.put(Table::Rumour, handle.into(), rumour);
        self.unasked.extend(rumour.is_asked.then_some(handle));
    }
}
