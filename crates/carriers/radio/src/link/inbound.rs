//! The batches that one modem is receiving, and those that it has lately received.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Arrival, Verdict};
use serde::{Deserialize, Serialize};

use crate::wire::Member;
use crate::wire::frame::{Fragment, Progress, Received, WINDOW, batch_number};
use crate::wire::keys::{Key, Nonce};

/// The largest bundle fits, with room for others' texts.
const MOST_BYTES: usize = 9 << 20;
/// A sender that is short of duty may take hours between turns.
pub const PARTIAL_LASTS: Duration = Duration::from_secs(12 * 3600);
/// So many parts of large batches are set aside while others of their lanes go first.
const MOST_ASIDE: usize = 16;
const LEAST_ASIDE_BYTES: usize = 512;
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
    /// Oldest first. A poll that names one brings it back.
    aside: VecDeque<(BatchId, Partial)>,
    /// Newest first.
    whole: VecDeque<Whole>,
}

struct Partial {
    number: u8,
    /// Known from its first poll on.
    nonce: Option<Nonce>,
    /// Up to the first that is missing.
    in_order: Vec<u8>,
    first_missing: u32,
    later: BTreeMap<u32, Bytes>,
    last: Option<u32>,
    /// When the first fragment came, which states the ages.
    began_at: Instant,
    /// What had passed since the packing by then: in earlier lives of the node, or by the sender's word.
    earlier: Transit,
    lapses_at: Instant,
}

/// The time since a batch was packed.
#[derive(Clone, Copy, Default)]
pub struct Transit {
    pub least: Duration,
    /// The node has been off for some of it.
    pub is_broken: bool,
}

/// The start of a batch, free of any clock.
#[derive(Serialize, Deserialize)]
pub struct Part {
    lane: Lane,
    pub nonce: Nonce,
    pub fragments: u32,
    since_began: Duration,
    bytes: Bytes,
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
        self.partial.retain(|_, old| now < old.lapses_at);
        self.aside.retain(|(_, old)| now < old.lapses_at);
        // Numbers repeat, as when the sender has restarted.
        let is_another = |old: &Partial| {
            old.number != number || index == 0 && old.first_missing > 0 && !old.in_order.starts_with(&bytes)
        };
        if self.partial.get(&(from, lane)).is_some_and(is_another) {
            self.set_aside(from, lane);
        }
        let partial = self.partial.entry((from, lane)).or_insert_with(|| Partial::new(now, number));
        partial.lapses_at = now + PARTIAL_LASTS;
        if index.checked_sub(partial.first_missing).is_some_and(|ahead| ahead < WINDOW) {
            if index == 0 {
                (partial.began_at, partial.earlier) = (now, Transit::default());
            }
            partial.last = if is_last { Some(index) } else { partial.last.filter(|&last| last > index) };
            partial.later.insert(index, bytes);
        }
        while let Some(bytes) = partial.later.remove(&partial.first_missing) {
            partial.in_order.extend(bytes);
            partial.first_missing += 1;
        }
        while self.bytes() > MOST_BYTES && self.aside.pop_front().is_some() {}
        if self.bytes() > MOST_BYTES {
            let stalest =
                self.partial.iter().min_by_key(|(_, partial)| partial.lapses_at).map(|(&key, _)| key);
            self.partial.retain(|&key, _| Some(key) != stalest);
        }
    }

    fn bytes(&self) -> usize {
        self.partial.values().chain(self.aside.iter().map(|(_, it)| it)).map(|it| it.in_order.len()).sum()
    }

    fn set_aside(&mut self, from: Member, lane: Lane) -> Option<()> {
        let partial =
            self.partial.remove(&(from, lane)).filter(|it| it.in_order.len() >= LEAST_ASIDE_BYTES)?;
        self.aside.push_back((BatchId { from, lane, nonce: partial.nonce? }, partial));
        while self.aside.len() > MOST_ASIDE {
            self.aside.pop_front();
        }
        Some(())
    }

    /// The sender has polled this batch, and may have said how long ago it was packed.
    pub fn turn_to(&mut self, now: Instant, id: BatchId, since_packing: Option<Duration>) {
        let place = self.aside.iter().position(|(aside, _)| *aside == id);
        let resumed = place.and_then(|place| self.aside.remove(place));
        // One of the same number would answer for it.
        if resumed.is_some()
            || self.find(id).is_some_and(|it| it.nonce.is_some_and(|nonce| nonce != id.nonce))
        {
            self.set_aside(id.from, id.lane);
        }
        self.partial.extend(resumed.map(|(_, partial)| ((id.from, id.lane), partial)));
        let polled =
            self.partial.get_mut(&(id.from, id.lane)).filter(|it| it.number == batch_number(id.nonce));
        if let Some(partial) = polled {
            partial.nonce = Some(id.nonce);
            if let Some(least) = since_packing.filter(|&it| it > partial.since_began(now)) {
                (partial.began_at, partial.earlier.least) = (now, least);
            }
        }
    }

    /// Those that have been polled, each with its sender and the time that it has left.
    pub fn parts(
        &self,
        now: Instant,
        lane: Lane,
        least_fragments: u32,
    ) -> impl Iterator<Item = (Member, Part, Duration)> {
        let aside = self.aside.iter().map(|(id, partial)| ((id.from, id.lane), partial));
        let all = aside.chain(self.partial.iter().map(|(&key, partial)| (key, partial)));
        all.filter(move |(key, it)| {
            key.1 == lane && it.first_missing >= least_fragments && now < it.lapses_at
        })
        .filter_map(move |((from, _), it)| {
            let (nonce, fragments, since_began) = (it.nonce?, it.first_missing, it.since_began(now));
            let bytes = Bytes::copy_from_slice(&it.in_order);
            Some((from, Part { lane, nonce, fragments, since_began, bytes }, it.lapses_at - now))
        })
    }

    pub fn restore(&mut self, now: Instant, from: Member, part: Part, lapses_at: Instant) {
        let Part { lane, nonce, fragments: first_missing, since_began, bytes } = part;
        let earlier = Transit { least: since_began, is_broken: true };
        let (in_order, new) = (bytes.into(), Partial::new(now, batch_number(nonce)));
        let partial = Partial { nonce: Some(nonce), in_order, first_missing, earlier, lapses_at, ..new };
        self.aside.push_back((BatchId { from, lane, nonce }, partial));
    }

    /// How long ago the batch was packed, and its sealed bytes, if no fragment is missing.
    pub fn take_complete(&mut self, now: Instant, id: BatchId) -> Option<(Transit, Bytes)> {
        self.find(id).filter(|partial| partial.last.is_some_and(|last| last < partial.first_missing))?;
        self.partial.remove(&(id.from, id.lane)).map(|partial| {
            (Transit { least: partial.since_began(now), ..partial.earlier }, partial.in_order.into())
        })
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
        Self {
            number,
            nonce: None,
            in_order,
            first_missing: 0,
            later,
            last: None,
            began_at: now,
            earlier: Transit::default(),
            lapses_at: now + PARTIAL_LASTS,
        }
    }

    fn since_began(&self, now: Instant) -> Duration {
        self.earlier.least + (now - self.began_at)
    }

    fn received(&self) -> Received {
        let bitmap = self.later.keys().map(|index| 1 << (index - self.first_missing)).sum();
        Received { first_missing: self.first_missing, bitmap }
    }
}
