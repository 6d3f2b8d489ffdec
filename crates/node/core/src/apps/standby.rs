//! The open calls of the dispatchers who attach here, kept in case their devices go.
//!
//! A caller's app and node let go of a call at its first answer, and a desk's app may stop in any way. So it leaves each
//! open call here, and says what becomes of it. That costs no air unless the call has to go on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{CallName, OpenCall, Settled, Standby};
use harbor_bundle::{Bundle, Call, Envelope, Instant, Kind, Lifetime, Mailbox, Route, Standing};
use harbor_region::Desk;
use harbor_store::{Disk, Key, Mark, Store};
use serde::{Deserialize, Serialize};

use super::calls::dispatcher;
use super::settled::{Outcomes, send_errand};
use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::Sender;
use crate::custody::record::STANDBY_V1;
use crate::whereabouts::addressing;

/// A desk has this long with a call, even if its app runs only for moments. It is also the time that apps have to
/// attach again after this node's restart.
const DESKS_TIME: Duration = Duration::from_secs(60);
/// An app that is started again is back by then.
const AWAY_TIME: Duration = Duration::from_secs(15);
/// A gateway that is back in touch may get a plan that revokes a call's holder just before her word that she has closed it.
const NOTE_TIME: Duration = Duration::from_secs(10);
const LOOK_GAP: Duration = Duration::from_secs(1);
/// As long as a caller listens for a dispatcher's word.
pub(super) const LONGEST_STAY: Duration = Duration::from_secs(14 * 86_400);
/// About 8 MiB of memory, at the most. Further calls rest on apps alone.
const MOST_CALLS: usize = 8192;
/// Calls past this part of the quota are kept until the node restarts.
const QUOTA_DIVISOR: u64 = 32;

#[derive(Default)]
pub struct Standbys {
    held: BTreeMap<CallName, Held>,
    outcomes: Outcomes,
    /// When each last went on, and how long it must rest from then. That doubles, or a desk that comes and goes would
    /// fill the air.
    rests: BTreeMap<CallName, (Instant, Duration)>,
    /// Records that a bundle stands for, once the store's mark has passed this one.
    spent: VecDeque<(Mark, Key)>,
    /// The attachments that show calls to nobody.
    unseeing: Vec<AppId>,
    disk_bytes: u64,
    last_look: Instant,
    next_look: Option<Instant>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Record {
    name: CallName,
    dispatcher: [u8; 8],
    sealed: Bytes,
    /// Present if they have taken it.
    letter: Option<Bytes>,
    /// The call's age is as of this reading of the store's clock.
    written: Duration,
    age: Duration,
    version: u32,
}

struct Held {
    record: Record,
    key: Option<Key>,
    since: Instant,
    /// The attachments that have said that they have it.
    apps: Vec<AppId>,
    alone_since: Option<Instant>,
    /// Its letter has gone to its dispatcher, who may never read it.
    is_mailed: bool,
    revoked_since: Option<Instant>,
}

impl Held {
    fn new(now: Instant, record: Record, key: Option<Key>) -> Self {
        Self {
            record,
            key,
            since: now,
            apps: Vec::new(),
            alone_since: None,
            is_mailed: false,
            revoked_since: None,
        }
    }

    fn is_taken_by_another(&self, dispatcher: Sender) -> bool {
        self.record.letter.is_some() && self.record.dispatcher != dispatcher.0
    }
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![STANDBY_V1]).expect("a record always encodes")
    }
}

