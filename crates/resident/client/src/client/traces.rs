//! What an app that has gone back in time learns of the messages that it has forgotten sending.
//!
//! A list in the [roster](super::roster) has a *trace* of each message that awaits a receipt, which is enough to check
//! that receipt and to time its expiry. It has no words. Its first page also says what became of the drafts that had to wait,
//! as a copy of the app may still have those, and which groups have outlasted a block. Each page is a piece with its own stamp,
//! of which the node keeps only the latest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::{Refusal, ToNode, list_header};
use harbor_bundle::{Instant, ResidentKey};

use super::open::Expected;
use super::receive::Incoming;
use super::trace_pieces::{KeptGroup, Piece, Trace, Verdict};
use super::{Client, next_stamp_ms};
use crate::seal::{Key, Print, pair_secret};
use crate::state::{Conversation, Outgoing, Pages, Table};
use crate::wire::{Form, Run};
use crate::{Error, Event, InGroup, MessageId, Storage};

/// So many traces, verdicts and groups always fit a text. A page has more than its length only if several lives have used it.
const MOST_OF_EACH: usize = 64;
/// A receipt or a later piece may be close behind the piece that tells of a message.
const GRACE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Traces {
    /// Oldest first.
    verdicts: Vec<Verdict>,
    pub kept_groups: Vec<KeptGroup>,
    /// What pieces that we have no memory of have said.
    forgotten_verdicts: Vec<Verdict>,
    pages: BTreeMap<u16, Page>,
    /// When each page's next recalled message expires.
    expiries: BTreeSet<(Instant, u16)>,
    /// The node is to be given every page, whether or not it has changed.
    is_owed: bool,
}

#[derive(Default)]
struct Page {
    /// Of our latest piece, or zero.
    stamp_ms: u64,
    /// The life and the stamp of the latest piece that we have no memory of, and those of its messages that we lack.
    heard: (u64, u64),
    recalled: Vec<Trace>,
    /// Its entry among the expiries.
    next_expiry: Option<Instant>,
    /// No piece of ours that this node hands back has a higher stamp.
    attached_with_ms: u64,
    /// What the bodies of the latest piece's messages say of groups, as a body may be large.
    in_groups: Vec<(u64, Option<InGroup>)>,
}

impl Page {
    fn unreported(&self) -> impl Iterator<Item = &Trace> {
        self.recalled.iter().filter(|it| !it.is_reported)
    }
}

/// A page's record: its stamp, what only the first page has, and what it has heard.
type Stored = (u64, Vec<Verdict>, Vec<KeptGroup>, (u64, u64), Vec<Trace>);

impl Traces {
    /// After a change to what a page has recalled.
    fn index(&mut self, number: u16, pages: &mut Pages) {
        let page = self.pages.entry(number).or_default();
        pages.set_recalled(number, page.unreported().count());
        let next = page.unreported().map(|it| it.expiry).min();
        if let Some(expiry) = std::mem::replace(&mut page.next_expiry, next) {
            self.expiries.remove(&(expiry, number));
        }
        self.expiries.extend(page.next_expiry.map(|expiry| (expiry, number)));
    }

    pub fn note_attachment(&mut self) {
        self.pages.values_mut().for_each(|page| page.attached_with_ms = page.stamp_ms);
        self.owe_all();
    }

    /// The node may lack some page.
    pub fn owe_all(&mut self) {
        self.is_owed = true;
    }

    fn page(&mut self, page: u16) -> &mut Page {
        self.pages.entry(page).or_default()
    }

    /// What a page has besides its traces.
    fn extras(&self, page: u16) -> (Vec<Verdict>, Vec<KeptGroup>) {
        if page == 0 { (self.verdicts.clone(), self.kept_groups.clone()) } else { Default::default() }
    }

    fn recalled(&self) -> impl Iterator<Item = &Trace> {
        self.pages.values().flat_map(|page| &page.recalled)
    }

