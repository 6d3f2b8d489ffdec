//! Finding the key that opens a delivery, or that it has come before.

use bytes::Bytes;
use harbor_bundle::Envelope;

use super::Client;
use super::receive::{Incoming, Stop};
use crate::seal::{Binding, Branch, Key, Leaf, Print};
use crate::state::Conversation;
use crate::wire::{Form, Header, Mark, Place, Sender, Stamp};
use crate::{Discard, Error, Storage, Trust};

/// What a tag covers that the envelope doesn't say.
#[derive(Clone, Copy, Default)]
pub struct Expected {
    /// Zero, since version 5.
    pub series: u64,
    pub digest: Print,
    pub is_dated: bool,
}

/// An authentic message, and the key that it opened with.
pub struct Opened {
    pub header: Header,
    /// Of its tag.
    pub print: Print,
    pub plain: Bytes,
    pub expected: Expected,
    pub key: OpenedWith,
    /// Version 5 sealed it, with the key of a whole bough.
    pub is_on_bough: bool,
}

pub enum OpenedWith {
    /// A key of the ratchet that has this id.
    Ratchet(u64, Key),
    /// A key that serves every number: the lasting one of the two identities, or of an alias.
    Lasting(Key),
    /// The alias that the envelope begins with.
    Header,
}

/// One way in which a message may have been sealed. No byte says whether a stamp follows the header.
struct Reading<'a> {
    incoming: Incoming<'a>,
    expected: Expected,
    mark: Mark,
}

impl OpenedWith {
    pub fn ratchet(&self) -> Option<u64> {
        self.ratcheted().map(|(id, _)| id)
    }

    pub fn ratcheted(&self) -> Option<(u64, &Key)> {
        if let Self::Ratchet(id, key) = self { Some((*id, key)) } else { None }
    }
}

impl Opened {
    /// Of this envelope, or of a text in this train.
    pub fn branch_of(&self, header: &Header) -> Option<Branch> {
        header.branch().and_then(|it| if self.is_on_bough { it.its_bough() } else { Some(it) })
    }
}

impl<'a> Incoming<'a> {
    pub fn binding(&self, Expected { series, digest, is_dated }: Expected) -> Binding<'_> {
        let Envelope { to, kind, lifetime, .. } = self.delivery.envelope;
        Binding { to, kind, lifetime, header: self.header_bytes, series, digest, is_dated }
    }

    /// Whether a message may have come that has this one's number and mark.
    pub fn may_have_come(&self, conversation: &Conversation, number: u32) -> bool {
        self.readings(conversation, number).iter().any(|it| conversation.inbox.log.has(number, it.mark))
    }

    fn stamped(&self) -> Option<Self> {
        if self.plain.is_some() || self.header.is_former() {
            return self.header.stamp.map(|_| self.clone());
        }
        let (whole, mut sealed) = (&self.delivery.envelope.sealed[..], self.sealed);
        let header = Header { stamp: Some(Stamp::take(&mut sealed).ok()?), ..self.header };
        Some(Self {
            header,
            header_bytes: &whole[..whole.len() - sealed.len()],
            sealed,
            plain: None,
            ..*self
        })
    }

    /// Today's comes first.
    fn readings(&self, conversation: &Conversation, number: u32) -> Vec<Reading<'a>> {
        let expected = Expected { is_dated: true, ..Expected::default() };
        let today =
            |incoming: Self| Some(Reading { mark: incoming.header.last_stamp()?.mark, incoming, expected });
        let mut readings = Vec::from_iter(self.stamped().and_then(today));
        // Version 1 had no time of writing.
        let (all_series, datings) = match &self.header.form {
            _ if self.header.stamp.is_some() => return readings,
            Form::Introduction { series, from: Sender::Clear(_), .. } => {
                (std::slice::from_ref(series), &[false][..])
            }
            Form::Introduction { series, .. } => (std::slice::from_ref(series), &[true][..]),
            _ if conversation.may_get_version_1 => {
                (&conversation.inbox.former_series[..], &[true, false][..])
            }
            _ => (&conversation.inbox.former_series[..], &[true][..]),
        };
        for &series in all_series.iter().rev() {
            readings.extend(datings.iter().map(|&is_dated| Reading {
                incoming: self.clone(),
                expected: Expected { series, is_dated, ..expected },
                mark: Place::naming(series, number).0,
            }));
        }
        readings
    }
}

