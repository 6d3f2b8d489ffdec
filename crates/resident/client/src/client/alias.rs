//! An emergency to a stranger: sealed under an alias, with the sender's identity following on its own.
//!
//! The recipient keeps the conversation under a *stand-in* key, and can receipt and reply at once. When they
//! come by the sender's card, in any way, the same conversation goes on under the true key.

use harbor_bundle::app::Delivery;
use harbor_bundle::{Instant, Kind, Mailbox, ResidentKey};

use super::Client;
use super::open::Expected;
use super::receive::{Incoming, Introduced, Stop};
use crate::seal::{Alias, Key, Secret, TAG_BYTES, pair_secret};
use crate::state::{AliasUse, Conversation};
use crate::wire::{Form, Handshake, Header, ReturnAddress, Sender, Stamp};
use crate::{Card, Discard, Error, Event, Storage, Trust};

/// The first message has no key of the sender's to go by.
const LABEL: &[u8] = b"stamped alias";
/// Under version 4 and earlier.
const FORMER_LABEL: &[u8] = b"alias";

/// A message that opened under the alias that it begins with.
pub struct Aliased<'a> {
    alias: Alias,
    address: ReturnAddress,
    incoming: Incoming<'a>,
}

impl<S: Storage> Client<S> {
    /// Takes up our alias, if it is not in use yet. Returns its public key, and the key for a message under it.
    pub(super) fn wear_alias(&mut self, conversation: &mut Conversation) -> ([u8; 32], Key) {
        let (me, to) = (self.card(), conversation.contact.card.key);
        let alias = Alias::between(&conversation.pair, &me.key, &to);
        let keys = (alias.public, Key::derive(&alias.secret, LABEL));
        if conversation.alias.is_none() {
            let stand_in = alias.stand_in(me.mailbox().hint);
            conversation.alias = Some((AliasUse::Worn, alias.secret, stand_in));
            self.events.push(Event::Aliased { to, stand_in });
            self.post_handshake(Kind::Receipt, conversation, None, &Handshake::Identity);
        }
        keys
    }

    /// Nothing marks such a message, so every emergency that may be one is tried.
    pub(super) fn open_aliased<'a>(&mut self, now: Instant, delivery: &'a Delivery) -> Option<Aliased<'a>> {
        let envelope = &delivery.envelope;
        let (public, sealed) = envelope.sealed.split_first_chunk()?;
        if envelope.kind != Kind::Emergency
            || sealed.len() <= TAG_BYTES + ReturnAddress::LEAST_BYTES
            || !envelope.is_within_limits()
        {
            return None;
        }
        let alias = Alias::heard(&self.identity, *public)?;
        let header = Header::new(0, Form::Known { handle: 0, number: 1 });
        let mut incoming = Incoming { now, delivery, header, header_bytes: public, sealed, plain: None };
        let expected = Expected { is_dated: true, ..Expected::default() };
        let open =
            |label| Some((label, self.try_key(&Key::derive(&alias.secret, label), &incoming, expected)?));
        let (label, plain) = [LABEL, FORMER_LABEL].into_iter().find_map(open)?;
        let mut rest = &plain[..];
        let address = ReturnAddress::take(&mut rest).ok()?;
        let stamp = (label == LABEL).then(|| Stamp::take(&mut rest)).transpose().ok()?;
        let ReturnAddress { handle, series, number, extras, .. } = address;
        let form = Form::Introduction { from: Sender::Aliased, handle, series, number, replaces: None };
        (incoming.header, incoming.plain) =
            (Header { stamp, ..Header::new(extras, form) }, Some(rest.to_vec()));
        Some(Aliased { alias, address, incoming })
    }

    pub(super) fn receive_aliased(
        &mut self,
        Aliased { alias, address, incoming }: Aliased<'_>,
    ) -> Result<(), Stop> {
        let Mailbox { home, hint } = address.mailbox;
        let stand_in = alias.stand_in(hint);
        let card = Card { key: stand_in, home };
        let from = Introduced { card, is_walk_up: address.is_walk_up, is_version_1: false };
        if let Some(handle) = self.conversation_behind(&stand_in, hint)? {
            return self.receive_from(handle, Some(from), &incoming);
        }
        let conversation = self.meet(card, Trust::Stranger, alias.secret).map_err(|_| Discard::OverLimit)?;
        self.receive_first(from, conversation, &incoming)
    }

    /// The one with this stand-in, or with the contact whose alias it stands for. There is never both.
    pub(super) fn conversation_behind(
        &self,
        stand_in: &ResidentKey,
        hint: u16,
    ) -> Result<Option<u32>, Error> {
        let me = self.card().key;
        for (key, handle) in self.book.with_hint(hint).filter(|(key, _)| !key.is_stand_in()) {
            let theirs = |known: &Conversation| Alias::between(&known.pair, &key, &me).stand_in(hint);
            if self.book.read(&self.records, handle, theirs)? == *stand_in {
                return Ok(Some(handle));
            }
        }
        Ok(self.book.handle_of(stand_in))
    }

    /// The true key behind a stand-in, if that is known or is on one of these cards. Any other key is returned as it is.
    pub(super) fn identify_among(
        &mut self,
        key: ResidentKey,
        cards: impl Iterator<Item = Card>,
    ) -> Result<ResidentKey, Error> {
        if !key.is_stand_in() {
            return Ok(key);
        }
        for card in cards {
            self.recognize(card)?;
        }
        let handle = self.conversation_behind(&key, key.mailbox(self.card().home).hint)?;
        handle.map_or(Ok(key), |handle| self.book.read(&self.records, handle, |it| it.contact.card.key))
    }

    /// The conversation with the owner of this card, who may so far have been known by a stand-in.
    pub fn recognize(&mut self, card: Card) -> Result<Option<u32>, Error> {
        let (me, hint) = (self.card().key, card.mailbox().hint);
        let known = self.book.handle_of(&card.key);
        if known.is_some() || !self.book.with_hint(hint).any(|(key, _)| key.is_stand_in()) {
            return Ok(known);
        }
        let Some(pair) = pair_secret(&self.identity, &card.key) else { return Ok(None) };
        let stand_in = Alias::between(&pair, &card.key, &me).stand_in(hint);
        let Some(handle) = self.book.handle_of(&stand_in) else { return Ok(None) };
        self.book.rekey(&stand_in, card.key);
        self.with(handle, |client, conversation| {
            let secret: Secret = std::mem::replace(&mut conversation.pair, pair);
            conversation.alias = Some((AliasUse::Theirs, secret, stand_in));
            conversation.contact.card.key = card.key;
            client.events.push(Event::Identified { stand_in, key: card.key });
            Ok(Some(handle))
        })
    }
}
