//! A conversation's timers: the choices that depend on what the network can do.

use std::time::Duration;

use harbor_bundle::app::{Outlook, ToNode};
use harbor_bundle::{Class, Instant, Mailbox};

use super::{Client, next_stamp_ms};
use crate::state::{Conversation, Sending, Waiting};
use crate::{Error, Storage};

const HOUR: Duration = Duration::from_secs(3600);
/// Silence for this long may mean that one app was restored. Over IP, asking costs nothing.
const FAST_PATIENCE: Duration = Duration::from_secs(60);
/// Over radio, silence is normal for hours in a storm, and a handshake costs as much as four texts.
const SLOW_PATIENCE: Duration = Duration::from_secs(6 * 3600);
/// Receipts go only when no text waits, so under a backlog one may take many times a text's wait.
const RECEIPT_WAITS: u32 = 24;
/// It leaves time to recover from a restore within the default lifetime.
const LONGEST_PATIENCE: Duration = Duration::from_secs(24 * 3600);
/// A phone is mostly put away within this time.
const SHORT_VISIT: Duration = Duration::from_secs(120);
const URGENT_PATIENCE: Duration = Duration::from_secs(5 * 60);
/// The least and the most that the identity after an alias is given by radio.
const IDENTITY_PATIENCE: [Duration; 2] = [Duration::from_secs(5 * 60), Duration::from_secs(50 * 60)];
/// Over radio an answer may be long in coming, and the next offer would void it.
const SLOW_ANSWER: Duration = HOUR;
/// Reviews come at doubling times up to this, which is therefore the most by which an offer is late.
const LONGEST_REVIEW_GAP: Duration = HOUR;
/// How long a stolen ratchet stays useful while a fast path is up.
const FAST_RENEWAL: Duration = Duration::from_secs(7 * 24 * 3600);
/// Over radio, a handshake waits until it adds about 1% to the conversation's bytes.
const SLOW_RENEWAL_MESSAGES: u32 = 400;

impl<S: Storage> Client<S> {
    pub(super) fn wake(&mut self, now: Instant, conversation: &mut Conversation) {
        let card = conversation.contact.card;
        if conversation.review_at().is_some_and(|at| at <= now) {
            conversation.awaits_outlook = true;
            if self.asking.insert((card.mailbox(), conversation.handle)) {
                self.tell_node(ToNode::AskWay(card.mailbox()));
            }
        }
    }