impl Standbys {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_look
    }

    /// Takes up a record at the start. False if it is none of these.
    pub fn replay(&mut self, now: Instant, key: Key, bytes: &[u8]) -> bool {
        let record = bytes.strip_prefix(&[STANDBY_V1]).map(postcard::from_bytes::<Record>);
        let Some(Ok(record)) = record else { return self.outcomes.replay(key, bytes) };
        self.disk_bytes += bytes.len() as u64;
        let mut held = Held::new(now, record, Some(key));
        // A crash may have undone the removal of an earlier one.
        if let Some(mut other) = self.held.remove(&held.record.name) {
            if other.record.written > held.record.written {
                std::mem::swap(&mut held, &mut other);
            }
            self.spent.extend(other.key.map(|key| (Mark::default(), key)));
        }
        self.held.insert(held.record.name, held);
        true
    }

    /// Takes in the open calls of another log. It may be an old backup's, so each is left out if either log has later marks
    /// of it. Its age can't be told: even two copies of one log have clocks of their own once both have run.
    pub(super) fn take_in<D: Disk>(&mut self, cx: &mut Context<D>, records: &[Vec<u8>]) {
        let (mut theirs, uptime) = (Self::default(), cx.custody.clock.uptime(cx.now));
        records.iter().for_each(|record| _ = theirs.replay(cx.now, Key(0), record));
        let marked = BTreeSet::from_iter(self.outcomes.versions().chain(theirs.outcomes.versions()));
        for (name, Held { record, .. }) in theirs.held {
            let is_outdated = marked.range((name, 0)..=(name, u32::MAX)).any(|&(_, it)| it > record.version)
                || self.held.get(&name).is_some_and(|held| held.record.version >= record.version);
            if !is_outdated {
                self.keep(cx, None, Record { written: uptime, ..record });
            }
        }
    }

    fn keep<D: Disk>(&mut self, cx: &mut Context<D>, app: Option<AppId>, record: Record) {
        if !self.held.contains_key(&record.name) && self.held.len() >= MOST_CALLS {
            return cx.tally.drop("too_many_open_calls");
        }
        let old = self.held.remove(&record.name);
        let mut held = match old {
            // Most attachments say what is here, and so write nothing.
            Some(old) if old.record.letter == record.letter => {
                let (dispatcher, version) = (record.dispatcher, record.version.max(old.record.version));
                Held { record: Record { dispatcher, version, ..old.record }, ..old }
            }
            _ => {
                self.spent.extend(old.and_then(|old| old.key).map(|key| (Mark::default(), key)));
                Held::new(cx.now, record, None)
            }
        };
        if let Some(app) = app {
            held.apps.retain(|&it| it != app);
            held.apps.push(app);
            held.is_mailed = false;
            held.alone_since = held.alone_since.filter(|_| self.unseeing.contains(&app));
        }
        if held.key.is_none() && self.disk_bytes < cx.custody.quota_bytes() / QUOTA_DIVISOR {
            let bytes = held.record.encode();
            held.key = cx.custody.store_mut().put(&bytes).ok();
            self.disk_bytes += held.key.map_or(0, |_| bytes.len() as u64);
        }
        self.held.insert(held.record.name, held);
    }

    /// A word that has come from afar, or from a restored app, may be older than the marks that the call is kept with.
    pub(super) fn settle<D: Disk>(&mut self, cx: &mut Context<D>, dispatcher: Sender, word: &Settled) {
        self.outcomes.hear_settled(cx, dispatcher, word);
        if self.has_later(word.name, word.version) {
            return;
        }
        self.outcomes.keep(cx, dispatcher, word.name, word.version, word.letter.as_ref());
        let held = self.held.get(&word.name);
        if word.is_closed || !held.is_some_and(|held| held.is_taken_by_another(dispatcher)) {
            self.let_go(cx.custody.store_mut(), word.name);
            self.rests.remove(&word.name);
        }
    }

    /// The marks of an open call are kept too, as a backup may have a close or a take that they have undone.
    pub(super) fn hear_open<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        dispatcher: Sender,
        name: CallName,
        version: u32,
        marks: Option<&Bytes>,
    ) {
        self.outcomes.hear_open(cx, dispatcher, name, version, marks);
        if !self.has_later(name, version) {
            self.outcomes.keep(cx, dispatcher, name, version, marks);
        }
    }

    fn has_later(&self, name: CallName, version: u32) -> bool {
        self.held.get(&name).is_some_and(|held| held.record.version > version)
    }

    /// Its record goes once all that has been written so far is safe.
    fn let_go<D: Disk>(&mut self, store: &Store<D>, name: CallName) {
        self.spent.extend(self.held.remove(&name).and_then(|held| held.key).map(|key| (store.mark(), key)));
    }

    fn remove_spent<D: Disk>(&mut self, store: &mut Store<D>) {
        while let Some((_, key)) = self.spent.pop_front_if(|(mark, _)| *mark <= store.durable()) {
            self.disk_bytes = self.disk_bytes.saturating_sub(store.record_len(key).unwrap_or(0) as u64);
            store.remove(key);
        }
    }

    fn rest_until(&self, name: CallName) -> Instant {
        self.rests.get(&name).map_or(Instant::ZERO, |&(at, rest)| at + rest)
    }
}

