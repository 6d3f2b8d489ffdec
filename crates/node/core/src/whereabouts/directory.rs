//! The residents that this node knows of, and where each last said they were.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use harbor_bundle::{Instant, Mailbox, PassTag, ResidentKey, Whereabouts as Signed};
use harbor_region::NodeId;
use harbor_store::{Disk, Key, Store};
use serde::{Deserialize, Serialize};

use super::coverage::Coverage;
use super::crowds::Crowds;
use super::spares::SentRound;
use super::{Note, WORD_LIFE};
use crate::apps::AppId;
use crate::border::{Impasses, Sightings};
use crate::custody::Sender;
use crate::custody::record::RESIDENT_V1;

/// Nodes compare their notes in so many parts.
pub const PARTS: usize = 256;
/// Records may take about 7% of the quota. Residents past that are known until the node restarts.
const QUOTA_BYTES_EACH: u64 = 2048;

/// At most some 14 MiB of memory.
const MAX_ABSENT: usize = 1 << 16;

pub struct Directory {
    me: NodeId,
    /// A hint is the start of a key, so the claimants of one mailbox lie together.
    residents: BTreeMap<Sender, Resident>,
    /// For the notes of visitors from abroad, until a keeper turns one down.
    tags: BTreeMap<Sender, PassTag>,
    /// Of each home's residents and their stamps, kept up with each change.
    sums: BTreeMap<NodeId, u64>,
    attached: usize,
    records_left: i64,
    /// So many are not for other homes' residents.
    own_records: i64,
    pub coverage: Coverage,
    pub crowds: Crowds,
    pub impasses: Impasses,
    pub sightings: Sightings,
    pub sent_round: SentRound,
}

/// What a home and its heirs compare of a resident: that home, and the stamp of their last move.
type Line = (NodeId, u64);

pub struct Resident {
    pub home: NodeId,
    pub note: Option<Note>,
    pub app: Option<AppId>,
    pub heard_of: Instant,
    /// Since this node started.
    pub has_attached: bool,
    /// The store's uptime when they first attached here.
    pub since: Option<Duration>,
    /// The node that they last came here from, if that was since this one started.
    pub previous: Option<NodeId>,
    /// This node is their home's heir, or had them on disk at its start.
    is_ward: bool,
    record: Option<Key>,
}

/// One who may own a bundle in a mailbox.
#[derive(Clone, Copy)]
pub struct Claimant {
    pub id: Sender,
    pub at: NodeId,
    pub app: Option<AppId>,
}

/// The variant's number is the record's version. Only the last is still written.
#[derive(Serialize, Deserialize)]
enum Saved {
    AtHome(ResidentKey, NodeId),
    Moved(Signed),
    Known { id: [u8; 8], home: NodeId, note: Option<Note>, since: Option<Duration> },
}

impl Resident {
    fn new(home: NodeId) -> Self {
        Self {
            home,
            note: None,
            app: None,
            heard_of: Instant::ZERO,
            has_attached: false,
            since: None,
            previous: None,
            is_ward: false,
            record: None,
        }
    }

    pub(super) fn line(&self) -> Line {
        (self.home, self.note.as_ref().map_or(0, |note| note.stamp_ms))
    }

    pub fn signed(&self) -> Option<&Signed> {
        self.note.as_ref()?.signed.as_deref()
    }

    /// A node's word lapses, and then any note replaces it.
    pub fn note_holds(&self, now: Instant) -> bool {
        self.signed().is_some() || now - self.heard_of < WORD_LIFE
    }

    /// An attached app outranks any note.
    pub fn place(&self, me: NodeId) -> NodeId {
        if self.app.is_some() { me } else { self.note.as_ref().map_or(self.home, |note| note.at) }
    }

    /// Whether this node may be the only one on its links to know of them.
    fn is_ours(&self, me: NodeId) -> bool {
        self.home == me || self.place(me) == me || self.signed().is_none() && !self.is_only_named()
    }

    /// They have neither been here nor been heard to move. Another node has said that they live at their home.
    fn is_only_named(&self) -> bool {
        self.note.is_none() && self.since.is_none()
    }

    /// A signature is as good as a hash of what it signs.
    fn digest(&self) -> Option<u128> {
        let of_signed = |note: &Signed| u128::from_le_bytes(std::array::from_fn(|n| note.signature.0[0][n]));
        self.note.as_ref().map(|_| self.signed().map_or(0, of_signed))
    }
}

