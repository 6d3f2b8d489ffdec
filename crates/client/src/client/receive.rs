//! A delivery's way in: find its conversation, open it, and show it once, in its place.

use harbor_bundle::app::{Delivery, ToNode};
use harbor_bundle::{Class, Instant, Kind};

use super::Client;
use crate::seal::{Binding, Key, Print, Step, TAG_BYTES, pair_secret};
use crate::state::{Arrival, Conversation, Series};
use crate::wire::{Extras, Form, GapExpiry, Header};
use crate::{Body, Card, Discard, Error, Event, Storage, Trust};

/// Why the handling of a delivery stopped.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// Unless it is a duplicate, the conversation is as it was.
    #[error(transparent)]
    Discard(#[from] Discard),
    #[error(transparent)]
    Failure(#[from] Error),
}

/// A delivery with its header parsed. Nothing in it is known to be authentic.
pub struct Incoming<'a> {
    pub now: Instant,
    pub delivery: &'a Delivery,
    pub header: Header,
    header_bytes: &'a [u8],
    sealed: &'a [u8],
}

/// An authentic message, and the key that it opened with.
struct Opened {
    plain: Vec<u8>,
    series: u64,
    ratchet: Option<(usize, Step)>,
}

impl<'a> Incoming<'a> {
    fn parse(now: Instant, delivery: &'a Delivery) -> Result<Self, Discard> {
        let whole = &delivery.envelope.sealed[..];
        let mut sealed = whole;
        let header = Header::take(&mut sealed)?;
        if sealed.len() < TAG_BYTES || !delivery.envelope.is_within_limits() {
            return Err(Discard::Malformed);
        }
        Ok(Self { now, delivery, header, header_bytes: &whole[..whole.len() - sealed.len()], sealed })
    }

    fn class(&self) -> Option<Class> {
        let classes = [Class::Emergency, Class::Normal, Class::Bulk];
        classes.into_iter().find(|class| class.kind() == self.delivery.envelope.kind)
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn handle_delivery(&mut self, now: Instant, delivery: &Delivery) -> Result<(), Error> {
        let is_receipt = matches!(delivery.envelope.kind, Kind::Receipt | Kind::UrgentReceipt);
        let answer = match self.receive(now, delivery) {
            Ok(()) => ToNode::Taken,
            Err(Stop::Failure(error)) => return Err(error),
            Err(Stop::Discard(reason)) => {
                self.stats.discard(reason);
                match reason {
                    Discard::Duplicate if is_receipt => ToNode::Stale,
                    Discard::Duplicate | Discard::Blocked => ToNode::Taken,
                    _ => ToNode::NotMine,
                }
            }
        };
        self.tell_node(answer(delivery.number));
        Ok(())
    }

    fn receive(&mut self, now: Instant, delivery: &Delivery) -> Result<(), Stop> {
        let incoming = Incoming::parse(now, delivery)?;
        let handle = match incoming.header.form {
            Form::Known { handle, .. } | Form::Range { handle, .. } => handle,
            Form::Introduction { from, .. } | Form::Handshake { from, .. } => {
                match self.book.handle_of(&from.key) {
                    Some(handle) => handle,
                    None => return self.receive_from_stranger(from, &incoming),
                }
            }
        };
        if !self.book.handles().contains(&handle) {
            return Err(Discard::Unopened.into());
        }
        let mut loan = self.book.lend(&self.records, handle)?;
        let result = self.receive_in(&mut loan.conversation, &incoming);
        let owes_offer = Self::hear_after_restore(now, &mut loan.conversation);
        self.book
            .take_back(loan, owes_offer || matches!(result, Ok(()) | Err(Stop::Discard(Discard::Duplicate))));
        result
    }

    /// Nothing is kept unless the envelope opens.
    fn receive_from_stranger(&mut self, from: Card, incoming: &Incoming<'_>) -> Result<(), Stop> {
        let pair = pair_secret(&self.identity, &from.key).ok_or(Discard::Malformed)?;
        let mut conversation = self.meet(from, Trust::Stranger, pair).map_err(|_| Discard::OverLimit)?;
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
            (_, Form::Handshake { handle, .. }) if is_receipt => {
                self.receive_handshake(conversation, incoming, handle)
            }
            _ => Err(Discard::Malformed.into()),
        }
    }

