//! A delivery's way in: find its conversation, and hand it to whatever deals with its kind.

use harbor_bundle::app::{Delivery, MAILED_DEPOSIT, ToNode};
use harbor_bundle::{Class, Instant, Kind};

use super::Client;
use crate::seal::{TAG_BYTES, pair_secret};
use crate::state::Conversation;
use crate::wire::{Extras, Form, Header, Sender};
use crate::{Card, Discard, Error, Event, FamilyEvent, Storage, Trust};

/// Why the handling of a delivery stopped.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// Unless it is a duplicate, the conversation is as it was.
    #[error(transparent)]
    Discard(#[from] Discard),
    /// The conversation is as it was.
    #[error("the text model has not come yet")]
    NoModel,
    #[error(transparent)]
    Failure(#[from] Error),
}

/// A delivery with its header parsed. Nothing in it is known to be authentic.
#[derive(Clone)]
pub struct Incoming<'a> {
    pub now: Instant,
    pub delivery: &'a Delivery,
    pub header: Header,
    pub header_bytes: &'a [u8],
    pub sealed: &'a [u8],
    /// Only of a message under an alias, which is opened before its conversation is found.
    pub plain: Option<Vec<u8>>,
}

/// What an introduction or a handshake claims of its sender.
#[derive(Clone, Copy)]
pub struct Introduced {
    pub card: Card,
    pub is_walk_up: bool,
    pub is_version_1: bool,
}

impl<'a> Incoming<'a> {
    fn parse(now: Instant, delivery: &'a Delivery) -> Result<Self, Discard> {
        let whole = &delivery.envelope.sealed[..];
        let mut sealed = whole;
        let header = Header::take(&mut sealed)?;
        if sealed.len() < TAG_BYTES || !delivery.envelope.is_within_limits() {
            return Err(Discard::Malformed);
        }
        Ok(Self {
            now,
            delivery,
            header,
            header_bytes: &whole[..whole.len() - sealed.len()],
            sealed,
            plain: None,
        })
    }

