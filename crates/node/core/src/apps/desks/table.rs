//! This node's copies of calls, in memory and with one record each on disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::{Instant, Lifetime};
use harbor_calls::{Call, DESKS_TIME, Digest, Name, Replica, Stop};
use harbor_region::NodeId;
use harbor_store::{Disk, Key, Mark};
use serde::{Deserialize, Serialize};

use super::earlier::Earlier;
use super::kin::Kin;
use crate::context::Context;
use crate::custody::record::CALL_V1;

/// As long as a caller listens for a dispatcher's word. After that, only the marks are kept of a call that needs no person.
const MEMORY: Duration = Duration::from_secs(14 * 86_400);
/// Past either, the oldest that is not open goes. If all are open, further calls rest on apps alone.
const MOST_CALLS: usize = 16_384;
const MOST_BYTES: u64 = 16 << 20;
/// Open calls past this part of the quota are kept until the node restarts.
const QUOTA_DIVISOR: u64 = 20;

#[derive(Default)]
pub struct Table {
    entries: BTreeMap<Name, Entry>,
    /// The call of each word, by the word's name and by the print of its sealed bytes.
    by_word: BTreeMap<Name, Name>,
    by_print: BTreeMap<u64, Name>,
    pub kin: Kin,
    needy: BTreeSet<Name>,
    by_age: BTreeSet<(Duration, Name)>,
    /// The same for those of which only a [trace](Call::trace) is left.
    traces: BTreeSet<(Duration, Name)>,
    touched: BTreeSet<Name>,
    unsaved: BTreeSet<Name>,
    bytes: u64,
    /// Of those, the calls that are [shelved](Entry::is_shelved).
    shelved_bytes: u64,
    /// The sizes of the records that have only such calls' marks, oldest first.
    stubs: BTreeMap<(Duration, Name), u64>,
    stub_bytes: u64,
    /// Records that wait for the first turn, which brings the plan and the clock.
    replayed: Vec<(Option<Key>, Record)>,
    earlier: Earlier,
    /// Records that others will stand for, and those that go once the store's mark has passed this one.
    replaced: Vec<Key>,
    spent: VecDeque<(Mark, Key)>,
    /// The key and size of each call's record, for the second folder.
    pub editions: BTreeMap<Edition, (Key, u32)>,
    pub changed_editions: Vec<Edition>,
}

/// Names a call's record by the call and the record's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition(Name, [u8; 8]);

pub struct Entry {
    pub replica: Replica,
    pub digest: Digest,
    pub is_open: bool,
    /// Its keeper and since when, while it needs a person.
    pub need: Option<(Stop, Instant)>,
    /// One from a disk may have been closed since, so the other gateways get time to say so.
    pub rests_until: Instant,
    /// By the store's clock, when a word, a mark or a reply last came.
    changed: Duration,
    key: Option<Key>,
    bytes: u64,
    /// It is closed, and the disk has at most its marks. Those who missed the close may still ask for it.
    is_shelved: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Record {
    name: Name,
    call: Call,
    mirrors: BTreeSet<NodeId>,
    changed_s: u64,
    /// Another gateway has yet to confirm a change.
    is_owed: bool,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![CALL_V1]).expect("a record always encodes")
    }
}

impl Entry {
    pub fn call(&self) -> &Call {
        self.replica.call()
    }

    /// Whether this node is one of its stops, and not only a mirror.
    pub fn is_member(&self) -> bool {
        self.replica.own_stop().is_some()
    }

    /// Whether a dispatcher who lacks it would want it.
    pub fn is_current<D>(&self, cx: &Context<D>) -> bool {
        self.is_open || cx.custody.clock.uptime(cx.now) < self.changed + Lifetime::DEFAULT.duration()
    }
}

impl Table {
    /// A record has no key if it is another log's. False if it is no call's.
    pub fn replay(&mut self, key: Option<Key>, bytes: &[u8]) -> bool {
        let record = bytes.strip_prefix(&[CALL_V1]).map(postcard::from_bytes);
        let Some(Ok(record)) = record else { return self.earlier.replay(key, bytes) };
        self.replayed.push((key, record));
        true
    }

