//! A message's way out: queued, admitted, given its position and sealed, accepted, and perhaps expired.

use std::time::Duration;

use harbor_bundle::app::{Refusal, Submit, ToNode};
use harbor_bundle::{Class, Envelope, Instant, Lifetime, Mailbox};

use super::Client;
use crate::seal::{Binding, Key, Print, TAG_BYTES};
use crate::state::{Conversation, Outgoing, Sealed, Table};
use crate::wire::{Extras, Form, Header, Horizon};
use crate::{Body, Draft, Error, Event, Purpose, Storage};

/// An expired message is forgotten when another expires this many numbers later.
const EXPIRED_REACH: u32 = 4096;
/// A guess at how soon a full outbox has room again.
const FULL_RETRY: Duration = Duration::from_secs(60);

impl<S: Storage> Client<S> {
    /// Takes a message, with or without a node. Events tell what becomes of it.
    pub fn send(&mut self, now: Instant, draft: Draft) -> Result<(), Error> {
        let handle = self.handle_for(draft.to)?;
        let message = Outgoing {
            id: draft.id,
            handle,
            to_home: draft.to.home,
            class: draft.body.class,
            body_bytes: draft.body.packed().len() as u32,
            sent: now,
            expiry: now + draft.lifetime.min(Lifetime::LONGEST.duration()),
            lifetime: Lifetime::at_least(draft.lifetime),
            sealed: None,
            is_accepted: false,
            is_expired: false,
        };
        let serial = match (&draft.body.packed, self.outbox.next_serial()) {
            (None, _) => Err(Refusal::Invalid),
            (_, None) => Err(Refusal::Quota { retry_after: FULL_RETRY }),
            (_, Some(serial)) => Ok(serial),
        };
        if let Ok(serial) = serial {
            self.records.put(Table::Body, serial, &draft.body);
            self.outbox.put(&mut self.records, serial, message);
            self.ask_admission(serial, &message, draft.to.mailbox());
        }
        self.events.push(Event::Queued { draft, at: now });
        if let Err(refusal) = serial {
            self.events.push(Event::Refused { id: message.id, refusal });
        }
        Ok(())
    }

    /// A node answers in order, so positions follow the order of sending.
    fn ask_admission(&mut self, serial: u64, message: &Outgoing, to: Mailbox) {
        self.tell_node(ToNode::Admit {
            request: serial,
            class: message.class,
            body_bytes: message.body_bytes,
            to,
            lifetime: message.lifetime,
        });
    }

    pub(super) fn handle_refused(&mut self, serial: u64, refusal: Refusal) {
        if let Some(Outgoing { id, sealed: None, .. }) = self.outbox.get(serial) {
            self.outbox.remove(&mut self.records, serial);
            self.events.push(Event::Refused { id, refusal });
        }
    }

    pub(super) fn handle_admitted(&mut self, now: Instant, serial: u64) -> Result<(), Error> {
        match self.outbox.get(serial) {
            Some(message @ Outgoing { sealed: None, .. }) if now < message.expiry => self
                .with(message.handle, |client, conversation| client.seal(now, conversation, serial, message)),
            _ => Ok(()),
        }
    }

    /// Gives a message the next number, and submits it. One that was sealed before keeps its position,
    /// and names the envelope that it replaces.
    pub(super) fn seal(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        serial: u64,
        message: Outgoing,
    ) -> Result<(), Error> {
        let body: Body = self.records.get(Table::Body, serial)?;
        let (kind, lifetime) = (message.class.kind(), message.lifetime);
        let number = conversation.sending.count + 1;
        let form = self.form_for(conversation, number, message.sealed.map(|earlier| earlier.original));
        let extras = self.extras_for(now, conversation, &message, &form);
        let header = Header { extras: extras.flags(), form }.encode();
        let mut plain = extras.encode(&mut self.stats);
        plain.extend(body.packed());

        let sending = &mut conversation.sending;
        let ratcheted = sending.ratchet.as_mut().and_then(|ratchet| {
            let key = ratchet.advance(ratchet.step(number)?);
            ratchet.forget(|numbers| numbers.end <= number.into());
            Some((key, ratchet.id))
        });
        let (key, ratchet) = ratcheted.unzip();
        let key = key.unwrap_or_else(|| Key::lasting(&conversation.pair, &self.card().key));
        let to = conversation.contact.card.key.mailbox(message.to_home);
        let binding =
            Binding { to, kind, lifetime, header: &header, series: sending.series, digest: Print::default() };
        let envelope = Envelope { to, kind, lifetime, sealed: key.seal(&binding, &plain) };

        let print = Print::of(&envelope.sealed[header.len()..]);
        let digests = [sending.digest, sending.digest ^ print];
        (sending.count, sending.digest) = (number, digests[1]);
        sending.horizon.cover(message.sent, message.expiry);
        sending.last_pos += u64::from(message.sealed.is_none());
        let (pos, original) = message.sealed.map_or((sending.last_pos, print), |old| (old.pos, old.original));
        let sealed = Sealed { pos, number, bundle: envelope.id(), ratchet, digests, original };
        self.link.repeated.extend(message.is_accepted.then_some(sealed.bundle));
        self.records.put(Table::Envelope, serial, &envelope);
        self.outbox.put(&mut self.records, serial, Outgoing { sealed: Some(sealed), ..message });
        Self::await_receipt(now, sending, message.class == Class::Emergency);

        let session_bytes = if matches!(form, Form::Known { .. }) { header.len() } else { 1 };
        self.stats.spend(Purpose::Session, session_bytes);
        self.stats.spend(Purpose::FirstContact, header.len() - session_bytes);
        self.stats.spend(Purpose::Tag, TAG_BYTES);
        self.stats.spend(Purpose::Text, body.packed().len());
        self.tell_node(ToNode::Submit(Submit {
            request: message.sealed.is_none().then_some(serial),
            envelope,
            age: now - message.sent,
            again: false,
            seen_at: conversation.seen_at,
        }));
        Ok(())
    }

