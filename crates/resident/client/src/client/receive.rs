//! A delivery's way in: find its conversation, open it, and show it once, in its place.

use harbor_bundle::app::{Delivery, MAILED_DEPOSIT, ToNode};
use harbor_bundle::{Class, Instant, Kind};

use super::Client;
use super::salt::prints_of_draft;
use crate::seal::{Print, TAG_BYTES, pair_secret};
use crate::state::{Arrival, Conversation, Series};
use crate::wire::{Extras, Form, Header, Place, Sender, Written};
use crate::{Body, Card, Discard, Error, Event, Storage, Trust};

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
    card: Card,
    is_walk_up: bool,
    is_version_1: bool,
}

impl Introduced {
    /// True if the contact has changed.
    fn note_in(self, conversation: &mut Conversation) -> bool {
        conversation.may_get_version_1 |= self.is_version_1;
        self.is_walk_up && !std::mem::replace(&mut conversation.contact.is_walk_up, true)
    }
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
            return self.receive_deposit(deposit);
        }
        if let Some(result) = self.receive_about_calls(now, delivery) {
            return result;
        }
        if let Some(aliased) = self.open_aliased(now, delivery) {
            return self.receive_aliased(aliased);
        }
        let incoming = Incoming::parse(now, delivery)?;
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
        let result = match (incoming.class(), incoming.header.form) {
            (Some(Class::Normal), Form::Range { .. }) => self.receive_train(handle, &incoming),
            _ => self.receive_from(handle, introduced, &incoming),
        };
        match result {
            Err(Stop::Discard(Discard::Unopened)) if introduced.is_none() => {
                self.receive_unopened(handle, &incoming)
            }
            result => result,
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
        let result = self.receive_in(&mut loan.conversation, incoming);
        if result.is_ok() && introduced.is_some_and(|from| from.note_in(&mut loan.conversation)) {
            self.events.push(Event::Contact(loan.conversation.contact.clone()));
        }
        let owes_offer = Self::hear_after_restore(incoming.now, &mut loan.conversation);
        let has_changed = matches!(result, Ok(()) | Err(Stop::Discard(Discard::Duplicate)));
        self.book.take_back(loan, owes_offer || has_changed);
        result
    }

    fn receive_from_stranger(&mut self, from: Introduced, incoming: &Incoming<'_>) -> Result<(), Stop> {
        let pair = pair_secret(&self.identity, &from.card.key).ok_or(Discard::Unopened)?;
        let mut conversation = self.meet(from.card, Trust::Stranger, pair).map_err(|_| Discard::OverLimit)?;
        from.note_in(&mut conversation);
        self.receive_first(conversation, incoming)
    }

    /// Nothing is kept unless the envelope opens.
    pub(super) fn receive_first(
        &mut self,
        mut conversation: Conversation,
        incoming: &Incoming<'_>,
    ) -> Result<(), Stop> {
        let first_event = self.events.staged.len();
        self.receive_in(&mut conversation, incoming)?;
        self.events.staged.insert(first_event, Event::Contact(conversation.contact.clone()));
        self.book.add(conversation);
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

    fn receive_message(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        class: Class,
        number: u32,
    ) -> Result<(), Stop> {
        let opened = self.open_message(conversation, incoming, number)?;
        let mut packed = &opened.plain[..];
        let written = opened.expected.is_dated.then(|| Written::take(&mut packed)).transpose()?;
        let extras = Extras::take(incoming.header.extras, &mut packed)?;
        let date = written.unwrap_or(Written::Unknown);
        let age = date.age(self.true_time(incoming.now), incoming.delivery.age);
        let replaces = match incoming.header.form {
            Form::Introduction { replaces, .. } => replaces,
            _ => None,
        };
        let places = replaces.and(extras.salt).map_or(Ok(Vec::new()), |_| Place::take_all(&mut packed))?;
        let extras_bytes = opened.plain.len() - packed.len();
        let body = Body { class, packed: Some(bytes::Bytes::from(opened.plain).slice(extras_bytes..)) };
        let place = Place { series: opened.expected.series, number, print: Print::of(incoming.sealed) };
        self.check_blocks(conversation, place, &places)?;
        if harbor_text::awaits_model(body.packed()) {
            return Err(Stop::NoModel);
        }
        let index = match conversation.inbox.index_of(opened.expected.series) {
            None if Series::default().has_room_for(number) => {
                self.find_or_begin_series(incoming.now, conversation, opened.expected.series)?
            }
            index => index,
        };
        let index = index.ok_or(Discard::OverLimit)?;

        let (seal, print) = (conversation.seal_of(incoming.delivery.envelope.id()), place.print);
        let from = conversation.contact.card.key;
        // Only a restore makes two envelopes of one message, and either of them may come first.
        let is_superseded = index + 1 < conversation.inbox.series.len();
        let mut is_copy = match replaces.or(is_superseded.then_some(print)) {
            Some(original) => self.has_come(conversation, original)?,
            None => false,
        };
        let draft = extras.salt.and_then(|salt| prints_of_draft(salt, body.packed()));
        if let Some([first, second]) = draft {
            is_copy |= self.has_come(conversation, first)? && self.has_come(conversation, second)?;
        }
        // Two lives that send a fresh draft give it the same number, though only one knows that it has waited.
        let branch = incoming.header.branch;
        let fresh_draft = branch.map(|branch| (branch.of_draft(), body.packed().len() as u32));
        let stands = places.iter().map(|place| (place.series, place.number));
        let stands = Vec::from_iter(stands.chain([(opened.expected.series, number)]));
        for (&stand, draft) in stands.iter().zip(fresh_draft.into_iter().cycle()) {
            is_copy |= self.has_draft_come(conversation.handle, stand, draft)?;
        }
        let inbox = &mut conversation.inbox;
        if is_copy && is_superseded && number > inbox.series[index].next() {
            // What came before it was sealed again too. A gap for that would stay, and be called missing.
            // One may still open, for a message of a forgotten life, and this one must not stand in it.
            self.fill_places(conversation, &[Place { series: opened.expected.series, number, print }])?;
            return Err(Discard::Duplicate.into());
        }
        if is_superseded && inbox.series[index].has(number) && inbox.prints.has(print) {
            // Its replacement has taken its place.
            inbox.remember_seal(seal);
            self.spend_key(conversation, (index, number), opened.key.ratchet(), branch)?;
            return Err(Discard::Duplicate.into());
        }
        let expiry = self.expiry_of_gap(incoming, extras.gap_expiry, written);
        let (begins_series, old_end) = (inbox.series[index].is_empty(), inbox.end_pos());
        let is_reused = inbox.series[index].has(number);
        let arrival = if is_reused {
            // A sender that went back in time unawares has used this number twice.
            inbox.prints.remember(print);
            self.events.push(Event::Restored { contact: from });
            Arrival { gap: 0..0, pos: (!is_copy).then(|| inbox.next_pos()) }
        } else if inbox.series[index].has_room_for(number) {
            // A restored app begins every conversation in a fresh series, which is no news to a new contact.
            if begins_series && (!inbox.is_blank() || replaces.is_some()) {
                self.events.push(Event::Restored { contact: from });
            }
            let has_place = is_copy || places.iter().any(|place| inbox.awaits(place));
            inbox.insert(index, number, print, Some(expiry), has_place)
        } else {
            return Err(Discard::OverLimit.into());
        };
        replaces
            .into_iter()
            .chain(draft.into_iter().flatten())
            .for_each(|alike| inbox.prints.remember(alike));
        inbox.remember_seal(seal);
        self.file_prints(conversation)?;
        self.spend_key(conversation, (index, number), opened.key.ratchet(), branch)?;
        for (&stand, draft) in stands.iter().zip(fresh_draft.into_iter().cycle()) {
            self.note_draft(conversation, stand, draft)?;
        }

        let new_positions = old_end..conversation.inbox.end_pos();
        let seam = self.seam_at(incoming, date, (opened.expected.series, number), old_end);
        let may_be_late = (is_superseded || is_reused) && !new_positions.is_empty();
        let seam_below = if may_be_late { self.seam_below(conversation, &seam)? } else { None };
        if replaces.is_none() && !new_positions.is_empty() && seam_below.is_none() {
            self.note_seam(conversation, seam, is_reused)?;
        }
        let opens_old_gap = is_superseded && !arrival.gap.is_empty();
        let may_supersede = begins_series || opens_old_gap;
        if !arrival.gap.is_empty() {
            let first = number - (arrival.gap.end - arrival.gap.start) as u32;
            self.events.push(Event::Pending { from, positions: arrival.gap.clone() });
            // Who introduces themselves has had no receipt, and nor has one whom we first met after the restore.
            let is_new = matches!(incoming.header.form, Form::Introduction { .. })
                || conversation.sending.series == self.first_series;
            if self.first_series != 0 && is_new {
                self.events.push(Event::Awaited { from, positions: arrival.gap });
            }
            self.tell_of_discarded_among(conversation, opened.expected.series, first..number)?;
        }
        self.events.staged.extend(seam_below.map(|before| Event::Earlier {
            from,
            positions: new_positions,
            before,
        }));
        let earlier = self.fill_places(conversation, &places)?;
        let mut positions = earlier.into_iter().chain(arrival.pos);
        let shown = (!is_copy).then(|| positions.next()).flatten();
        let closed =
            positions.chain(if opens_old_gap { self.fill_places_ahead(conversation)? } else { Vec::new() });
        if may_supersede {
            self.tell_of_superseded_gaps(conversation);
        }
        if let Some(pos) = shown {
            self.events.push(Event::Shown { from, pos, body, age });
            if self.may_be_from_block(incoming, conversation.handle, place, date)? {
                self.events.push(Event::MayBeFromBlock { from, pos });
            }
        }
        if conversation.inbox.has_open_gaps() {
            self.looks.at_gaps(conversation.handle);
        }
        self.events.staged.extend(closed.map(|pos| Event::Vacant { from, pos }));
        if replaces.is_some() || begins_series && opened.expected.series != 0 {
            self.forget_locked(conversation);
        }
        self.owe_receipt(conversation, incoming, index, number, age);
        Ok(self.take_news(conversation, incoming, &extras)?)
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
            self.settle(incoming.now, conversation, run);
        }
        if introduced.or(extras.handle).is_some_and(|handle| Self::learn_handle(conversation, handle)) {
            self.restart_series(incoming.now, conversation)?;
        }
        Ok(())
    }

    /// True if it has changed, which means that they lost the conversation.
    pub(super) fn learn_handle(conversation: &mut Conversation, handle: u32) -> bool {
        conversation.their_handle.replace(handle).is_some_and(|old| old != handle)
    }
}
