//! What an app that has gone back in time learns of the messages that it has forgotten sending.
//!
//! One piece of the [roster](super::roster) has a *trace* of each message that awaits a receipt, which is enough to check
//! that receipt and to time its expiry. It has no words. The piece also says what became of the drafts that had to wait,
//! as a copy of the app may still have those, and which groups have outlasted a block. The node keeps only the latest such piece.

use std::time::Duration;

use harbor_bundle::app::{Refusal, SINGLE_DEPOSIT, ToNode};
use harbor_bundle::{Instant, Lifetime, ResidentKey};
use serde::{Deserialize, Serialize};

use super::open::Expected;
use super::receive::Incoming;
use super::{Client, next_stamp_ms};
use crate::seal::{Key, Print, pair_secret};
use crate::state::{Conversation, Outgoing, Records, Table};
use crate::wire::{self, Form, Run};
use crate::{Card, Error, Event, GroupId, InGroup, MessageId, Storage};

/// So many traces, verdicts and groups always fit a text, and a post to a full group fits them.
const MOST_OF_EACH: usize = 64;
/// A receipt or a later piece may be close behind the piece that tells of a message.
const GRACE: Duration = Duration::from_secs(60);
/// A node of 0.5.0 keeps every piece, and would push the rest of the roster out. So that replaces them after this many bytes.
const MOST_PILED_BYTES: usize = 16 << 10;
/// Expiries are rounded up to this, so that a new attachment leaves the same bytes and the node writes nothing.
const GRAIN_MICROS: u64 = 10_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Trace {
    id: MessageId,
    to: Card,
    number: u32,
    /// In a piece it is by the later of two wall clocks, and in our records by the steady time.
    expiry: Instant,
    lifetime: Lifetime,
    /// For a copy of a post, its group and a number that its other copies share.
    post: Option<(GroupId, u16)>,
    /// The digests up to its own number, and up to those next to which a receipt's run is likely to begin or end.
    digests: [(u32, Print); 4],
    is_reported: bool,
}

impl Trace {
    /// It is not the message's own, which the resident may give to a new one.
    fn label(&self) -> MessageId {
        let named = wire::encode(&(self.post, self.post.is_none().then_some(self.id)));
        MessageId::of_group(blake3::hash(&named).as_bytes())
    }

    fn report(&self, group: Option<GroupId>, holds: bool) -> Event {
        Event::Forgotten { to: self.to.key, group, id: self.id, label: self.label(), holds }
    }
}

/// A draft was admitted, or else refused.
type Verdict = (MessageId, Option<Refusal>);
/// A group that the resident stayed in when she blocked whoever had added her, and the last byte of her turn there.
type KeptGroup = (GroupId, u8);

#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// Its author's latest restore.
    life: u64,
    stamp_ms: u64,
    traces: Vec<Trace>,
    verdicts: Vec<Verdict>,
    kept_groups: Vec<KeptGroup>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Traces {
    /// Of our latest piece, or zero.
    stamp_ms: u64,
    /// Oldest first.
    verdicts: Vec<Verdict>,
    pub kept_groups: Vec<KeptGroup>,
    /// The life and the stamp of the latest piece that we have no memory of, and those of its messages that we lack.
    heard: (u64, u64),
    recalled: Vec<Trace>,
    /// No piece of ours that this node hands back has a higher stamp.
    #[serde(skip)]
    attached_with_ms: u64,
    /// What such pieces have said.
    #[serde(skip)]
    forgotten_verdicts: Vec<Verdict>,
    #[serde(skip)]
    is_owed: bool,
    #[serde(skip)]
    piled_bytes: usize,
    /// What the bodies of the latest piece's messages say of groups, as a body may be large.
    #[serde(skip)]
    in_groups: Vec<(u64, Option<InGroup>)>,
}

impl Traces {
    pub fn load<S: Storage>(records: &Records<S>) -> Result<Self, Error> {
        records.get_or_default(Table::Traces, 0)
    }