    /// Joins the records that have been replayed. A crash, or a backup that was copied in, can leave several of one call.
    pub fn load<D: Disk>(&mut self, cx: &mut Context<D>) {
        for (key, record) in std::mem::take(&mut self.replayed) {
            let (bytes, Record { name, call, mirrors, changed_s, is_owed }) = (record.encode(), record);
            let is_alone = self.get(name).is_none();
            let name = self.take_up(cx, name, &call, &mirrors, is_owed);
            match self.entries.get_mut(&name).zip(key).filter(|(it, _)| is_alone && *it.call() == call) {
                Some((entry, key)) => {
                    self.by_age.remove(&(entry.changed, name));
                    entry.changed = entry.changed.min(Duration::from_secs(changed_s));
                    entry.bytes = cx.custody.store_mut().record_len(key).unwrap_or(0) as u64;
                    entry.key = Some(key);
                    self.bytes += entry.bytes;
                    self.by_age.insert((entry.changed, name));
                    self.unsaved.remove(&name);
                    self.set_edition(name, Some((key, &bytes)));
                }
                None => self.replaced.extend(key),
            }
        }
        let (calls, keys) = self.earlier.take_calls(cx, |name| self.by_word.contains_key(&name));
        calls.into_iter().for_each(|(name, call)| _ = self.take_up(cx, name, &call, &BTreeSet::new(), false));
        self.replaced.extend(keys);
    }

