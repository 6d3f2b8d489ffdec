//! Records that the disk fails to read. That may pass, so they are kept. It may not, so their senders are asked too.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::Key;
use rustc_hash::FxHashMap;

use super::{Entry, Index};

/// A record rests for half as long as it has failed, within these limits. A bad block can take seconds to fail.
const RESTS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(600)];

#[derive(Default)]
pub struct Unreadable {
    since: FxHashMap<Key, Instant>,
    /// How many residents' own records have become so.
    pub own: u64,
    pub exposed: u64,
}

impl Unreadable {
    /// Says how long it should rest. A new copy that can't be read either is no reason to ask for a third.
    pub fn note(&mut self, now: Instant, key: Key, entry: &Entry, index: &Index) -> Duration {
        let is_known =
            index.with_fingerprint(entry.fingerprint).any(|(key, _)| self.since.contains_key(&key));
        self.own += u64::from(entry.is_own() && !is_known);
        ((now - *self.since.entry(key).or_insert(now)) / 2).clamp(RESTS[0], RESTS[1])
    }

    pub fn has(&self, key: Key) -> bool {
        self.since.contains_key(&key)
    }

    /// True if it had failed to read.
    pub fn forget(&mut self, key: Key) -> bool {
        !self.since.is_empty() && self.since.remove(&key).is_some()
    }
}