    /// Carriers lose and reorder, so until they have answered, every message introduces its sender.
    fn form_for(&self, conversation: &Conversation, number: u32, replaces: Option<Print>) -> Form {
        let series = conversation.sending.series;
        match conversation.their_handle {
            Some(handle) if series == 0 || conversation.sending.is_confirmed => {
                Form::Known { handle, number }
            }
            _ => Form::Introduction {
                from: self.card(),
                handle: conversation.handle,
                series,
                number,
                replaces,
            },
        }
    }

    fn extras_for(
        &self,
        now: Instant,
        conversation: &mut Conversation,
        message: &Outgoing,
        form: &Form,
    ) -> Extras {
        let mut extras = self.news_for(conversation);
        if matches!(form, Form::Introduction { .. }) {
            extras.handle = None;
        }
        if self.outbox.all_of(conversation.handle).next().is_some() {
            extras.gap_expiry = conversation.sending.horizon.code(now, message.sent, message.lifetime);
        } else {
            conversation.sending.horizon = Horizon::default();
        }
        // An emergency must stay short, and bulk may be slower than a receipt of its own.
        if message.class == Class::Normal {
            extras.receipt = Self::take_riding_receipt(now, conversation, message.expiry);
        }
        extras
    }

    /// What any message or receipt tells them about us, while they don't know it.
    pub(super) fn news_for(&self, conversation: &mut Conversation) -> Extras {
        let away_at = self.away_at();
        let has_moved = std::mem::replace(&mut conversation.told_at, away_at) != away_at;
        Extras {
            handle: (!conversation.they_know_our_handle).then_some(conversation.handle),
            at: has_moved.then(|| away_at.unwrap_or(self.card().home)),
            ..Extras::default()
        }
    }

    pub(super) fn resubmit(&mut self, now: Instant, serial: u64, message: &Outgoing) -> Result<(), Error> {
        let Some(sealed) = message.sealed else {
            let key = self.book.read(&self.records, message.handle, |known| known.contact.card.key)?;
            self.ask_admission(serial, message, key.mailbox(message.to_home));
            return Ok(());
        };
        let envelope = self.records.get(Table::Envelope, serial)?;
        let seen_at = self.book.read(&self.records, message.handle, |known| known.seen_at)?;
        // The node that accepted the message may never have had the envelope that replaced it.
        let (age, again) = (now - message.sent, message.is_accepted && !sealed.is_replacement());
        self.tell_node(ToNode::Submit(Submit { request: None, envelope, age, again, seen_at }));
        Ok(())
    }

    pub(super) fn accept(&mut self, serial: u64) {
        if let Some(message @ Outgoing { sealed: Some(sealed), is_accepted: false, .. }) =
            self.outbox.get(serial)
        {
            self.outbox.put(&mut self.records, serial, Outgoing { is_accepted: true, ..message });
            self.events.push(Event::Accepted { id: message.id, pos: sealed.pos });
        }
    }

    pub(super) fn expire(&mut self, serial: u64) {
        let Some(message) = self.outbox.get(serial) else { return };
        let pos = message.sealed.filter(|_| !message.is_accepted).map(|sealed| sealed.pos);
        self.events.push(Event::Expired { id: message.id, pos });
        let Some(sealed) = message.sealed else {
            return self.outbox.remove(&mut self.records, serial);
        };
        self.outbox.put(&mut self.records, serial, Outgoing { is_expired: true, ..message });
        self.tell_node(ToNode::Release(sealed.bundle));
        let distant = self.outbox.among(message.handle, 0..=sealed.number.saturating_sub(EXPIRED_REACH));
        let forgotten: Vec<_> =
            distant.filter(|(_, old, _)| old.is_expired).map(|(serial, ..)| serial).collect();
        forgotten.into_iter().for_each(|serial| self.outbox.remove(&mut self.records, serial));
    }
}