    pub fn class(&self) -> Option<Class> {
        let classes = [Class::Emergency, Class::Normal, Class::Bulk];
        classes.into_iter().find(|class| class.kind() == self.delivery.envelope.kind)
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn handle_delivery(&mut self, now: Instant, delivery: &Delivery) -> Result<(), Error> {
        let answer = match self.receive(now, delivery) {
            Ok(()) => ToNode::Taken,
            Err(Stop::Failure(error)) => return Err(error),
            Err(Stop::NoModel) => {
                self.await_model(delivery);
                return Ok(());
            }
            Err(Stop::Discard(reason)) => {
                self.stats.discard(reason);
                match reason {
                    Discard::Stale => ToNode::Stale,
                    Discard::Duplicate | Discard::Blocked => ToNode::Taken,
                    _ => ToNode::NotMine,
                }
            }
        };
        self.tell_node(answer(delivery.number));
        Ok(())
    }

    pub(super) fn receive(&mut self, now: Instant, delivery: &Delivery) -> Result<(), Stop> {
        if let Some(deposit) = delivery.envelope.sealed.strip_prefix(&MAILED_DEPOSIT) {
            return self.receive_deposit(now, deposit);
        }
        if let Some(result) = self.receive_about_calls(now, delivery) {
            return result;
        }
        if let Some(aliased) = self.open_aliased(now, delivery) {
            return self.receive_aliased(aliased);
        }
        let incoming = Incoming::parse(now, delivery)?;
        self.try_receipt_on_recalled(&incoming)?;
        let (handle, introduced) = match incoming.header.form {
            Form::Known { handle, .. }
            | Form::Range { handle, .. }
            | Form::KnownHandshake { to: handle, .. }
            | Form::Introduction { from: Sender::Known(handle), .. } => (handle, None),
            Form::Introduction { from, .. } | Form::Handshake { from, .. } => {
                let (card, is_walk_up) = match from {
                    Sender::Veiled(veil) => veil.lift(&self.identity).ok_or(Discard::Malformed)?,
                    Sender::Clear(card) => (card, false),
                    Sender::Known(_) | Sender::Aliased => return Err(Discard::Malformed.into()),
                };
                let introduced =
                    Introduced { card, is_walk_up, is_version_1: matches!(from, Sender::Clear(_)) };
                match self.recognize(card)? {
                    Some(handle) => (handle, Some(introduced)),
                    None => return self.receive_from_stranger(introduced, &incoming),
                }
            }
        };
        match self.receive_at(handle, introduced, &incoming) {
            Err(Stop::Discard(Discard::Unopened)) if introduced.is_none() => {
                self.receive_unopened(handle, &incoming)
            }
            result => result,
        }
    }

    pub(super) fn receive_at(
        &mut self,
        handle: u32,
        introduced: Option<Introduced>,
        incoming: &Incoming<'_>,
    ) -> Result<(), Stop> {
        match (incoming.class(), incoming.header.form) {
            (Some(Class::Normal), Form::Range { .. }) => self.receive_train(handle, incoming),
            _ => self.receive_from(handle, introduced, incoming),
        }
    }

    pub(super) fn receive_from(
        &mut self,
        handle: u32,
        introduced: Option<Introduced>,
        incoming: &Incoming<'_>,
    ) -> Result<(), Stop> {
        if !self.book.handles().contains(&handle) {
            return Err(Discard::Unopened.into());
        }
        let mut loan = self.book.lend(&self.records, handle)?;
        let told = |it: &Conversation| (it.contact.card.home, it.contact.is_walk_up);
        let (before, had_ratchet) = (told(&loan.conversation), loan.conversation.sending.ratchet.is_some());
        let result = self.receive_as(introduced, &mut loan.conversation, incoming);
        if told(&loan.conversation) != before {
            self.events.push(Event::Contact(loan.conversation.contact.clone()));
        }
        let owes_offer = Self::hear_after_restore(incoming.now, &mut loan.conversation);
        let has_changed = matches!(result, Ok(()) | Err(Stop::Discard(Discard::Duplicate)))
            || had_ratchet != loan.conversation.sending.ratchet.is_some();
        self.book.take_back(loan, owes_offer || has_changed);
        result
    }

    fn receive_from_stranger(&mut self, from: Introduced, incoming: &Incoming<'_>) -> Result<(), Stop> {
        let pair = pair_secret(&self.identity, &from.card.key).ok_or(Discard::Unopened)?;
        let forgotten = self.forgotten_entry(&from.card.key)?;
        let trust =
            if forgotten.as_ref().is_some_and(|it| it.is_blocked) { Trust::Blocked } else { Trust::Stranger };
        let mut conversation = self.meet(from.card, trust, pair).map_err(|_| Discard::OverLimit)?;
        conversation.inbox.is_of_this_life = forgotten.is_none();
        self.receive_first(from, conversation, incoming)
    }

    /// Nothing is kept unless the envelope opens.
    pub(super) fn receive_first(
        &mut self,
        from: Introduced,
        mut conversation: Conversation,
        incoming: &Incoming<'_>,
    ) -> Result<(), Stop> {
        let first_event = self.events.staged.len();
        let outcome = self.receive_as(Some(from), &mut conversation, incoming);
        if !matches!(outcome, Ok(()) | Err(Stop::Discard(Discard::Blocked))) {
            return outcome;
        }
        let contact = conversation.contact.clone();
        let forgot = FamilyEvent::Forgot { contact: contact.card.key };
        let forgot = (!conversation.inbox.is_of_this_life).then_some(Event::Family(forgot));
        self.events
            .staged
            .splice(first_event..first_event, [Event::Contact(contact)].into_iter().chain(forgot));
        self.book.add(conversation);
        outcome
    }

    /// What the envelope says of its sender holds only if it opens.
    fn receive_as(
        &mut self,
        introduced: Option<Introduced>,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
    ) -> Result<(), Stop> {
        let (home, was_heard) = (conversation.contact.card.home, conversation.their_handle.is_some());
        conversation.contact.card.home = introduced.map_or(home, |from| from.card.home);
        self.receive_in(conversation, incoming).inspect_err(|_| conversation.contact.card.home = home)?;
        let is_first = !was_heard && conversation.their_handle.is_some();
        match introduced {
            Some(from) => {
                conversation.may_get_version_1 |= from.is_version_1;
                self.take_their_word(incoming.now, conversation, from.is_walk_up)?;
                // No answer of ours will have a veil, and the card that they have may lack the mark.
                if is_first && self.identity.is_walk_up {
                    self.introduce_ourselves(conversation, false);
                }
            }
            None if is_first => self.doubt_rumour(conversation.handle)?,
            None => {}
        }
        Ok(())
    }

    fn receive_in(&mut self, conversation: &mut Conversation, incoming: &Incoming<'_>) -> Result<(), Stop> {
        let is_receipt = matches!(incoming.delivery.envelope.kind, Kind::Receipt | Kind::UrgentReceipt);
        match (incoming.class(), incoming.header.form) {
            (Some(class), Form::Known { number, .. } | Form::Introduction { number, .. }) => {
                self.receive_message(conversation, incoming, class, number)
            }
            (_, Form::Known { number, .. }) if is_receipt => {
                self.receive_receipt(conversation, incoming, 1, number)
            }
            (_, Form::Range { first, last, .. }) if is_receipt => {
                self.receive_receipt(conversation, incoming, first, last)
            }
            (_, Form::Handshake { handle, .. } | Form::KnownHandshake { handle, .. }) if is_receipt => {
                self.receive_handshake(conversation, incoming, handle)
            }
            _ => Err(Discard::Malformed.into()),
        }
    }

    /// Acts on all that a new, authentic message or receipt says besides its main business.
    pub(super) fn take_news(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        extras: &Extras,
    ) -> Result<(), Error> {
        let introduced = match incoming.header.form {
            Form::Introduction { handle, .. } => Some(handle),
            _ => None,
        };
        conversation.they_know_our_handle = introduced.is_none();
        if let Some(at) = extras.at {
            conversation.seen_at = Some(at).filter(|&at| at != conversation.contact.card.home);
        }
        if let Some(run) = extras.receipt {
            self.settle(incoming.now, conversation, run)?;
        }
        if introduced.or(extras.handle).is_some_and(|handle| Self::learn_handle(conversation, handle)) {
            self.make_up_for_their_restore(incoming.now, conversation)?;
        }
        Ok(())
    }

    /// True if it has changed, which means that they lost the conversation.
    pub(super) fn learn_handle(conversation: &mut Conversation, handle: u32) -> bool {
        let has_changed = conversation.their_handle.replace(handle).is_some_and(|old| old != handle);
        // The word of it may be a late one, from a life that they have forgotten.
        conversation.sending.doubts_handle |= has_changed;
        has_changed
    }
}
