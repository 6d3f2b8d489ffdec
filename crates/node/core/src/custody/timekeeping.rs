//! Keeps the [`Clock`]'s reading on disk, in a record of its own.
//!
//! A start resumes from that record and from no bundle's. Bundles come and go, and a removed one can come back, so
//! their times would make the clock fall and then leap, which expires all that was saved in between.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::{Disk, Key, Store};

use super::Clock;
use super::record::{decode_reading, encode_reading};

/// While bundles are held, a reading is written again after as long as the node has run, within these limits. So even
/// short lives add up, and a long one costs the flash little.
const PAUSES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];

/// A node that has had no turn for longer may have been paused, while bundles waited for it where nobody counts.
const LONGEST_STILLNESS: Duration = Duration::from_secs(150);
/// It has read those by then.
const BUFFERS_READ: Duration = Duration::from_secs(2);

/// What a store's records say of its clock, as they are replayed.
#[derive(Default)]
pub struct Readings {
    own: Vec<(Duration, Key)>,
    last_bundle: Duration,
    latest_bundle: Duration,
}

impl Readings {
    /// False if the record is not a reading.
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        decode_reading(bytes).map(|reading| self.own.push((reading, key))).is_some()
    }

    pub fn note_bundle(&mut self, written: Duration) {
        (self.last_bundle, self.latest_bundle) = (written, written.max(self.latest_bundle));
    }

    /// Where damage has left several readings, the lowest ages nothing falsely. A store with none has only the word
    /// of the last bundle in its log, since any before it may be from before the clock fell back.
    pub fn resume<D: Disk>(mut self, now: Instant, store: &mut Store<D>) -> (Clock, Timekeeper) {
        self.own.sort_unstable();
        self.own.iter().skip(1).for_each(|&(_, key)| store.remove(key));
        let (uptime_at_boot, key) =
            self.own.first().map_or((self.last_bundle, None), |&(at, key)| (at, Some(key)));
        let (next, unbroken_after) = (now + PAUSES[0], uptime_at_boot.max(self.latest_bundle));
        let timekeeper = Timekeeper { key, is_behind: false, next, last_turn: now, unbroken_after };
        (Clock { boot: now, uptime_at_boot }, timekeeper)
    }
}

pub struct Timekeeper {
    key: Option<Key>,
    /// A bundle has been stored since the last reading was.
    is_behind: bool,
    /// When a reading is due, if bundles are held.
    pub next: Instant,
    last_turn: Instant,
    /// A bundle that was written by this uptime may have aged uncounted.
    pub unbroken_after: Duration,
}

impl Timekeeper {
    pub fn note_turn(&mut self, now: Instant, clock: &Clock) {
        if now - std::mem::replace(&mut self.last_turn, now) > LONGEST_STILLNESS {
            self.unbroken_after = clock.uptime(now) + BUFFERS_READ;
        }
    }

    pub fn note_bundle(&mut self) {
        self.is_behind = true;
    }

    /// Whether the next write should have a reading, so that no durable bundle is ahead of the clock.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// If the store refuses it, a restart only finds an earlier reading.
    pub fn write<D: Disk>(&mut self, now: Instant, clock: &Clock, store: &mut Store<D>) {
        let reading = encode_reading(clock.uptime(now));
        self.key = store.unhurried(|store| store.jot(self.key, &reading)).ok().or(self.key);
        (self.is_behind, self.next) = (false, now + (now - clock.boot).clamp(PAUSES[0], PAUSES[1]));
    }
}
