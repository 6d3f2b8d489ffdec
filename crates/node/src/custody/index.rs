//! The entries of all held bundles: found by key or by fingerprint, and counted by place.

use std::hash::BuildHasher;

use harbor_bundle::Lane;
use harbor_store::Key;
use rustc_hash::FxSeededState;

use super::chains::Chains;
use super::{Entry, Fingerprint, Place};

/// How many bundles are where.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    /// Those that have yet to leave, by lane.
    pub leaving: [u64; Lane::ALL.len()],
    /// The part of `leaving` that the radio has.
    pub on_air: [u64; Lane::ALL.len()],
    pub in_mailboxes: u64,
    pub kept: u64,
}

impl Census {
    fn count(&mut self, entry: &Entry, change: i64) {
        let add = |count: &mut u64| *count = count.strict_add_signed(change);
        match entry.place {
            Place::Mailbox | Place::Lodged(_) => add(&mut self.in_mailboxes),
            Place::Kept(_) => add(&mut self.kept),
            _ => add(&mut self.leaving[entry.lane as usize]),
        }
        if matches!(entry.place, Place::OnAir(_)) {
            add(&mut self.on_air[entry.lane as usize]);
        }
    }
}

pub struct Index {
    /// The store gives out the lowest free key, so this stays dense. It never ends in `None`.
    entries: Vec<Option<Entry>>,
    by_fingerprint: Chains,
    len: usize,
    /// Secret, so that a sender can't crowd one corner of the table.
    hasher: FxSeededState,
    census: Census,
}

/// Below this many entries, giving memory back is not worth a reallocation.
const SMALL: usize = 16;
/// The most entries to a bucket, on average. Fewer would be quicker to search, and take more memory.
const CHAIN_LENGTH: usize = 2;

impl Index {
    /// `entries` is indexed by key.
    pub fn new(entries: Vec<Option<Entry>>, seed: usize) -> Self {
        let (mut census, len) = (Census::default(), entries.iter().flatten().count());
        entries.iter().flatten().for_each(|entry| census.count(entry, 1));
        let hasher = FxSeededState::with_seed(seed);
        let mut index = Self { entries, by_fingerprint: Chains::new(), len, hasher, census };
        index.rechain();
        index
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// One past the highest key.
    pub fn end(&self) -> usize {
        self.entries.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Option<Entry>>() + self.by_fingerprint.memory_bytes()
    }

    pub fn census(&self) -> &Census {
        &self.census
    }

    pub fn get(&self, key: Key) -> Option<Entry> {
        *self.entries.get(key.index())?
    }

    pub fn with_fingerprint(&self, fingerprint: Fingerprint) -> impl Iterator<Item = (Key, Entry)> {
        let candidates = self.by_fingerprint.candidates(self.hasher.hash_one(fingerprint));
        candidates
            .filter_map(|key| Some((key, self.get(key)?)))
            .filter(move |(_, entry)| entry.fingerprint == fingerprint)
    }

    /// The key must be free.
    pub fn insert(&mut self, key: Key, entry: Entry) {
        set_entry(&mut self.entries, key, entry);
        self.census.count(&entry, 1);
        self.len += 1;
        self.by_fingerprint.insert(self.hasher.hash_one(entry.fingerprint), key);
        if self.len > CHAIN_LENGTH * self.by_fingerprint.buckets() {
            self.rechain();
        }
    }

    /// Fits the number of buckets to the number of entries.
    fn rechain(&mut self) {
        let keys = (0..).map(Key).zip(&self.entries);
        let keys =
            keys.filter_map(|(key, entry)| Some((self.hasher.hash_one(entry.as_ref()?.fingerprint), key)));
        self.by_fingerprint.rebuild(self.len.div_ceil(CHAIN_LENGTH), self.entries.len(), keys);
    }

    /// `change` must leave the fingerprint alone.
    pub fn update(&mut self, key: Key, change: impl FnOnce(&mut Entry)) {
        if let Some(Some(entry)) = self.entries.get_mut(key.index()) {
            self.census.count(entry, -1);
            change(entry);
            self.census.count(entry, 1);
        }
    }

    pub fn remove(&mut self, key: Key) {
        let Some(entry) = self.entries.get_mut(key.index()).and_then(Option::take) else { return };
        self.census.count(&entry, -1);
        self.len -= 1;
        self.by_fingerprint.remove(self.hasher.hash_one(entry.fingerprint), key);
        while self.entries.pop_if(|last| last.is_none()).is_some() {}
    }

    /// Gives back the memory of a backlog that has cleared.
    pub fn shrink(&mut self) {
        if self.entries.capacity() > 4 * self.end().max(SMALL) {
            self.entries.shrink_to_fit();
            self.rechain();
        } else if self.by_fingerprint.buckets() > 4 * self.len.max(SMALL) {
            self.rechain();
        }
    }
}

pub fn set_entry(entries: &mut Vec<Option<Entry>>, key: Key, entry: Entry) {
    if entries.len() <= key.index() {
        entries.resize(key.index() + 1, None);
    }
    entries[key.index()] = Some(entry);
}
