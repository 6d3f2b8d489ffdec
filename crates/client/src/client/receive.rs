//! A delivery's way in: find its conversation, open it, and show it once, in its place.

use std::time::Duration;

use harbor_bundle::app::{Delivery, ToNode};
use harbor_bundle::{Class, Instant, Kind, Lifetime};

use super::Client;
use crate::seal::{Binding, Key, Print, Step, TAG_BYTES, pair_secret};
use crate::state::{Arrival, Conversation, Series};
use crate::wire::{Extras, Form, GapExpiry, Header, Sender, Written};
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

/// What a tag covers that the envelope doesn't say.
#[derive(Clone, Copy, Default)]
pub struct Expected {
    pub series: u64,
    pub digest: Print,
    pub is_dated: bool,
}

/// An authentic message, and the key that it opened with.
struct Opened {
    plain: Vec<u8>,
    expected: Expected,
    ratchet: Option<(usize, Step)>,
}

/// What an introduction or a handshake claims of its sender.
#[derive(Clone, Copy)]
struct Introduced {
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
        Ok(Self { now, delivery, header, header_bytes: &whole[..whole.len() - sealed.len()], sealed })
    }

    fn class(&self) -> Option<Class> {
        let classes = [Class::Emergency, Class::Normal, Class::Bulk];
        classes.into_iter().find(|class| class.kind() == self.delivery.envelope.kind)
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn handle_delivery(&mut self, now: Instant, delivery: &Delivery) -> Result<(), Error> {
        let answer = match self.receive(now, delivery) {
            Ok(()) => ToNode::Taken,
            Err(Stop::Failure(error)) => return Err(error),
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

    fn receive(&mut self, now: Instant, delivery: &Delivery) -> Result<(), Stop> {
        let incoming = Incoming::parse(now, delivery)?;
        let (handle, introduced) = match incoming.header.form {
            Form::Known { handle, .. }
            | Form::Range { handle, .. }
            | Form::KnownHandshake { to: handle, .. } => (handle, None),
            Form::Introduction { from, .. } | Form::Handshake { from, .. } => {
                let (card, is_walk_up) = match from {
                    Sender::Veiled(veil) => veil.lift(&self.identity).ok_or(Discard::Malformed)?,
                    Sender::Clear(card) => (card, false),
                };
                let introduced =
                    Introduced { card, is_walk_up, is_version_1: matches!(from, Sender::Clear(_)) };
                match self.book.handle_of(&card.key) {
                    Some(handle) => (handle, Some(introduced)),
                    None => return self.receive_from_stranger(introduced, &incoming),
                }
            }
        };
        if !self.book.handles().contains(&handle) {
            return Err(Discard::Unopened.into());
        }
        let mut loan = self.book.lend(&self.records, handle)?;
        let result = self.receive_in(&mut loan.conversation, &incoming);
        if result.is_ok() && introduced.is_some_and(|from| from.note_in(&mut loan.conversation)) {
            self.events.push(Event::Contact(loan.conversation.contact.clone()));
        }
        let owes_offer = Self::hear_after_restore(now, &mut loan.conversation);
        self.book
            .take_back(loan, owes_offer || matches!(result, Ok(()) | Err(Stop::Discard(Discard::Duplicate))));
        result
    }

    /// Nothing is kept unless the envelope opens.
    fn receive_from_stranger(&mut self, from: Introduced, incoming: &Incoming<'_>) -> Result<(), Stop> {
        let pair = pair_secret(&self.identity, &from.card.key).ok_or(Discard::Unopened)?;
        let mut conversation = self.meet(from.card, Trust::Stranger, pair).map_err(|_| Discard::OverLimit)?;
        from.note_in(&mut conversation);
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

    pub(super) fn try_key(
        &mut self,
        key: &Key,
        incoming: &Incoming<'_>,
        expected: Expected,
    ) -> Option<Vec<u8>> {
        let Expected { series, digest, is_dated } = expected;
        let envelope = &incoming.delivery.envelope;
        let (to, kind, lifetime) = (envelope.to, envelope.kind, envelope.lifetime);
        self.stats.decryptions += 1;
        key.open(
            &Binding { to, kind, lifetime, header: incoming.header_bytes, series, digest, is_dated },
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
        let written = opened.expected.is_dated.then(|| Written::take(&mut packed)).transpose()?;
        let extras = Extras::take(incoming.header.extras, &mut packed)?;
        let age =
            written.unwrap_or(Written::Unknown).age(self.true_time(incoming.now), incoming.delivery.age);
        let extras_bytes = opened.plain.len() - packed.len();
        let body = Body { class, packed: Some(bytes::Bytes::from(opened.plain).slice(extras_bytes..)) };
        if conversation.contact.trust == Trust::Blocked {
            return Err(Discard::Blocked.into());
        }
        let index = match conversation.inbox.index_of(opened.expected.series) {
            Some(index) => index,
            None if Series::default().has_room_for(number) => {
                self.begin_series(conversation, opened.expected.series)
            }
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
        let is_copy =
            replaces.or(is_superseded.then_some(print)).is_some_and(|print| inbox.prints.has(print));
        let mut outdated = None;
        let arrival = if inbox.series[index].has(number) {
            // A sender that went back in time unawares has used this number twice.
            inbox.prints.remember(print);
            self.events.push(Event::Restored { contact: from });
            Arrival { gap: 0..0, pos: (!is_copy).then(|| inbox.next_pos()) }
        } else if inbox.series[index].has_room_for(number) {
            // A restored app begins every conversation in a fresh series, which is no news to a new contact.
            if inbox.series[index].is_empty() && (!inbox.is_blank() || replaces.is_some()) {
                self.events.push(Event::Restored { contact: from });
                outdated = index.checked_sub(1).map(|before| inbox.series[before].id);
            }
            let is_doubtful = Some(inbox.series[index].id) <= inbox.doubtful_series;
            let patience = self.patience_for_gaps(incoming, extras.gap_expiry, written.is_some(), age);
            let missing_at = incoming.now + if is_doubtful { Duration::ZERO } else { patience };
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
        replaces.into_iter().for_each(|original| inbox.prints.remember(original));
        inbox.seals.remember(conversation.pair.seal_of(incoming.delivery.envelope.id()));

        if let Some(series) = outdated {
            self.doubt_gaps(conversation, series);
        }
        self.events
            .staged
            .extend((!arrival.gap.is_empty()).then_some(Event::Pending { from, positions: arrival.gap }));
        self.events.staged.extend(arrival.pos.map(|pos| match is_copy {
            true => Event::Vacant { from, pos },
            false => Event::Shown { from, pos, body, age },
        }));
        self.owe_receipt(conversation, incoming, index, number, age);
        Ok(self.take_news(conversation, incoming, &extras)?)
    }

    fn patience_for_gaps(
        &self,
        incoming: &Incoming<'_>,
        code: Option<GapExpiry>,
        is_dated: bool,
        age: Duration,
    ) -> Duration {
        let lifetime = incoming.delivery.envelope.lifetime;
        let patience = match code.zip(self.true_time(incoming.now)) {
            Some((code, unix)) if !is_dated => code.left_in_version_1(unix, lifetime),
            _ => GapExpiry::after_writing(code.filter(|_| is_dated), lifetime).saturating_sub(age),
        };
        patience.min(Lifetime::LONGEST.duration())
    }

    /// The first key that is tried fits, except just after a handshake or a restore.
    fn open_message(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        number: u32,
    ) -> Result<Opened, Discard> {
        let (inbox, print) = (&conversation.inbox, Print::of(incoming.sealed));
        // The ways in which the message may have been sealed: with a time of writing, or by version 1.
        let (named, datings) = match incoming.header.form {
            Form::Introduction { series, from: Sender::Veiled(_), .. } => (Some(series), &[true][..]),
            Form::Introduction { series, .. } => (Some(series), &[false][..]),
            _ if conversation.may_get_version_1 => (None, &[true, false][..]),
            _ => (None, &[true][..]),
        };
        let mut try_key = |key: &Key, series| {
            datings.iter().find_map(|&is_dated| {
                let expected = Expected { series, digest: Print::default(), is_dated };
                Some((self.try_key(key, incoming, expected)?, expected))
            })
        };
        let unknown =
            named.filter(|&id| inbox.index_of(id).is_none() && inbox.can_begin(id)).map(Series::new);
        let known = inbox.series.iter().rev().filter(|series| named.is_none_or(|id| id == series.id));
        let mut duplicate_in = None;
        for series in known.chain(&unknown) {
            // The key of a message that has arrived is gone, so a duplicate is known by its print.
            if series.has(number) && (inbox.prints.has(print) || !inbox.prints.is_complete()) {
                duplicate_in = duplicate_in.or(inbox.index_of(series.id));
                continue;
            }
            for (index, ratchet) in series.ratchets.iter().enumerate().rev() {
                if let Some(step) = ratchet.step(number)
                    && let Some((plain, expected)) = try_key(&step.key, series.id)
                {
                    return Ok(Opened { plain, expected, ratchet: Some((index, step)) });
                }
            }
            if let Some((plain, expected)) = try_key(&conversation.their_lasting_key(), series.id) {
                return Ok(Opened { plain, expected, ratchet: None });
            }
        }
        let index = duplicate_in.ok_or(Discard::Unopened)?;
        let is_true = inbox.seals.has(conversation.pair.seal_of(incoming.delivery.envelope.id()))
            || (conversation.may_get_version_1
                && try_key(&conversation.their_lasting_key(), inbox.series[index].id).is_some());
        if !is_true {
            // If it is true after all, a later receipt or the answer to their next offer settles it.
            let is_known_false = inbox.seals.is_complete() && !conversation.may_get_version_1;
            return Err(if is_known_false { Discard::Unopened } else { Discard::Stale });
        }
        if conversation.contact.trust != Trust::Blocked {
            self.owe_receipt(conversation, incoming, index, number, incoming.delivery.age);
        }
        Err(Discard::Duplicate)
    }

    /// Returns the new series' index.
    pub(super) fn begin_series(&mut self, conversation: &mut Conversation, id: u64) -> usize {
        let (index, dropped) = conversation.inbox.begin(id);
        if let Some(mut dropped) = dropped {
            self.give_up(Instant::from_micros(u64::MAX), conversation.contact.card.key, &mut dropped);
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