impl Directory {
    pub fn new(me: NodeId, quota_bytes: u64) -> Self {
        let records_left = (quota_bytes / QUOTA_BYTES_EACH) as i64;
        Self {
            me,
            residents: BTreeMap::new(),
            tags: BTreeMap::new(),
            sums: BTreeMap::new(),
            attached: 0,
            records_left,
            own_records: records_left / 2,
            coverage: Coverage::default(),
            crowds: Crowds::default(),
            impasses: Impasses::default(),
            sightings: Sightings::default(),
            sent_round: SentRound::default(),
        }
    }

    /// Those who had no room on disk get it now, if there is more.
    pub fn set_quota<D: Disk>(&mut self, store: &mut Store<D>, [before, after]: [u64; 2]) {
        let [before, after] = [before, after].map(|bytes| (bytes / QUOTA_BYTES_EACH) as i64);
        (self.records_left, self.own_records) = (self.records_left + after - before, after / 2);
        let unwritten = self.residents.iter().filter(|(_, it)| after > before && it.record.is_none());
        for (id, home, is_ward) in Vec::from_iter(unwritten.map(|(&id, it)| (id, it.home, it.is_ward))) {
            self.update(store, id, home, |_| {});
            is_ward.then(|| self.keep_as_heir(store, id));
        }
    }

    /// Takes up a record at the start. `None` if it is not a resident's. Otherwise, the key of a record
    /// that this one makes needless, if any: a crash can bring back one that had been removed.
    pub fn replay(&mut self, record: Key, bytes: &[u8]) -> Option<Option<Key>> {
        let (id, resident) = decode(bytes)?;
        let resident = Resident { record: Some(record), is_ward: true, ..resident };
        let stamp = |resident: &Resident| resident.note.as_ref().map(|note| note.stamp_ms);
        if self.get(id).is_some_and(|known| stamp(known) >= stamp(&resident)) {
            return Some(Some(record));
        }
        self.coverage.count(id, resident.digest(), 1);
        let line = resident.line();
        let older = self.residents.insert(id, resident);
        self.recount(id, older.as_ref().map(Resident::line), Some(line));
        self.coverage.count(id, older.as_ref().and_then(Resident::digest), -1);
        self.records_left -= i64::from(older.is_none());
        Some(older.and_then(|older| older.record))
    }

    /// It forgets people or soon will, and stays so.
    pub fn is_full(&self) -> bool {
        self.residents.len() > MAX_ABSENT / 4 * 3
    }

    pub fn get(&self, id: Sender) -> Option<&Resident> {
        self.residents.get(&id)
    }

