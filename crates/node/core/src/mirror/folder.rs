//! A second folder on a node's own machine, which stands in for a mirror. It only ever hands copies back.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::{Config, Disk, Error, Store};
use harbor_sync::{Pace, Peer};

use super::copies::{Copies, Room, Shelf};
use super::rows::{self, Name};
use crate::post;

/// It has one ward, whose number a plan may change.
const WARD: NodeId = NodeId(0);

/// Its driver carries letters between it and the node, and commits its store.
pub struct SecondFolder<D> {
    store: Store<D>,
    copies: Copies,
    peer: Peer<Name>,
    room: Room,
}

impl<D: Disk> SecondFolder<D> {
    /// `quota_bytes` is the node's, of which its files take at most a quarter as much again.
    pub fn open(disk: D, quota_bytes: u64, seed: u64) -> Result<Self, Error> {
        let (mut copies, mut peer) = (Copies::default(), Peer::new(seed, Pace::LINK));
        let config = Config { quota_bytes: 2 * rows::share_bytes(quota_bytes, false), seed };
        let room = Room { quota_bytes, limit_bytes: config.quota_bytes / 4 * 3, takes_files: true };
        let store = Store::open(disk, config, |key, record| _ = copies.replay(key, record))?;
        peer.meet();
        Ok(Self { store, copies, peer, room })
    }

    /// `now` counts from the opening.
    pub fn handle_letter(&mut self, now: Instant, letter: &[u8]) {
        let Ok(letter) = postcard::from_bytes(letter) else { return };
        let mut shelf = Shelf { store: &mut self.store, uptime: uptime(now) };
        // The disk may be the store's own, which needs its last room more.
        let has_room = shelf.has_spare_room();
        let room = if has_room { self.room } else { Room { limit_bytes: 0, ..self.room } };
        self.copies.hear(now, &mut shelf, (WARD, &mut self.peer), letter, room);
        for (item, _) in Vec::from_iter(self.copies.spare_items(WARD).take_while(|_| !has_room)) {
            self.copies.remove(shelf.store, WARD, item);
            item.names().for_each(|name| self.peer.note_change(name));
        }
    }

    /// Ask after each commit, and at the deadline.
    pub fn poll_letters(&mut self, now: Instant) -> Vec<Bytes> {
        let mut shelf = Shelf { store: &mut self.store, uptime: uptime(now) };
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

/// Each start of the node takes back or renews every copy, so no clock need outlast one.
fn uptime(now: Instant) -> Duration {
    now - Instant::ZERO
}
