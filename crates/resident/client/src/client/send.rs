//! A message's way out: queued, admitted, given its position and sealed, accepted, and perhaps expired.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::app::{Outlook, Refusal, Submit, ToNode};
use harbor_bundle::{Class, Instant, Lifetime, Mailbox};
use harbor_region::NodeId;

use super::Client;
use super::trains::Coupling;
use crate::expiry::{Expiry, TimeLeft};
use crate::seal::{Binding, Key, Print, Recipe, TAG_BYTES, Veil};
use crate::state::{Conversation, Outgoing, Sealed, Table};
use crate::wire::{Car, Extras, Form, GapExpiry, Header, Horizon, ReturnAddress, Sender, Written};
use crate::{Body, Draft, Error, Event, Lateness, MessageId, Purpose, Storage};

/// An expired message is forgotten when another expires this many numbers later.
const EXPIRED_REACH: u32 = 4096;
/// A guess at how soon a full outbox has room again.
const FULL_RETRY: Duration = Duration::from_secs(60);

impl<S: Storage> Client<S> {
    /// Takes a message, with or without a node. Events tell what becomes of it.
    pub fn send(&mut self, now: Instant, draft: Draft) -> Result<(), Error> {
        self.take_back_identity(now)?;
        let handle = self.handle_for(draft.to)?;
        let left = draft.lifetime.min(Lifetime::LONGEST.duration());
        let message = Outgoing {
            id: draft.id,
            handle,
            to_home: draft.to.home,
            class: draft.body.class,
            body_bytes: draft.body.packed().len() as u32,
            written: self.wall_unless_doubted(now),
            sent: now,
            expiry: now + left,
            lifetime: Lifetime::at_least(draft.lifetime),
            sealed: None,
            is_accepted: false,
            is_expired: false,
            by_clocks: self
                .clock
                .as_ref()
                .map(|clock| Expiry::new(&clock.readings(now), TimeLeft::exactly(left))),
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

    /// A message that has yet to be sealed stands for one that was written this long before it.
    pub fn backdate(&mut self, now: Instant, id: MessageId, by: Duration) {
        let unsealed =
            self.outbox.unexpired(now).into_iter().find(|(_, it)| it.id == id && it.sealed.is_none());
        if let Some((serial, message)) = unsealed {
            let written = message.written.map(|at| Instant::ZERO + (at - Instant::ZERO).saturating_sub(by));
            self.outbox.put(&mut self.records, serial, Outgoing { written, ..message });
        }
    }

    /// A node answers in order, so positions follow the order of sending.
    fn ask_admission(&mut self, serial: u64, message: &Outgoing, to: Mailbox) {
        if message.class != Class::Bulk {
            self.ask_outlook(to.home);
        }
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
        let form = self.form_for(conversation, number, &message);
        let since_writing = self.since_writing(now, &message);
        let extras = self.extras_for(now, conversation, &message, since_writing, &form);
        let branch = self.branch_for(now, &message, body.packed());
        let (header, mut plain, alias_key) = match form {
            Form::Introduction { from: Sender::Aliased, handle, series, .. } => {
                let (mailbox, is_walk_up) = (self.card().mailbox(), self.identity.is_walk_up);
                let address =
                    ReturnAddress { mailbox, is_walk_up, handle, series, number, extras: extras.flags() };
                let (public, key) = self.wear_alias(conversation);
                (public.to_vec(), address.encode(), Some(key))
            }
            _ => (Header { extras: extras.flags(), branch, form }.encode(), Vec::new(), None),
        };
        self.stats.spend(Purpose::FirstContact, plain.len());
        let written = self.date(now, &message, since_writing, &extras).encode();
        self.stats.spend(Purpose::Written, written.len());
        plain.extend(written);
        plain.extend(extras.encode(&mut self.stats));
        if matches!(form, Form::Introduction { replaces: Some(_), .. }) {
            let taken_bytes = header.len() + TAG_BYTES + plain.len() + body.packed().len();
            let places =
                self.encode_places(serial, kind.largest_sealed_bytes().saturating_sub(taken_bytes))?;
            self.stats.spend(Purpose::Handshake, places.len());
            plain.extend(places);
        }
        plain.extend(body.packed());

        let series = if alias_key.is_some() { 0 } else { conversation.sending.series };
        let ratcheted =
            conversation.sending.ratchet.as_mut().filter(|_| alias_key.is_none()).and_then(|ratchet| {
                let key = ratchet.take(number)?.key(branch)?;
                ratchet.split_off(|numbers| numbers.end <= number.into());
                Some((key, ratchet.id))
            });
        let (key, ratchet) = ratcheted.unzip();
        let key = alias_key.or(key).unwrap_or_else(|| match form {
            Form::Known { .. } => conversation.our_lasting_key(&self.card().key),
            _ => Key::lasting(&conversation.pair, &self.card().key),
        });
        let to = conversation.contact.card.key.mailbox(message.to_home);
        let binding =
            Binding { to, kind, lifetime, header: &header, series, digest: Print::default(), is_dated: true };
        let envelope = key.envelope(&binding, &plain);

        let sending = &mut conversation.sending;
        let print = Print::of(&envelope.sealed[header.len()..]);
        let digests = [sending.digest, sending.digest ^ print];
        (sending.count, sending.digest) = (number, digests[1]);
        sending.horizon.cover(message.sent, message.expiry);
        sending.last_pos += u64::from(message.sealed.is_none());
        let (pos, original) = message.sealed.map_or((sending.last_pos, print), |old| (old.pos, old.original));
        let sealed = Sealed { pos, number, bundle: envelope.id(), ratchet, digests, original };
        match message.sealed {
            Some(old) if message.is_accepted => self.release_once_saved(old.bundle, sealed.bundle),
            Some(old) => self.release(old.bundle),
            None => {}
        }
        self.link.repeated.extend(message.is_accepted.then_some(sealed.bundle));
        if body.packed().len() < Recipe::SMALLEST_BODY_BYTES {
            self.records.put(Table::Envelope, serial, &envelope);
        } else {
            let preamble = &plain[..plain.len() - body.packed().len()];
            self.records.put(Table::Recipe, serial, &Recipe::new(&key, &binding, preamble));
            self.records.remove(Table::Envelope, serial);
        }
        self.outbox.put(&mut self.records, serial, Outgoing { sealed: Some(sealed), ..message });
        Self::await_receipt(now, sending, message.class == Class::Emergency);

        let session_bytes = if matches!(form, Form::Known { .. }) { header.len() } else { 1 };
        self.stats.spend(Purpose::Session, session_bytes);
        self.stats.spend(Purpose::FirstContact, header.len() - session_bytes);
        self.stats.spend(Purpose::Tag, TAG_BYTES);
        self.stats.spend(Purpose::Text, body.packed().len());
        let train = match form {
            Form::Known { handle: their_handle, .. } if !conversation.wears_alias() => {
                let contact = conversation.contact.card.key;
                let coupling = Coupling { contact, ratchet, series, lifetime, their_handle, number };
                let car = Car { extras: extras.flags(), plain };
                self.offer_train((&key, &binding), coupling, sealed.bundle, car, branch)
            }
            _ => None,
        };
        self.tell_node(ToNode::Submit(Submit {
            request: message.sealed.is_none().then_some(serial),
            envelope,
            age: now - message.sent,
            again: false,
            seen_at: conversation.seen_at,
            train,
        }));
        Ok(())
    }

    /// Carriers lose and reorder, so until they have answered, every message introduces its sender.
    fn form_for(&self, conversation: &Conversation, number: u32, message: &Outgoing) -> Form {
        let (series, replaces) =
            (conversation.sending.series, message.sealed.map(|earlier| earlier.original));
        let is_stranger = conversation.their_handle.is_none() || conversation.wears_alias();
        let is_aliased = is_stranger
            && message.class == Class::Emergency
            && replaces.is_none()
            && !self.is_fast(message.to_home);
        match conversation.their_handle {
            Some(handle) if series == 0 || conversation.sending.is_confirmed => {
                Form::Known { handle, number }
            }
            _ => Form::Introduction {
                from: if is_aliased { Sender::Aliased } else { self.veiled(conversation) },
                handle: conversation.handle,
                series,
                number,
                replaces,
            },
        }
    }

    pub(super) fn veiled(&self, conversation: &Conversation) -> Sender {
        let to = &conversation.contact.card.key;
        match conversation.their_handle {
            Some(handle) if to.is_stand_in() => Sender::Known(handle),
            _ => Sender::Veiled(Veil::over(&self.identity, to)),
        }
    }

    /// The node has just said that an IP path leads there, so bytes cost nothing.
    fn is_fast(&self, to_home: NodeId) -> bool {
        self.link.outlook == Some((to_home, Outlook::Fast))
    }

    /// More than the message's age, if it has waited while the app was closed.
    fn since_writing(&self, now: Instant, message: &Outgoing) -> Duration {
        let by_wall = self.true_time(now).zip(message.written).map(|(unix, written)| unix - written);
        by_wall.unwrap_or_default().max(now - message.sent)
    }

    /// To the second, unless it is an ordinary text for the radios. Desks sort emergencies by it.
    fn date(&self, now: Instant, message: &Outgoing, since_writing: Duration, extras: &Extras) -> Written {
        // A date that is too early could put it above what was written before it.
        let Some(unix) = self.true_time_at_most(now) else { return Written::Unknown };
        let written = Instant::ZERO + (unix - Instant::ZERO).saturating_sub(since_writing);
        let is_slow = message.class == Class::Normal
            && matches!(self.link.outlook, Some((home, Outlook::Slow { .. })) if home == message.to_home);
        if since_writing > now - message.sent + Written::SLOT {
            Written::whole(written)
        } else if is_slow && !extras.gap_expiry.is_some_and(GapExpiry::is_exact) {
            Written::slot(written)
        } else {
            Written::second(written)
        }
    }

    fn extras_for(
        &self,
        now: Instant,
        conversation: &mut Conversation,
        message: &Outgoing,
        since_writing: Duration,
        form: &Form,
    ) -> Extras {
        let is_aliased = matches!(form, Form::Introduction { from: Sender::Aliased, .. });
        let mut extras =
            Extras { salt: self.salt_for(now, message, is_aliased), ..self.news_for(conversation) };
        if matches!(form, Form::Introduction { .. }) {
            extras.handle = None;
        }
        let horizon = &mut conversation.sending.horizon;
        // Time that was only guessed has put off the end of what is still being sent.
        let latest = self.outbox.all_of(conversation.handle).rev().find(|(_, it, _)| !it.is_expired);
        latest.into_iter().for_each(|(_, it, _)| horizon.cover(it.sent, it.expiry));
        // A restored recipient may lack what they have confirmed, and that may outlive this message.
        if self.outbox.all_of(conversation.handle).next().is_some() || horizon.covers(message.expiry) {
            extras.gap_expiry = horizon.code(now, since_writing, message.lifetime);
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
        self.cover_spared(message)?;
        let envelope = match self.records.find::<Recipe>(Table::Recipe, serial)? {
            Some(recipe) => recipe.envelope(self.records.get::<Body>(Table::Body, serial)?.packed()),
            None => self.records.get(Table::Envelope, serial)?,
        };
        let seen_at = self.book.read(&self.records, message.handle, |known| known.seen_at)?;
        // The node that accepted the message may never have had the envelope that replaced it.
        let (age, again) = (now - message.sent, message.is_accepted && !sealed.is_replacement());
        self.tell_node(ToNode::Submit(Submit { request: None, envelope, age, again, seen_at, train: None }));
        Ok(())
    }

    /// A message that was spared lives longer than the next one would tell its recipient to wait for it.
    fn cover_spared(&mut self, message: &Outgoing) -> Result<(), Error> {
        let is_covered = |known: &Conversation| known.sending.horizon.covers(message.expiry);
        if message.is_accepted || self.book.read(&self.records, message.handle, is_covered)? {
            return Ok(());
        }
        self.with(message.handle, |_, conversation| {
            conversation.sending.horizon.cover(message.sent, message.expiry);
            Ok(())
        })
    }

    pub(super) fn accept(&mut self, now: Instant, serial: u64) {
        if let Some(message @ Outgoing { sealed: Some(sealed), is_accepted: false, .. }) =
            self.outbox.get(serial)
        {
            let by_clocks = message.by_clocks.map(|it| it.renewed(&self.readings(now), message.expiry - now));
            self.outbox.put(&mut self.records, serial, Outgoing { is_accepted: true, by_clocks, ..message });
            self.events.push(Event::Accepted { id: message.id, pos: sealed.pos });
        }
    }

    /// Stops sending a message. False if it is settled already.
    pub fn cancel(&mut self, now: Instant, id: MessageId) -> Result<bool, Error> {
        let Some((serial, message)) = self.outbox.unexpired(now).into_iter().find(|(_, it)| it.id == id)
        else {
            return Ok(false);
        };
        self.events.push(Event::Cancelled { id });
        self.abandon(serial, message);
        // So that the next message tells them not to wait for this one.
        self.with(message.handle, |client, conversation| {
            let horizon = &mut conversation.sending.horizon;
            *horizon = Horizon::default();
            for (_, other, _) in
                client.outbox.all_of(message.handle).filter(|(_, other, _)| !other.is_expired)
            {
                horizon.cover(other.sent, other.expiry);
            }
            Ok(true)
        })
    }

    pub(super) fn expire_due(&mut self, now: Instant) -> Result<(), Error> {
        let mut resealed = BTreeSet::new();
        while let Some((_, serial)) = self.outbox.deadline().filter(|&(at, _)| at <= now)
            && let Some(message) = self.outbox.get(serial)
        {
            self.tell_of_message(&message, Lateness::Ended);
            self.abandon(serial, message);
            resealed.extend(message.sealed.filter(Sealed::is_replacement).map(|_| message.handle));
        }
        resealed.into_iter().try_for_each(|handle| self.close_ranks(now, handle))
    }

    fn abandon(&mut self, serial: u64, message: Outgoing) {
        if message.class == Class::Bulk && !message.is_accepted {
            self.tell_node(ToNode::Forgo(serial));
        }
        let Some(sealed) = message.sealed else {
            return self.outbox.remove(&mut self.records, serial);
        };
        self.outbox.put(&mut self.records, serial, Outgoing { is_expired: true, ..message });
        self.release(sealed.bundle);
        let distant = self.outbox.among(message.handle, 0..=sealed.number.saturating_sub(EXPIRED_REACH));
        let forgotten: Vec<_> =
            distant.filter(|(_, old, _)| old.is_expired).map(|(serial, ..)| serial).collect();
        forgotten.into_iter().for_each(|serial| self.outbox.remove(&mut self.records, serial));
    }
}