    /// The page of the first that is wanted, and its place there.
    fn find_recalled(&self, is_wanted: impl Fn(&Trace) -> bool) -> Option<(u16, usize)> {
        self.pages
            .iter()
            .find_map(|(&number, page)| Some((number, page.recalled.iter().position(&is_wanted)?)))
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn load_traces(&mut self, rows: impl Iterator<Item = u64>) -> Result<(), Error> {
        for row in rows {
            let (stamp_ms, verdicts, groups, heard, recalled): Stored =
                self.records.get(Table::Traces, row)?;
            self.traces.verdicts.extend(verdicts);
            self.traces.kept_groups.extend(groups);
            self.traces.pages.insert(row as u16, Page { stamp_ms, heard, recalled, ..Page::default() });
            self.traces.index(row as u16, &mut self.outbox.pages);
        }
        Ok(())
    }

    pub(super) fn traces_deadline(&self) -> Option<Instant> {
        self.traces.expiries.first().map(|&(expiry, _)| expiry).filter(|_| self.link.is_attached())
    }

    fn store_traces(&mut self, page: u16) {
        let ((verdicts, groups), Page { stamp_ms, heard, recalled, .. }) =
            (self.traces.extras(page), self.traces.page(page));
        let stored: Stored = (*stamp_ms, verdicts, groups, *heard, recalled.clone());
        self.records.put(Table::Traces, page.into(), &stored);
        self.traces.index(page, &mut self.outbox.pages);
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
            self.outbox.pages.stale.insert(0);
        }
    }

