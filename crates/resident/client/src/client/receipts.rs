//! Receipts: when to send them, and whether to believe them.
//!
//! A receipt names a whole run of messages, and its tag covers that run's digest. So it is good only
//! for the very messages that were sent, and a later receipt makes up for a lost one.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{BundleId, Envelope, Instant, Kind, Lifetime, Mailbox};
use harbor_region::NodeId;

use super::Client;
use super::open::Expected;
use super::receive::{Incoming, Stop};
use crate::log::Owed;
use crate::seal::{Binding, Key};
use crate::state::{Conversation, Hold};
use crate::wire::{Cancelled, Extras, Form, Header, Run};
use crate::{Discard, Error, Event, Purpose, Storage};

/// A message that came this fast met no queue, so its receipt needn't ask about the way back.
const FAST_AGE: Duration = Duration::from_secs(2);
/// With a shorter wait than this the radios have time to spare, and nothing is gained by holding back.
const CALM_WAIT: Duration = Duration::from_secs(30);
/// On such radios a duplicate of this age has outlived its receipt, and the next may be eight hours away.
const CROSSING: Duration = Duration::from_secs(3600);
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

/// Nothing in one is random, so the app that it is for can seal it too.
pub struct Receipt {
    pub to: Mailbox,
    /// That app's.
    pub handle: u32,
    pub kind: Kind,
    pub lifetime: Lifetime,
    pub run: Run,
}

impl Receipt {
    pub fn seal(&self, key: &Key, extras: u8, plain: &[u8]) -> Envelope {
        let &Self { to, handle, kind, lifetime, run: Run { first, last, digest } } = self;
        let form = if first == 1 {
            Form::Known { handle, number: last }
        } else {
            Form::Range { handle, first, last }
        };
        let header = &Header::new(extras, form).encode();
        key.envelope(&Binding { to, kind, lifetime, header, series: 0, digest, is_dated: false }, plain)
    }
}

impl<S: Storage> Client<S> {
    /// Returns the receipt that the message is owed.
    pub(super) fn hold_receipt(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        age: Duration,
    ) -> Owed {
        let (now, delivery) = (incoming.now, incoming.delivery);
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
        if delivery.urgent { Owed::Urgent } else { Owed::Ordinary }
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
            Outlook::Slow { wait, .. } if has_time && (wait >= CALM_WAIT || hold.travelled() < CROSSING) => {
                Path::Queued
            }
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
        let inbox = Some(&mut conversation.inbox).filter(|inbox| inbox.owed() == Owed::Ordinary)?;
        let (run, _) = inbox.take_owed().next()?;
        if inbox.owed() == Owed::Nothing {
            conversation.hold = None;
        }
        Some(run)
    }

    /// Sends all that are owed. On a slow path, one takes back an earlier one that it covers.
    pub(super) fn send_receipts(&mut self, conversation: &mut Conversation, path: Path) {
        let (Some(hold), Some(handle)) = (conversation.hold.take(), conversation.their_handle) else {
            return;
        };
        for (run, owed) in Vec::from_iter(conversation.inbox.take_owed()) {
            let kind = if owed == Owed::Urgent { Kind::UrgentReceipt } else { Kind::Receipt };
            let extras = self.news_for_receipt(conversation);
            // It holds nothing that a resident wrote, and must open whatever either app has forgotten.
            let key = conversation.our_lasting_key(&self.card().key);
            let (to, lifetime) = (conversation.contact.card.mailbox(), hold.lifetime);
            let news = extras.encode(&mut self.stats);
            let envelope = Receipt { to, handle, kind, lifetime, run }.seal(&key, extras.flags(), &news);
            let is_same = |(earlier, ..): &mut (BundleId, _)| *earlier == envelope.id();
            if path == Path::Queued
                && extras == Extras::default()
                && conversation.slow_receipt.take_if(is_same).is_some()
            {
                continue;
            }
            self.stats.spend(Purpose::Receipt, envelope.sealed.len() - news.len());
            let bundle = self.post(envelope, conversation.seen_at);
            let is_covered = |&mut (_, first): &mut _| (run.first..=run.last).contains(&first);
            if let Some((earlier, ..)) = conversation.slow_receipt.take_if(is_covered)
                && earlier != bundle
            {
                self.recall(earlier);
            }
            if path != Path::Fast && kind == Kind::Receipt {
                conversation.slow_receipt = Some((bundle, run.first));
            }
        }
    }

