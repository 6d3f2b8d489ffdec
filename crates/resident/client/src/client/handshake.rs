//! Fresh keys, and recovery when either app has gone back in time.
//!
//! No message waits for a handshake. The sender offers a fresh key, and the recipient answers with its
//! own and with what it has received. Both then have a new ratchet. If the recipient lacks a key, or remembers
//! another past, the sender seals again whatever has no receipt.

use std::time::Duration;

use harbor_bundle::app::Delivery;
use harbor_bundle::{BundleId, Instant, Kind, Lifetime};

use super::open::Expected;
use super::receive::{Incoming, Stop};
use super::{Client, next_stamp_ms};
use crate::seal::{Binding, Branch, Key, Leaf, Print, Ratchet, Rehearsal, Secret, fresh_public, fresh_root};
use crate::state::{Conversation, PendingOffer, Sealed, Sealing};
use crate::wire::{Answer, Check, Form, Handshake, Header, MOST_RUNS, Offer, Oldest};
use crate::{Discard, Doubt, Error, Event, FamilyEvent, Purpose, Storage, Trust};

/// A clock may read any year, and must leave room for the stamps after it.
const LATEST_STAMP_MS: u64 = 1 << 47;

/// It gives away nothing of the leaf's keys.
fn check_of(ratchet: u64, leaf: &Leaf) -> Option<Print> {
    Some(Check::implied(Some((ratchet, &leaf.key(Some(Branch::bough(0)))?)), b"harbor ratchet in use").print)
}

