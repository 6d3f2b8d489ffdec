//! Making a message's envelope, and choosing what it has to say.

use std::time::Duration;

use harbor_bundle::app::{Outlook, Submit, ToNode};
use harbor_bundle::{Class, Instant, ReaderCheck};
use harbor_region::NodeId;

use super::Client;
use super::trains::Coupling;
use crate::seal::{Binding, Key, Print, Recipe, TAG_BYTES, Veil};
use crate::state::{Conversation, Outgoing, Sealed, Sealing, Table};
use crate::wire::{
    Aside, Car, Check, Extras, Form, GapExpiry, Header, Parent, ReturnAddress, Sender, Stamp, Written,
};
use crate::{Body, Error, Purpose, Storage};

/// With a shorter wait than this, the radios have two bytes to spare.
const IDLE_WAIT: Duration = Duration::from_secs(10);

impl<S: Storage> Client<S> {
    /// Gives a message the next number, and submits it. One that was sealed before keeps its number, mark and parent.
    pub(super) fn seal(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        serial: u64,
        message: Outgoing,
    ) -> Result<(), Error> {
        let body: Body = self.records.get(Table::Body, serial)?;
        if message.sealed.is_none() {
            self.number_earlier_check_ins(now, conversation, serial)?;
            self.announce_replaced(conversation, conversation.sending.count + 1, &body)?;
        }
        let (kind, lifetime) = (message.class.kind(), message.lifetime);
        let (handle, number) =
            (conversation.handle, message.sealed.map_or(conversation.sending.count + 1, |it| it.number));
        let form = self.form_for(conversation, number, &message);
        let since_writing = self.since_writing(now, &message);
        let mut extras = self.extras_for(now, conversation, (number, &message), since_writing, &form);
        extras.aside.withdrawn = self.tell_of_withdrawn(conversation, number, &message)?;
        let (naming, stamp) = (self.naming_of(&message), self.stamp_for(number, &message, &extras)?);
        let may_ratchet =
            message.sealed.is_none() && !matches!(form, Form::Introduction { from: Sender::Aliased, .. });
        let ratcheted = conversation.sending.ratchet.as_mut().filter(|_| may_ratchet).and_then(|ratchet| {
            let key = ratchet.take(number)?.key(Some(stamp.branch()))?;
            ratchet.split_off(|numbers| numbers.end <= number.into());
            Some((key, ratchet.id))
        });
        let (key, ratchet) = ratcheted.unzip();
        let implied = Check::implied(ratchet.zip(key.as_ref()), body.packed());
        extras.aside.check = Some(naming.check).filter(|&check| check != implied);
        let (header, mut plain, alias_key) = match form {
            Form::Introduction { from: Sender::Aliased, series, .. } => {
                let (mailbox, is_walk_up) =
                    (self.card_at(message.to_home).mailbox(), self.identity.is_walk_up);
                let address =
                    ReturnAddress { mailbox, is_walk_up, handle, series, number, extras: extras.flags() };
                let (public, key) = self.wear_alias(conversation);
                (public.to_vec(), [address.encode(), stamp.encode()].concat(), Some(key))
            }
            _ => (
                Header { stamp: Some(stamp), ..Header::new(extras.flags(), form) }.encode(),
                Vec::new(),
                None,
            ),
        };
        let session_bytes =
            if matches!(form, Form::Known { .. }) { header.len() } else { 1 + stamp.encode().len() };
        self.stats.spend(Purpose::Session, session_bytes);
        self.stats.spend(Purpose::FirstContact, header.len() + plain.len() - session_bytes);
        let written = self.date(now, (number, &message), since_writing, stamp, &extras).encode();
        self.stats.spend(Purpose::Written, written.len());
        plain.extend(written);
        plain.extend(extras.encode(&mut self.stats));
        plain.extend(body.packed());

        let key = alias_key.or(key).unwrap_or_else(|| match form {
            Form::Known { .. } => conversation.our_lasting_key(&self.card().key),
            _ => Key::lasting(&conversation.pair, &self.card().key),
        });
        let to = conversation.contact.card.key.mailbox(message.to_home);
        let binding = Binding {
            to,
            kind,
            lifetime,
            header: &header,
            series: 0,
            digest: Print::default(),
            is_dated: true,
        };
        let envelope = key.envelope(&binding, &plain);

        let (bundle, is_known) = (envelope.id(), matches!(form, Form::Known { .. }));
        let sealing = match message.sealed {
            _ if ratchet.is_some() => Sealing::Known,
            _ if conversation.contact.card.key.is_stand_in() || is_known && conversation.wears_alias() => {
                Sealing::Aliased
            }
            _ if is_known => Sealing::Known,
            None => Sealing::Introduced,
            Some(_) => Sealing::Again,
        };
        let sealed = if let Some(old) = message.sealed {
            self.release_with(old.bundle, bundle);
            Sealed { bundle, ratchet, sealing, ..old }
        } else {
            let (number, pos) = self.take_number(conversation, &message)?;
            Sealed { pos, number, bundle, ratchet, sealing, former_prints: None }
        };
        let sending = &mut conversation.sending;
        sending.horizon.cover(message.sent, message.expiry);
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

        self.stats.spend(Purpose::Tag, TAG_BYTES);
        self.stats.spend(Purpose::Text, body.packed().len());
        let train = match form {
            Form::Known { handle: their_handle, .. } if !conversation.wears_alias() => {
                let contact = conversation.contact.card.key;
                let coupling = Coupling { contact, ratchet, lifetime, their_handle, number, stamp };
                let car = Car { extras: extras.flags(), plain };
                self.offer_train((&key, &binding), coupling, sealed.bundle, car)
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
            reader: Some(ReaderCheck::of(bundle, &conversation.contact.card.key)),
        }));
        Ok(())
    }

    /// Gives out the next number and position.
    pub(super) fn take_number(
        &mut self,
        Conversation { handle, sending, .. }: &mut Conversation,
        message: &Outgoing,
    ) -> Result<(u32, u64), Error> {
        let (number, naming) = (sending.count + 1, self.naming_of(message));
        let before = self.records.digest_up_to(*handle, sending.count)?.unwrap_or_default();
        let print = naming.stamp(number, None, false).fingerprint(number, naming.check)[0];
        self.records.put_sent(*handle, number, naming.mark, before ^ print)?;
        (sending.count, sending.last_pos) = (number, sending.last_pos + 1);
        Ok((number, sending.last_pos))
    }

    fn stamp_for(&self, number: u32, message: &Outgoing, extras: &Extras) -> Result<Stamp, Error> {
        // They have a parent that they have confirmed, unless they were restored. After our own restore they may have
        // two with that number, or take a draft that has waited for one from before it.
        let states_parent = self.outbox.among(message.handle, number - 1..=number - 1).next().is_some()
            || extras.aside != Aside::default()
            || self.was_restored()
            || self.radio_wait(message.to_home).is_none();
        Ok(self.naming_of(message).stamp(
            number,
            self.records.mark_sent(message.handle, number - 1)?,
            states_parent,
        ))
    }

    /// Carriers lose and reorder, so until they have answered, every message introduces its sender.
    fn form_for(&self, conversation: &Conversation, number: u32, message: &Outgoing) -> Form {
        let is_new = message.sealed.is_none();
        let is_stranger = conversation.their_handle.is_none() || conversation.wears_alias();
        let is_aliased =
            is_stranger && message.class == Class::Emergency && is_new && !self.is_fast(message.to_home);
        match conversation.their_handle {
            Some(handle) if is_new && !conversation.sending.doubts_handle => Form::Known { handle, number },
            _ => Form::Introduction {
                from: if is_aliased { Sender::Aliased } else { self.veiled(conversation) },
                handle: conversation.handle,
                series: 0,
                number,
                replaces: None,
            },
        }
    }

    pub(super) fn veiled(&self, conversation: &Conversation) -> Sender {
        let to = &conversation.contact.card.key;
        match conversation.their_handle {
            Some(handle) if to.is_stand_in() => Sender::Known(handle),
            _ => Sender::Veiled(Veil::over(
                &self.identity,
                self.card_at(conversation.contact.card.home).home,
                to,
            )),
        }
    }

    /// The node has just said that an IP path leads there, so bytes cost nothing.
    fn is_fast(&self, to_home: NodeId) -> bool {
        self.link.outlook == Some((to_home, Outlook::Fast))
    }

    fn radio_wait(&self, to_home: NodeId) -> Option<Duration> {
        match self.link.outlook? {
            (home, Outlook::Slow { wait, .. }) if home == to_home => Some(wait),
            _ => None,
        }
    }

    /// More than the message's age, if it has waited while the app was closed.
    pub(super) fn since_writing(&self, now: Instant, message: &Outgoing) -> Duration {
        let by_wall = self.true_time(now).zip(message.written).map(|(unix, written)| unix - written);
        by_wall.unwrap_or_default().max(now - message.sent)
    }

    /// To the second, unless it is an ordinary text for the radios. Desks sort emergencies by it, and
    /// nothing else orders the first messages of two lives.
    fn date(
        &self,
        now: Instant,
        (number, message): (u32, &Outgoing),
        since_writing: Duration,
        stamp: Stamp,
        extras: &Extras,
    ) -> Written {
        let earlier = self.outbox.among(message.handle, 0..=number - 1).next();
        let may_reveal_gap = earlier.is_some() || extras.gap_expiry.is_some();
        // A date that is too early could put it above what was written before it.
        let Some(unix) = self.true_time_at_most(now) else {
            return if may_reveal_gap { self.guess_date(now, since_writing) } else { Written::Unknown };
        };
        let written = Instant::ZERO + (unix - Instant::ZERO).saturating_sub(since_writing);
        if may_reveal_gap && self.is_time_disputed(now) {
            return Written::disputed(written);
        }
        let begins_start = stamp.start.is_some_and(|(_, parent)| parent != Parent::Implied);
        let is_slow = message.class == Class::Normal
            && self.radio_wait(message.to_home).is_some_and(|wait| wait >= IDLE_WAIT || !begins_start);
        if since_writing > now - message.sent + Written::UNCOUNTED / 2 {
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
        (number, message): (u32, &Outgoing),
        since_writing: Duration,
        form: &Form,
    ) -> Extras {
        let (sending, is_resealed) = (&conversation.sending, message.sealed.is_some());
        let oldest = || self.outbox.all_of(message.handle).find(|(_, it, _)| !it.is_expired);
        let aside = Aside {
            is_resealed,
            restored_at: sending.restored_at.filter(|&first| first <= number),
            settled: if sending.they_forgot { oldest().map_or(number, |(.., it)| it.number) - 1 } else { 0 },
            former: self.former_names(message),
            ..Aside::default()
        };
        // A second envelope may prove to be a duplicate, whose news nobody reads.
        let mut extras =
            Extras { aside, ..if is_resealed { Extras::default() } else { self.news_for(conversation) } };
        // The text that said where we are may be stuck in a queue.
        if message.class == Class::Emergency && !is_resealed {
            extras.at = extras.at.or(self.away_at().map(|at| self.as_named_at(at, message.to_home)));
        }
        if matches!(form, Form::Introduction { .. }) {
            extras.handle = None;
        }
        let horizon = &mut conversation.sending.horizon;
        // Time that was only guessed has put off the end of what is still being sent.
        let latest = self.outbox.all_of(conversation.handle).rev().find(|(_, it, _)| !it.is_expired);
        latest.into_iter().for_each(|(_, it, _)| horizon.cover(it.sent, it.expiry));
        // A restored recipient may lack what they have confirmed, and that may outlive this message.
        if self.outbox.all_of(conversation.handle).next().is_some()
            || extras.aside.restored_at.is_some()
            || horizon.covers(message.expiry)
        {
            extras.gap_expiry = horizon.code(now, since_writing, message.lifetime);
        }
        // An emergency must stay short, and bulk may be slower than a receipt of its own.
        if message.class == Class::Normal && !is_resealed {
            extras.receipt = Self::take_riding_receipt(now, conversation, message.expiry);
        }
        extras
    }

    /// What any message or receipt tells them about us, while they don't know it.
    pub(super) fn news_for(&self, conversation: &mut Conversation) -> Extras {
        let away_at = self.away_at();
        let has_moved = std::mem::replace(&mut conversation.told_at, away_at) != away_at;
        let at = has_moved.then(|| away_at.unwrap_or(self.card().home));
        Extras {
            handle: (!conversation.they_know_our_handle).then_some(conversation.handle),
            at: at.map(|at| self.as_named_at(at, conversation.contact.card.home)),
            ..Extras::default()
        }
    }
}
