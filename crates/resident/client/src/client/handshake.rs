//! Fresh keys, and recovery when either app has gone back in time.
//!
//! No message waits for a handshake. The sender offers a fresh key, and the recipient answers with its
//! own and with what it has received. If that agrees with what was sent, both have a new ratchet. If
//! not, the sender begins a new series, and seals anew whatever has no receipt.

use std::time::Duration;

use harbor_bundle::app::Delivery;
use harbor_bundle::{BundleId, Instant, Kind, Lifetime};

use super::open::Expected;
use super::receive::{Incoming, Stop};
use super::{Client, next_stamp_ms};
use crate::seal::{Binding, Key, Print, Ratchet, Rehearsal, Secret, fresh_public, fresh_root};
use crate::state::{Conversation, PendingOffer, Sending};
use crate::wire::{Answer, Form, Handshake, Header, MOST_RUNS, Offer, Written};
use crate::{Discard, Error, Event, Purpose, Storage, Trust};

impl<S: Storage> Client<S> {
    pub(super) fn restart_series(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
    ) -> Result<(), Error> {
        self.events.push(Event::Restored { contact: conversation.contact.card.key });
        self.renumber(now, conversation)
    }

    /// A restore seals anew before any gateway has said how old the backup is. What then proves to have expired has
    /// not left, and its new number would be a gap for a message that the recipient may well have.
    pub(super) fn close_ranks(&mut self, now: Instant, handle: u32) -> Result<(), Error> {
        self.with(handle, |client, conversation| {
            let Sending { restored_ms, offer, is_confirmed, review_at, .. } = &conversation.sending;
            if restored_ms.is_some() && offer.is_none() && !is_confirmed && !client.link.is_attached() {
                let review_at = *review_at;
                client.renumber(now, conversation)?;
                conversation.sending.review_at = review_at;
            }
            Ok(())
        })
    }

    /// Begins a series, and seals in it all that is unsettled and has not expired.
    fn renumber(&mut self, now: Instant, conversation: &mut Conversation) -> Result<(), Error> {
        let old = std::mem::take(&mut conversation.sending);
        conversation.sending = Sending {
            series: self.fresh_series(now, old.series),
            last_pos: old.last_pos,
            offered_ms: old.offered_ms,
            restored_ms: old.restored_ms,
            review_at: old.restored_ms.map(|_| now),
            ..Sending::default()
        };
        (conversation.they_know_our_handle, conversation.told_at) = (false, None);
        let unsettled: Vec<_> = self.outbox.all_of(conversation.handle).collect();
        unsettled.iter().for_each(|&(serial, ..)| self.outbox.withdraw(serial));
        for (serial, message, sealed) in unsettled {
            if message.is_expired {
                self.outbox.remove(&mut self.records, serial);
            } else {
                self.leave_place(serial, old.series, &sealed)?;
                self.seal(now, conversation, serial, message)?;
            }
        }
        Ok(())
    }

    /// If they may have forgotten us, the offer says who we are.
    pub(super) fn offer(&mut self, now: Instant, conversation: &mut Conversation, may_be_forgotten: bool) {
        self.offer_as(Kind::Receipt, now, conversation, may_be_forgotten);
    }

    pub(super) fn offer_as(
        &mut self,
        kind: Kind,
        now: Instant,
        conversation: &mut Conversation,
        may_be_forgotten: bool,
    ) {
        let sending = &mut conversation.sending;
        if let Some(unanswered) = sending.offer.take() {
            self.recall(unanswered.bundle);
        }
        (sending.offered_ms, sending.offered_at_count) =
            (next_stamp_ms(now, sending.offered_ms), sending.count);
        let secret = self.random.draw();
        let oldest = self.outbox.all_of(conversation.handle).find(|(_, message, _)| !message.is_expired);
        let offer = Offer {
            stamp_ms: sending.offered_ms,
            public: self.fresh_public(&secret),
            series: sending.series,
            next: sending.count + 1,
            ratchet: sending.ratchet.as_ref().map(|ratchet| ratchet.id),
            oldest: oldest.map(|(_, _, sealed)| (sealed.number, sealed.ratchet)),
            restored_ms: sending.restored_ms,
        };
        let to = conversation.their_handle.filter(|_| !may_be_forgotten && !conversation.wears_alias());
        let bundle = self.post_handshake(kind, conversation, to, &Handshake::Offer(offer));
        conversation.sending.offer = Some(PendingOffer { secret, bundle });
    }

