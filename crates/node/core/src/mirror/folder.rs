//! A second folder on a node's own machine, which stands in for a mirror. It only ever hands copies back.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::{Config, Disk, Error, Store};
use harbor_sync::{Pace, Peer, Turn};

use super::copies::{Copies, Room, Shelf};
use super::rows::{self, Name};
use crate::custody::{Clock, Readings, Timekeeper};
use crate::post;

/// It has one ward, whose number a plan may change.
const WARD: NodeId = NodeId(0);

/// Its driver carries letters between it and the node, and commits its store.
pub struct SecondFolder<D> {
    store: Store<D>,
    copies: Copies,
    /// Copies age through restarts, or one that expired as the node started would come back young.
    clock: Clock,
    timekeeper: Timekeeper,
    peer: Peer<Name>,
    /// When the disk was last short.
    waste_bytes: u64,
}

impl<D: Disk> SecondFolder<D> {
    /// `quota_bytes` is the node's, and its files take at most half as much more. Each letter says it anew.
    pub fn open(disk: D, quota_bytes: u64, seed: u64) -> Result<Self, Error> {
        let (mut copies, mut peer) = (Copies::default(), rows::peer(seed, Pace::LINK));
        let config = Config { quota_bytes: own_quota_bytes(quota_bytes), seed };
        let mut readings = Readings::default();
        let mut store = Store::open(disk, config, |key, record| {
            _ = readings.replay(key, record) || copies.replay(key, record)
        })?;
        let (clock, timekeeper) = readings.resume(Instant::ZERO, &mut store);
        peer.meet();
        Ok(Self { store, copies, clock, timekeeper, peer, waste_bytes: 0 })
    }

    /// `now` counts from the opening.
    pub fn handle_letter(&mut self, now: Instant, letter: &[u8]) {
        let Ok((quota_bytes, letter)) = postcard::from_bytes(letter) else { return };
        let quota_bytes = own_quota_bytes(quota_bytes);
        self.store.set_quota(quota_bytes);
        let mut shelf = Shelf { store: &mut self.store, bundles: None, uptime: self.clock.uptime(now) };
        // What is less urgent can give way to it.
        let has_room = shortfall_bytes(&shelf) <= self.copies.bytes();
        let limit_bytes = if has_room { quota_bytes / 6 * 5 } else { 0 };
        let room = Room { quota_bytes, limit_bytes, file_bytes: limit_bytes };
        self.copies.hear(now, &mut shelf, (WARD, &mut self.peer), letter, room);
    }

    /// Ask after each commit, and at the deadline.
    pub fn poll_letters(&mut self, now: Instant) -> Vec<Bytes> {
        if self.copies.bytes() > 0 && self.timekeeper.next <= now {
            self.timekeeper.write(now, &self.clock, &mut self.store);
        }
        if !self.copies.scrub(now, &mut self.store).is_empty() {
            self.peer.meet();
        }
        let mut shelf = Shelf { store: &mut self.store, bundles: None, uptime: self.clock.uptime(now) };
        // The disk may be the store's own, which needs its last room more.
        self.copies.end_lingering(shelf.store);
        let mut short_bytes = if self.copies.can_give_way(shelf.store) { shortfall_bytes(&shelf) } else { 0 };
        let mut items = Vec::from_iter(self.copies.shared_items(WARD).take_while(|_| short_bytes > 0));
        items.sort_by_key(|(item, copy)| copy.order_of_yielding(*item));
        while let Some((item, copy)) = items.pop_if(|_| short_bytes > 0) {
            short_bytes = short_bytes.saturating_sub(self.copies.begin_yielding(WARD, item));
            (!copy.is_yielding).then(|| rows::send_label(&mut self.peer, item, Turn::Usual));
        }
        if shelf.spare_bytes() < 0
            && std::mem::replace(&mut self.waste_bytes, waste_bytes(&shelf)) < self.waste_bytes
        {
            shelf.store.want_room(shelf.store.room_bytes() + self.waste_bytes);
        }
        self.copies.letters(now, &mut shelf, (WARD, &mut self.peer)).iter().map(post::encode).collect()
    }

    pub fn deadline(&self) -> Option<Instant> {
        let commit = self.store.deadline_ms().map(|ms| Instant::ZERO + Duration::from_millis(ms));
        self.peer.deadline().into_iter().chain(commit).min()
    }

    pub fn store_mut(&mut self) -> &mut Store<D> {
        &mut self.store
    }
}

/// The copy of a short text is larger than its record by over a third, and a full store must fit.
fn own_quota_bytes(nodes_bytes: u64) -> u64 {
    nodes_bytes.saturating_add(nodes_bytes / 2)
}

/// How much must go, besides what compaction is about to free.
fn shortfall_bytes<D: Disk>(shelf: &Shelf<D>) -> u64 {
    shelf.spare_bytes().min(0).unsigned_abs().saturating_sub(waste_bytes(shelf))
}

fn waste_bytes<D: Disk>(shelf: &Shelf<D>) -> u64 {
    let stats = shelf.store.stats();
    stats.file_bytes.saturating_sub(stats.live_bytes)
}
