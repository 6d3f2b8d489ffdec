//! What one replica owes another, and what is under way.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use serde::Serialize;

use crate::changed::{Changed, Turn};
use crate::compare::{List, Prints};
use crate::message::{Item, Message};
use crate::{Pace, Table};

/// Of the batches with no acknowledgement, the latest so many are timed.
const MOST_TIMED: usize = 256;

/// One side of a sync. Drop it when the other is out of reach, and [`Peer::meet`] with a new one.
pub struct Peer<Name> {
    pace: Pace,
    run: [u8; 8],
    last_number: u64,
    /// The latest batch that was taken from the other side. One that it overtook may be stale.
    last_heard: Option<([u8; 8], u64)>,
    /// If a digest is owed: whether it opens the meeting.
    digest: Option<bool>,
    has_met: bool,
    lists: VecDeque<List<Name>>,
    changed: Changed<Name>,
    /// Those of them that are owed only as this side lacks them. Such a row is not sent back if it comes meanwhile.
    lacking: BTreeSet<Name>,
    /// The latest batch of each row that is not yet acknowledged.
    sent: BTreeMap<Name, u64>,
    under_way: BTreeMap<u64, Batch<Name>>,
    patience: Backoff,
    /// When each batch left, also if it has since counted as lost.
    left_at: BTreeMap<u64, Instant>,
    /// Of the last one that was acknowledged. A repeat that is sooner would only lengthen the queue that delays it.
    round_trip: Duration,
    /// When all that is under way counts as lost. Each acknowledgement puts it off, as a slow way is not a broken one.
    lost_at: Instant,
}

/// What a message would leave owed if it were lost.
struct Batch<Name> {
    digest: Option<bool>,
    lists: Vec<List<Name>>,
    names: Vec<Name>,
}

/// What a message has brought.
#[must_use]
pub struct Heard<Name> {
    /// Rows to join. `None` says that the other side has no such row.
    pub rows: Vec<(Name, Option<Bytes>)>,
    /// Send it once those are stored.
    pub acknowledgement: Option<Message<Name>>,
    /// Rows that the other side has now stored as they stand here.
    pub confirmed: Vec<Name>,
}

impl<Name: Copy + Ord + Serialize> Peer<Name> {
    /// `run` must differ from that of any earlier peer for the same replica, also across a restart.
    pub fn new(run: u64, pace: Pace) -> Self {
        Self {
            pace,
            run: run.to_le_bytes(),
            last_number: 0,
            last_heard: None,
            digest: None,
            has_met: false,
            lists: VecDeque::new(),
            changed: Changed::new(),
            lacking: BTreeSet::new(),
            sent: BTreeMap::new(),
            under_way: BTreeMap::new(),
            patience: Backoff::new(pace.first_wait, pace.longest_wait),
            left_at: BTreeMap::new(),
            round_trip: Duration::ZERO,
            lost_at: Instant::ZERO,
        }
    }

    /// Has the two compare their whole tables, and each send what differs. It is enough that one side asks.
    pub fn meet(&mut self) {
        self.digest = Some(true);
    }

    /// The way has become quicker or slower.
    pub fn set_pace(&mut self, pace: Pace) {
        if std::mem::replace(&mut self.pace, pace) != pace && !self.is_unanswered() {
            self.patience = Backoff::new(pace.first_wait, pace.longest_wait);
        }
    }

    /// The way was broken and is mended, so what was under way is sent again at once.
    pub fn resume(&mut self) {
        self.take_back();
        self.patience.reset();
        self.left_at.clear();
    }

    /// A row is new, different or gone.
    pub fn note_change(&mut self, name: Name) {
        self.changed.insert(name);
        self.lacking.remove(&name);
    }

    /// The same for a row that should go before others, or behind them.
    pub fn note_change_in(&mut self, turn: Turn, name: Name) {
        self.changed.insert_in(turn, name);
        self.lacking.remove(&name);
    }

    /// Whether a change of this row has yet to be acknowledged.
    pub fn owes(&self, name: Name) -> bool {
        self.changed.contains(&name) || self.sent.contains_key(&name)
    }

    /// Whether nothing waits to be sent or acknowledged.
    pub fn is_idle(&self) -> bool {
        !self.has_more() && self.under_way.is_empty()
    }

    /// Whether an acknowledgement is overdue, and none has come since.
    pub fn is_unanswered(&self) -> bool {
        self.patience.has_grown()
    }