    pub fn after(&self, id: Option<Sender>) -> impl Iterator<Item = (&Sender, &Resident)> {
        self.residents.range((id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    /// Those who are only named count where there is someone who might take their mail. Alone they say nothing new.
    pub fn claimants(&self, mailbox: Mailbox) -> impl Iterator<Item = Claimant> {
        let hint = mailbox.hint.to_le_bytes();
        let filled = |fill| Sender(std::array::from_fn(|place| hint.get(place).copied().unwrap_or(fill)));
        let sharers = self.residents.range(filled(u8::MIN)..=filled(u8::MAX));
        let sharers = sharers.filter(move |(_, resident)| resident.home == mailbox.home);
        let is_claimed = sharers.clone().any(|(_, resident)| !resident.is_only_named());
        sharers.take_while(move |_| is_claimed).map(|(&id, resident)| Claimant {
            id,
            at: resident.place(self.me),
            app: resident.app,
        })
    }

    /// The other nodes where people are staying away from home: first those with the most from this one.
    pub fn shelters(&self, home: NodeId) -> Vec<NodeId> {
        let mut crowds = BTreeMap::<_, (usize, usize)>::new();
        for resident in self.residents.values() {
            let at = resident.place(self.me);
            if at != resident.home && at != self.me {
                let (neighbours, all) = crowds.entry(at).or_default();
                (*neighbours, *all) = (*neighbours + usize::from(resident.home == home), *all + 1);
            }
        }
        let mut shelters: Vec<_> = crowds.keys().copied().collect();
        shelters.sort_by_key(|at| Reverse(crowds[at]));
        shelters
    }

    /// Whether an app that claims the mailbox is attached here.
    pub fn is_attended(&self, mailbox: Mailbox) -> bool {
        self.claimants(mailbox).any(|claimant| claimant.app.is_some())
    }

    /// The signed notes that gossip covers, each with its part, which is its key's second byte.
    pub fn gossiped_after(&self, id: Option<Sender>) -> impl Iterator<Item = (usize, &Resident, &Signed)> {
        let covered = self.after(id).take_while(|&(&id, _)| self.coverage.covers(id));
        covered.filter_map(|(id, resident)| Some((id.0[1].into(), resident, resident.signed()?)))
    }

    pub fn part_digests(&self) -> Vec<u64> {
        let mut parts = vec![0; PARTS];
        self.gossiped_after(None).for_each(|(part, it, _)| parts[part] ^= it.digest().unwrap_or(0) as u64);
        parts
    }

    /// Lowers the breadth of gossip, and forgets the strangers of whom it will say no more.
    pub fn narrow<D: Disk>(&mut self, store: &mut Store<D>, breadth: u8) {
        if self.coverage.narrow(breadth) {
            let stale =
                self.after(None).filter(|&(&id, it)| !self.coverage.covers(id) && !it.is_ours(self.me));
            Vec::from_iter(stale.map(|(&id, _)| id))
                .into_iter()
                .for_each(|id| self.forget_stranger(store, id));
        }
    }

    /// A stranger has never been here, and their mail never comes here to wait.
    pub fn forget_stranger<D: Disk>(&mut self, store: &mut Store<D>, id: Sender) {
        if self.get(id).is_some_and(|it| it.home != self.me && it.since.is_none() && !it.is_ward) {
            self.forget(store, id);
        }
    }

    fn forget<D: Disk>(&mut self, store: &mut Store<D>, id: Sender) {
        let Some(resident) = self.residents.remove(&id) else { return };
        self.tags.remove(&id);
        self.recount(id, Some(resident.line()), None);
        self.coverage.count(id, resident.digest(), -1);
        self.records_left += i64::from(resident.record.inspect(|&record| store.remove(record)).is_some());
    }

    pub fn tag(&self, id: Sender) -> Option<PassTag> {
        self.tags.get(&id).copied()
    }

    pub fn set_tag(&mut self, id: Sender, tag: Option<PassTag>) {
        self.tags.remove(&id);
        self.tags.extend(tag.filter(|_| self.residents.contains_key(&id)).map(|tag| (id, tag)));
    }

    pub fn set_app(&mut self, now: Instant, id: Sender, app: Option<AppId>) {
        if let Some(resident) = self.residents.get_mut(&id) {
            self.attached = self.attached + usize::from(app.is_some()) - usize::from(resident.app.is_some());
            resident.has_attached |= app.is_some();
            (resident.app, resident.heard_of) = (app, now);
        }
    }

    /// Changes what is known of a resident, who may be new. It writes only if that makes a difference.
    pub fn update<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        id: Sender,
        home: NodeId,
        change: impl FnOnce(&mut Resident),
    ) {
        if let Some(breadth) = self.coverage.narrower() {
            self.narrow(store, breadth);
        }
        if self.residents.len() - self.attached > MAX_ABSENT {
            self.evict(store);
        }
        let old_line = self.get(id).map(Resident::line);
        let resident = self.residents.entry(id).or_insert(Resident::new(home));
        let before = encode(id, resident);
        self.coverage.count(id, resident.digest(), -1);
        if std::mem::replace(&mut resident.home, home) != home {
            resident.note = None;
        }
        change(resident);
        self.coverage.count(id, resident.digest(), 1);
        let bytes = encode(id, resident);
        match resident.record {
            // If this fails, a restart finds the older note, and gossip or a refresh corrects it.
            Some(record) if bytes != before => _ = store.replace(record, &bytes),
            None if self.records_left > 0 && resident.is_ours(self.me) => {
                resident.record = store.put(&bytes).ok();
                self.records_left -= i64::from(resident.record.is_some());
            }
            _ => {}
        }
        let line = resident.line();
        self.recount(id, old_line, Some(line));
    }

    /// Two nodes have the same sum if they know the same of this home's residents.
    pub fn sum(&self, home: NodeId) -> u64 {
        self.sums.get(&home).copied().unwrap_or(0)
    }

    fn recount(&mut self, id: Sender, old: Option<Line>, new: Option<Line>) {
        for (line, sign) in [(old, u64::MAX), (new, 1)] {
            let Some((home, stamp_ms)) = line.filter(|_| old != new) else { continue };
            let print = harbor_sync::print([id.0, stamp_ms.to_le_bytes()].as_flattened());
            let sum = self.sum(home).wrapping_add(print.wrapping_mul(sign));
            _ = if sum == 0 { self.sums.remove(&home) } else { self.sums.insert(home, sum) };
        }
    }

    /// Takes another node's word that this resident lives there. True if they were unknown.
    pub fn introduce<D: Disk>(&mut self, store: &mut Store<D>, id: Sender, home: NodeId) -> bool {
        let is_new = !self.residents.contains_key(&id);
        if is_new {
            self.update(store, id, home, |resident| resident.is_ward = true);
            // They leave half of the heirs' part to those who have moved.
            if self.records_left > self.own_records * 3 / 2 {
                self.keep_as_heir(store, id);
            }
        }
        is_new
    }

    /// Keeps a resident on disk although they are elsewhere, as their mail comes here if their home is lost. The link that
    /// brought their note may be gone too by then.
    pub fn keep_as_heir<D: Disk>(&mut self, store: &mut Store<D>, id: Sender) {
        let Some(resident) = self.residents.get_mut(&id) else { return };
        resident.is_ward = true;
        if resident.record.is_none() && self.records_left > self.own_records {
            resident.record = store.put(&encode(id, resident)).ok();
            self.records_left -= i64::from(resident.record.is_some());
        }
    }

    /// Forgets an eighth of the absent: strangers first, and then the longest silent of the most crowded
    /// places. So keys that are minted at one gateway displace nobody who is elsewhere.
    fn evict<D: Disk>(&mut self, store: &mut Store<D>) {
        // Gossip would bring a covered note back.
        let may_go = |&(&id, it): &(_, &Resident)| {
            it.app.is_none() && (it.note.is_none() || !self.coverage.covers(id))
        };
        let mut absent: Vec<_> = self.residents.iter().filter(may_go).collect();
        absent.sort_by_key(|(_, resident)| Reverse(resident.heard_of));
        let (mut crowds, mut ranked) = (BTreeMap::<_, usize>::new(), Vec::new());
        for (&id, resident) in absent {
            let crowd = crowds.entry(resident.place(self.me)).or_default();
            *crowd += 1;
            ranked.push((resident.is_ours(self.me), Reverse(*crowd), id));
        }
        ranked.sort_unstable();
        ranked[..ranked.len() / 8].iter().for_each(|&(.., id)| self.forget(store, id));
    }
}

pub(super) fn decode(bytes: &[u8]) -> Option<(Sender, Resident)> {
    let (id, home, note, since) = match postcard::from_bytes(bytes.strip_prefix(&[RESIDENT_V1])?).ok()? {
        Saved::AtHome(key, home) => (Sender::of(&key), home, None, Some(Duration::ZERO)),
        Saved::Moved(note) => (Sender::of(&note.key), note.home, Some(note.into()), None),
        Saved::Known { id, home, note, since } => (Sender(id), home, note, since),
    };
    Some((id, Resident { note, since, ..Resident::new(home) }))
}

fn encode(Sender(id): Sender, Resident { home, note, since, .. }: &Resident) -> Vec<u8> {
    let saved = Saved::Known { id, home: *home, note: note.clone(), since: *since };
    postcard::to_extend(&saved, vec![RESIDENT_V1]).expect("a resident always encodes")
}

#[cfg(test)]
mod tests {
    use harbor_store::{Config, MemoryDisk};

    use super::*;

    #[test]
    fn a_flood_of_keys_at_one_place_displaces_nobody_at_another() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (home, mut directory) = (NodeId(0), Directory::new(NodeId(0), 1 << 20));
        let id = |number: u64| Sender(number.to_be_bytes());
        for number in 0..2 * MAX_ABSENT as u64 {
            let note = Note { at: NodeId(if number < 1000 { 1 } else { 2 }), stamp_ms: 1, signed: None };
            directory.update(&mut store, id(number), home, |known| known.note = Some(note));
            directory.set_app(Instant::from_micros(number), id(number), None);
        }
        assert!(directory.residents.len() <= MAX_ABSENT + 1);
        let mut recounted = Directory::new(directory.me, 0);
        directory.after(None).for_each(|(&id, it)| recounted.recount(id, None, Some(it.line())));
        assert_eq!(directory.sums, recounted.sums);
        assert!((0..1000).all(|number| directory.get(id(number)).is_some()));
    }
}
