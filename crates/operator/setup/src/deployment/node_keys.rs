//! Which key each node has. The latest plan says so, and not a key file, which may have come back with a backup. Only a
//! key that was made to replace the plan's does replace it.

use std::fs;
use std::path::Path;

use anyhow::ensure;
use harbor_region::input::{Names, quoted};
use harbor_region::{KeyFile, Node, NodeId, Plan, PublicKey, Region};

use super::node_folders::for_each_at_once;
use super::{Deployment, NewKeys, OWN_FILE, ROLL_FILE, fresh_secret, own_plan, write_private};
use crate::configure::KEY_FILE;

/// Beside a key that no plan has yet: the public key that it is to replace, or nothing.
const REPLACES_FILE: &str = "node.key.replaces";
pub(super) const VOID_KEY_FILE: &str = "node.key.revoked";

impl NewKeys {
    pub(super) fn leaves_waiting(self, folder: &Path, planned: Option<PublicKey>) -> bool {
        self == Self::LeaveWaiting && is_replaced(folder, planned)
    }
}

impl Deployment {
    /// Makes a key for each node that has none, and for those in `renew`. Returns how many it made.
    pub fn make_keys(&self, region: &Region, renew: &[String]) -> anyhow::Result<usize> {
        let names = Names::of("node", region.nodes.iter().map(|node| &*node.name));
        let renew: Result<Vec<_>, _> = renew.iter().map(|name| names.find(name)).collect();
        let (renew, mut wanting) = (renew.map_err(anyhow::Error::msg)?, Vec::new());
        for (id, node) in region.node_ids().zip(&region.nodes).filter(|(_, node)| !node.revoked) {
            if region.is_guest(id) {
                ensure!(
                    !renew.contains(&id.index()),
                    "{} is a guest, whose key only its own operator can renew",
                    quoted(&node.name)
                );
            } else if renew.contains(&id.index()) || self.public_key(id, node, NewKeys::Take)?.is_none() {
                wanting.push(id);
            }
        }
        let _lock = self.begin_writing();
        for_each_at_once(&wanting, |id| {
            let node = region.node(id);
            let (keys, folder) = (self.operator.node_keys(fresh_secret()?), self.node_folder(&node.name));
            let file = KeyFile { node: node.name.clone(), keys, operator: self.founder() };
            // In this order, so that a crash can't vouch for the file that was there before.
            write_private(&folder.join(KEY_FILE), file.to_toml())?;
            self.planned_key(id, node)
                .iter()
                .try_for_each(|old| write_private(&folder.join(REPLACES_FILE), bytes_of(old)))
        })?;
        Ok(wanting.len())
    }

    /// The operator says that they themselves gave these nodes the keys that the latest plan has.
    pub fn vouch_for(&mut self, region: &Region, nodes: &[String]) -> anyhow::Result<()> {
        let names = Names::of("node", region.nodes.iter().map(|node| &*node.name));
        for name in nodes {
            self.vouched.push(region.nodes[names.find(name).map_err(anyhow::Error::msg)?].name.clone());
        }
        Ok(())
    }

    /// A plan that was copied in may be a thief's, and the region file, which has no keys, doesn't show one that was changed.
    pub(super) fn check_copied_keys(&self, region: &Region) -> anyhow::Result<()> {
        let own = self.latest.as_ref().and_then(|latest| own_plan(&self.folder, latest));
        let (roll, mut changed) = (fs::read(self.folder.join(ROLL_FILE)).ok(), Vec::new());
        for (id, node) in region.node_ids().zip(&region.nodes).filter(|(_, node)| !node.revoked) {
            let Some(key) = self.public_key(id, node, NewKeys::Take)? else { continue };
            let filed =
                KeyFile::load(&self.node_folder(&node.name).join(KEY_FILE)).ok().map(|it| it.keys.public());
            let is_changed = match (&own, &roll) {
                (Some(own), _) => {
                    own.region.find_node(&node.name).map_or(filed.is_some(), |id| own.key(id) != Some(&key))
                }
                (None, Some(roll)) => !roll.as_chunks().0.contains(&key.0),
                (None, None) => true,
            };
            if filed != Some(key) && is_changed && !self.vouched.contains(&node.name) {
                changed.push(quoted(&node.name).to_string());
            }
        }
        let shortcut =
            format!(". To name fewer, copy a region.plan that you installed on a node here as {OWN_FILE}");
        ensure!(
            changed.is_empty(),
            "the plan that was copied in has a key for {} that this folder never made. If you added, renewed or reinstated that \
             node yourself, sign with --keep NAME. If a thief may have, run `harbor region replace-key` with --overrule{}",
            changed.join(", "),
            if own.is_none() { &shortcut } else { "" }
        );
        Ok(())
    }