    pub(super) fn handle_way(&mut self, now: Instant, to: Mailbox, outlook: Outlook) -> Result<(), Error> {
        for (_, handle) in Vec::from_iter(self.asking.extract_if((to, 0)..=(to, u32::MAX), |_| true)) {
            self.with(handle, |client, conversation| {
                conversation.awaits_outlook = false;
                client.review_receipts(now, conversation, outlook);
                client.review_sending(now, conversation, outlook);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// A message has been sealed.
    pub(super) fn await_receipt(now: Instant, sending: &mut Sending, is_urgent: bool) {
        sending.waiting.get_or_insert(Waiting { since: now, is_urgent }).is_urgent |= is_urgent;
        let review_at = now + FAST_PATIENCE;
        sending.review_at = Some(sending.review_at.map_or(review_at, |at| at.min(review_at)));
    }

    /// A receipt has come, so they are there and can read us.
    pub(super) fn note_progress(&mut self, now: Instant, conversation: &mut Conversation) {
        let (is_waiting, is_nameless) = (self.is_waiting(conversation), conversation.wears_alias());
        let sending = &mut conversation.sending;
        sending.waiting =
            sending.waiting.filter(|_| is_waiting).map(|waiting| Waiting { since: now, ..waiting });
        let is_due = wants_renewal(now, sending) || sending.restore.is_some() || is_nameless;
        sending.review_at = if is_due { Some(now) } else { is_waiting.then_some(now + FAST_PATIENCE) };
    }

    fn is_waiting(&self, conversation: &Conversation) -> bool {
        self.outbox.all_of(conversation.handle).rev().any(|(_, message, _)| !message.is_expired)
    }

    /// Makes an offer if the keys are old, if receipts have stopped, or if we were restored.
    fn review_sending(&mut self, now: Instant, conversation: &mut Conversation, outlook: Outlook) {
        if conversation.sending.review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        // A handshake needs both identities. Theirs is on its way, and comes with their next offer too.
        if conversation.contact.card.key.is_stand_in() {
            return;
        }
        let is_waiting = self.is_waiting(conversation);
        let is_nameless = conversation.wears_alias() && conversation.sending.is_confirmed;
        let sending = &mut conversation.sending;
        if let Some(waiting) = sending.waiting.as_mut().filter(|waiting| waiting.is_urgent) {
            let mut unsettled = self.outbox.all_of(conversation.handle);
            waiting.is_urgent =
                unsettled.any(|(_, sent, _)| sent.class == Class::Emergency && !sent.is_expired);
        }
        let waited = sending.waiting.map_or(Duration::ZERO, |waiting| now - waiting.since);
        // The receipt may be on its way from the last node, and an answer would have to follow this app by radio.
        let is_passing = self.away_at().is_some() && self.link.attached_for(now) < SHORT_VISIT;
        let patience = match outlook {
            Outlook::Fast if is_passing && !sending.waiting.is_some_and(|it| it.is_urgent) => SLOW_PATIENCE,
            Outlook::Fast => FAST_PATIENCE,
            Outlook::Slow { .. } if sending.waiting.is_some_and(|waiting| waiting.is_urgent) => {
                URGENT_PATIENCE
            }
            Outlook::Slow { wait, .. } => wait
                .saturating_mul(RECEIPT_WAITS)
                .clamp(SLOW_PATIENCE, LONGEST_PATIENCE)
                .max(wait.saturating_mul(4)),
            // Their home may be gone for good, while an heir knows where they are.
            Outlook::NoPath => SLOW_PATIENCE,
        };
        let oldest = self.outbox.all_of(conversation.handle).find(|(_, message, _)| !message.is_expired);
        let age = oldest.map_or(waited, |(_, message, _)| waited.max(now - message.sent));
        let is_stuck = waited >= patience && sending.since_offer(now) >= offer_gap(sending, age, outlook);
        // While messages wait too, an offer that waits is no more lost than they are.
        let renews = wants_renewal(now, sending)
            && !(is_waiting && sending.offer.is_some())
            && (outlook == Outlook::Fast
                || sending.count - sending.offered_at_count >= SLOW_RENEWAL_MESSAGES);
        if is_waiting {
            sending.review_at = Some(
                now + waited.clamp(FAST_PATIENCE, if is_passing { SHORT_VISIT } else { LONGEST_REVIEW_GAP }),
            );
        }
        // They have answered our alias, and shown no sign of the identity that followed it. An offer says it again.
        let names_us = is_nameless && reminds(now, sending, outlook);
        if is_stuck || renews || names_us || (sending.restore.is_some() && sending.offer.is_none()) {
            let may_be_forgotten = is_stuck || sending.restore.is_some() || sending.offer.is_some();
            self.offer(now, conversation, may_be_forgotten);
        }
    }
}

/// Offers come each time that the `age` of the oldest message with no receipt has grown fourfold, and later twofold,
/// however many others are sent or settled meanwhile. More would take the air that the messages need.
fn offer_gap(sending: &Sending, age: Duration, outlook: Outlook) -> Duration {
    let least =
        if sending.offer.is_some() && outlook != Outlook::Fast { SLOW_ANSWER } else { Duration::ZERO };
    (age * 3 / 4).min(SLOW_PATIENCE).max(age / 2).max(least)
}

/// The identity is as slow as a receipt. Its time counts from the first review that misses it, and is shorter once
/// the backlog is. Nobody should be nameless for hours after an emergency, so only a second offer waits that long.
fn reminds(now: Instant, sending: &mut Sending, outlook: Outlook) -> bool {
    if sending.offered_ms == 0 {
        sending.offered_ms = next_stamp_ms(now, 0);
    }
    let [least, most] = IDENTITY_PATIENCE;
    let patience = match outlook {
        _ if sending.offer.is_some() => SLOW_PATIENCE,
        Outlook::Fast => FAST_PATIENCE,
        Outlook::Slow { wait, .. } => wait.saturating_mul(RECEIPT_WAITS).clamp(least, most),
        Outlook::NoPath => most,
    };
    let left = patience.saturating_sub(sending.since_offer(now)).min(least);
    if !left.is_zero() {
        sending.review_at = sending.review_at.into_iter().chain([now + left]).min();
    }
    left.is_zero()
}

fn wants_renewal(now: Instant, sending: &Sending) -> bool {
    let is_fresh = sending.ratchet.is_some() && sending.offer.is_none();
    let is_first = sending.offered_ms == 0;
    sending.is_confirmed
        && (is_first || sending.since_offer(now) >= if is_fresh { FAST_RENEWAL } else { HOUR })
}
