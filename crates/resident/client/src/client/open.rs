//! Finding the key that opens a delivery, or that it has come before.

use harbor_bundle::Envelope;

use super::Client;
use super::receive::Incoming;
use crate::seal::{Binding, Key, Print, Step};
use crate::state::{Conversation, Series};
use crate::wire::{Form, Sender};
use crate::{Discard, Storage, Trust};

/// What a tag covers that the envelope doesn't say.
#[derive(Clone, Copy, Default)]
pub struct Expected {
    pub series: u64,
    pub digest: Print,
    pub is_dated: bool,
}

/// An authentic message, and the key that it opened with.
pub struct Opened {
    pub plain: Vec<u8>,
    pub expected: Expected,
    pub key: OpenedWith,
}

pub enum OpenedWith {
    /// The ratchet at this index of its series.
    Ratchet(usize, Step),
    /// A key that serves every number: the lasting one of the two identities, or of an alias.
    Lasting(Key),
    /// The alias that the envelope begins with.
    Header,
}

impl OpenedWith {
    pub fn into_ratchet(self) -> Option<(usize, Step)> {
        if let Self::Ratchet(index, step) = self { Some((index, step)) } else { None }
    }
}

impl Incoming<'_> {
    pub fn binding(&self, Expected { series, digest, is_dated }: Expected) -> Binding<'_> {
        let Envelope { to, kind, lifetime, .. } = self.delivery.envelope;
        Binding { to, kind, lifetime, header: self.header_bytes, series, digest, is_dated }
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn try_key(
        &mut self,
        key: &Key,
        incoming: &Incoming<'_>,
        expected: Expected,
    ) -> Option<Vec<u8>> {
        self.stats.decryptions += 1;
        key.open(&incoming.binding(expected), incoming.sealed)
    }

    /// The keys that need no handshake.
    pub(super) fn try_lasting_keys(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        expected: Expected,
    ) -> Option<Vec<u8>> {
        let Some(plain) = self.try_key(&conversation.their_lasting_key(), incoming, expected) else {
            let keys = conversation.their_aliased_keys(&self.card().key, self.first_series != 0);
            return keys.iter().find_map(|key| self.try_key(key, incoming, expected));
        };
        conversation.shed_alias();
        Some(plain)
    }

    /// The first key that is tried fits, except just after a handshake or a restore.
    pub(super) fn open_message(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        number: u32,
    ) -> Result<Opened, Discard> {
        let (inbox, print) = (&conversation.inbox, Print::of(incoming.sealed));
        // The ways in which the message may have been sealed: with a time of writing, or by version 1.
        let (named, datings) = match incoming.header.form {
            Form::Introduction { series, from: Sender::Clear(_), .. } => (Some(series), &[false][..]),
            Form::Introduction { series, .. } => (Some(series), &[true][..]),
            _ if conversation.may_get_version_1 => (None, &[true, false][..]),
            _ => (None, &[true][..]),
        };
        let (me, was_restored) = (self.card().key, self.first_series != 0);
        let mut try_key = |key: &Key, series| {
            datings.iter().find_map(|&is_dated| {
                let expected = Expected { series, digest: Print::default(), is_dated };
                Some((self.try_key(key, incoming, expected)?, expected))
            })
        };
        let unknown =
            named.filter(|&id| inbox.index_of(id).is_none() && inbox.can_begin(id)).map(Series::new);
        let known = inbox.series.iter().rev().filter(|series| named.is_none_or(|id| id == series.id));
        let (mut duplicate_in, seal) = (None, conversation.seal_of(incoming.delivery.envelope.id()));
        for series in known.chain(&unknown) {
            // The key of a message that has arrived is gone, so a duplicate is known by its print.
            if series.has(number) && (inbox.prints.has(print) || !inbox.prints.is_complete()) {
                duplicate_in = duplicate_in.or(inbox.index_of(series.id));
                // Unless only its replacement has come.
                let is_replaced =
                    series.id < inbox.latest_id() && inbox.prints.has(print) && !inbox.seals.has(seal);
                if !is_replaced {
                    continue;
                }
            }
            if let Some(plain) = incoming.plain.clone() {
                let expected = Expected { series: series.id, digest: Print::default(), is_dated: true };
                conversation.shed_alias();
                return Ok(Opened { plain, expected, key: OpenedWith::Header });
            }
            for (index, ratchet) in series.ratchets.iter().enumerate().rev() {
                if let Some(step) = ratchet.step(number)
                    && let Some((plain, expected)) = try_key(&step.key, series.id)
                {
                    return Ok(Opened { plain, expected, key: OpenedWith::Ratchet(index, step) });
                }
            }
            let mut try_lasting = |key: Key| {
                let (plain, expected) = try_key(&key, series.id)?;
                Some(Opened { plain, expected, key: OpenedWith::Lasting(key) })
            };
            if let Some(opened) = try_lasting(conversation.their_lasting_key()) {
                conversation.shed_alias();
                return Ok(opened);
            }
            if let Some(opened) =
                conversation.their_aliased_keys(&me, was_restored).into_iter().find_map(try_lasting)
            {
                return Ok(opened);
            }
        }
        let index = duplicate_in.ok_or(Discard::Unopened)?;
        let is_true = incoming.plain.is_some()
            || inbox.seals.has(seal)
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
}
