//! The bundles that are *exposed*: no other node's disk is known to have them, so they want a mirror.
//!
//! A resident's message is exposed until another has taken it, and again whenever its repair has to wait here.
//! So is whatever stands for it on this same disk: a
//! train, or a copy that has come back. Another node's message is exposed once it has to wait here, as its origin may lose its
//! disk meanwhile, and can't say so. That copy is probably a third, so it has a lower [`Rank`].

use harbor_bundle::{Instant, Lane};
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use super::{Custody, Entry, Fingerprint, Record, Role};

/// Names one record of a bundle, also after a restart. A key alone may pass to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag {
    key: u32,
    fingerprint: [u8; 4],
}

impl Tag {
    pub const LEAST: Self = Self { key: 0, fingerprint: [0; 4] };

    pub fn new(Key(key): Key, fingerprint: Fingerprint) -> Self {
        Self { key, fingerprint: fingerprint.0.to_be_bytes() }
    }

    pub fn of(key: Key, entry: &Entry) -> Self {
        Self::new(key, entry.fingerprint)
    }

    pub fn key(self) -> Key {
        Key(self.key)
    }

    pub fn fingerprint(self) -> Fingerprint {
        Fingerprint(u32::from_be_bytes(self.fingerprint))
    }
}

/// Which copy of a message its mirror's is. Each rank has its own room there, so third copies crowd out no second ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    Second,
    Third,
}

impl Record {
    pub fn rank(&self) -> Rank {
        if self.sender.is_some() || self.stands_alone { Rank::Second } else { Rank::Third }
    }
}

#[derive(Default)]
pub struct Exposure {
    exposed: Bits,
    thirds: Bits,
    /// Those that have become exposed, or have ceased to be, since the mirror last looked.
    changes: Vec<Tag>,
}

impl Exposure {
    pub fn has(&self, key: Key) -> bool {
        self.exposed.has(key)
    }

    pub fn set(&mut self, key: Key, is_exposed: bool) {
        self.exposed.set(key, is_exposed);
    }
}

/// One for each key.
#[derive(Default)]
struct Bits(Vec<u64>);

impl Bits {
    fn has(&self, Key(key): Key) -> bool {
        self.0.get(key as usize / 64).is_some_and(|word| word >> (key % 64) & 1 == 1)
    }

    fn set(&mut self, key: Key, is_set: bool) {
        if self.has(key) != is_set {
            let word = key.0 as usize / 64;
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] ^= 1 << (key.0 % 64);
        }
    }
}

impl<D: Disk> Custody<D> {
    pub(super) fn set_exposed(&mut self, key: Key, is_exposed: bool) {
        self.exposure.thirds.set(key, false);
        if self.exposure.has(key) != is_exposed
            && !self.is_unstored(key)
            && let Some(entry) = self.index.get(key)
        {
            self.exposure.set(key, is_exposed);
            self.exposure.changes.push(Tag::of(key, &entry));
        }
    }

    /// It never lowers a rank.
    pub fn expose(&mut self, key: Key, rank: Rank) {
        if rank == Rank::Second || !self.exposure.has(key) {
            self.set_exposed(key, true);
            self.exposure.thirds.set(key, rank == Rank::Third);
        }
    }

    /// For a bundle that may stay here for long. A receipt or a note that is lost is made again.
    pub fn note_wait(&mut self, key: Key, entry: &Entry) {
        let is_receipt = matches!(entry.first_lane(), Lane::Receipt | Lane::UrgentReceipt);
        if entry.role == Role::OwnMessage {
            self.expose(key, Rank::Second);
        } else if entry.role == Role::Transit && !is_receipt && !entry.is_spare() {
            self.expose(key, Rank::Third);
        }
    }

    pub fn rank(&self, key: Key) -> Rank {
        if self.exposure.thirds.has(key) { Rank::Third } else { Rank::Second }
    }

    pub fn is_exposed(&self, key: Key) -> bool {
        self.exposure.has(key)
    }

    pub fn take_exposure_changes(&mut self) -> Vec<Tag> {
        std::mem::take(&mut self.exposure.changes)
    }

    pub fn has_exposure_changes(&self) -> bool {
        !self.exposure.changes.is_empty()
    }

    /// The bundle's entry, if it is here and exposed.
    pub fn exposed(&self, tag: Tag) -> Option<Entry> {
        let entry = self.exposure.has(tag.key()).then(|| self.index.get(tag.key()))?;
        entry.filter(|entry| entry.fingerprint == tag.fingerprint())
    }

    pub fn all_exposed(&self) -> impl Iterator<Item = Tag> {
        self.exposed_from(0).filter_map(|key| Some(Tag::of(key, &self.index.get(key)?)))
    }

    fn exposed_from(&self, first: u32) -> impl Iterator<Item = Key> {
        (first..self.index.end() as u32).map(Key).filter(|&key| self.exposure.has(key))
    }

    /// Reads the next exposed record, and gives its size. `None` after the last, or if the disk fails, which can take seconds.
    pub fn check_exposed(&mut self, now: Instant, after: Option<Key>) -> Option<(Key, u64)> {
        let key = self.exposed_from(after.map_or(0, |Key(key)| key + 1)).next()?;
        let bytes = self.store.record_len(key).unwrap_or(0) as u64;
        let has_failed = self.record_now(now, key).is_none() && self.index.get(key).is_some();
        (!has_failed).then_some((key, bytes))
    }

    pub fn exposed_copies(&self, whose: Fingerprint) -> impl Iterator<Item = Tag> {
        let copies = self.index.with_fingerprint(whose).filter(|&(key, _)| self.exposure.has(key));
        copies.map(|(key, entry)| Tag::of(key, &entry))
    }

    pub(super) fn is_origin_of(&self, whose: Fingerprint) -> bool {
        self.index.with_fingerprint(whose).any(|(_, entry)| entry.role == Role::OwnMessage)
    }
}