    pub(super) fn post_handshake(
        &mut self,
        kind: Kind,
        conversation: &Conversation,
        to: Option<u32>,
        handshake: &Handshake,
    ) -> BundleId {
        let purpose =
            if *handshake == Handshake::Identity { Purpose::FirstContact } else { Purpose::Handshake };
        self.post_encoded((kind, purpose), conversation, to, &handshake.encode())
    }

    fn post_encoded(
        &mut self,
        (kind, purpose): (Kind, Purpose),
        conversation: &Conversation,
        to: Option<u32>,
        plain: &[u8],
    ) -> BundleId {
        let handle = conversation.handle;
        let form = match to {
            Some(to) => Form::KnownHandshake { to, handle },
            None => Form::Handshake { from: self.veiled(conversation), handle },
        };
        let binding = Binding {
            to: conversation.contact.card.mailbox(),
            kind,
            lifetime: Lifetime::DEFAULT,
            header: &Header { extras: 0, branch: None, form }.encode(),
            series: 0,
            digest: Print::default(),
            is_dated: false,
        };
        let envelope = Key::lasting(&conversation.pair, &self.card().key).envelope(&binding, plain);
        self.stats.spend(purpose, envelope.sealed.len());
        // By way of their home, as a stale hint may be the very reason for the silence.
        self.post(envelope, None)
    }

    pub(super) fn receive_handshake(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        their_handle: u32,
    ) -> Result<(), Stop> {
        let plain = self.try_key(&conversation.their_lasting_key(), incoming, Expected::default());
        let (handshake, answered) = Handshake::decode(&plain.ok_or(Discard::Unopened)?)?;
        conversation.shed_alias();
        let must_restart = match handshake {
            // It has no stamp, so a replay of it must change nothing.
            Handshake::Identity => return Ok(()),
            Handshake::Offer(offer) => {
                self.answer(incoming.now, conversation, their_handle, &offer)?;
                // Once for each restore, or two restored apps would restart each other for ever.
                offer.restored_ms.is_some_and(|at| conversation.inbox.restored_ms.replace(at) != Some(at))
            }
            Handshake::Answer(answer) => {
                let agrees = self.take_up(incoming.now, conversation, &answer, answered)?;
                self.supersede_locked(conversation);
                !agrees
            }
            Handshake::Overtaken { stamp_ms, series } => {
                let sending = &mut conversation.sending;
                if sending.offer.is_none() || stamp_ms != sending.offered_ms || series < sending.series {
                    return Err(Discard::Duplicate.into());
                }
                sending.series = series;
                true
            }
        };
        if Self::learn_handle(conversation, their_handle) || must_restart {
            self.restart_series(incoming.now, conversation)?;
        }
        Ok(())
    }

    fn answer(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        their_handle: u32,
        offer: &Offer,
    ) -> Result<(), Stop> {
        if conversation.contact.trust == Trust::Blocked {
            return Err(Discard::Blocked.into());
        }
        let (last_ms, series) = (conversation.inbox.offered_ms(offer.series), conversation.inbox.latest_id());
        if last_ms == Some(offer.stamp_ms) {
            return Err(Discard::Duplicate.into());
        }
        // To answer it would delete the ratchets of later offers, and one of those may be in use.
        if last_ms > Some(offer.stamp_ms) || offer.series < series {
            let overtaken = Handshake::Overtaken { stamp_ms: offer.stamp_ms, series };
            self.post_handshake(Kind::Receipt, conversation, Some(their_handle), &overtaken);
            return Err(Discard::Duplicate.into());
        }
        let secret = self.random.draw();
        let root = self.fresh_root(&conversation.pair, &secret, offer.public).ok_or(Discard::Malformed)?;
        let index = self.find_or_begin_series(now, conversation, offer.series)?;
        if index.is_some() {
            conversation.inbox.note_offer(offer.series, offer.stamp_ms);
        }
        let mut answer = Answer {
            stamp_ms: offer.stamp_ms,
            public: self.fresh_public(&secret),
            can_open: false,
            runs: Vec::new(),
        };
        if let Some(series) = index.map(|index| &mut conversation.inbox.series[index]) {
            let left = series.add_ratchet(Ratchet::new(answer.ratchet_id(), offer.next, root), offer.ratchet);
            self.retire(conversation.handle, series.id, left)?;
            let (oldest, ratchet) = offer.oldest.unwrap_or((offer.next, None));
            let has_key =
                |id| series.ratchets.iter().any(|known| known.id == id && known.step(oldest).is_some());
            answer.can_open =
                series.has(oldest) || (series.has_room_for(oldest) && ratchet.is_none_or(has_key));
            answer.runs = series.runs_from(oldest).take(MOST_RUNS).collect();
        }
        let (clock, answered) = (Written::Unknown.encode(), Print::of(&offer.public));
        let plain = [&Handshake::Answer(answer).encode()[..], &clock, &answered.0].concat();
        self.post_encoded((Kind::Receipt, Purpose::Handshake), conversation, Some(their_handle), &plain);
        Ok(())
    }

