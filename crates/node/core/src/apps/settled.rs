//! What became of the calls that dispatchers had left here, for one whose app is restored from before their last marks.
//!
//! A dispatcher may settle a call at another gateway, also while this one is down. That sends the word here as a note.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{CallName, Errand, Settled};
use harbor_bundle::{Bundle, Envelope, Kind, Lifetime, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key, Store};
use serde::{Deserialize, Serialize};

use super::standby::{LONGEST_STAY, desk_of};
use super::{Apps, calls};
use crate::context::Context;
use crate::custody::record::SETTLED_V1;
use crate::custody::{Course, Sender, Stage};
use crate::whereabouts::{DESK_NOTE_V1, addressing};

/// About 3 MiB of memory, at the most. Past this, or past this part of the quota, the oldest goes.
const MOST_LETTERS: usize = 8192;
const QUOTA_DIVISOR: u64 = 64;

type Id = ([u8; 8], CallName);

/// For each dispatcher and call, a text that tells them of its marks.
#[derive(Default)]
pub struct Outcomes {
    held: BTreeMap<Id, (Record, Option<Key>)>,
    by_time: BTreeSet<(Duration, Id)>,
    bytes: u64,
    /// Records whose removal a crash has undone.
    superseded: Vec<Key>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    id: Id,
    /// By the store's clock.
    written: Duration,
    version: u32,
    letter: Bytes,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![SETTLED_V1]).expect("a record always encodes")
    }
}

impl Outcomes {
    /// Takes up a record at the start. False if it is none of these.
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        let record = bytes.strip_prefix(&[SETTLED_V1]).map(postcard::from_bytes::<Record>);
        let Some(Ok(record)) = record else { return false };
        if self.held.get(&record.id).is_some_and(|(held, _)| held.version > record.version) {
            self.superseded.push(key);
        } else {
            let earlier = self.take(record.id);
            self.superseded.extend(earlier);
            self.insert(record, Some(key));
        }
        true
    }

    /// Those of the marks that are kept, with their calls.
    pub fn versions(&self) -> impl Iterator<Item = (CallName, u32)> {
        self.held.iter().map(|(&(_, name), (record, _))| (name, record.version))
    }

    pub fn keep<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        dispatcher: Sender,
        name: CallName,
        version: u32,
        letter: Option<&Bytes>,
    ) {
        let (id, written) = ((dispatcher.0, name), cx.custody.clock.uptime(cx.now));
        let is_news = |letter: &&Bytes| {
            let is_known = |(it, _): &(Record, _)| it.version > version || it.letter == letter;
            letter.len() <= Kind::Emergency.largest_sealed_bytes()
                && !self.held.get(&id).is_some_and(is_known)
        };
        let Some(letter) = letter.filter(is_news) else { return };
        // A copy, as the packet may be a slice of a large buffer.
        let record = Record { id, written, version, letter: Bytes::copy_from_slice(letter) };
        let (room, store) = (cx.custody.quota_bytes() / QUOTA_DIVISOR, cx.custody.store_mut());
        self.remove(store, id);
        let key = store.put(&record.encode()).ok();
        self.insert(record, key);
        while let Some(&(since, oldest)) = self.by_time.first()
            && (self.held.len() > MOST_LETTERS || self.bytes > room || since + LONGEST_STAY < written)
        {
            self.remove(store, oldest);
        }
    }

    /// The dispatcher's app has this call as open, with marks of this version. Those have undone any that are earlier.
    pub fn hear_open<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        dispatcher: Sender,
        name: CallName,
        version: u32,
        marks: Option<&Bytes>,
    ) {
        let desks = cx.routes.graph().plan().region.desks.iter();
        let is_undone = |id: &Id| self.held.get(id).is_some_and(|(record, _)| record.version < version);
        for id in Vec::from_iter(desks.map(|desk| (calls::dispatcher(desk).0, name)).filter(is_undone)) {
            self.remove(cx.custody.store_mut(), id);
        }
        self.remind(cx, dispatcher, name, |kept| Some(&kept.letter) != marks);
    }

    /// The dispatcher's app has this call as closed, or as another's, and may have forgotten that this was undone.
    pub fn hear_settled<D: Disk>(&self, cx: &mut Context<D>, dispatcher: Sender, word: &Settled) {
        self.remind(cx, dispatcher, word.name, |kept| kept.version > word.version);
    }

    fn remind<D: Disk>(
        &self,
        cx: &mut Context<D>,
        dispatcher: Sender,
        name: CallName,
        is_news: impl Fn(&Record) -> bool,
    ) {
        let known = self.held.get(&(dispatcher.0, name)).filter(|(record, _)| is_news(record));
        let Some(((record, _), to)) = known.zip(desk_of(cx, dispatcher).map(Mailbox::of)) else { return };
        let envelope =
            Envelope { to, kind: Kind::Normal, lifetime: Lifetime::DEFAULT, sealed: record.letter.clone() };
        let seen_at = cx.directory.claimants(to).find(|it| it.id == dispatcher).map(|it| it.at);
        let route = addressing::address_new(cx, to, seen_at).route();
        if cx.custody.take_in(cx.now, Bundle { envelope, route, age: Duration::ZERO }, || true).is_some() {
            cx.tally.count("outcomes_sent");
        }
    }

    fn insert(&mut self, record: Record, key: Option<Key>) {
        self.bytes += record.encode().len() as u64;
        self.by_time.insert((record.written, record.id));
        self.held.insert(record.id, (record, key));
    }

    fn take(&mut self, id: Id) -> Option<Key> {
        let (record, key) = self.held.remove(&id)?;
        self.bytes -= record.encode().len() as u64;
        self.by_time.remove(&(record.written, id));
        key
    }

    fn remove<D: Disk>(&mut self, store: &mut Store<D>, id: Id) {
        self.take(id).into_iter().chain(self.superseded.drain(..)).for_each(|key| store.remove(key));
    }
}

