//! What one replica owes another, and what is under way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use serde::Serialize;

use crate::changed::{Changed, Turn};
use crate::compare::{List, Prints};
use crate::message::{Item, Message};
use crate::slices::{Arriving, Leaving};
use crate::{Pace, Table};

/// Of the batches with no acknowledgement, the latest so many are timed.
const MOST_TIMED: usize = 256;
/// Any other row may have to wait behind so many messages of bulk.
const MOST_BULK_UNDER_WAY: usize = 2;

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
    /// While this is set no comparison begins, as its owner is about to end most differences in a cheaper way.
    pub puts_meeting_off: bool,
    lists: VecDeque<List<Name>>,
    changed: Changed<Name>,
    /// Those of them that are owed only as this side lacks them. Such a row is not sent back if it comes meanwhile.
    lacking: BTreeSet<Name>,
    /// The latest batch of each row that is not yet acknowledged.
    sent: BTreeMap<Name, u64>,
    under_way: BTreeMap<u64, Batch<Name>>,
    leaving: Option<Leaving<Name>>,
    arriving: Arriving,
    /// A whole row of bulk has gone unanswered. That its slices are taken again doesn't show that it will be.
    is_bulk_declined: bool,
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
    window: Window,
}

/// Each has its own messages under way, so that none waits for the answers to another's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Window {
    Urgent,
    Usual,
    Bulk,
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
    /// Rows that it has stored as they were last sent, whether or not they have changed since.
    pub stored: Vec<Name>,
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
            puts_meeting_off: false,
            lists: VecDeque::new(),
            changed: Changed::new(),
            lacking: BTreeSet::new(),
            sent: BTreeMap::new(),
            under_way: BTreeMap::new(),
            leaving: None,
            arriving: Arriving::default(),
            is_bulk_declined: false,
            patience: Backoff::new(pace.first_wait, pace.longest_wait),
            left_at: BTreeMap::new(),
            round_trip: Duration::ZERO,
            lost_at: Instant::ZERO,
        }
    }

    /// Rows of *bulk* go behind all others unless they are given a turn. Little of them is under way at once, and that
    /// takes no other message's place.
    pub fn with_bulk(mut self, is_bulk: fn(&Name) -> bool) -> Self {
        self.changed.is_bulk = is_bulk;
        self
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

    /// There is a sign that what is under way has been lost, so its wait ends now.
    pub fn note_loss(&mut self, now: Instant) {
        self.lost_at = self.lost_at.min(now);
    }

    /// A row is new, different or gone.
    pub fn note_change(&mut self, name: Name) {
        self.changed.insert(name);
        self.begin_anew(name);
    }

    /// The same for a row that should go before others, or behind them.
    pub fn note_change_in(&mut self, turn: Turn, name: Name) {
        self.changed.insert_in(turn, name);
        self.begin_anew(name);
    }

    /// The other side needs no word of this row.
    pub fn withdraw(&mut self, name: Name) {
        self.changed.remove(&name);
        self.changed.settle(&name);
        self.sent.remove(&name);
        self.begin_anew(name);
    }

    fn begin_anew(&mut self, name: Name) {
        self.lacking.remove(&name);
        self.leaving.take_if(|leaving| leaving.name == name);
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
        let mut heard =
            Heard { rows: Vec::new(), acknowledgement: None, confirmed: Vec::new(), stored: Vec::new() };
        if items.is_empty() {
            if run == self.run {
                heard.stored = self.confirm(now, number);
                heard.confirmed = heard.stored.iter().copied().filter(|it| self.changed.settle(it)).collect();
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
        for item in items {
            match item {
                Item::Row(name, value) => heard.rows.push(self.take_row(name, value)),
                Item::Slice(name, slice) => {
                    if !self.arriving.add(run, &slice) {
                        heard.acknowledgement = None;
                    } else if slice.is_last {
                        let value = self.arriving.finish();
                        heard.rows.push(self.take_row(name, Some(value)));
                    }
                }
                Item::Digest { .. } if self.puts_meeting_off => self.meet(),
                Item::Digest { digest, opens } => {
                    (self.lists, self.has_met) = (Prints::of(table).lists(&digest).into(), true);
                    // These replace the lists for any earlier digest, which are not worth repeating.
                    self.under_way.values_mut().for_each(|batch| batch.lists.clear());
                    self.digest = self.digest.or(opens.then_some(false));
                }
                Item::List(list) => {
                    let prints = Prints::beside(&list, table);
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

    fn take_row(&mut self, name: Name, value: Option<Bytes>) -> (Name, Option<Bytes>) {
        if value.is_some() && self.lacking.remove(&name) {
            self.changed.remove(&name);
        }
        (name, value)
    }

    fn confirm(&mut self, now: Instant, number: u64) -> Vec<Name> {
        if let Some(left_at) = self.left_at.remove(&number) {
            self.round_trip = now - left_at;
            self.lost_at = self.lost_at.max(now + 2 * self.round_trip);
        }
        let Some(Batch { mut names, window, .. }) = self.under_way.remove(&number) else {
            return Vec::new();
        };
        self.lost_at = now + self.wait();
        if !(window == Window::Bulk && names.is_empty() && self.is_bulk_declined) {
            self.is_bulk_declined = false;
            self.patience.reset();
        }
        names.retain(|name| {
            let is_latest = self.sent.get(name) == Some(&number);
            is_latest && self.sent.remove(name).is_some()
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
        self.last_number += 1;
        let (batch, items) = match (self.next_window(), self.changed.first()) {
            (Window::Bulk, Some(&name)) => self.pack_bulk(name, table),
            (window, _) => self.pack(window, table),
        };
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

    fn pack(&mut self, window: Window, table: &mut impl Table<Name>) -> (Batch<Name>, Vec<Item<Name>>) {
        let is_usual = window == Window::Usual;
        let mut batch = Batch {
            digest: self.digest.take_if(|_| is_usual && !self.puts_meeting_off),
            lists: Vec::new(),
            names: Vec::new(),
            window,
        };
        let digest = batch.digest.map(|opens| Item::Digest { digest: Prints::of(table).digest(), opens });
        let mut items = Vec::from_iter(digest);
        let (mut bytes, most_bytes) = (items.iter().map(Item::bytes).sum::<usize>(), self.pace.message_bytes);
        let mut add = |item: Item<Name>| {
            bytes += item.bytes();
            (items.is_empty() || bytes <= most_bytes).then(|| items.push(item)).is_some()
        };
        while let Some(list) = self.lists.pop_front_if(|list| is_usual && add(Item::List(list.clone()))) {
            batch.lists.push(list);
        }
        while let Some(&name) = self.changed.first()
            && !(self.changed.is_bulk)(&name)
            && (is_usual || self.changed.has_urgent())
            && add(Item::Row(name, table.value(name)))
        {
            batch.names.push(self.note_sent(name));
        }
        (batch, items)
    }

    fn pack_bulk(&mut self, name: Name, table: &mut impl Table<Name>) -> (Batch<Name>, Vec<Item<Name>>) {
        let mut batch = Batch { digest: None, lists: Vec::new(), names: Vec::new(), window: Window::Bulk };
        let mut leaving = match self.leaving.take_if(|leaving| leaving.name == name) {
            Some(leaving) => leaving,
            None => match table.value(name) {
                Some(value) if value.len() > self.pace.message_bytes => {
                    Leaving::new(name, self.last_number, value)
                }
                value => {
                    batch.names.push(self.note_sent(name));
                    return (batch, vec![Item::Row(name, value)]);
                }
            },
        };
        let slice = leaving.cut(self.pace.message_bytes.div_ceil(MOST_BULK_UNDER_WAY));
        batch.names.extend(slice.is_last.then(|| self.note_sent(name)));
        self.leaving = (!slice.is_last).then_some(leaving);
        (batch, vec![Item::Slice(name, slice)])
    }

    fn note_sent(&mut self, name: Name) -> Name {
        self.changed.remove(&name);
        self.lacking.remove(&name);
        self.sent.insert(name, self.last_number);
        name
    }

    /// Of the next thing to send.
    fn next_window(&self) -> Window {
        let is_comparing = self.is_comparing();
        match self.changed.first().is_some_and(self.changed.is_bulk) {
            true if !is_comparing => Window::Bulk,
            false if self.changed.has_urgent() => Window::Urgent,
            _ => Window::Usual,
        }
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
        self.is_comparing() || !self.changed.is_empty()
    }

    fn is_comparing(&self) -> bool {
        self.digest.is_some() && !self.puts_meeting_off || !self.lists.is_empty()
    }

    /// A way that has stopped answering is tried with one message at a time.
    fn can_send(&self) -> bool {
        let window = self.next_window();
        let alike = self.under_way.values().filter(|batch| batch.window == window).count();
        let most = if window == Window::Bulk { MOST_BULK_UNDER_WAY } else { self.pace.most_under_way };
        self.has_more() && alike < if self.is_unanswered() { 1 } else { most }
    }

    fn take_back(&mut self) {
        self.leaving = None;
        self.is_bulk_declined |= self.sent.keys().any(self.changed.is_bulk);
        self.changed.extend(std::mem::take(&mut self.sent).into_keys());
        for Batch { digest, lists, .. } in std::mem::take(&mut self.under_way).into_values() {
            self.digest = self.digest.max(digest);
            self.lists.extend(lists);
        }
    }
}
