//! Finding the key that opens a delivery, or that it has come before.

use harbor_bundle::Envelope;

use super::Client;
use super::receive::{Incoming, Stop};
use crate::seal::{Binding, Key, Leaf, Print};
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
    /// The ratchet of its series that has this id.
    Ratchet(u64),
    /// A key that serves every number: the lasting one of the two identities, or of an alias.
    Lasting(Key),
    /// The alias that the envelope begins with.
    Header,
}

impl OpenedWith {
    pub fn ratchet(&self) -> Option<u64> {
        if let Self::Ratchet(id) = self { Some(*id) } else { None }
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
    ) -> Result<Opened, Stop> {
        let (inbox, print) = (&conversation.inbox, Print::of(incoming.sealed));
        // The ways in which the message may have been sealed: with a time of writing, or by version 1.
        let (named, datings) = match incoming.header.form {
            Form::Introduction { series, from: Sender::Clear(_), .. } => (Some(series), &[false][..]),
            Form::Introduction { series, .. } => (Some(series), &[true][..]),
            _ if conversation.may_get_version_1 => (None, &[true, false][..]),
            _ => (None, &[true][..]),
        };
        let (me, was_restored) = (self.card().key, self.first_series != 0);
        let try_key = |client: &mut Self, key: &Key, series| {
            datings.iter().find_map(|&is_dated| {
                let expected = Expected { series, digest: Print::default(), is_dated };
                Some((client.try_key(key, incoming, expected)?, expected))
            })
        };
        let try_leaf = |client: &mut Self, (ratchet, leaf): (u64, Leaf), series| {
            let (plain, expected) = try_key(client, &leaf.key(incoming.header.branch)?, series)?;
            Some(Opened { plain, expected, key: OpenedWith::Ratchet(ratchet) })
        };
        let unknown =
            named.filter(|&id| inbox.index_of(id).is_none() && inbox.can_begin(id)).map(Series::new);
        let known = inbox.series.iter().rev().filter(|series| named.is_none_or(|id| id == series.id));
        let (mut duplicate_in, seal) = (None, conversation.seal_of(incoming.delivery.envelope.id()));
        let mut may_be_new_in = Vec::new();
        for series in known.chain(&unknown) {
            // The key of a message that has arrived is gone, so a duplicate is known by its print.
            let mut may_be_old =
                series.has(number) && (inbox.prints.has(print) || !inbox.prints.is_complete());
            if may_be_old {
                duplicate_in = duplicate_in.or(inbox.index_of(series.id));
                // Unless only its replacement has come.
                let is_replaced =
                    series.id < inbox.latest_id() && inbox.prints.has(print) && !inbox.seals.has(seal);
                if !is_replaced && self.has_come(conversation, print)? {
                    continue;
                }
                may_be_old = !is_replaced && self.has_lost_prints(conversation)?;
            }
            may_be_new_in.push(series.id);
            if let Some(plain) = incoming.plain.clone() {
                if may_be_old {
                    continue;
                }
                let expected = Expected { series: series.id, digest: Print::default(), is_dated: true };
                conversation.shed_alias();
                return Ok(Opened { plain, expected, key: OpenedWith::Header });
            }
            let ratchets = series.ratchets.iter().rev();
            let mut leaves = ratchets.filter_map(|ratchet| Some((ratchet.id, ratchet.step(number)?.leaf())));
            if let Some(opened) = leaves.find_map(|leaf| try_leaf(self, leaf, series.id)) {
                return Ok(opened);
            }
            // A ratchet's key opens only once, but a lasting one would open a message whose print is forgotten.
            if may_be_old {
                continue;
            }
            let mut try_lasting = |key: Key| {
                let (plain, expected) = try_key(self, &key, series.id)?;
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
        for series in may_be_new_in {
            let leaves = self.spare_leaves(conversation.handle, series, number)?;
            if let Some(opened) = leaves.into_iter().find_map(|leaf| try_leaf(self, leaf, series)) {
                return Ok(opened);
            }
        }
        let index = duplicate_in.ok_or(Discard::Unopened)?;
        let is_true = incoming.plain.is_some()
            || inbox.seals.has(seal)
            || (conversation.may_get_version_1
                && try_key(self, &conversation.their_lasting_key(), inbox.series[index].id).is_some());
        if !is_true {
            // If it is true after all, a later receipt or the answer to their next offer settles it.
            let is_known_false = inbox.seals.is_complete() && !conversation.may_get_version_1;
            return Err(if is_known_false { Discard::Unopened } else { Discard::Stale }.into());
        }
        if conversation.contact.trust != Trust::Blocked {
            self.owe_receipt(conversation, incoming, index, number, incoming.delivery.age);
        }
        Err(Discard::Duplicate.into())
    }
}
