//! Writes what each node runs from. A large region has thousands of such folders.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use harbor_region::{KeyFile, Link, NodeId, Plan};

use super::{Deployment, NewKeys, node_keys, write_private};
use crate::configure::{KEY_FILE, PLAN_FILE, configure, keep_own_settings};

const CONFIG_FILE: &str = "node.toml";
const UNIT_FILE: &str = "harbor-node.service";
const UNIT: &str = include_str!("../../harbor-node.service");
const CONFIG_HEADER: &str = "# `harbor region sign` writes this file anew each time, and keeps only `data`, `foreign` and the `dial` of those links.\n# Make other changes in the region file.\n";
/// Each file waits for the disk twice, and a disk serves many such waits with one flush.
const WRITERS: usize = 64;
/// A few folders are not worth a thread.
const LEAST_NODES_A_WRITER: usize = 8;
/// If the nodes' copies of the plan would take more, they are hard links to one. Copies are safer, as whoever copies a
/// plan over one link changes them all.
const MOST_COPIED_BYTES: usize = 256 << 20;

impl Deployment {
    /// Clears away the drafts of a command that was killed, which may hold keys. No other command takes ours for such
    /// while the returned lock lasts.
    pub(super) fn begin_writing(&self) -> Option<File> {
        let lock = File::open(&self.folder).ok()?;
        if !matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
            harbor_lasting::remove_drafts(&self.folder);
            let nodes = fs::read_dir(self.folder.join("nodes")).into_iter().flatten().flatten();
            nodes.for_each(|node| harbor_lasting::remove_drafts(&node.path()));
        }
        lock.try_lock_shared().ok().map(|()| lock)
    }

    pub(super) fn write_nodes(&self, plan: &Plan, signed: &[u8], new_keys: NewKeys) -> anyhow::Result<()> {
        let (nodes, first) = (
            Vec::from_iter(plan.region.node_ids().filter(|&id| !plan.region.is_guest(id))),
            OnceLock::<PathBuf>::new(),
        );
        let former =
            self.signed_here.as_ref().or(self.latest.as_ref()).map_or(&[][..], |it| &it.region.links);
        let is_shared = nodes.len() * signed.len() > MOST_COPIED_BYTES;
        for_each_at_once(&nodes, |id| {
            let folder = self.node_folder(&plan.region.node(id).name);
            if !new_keys.leaves_waiting(&folder, plan.key(id).copied()) {
                node_keys::settle(&folder, plan.key(id))?;
            }
            if plan.region.node(id).revoked {
                return Ok(());
            }
            let path = folder.join(PLAN_FILE);
            // Not every file system has links.
            if first.get().filter(|_| is_shared).is_none_or(|it| harbor_lasting::link(it, &path).is_err()) {
                write_private(&path, signed)?;
                first.get_or_init(|| path);
            }
            write_settings(&folder, former, plan, id)
        })
    }
}

/// Begins the folder of a node that a deputy adds.
pub fn install_key(folder: &Path, key: &KeyFile) -> anyhow::Result<()> {
    write_private(&folder.join(KEY_FILE), key.to_toml())
}

/// Gives such a folder all else that its node runs from.
pub fn install_plan(folder: &Path, signed: &[u8], plan: &Plan, id: NodeId) -> anyhow::Result<()> {
    write_private(&folder.join(PLAN_FILE), signed)?;
    write_settings(folder, &[], plan, id)
}

fn write_settings(folder: &Path, former: &[Link], plan: &Plan, id: NodeId) -> anyhow::Result<()> {
    let (path, unit, mut config) = (folder.join(CONFIG_FILE), folder.join(UNIT_FILE), configure(plan, id));
    keep_own_settings(&mut config, &path, former, plan, id);
    write_private(&path, CONFIG_HEADER.to_owned() + &config.to_toml()?)?;
    if fs::read_to_string(&unit).is_ok_and(|old| old == UNIT) { Ok(()) } else { write_private(&unit, UNIT) }
}

pub(super) fn for_each_at_once(
    nodes: &[NodeId],
    write: impl Fn(NodeId) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(WRITERS).max(LEAST_NODES_A_WRITER));
        let writers =
            Vec::from_iter(shares.map(|share| scope.spawn(|| share.iter().copied().try_for_each(&write))));
        writers
            .into_iter()
            .try_for_each(|writer| writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}