    pub(super) fn try_key(
        &mut self,
        key: &Key,
        incoming: &Incoming<'_>,
        series: u64,
        digest: Print,
    ) -> Option<Vec<u8>> {
        let envelope = &incoming.delivery.envelope;
        let (to, kind, lifetime) = (envelope.to, envelope.kind, envelope.lifetime);
        self.stats.decryptions += 1;
        key.open(
            &Binding { to, kind, lifetime, header: incoming.header_bytes, series, digest },
            incoming.sealed,
        )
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
        let extras = Extras::take(incoming.header.extras, &mut packed)?;
        let extras_bytes = opened.plain.len() - packed.len();
        let body = Body { class, packed: Some(bytes::Bytes::from(opened.plain).slice(extras_bytes..)) };
        if conversation.contact.trust == Trust::Blocked {
            return Err(Discard::Blocked.into());
        }
        let index = match conversation.inbox.index_of(opened.series) {
            Some(index) => index,
            None if Series::default().has_room_for(number) => self.begin_series(conversation, opened.series),
            None => return Err(Discard::OverLimit.into()),
        };

        let (inbox, print) = (&mut conversation.inbox, Print::of(incoming.sealed));
        let from = conversation.contact.card.key;
        let replaces = match incoming.header.form {
            Form::Introduction { replaces, .. } => replaces,
            _ => None,
        };
        // Only a restore makes two envelopes of one message, and either of them may come first.
        let is_superseded = index + 1 < inbox.series.len();
        let is_copy = replaces.or(is_superseded.then_some(print)).is_some_and(|print| inbox.remembers(print));
        let arrival = if inbox.series[index].has(number) {
            // A sender that went back in time unawares has used this number twice.
            inbox.remember(print);
            self.events.push(Event::Restored { contact: from });
            Arrival { gap: 0..0, pos: (!is_copy).then(|| inbox.next_pos()) }
        } else if inbox.series[index].has_room_for(number) {
            // A restored app begins every conversation in a fresh series, which is no news to a new contact.
            if inbox.series[index].is_empty() && (!inbox.is_blank() || replaces.is_some()) {
                self.events.push(Event::Restored { contact: from });
            }
            let Delivery { age, envelope, .. } = incoming.delivery;
            let missing_at = GapExpiry::resolve(extras.gap_expiry, incoming.now, *age, envelope.lifetime);
            let arrival = inbox.insert(index, number, print, missing_at, is_copy);
            let series = &mut inbox.series[index];
            let used = opened.ratchet.map(|(used, step)| {
                series.ratchets[used].advance(step);
                used
            });
            series.prune_ratchets(number, used);
            arrival
        } else {
            return Err(Discard::OverLimit.into());
        };
        replaces.into_iter().for_each(|original| inbox.remember(original));

        self.events.staged.extend(arrival.gap.map(|pos| Event::Pending { from, pos }));
        self.events.staged.extend(arrival.pos.map(|pos| match is_copy {
            true => Event::Vacant { from, pos },
            false => Event::Shown { from, pos, body, age: incoming.delivery.age },
        }));
        self.owe_receipt(conversation, incoming, index, number);
        Ok(self.take_news(conversation, incoming, &extras)?)
    }

    /// The first key that is tried fits, except just after a handshake or a restore.
    fn open_message(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        number: u32,
    ) -> Result<Opened, Discard> {
        let (inbox, print) = (&conversation.inbox, Print::of(incoming.sealed));
        let named = match incoming.header.form {
            Form::Introduction { series, .. } => Some(series),
            _ => None,
        };
        let unknown =
            named.filter(|&id| inbox.index_of(id).is_none() && inbox.can_begin(id)).map(Series::new);
        let known = inbox.series.iter().rev().filter(|series| named.is_none_or(|id| id == series.id));
        let mut duplicate_in = None;
        for series in known.chain(&unknown) {
            // The key of a message that has arrived is gone, so a duplicate is known by its print.
            if series.has(number) && (inbox.remembers(print) || !inbox.remembers_all()) {
                duplicate_in = duplicate_in.or(inbox.index_of(series.id));
                continue;
            }
            for (index, ratchet) in series.ratchets.iter().enumerate().rev() {
                if let Some(step) = ratchet.step(number)
                    && let Some(plain) = self.try_key(&step.key, incoming, series.id, Print::default())
                {
                    return Ok(Opened { plain, series: series.id, ratchet: Some((index, step)) });
                }
            }
            let key = conversation.their_lasting_key();
            if let Some(plain) = self.try_key(&key, incoming, series.id, Print::default()) {
                return Ok(Opened { plain, series: series.id, ratchet: None });
            }
        }
        let index = duplicate_in.ok_or(Discard::Unopened)?;
        if conversation.contact.trust != Trust::Blocked {
            self.owe_receipt(conversation, incoming, index, number);
        }
        Err(Discard::Duplicate)
    }

    /// Returns the new series' index.
    pub(super) fn begin_series(&mut self, conversation: &mut Conversation, id: u64) -> usize {
        let from = conversation.contact.card.key;
        let (index, dropped) = conversation.inbox.begin(id);
        if let Some(mut dropped) = dropped {
            let lost = dropped.give_up(Instant::from_micros(u64::MAX));
            self.events.staged.extend(lost.map(|pos| Event::Missing { from, pos }));
        }
        index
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