    pub fn note_attachment(&mut self) {
        (self.attached_with_ms, self.is_owed) = (self.stamp_ms, self.stamp_ms > 0);
        self.piled_bytes = 0;
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn traces_deadline(&self) -> Option<Instant> {
        let expiries = self.traces.recalled.iter().filter(|it| !it.is_reported).map(|it| it.expiry);
        expiries.min().filter(|_| self.link.is_attached())
    }

    fn store_traces(&mut self) {
        self.records.put(Table::Traces, 0, &self.traces);
    }

    /// What another life was told when it asked admission for this draft.
    pub(super) fn forgotten_verdict(&self, serial: u64, id: MessageId) -> Option<Option<Refusal>> {
        let verdict = self.traces.forgotten_verdicts.iter().find(|it| it.0 == id);
        verdict.filter(|_| serial < self.first_serial).map(|it| it.1)
    }

    pub(super) fn note_verdict(&mut self, now: Instant, message: &Outgoing, refusal: Option<Refusal>) {
        if now - message.sent >= self.link.attached_for(now) {
            let verdicts = &mut self.traces.verdicts;
            verdicts.push((message.id, refusal));
            verdicts.drain(..verdicts.len().saturating_sub(MOST_OF_EACH));
            self.outbox.is_untraced = true;
        }
    }

    pub(super) fn keep_group(&mut self, group: KeptGroup) {
        let groups = &mut self.traces.kept_groups;
        if !groups.contains(&group) {
            groups.push(group);
            groups.drain(..groups.len().saturating_sub(MOST_OF_EACH));
            self.outbox.is_untraced = true;
            self.store_traces();
        }
    }

    fn trace_of(&self, serial: u64, in_group: Option<InGroup>) -> Result<Option<Trace>, Error> {
        let Some(Outgoing { id, handle, sent, expiry, lifetime, sealed: Some(sealed), .. }) =
            self.outbox.get(serial)
        else {
            return Ok(None);
        };
        let read = |it: &Conversation| (it.contact.card, it.sending.count);
        let (number, (to, count)) = (sealed.number, self.book.read(&self.records, handle, read)?);
        let post = match in_group {
            _ if to.key.is_stand_in() => return Ok(None),
            Some(InGroup::Upkeep(_)) => return Ok(None),
            Some(InGroup::Post(group)) => Some((group, (sent.as_micros() / 1000) as u16)),
            None => None,
        };
        let gap = self.outbox.among(handle, 0..=number - 1).next_back().map_or(0, |(.., it)| it.number);
        let mut digests = [number, number - 1, gap, count].map(|it| (it, Print::default()));
        for (number, digest) in &mut digests {
            *digest = self.records.digest_up_to(handle, *number)?.unwrap_or_default();
        }
        Ok(Some(Trace { id, to, number, expiry, lifetime, post, digests, is_reported: false }))
    }

    pub(super) fn drive_traces(&mut self, now: Instant) -> Result<(), Error> {
        // The node may have a later piece, or the receipt.
        if !self.link.is_attached() {
            return Ok(());
        }
        while let Some(trace) = self.traces.recalled.iter_mut().find(|it| !it.is_reported && it.expiry <= now)
        {
            trace.is_reported = true;
            let trace = *trace;
            self.store_traces();
            let group = trace.post.map(|(id, _)| id).filter(|&id| self.group(id).is_some());
            if group.is_none() {
                match self.meet_stranger(trace.to) {
                    Err(Error::TooManyConversations | Error::UnusableKey) => continue,
                    met => met?,
                };
            }
            self.events.push(trace.report(group, true));
        }
        // A piece that waited would be stale if the app were lost meanwhile. The node paces the copies for its mirror.
        if !self.outbox.is_untraced && !self.traces.is_owed {
            return Ok(());
        }
        let wall = self.gateways_wall(now).max(self.wall(now));
        if std::mem::take(&mut self.outbox.is_untraced) {
            self.traces.stamp_ms = next_stamp_ms(wall, self.traces.stamp_ms.max(self.traces.heard.1));
            self.store_traces();
        }
        self.traces.is_owed = false;
        let (mut traces, known) = (Vec::new(), std::mem::take(&mut self.traces.in_groups));
        // Words about groups take no room, unless there are very many.
        for serial in self.outbox.last_to_expire().take(4 * MOST_OF_EACH) {
            if traces.len() < MOST_OF_EACH {
                let in_group = known.iter().find(|it| it.0 == serial).map(|it| it.1);
                let in_group = in_group.map_or_else(|| self.in_group(serial), Ok)?;
                self.traces.in_groups.push((serial, in_group));
                traces.extend(self.trace_of(serial, in_group)?);
            }
        }
        traces.extend(self.traces.recalled.iter().filter(|it| !it.is_reported));
        traces.truncate(MOST_OF_EACH);
        for Trace { expiry, .. } in &mut traces {
            *expiry =
                Instant::from_micros((wall + (*expiry - now)).as_micros().next_multiple_of(GRAIN_MICROS));
        }
        let (verdicts, kept_groups) = (self.traces.verdicts.clone(), self.traces.kept_groups.clone());
        let piece =
            Piece { life: self.restore, stamp_ms: self.traces.stamp_ms, traces, verdicts, kept_groups };
        let sealed = self.roster_key().seal_loose(&[SINGLE_DEPOSIT], 0, &wire::encode(&piece));
        self.traces.piled_bytes += sealed.len();
        if self.traces.piled_bytes > MOST_PILED_BYTES {
            self.traces.piled_bytes = sealed.len();
            self.deposit_roster(now)?;
        }
        self.tell_node(ToNode::Deposit { sealed, replaces: false });
        Ok(())
    }

    /// True if it tells of any message that we lack.
    pub(super) fn recall_traces(&mut self, now: Instant, piece: Piece) -> Result<bool, Error> {
        let Piece { life, stamp_ms, traces, verdicts, kept_groups } = piece;
        kept_groups.into_iter().for_each(|group| self.keep_group(group));
        let (heard_life, heard_ms) = self.traces.heard;
        if life == self.restore && stamp_ms <= self.traces.attached_with_ms
            || (stamp_ms, life) <= (heard_ms, heard_life)
        {
            return Ok(false);
        }
        // An app that knows of its restore has withheld its drafts.
        if life == self.restore {
            self.events.push(Event::WentBack);
            self.traces.forgotten_verdicts = verdicts;
        }
        // Then its author has settled whatever it no longer lists, or has told the resident of it.
        let is_whole = traces.len() < MOST_OF_EACH;
        // A wrong clock may only put a report off.
        let wall = self.gateways_wall(now).min(self.wall(now));
        let mut earlier = std::mem::take(&mut self.traces.recalled);
        for mut trace in traces {
            let digest = self.digest_sent_to(&trace.to.key, trace.number)?;
            if digest != Some(trace.digests[0].1) && self.outbox.find_unexpired(now, trace.id).is_none() {
                trace.expiry = now + (trace.expiry - wall).min(trace.lifetime.duration()).max(GRACE);
                trace.is_reported = earlier.iter().any(|it| it.id == trace.id && it.is_reported);
                self.traces.recalled.push(trace);
            }
            earlier.retain(|it| it.id != trace.id);
        }
        earlier.iter().filter(|_| is_whole).for_each(|it| self.take_report_back(it));
        self.traces.heard = (life, stamp_ms);
        self.outbox.is_untraced = true;
        self.store_traces();
        Ok(!self.traces.recalled.is_empty())
    }

    /// That of a post stands while any of its copies is unconfirmed.
    fn take_report_back(&mut self, trace: &Trace) {
        if trace.is_reported && self.traces.recalled.iter().all(|it| it.label() != trace.label()) {
            self.events.push(trace.report(None, false));
        }
    }

    /// A receipt names a handle that we may have forgotten, or given to another. So it is tried for everyone.
    pub(super) fn try_receipt_on_recalled(&mut self, incoming: &Incoming<'_>) -> Result<(), Error> {
        let numbers = match (incoming.class(), incoming.header.form) {
            (None, Form::Known { number, .. }) => [1, number],
            (None, Form::Range { first, last, .. }) => [first, last],
            _ => return Ok(()),
        };
        for Trace { to: Card { key, .. }, .. } in self.traces.recalled.clone() {
            self.settle_recalled(key, numbers, &|client, Run { digest, .. }| {
                let expected = Expected { series: 0, digest, is_dated: false };
                pair_secret(&client.identity, &key).is_some_and(|pair| {
                    client.try_key(&Key::lasting(&pair, &key), incoming, expected).is_some()
                })
            })?;
        }
        Ok(())
    }

    /// For a receipt from this key, which `confirms` a run with these numbers if that has the right digest.
    pub(super) fn settle_recalled(
        &mut self,
        key: ResidentKey,
        [first, last]: [u32; 2],
        confirms: &dyn Fn(&mut Self, Run) -> bool,
    ) -> Result<(), Error> {
        let is_covered = |it: &Trace| it.to.key == key && (first..=last).contains(&it.number);
        if first == 0 || !self.traces.recalled.iter().any(is_covered) {
            return Ok(());
        }
        let up_to = |number| {
            let theirs = self.traces.recalled.iter().filter(|it| it.to.key == key);
            theirs.flat_map(|it| &it.digests).find(|it| it.0 == number).map(|it| it.1)
        };
        let before = up_to(first - 1).or(self.digest_sent_to(&key, first - 1)?);
        let Some(run) =
            before.zip(up_to(last)).map(|(before, after)| Run { first, last, digest: before ^ after })
        else {
            return Ok(());
        };
        if confirms(self, run) || confirms(self, run.confirming_no_name()) {
            while let Some(place) = self.traces.recalled.iter().position(is_covered) {
                let trace = self.traces.recalled.remove(place);
                self.take_report_back(&trace);
            }
            self.outbox.is_untraced = true;
            self.store_traces();
        }
        Ok(())
    }

    fn digest_sent_to(&self, key: &ResidentKey, number: u32) -> Result<Option<Print>, Error> {
        match self.book.handle_of(key) {
            Some(handle) => self.records.digest_up_to(handle, number),
            None => Ok((number == 0).then(Print::default)),
        }
    }
}
