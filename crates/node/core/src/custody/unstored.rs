//! A file that has long found no room here, and could go on, is sent on from memory.
//!
//! That is no custody. Whoever brought it is refused as before and keeps it, until its receipt comes. So it stands for no
//! other copy, counts in no account, and may be dropped at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant};
use harbor_store::{Disk, Key};

use super::{Custody, Fingerprint, Move, Place, Reason, Role, is_file};

/// A file passes again after this, or twice as long as before, as the node ahead probably has it.
const LEAST_PAUSE: Duration = Duration::from_secs(600);
/// One that rests is dropped once it has been here for this long. The next node may pass it on in the same way by then.
const LONGEST_REST: Duration = Duration::from_secs(90);
/// A neighbour tries again within half of this.
const MEMORY: Duration = Duration::from_secs(12 * 3600);
const MOST_REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Unstored {
    /// Only one is in memory at a time. With it is when it came.
    passing: Option<(Key, Instant)>,
    refused: BTreeMap<BundleId, Refused>,
}

struct Refused {
    last: Instant,
    next_pass: Instant,
    pause: Duration,
}

impl<D: Disk> Custody<D> {
    /// For a file that has been refused again, and has a way on. It goes once that has lasted for `patience`.
    pub fn pass_unstored(&mut self, now: Instant, file: Bundle, patience: Duration) -> bool {
        let (id, refused) = (file.envelope.id(), &mut self.unstored.refused);
        refused.retain(|_, it| now - it.last < MEMORY);
        if refused.len() >= MOST_REMEMBERED && !refused.contains_key(&id) {
            refused.pop_first();
        }
        let known =
            refused.entry(id).or_insert(Refused { last: now, next_pass: now + patience, pause: patience });
        known.last = now;
        let pause = (2 * known.pause).max(LEAST_PAUSE);
        if now < known.next_pass {
            return false;
        }
        // Another county's may need the air for days.
        let is_imported = |&(key, _): &(Key, _)| self.index.get(key).is_some_and(|it| it.trail.is_imported());
        if let Some((key, _)) = self.passing().filter(|it| is_imported(it) && !file.route.trail.is_imported())
        {
            self.apply_at(key, Move::End(Reason::GaveWay));
        }
        if self.passing().is_some() || self.has_file_ahead_of(Fingerprint::of(id)) {
            return false;
        }
        let record = self.record_of(now, id, file);
        let (Ok(key), entry) = (self.store.hold_unstored(record.encode().into()), record.entry()) else {
            return false;
        };
        self.unstored.refused.insert(id, Refused { last: now, next_pass: now + pause, pause });
        self.unstored.passing = Some((key, now));
        self.index.insert(key, entry);
        self.count(key, &entry, 0);
        self.reviews.ask(key, entry.expires);
        self.requeue(key);
        true
    }

    /// Whether this very file is here, or another is on its way out that will leave room.
    fn has_file_ahead_of(&self, whose: Fingerprint) -> bool {
        (0..self.index.end() as u32).map(Key).any(|key| {
            self.index.get(key).is_some_and(|entry| {
                entry.fingerprint == whose
                    || entry.role == Role::Transit
                        && matches!(entry.place, Place::Queued | Place::Leaving(_))
                        && is_file(self.sealed_bytes(key, &entry).into())
            })
        })
    }

    fn passing(&self) -> Option<(Key, Instant)> {
        self.unstored.passing.filter(|&(key, _)| self.is_unstored(key))
    }

    pub(super) fn is_unstored(&self, key: Key) -> bool {
        self.store.unstored_len(key).is_some()
    }

    pub(super) fn review_unstored(&mut self, now: Instant) {
        let Some(((key, since), entry)) = self.passing().and_then(|it| Some((it, self.index.get(it.0)?)))
        else {
            return;
        };
        let rests = !matches!(entry.place, Place::Queued | Place::Leaving(_));
        if rests && now - since >= LONGEST_REST
            || self.index.with_fingerprint(entry.fingerprint).nth(1).is_some()
        {
            self.apply_at(key, Move::End(Reason::GaveWay));
        }
    }
}
