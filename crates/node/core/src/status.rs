//! What a node tells its operator.

use std::collections::BTreeMap;

use harbor_region::NodeId;
use harbor_routing::Router;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use crate::apps::Apps;
use crate::border::{self, BorderStatus};
use crate::custody::Custody;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    /// How many nodes an IP path reaches, this one included.
    pub reachable_nodes: u64,
    pub attached_apps: u64,
    /// All that it holds for someone else, with or without a route, in the order of [`harbor_bundle::Lane::ALL`].
    /// Spare copies of what another node holds are left out, so the figures of several nodes add up.
    #[serde(default)]
    pub waiting: [u64; 5],
    /// Those of them that are bound for another node, by the lane that they travel in.
    pub queued: [u64; 5],
    /// The rest, which wait here for their recipients, or for a way to their homes.
    pub in_mailboxes: u64,
    /// Residents' bundles that have left, and are kept for repair until a receipt comes.
    pub kept_for_repair: u64,
    /// The node that is first in line to keep copies of what waits here.
    #[serde(default)]
    pub mirror: Option<String>,
    /// The nodes with which it may share copies, and so must not try a release.
    #[serde(skip)]
    pub partners: std::collections::BTreeSet<NodeId>,
    /// Its battery is nearly flat, and no app is attached.
    #[serde(skip)]
    pub is_handing_over: bool,
    /// The copies that this node keeps for others. They are not among its live bytes.
    #[serde(default)]
    pub mirrored_bytes: u64,
    /// The copies that it carries as a truck, by lane. They are not among those that wait.
    #[serde(default)]
    pub riding: [u64; 5],
    /// One for each neighbouring county.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub borders: Vec<BorderStatus>,
    pub store: StoreStatus,
    /// The memory that the index of bundles and their queues have reserved, used or not.
    pub table_bytes: u64,
    /// All that the node remembers of bundles that it no longer holds.
    pub dedup_bytes: u64,
    pub peak_dedup_bytes: u64,
    /// What has happened to bundles since the start, by name.
    pub counts: BTreeMap<String, u64>,
    /// What was dropped or refused since the start, by reason, on every carrier.
    pub drops: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreStatus {
    pub bundles: u64,
    pub live_bytes: u64,
    /// The size of the files.
    pub disk_bytes: u64,
    pub peak_disk_bytes: u64,
    /// All that has been written since the start, which is what wears a flash disk.
    pub written_bytes: u64,
    pub quota_bytes: u64,
    /// The last write or sync failed, or has hung. The node keeps trying.
    pub failing: bool,
    #[serde(default)]
    pub hung: bool,
    /// It is too full for a short text.
    #[serde(default)]
    pub refuses_texts: bool,
}

/// Counts since the start, by name.
#[derive(Default)]
pub(crate) struct Tally {
    counts: BTreeMap<&'static str, u64>,
    drops: BTreeMap<&'static str, u64>,
}

impl Tally {
    pub fn count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    pub fn drop(&mut self, reason: &'static str) {
        *self.drops.entry(reason).or_default() += 1;
    }
}

impl Status {
    pub(crate) fn gather<D: Disk>(
        me: NodeId,
        custody: &Custody<D>,
        router: &Router,
        apps: &Apps,
        tally: &Tally,
    ) -> Self {
        let (census, store) = (custody.index.census(), custody.store_stats());
        let store_drops = [
            ("corrupt_record", store.corrupt_records),
            ("damaged_bytes", store.damaged_bytes),
            ("failed_read", store.failed_reads),
            ("failed_write", store.failed_writes),
            ("failed_sync", store.failed_syncs),
        ];
        let drops = named("", tally.drops.clone()).chain(named("store_", store_drops));
        let (dedup_bytes, peak_dedup_bytes) = apps.memory_bytes();
        Self {
            name: router.graph().plan().region.node(me).name.clone(),
            reachable_nodes: router.reach().iter().filter(|&&is_reached| is_reached).count() as u64,
            attached_apps: apps.attached() as u64,
            waiting: census.waiting,
            queued: census.leaving,
            in_mailboxes: census.in_mailboxes,
            kept_for_repair: census.kept,
            mirror: None,
            is_handing_over: router.reserve() == harbor_routing::Reserve::Last,
            partners: Default::default(),
            riding: [0; 5],
            mirrored_bytes: custody.copy_bytes(),
            borders: border::status(custody, router),
            store: StoreStatus {
                bundles: custody.index.len() as u64,
                live_bytes: store.live_bytes.saturating_sub(custody.copy_bytes()),
                disk_bytes: store.file_bytes,
                peak_disk_bytes: store.peak_file_bytes,
                written_bytes: store.written_bytes,
                quota_bytes: custody.planned_quota_bytes(),
                failing: store.failing,
                hung: store.hung,
                refuses_texts: custody.refuses_texts(),
            },
            table_bytes: (custody.memory_bytes() + router.memory_bytes()) as u64,
            dedup_bytes: dedup_bytes as u64,
            peak_dedup_bytes: peak_dedup_bytes as u64,
            counts: named("", tally.counts.clone()).chain(named("ended_", custody.ends.named())).collect(),
            drops: drops.collect(),
        }
    }

    /// Adds a carrier's own counts of what it has dropped.
    pub fn add_drops<N: AsRef<str>>(
        &mut self,
        prefix: &'static str,
        counts: impl IntoIterator<Item = (N, u64)>,
    ) {
        self.drops.extend(named(prefix, counts));
    }
}

fn named<N: AsRef<str>>(
    prefix: &'static str,
    counts: impl IntoIterator<Item = (N, u64)>,
) -> impl Iterator<Item = (String, u64)> {
    let counts = counts.into_iter().filter(|&(_, count)| count > 0);
    counts.map(move |(name, count)| ([prefix, name.as_ref()].concat(), count))
}
