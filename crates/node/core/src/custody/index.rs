//! The entries of all held bundles: found by key or by fingerprint, and counted by place.

use std::hash::BuildHasher;

use harbor_bundle::{Deferral, Lane, Standing};
use harbor_store::Key;
use rustc_hash::FxSeededState;

use super::chains::Chains;
use super::entry::{Packed, Passport};
use super::pages::Pages;
use super::{Entry, Fingerprint, Place, Role, Stage};

/// How many bundles are where.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    /// Those that have yet to leave, by lane.
    pub leaving: [u64; Lane::ALL.len()],
    pub in_mailboxes: u64,
    /// Both of those together, by [`Entry::first_lane`].
    pub waiting: [u64; Lane::ALL.len()],
    /// Of those that are leaving or in mailboxes, as [`Entry::is_first_emergency`] has it.
    pub first_emergencies: u64,
    pub kept: u64,
}

impl Entry {
    /// An emergency that is no timed repair. One that an app has handed in again travels as a repair, and a demoted
    /// one as a text, but either may be the only copy. Other nodes than its origin can tell only by [`Deferral::HANDED_IN`].
    pub fn is_first_emergency(&self) -> bool {
        let is_marked = (self.standing(), self.deferral) == (Standing::Repair, Deferral::HANDED_IN)
            && self.course.stage != Stage::Copy;
        self.lane == Lane::Emergency
            || self.marks.is_emergency() && self.tries == 0 && (self.role == Role::OwnMessage || is_marked)
    }

    /// The lane that says what it is. A repair travels in a later one, and may be the only copy that is left.
    pub fn first_lane(&self) -> Lane {
        match self.lane {
            _ if self.marks.is_emergency() => Lane::Emergency,
            Lane::Receipt if self.standing() == Standing::Repair && self.role != Role::OwnReceipt => {
                Lane::Text
            }
            lane => lane,
        }
    }
}

impl Census {
    fn count(&mut self, entry: &Entry, change: i64) {
        let add = |count: &mut u64| *count = count.strict_add_signed(change);
        match entry.place {
            Place::Mailbox | Place::Visiting(_) => add(&mut self.in_mailboxes),
            Place::Kept(_) => return add(&mut self.kept),
            _ => add(&mut self.leaving[entry.lane as usize]),
        }
        add(&mut self.waiting[entry.first_lane() as usize]);
        if entry.is_first_emergency() {
            add(&mut self.first_emergencies);
        }
    }
}

/// By key.
pub struct Entries {
    packed: Pages<Packed>,
    passports: Pages<Passport>,
}

impl Entries {
    pub fn new() -> Self {
        Self { packed: Pages::new(), passports: Pages::new() }
    }

    /// It replaces any that the key has.
    pub fn insert(&mut self, key: Key, entry: Entry) {
        let (packed, passport) = Packed::of(entry);
        self.packed.insert(key, packed);
        match passport {
            Some(passport) => self.passports.insert(key, passport),
            None => _ = self.passports.remove(key),
        }
    }

    fn get(&self, key: Key) -> Option<Entry> {
        let packed = self.packed.get(key)?;
        Some(packed.unpack(if packed.has_passport() {
            self.passports.get(key)?
        } else {
            Passport::default()
        }))
    }

    fn remove(&mut self, key: Key) -> Option<Entry> {
        let entry = self.get(key);
        self.packed.remove(key);
        self.passports.remove(key);
        entry
    }
}

pub struct Index {
    entries: Entries,
    by_fingerprint: Chains,
    len: usize,
    /// Secret, so that a sender can't crowd one corner of the table.
    hasher: FxSeededState,
    census: Census,
}

/// The most entries to a bucket, on average. Fewer would be quicker to search, and take more memory.
const CHAIN_LENGTH: usize = 4;

impl Index {
    pub fn new(entries: Entries, seed: usize) -> Self {
        let (mut census, len) = (Census::default(), entries.packed.iter().count());
        entries.packed.iter().filter_map(|(key, _)| entries.get(key)).for_each(|it| census.count(&it, 1));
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
        self.entries.packed.end()
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.packed.memory_bytes()
            + self.entries.passports.memory_bytes()
            + self.by_fingerprint.memory_bytes()
    }

    pub fn census(&self) -> &Census {
        &self.census
    }

    pub fn get(&self, key: Key) -> Option<Entry> {
        self.entries.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key, Entry)> {
        self.entries.packed.iter().filter_map(|(key, _)| Some((key, self.get(key)?)))
    }

    pub fn with_fingerprint(&self, fingerprint: Fingerprint) -> impl Iterator<Item = (Key, Entry)> {
        let candidates = self.by_fingerprint.candidates(self.hasher.hash_one(fingerprint));
        candidates
            .filter_map(|key| Some((key, self.get(key)?)))
            .filter(move |(_, entry)| entry.fingerprint == fingerprint)
    }

    /// The first key from `from` on whose mailbox has such a hint. It unpacks no entry, so a million take a few milliseconds.
    pub fn find_hint(&self, from: Key, fits: impl Fn(u16) -> bool) -> Option<Key> {
        self.entries.packed.find(from, |packed| fits(packed.hint()))
    }

    /// Those that name a node abroad, or have come from there.
    pub fn with_passports(&self) -> impl Iterator<Item = (Key, Entry)> {
        self.entries.passports.iter().filter_map(|(key, _)| Some((key, self.get(key)?)))
    }

    /// The key must be free.
    pub(super) fn insert(&mut self, key: Key, entry: Entry) {
        self.entries.insert(key, entry);
        self.census.count(&entry, 1);
        self.len += 1;
        self.by_fingerprint.insert(self.hasher.hash_one(entry.fingerprint), key);
        if self.len > CHAIN_LENGTH * self.by_fingerprint.buckets() {
            self.rechain();
        }
    }

    /// Fits the number of buckets to the number of entries.
    fn rechain(&mut self) {
        let keys =
            self.entries.packed.iter().map(|(key, entry)| (self.hasher.hash_one(entry.fingerprint), key));
        self.by_fingerprint.rebuild(self.len.div_ceil(CHAIN_LENGTH), keys);
    }

    /// The two must have one fingerprint.
    pub(super) fn replace(&mut self, key: Key, old: &Entry, new: Entry) {
        self.census.count(old, -1);
        self.census.count(&new, 1);
        self.entries.insert(key, new);
    }

    pub(super) fn remove(&mut self, key: Key) {
        let Some(entry) = self.entries.remove(key) else { return };
        self.census.count(&entry, -1);
        self.len -= 1;
        self.by_fingerprint.remove(self.hasher.hash_one(entry.fingerprint), key);
    }

    /// Gives back the memory of a backlog that has cleared.
    pub fn shrink(&mut self) {
        if self.by_fingerprint.buckets() > 2 * self.len.max(1) {
            self.rechain();
        }
    }
}
