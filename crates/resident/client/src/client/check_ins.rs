//! A check-in takes the place of earlier ones that have no receipt, so that pressing the button again costs no more air.
//!
//! One that has a number is given up only once a node has saved the later one. So whatever becomes of the app or of
//! that draft, one of the two is on its way. A draft is given up at once, and gets its number when a later message does.
//! So every replaced check-in has a place, in which it goes after all if the later one is cancelled.

use harbor_bundle::{BundleId, Class, Instant};

use super::Client;
use crate::state::{Conversation, Outgoing, Sealed, Sealing, Table};
use crate::wire::Cancelled;
use crate::{Body, Error, Event, MessageId, Repeat, Storage};

impl Body {
    /// A call for supplies is replaced only on its sender's word, and the word that ends one only by the same,
    /// and other words only by words. A repeat is no news, and replaces nothing.
    fn replaces(&self, earlier: &Self) -> bool {
        let new = self.check_in().filter(|_| self.find::<Repeat>().is_none());
        new.zip(earlier.check_in()).is_some_and(|(new, old)| {
            let says_as_much =
                new.replaces_need >= old.replaces_need && self.has_words() >= earlier.has_words();
            if old.needs_supplies { new.replaces_need } else { says_as_much }
        })
    }
}

impl<S: Storage> Client<S> {
    /// For a new draft.
    pub(super) fn replace_drafts(&mut self, message: &Outgoing, body: &Body) -> Result<(), Error> {
        let replaced = self.replaced_by(body, self.outbox.drafts_for(message.handle))?;
        self.give_up_replaced(message.id, replaced);
        Ok(())
    }

    /// Cancels a check-in, and brings back each that it replaced. Their words are not kept here, as the resident may
    /// erase those, so `body_of` gives them if she has not.
    pub fn cancel_check_in(
        &mut self,
        now: Instant,
        id: MessageId,
        body_of: impl Fn(MessageId) -> Option<Body>,
    ) -> Result<(), Error> {
        let Some((_, later)) = self.outbox.find_unexpired(now, id) else { return Ok(()) };
        self.cancel(now, id)?;
        let numbered = self.outbox.all_of(later.handle).map(|(serial, message, _)| (serial, message));
        for (serial, message) in Vec::from_iter(numbered.chain(self.outbox.unnumbered(later.handle))) {
            if message.is_expired
                && now < message.expiry
                && self.records.find(Table::ReplacedBy, serial)? == Some(id)
                && let Some(body) = body_of(message.id)
            {
                self.revive(
                    now,
                    serial,
                    Outgoing { is_accepted: false, is_expired: false, ..message },
                    &body,
                )?;
            }
        }
        self.with(later.handle, Self::announce_standing)
    }

    /// No message that is on its way is called replaced any more, unless a later one will replace it once that is saved.
    fn announce_standing(&mut self, conversation: &mut Conversation) -> Result<(), Error> {
        let handle = conversation.handle;
        for (serial, message, Sealed { number, .. }) in
            self.outbox.all_of(handle).filter(|it| !it.1.is_expired)
        {
            conversation.sending.note_standing(number, self.records.mark_sent(handle, number - 1)?);
            if !message.is_accepted
                && let Some((_, body)) = self.unsettled_text(serial)?
            {
                self.announce_replaced(conversation, number, &body)?;
            }
        }
        Ok(())
    }

    /// Nodes have let go of its envelope, so it needs another.
    fn revive(&mut self, now: Instant, serial: u64, message: Outgoing, body: &Body) -> Result<(), Error> {
        self.events.push(Event::Revived { id: message.id });
        self.records.remove(Table::ReplacedBy, serial);
        self.records.put(Table::Body, serial, body);
        self.outbox.put(&mut self.records, serial, message);
        self.looks.at_new_message(serial, &message);
        if message.sealed.is_none() {
            return self.resubmit(now, serial, &message);
        }
        self.with(message.handle, |client, conversation| client.seal(now, conversation, serial, message))
    }

    /// For a message that is about to get its number. Replaced drafts take theirs first, and so does one that was
    /// brought back after this message had asked for admission.
    pub(super) fn number_earlier_check_ins(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        later: u64,
    ) -> Result<(), Error> {
        let earlier = self.outbox.unnumbered(conversation.handle).take_while(|&(serial, _)| serial < later);
        for (serial, message) in Vec::from_iter(earlier) {
            match (message.is_expired, now < message.expiry) {
                (true, true) => self.hold_place(conversation, serial, message)?,
                (true, false) => self.outbox.remove(&mut self.records, serial),
                (false, true)
                    if self.unsettled_text(serial)?.is_some_and(|(_, it)| it.check_in().is_some()) =>
                {
                    self.seal(now, conversation, serial, message)?
                }
                (false, _) => {}
            }
        }
        Ok(())
    }

    fn hold_place(
        &mut self,
        conversation: &mut Conversation,
        serial: u64,
        message: Outgoing,
    ) -> Result<(), Error> {
        let (number, pos) = self.take_number(conversation, &message)?;
        // It has no envelope, so this names none.
        let bundle = BundleId(self.random.draw().tag(b"unsent", &[]));
        let sealed =
            Sealed { pos, number, bundle, ratchet: None, sealing: Sealing::Again, former_prints: None };
        let message = Outgoing { sealed: Some(sealed), ..message };
        self.outbox.put(&mut self.records, serial, message);
        self.note_replaced(conversation, &message);
        Ok(())
    }

    /// For a message that no node has saved yet. It tells its reader not to wait for those that it replaces.
    pub(super) fn announce_replaced(
        &self,
        conversation: &mut Conversation,
        number: u32,
        body: &Body,
    ) -> Result<(), Error> {
        let earlier = self.outbox.among(conversation.handle, 0..=number - 1).map(|(serial, ..)| serial);
        self.replaced_by(body, earlier)?.iter().for_each(|(_, it)| self.note_replaced(conversation, it));
        Ok(())
    }

    fn note_replaced(&self, Conversation { sending, .. }: &mut Conversation, message: &Outgoing) {
        if let Some(Sealed { number, .. }) = message.sealed {
            let mark = self.naming_of(message).mark;
            sending.note_replaced(Cancelled { first: number, last: number, mark, is_replaced: true });
        }
    }

    /// For a message that a node has just saved.
    pub(super) fn replace_sealed(&mut self, serial: u64, handle: u32, number: u32) -> Result<(), Error> {
        let earlier = || self.outbox.among(handle, 0..=number - 1).map(|(serial, ..)| serial);
        if earlier().next().is_some()
            && let Some((message, body)) = self.unsettled_text(serial)?
        {
            let replaced = self.replaced_by(&body, earlier())?;
            self.give_up_replaced(message.id, replaced);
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

    fn give_up_replaced(&mut self, by: MessageId, replaced: Vec<(u64, Outgoing)>) {
        for (serial, message) in replaced {
            self.records.put(Table::ReplacedBy, serial, &by);
            self.events.push(Event::Replaced { id: message.id });
            match message.sealed {
                Some(_) => self.abandon(serial, message),
                None => self.outbox.put(&mut self.records, serial, Outgoing { is_expired: true, ..message }),
            }
        }
    }
}