    fn take_up<D>(
        &mut self,
        cx: &Context<D>,
        name: Name,
        call: &Call,
        mirrors: &BTreeSet<NodeId>,
        is_owed: bool,
    ) -> Name {
        let name = self.open(cx, name, call);
        self.edit(cx, name, |replica| replica.adopt(call, mirrors));
        self.edit(cx, name, |replica| replica.change(&call.unsigned_takes()));
        if let Some(entry) = self.entries.get_mut(&name).filter(|entry| is_owed || entry.is_open) {
            entry.rests_until = cx.now + DESKS_TIME;
            entry.replica.compare();
        }
        name
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// By its name, or by that of any of its words.
    pub fn get(&self, name: Name) -> Option<&Entry> {
        self.entries.get(self.by_word.get(&name).unwrap_or(&name))
    }

    /// That of the call which [`Self::get`] finds.
    pub fn name_of(&self, name: Name) -> Option<Name> {
        Some(*self.by_word.get(&name).unwrap_or(&name)).filter(|name| self.entries.contains_key(name))
    }

    pub fn exactly(&self, name: Name) -> Option<&Entry> {
        self.entries.get(&name)
    }

    /// For what is no part of the call itself.
    pub fn get_mut(&mut self, name: Name) -> Option<&mut Entry> {
        self.entries.get_mut(&name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Name, &Entry)> {
        self.entries.iter().map(|(&name, entry)| (name, entry))
    }

    /// Those that need a person.
    pub fn needy(&self) -> Vec<Name> {
        self.needy.iter().copied().collect()
    }

    pub fn with_print(&self, print: u64) -> Option<Name> {
        self.by_print.get(&print).copied()
    }

    /// Whether a new call may come. A quarter of the room is only for this node's own dispatchers.
    pub fn has_room(&self, is_own: bool) -> bool {
        let quarters = if is_own { 4 } else { 3 };
        self.entries.len() < MOST_CALLS / 4 * quarters && self.bytes < MOST_BYTES / 4 * quarters as u64
    }

    /// Makes sure of an entry that `call` can join, and returns its name. Earlier releases kept each later word as a call
    /// of its own, so any other whose words are all in `call` now becomes part of it.
    pub fn open<D>(&mut self, cx: &Context<D>, name: Name, call: &Call) -> Name {
        let name = self.by_word.get(&name).copied().unwrap_or(name);
        self.entries.entry(name).or_insert_with(|| {
            let (replica, changed) = (Replica::new(cx.me), cx.custody.clock.uptime(cx.now));
            self.by_age.insert((changed, name));
            let (digest, rests_until) = (replica.call().digest(), Instant::ZERO);
            Entry {
                replica,
                digest,
                is_open: false,
                need: None,
                rests_until,
                changed,
                key: None,
                bytes: 0,
                is_shelved: false,
            }
        });
        for &word in call.words.keys().filter(|&&word| word != name) {
            let is_within = |apart: &Entry| apart.call().words.keys().all(|it| call.words.contains_key(it));
            if self.entries.get(&word).is_some_and(is_within)
                && let Some(apart) = self.remove(word)
            {
                self.edit(cx, name, |replica| {
                    apart.replica.mirrors().iter().for_each(|&mirror| _ = replica.add_mirror(mirror));
                    replica.change(apart.call());
                    apart.call().clone()
                });
            }
        }
        name
    }

    /// The one way in which a call changes. `edit` returns what was new.
    pub fn edit<D>(&mut self, cx: &Context<D>, name: Name, edit: impl FnOnce(&mut Replica) -> Call) -> Call {
        let Some(entry) = self.entries.get_mut(&name) else { return Call::default() };
        let news = edit(&mut entry.replica);
        if !news.is_empty() && self.traces.remove(&(entry.changed, name)) || news.has_content() {
            self.by_age.remove(&(entry.changed, name));
            entry.changed = cx.custody.clock.uptime(cx.now);
            self.by_age.insert((entry.changed, name));
        }
        for (&word, harbor_calls::Word { sealed, .. }) in &news.words {
            self.by_word.entry(word).or_insert(name);
            self.by_print.extend(sealed.iter().map(|sealed| (harbor_sync::print(sealed), name)));
        }
        if !news.is_empty() {
            entry.digest = entry.call().digest();
            self.unsaved.insert(name);
            self.assess(cx, name);
        }
        news
    }

    fn assess<D>(&mut self, cx: &Context<D>, name: Name) {
        let (Some(entry), plan) = (self.entries.get_mut(&name), cx.routes.graph().plan()) else { return };
        let keeper = entry.call().keeper().filter(|_| entry.call().needs_person(plan));
        entry.is_open = entry.call().is_open(plan);
        self.kin.set(name, entry.call(), entry.is_open);
        if keeper != entry.need.map(|(keeper, _)| keeper) {
            entry.need = keeper.map(|keeper| (keeper, cx.now));
        }
        _ = if keeper.is_some() { self.needy.insert(name) } else { self.needy.remove(&name) };
        self.touched.insert(name);
    }

    /// A take may have fallen with its dispatcher, and the marks of one who is newly listed can now be believed.
    pub fn take_up_plan<D>(&mut self, cx: &Context<D>) {
        for name in Vec::from_iter(self.entries.keys().copied()) {
            self.assess(cx, name);
        }
        self.entries.values_mut().for_each(|entry| entry.replica.reconsider());
    }

    pub fn touch(&mut self, name: Name) {
        self.touched.insert(name);
    }

    pub fn touch_all(&mut self) {
        self.touched.extend(self.entries.keys());
    }

    /// A call that apps or other gateways may have to be told of.
    pub fn poll_touched(&mut self) -> Option<Name> {
        self.touched.pop_first()
    }

    /// Its record says something else than the call that has changed.
    pub fn rewrite(&mut self, name: Name) {
        self.unsaved.insert(name);
    }

    pub fn save<D: Disk>(&mut self, cx: &mut Context<D>) {
        let (room, store) = (cx.custody.quota_bytes() / QUOTA_DIVISOR, cx.custody.store_mut());
        while let Some(name) = self.unsaved.pop_first() {
            let Some(entry) = self.entries.get_mut(&name) else { continue };
            let (call, mirrors) = (entry.call().clone(), entry.replica.mirrors().clone());
            let (changed_s, is_owed) = (entry.changed.as_secs(), entry.replica.owes_anyone());
            let record = Record { name, call, mirrors, changed_s, is_owed }.encode();
            if std::mem::take(&mut entry.is_shelved) {
                self.shelved_bytes -= entry.bytes;
                let stubs = self.stubs.extract_if(.., |&(_, it), _| it == name);
                self.stub_bytes -= stubs.map(|(_, bytes)| bytes).sum::<u64>();
            }
            self.bytes -= std::mem::replace(&mut entry.bytes, record.len() as u64);
            self.bytes += entry.bytes;
            // A close is always written, as it soon shrinks to its marks.
            if entry.key.is_some()
                || !entry.is_open && !entry.call().is_unmarked()
                || self.bytes - self.shelved_bytes <= room
            {
                let Ok(key) = store.put(&record) else { return self.rewrite(name) };
                self.replaced.extend(entry.key.replace(key));
                self.set_edition(name, Some((key, &record)));
            }
        }
        self.spent.extend(self.replaced.drain(..).map(|key| (store.mark(), key)));
        while let Some((_, key)) = self.spent.pop_front_if(|(mark, _)| *mark <= store.durable()) {
            store.remove(key);
        }
    }

    fn set_edition(&mut self, name: Name, record: Option<(Key, &[u8])>) {
        let earlier =
            self.editions.extract_if(Edition(name, [0; 8])..=Edition(name, [u8::MAX; 8]), |_, _| true);
        self.changed_editions.extend(earlier.map(|(edition, _)| edition));
        if let Some((key, bytes)) = record {
            let edition = Edition(name, harbor_sync::print(bytes).to_le_bytes());
            self.editions.insert(edition, (key, bytes.len() as u32));
            self.changed_editions.push(edition);
        }
    }

    /// It stays well clear of the limits, so that calls which come before the next look have room.
    pub fn forget_old<D: Disk>(&mut self, cx: &mut Context<D>) {
        let (uptime, mut after) = (cx.custody.clock.uptime(cx.now), Default::default());
        let room = cx.custody.quota_bytes() / QUOTA_DIVISOR / 2;
        let lacks_memory =
            |table: &Self| table.bytes > MOST_BYTES / 2 || table.entries.len() > MOST_CALLS / 2;
        let is_crowded = |table: &Self| table.bytes - table.shelved_bytes > room || lacks_memory(table);
        while is_crowded(self)
            && let Some((_, name)) = self.traces.pop_first()
        {
            self.remove(name);
        }
        while let Some(&(changed, name)) =
            self.by_age.range((std::ops::Bound::Excluded(after), std::ops::Bound::Unbounded)).next()
        {
            let (is_old, entry) = (changed + MEMORY < uptime, &self.entries[&name]);
            if !is_old && !is_crowded(self) {
                break;
            }
            if !entry.is_open && entry.is_current(cx) && !lacks_memory(self) {
                self.shelve(cx, name, room);
            } else if !entry.is_open || is_old && (entry.need.is_none() || !entry.is_member()) {
                let trace = Some(entry.call().trace()).filter(|it| is_old && !it.is_empty());
                match trace {
                    Some(trace) => self.keep_trace(cx, (changed, name), &trace),
                    None => _ = self.remove(name),
                }
            }
            after = (changed, name);
        }
    }

    /// Its marks stay on the disk, where those of all such calls have this much room. A restart then reopens none of them.
    fn shelve<D: Disk>(&mut self, cx: &mut Context<D>, name: Name, room: u64) {
        let Some(entry) = self.entries.get_mut(&name).filter(|entry| !entry.is_shelved) else { return };
        let (call, changed_s) = (entry.call().trace(), entry.changed.as_secs());
        let stub = Record { name, call, mirrors: BTreeSet::new(), changed_s, is_owed: false }.encode();
        let key = cx.custody.store_mut().put(&stub).ok();
        entry.is_shelved = true;
        self.shelved_bytes += entry.bytes;
        self.replaced.extend(std::mem::replace(&mut entry.key, key));
        self.stubs.insert((entry.changed, name), stub.len() as u64);
        self.stub_bytes += stub.len() as u64;
        self.set_edition(name, key.map(|key| (key, &stub[..])));
        while self.stub_bytes > room
            && let Some(((_, oldest), bytes)) = self.stubs.pop_first()
        {
            self.stub_bytes -= bytes;
            if let Some(entry) = self.entries.get_mut(&oldest).filter(|entry| entry.is_shelved) {
                self.replaced.extend(entry.key.take());
                self.set_edition(oldest, None);
            }
        }
    }

    /// It has no stops, so no other gateway hears of it until one of its words comes again.
    fn keep_trace<D>(&mut self, cx: &Context<D>, (changed, name): (Duration, Name), trace: &Call) {
        if self.entries[&name].call() != trace {
            self.remove(name);
            self.open(cx, name, &Call::default());
            self.edit(cx, name, |replica| replica.adopt(trace, &BTreeSet::new()));
        }
        if let Some(entry) = self.entries.get_mut(&name) {
            self.by_age.remove(&(std::mem::replace(&mut entry.changed, changed), name));
            self.traces.insert((changed, name));
            self.touched.remove(&name);
        }
    }

    fn remove(&mut self, name: Name) -> Option<Entry> {
        let entry = self.entries.remove(&name)?;
        for (word, harbor_calls::Word { sealed, .. }) in &entry.call().words {
            self.by_word.remove(word);
            sealed.iter().for_each(|sealed| _ = self.by_print.remove(&harbor_sync::print(sealed)));
        }
        self.kin.remove(name);
        self.needy.remove(&name);
        self.traces.remove(&(entry.changed, name));
        self.by_age.remove(&(entry.changed, name));
        self.bytes -= entry.bytes;
        self.shelved_bytes -= if entry.is_shelved { entry.bytes } else { 0 };
        self.stub_bytes -= self.stubs.remove(&(entry.changed, name)).unwrap_or(0);
        self.replaced.extend(entry.key);
        self.set_edition(name, None);
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use harbor_calls::{Mark, Marks, Statement, Word};

    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        let start = b"\x0eits name\x01its name\x01\x04call\x01\x09\x01\x01disp\x07\x01\x02";
        let sample =
            [&start[..], &[0; 97], b"\x01\x05reply\x01\x02\x01\x02\x03\x01\x00\x01\x04\x05\x01"].concat();
        let (name, mut marks) = (*b"its name", Marks::default());
        marks.set(*b"disp", Mark::Taken, 7);
        let statements = [Statement::unsigned(marks)].into();
        let call = Call {
            words: [(name, Word { sealed: ["call".into()].into(), unix_s: Some(9), statements })].into(),
            replies: ["reply".into()].into(),
            shown_at: [NodeId(2)].into(),
            ..Call::of_stop(Stop { desk: NodeId(2), gateway: NodeId(3) }, 1)
        };
        let record = Record { name, call, mirrors: [NodeId(4)].into(), changed_s: 5, is_owed: true };
        let mut table = Table::default();
        assert_eq!(record.encode(), sample);
        assert!(table.replay(None, &sample) && table.replayed == [(None, record)]);
    }
}