    /// A place on the home's own island counts as home. To name it would save no air, and nobody could foresee the receipt.
    fn news_for_receipt(&self, conversation: &mut Conversation) -> Extras {
        let home = self.card().home;
        let island = |node: NodeId| {
            self.plan
                .as_ref()
                .filter(|plan| node.index() < plan.region.nodes.len())
                .map(|plan| plan.island_of(node))
        };
        if self.away_at().and_then(island).is_none_or(|here| Some(here) != island(home)) {
            return self.news_for(conversation);
        }
        let told_afar = conversation.told_at.filter(|&told| island(told) != island(home));
        let at = told_afar.map(|_| self.as_named_at(home, conversation.contact.card.home));
        let told_at = conversation.told_at.filter(|_| at.is_none());
        let news = Extras { at, ..self.news_for(conversation) };
        conversation.told_at = told_at;
        news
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
        let run = self.run_sent(conversation, first, last)?.ok_or(unknown)?;
        let former = Some((conversation.sending.former_series, run)).filter(|&(series, _)| series != 0);
        let open = |(series, run @ Run { digest, .. })| {
            Some((
                run,
                self.try_lasting_keys(conversation, incoming, Expected { series, digest, is_dated: false })?
                    .0,
            ))
        };
        let mut readings = [(0, run), (0, run.confirming_no_name())].into_iter().chain(former);
        let (run, plain) = readings.find_map(open).ok_or(Discard::Unopened)?;
        let extras = Extras::take(incoming.header.extras, &mut &plain[..])?;
        if is_settled {
            return Err(Discard::Duplicate.into());
        }
        self.settle(incoming.now, conversation, run)?;
        Ok(self.take_news(conversation, incoming, &extras)?)
    }

    fn is_settled(&self, conversation: &Conversation, first: u32, last: u32) -> bool {
        (first..=conversation.sending.count).contains(&last)
            && self.outbox.among(conversation.handle, first..=last).next().is_none()
    }

    /// What we sent with these numbers.
    fn run_sent(
        &self,
        Conversation { handle, sending, .. }: &Conversation,
        first: u32,
        last: u32,
    ) -> Result<Option<Run>, Error> {
        if first == 0 || !(first..=sending.count).contains(&last) {
            return Ok(None);
        }
        let digests =
            self.records.digest_up_to(*handle, first - 1)?.zip(self.records.digest_up_to(*handle, last)?);
        Ok(digests.map(|(before, after)| Run { first, last, digest: before ^ after }))
    }

    /// Reports the messages of an authentic run as delivered, if it is what we sent.
    pub(super) fn settle(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        run: Run,
    ) -> Result<(), Error> {
        self.settle_recalled(conversation.contact.card.key, [run.first, run.last], &|_, sent| sent == run)?;
        let is_it = |sent: &Run| [*sent, sent.confirming_no_name()].contains(&run);
        let sent = self.run_sent(conversation, run.first, run.last)?.filter(is_it);
        if sent.is_none() || self.is_settled(conversation, run.first, run.last) {
            return Ok(());
        }
        let last =
            self.outbox.among(conversation.handle, run.last..=run.last).find_map(|(_, it, _)| it.naming);
        if sent != Some(run) {
            self.starts.end(conversation.handle);
        } else if let Some((start, naming)) = self.starts.by_handle.get_mut(&conversation.handle).zip(last) {
            start.confirm(naming, run.last);
        }
        let delivered: Vec<_> = self.outbox.among(conversation.handle, run.first..=run.last).collect();
        for (serial, message, sealed) in delivered {
            self.accept(now, serial)?;
            self.outbox.remove(&mut self.records, serial);
            self.events.push(Event::Delivered { id: message.id });
            self.release(sealed.bundle);
        }
        let runs_before = conversation.sending.cancelled.len();
        conversation.sending.note_confirmed(run.last);
        // A message names only a few runs, so the rest may need one more.
        let has_more_room = conversation.sending.cancelled.len() < runs_before;
        let is_untold = |(it, told_in): &(Cancelled, Option<u32>)| {
            told_in.is_none() && (it.is_replaced || has_more_room && it.last < conversation.sending.count)
        };
        if conversation.sending.cancelled.first().is_some_and(is_untold) {
            self.groups.owed_blanks.insert(conversation.contact.card.key);
        }
        self.note_progress(now, conversation);
        Ok(())
    }
}
