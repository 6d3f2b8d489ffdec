//! The state machine. Each file here adds one of its jobs.

mod alerts;
mod alias;
mod blocks;
mod calls;
mod check_ins;
mod checks;
mod contacts;
mod counties;
mod devices;
mod foresight;
mod former;
mod groups;
mod handshake;
mod link;
mod open;
mod overdue;
mod prints;
mod receipts;
mod receive;
mod releases;
mod repeats;
mod restore;
mod review;
mod roster;
mod roster_blocks;
mod roster_family;
mod rumours;
mod seal;
mod send;
mod show;
mod spare_keys;
mod time;
mod trace_pieces;
mod traces;
mod trains;
mod unread;
mod withdrawing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use harbor_bundle::app::ToNode;
use harbor_bundle::{Instant, Mailbox};
use harbor_region::Plan;

use alerts::Alerts;
pub use alerts::{AlertStanding, KnownAlert, Term};
pub use calls::enrol;
pub use contacts::LONGEST_NAME_BYTES;
pub use handshake::acquaint;
use link::Link;

use crate::clock::Clock;
use crate::seal::Secret;
use crate::state::{Book, Calls, Conversation, Outbox, Profile, Records, Starts, Table};
use crate::{Card, Error, Event, Identity, MemoryStorage, Stats, Storage};

/// One resident's app. Give it any number of inputs, then call [`Self::drive`], then poll until `None`.
/// Call `drive` at [`Self::deadline`] too.
pub struct Client<S = MemoryStorage> {
    identity: Identity,
    random: Secret,
    /// Only on a real device.
    clock: Option<Box<Clock>>,
    records: Records<S>,
    profile: Profile,
    /// Names the latest restore that the app knows of, or is zero.
    restore: u64,
    starts: Starts,
    /// Drafts with lower serials were waiting when the app started.
    first_serial: u64,
    book: Book,
    outbox: Outbox,
    releases: releases::Releases,
    looks: overdue::Looks,
    traces: traces::Traces,
    plan: Option<Arc<Plan>>,
    calls: Calls,
    groups: groups::Groups,
    link: Link,
    alerts: Alerts,
    /// The conversations whose receipts leave with the next commit.
    prompt_receipts: Vec<u32>,
    /// The conversations that await an outlook, by their contact's home.
    asking: BTreeSet<(Mailbox, u32)>,
    /// The conversations whose contact this run has yet to ask about a rumour.
    unasked: BTreeSet<u32>,
    events: Outputs<Event>,
    packets: Outputs<ToNode>,
    stats: Stats,
}

/// Nothing comes out before the state that it speaks of is durable.
struct Outputs<T> {
    staged: Vec<T>,
    ready: VecDeque<T>,
}

impl<T> Outputs<T> {
    fn new() -> Self {
        Self { staged: Vec::new(), ready: VecDeque::new() }
    }

    fn push(&mut self, output: T) {
        self.staged.push(output);
    }

    fn release(&mut self) {
        let staged = std::mem::take(&mut self.staged);
        if self.ready.is_empty() {
            self.ready = staged.into();
        } else {
            self.ready.extend(staged);
        }
    }

    fn poll(&mut self) -> Option<T> {
        let output = self.ready.pop_front();
        if self.ready.is_empty() {
            self.ready = VecDeque::new();
        }
        output
    }
}

impl<S: Storage> Client<S> {
    /// Starts or restarts the app where `now` is always the true Unix time, as in the lab. Elsewhere, use
    /// [`Self::open_on_device`]. `seed` must be fresh randomness each time.
    pub fn open(identity: Identity, storage: S, seed: [u8; 32], now: Instant) -> Result<Self, Error> {
        let mut client = Self::load(identity, storage, seed)?;
        client.drive(now)?;
        Ok(client)
    }

