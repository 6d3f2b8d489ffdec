//! Receipts: when to send them, and whether to believe them.
//!
//! A receipt names a whole run of messages, and its tag covers that run's digest. So it is good only
//! for the very bytes that were sent, and a later receipt makes up for a lost one.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{BundleId, Instant, Kind};

use super::Client;
use super::open::Expected;
use super::receive::{Incoming, Stop};
use crate::seal::{Binding, Print, TAG_BYTES};
use crate::state::{Conversation, Hold, Owed};
use crate::wire::{Extras, Form, Header, Run};
use crate::{Discard, Event, Purpose, Storage};

/// A message that came this fast met no queue, so its receipt needn't ask about the way back.
const FAST_AGE: Duration = Duration::from_secs(2);
/// With a shorter wait than this the radios have time to spare, and nothing is gained by holding back.
const CALM_WAIT: Duration = Duration::from_secs(30);
/// The app may go offline for good at any time, and then a held receipt is never sent.
const LONGEST_HOLD: Duration = Duration::from_secs(20 * 60);
/// A phone that was opened a moment ago is soon closed, so a hold is at most this many times the stay so far.
const STAY_FACTOR: u32 = 4;
/// Reviews begin this far apart and double, so receipts follow soon after a short outage.
const REVIEW_GAPS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(120)];
/// A receipt leaves while the sender's patience is at least this many times the expected wait.
const SAFETY_FACTOR: u32 = 8;

/// What lies ahead of a receipt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Path {
    Fast,
    Slow,
    /// Slow, with time to spare. A duplicate more likely crossed its receipt than outlived it, so only every
    /// second one is answered.
    Queued,
}

impl<S: Storage> Client<S> {
    pub(super) fn owe_receipt(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        series: usize,
        number: u32,
        age: Duration,
    ) {
        let (now, delivery) = (incoming.now, incoming.delivery);
        conversation.inbox.series[series]
            .owe(number, if delivery.urgent { Owed::Urgent } else { Owed::Ordinary });
        let lifetime = delivery.envelope.lifetime;
        let expiry = Hold::expiry(now, lifetime, age);
        let hold = conversation.hold.get_or_insert(Hold { since: now, review_at: now, expiry, lifetime });
        *hold = Hold {
            review_at: now,
            expiry: hold.expiry.min(expiry),
            lifetime: hold.lifetime.max(lifetime),
            ..*hold
        };
        if delivery.urgent || delivery.age < FAST_AGE {
            self.prompt_receipts.push(conversation.handle);
        }
    }

    /// Holds receipts back while the radios are busy, so that one covers more or rides on a reply.
    pub(super) fn review_receipts(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        outlook: Outlook,
    ) {
        let Some(hold) = &mut conversation.hold else { return };
        // The last mile's backlog is short-lived, and what a distant node has heard of it is stale.
        if let Outlook::Slow { wait, is_last_mile: false } = outlook {
            let held = now - hold.since;
            // Half the wait, so as not to miss the planned window that it may stand for.
            let gap = held.clamp(REVIEW_GAPS[0], REVIEW_GAPS[1]).min(wait / 2);
            let longest = LONGEST_HOLD.min(self.link.attached_for(hold.since) * STAY_FACTOR);
            let has_time = (hold.expiry - now) / SAFETY_FACTOR > wait && held + gap <= longest;
            if wait >= CALM_WAIT && has_time {
                hold.review_at = now + gap;
                return;
            }
        }
        let has_time = (hold.expiry - now) / SAFETY_FACTOR > hold.travelled();
        let path = match outlook {
            Outlook::Fast => Path::Fast,
            Outlook::Slow { .. } if has_time => Path::Queued,
            _ => Path::Slow,
        };
        self.send_receipts(conversation, path);
    }

    pub(super) fn take_riding_receipt(
        now: Instant,
        conversation: &mut Conversation,
        expiry: Instant,
    ) -> Option<Run> {
        // A reply with less time left than the receipt has could take it along when it expires.
        conversation.hold.filter(|hold| expiry - now >= (hold.expiry - now) / 2)?;
        let series = conversation.inbox.series.last_mut().filter(|series| series.owed() == Owed::Ordinary)?;
        let (run, _) = series.take_owed().next()?;
        if conversation.inbox.series.iter().all(|series| series.owed() == Owed::Nothing) {
            conversation.hold = None;
        }
        Some(run)
    }