    pub fn handle(&mut self, now: Instant, message: Message<Name>, table: &impl Table<Name>) -> Heard<Name> {
        let Message { run, number, items } = message;
        let mut heard = Heard { rows: Vec::new(), acknowledgement: None, confirmed: Vec::new() };
        if items.is_empty() {
            if run == self.run {
                heard.confirmed = self.confirm(now, number);
            }
            return heard;
        }
        if self.last_heard.is_some_and(|last| last.0 == run && number <= last.1) {
            return heard;
        }
        // Either run may be the stale one, whose rows and digests speak of a table that has been lost since.
        if self.last_heard.replace((run, number)).is_some_and(|last| last.0 != run) && self.has_met {
            self.meet();
        }
        heard.acknowledgement = Some(Message { run, number, items: Vec::new() });
        let prints = LazyCell::new(|| Prints::of(table));
        for item in items {
            match item {
                Item::Row(name, value) => {
                    if value.is_some() && self.lacking.remove(&name) {
                        self.changed.remove(&name);
                    }
                    heard.rows.push((name, value));
                }
                Item::Digest { digest, opens } => {
                    (self.lists, self.has_met) = (prints.lists(&digest).into(), true);
                    // These replace the lists for any earlier digest, which are not worth repeating.
                    self.under_way.values_mut().for_each(|batch| batch.lists.clear());
                    self.digest = self.digest.or(opens.then_some(false));
                }
                Item::List(list) => {
                    for name in prints.differences(&list) {
                        if self.changed.insert(name) && !prints.has(name) {
                            self.lacking.insert(name);
                        }
                    }
                }
            }
        }
        heard
    }

    fn confirm(&mut self, now: Instant, number: u64) -> Vec<Name> {
        if let Some(left_at) = self.left_at.remove(&number) {
            self.round_trip = now - left_at;
            self.lost_at = self.lost_at.max(now + 2 * self.round_trip);
        }
        let Some(Batch { mut names, .. }) = self.under_way.remove(&number) else { return Vec::new() };
        self.lost_at = now + self.wait();
        self.patience.reset();
        names.retain(|name| {
            let is_latest = self.sent.get(name) == Some(&number);
            is_latest && self.sent.remove(name).is_some() && self.changed.settle(name)
        });
        names
    }

    /// Call it until it has no more, after every other call and at the deadline.
    pub fn poll_message(&mut self, now: Instant, table: &mut impl Table<Name>) -> Option<Message<Name>> {
        if !self.under_way.is_empty() && self.lost_at <= now {
            self.patience.fail();
            self.take_back();
        }
        if !self.can_send() {
            return None;
        }
        let mut batch = Batch { digest: self.digest.take(), lists: Vec::new(), names: Vec::new() };
        let digest = batch.digest.map(|opens| Item::Digest { digest: Prints::of(table).digest(), opens });
        let mut items = Vec::from_iter(digest);
        let mut bytes: usize = items.iter().map(Item::bytes).sum();
        let mut add = |item: Item<Name>| {
            bytes += item.bytes();
            (items.is_empty() || bytes <= self.pace.message_bytes).then(|| items.push(item)).is_some()
        };
        while let Some(list) = self.lists.pop_front_if(|list| add(Item::List(list.clone()))) {
            batch.lists.push(list);
        }
        self.last_number += 1;
        while let Some(&name) = self.changed.first().filter(|&&name| add(Item::Row(name, table.value(name))))
        {
            self.changed.remove(&name);
            self.lacking.remove(&name);
            self.sent.insert(name, self.last_number);
            batch.names.push(name);
        }
        if self.under_way.is_empty() {
            self.lost_at = now + self.wait();
        }
        self.left_at.insert(self.last_number, now);
        if self.left_at.len() > MOST_TIMED {
            self.left_at.pop_first();
        }
        self.under_way.insert(self.last_number, batch);
        Some(Message { run: self.run, number: self.last_number, items })
    }

    /// It is in the past while there is a message to poll.
    pub fn deadline(&self) -> Option<Instant> {
        if self.can_send() {
            Some(Instant::ZERO)
        } else {
            (!self.under_way.is_empty()).then_some(self.lost_at)
        }
    }

    fn wait(&self) -> Duration {
        self.patience.wait().max(2 * self.round_trip)
    }

    fn has_more(&self) -> bool {
        self.digest.is_some() || !self.lists.is_empty() || !self.changed.is_empty()
    }

    /// A way that has stopped answering is tried with one message at a time.
    fn can_send(&self) -> bool {
        self.has_more()
            && self.under_way.len() < if self.is_unanswered() { 1 } else { self.pace.most_under_way }
    }

    fn take_back(&mut self) {
        self.changed.extend(std::mem::take(&mut self.sent).into_keys());
        for Batch { digest, lists, .. } in std::mem::take(&mut self.under_way).into_values() {
            self.digest = self.digest.max(digest);
            self.lists.extend(lists);
        }
    }
}
