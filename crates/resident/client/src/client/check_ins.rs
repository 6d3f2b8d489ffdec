//! A check-in takes the place of earlier ones that have no receipt, so that pressing the button again costs no more air.
//!
//! One that has a number is given up only once a node has saved the later one. So whatever becomes of the app or of
//! that draft, one of the two is on its way.

use harbor_bundle::Class;

use super::Client;
use crate::state::{Conversation, Outgoing, Table};
use crate::wire::Cancelled;
use crate::{Body, Error, Event, Storage};

impl Body {
    /// A call for supplies is replaced only on its sender's word, and the word that ends one only by the same,
    /// and other words only by words.
    fn replaces(&self, earlier: &Self) -> bool {
        self.check_in().zip(earlier.check_in()).is_some_and(|(new, old)| {
            let says_as_much =
                new.replaces_need >= old.replaces_need && self.has_words() >= earlier.has_words();
            if old.needs_supplies { new.replaces_need } else { says_as_much }
        })
    }
}

impl<S: Storage> Client<S> {
    /// For a new draft.
    pub(super) fn replace_drafts(&mut self, handle: u32, body: &Body) -> Result<(), Error> {
        let replaced = self.replaced_by(body, self.outbox.drafts_for(handle))?;
        self.give_up_replaced(replaced);
        Ok(())
    }

    /// For a message that is about to get its number. It tells its reader not to wait for those that it replaces.
    pub(super) fn announce_replaced(
        &self,
        conversation: &mut Conversation,
        body: &Body,
    ) -> Result<(), Error> {
        let earlier = self.outbox.all_of(conversation.handle).map(|(serial, ..)| serial);
        for (_, message) in self.replaced_by(body, earlier)? {
            let Some(number) = message.sealed.map(|sealed| sealed.number) else { continue };
            let mark = self.naming_of(&message).mark;
            conversation.sending.note_replaced(Cancelled {
                first: number,
                last: number,
                mark,
                is_replaced: true,
            });
        }
        Ok(())
    }

    /// For a message that a node has just saved.
    pub(super) fn replace_sealed(&mut self, serial: u64, handle: u32, number: u32) -> Result<(), Error> {
        let earlier = || self.outbox.among(handle, 0..=number - 1).map(|(serial, ..)| serial);
        if earlier().next().is_some()
            && let Some((_, body)) = self.unsettled_text(serial)?
        {
            let replaced = self.replaced_by(&body, earlier())?;
            self.give_up_replaced(replaced);
        }
        Ok(())
    }

    fn replaced_by(
        &self,
        body: &Body,
        earlier: impl Iterator<Item = u64>,
    ) -> Result<Vec<(u64, Outgoing)>, Error> {
        let mut replaced = Vec::new();
        if body.check_in().is_some() {
            for serial in earlier {
                let text = self.unsettled_text(serial)?.filter(|(_, old)| body.replaces(old));
                replaced.extend(text.map(|(message, _)| (serial, message)));
            }
        }
        Ok(replaced)
    }

    fn unsettled_text(&self, serial: u64) -> Result<Option<(Outgoing, Body)>, Error> {
        match self.outbox.get(serial).filter(|it| it.class == Class::Normal && !it.is_expired) {
            Some(message) => Ok(self.records.find(Table::Body, serial)?.map(|body| (message, body))),
            None => Ok(None),
        }
    }

    fn give_up_replaced(&mut self, replaced: Vec<(u64, Outgoing)>) {
        for (serial, message) in replaced {
            self.events.push(Event::Replaced { id: message.id });
            self.abandon(serial, message);
        }
    }
}