pub(super) fn desk_of<'a, D>(cx: &'a Context<D>, sender: Sender) -> Option<&'a Desk> {
    cx.routes.graph().plan().region.desks.iter().find(|desk| dispatcher(desk) == sender)
}

impl Apps {
    pub(super) fn stand_by<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        sender: Sender,
        word: Standby,
    ) {
        if desk_of(cx, sender).is_none() && !matches!(word, Standby::Untaken(_)) {
            return cx.tally.drop("standby_of_no_dispatcher");
        }
        match word {
            Standby::Open(OpenCall { name, sealed, age, letter, version, marks }) => {
                let fits = |sealed: &Bytes| sealed.len() <= 2 * Kind::Emergency.largest_sealed_bytes();
                if !Call::is_call(Kind::Emergency, &sealed) || !letter.iter().chain([&sealed]).all(fits) {
                    return cx.tally.drop("bad_submission");
                }
                self.standbys.hear_open(cx, sender, name, version, marks.as_ref());
                // This app has yet to hear of a colleague's take.
                let is_later =
                    |held: &Held| held.is_taken_by_another(sender) && held.record.version > version;
                if self.standbys.held.get(&name).is_some_and(is_later) {
                    return;
                }
                // Copies, as the packet may be a slice of a large buffer.
                let (sealed, letter) =
                    (Bytes::copy_from_slice(&sealed), letter.as_deref().map(Bytes::copy_from_slice));
                // An app that was restored may have the call, and lack its take.
                let is_forgotten = |held: &Held| {
                    held.record.letter.is_some()
                        && held.record.letter != letter
                        && self.is_forgotten(held, sender)
                };
                if self.standbys.held.get(&name).is_some_and(is_forgotten) {
                    self.send_standby(cx, name);
                }
                let (written, age) = (cx.custody.clock.uptime(cx.now), age.min(LONGEST_STAY));
                self.standbys.keep(
                    cx,
                    Some(app),
                    Record { name, dispatcher: sender.0, sealed, letter, written, age, version },
                );
            }
            Standby::Settled(word) => self.standbys.settle(cx, sender, &word),
            Standby::For(gateway, errand) => send_errand(cx, sender, gateway, errand),
            Standby::Untaken(calls) => self.vigils.keep(cx, sender, calls),
            Standby::Shows(shows) => {
                self.standbys.unseeing.retain(|&it| it != app && self.sessions.resident(it).is_some());
                self.standbys.unseeing.extend((!shows).then_some(app));
            }
            Standby::NoMore => {
                let forgotten = self.standbys.held.values().filter(|held| self.is_forgotten(held, sender));
                for name in Vec::from_iter(forgotten.map(|held| held.record.name)) {
                    self.send_standby(cx, name);
                }
            }
        }
    }

    /// This dispatcher left it, and no attached app has said that it has it.
    fn is_forgotten(&self, held: &Held, sender: Sender) -> bool {
        held.record.dispatcher == sender.0
            && held.apps.iter().all(|&app| self.sessions.resident(app).is_none())
    }

    pub(super) fn review_standbys<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.standbys.remove_spent(cx.custody.store_mut());
        // Whatever has woken the node may have ended an attachment, or brought a note or a plan.
        let soonest = self.standbys.last_look + LOOK_GAP;
        if self.standbys.held.is_empty() || cx.now < soonest {
            self.standbys.next_look = (!self.standbys.held.is_empty()).then_some(soonest);
            return;
        }
        self.standbys.last_look = cx.now;
        self.standbys.rests.retain(|_, (at, _)| cx.now - *at < Lifetime::DEFAULT.duration());
        let mut next_look = None::<Instant>;
        for name in Vec::from_iter(self.standbys.held.keys().copied()) {
            match self.standby_due(cx, name) {
                Some(due) if due <= cx.now && self.send_standby(cx, name) => {}
                Some(due) => {
                    let due = if due <= cx.now { cx.now + AWAY_TIME } else { due };
                    next_look = Some(next_look.map_or(due, |next| next.min(due)));
                }
                None => {}
            }
        }
        self.standbys.next_look = next_look;
    }

    fn standby_due<D: Disk>(&mut self, cx: &mut Context<D>, name: CallName) -> Option<Instant> {
        let rest_until = self.standbys.rest_until(name);
        let held = self.standbys.held.get_mut(&name)?;
        held.apps.retain(|&app| self.sessions.resident(app).is_some_and(|it| desk_of(cx, it).is_some()));
        if held.apps.iter().any(|app| held.record.letter.is_some() || !self.standbys.unseeing.contains(app)) {
            held.alone_since = None;
            return None;
        }
        let (sender, alone_since) = (Sender(held.record.dispatcher), *held.alone_since.get_or_insert(cx.now));
        let note = cx.directory.get(sender).and_then(|known| known.note.as_ref());
        if desk_of(cx, sender).is_none() {
            let wait = if held.record.letter.is_some() { NOTE_TIME } else { Duration::ZERO };
            Some(*held.revoked_since.get_or_insert(cx.now) + wait)
        } else if note.is_some_and(|note| note.at != cx.me) && !held.is_mailed {
            // Nobody would say here what became of it, so it follows them while they are there to get it.
            Some(rest_until)
        } else if held.record.letter.is_none() {
            Some(rest_until.max(held.since + DESKS_TIME).max(alone_since + AWAY_TIME))
        } else {
            if cx.now - alone_since >= LONGEST_STAY {
                self.standbys.let_go(cx.custody.store_mut(), name);
            }
            None
        }
    }

    /// Sends it to its dispatcher as mail. Unless they have taken it, it goes on from there as any call does. False if
    /// there is no room, or no desk.
    fn send_standby<D: Disk>(&mut self, cx: &mut Context<D>, name: CallName) -> bool {
        let Some(Held { record, .. }) = self.standbys.held.get(&name) else { return true };
        let (sender, lifetime) = (Sender(record.dispatcher), Lifetime::DEFAULT);
        let own = desk_of(cx, sender).map(Mailbox::of);
        let first = cx.routes.graph().plan().region.desks.first().map(Mailbox::of);
        let Some(to) = own.or_else(|| self.nearest_desk(cx, |_| true)).or(first) else { return false };
        let (kind, sealed) = match record.letter.clone().filter(|_| own.is_some()) {
            Some(letter) => (Kind::Normal, letter),
            None => (Kind::Emergency, record.sealed.clone()),
        };
        let age = record.age + cx.custody.clock.uptime(cx.now).saturating_sub(record.written);
        let seen_at = cx.directory.claimants(to).find(|it| it.id == sender).map(|it| it.at);
        let last_rest = self.standbys.rests.get(&name).map(|&(_, rest)| rest.min(LONGEST_STAY));
        let standing = if last_rest.is_some() { Standing::Repair } else { Standing::Fresh };
        let route = Route { standing, ..addressing::address_new(cx, to, seen_at).route() };
        let envelope = Envelope { to, kind, lifetime, sealed };
        let bundle = Bundle { envelope, route, age: age.min(lifetime.duration() / 2) };
        if bundle.envelope.is_within_limits() && cx.custody.take_in(cx.now, bundle, || true).is_none() {
            return false;
        }
        cx.tally.count("standbys_sent");
        if kind == Kind::Emergency {
            self.standbys.let_go(cx.custody.store_mut(), name);
            self.standbys.rests.insert(name, (cx.now, last_rest.map_or(DESKS_TIME, |rest| 2 * rest)));
        } else if let Some(held) = self.standbys.held.get_mut(&name) {
            held.is_mailed = true;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        const SAMPLE: &[u8] = b"\x09its namedispatch\x04call\x01\x06letter\x05\x00\x3c\x00\x07";
        let mut standbys = Standbys::default();
        assert!(standbys.replay(Instant::ZERO, Key(1), SAMPLE));
        let Record { dispatcher, sealed, letter, written, age, .. } = &standbys.held[b"its name"].record;
        assert_eq!(
            (dispatcher, &sealed[..], letter.as_deref()),
            (b"dispatch", &b"call"[..], Some(&b"letter"[..]))
        );
        assert_eq!((written.as_secs(), age.as_secs()), (5, 60));
        assert_eq!(standbys.held[b"its name"].record.encode(), SAMPLE);
    }
}