/// While that gateway is down, its heir keeps the note for it.
pub fn send_errand<D: Disk>(cx: &mut Context<D>, dispatcher: Sender, gateway: NodeId, mut errand: Errand) {
    let seal = |errand: &Errand| {
        postcard::to_extend(&(dispatcher.0, errand), vec![DESK_NOTE_V1]).expect("a note always encodes")
    };
    if seal(&errand).len() > Kind::Note.largest_sealed_bytes() {
        let (Errand::Settle(Settled { letter, .. }) | Errand::Ask { marks: letter, .. }) = &mut errand;
        *letter = None;
    }
    let (to, lifetime) = (Mailbox { home: gateway, hint: 0 }, Lifetime::at_least(LONGEST_STAY));
    let envelope = Envelope { to, kind: Kind::Note, lifetime, sealed: seal(&errand).into() };
    let bundle = Bundle { envelope, route: Course::to(gateway, Stage::Open).route(), age: Duration::ZERO };
    if cx.routes.graph().plan().key(gateway).is_some()
        && cx.custody.take_in(cx.now, bundle, || true).is_some()
    {
        cx.tally.count("desk_notes");
    }
}

impl Apps {
    pub(super) fn read_desk_notes<D: Disk>(&mut self, cx: &mut Context<D>) {
        for note in std::mem::take(&mut cx.changes.desk_notes) {
            match postcard::from_bytes(&note) {
                Ok((dispatcher, Errand::Settle(word))) => self.standbys.settle(cx, Sender(dispatcher), &word),
                Ok((dispatcher, Errand::Ask { name, version, marks })) => {
                    self.standbys.hear_open(cx, Sender(dispatcher), name, version, marks.as_ref())
                }
                Err(_) => cx.tally.drop("malformed_note"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        const SAMPLE: &[u8] = b"\x0adispatchits name\x05\x00\x07\x06letter";
        let mut outcomes = Outcomes::default();
        assert!(outcomes.replay(Key(1), SAMPLE));
        let (record, _) = &outcomes.held[&(*b"dispatch", *b"its name")];
        assert_eq!((record.written.as_secs(), record.version, &record.letter[..]), (5, 7, &b"letter"[..]));
        assert_eq!(record.encode(), SAMPLE);
    }
}