impl Reading<'_> {
    fn opened(&self, plain: Vec<u8>, key: OpenedWith) -> Opened {
        let (header, print) = (self.incoming.header, Print::of(self.incoming.sealed));
        Opened { header, print, plain: plain.into(), expected: self.expected, key, is_on_bough: false }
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
    ) -> Option<(Vec<u8>, Key)> {
        let (me, was_restored) = (self.card().key, self.was_restored());
        let mut try_key = |key| Some((self.try_key(&key, incoming, expected)?, key));
        let Some(opened) = try_key(conversation.their_lasting_key()) else {
            return conversation.their_aliased_keys(&me, was_restored).into_iter().find_map(try_key);
        };
        conversation.shed_alias();
        Some(opened)
    }

    /// The first key that is tried fits, except just after a handshake, a restore or an upgrade.
    pub(super) fn open_message(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        number: u32,
    ) -> Result<Opened, Stop> {
        let (readings, inbox) = (incoming.readings(conversation, number), &conversation.inbox);
        let marks =
            Vec::from_iter(readings.iter().map(|it| it.mark).filter(|&mark| inbox.log.has(number, mark)));
        if !marks.is_empty() && inbox.seals.has(conversation.seal_of(incoming.delivery.envelope.id())) {
            if conversation.contact.trust != Trust::Blocked {
                let owed = self.hold_receipt(conversation, incoming, incoming.delivery.age);
                conversation.inbox.log.owe(number, marks[0], owed);
            }
            return Err(Discard::Duplicate.into());
        }
        for reading in &readings {
            if let Some(opened) = self.try_reading(conversation, reading, number)? {
                return Ok(opened);
            }
        }
        // If it is a duplicate after all, a later receipt or the answer to their next offer settles it.
        let has_all_seals = conversation.inbox.seals.is_complete() && !conversation.may_get_version_1;
        Err(if marks.is_empty() || has_all_seals { Discard::Unopened } else { Discard::Stale }.into())
    }

    fn try_reading(
        &mut self,
        conversation: &mut Conversation,
        reading: &Reading<'_>,
        number: u32,
    ) -> Result<Option<Opened>, Error> {
        let (incoming, expected) = (&reading.incoming, reading.expected);
        if let Some(plain) = incoming.plain.clone() {
            conversation.shed_alias();
            return Ok(Some(reading.opened(plain, OpenedWith::Header)));
        }
        let branch = incoming.header.branch();
        let try_leaf = |client: &mut Self, &(ratchet, ref leaf): &(u64, Leaf), branch| {
            let key = leaf.key(branch)?;
            let plain = client.try_key(&key, incoming, expected)?;
            Some(reading.opened(plain, OpenedWith::Ratchet(ratchet, key)))
        };
        let ratchets = conversation.inbox.ratchets.iter().rev();
        let leaves = Vec::from_iter(ratchets.filter_map(|it| Some((it.id, it.step(number)?.leaf()))));
        if let Some(opened) = leaves.iter().find_map(|leaf| try_leaf(self, leaf, branch)) {
            return Ok(Some(opened));
        }
        if let Some((plain, key)) = self.try_lasting_keys(conversation, incoming, expected) {
            return Ok(Some(reading.opened(plain, OpenedWith::Lasting(key))));
        }
        let spare = self.spare_leaves(conversation.handle, number)?;
        if let Some(opened) = spare.iter().find_map(|leaf| try_leaf(self, leaf, branch)) {
            return Ok(Some(opened));
        }
        let may_be_old = self.records.is_from_version_5(conversation.handle)?;
        let Some(bough) = branch.and_then(Branch::its_bough).filter(|_| may_be_old) else { return Ok(None) };
        let opened = leaves.iter().chain(&spare).find_map(|leaf| try_leaf(self, leaf, Some(bough)));
        Ok(opened.map(|it| Opened { is_on_bough: true, ..it }))
    }
}
