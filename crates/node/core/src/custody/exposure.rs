//! The bundles that are *exposed*: no other node's disk is known to have them, so they want a mirror.
//!
//! A resident's message is exposed until it is kept only for repair. So is whatever stands for it on this same disk: a
//! train, or a copy that has come back. Other bundles in transit are not, unless they wait here for the radio, or their origins have been lost.

use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use super::{Custody, Entry, Fingerprint, Role};

/// Names one record of a bundle, also after a restart. A key alone may pass to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag {
    key: u32,
    fingerprint: [u8; 4],
}

impl Tag {
    fn of(Key(key): Key, entry: &Entry) -> Self {
        Self { key, fingerprint: entry.fingerprint.0.to_be_bytes() }
    }

    pub fn key(self) -> Key {
        Key(self.key)
    }

    pub fn fingerprint(self) -> Fingerprint {
        Fingerprint(u32::from_be_bytes(self.fingerprint))
    }
}

#[derive(Default)]
pub struct Exposure {
    /// A bit for each key.
    words: Vec<u64>,
    /// Those that have become exposed, or have ceased to be, since the mirror last looked.
    changes: Vec<Tag>,
}

impl Exposure {
    pub fn has(&self, Key(key): Key) -> bool {
        self.words.get(key as usize / 64).is_some_and(|word| word >> (key % 64) & 1 == 1)
    }

    pub fn set(&mut self, key: Key, is_exposed: bool) {
        if self.has(key) != is_exposed {
            let word = key.0 as usize / 64;
            self.words.resize(self.words.len().max(word + 1), 0);
            self.words[word] ^= 1 << (key.0 % 64);
        }
    }
}

impl<D: Disk> Custody<D> {
    pub fn set_exposed(&mut self, key: Key, is_exposed: bool) {
        if self.exposure.has(key) != is_exposed
            && let Some(entry) = self.index.get(key)
        {
            self.exposure.set(key, is_exposed);
            self.exposure.changes.push(Tag::of(key, &entry));
        }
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
        let keys = (0..self.index.end() as u32).map(Key).filter(|&key| self.exposure.has(key));
        keys.filter_map(|key| Some(Tag::of(key, &self.index.get(key)?)))
    }

    pub fn exposed_copies(&self, whose: Fingerprint) -> impl Iterator<Item = Tag> {
        let copies = self.index.with_fingerprint(whose).filter(|&(key, _)| self.exposure.has(key));
        copies.map(|(key, entry)| Tag::of(key, &entry))
    }

    pub(super) fn is_origin_of(&self, whose: Fingerprint) -> bool {
        self.index.with_fingerprint(whose).any(|(_, entry)| entry.role == Role::OwnMessage)
    }
}