    /// Sends all that are owed. On a slow path, one takes back an earlier one that it covers.
    pub(super) fn send_receipts(&mut self, conversation: &mut Conversation, path: Path) {
        let (Some(hold), Some(handle)) = (conversation.hold.take(), conversation.their_handle) else {
            return;
        };
        let mut due = Vec::new();
        for series in &mut conversation.inbox.series {
            let id = series.id;
            due.extend(series.take_owed().map(|(run, owed)| (id, run, owed)));
        }
        for (series, run, owed) in due {
            let kind = if owed == Owed::Urgent { Kind::UrgentReceipt } else { Kind::Receipt };
            let form = match run {
                Run { first: 1, last, .. } => Form::Known { handle, number: last },
                Run { first, last, .. } => Form::Range { handle, first, last },
            };
            let extras = self.news_for(conversation);
            let header = Header { extras: extras.flags(), branch: None, form }.encode();
            let plain = extras.encode(&mut self.stats);
            let (to, lifetime) = (conversation.contact.card.mailbox(), hold.lifetime);
            let binding =
                Binding { to, kind, lifetime, header: &header, series, digest: run.digest, is_dated: false };
            // It holds nothing that a resident wrote, and must open whatever either app has forgotten.
            let envelope = conversation.our_lasting_key(&self.card().key).envelope(&binding, &plain);
            let is_same = |(earlier, ..): &mut (BundleId, _, _)| *earlier == envelope.id();
            if path == Path::Queued
                && extras == Extras::default()
                && conversation.slow_receipt.take_if(is_same).is_some()
            {
                continue;
            }
            self.stats.spend(Purpose::Receipt, header.len() + TAG_BYTES);
            let bundle = self.post(envelope, conversation.seen_at);
            let is_covered =
                |&mut (_, id, first): &mut _| id == series && (run.first..=run.last).contains(&first);
            if let Some((earlier, ..)) = conversation.slow_receipt.take_if(is_covered)
                && earlier != bundle
            {
                self.recall(earlier);
            }
            if path != Path::Fast && kind == Kind::Receipt {
                conversation.slow_receipt = Some((bundle, series, run.first));
            }
        }
    }

    pub(super) fn receive_receipt(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        first: u32,
        last: u32,
    ) -> Result<(), Stop> {
        let is_settled = self.is_settled(conversation, first, last);
        let unknown = if is_settled { Discard::Stale } else { Discard::Unopened };
        let digest = self.digest_of(conversation, first, last).ok_or(unknown)?;
        let expected = Expected { series: conversation.sending.series, digest, is_dated: false };
        let plain = self.try_lasting_keys(conversation, incoming, expected);
        let extras = Extras::take(incoming.header.extras, &mut &plain.ok_or(Discard::Unopened)?[..])?;
        if is_settled {
            return Err(Discard::Duplicate.into());
        }
        self.settle(incoming.now, conversation, Run { first, last, digest });
        Ok(self.take_news(conversation, incoming, &extras)?)
    }

    fn is_settled(&self, conversation: &Conversation, first: u32, last: u32) -> bool {
        (first..=conversation.sending.count).contains(&last)
            && self.outbox.among(conversation.handle, first..=last).next().is_none()
    }

    /// The digest of what we sent with these numbers.
    fn digest_of(&self, conversation: &Conversation, first: u32, last: u32) -> Option<Print> {
        let up_to = |number| match number {
            0 => Some(Print::default()),
            _ if number == conversation.sending.count => Some(conversation.sending.digest),
            _ => self.outbox.digest_up_to(conversation.handle, number),
        };
        Some(up_to(first.checked_sub(1).filter(|&before| before < last)?)? ^ up_to(last)?)
    }

    /// Reports the messages of an authentic run as delivered. False if it is not what we sent.
    pub(super) fn settle(&mut self, now: Instant, conversation: &mut Conversation, run: Run) -> bool {
        if self.is_settled(conversation, run.first, run.last) {
            return true;
        }
        if self.digest_of(conversation, run.first, run.last) != Some(run.digest) {
            return false;
        }
        let delivered: Vec<_> = self.outbox.among(conversation.handle, run.first..=run.last).collect();
        for (serial, message, sealed) in delivered {
            self.accept(now, serial);
            self.outbox.remove(&mut self.records, serial);
            self.events.push(Event::Delivered { id: message.id });
            self.release(sealed.bundle);
        }
        conversation.sending.is_confirmed = true;
        self.note_progress(now, conversation);
        true
    }
}
