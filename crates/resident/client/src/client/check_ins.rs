//! A check-in takes the place of earlier ones that have no receipt, so that pressing the button again costs no more air.
//!
//! One that has a number is given up only once a node has saved the later one. So whatever becomes of the app or of
//! that draft, one of the two is on its way. If the later one is cancelled, the earlier can go again in its own place.

use harbor_bundle::{Class, Instant};
use serde::{Deserialize, Serialize};

use super::Client;
use crate::state::{Conversation, Outgoing, Table};
use crate::wire::Cancelled;
use crate::{Body, Error, Event, MessageId, Storage};

/// Of those that one check-in has replaced, at first hand or not, so many can be brought back.
const MOST_REVIVABLE: usize = 64;

/// It has no words, as the resident may erase those.
#[derive(Serialize, Deserialize)]
struct Replaced {
    serial: u64,
    message: Outgoing,
    /// The serial of the one that replaced it.
    by: u64,
}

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
    pub(super) fn replace_drafts(&mut self, serial: u64, handle: u32, body: &Body) -> Result<(), Error> {
        let replaced = self.replaced_by(body, self.outbox.drafts_for(handle))?;
        self.give_up_replaced(serial, replaced)
    }

    /// Cancels a check-in, and brings back each that it replaced and whose body `body_of` still has. That is also told
    /// whether the message will keep its place, which a draft can't once a later one has a number.
    pub fn cancel_check_in(
        &mut self,
        now: Instant,
        id: MessageId,
        body_of: impl Fn(MessageId, bool) -> Option<Body>,
    ) -> Result<(), Error> {
        let Some((later, _)) = self.outbox.unexpired(now).into_iter().find(|(_, it)| it.id == id) else {
            return Ok(());
        };
        let all: Vec<Replaced> = self.records.get_or_default(Table::Replaced, later)?;
        self.cancel(now, id)?;
        for chain in all.split_inclusive(|it| it.by == later) {
            let [earlier @ .., Replaced { serial, message, .. }] = chain else { continue };
            let is_overtaken = self.outbox.all_of(message.handle).any(|(other, ..)| other > *serial);
            let has_place = message.sealed.is_some();
            // It had set out, and has been confirmed since.
            let is_settled = has_place && self.outbox.get(*serial).is_none();
            let body = body_of(message.id, has_place || !is_overtaken);
            let Some(body) = body.filter(|_| !is_settled && now < message.expiry) else { continue };
            self.records.put(Table::Replaced, *serial, &earlier);
            self.revive(now, *serial, Outgoing { is_accepted: false, ..*message }, &body)?;
        }
        Ok(())
    }

    /// Nodes have let go of its envelope, so it needs another.
    fn revive(&mut self, now: Instant, serial: u64, message: Outgoing, body: &Body) -> Result<(), Error> {
        self.events.push(Event::Revived { id: message.id });
        self.records.put(Table::Body, serial, body);
        self.outbox.put(&mut self.records, serial, message);
        self.looks.at_new_message(serial, &message);
        if message.sealed.is_none() {
            return self.resubmit(now, serial, &message);
        }
        self.with(message.handle, |client, conversation| client.seal(now, conversation, serial, message))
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
            self.give_up_replaced(serial, replaced)?;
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

    /// Each is noted after those that it had itself replaced.
    fn give_up_replaced(&mut self, by: u64, replaced: Vec<(u64, Outgoing)>) -> Result<(), Error> {
        for (serial, message) in replaced {
            let mut all: Vec<Replaced> = self.records.get_or_default(Table::Replaced, by)?;
            all.extend(self.records.get_or_default::<Vec<_>>(Table::Replaced, serial)?);
            all.push(Replaced { serial, message, by });
            self.records.put(Table::Replaced, by, &&all[all.len().saturating_sub(MOST_REVIVABLE)..]);
            self.events.push(Event::Replaced { id: message.id });
            self.abandon(serial, message);
        }
        Ok(())
    }
}