    pub(super) fn keep_group(&mut self, group: KeptGroup) {
        let groups = &mut self.traces.kept_groups;
        if !groups.contains(&group) {
            groups.push(group);
            groups.drain(..groups.len().saturating_sub(MOST_OF_EACH));
            self.outbox.pages.stale.insert(0);
            self.store_traces(0);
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
        while let Some(&(expiry, page)) = self.traces.expiries.first().filter(|it| it.0 <= now)
            && let Some(trace) =
                self.traces.page(page).recalled.iter_mut().find(|it| !it.is_reported && it.expiry == expiry)
        {
            trace.is_reported = true;
            let trace = *trace;
            self.store_traces(page);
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
        let mut changed = std::mem::take(&mut self.outbox.pages.stale);
        let mut due = changed.clone();
        if std::mem::take(&mut self.traces.is_owed) {
            due.extend(self.traces.pages.iter().filter(|(_, page)| page.stamp_ms > 0).map(|(&page, _)| page));
            // An earlier release had one page.
            changed.extend(self.outbox.pages.in_use().filter(|&page| page > 0 && due.insert(page)));
        }
        // The node calls a message saved together with the pages that it has by then, so these go first.
        let later = std::mem::take(&mut self.packets.staged);
        let result =
            due.into_iter().try_for_each(|page| self.deposit_page(now, page, changed.contains(&page)));
        self.packets.staged.extend(later);
        result
    }

    fn deposit_page(&mut self, now: Instant, page: u16, has_changed: bool) -> Result<(), Error> {
        let wall = self.gateways_wall(now).max(self.wall(now));
        if has_changed {
            let Page { stamp_ms, heard, .. } = self.traces.page(page);
            *stamp_ms = next_stamp_ms(wall, heard.1.max(*stamp_ms));
            self.store_traces(page);
        }
        let (mut traces, known) = (Vec::new(), std::mem::take(&mut self.traces.page(page).in_groups));
        for serial in Vec::from_iter(self.outbox.pages.serials(page)) {
            let in_group = known.iter().find(|it| it.0 == serial).map(|it| it.1);
            let in_group = in_group.map_or_else(|| self.in_group(serial), Ok)?;
            self.traces.page(page).in_groups.push((serial, in_group));
            traces.extend(self.trace_of(serial, in_group)?);
        }
        traces.extend(self.traces.page(page).unreported());
        for Trace { expiry, .. } in &mut traces {
            *expiry = wall + (*expiry - now);
        }
        let ((verdicts, kept_groups), stamp_ms) = (self.traces.extras(page), self.traces.page(page).stamp_ms);
        let piece = Piece { life: self.restore, stamp_ms, traces, verdicts, kept_groups };
        let sealed = self.roster_key().seal_loose(&list_header(page), 0, &piece.pack());
        self.tell_node(ToNode::Deposit { sealed, replaces: false });
        Ok(())
    }

    /// True if it tells of any message that we lack.
    pub(super) fn recall_traces(&mut self, now: Instant, page: u16, piece: Piece) -> Result<bool, Error> {
        let Piece { life, stamp_ms, traces, verdicts, kept_groups } = piece;
        kept_groups.into_iter().for_each(|group| self.keep_group(group));
        let &mut Page { heard: (heard_life, heard_ms), attached_with_ms, .. } = self.traces.page(page);
        if life == self.restore && stamp_ms <= attached_with_ms || (stamp_ms, life) <= (heard_ms, heard_life)
        {
            return Ok(false);
        }
        // An app that knows of its restore has withheld its drafts.
        if life == self.restore {
            self.events.push(Event::WentBack);
            if page == 0 {
                self.traces.forgotten_verdicts = verdicts;
            }
        }
        // Then its author has settled whatever it no longer lists, or has told the resident of it. Version 0.6.0 cut a full page short.
        let is_whole = traces.len() < MOST_OF_EACH;
        // A wrong clock may only put a report off.
        let wall = self.gateways_wall(now).min(self.wall(now));
        let mut earlier = std::mem::take(&mut self.traces.page(page).recalled);
        for mut trace in traces {
            let digest = self.digest_sent_to(&trace.to.key, trace.number)?;
            if digest != Some(trace.digests[0].1) && self.outbox.find_unexpired(now, trace.id).is_none() {
                trace.expiry = now + (trace.expiry - wall).min(trace.lifetime.duration()).max(GRACE);
                trace.is_reported = earlier.iter().any(|it| it.id == trace.id && it.is_reported);
                self.traces.page(page).recalled.push(trace);
            }
            earlier.retain(|it| it.id != trace.id);
        }
        earlier.iter().filter(|_| is_whole).for_each(|it| self.take_report_back(it));
        self.traces.page(page).heard = (life, stamp_ms);
        let has_any = !self.traces.page(page).recalled.is_empty();
        self.outbox.pages.stale.insert(page);
        self.store_traces(page);
        self.move_excess(page);
        Ok(has_any)
    }

    /// Each life may have filled the page before it heard of the last one's.
    fn move_excess(&mut self, page: u16) {
        let room = MOST_OF_EACH.saturating_sub(self.outbox.pages.serials(page).count());
        // A page that another life may have used would be replaced by that life's piece.
        let life = self.restore as u16;
        let others = (0..=u16::MAX).map(|step| life.wrapping_add(step) | 1 << 15);
        while self.traces.page(page).unreported().count() > room
            && let Some(other) =
                others.clone().find(|&it| self.traces.page(it).unreported().count() < MOST_OF_EACH)
            && let Some(place) = self.traces.page(page).recalled.iter().rposition(|it| !it.is_reported)
        {
            let trace = self.traces.page(page).recalled.remove(place);
            if self.traces.recalled().all(|it| it.id != trace.id) {
                self.traces.page(other).recalled.push(trace);
            }
            self.outbox.pages.stale.insert(other);
            [page, other].into_iter().for_each(|it| self.store_traces(it));
        }
    }

    /// That of a post stands while any of its copies is unconfirmed.
    fn take_report_back(&mut self, trace: &Trace) {
        if trace.is_reported && self.traces.recalled().all(|it| it.label() != trace.label()) {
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
        for key in BTreeSet::from_iter(self.traces.recalled().map(|it| it.to.key)) {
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
        if first == 0 || !self.traces.recalled().any(is_covered) {
            return Ok(());
        }
        let up_to = |number| {
            let theirs = self.traces.recalled().filter(|it| it.to.key == key);
            theirs.flat_map(|it| &it.digests).find(|it| it.0 == number).map(|it| it.1)
        };
        let before = up_to(first - 1).or(self.digest_sent_to(&key, first - 1)?);
        let Some(run) =
            before.zip(up_to(last)).map(|(before, after)| Run { first, last, digest: before ^ after })
        else {
            return Ok(());
        };
        if confirms(self, run) || confirms(self, run.confirming_no_name()) {
            let mut changed = BTreeSet::new();
            while let Some((page, place)) = self.traces.find_recalled(is_covered) {
                let trace = self.traces.page(page).recalled.remove(place);
                self.take_report_back(&trace);
                changed.insert(page);
            }
            changed.iter().for_each(|&page| self.store_traces(page));
            self.outbox.pages.stale.extend(changed);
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