    /// The key for the next plan. A node's key file may be deleted here once it is installed.
    pub(super) fn public_key(
        &self,
        id: NodeId,
        node: &Node,
        new_keys: NewKeys,
    ) -> anyhow::Result<Option<PublicKey>> {
        let (folder, planned) = (self.node_folder(&node.name), self.planned_key(id, node));
        let path = folder.join(KEY_FILE);
        if node.revoked || !path.exists() || planned.is_some_and(|it| new_keys.leaves_waiting(&folder, it)) {
            return Ok(planned.flatten());
        }
        let file = KeyFile::load(&path)?;
        let is_ours = file.node == node.name && file.operator == self.founder();
        ensure!(is_ours, "{} belongs to another node or another region", path.display());
        let filed = file.keys.public();
        // Those who took a plan that had it in another place let that place go only once the key is retired.
        let has_moved = self.signed_here.as_ref().is_some_and(|own| {
            own.node_with(&file.keys).is_some_and(|place| place != id) && planned != Some(Some(filed))
        });
        if has_moved || self.is_retired(&filed) {
            return Ok(planned.flatten());
        }
        let Some(planned) = planned.filter(|&planned| !is_replaced(&folder, planned)) else {
            return Ok(Some(filed));
        };
        ensure!(
            planned.is_none_or(|planned| planned == filed),
            "{} is not the key that the latest plan has for {}, and may be one that was replaced. Delete it, and the \
             node keeps its key, or make a new one with `harbor region keys --renew`",
            path.display(),
            quoted(&node.name)
        );
        Ok(planned)
    }

    /// `None` for a node that the latest plan lacks, and `Some(None)` for one that it revokes.
    pub(super) fn planned_key(&self, id: NodeId, node: &Node) -> Option<Option<PublicKey>> {
        let key_in = |plan: &Plan| {
            plan.region.nodes.get(id.index()).filter(|it| it.name == node.name).map(|_| plan.key(id).copied())
        };
        let planned = key_in(self.latest.as_ref()?)?;
        // A key that was revoked or renewed here stays so, though a plan that still has it was copied in since.
        let renewed = || self.signed_here.as_ref().and_then(key_in)?.filter(|key| !self.is_retired(key));
        Some(planned.and_then(|key| if self.is_retired(&key) { renewed() } else { Some(key) }))
    }

    fn is_retired(&self, key: &PublicKey) -> bool {
        self.latest.iter().chain(&self.signed_here).any(|plan| plan.has_retired(key))
    }
}

fn is_replaced(folder: &Path, planned: Option<PublicKey>) -> bool {
    fs::read(folder.join(REPLACES_FILE)).is_ok_and(|it| it == bytes_of(&planned))
}

fn bytes_of(key: &Option<PublicKey>) -> &[u8] {
    key.as_ref().map_or(&[], |key| &key.0)
}

/// Once a plan is signed, sets aside a key file that it doesn't trust, so that nobody installs that.
pub(super) fn settle(folder: &Path, planned: Option<&PublicKey>) -> anyhow::Result<()> {
    let path = folder.join(KEY_FILE);
    if path.exists() && KeyFile::load(&path).ok().is_none_or(|file| Some(&file.keys.public()) != planned) {
        harbor_lasting::rename(&path, &folder.join(VOID_KEY_FILE))?;
    }
    Ok(harbor_lasting::remove(&folder.join(REPLACES_FILE))?)
}