impl<S: Storage> Client<S> {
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
        // The clock ranks it above the offers of a forgotten life, if it is right.
        sending.offer_stamp =
            self.fresh_stamp_ms(now, 0).min(LATEST_STAMP_MS).max(sending.offer_stamp.saturating_add(1));
        let secret = self.random.draw();
        let oldest = self.outbox.all_of(conversation.handle).find(|(_, message, _)| !message.is_expired);
        let offer = Offer {
            stamp: sending.offer_stamp,
            public: self.fresh_public(&secret),
            next: sending.count + 1,
            ratchet: sending.ratchet.as_ref().map(|it| {
                (
                    it.id,
                    it.step(sending.count + 1)
                        .and_then(|step| check_of(it.id, &step.leaf()))
                        .unwrap_or_default(),
                )
            }),
            oldest: oldest.map(|(_, message, Sealed { number, ratchet, sealing, .. })| {
                let stamp = self.naming_of(&message).stamp(number, None, false);
                Oldest {
                    number,
                    mark: stamp.mark,
                    key: ratchet.map(|id| (id, stamp.branch())),
                    is_aliased: sealing == Sealing::Aliased,
                }
            }),
            restore: sending.restore,
        };
        if let Some(doubt) = offer.restore.map(Doubt::of_restore) {
            self.events.push(Event::Family(FamilyEvent::Told { to: conversation.contact.card.key, doubt }));
        }
        let to = conversation.their_handle.filter(|_| !may_be_forgotten && !conversation.wears_alias());
        let bundle = self.post_handshake(kind, conversation, to, &Handshake::Offer(offer));
        conversation.sending.offer =
            Some(PendingOffer { secret, bundle, oldest: oldest.map(|(.., it)| it.number) });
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
        let handle = conversation.handle;
        let form = match to {
            Some(to) => Form::KnownHandshake { to, handle },
            None => Form::Handshake { from: self.veiled(conversation), handle },
        };
        let binding = Binding {
            to: conversation.contact.card.mailbox(),
            kind,
            lifetime: Lifetime::DEFAULT,
            header: &Header::new(0, form).encode(),
            series: 0,
            digest: Print::default(),
            is_dated: false,
        };
        let envelope =
            Key::lasting(&conversation.pair, &self.card().key).envelope(&binding, &handshake.encode());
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
        let (now, handshake) = (incoming.now, Handshake::decode(&plain.ok_or(Discard::Unopened)?)?);
        conversation.shed_alias();
        match handshake {
            Handshake::Offer(offer) => {
                self.answer(incoming, conversation, their_handle, &offer)?;
                // Once for each restore, or two restored apps would void each other's offers for ever.
                let is_restored =
                    offer.restore.is_some_and(|it| conversation.inbox.restore.replace(it) != Some(it));
                if let Some(doubt) = offer.restore.filter(|_| is_restored).map(Doubt::of_restore) {
                    let from = conversation.contact.card.key;
                    self.events.push(Event::Family(FamilyEvent::Heard { from, doubt }));
                }
                if Self::learn_handle(conversation, their_handle) || is_restored {
                    self.make_up_for_their_restore(now, conversation)?;
                }
            }
            Handshake::Answer(answer) => self.take_up(now, conversation, their_handle, &answer)?,
            Handshake::Overtaken { offer, stamp } => {
                self.awaited_offer(conversation, offer)?;
                conversation.sending.offer_stamp = stamp;
                self.offer_as(incoming.delivery.envelope.kind, now, conversation, true);
            }
            Handshake::Greeting { asks: true, .. } => self.introduce_ourselves(conversation, false),
            // These have no stamp that counts, so a replay of one must change nothing.
            Handshake::Identity
            | Handshake::Greeting { .. }
            | Handshake::FormerOffer
            | Handshake::FormerAnswer
            | Handshake::FormerOvertaken => {}
        }
        Ok(())
    }

    fn answer(
        &mut self,
        incoming: &Incoming<'_>,
        conversation: &mut Conversation,
        their_handle: u32,
        offer: &Offer,
    ) -> Result<(), Stop> {
        let ((stamp, last_print), print) = (conversation.inbox.offer, Print::of(&offer.public));
        if conversation.contact.trust == Trust::Blocked {
            // They get no answer, but nothing more is sealed under a key that they may have lost.
            if offer.stamp > stamp && offer.restore.is_some_and(|it| conversation.inbox.restore != Some(it)) {
                conversation.sending.ratchet = None;
            }
            return Err(Discard::Blocked.into());
        }
        // To answer it would delete the ratchets of later offers, and one of those may be in use.
        if offer.stamp <= stamp {
            if print != last_print {
                let (kind, overtaken) =
                    (incoming.delivery.envelope.kind, Handshake::Overtaken { offer: print, stamp });
                self.post_handshake(kind, conversation, Some(their_handle), &overtaken);
            }
            return Err(Discard::Duplicate.into());
        }
        conversation.inbox.offer = (offer.stamp, print);
        if !self.has_room_for_ratchet(incoming.now, conversation)? {
            return Ok(());
        }
        let secret = self.random.draw();
        let root = self.fresh_root(&conversation.pair, &secret, offer.public).ok_or(Discard::Malformed)?;
        let (log, Oldest { number: oldest, mark, key, is_aliased }) =
            (&conversation.inbox.log, offer.oldest.unwrap_or_default());
        let has_oldest = log.has(oldest, mark);
        let has_key = match key {
            Some((id, branch)) => {
                self.leaf_of(conversation, id, oldest)?.and_then(|it| it.key(Some(branch))).is_some()
            }
            None => !is_aliased || conversation.alias.is_some() || self.was_restored(),
        };
        let answer = Answer {
            offer: print,
            public: self.fresh_public(&secret),
            can_open: (has_oldest || has_key)
                && offer.ratchet.map_or(Ok(true), |it| self.shares_ratchet(conversation, it, offer.next))?,
            has_oldest,
            runs: log.runs_among(oldest..offer.next, mark).take(MOST_RUNS).collect(),
        };
        let ratchet = Ratchet::new(answer.ratchet_id(offer.stamp), offer.next, root);
        let left = conversation.inbox.add_ratchet(ratchet, offer.ratchet.map(|(id, _)| id));
        self.retire(incoming.now, conversation.handle, left)?;
        self.post_handshake(Kind::Receipt, conversation, Some(their_handle), &Handshake::Answer(answer));
        Ok(())
    }

    /// Two lives that answer one offer give their ratchets the same id one time in 65,536. Only an offerer who has gone
    /// back in time can name a number whose key is gone.
    fn shares_ratchet(
        &self,
        conversation: &Conversation,
        (id, check): (u64, Print),
        next: u32,
    ) -> Result<bool, Error> {
        let ours = self.leaf_of(conversation, id, next)?.and_then(|leaf| check_of(id, &leaf));
        Ok(self.knows_ratchet(conversation, id)? && ours.is_none_or(|ours| ours == check))
    }

    fn fresh_public(&mut self, secret: &Secret) -> [u8; 32] {
        self.identity.rehearsal.as_mut().map_or_else(|| fresh_public(secret), |lab| lab.fresh_public(secret))
    }

    fn fresh_root(&mut self, pair: &Secret, mine: &Secret, theirs: [u8; 32]) -> Option<Secret> {
        let rehearsed = self.identity.rehearsal.as_mut().and_then(|lab| lab.fresh_root(pair, mine, theirs));
        rehearsed.or_else(|| fresh_root(pair, mine, theirs))
    }

    /// Our latest offer, if it is unanswered and its key has this print.
    fn awaited_offer<'a>(
        &mut self,
        conversation: &'a Conversation,
        print: Print,
    ) -> Result<&'a PendingOffer, Discard> {
        let offer = conversation.sending.offer.as_ref();
        offer.filter(|it| Print::of(&self.fresh_public(&it.secret)) == print).ok_or(Discard::Duplicate)
    }

    fn take_up(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        their_handle: u32,
        answer: &Answer,
    ) -> Result<(), Stop> {
        let (handle, &PendingOffer { ref secret, oldest, .. }) =
            (conversation.handle, self.awaited_offer(conversation, answer.offer)?);
        let root = self.fresh_root(&conversation.pair, secret, answer.public).ok_or(Discard::Malformed)?;
        (conversation.sending.offer, conversation.sending.restore) = (None, None);
        answer.runs.iter().try_for_each(|&run| self.settle(now, conversation, run))?;
        let is_unsettled = oldest.is_some_and(|it| self.outbox.among(handle, it..=it).next().is_some());
        if Self::learn_handle(conversation, their_handle) || !answer.can_open {
            let count = conversation.sending.offered_at_count;
            self.make_up_for_their_restore(now, conversation)?;
            conversation.sending.offered_at_count = count;
        }
        if answer.has_oldest && is_unsettled {
            self.seal_again(now, conversation, Sealing::Again)?;
        }
        // They keep only a few ratchets at hand, so unexpired messages never span more than two.
        let sending = &mut conversation.sending;
        let in_use = sending.ratchet.as_ref().map(|ratchet| ratchet.id);
        let unexpired = self.outbox.all_of(handle).filter(|(_, message, _)| !message.is_expired);
        if unexpired.filter_map(|(_, _, sealed)| sealed.ratchet).all(|id| Some(id) == in_use) {
            let id = answer.ratchet_id(sending.offer_stamp);
            sending.ratchet = Some(Ratchet::new(id, sending.offered_at_count + 1, root));
        }
        (sending.is_confirmed, sending.doubts_handle, conversation.they_know_our_handle) =
            (true, false, true);
        Ok(())
    }
}

