//! What the operator is told of the emergencies here, beyond what their entries say.

use std::time::Duration;

use harbor_bundle::{Call, Instant};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::custody::{Custody, Entry, Fingerprint, Place};

/// An emergency's key and fingerprint, the store's uptime when it was last copied, and for what.
const COPIED_V1: u8 = 0x1c;
/// A store that is full of stuck mail is just the one that a stick is brought to. So many may use the room for removals.
const MOST_JOTTED: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Bearer {
    Stick,
    Truck,
}

struct Copied {
    bearer: Bearer,
    uptime: Duration,
    record: Option<Key>,
    is_stored: bool,
    is_of_this_run: bool,
}

impl Copied {
    fn store<D: Disk>(&mut self, custody: &mut Custody<D>, (key, whose): (Key, Fingerprint), may_jot: bool) {
        if self.is_stored {
            return;
        }
        let bytes = postcard::to_extend(&(key.0, whose.0, self.uptime, self.bearer), vec![COPIED_V1]);
        let (bytes, store) = (bytes.expect("a vector has room"), custody.store_mut());
        let written = match self.record {
            Some(record) => store.replace(record, &bytes).map(|()| record),
            None => store.put(&bytes),
        };
        if let Ok(record) =
            written.or_else(|full| if may_jot { store.jot(self.record, &bytes) } else { Err(full) })
        {
            (self.record, self.is_stored) = (Some(record), true);
        }
    }
}

#[derive(Default)]
pub struct Remarks {
    copied: FxHashMap<(Key, Fingerprint), Copied>,
    /// Records whose removal a crash has undone.
    superseded: Vec<Key>,
    /// Whether each that waits is a desk's word to a caller. Only its bytes tell, so they are read once.
    is_reply: FxHashMap<(Key, Fingerprint), bool>,
}

impl Remarks {
    pub fn replay(&mut self, record: Key, bytes: &[u8]) -> bool {
        let fields = bytes.strip_prefix(&[COPIED_V1]).and_then(|it| postcard::from_bytes(it).ok());
        let Some((key, whose, uptime, bearer)) = fields else { return false };
        let mut copied =
            Copied { bearer, uptime, record: Some(record), is_stored: true, is_of_this_run: false };
        let name = (Key(key), Fingerprint(whose));
        if let Some(mut other) = self.copied.remove(&name) {
            if other.uptime > uptime {
                std::mem::swap(&mut other, &mut copied);
            }
            self.superseded.extend(other.record);
        }
        self.copied.insert(name, copied);
        true
    }

    pub fn note_copy<D: Disk>(&mut self, now: Instant, custody: &mut Custody<D>, key: Key, bearer: Bearer) {
        let Some(entry) = custody.index.get(key).filter(|entry| entry.marks.is_emergency()) else { return };
        let name = (key, entry.fingerprint);
        let record = self.copied.get(&name).and_then(|it| it.record);
        let mut copied = Copied {
            bearer,
            uptime: custody.clock.uptime(now),
            record,
            is_stored: false,
            is_of_this_run: true,
        };
        copied.store(custody, name, self.copied.len() < MOST_JOTTED);
        self.copied.insert(name, copied);
    }

    pub fn was_copied(&self, key: Key, entry: &Entry) -> bool {
        self.copied.contains_key(&(key, entry.fingerprint))
    }

    /// For what it was copied, how long ago, and whether that is all. No clock counts the time for which the node was off.
    pub fn since_copy<D>(
        &self,
        now: Instant,
        custody: &Custody<D>,
        key: Key,
        entry: &Entry,
    ) -> Option<(Bearer, Duration, bool)> {
        let (copied, clock) = (self.copied.get(&(key, entry.fingerprint))?, &custody.clock);
        Some((copied.bearer, clock.uptime(now).saturating_sub(copied.uptime), copied.is_of_this_run))
    }

    /// Forgets the emergencies that have gone, and stores what found no room before.
    pub fn tidy<D: Disk>(&mut self, custody: &mut Custody<D>) {
        self.copied.retain(|&(key, whose), copied| {
            let is_held = custody.index.get(key).is_some_and(|it| it.fingerprint == whose);
            match is_held {
                true => copied.store(custody, (key, whose), false),
                false => self.superseded.extend(copied.record),
            }
            is_held
        });
        self.superseded.drain(..).for_each(|record| custody.store_mut().remove(record));
    }

    /// How many of the bundles that wait as emergencies are desks' replies and marks.
    pub fn count_replies<D: Disk>(&mut self, now: Instant, custody: &mut Custody<D>) -> u64 {
        let known = std::mem::take(&mut self.is_reply);
        let end = if custody.index.census().waiting[0] > 0 { custody.index.end() as u32 } else { 0 };
        for key in (0..end).map(Key) {
            let waits = |it: &Entry| it.marks.is_emergency() && !matches!(it.place, Place::Kept(_));
            let Some(name) = custody.index.get(key).filter(waits).map(|it| (key, it.fingerprint)) else {
                continue;
            };
            let read = || {
                custody
                    .bundle(now, key)
                    .map(|it| Call::is_word_to_caller(it.envelope.kind, &it.envelope.sealed))
            };
            self.is_reply.extend(known.get(&name).copied().or_else(read).map(|is_reply| (name, is_reply)));
        }
        self.is_reply.values().filter(|&&is_reply| is_reply).count() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        let mut remarks = Remarks::default();
        assert!(remarks.replay(Key(3), b"\x1c\x09\xac\x02\x05\x07\x00"));
        assert!(remarks.replay(Key(4), b"\x1c\x0a\x2a\x06\x00\x01"));
        let [stick, truck] =
            [(9, 300), (10, 42)].map(|(key, whose)| &remarks.copied[&(Key(key), Fingerprint(whose))]);
        assert!(matches!((stick.bearer, truck.bearer), (Bearer::Stick, Bearer::Truck)));
        assert_eq!((stick.uptime, stick.record), (Duration::new(5, 7), Some(Key(3))));
        assert_eq!((truck.uptime, truck.record), (Duration::from_secs(6), Some(Key(4))));
    }
}
