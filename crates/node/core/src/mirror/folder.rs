//! A second folder on a node's own machine, which stands in for a mirror. It only ever hands copies back.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::{Config, Disk, Error, Store};
use harbor_sync::{Pace, Peer};

use super::copies::{Copies, Room, Shelf};
use super::rows::Name;
use crate::post;

/// It has one ward, whose number a plan may change.
const WARD: NodeId = NodeId(0);

/// Its driver carries letters between it and the node, and commits its store.
pub struct SecondFolder<D> {
    store: Store<D>,
    copies: Copies,
    peer: Peer<Name>,
}

impl<D: Disk> SecondFolder<D> {
    /// `quota_bytes` is the node's, and its files take at most as much again. Each letter says it anew.
    pub fn open(disk: D, quota_bytes: u64, seed: u64) -> Result<Self, Error> {
        let (mut copies, mut peer) = (Copies::default(), Peer::new(seed, Pace::LINK));
        let config = Config { quota_bytes, seed };
        let store = Store::open(disk, config, |key, record| _ = copies.replay(key, record))?;
        peer.meet();
        Ok(Self { store, copies, peer })
    }

    /// `now` counts from the opening.
    pub fn handle_letter(&mut self, now: Instant, letter: &[u8]) {
        let Ok((quota_bytes, letter)) = postcard::from_bytes(letter) else { return };
        self.store.set_quota(quota_bytes);
        let mut shelf = Shelf { store: &mut self.store, uptime: uptime(now) };
        let limit_bytes = if shelf.has_spare_room() { quota_bytes / 6 * 5 } else { 0 };
        let room = Room { quota_bytes, limit_bytes, takes_files: true };
        self.copies.hear(now, &mut shelf, (WARD, &mut self.peer), letter, room);
    }

    /// Ask after each commit, and at the deadline.
    pub fn poll_letters(&mut self, now: Instant) -> Vec<Bytes> {
        let mut shelf = Shelf { store: &mut self.store, uptime: uptime(now) };
        // The disk may be the store's own, which needs its last room more.
        if !shelf.has_spare_room() {
            let items = self.copies.spare_items(WARD).filter(|it| !self.copies.is_yielding(WARD, it.0));
            for (item, _) in Vec::from_iter(items) {
                self.copies.begin_yielding(WARD, item);
                self.peer.note_change((item, 0));
            }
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

/// Each start of the node takes back or renews every copy, so no clock need outlast one.
fn uptime(now: Instant) -> Duration {
    now - Instant::ZERO
}