    fn load(identity: Identity, storage: S, seed: [u8; 32]) -> Result<Self, Error> {
        let mut records = Records::new(storage);
        let mut client = Self {
            random: Secret::seeded(&seed, identity.signing.as_bytes()),
            profile: records.profile(identity.card().key)?,
            restore: records.restore()?,
            traces: Default::default(),
            identity,
            clock: None,
            records,
            starts: Starts::default(),
            first_serial: 0,
            book: Book::default(),
            outbox: Outbox::default(),
            releases: Default::default(),
            looks: Default::default(),
            plan: None,
            calls: Calls::default(),
            groups: Default::default(),
            link: Link::default(),
            alerts: Alerts::default(),
            prompt_receipts: Vec::new(),
            asking: BTreeSet::new(),
            unasked: BTreeSet::new(),
            events: Outputs::new(),
            packets: Outputs::new(),
            stats: Stats::default(),
        };
        let keys = client.records.storage.keys()?;
        client.alerts = Alerts::load(&client.records, &keys)?;
        client.releases = releases::Releases::load(&client.records, &keys)?;
        client.calls = Calls::load(&client.records, &keys)?;
        client.groups = groups::Groups::load(&client.records, &keys)?;
        for row in Table::Conversation.rows(&keys) {
            let conversation: Conversation = client.records.get(Table::Conversation, row)?;
            client.book.index(&conversation);
            if conversation.inbox.log.has_open_gaps() {
                client.looks.at_gaps(conversation.handle);
            }
            if conversation.awaits_outlook {
                client.asking.insert((conversation.contact.card.mailbox(), conversation.handle));
            }
        }
        for serial in Table::Outgoing.rows(&keys) {
            client.outbox.index(serial, client.records.get(Table::Outgoing, serial)?);
        }
        client.load_rumours(&keys)?;
        client.starts.are_first = keys.is_empty();
        client.load_traces(Table::Traces.rows(&keys))?;
        client.first_serial = Table::Outgoing.rows(&keys).last().map_or(0, |serial| serial + 1);
        client.withdraw_locked_lines(&keys)?;
        Ok(client)
    }

    pub fn card(&self) -> Card {
        self.identity.card()
    }

    /// Does what is due, and commits. Only then do events and packets come out.
    pub fn drive(&mut self, now: Instant) -> Result<(), Error> {
        if self.link.deadline().is_some_and(|at| at <= now) {
            self.handle_link_opened();
        }
        if self.link.can_read_more() {
            self.read_unread(now)?;
        }
        if self.alerts.retry_at.is_some_and(|at| at <= now) {
            self.offer_alerts(now);
        }
        self.expire_due(now);
        self.label_overdue(now)?;
        for handle in std::mem::take(&mut self.prompt_receipts) {
            self.with(handle, |client, conversation| {
                client.send_receipts(conversation, receipts::Path::Fast);
                Ok(())
            })?;
        }
        while let Some((_, handle)) = self.book.deadline().filter(|&(at, _)| at <= now) {
            self.with(handle, |client, conversation| {
                client.wake(now, conversation);
                Ok(())
            })?;
        }
        self.drive_groups(now)?;
        self.use_leave(now)?;
        self.ask_about_rumours()?;
        self.repeat_next_file(now)?;
        self.foresee_receipts()?;
        self.drive_calls(now)?;
        self.drive_traces(now)?;
        self.deposit_new_contacts(now)?;
        self.forget_heard_releases(now);
        self.store_clock_if_due(now);
        self.book.save(&mut self.records);
        self.records.commit(self.clock.as_deref_mut(), &self.events.staged)?;
        self.commit_alerts(now);
        self.events.release();
        self.packets.release();
        Ok(())
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.poll()
    }

    pub fn poll_packet(&mut self) -> Option<ToNode> {
        self.packets.poll()
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.link.can_read_more() || self.unasked_draft().is_some() {
            return Some(Instant::ZERO);
        }
        let expiry = self.outbox.deadline().map(|(at, _)| at);
        expiry
            .into_iter()
            .chain(self.book.deadline().map(|(at, _)| at))
            .chain(self.link.deadline())
            .chain(self.looks.deadline())
            .chain(self.traces_deadline())
            .chain(self.alerts.deadline())
            .chain(self.calls_deadline())
            .chain(self.groups_deadline())
            .chain(self.clock_deadline())
            .min()
    }

    pub fn stats(&self) -> &Stats {
        &self.stats
    }

    pub fn storage(&self) -> &S {
        &self.records.storage
    }

    pub fn storage_mut(&mut self) -> &mut S {
        &mut self.records.storage
    }

    /// Stops the app as a crash would.
    pub fn into_parts(self) -> (Identity, S) {
        (self.identity, self.records.storage)
    }

    /// Changes one conversation.
    fn with<T>(
        &mut self,
        handle: u32,
        change: impl FnOnce(&mut Self, &mut Conversation) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut loan = self.book.lend(&self.records, handle)?;
        let result = change(self, &mut loan.conversation);
        self.book.take_back(loan, true);
        result
    }
}

/// Milliseconds, but always above the last stamp.
fn next_stamp_ms(now: Instant, last_ms: u64) -> u64 {
    (now.as_micros() / 1000).max(last_ms + 1)
}