/// Leaves two apps as one message each way over a fast path would: each knows the other, and has a
/// fresh ratchet. Only the handshakes are played, so the next message each way is at `pos` 1.
/// It is for setting up the lab: neither app may have a link open, and their events are dropped.
pub fn acquaint<S: Storage>(a: &mut Client<S>, b: &mut Client<S>, now: Instant) -> Result<(), Error> {
    let (secret, pair) = (Rehearsal::pair_secret(&a.identity, &b.identity), [a, b]);
    let mut rehearsal = Some(Box::default());
    let others = [0, 1].map(|side| {
        let card = pair[1 - side].card();
        crate::Card { home: pair[side].local_name(pair[1 - side].full_name(card.home)), ..card }
    });
    for (side, card) in others.into_iter().enumerate() {
        if pair[side].recognize(card)?.is_none() {
            let conversation = pair[side].meet(card, Trust::Accepted, secret.clone())?;
            pair[side].book.add(conversation);
        }
    }
    for side in [0, 1] {
        let handle = pair[side].handle_for(others[side])?;
        let theirs = pair[1 - side].handle_for(others[1 - side])?;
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
            let (client, delivery) = (
                &mut *pair[1 - side],
                Delivery {
                    number: 0,
                    envelope,
                    age: Duration::ZERO,
                    counting: harbor_bundle::Counting::Broken,
                    urgent: false,
                },
            );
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

#[cfg(test)]
mod tests {
    use harbor_region::NodeId;

    use super::*;
    use crate::{Identity, MemoryStorage};

    /// Whether Ana's next handshake tells her to seal again, if Ben's ratchet has her id and perhaps another root.
    fn finds_restore(has_other_root: bool) -> Result<bool, Error> {
        let now = Instant::from_micros(1 << 50);
        let open =
            |it| Client::open(Identity::new([it; 32], NodeId(0)), MemoryStorage::default(), [it; 32], now);
        let mut apps = [open(1)?, open(2)?];
        let [ana, ben] = &mut apps;
        acquaint(ana, ben, now)?;
        ben.with(0, |ben, Conversation { inbox, .. }| {
            if has_other_root {
                inbox.ratchets[0] = Ratchet::new(inbox.ratchets[0].id, 1, ben.random.draw());
            }
            Ok(())
        })?;
        ana.with(0, |ana, conversation| {
            ana.offer(now, conversation, false);
            Ok(())
        })?;
        for side in [0, 1] {
            for (_, envelope, _) in std::mem::take(&mut apps[side].link.unsaved) {
                let delivery = Delivery {
                    number: 0,
                    envelope,
                    age: Duration::ZERO,
                    counting: harbor_bundle::Counting::Broken,
                    urgent: false,
                };
                apps[1 - side].handle_delivery(now, &delivery)?;
            }
        }
        apps[0].drive(now)?;
        Ok(std::iter::from_fn(|| apps[0].poll_event()).any(|it| matches!(it, Event::Restored { .. })))
    }

    #[test]
    fn another_lifes_ratchet_with_the_same_id_does_not_pass_for_the_one_in_use() {
        assert_eq!([false, true].map(|it| finds_restore(it).unwrap()), [false, true]);
    }
}
