//! The batches that one modem is receiving, and those that it has lately received.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Arrival, Verdict};

use crate::wire::Member;
use crate::wire::frame::{Fragment, Progress, Received, WINDOW, batch_number};
use crate::wire::keys::{Key, Nonce};

/// The largest bundle fits, with room for others' texts.
const MOST_BYTES: usize = 9 << 20;
/// A sender that is short of duty may take hours between turns.
pub const PARTIAL_LASTS: Duration = Duration::from_secs(12 * 3600);
/// So many whole batches are remembered, so that a lost acknowledgement costs no second copy.
const MOST_WHOLE: usize = 256;

/// Names a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId {
    pub from: Member,
    pub lane: Lane,
    pub nonce: Nonce,
}

#[derive(Default)]
pub struct Inbound {
    partial: BTreeMap<(Member, Lane), Partial>,
    /// Newest first.
    whole: VecDeque<Whole>,
}

struct Partial {
    number: u8,
    /// Up to the first that is missing.
    in_order: Vec<u8>,
    first_missing: u32,
    later: BTreeMap<u32, Bytes>,
    last: Option<u32>,
    /// When the first fragment came, which states the ages.
    began_at: Instant,
    heard_at: Instant,
}

struct Whole {
    id: BatchId,
    key: Key,
    /// The rest follow it in order.
    first: Arrival,
    verdicts: Vec<Option<Verdict>>,
}

impl Inbound {
    pub fn add(&mut self, now: Instant, from: Member, lane: Lane, fragment: Fragment) {
        let Fragment { number, index, is_last, bytes } = fragment;
        self.partial.retain(|&key, old| {
            now - old.heard_at < PARTIAL_LASTS && (key != (from, lane) || old.number == number)
        });
        let partial = self.partial.entry((from, lane)).or_insert_with(|| Partial::new(now, number));
        // It is another batch's, from a sender that has restarted.
        if index == 0 && partial.first_missing > 0 && !partial.in_order.starts_with(&bytes) {
            *partial = Partial::new(now, number);
        }
        partial.heard_at = now;
        if index.checked_sub(partial.first_missing).is_some_and(|ahead| ahead < WINDOW) {
            partial.began_at = if index == 0 { now } else { partial.began_at };
            partial.last = if is_last { Some(index) } else { partial.last.filter(|&last| last > index) };
            partial.later.insert(index, bytes);
        }
        while let Some(bytes) = partial.later.remove(&partial.first_missing) {
            partial.in_order.extend(bytes);
            partial.first_missing += 1;
        }
        if self.partial.values().map(|partial| partial.in_order.len()).sum::<usize>() > MOST_BYTES {
            let stalest =
                self.partial.iter().min_by_key(|(_, partial)| partial.heard_at).map(|(&key, _)| key);
            self.partial.retain(|&key, _| Some(key) != stalest);
        }
    }

    /// The sealed batch and when it began to come, if no fragment is missing.
    pub fn take_complete(&mut self, id: BatchId) -> Option<(Bytes, Instant)> {
        self.find(id).filter(|partial| partial.last.is_some_and(|last| last < partial.first_missing))?;
        self.partial.remove(&(id.from, id.lane)).map(|partial| (partial.in_order.into(), partial.began_at))
    }

    pub fn has_seen(&self, key: &Key) -> bool {
        self.whole.iter().any(|whole| whole.key == *key)
    }

    pub fn remember(&mut self, id: BatchId, key: Key, first: Arrival, verdicts: Vec<Option<Verdict>>) {
        self.whole.truncate(MOST_WHOLE - 1);
        self.whole.push_front(Whole { id, key, first, verdicts });
    }

    /// Gives the batch if this was its last verdict.
    pub fn settle(&mut self, arrival: Arrival, verdict: Verdict) -> Option<BatchId> {
        let whole = self.whole.iter_mut().find(|whole| whole.first <= arrival)?;
        *whole.verdicts.get_mut((arrival.0 - whole.first.0) as usize)? = Some(verdict);
        whole.verdicts.iter().rev().all(Option::is_some).then_some(whole.id)
    }

    /// What to tell the sender, and the batch's own key if it is whole.
    pub fn progress(&self, id: BatchId) -> (Progress, Option<Key>) {
        let Some(whole) = self.whole.iter().find(|whole| whole.id == id) else {
            return (Progress::Partial(self.find(id).map(Partial::received).unwrap_or_default()), None);
        };
        let refused = whole.verdicts.iter().map(|verdict| Some((*verdict)? == Verdict::Full));
        let progress =
            refused.collect::<Option<_>>().map_or(Progress::Whole, |refused| Progress::Stored { refused });
        (progress, Some(whole.key))
    }

    fn find(&self, id: BatchId) -> Option<&Partial> {
        self.partial.get(&(id.from, id.lane)).filter(|partial| partial.number == batch_number(id.nonce))
    }
}

impl Partial {
    fn new(now: Instant, number: u8) -> Self {
        let (in_order, later) = Default::default();
        Self { number, in_order, first_missing: 0, later, last: None, began_at: now, heard_at: now }
    }

    fn received(&self) -> Received {
        let bitmap = self.later.keys().map(|index| 1 << (index - self.first_missing)).sum();
        Received { first_missing: self.first_missing, bitmap }
    }
}