    fn fresh_public(&mut self, secret: &Secret) -> [u8; 32] {
        self.identity.rehearsal.as_mut().map_or_else(|| fresh_public(secret), |lab| lab.fresh_public(secret))
    }

    fn fresh_root(&mut self, pair: &Secret, mine: &Secret, theirs: [u8; 32]) -> Option<Secret> {
        let rehearsed = self.identity.rehearsal.as_mut().and_then(|lab| lab.fresh_root(pair, mine, theirs));
        rehearsed.or_else(|| fresh_root(pair, mine, theirs))
    }

    /// False if they remember another past than we do.
    fn take_up(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        answer: &Answer,
        answered: Option<Print>,
    ) -> Result<bool, Discard> {
        let sending = &mut conversation.sending;
        let offer = sending
            .offer
            .as_ref()
            .filter(|_| answer.stamp_ms == sending.offered_ms)
            .ok_or(Discard::Duplicate)?;
        // A life that we have forgotten may have made an offer with the same stamp.
        let public = self.fresh_public(&offer.secret);
        if answered.is_some_and(|print| print != Print::of(&public)) {
            return Err(Discard::Duplicate);
        }
        let root =
            self.fresh_root(&conversation.pair, &offer.secret, answer.public).ok_or(Discard::Malformed)?;
        // They keep only a few ratchets, so unexpired messages must never span more than two.
        let in_use = sending.ratchet.as_ref().map(|ratchet| ratchet.id);
        let unexpired = self.outbox.all_of(conversation.handle).filter(|(_, message, _)| !message.is_expired);
        if unexpired.filter_map(|(_, _, sealed)| sealed.ratchet).all(|id| Some(id) == in_use) {
            sending.ratchet = Some(Ratchet::new(answer.ratchet_id(), sending.offered_at_count + 1, root));
        }
        (sending.offer, sending.restored_ms, sending.is_confirmed) = (None, None, true);
        conversation.they_know_our_handle = true;
        let disputed = answer.runs.iter().filter(|&&run| !self.settle(now, conversation, run)).count();
        Ok(answer.can_open && disputed == 0)
    }
}

/// Leaves two apps as one message each way over a fast path would: each knows the other, and has a
/// fresh ratchet. Only the handshakes are played, so the next message each way is at `pos` 1.
/// It is for setting up the lab: neither app may have a link open, and their events are dropped.
pub fn acquaint<S: Storage>(a: &mut Client<S>, b: &mut Client<S>, now: Instant) -> Result<(), Error> {
    let (secret, pair) = (Rehearsal::pair_secret(&a.identity, &b.identity), [a, b]);
    let mut rehearsal = Some(Box::default());
    for side in [0, 1] {
        let card = pair[1 - side].card();
        if pair[side].recognize(card)?.is_none() {
            let conversation = pair[side].meet(card, Trust::Accepted, secret.clone())?;
            pair[side].book.add(conversation);
        }
    }
    for side in [0, 1] {
        let handle = pair[side].handle_for(pair[1 - side].card())?;
        let theirs = pair[1 - side].handle_for(pair[side].card())?;
        pair[side].with(handle, |client, conversation| {
            conversation.their_handle = Some(theirs);
            client.identity.rehearsal = rehearsal.take();
            client.offer(now, conversation, false);
            rehearsal = client.identity.rehearsal.take();
            Ok(())
        })?;
    }
    for side in [0, 1, 0] {
        for (_, envelope, _) in std::mem::take(&mut pair[side].link.unsaved) {
            let (client, delivery) =
                (&mut *pair[1 - side], Delivery { number: 0, envelope, age: Duration::ZERO, urgent: false });
            client.identity.rehearsal = rehearsal.take();
            let received = client.handle_delivery(now, &delivery);
            rehearsal = client.identity.rehearsal.take();
            received?;
        }
    }
    for client in pair {
        client.drive(now)?;
        while client.poll_event().is_some() {}
        client.stats = crate::Stats::default();
    }
    Ok(())
}
