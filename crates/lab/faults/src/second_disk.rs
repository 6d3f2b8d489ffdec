//! Checks that a saved message does not stay on one disk while lasting IP reaches a second with room.
//!
//! The disks say where each message is. Nodes are only asked which other they reach, and how full they are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_region::{NodeId, Region};
use harbor_sim::Status;

use crate::audit::{Lapse, Name};

/// A minute, and the time in which a node notices that its mirror has changed.
const PATIENCE: Duration = Duration::from_secs(70);
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A node with a link has a turn in each second, so one that has had none for this long is stopped.
const STOPPED_AFTER: Duration = Duration::from_secs(5);
/// Copies get at least this part of a link.
const LINK_PARTS: u64 = 16;
/// A mirror whose disk has failed takes nothing larger for an hour.
const TEXT_BYTES: u64 = 16_000;
/// More than a copy's record adds to the sealed bytes.
const HEADERS_BYTES: u64 = 64;

pub(crate) struct SecondDisks<'a> {
    region: &'a Region,
    /// The size of each message that an app has submitted.
    pub messages: BTreeMap<Name, u64>,
    /// The messages that only one disk has: which, and since when it has had a second in reach.
    alone: BTreeMap<Name, (NodeId, Duration)>,
    looks: BTreeMap<NodeId, Look>,
    have_failed: BTreeSet<NodeId>,
    pub lapse: Option<Lapse>,
}

#[derive(Clone, Copy, Default)]
struct Look {
    at: Duration,
    synced_at: Duration,
    /// Of a text, and of a file: what would leave it half empty but for copies, and is within the room that those get.
    room_bytes: [u64; 2],
}

impl<'a> SecondDisks<'a> {
    pub fn new(region: &'a Region) -> Self {
        let (messages, alone, looks, have_failed, lapse) = Default::default();
        Self { region, messages, alone, looks, have_failed, lapse }
    }

    pub fn set_alone(&mut self, at: Duration, alone: impl Iterator<Item = (Name, NodeId)>) {
        let dated = |(bundle, node)| {
            (bundle, self.alone.get(&bundle).copied().filter(|it| it.0 == node).unwrap_or((node, at)))
        };
        self.alone = alone.filter(|(bundle, _)| self.messages.contains_key(bundle)).map(dated).collect();
    }

    pub fn note_synced(&mut self, at: Duration, node: NodeId) {
        self.looks.entry(node).or_default().synced_at = at;
    }

    pub fn wants_look(&self, at: Duration, node: NodeId) -> bool {
        !self.alone.is_empty() && self.looks.get(&node).is_none_or(|last| last.at + LOOK_EVERY <= at)
    }

    pub fn look(&mut self, at: Duration, node: NodeId, status: &Status) {
        let (store, look) = (&status.store, self.looks.entry(node).or_default());
        let was_stopped = std::mem::replace(&mut look.at, at) + STOPPED_AFTER < at;
        let limit_bytes = (store.quota_bytes / 100 * 70).saturating_sub(store.live_bytes) / 10 * 9;
        let reserves = [limit_bytes / 32, (store.quota_bytes / 16).min(limit_bytes / 4)];
        look.room_bytes = reserves.map(|reserve| {
            let half_bytes = if store.failing { 0 } else { store.quota_bytes / 2 };
            let for_copies = limit_bytes.saturating_sub(reserve + status.mirrored_bytes);
            half_bytes.saturating_sub(store.live_bytes).min(for_copies)
        });
        self.have_failed.extend(store.failing.then_some(node));

        let works = |node| self.looks.get(&node).filter(|it| at <= it.at.min(it.synced_at) + STOPPED_AFTER);
        let mirror =
            self.region.node_ids().find(|&it| Some(&self.region.node(it).name) == status.mirror.as_ref());
        let mirror = mirror.filter(|_| !was_stopped && !store.failing && works(node).is_some());
        let rate_bps = self.region.links.iter().map(|link| link.rate_bps).min().unwrap_or(1);
        let crossing = Duration::from_secs(store.live_bytes * 8 * LINK_PARTS / rate_bps);
        let takes_files = rate_bps >= 64_000 && mirror.is_some_and(|it| !self.have_failed.contains(&it));
        let [for_text, for_file] = mirror.and_then(works).map_or([0; 2], |it| it.room_bytes);
        let room_bytes = for_text.min(TEXT_BYTES).max(if takes_files { for_file } else { 0 });
        for (&bundle, (_, since)) in self.alone.iter_mut().filter(|(_, it)| it.0 == node) {
            if room_bytes <= self.messages[&bundle] + HEADERS_BYTES {
                *since = at;
            } else if *since + PATIENCE + crossing < at {
                self.lapse.get_or_insert(Lapse { at, node, bundle });
            }
        }
    }
}
