//! The revocations of nodes that this folder has carried out.
//!
//! A region file revokes a node by name, and not by key. So an old copy of it would void the key that the node has got
//! since, unless each revocation counts only once.

use std::collections::BTreeSet;
use std::fs;

use anyhow::ensure;
use harbor_region::input::quoted;
use harbor_region::{NodeId, Plan, Region};

use super::{Deployment, write_private};

/// A line for each: the node's place, and then the revocation's number unless it was typed by hand.
const DONE_FILE: &str = "revocations.done";

impl Deployment {
    /// Gives the `revocation` that the region file has for each node.
    pub fn number_revocations(&mut self, numbers: impl IntoIterator<Item = Option<u32>>) {
        self.revocations = numbers.into_iter().collect();
    }

    pub(super) fn check_revocations(&self, region: &Region) -> anyhow::Result<()> {
        let done = self.revocations_done();
        // A revocation that a restored folder has just signed is newer than the plan that is then copied in.
        let newest = self.latest.iter().chain(&self.signed_here).max_by_key(|plan| plan.serial);
        let is_stale = |&node: &NodeId| {
            newest.is_some_and(|plan| plan.region.nodes.get(node.index()).is_some_and(|it| !it.revoked))
                && self.planned_key(node, region.node(node)).flatten().is_some()
                && done.contains(&self.line_for(node))
        };
        let stale =
            Vec::from_iter(revoked(region).filter(is_stale).map(|node| quoted(&region.node(node).name)));
        ensure!(
            stale.is_empty(),
            "the region file revokes {}, which has been reinstated since, so this may be an old copy. Remove its \
             \"revoked\", or void its new key too with `harbor region revoke`",
            stale.join(", ")
        );
        Ok(())
    }

    /// What to [note](Self::note_revocations) once this region is signed.
    pub(super) fn revocations_with(&self, region: &Region) -> BTreeSet<String> {
        self.revocations_done().into_iter().chain(revoked(region).map(|node| self.line_for(node))).collect()
    }

    pub(super) fn note_revocations(&self, done: BTreeSet<String>) -> anyhow::Result<()> {
        let text = String::from_iter(done.into_iter().map(|line| line + "\n"));
        if text.is_empty() { Ok(()) } else { write_private(&self.folder.join(DONE_FILE), text) }
    }

    /// Earlier releases neither numbered nor noted theirs, so the plans at hand count too.
    fn revocations_done(&self) -> BTreeSet<String> {
        let noted = fs::read_to_string(self.folder.join(DONE_FILE)).unwrap_or_default();
        let plans = self.latest.iter().chain(&self.signed_here);
        let in_force = plans.flat_map(|plan: &Plan| revoked(&plan.region)).map(|node| line(node, None));
        noted.lines().map(String::from).chain(in_force).collect()
    }

    fn line_for(&self, node: NodeId) -> String {
        line(node, self.revocations.get(node.index()).copied().flatten())
    }
}

fn line(NodeId(place): NodeId, number: Option<u32>) -> String {
    number.map_or(place.to_string(), |number| format!("{place} {number}"))
}

fn revoked(region: &Region) -> impl Iterator<Item = NodeId> {
    region.node_ids().filter(|&node| region.node(node).revoked)
}
