//! Each revocation of a node counts only once.
//!
//! A region file revokes a node by name, and not by key, so an old copy of it would void the key that the node has got
//! since. The plan lists the revocations that were carried out, as a restored folder gets nothing else from the network.

use anyhow::ensure;
use harbor_region::input::quoted;
use harbor_region::{Guest, NodeId, Plan, Region, Role};

use super::Deployment;
use super::node_keys::VOID_KEY_FILE;
use crate::treaty::shut_out;

impl Deployment {
    /// Gives the `revocation` that the region file has for each node.
    pub fn number_revocations(&mut self, numbers: impl IntoIterator<Item = Option<u32>>) {
        self.revocations = numbers.into_iter().collect();
    }

    pub(super) fn check_revocations(&self, region: &Region) -> anyhow::Result<()> {
        let unnoted = self.unnoted();
        let is_stale = |&node: &NodeId| {
            let number = self.number_of(node);
            let has_void_key = self.node_folder(&region.node(node).name).join(VOID_KEY_FILE).exists();
            let may_be_unnoted = number.is_none() && (has_void_key || unnoted.contains(&node));
            self.plans().any(|plan| {
                trusts(plan, node)
                    && self.planned_key(node, region.node(node)).flatten().is_some()
                    && (plan.has_carried_out(node, number) || may_be_unnoted)
            })
        };
        let stale =
            Vec::from_iter(revoked(region).filter(is_stale).map(|node| quoted(&region.node(node).name)));
        ensure!(
            stale.is_empty(),
            "the region file revokes {}, which seems to have been reinstated since, so this may be an old copy. Remove \
             its \"revoked\", or void its new key too with `harbor region revoke`",
            stale.join(", ")
        );
        Ok(())
    }

    /// A guest's key that is revoked here, or revoked or replaced by its county, never comes back. One whose treaty has only ended may.
    pub(super) fn void_revoked_guests<'a>(&self, next: &mut Plan, earlier: impl Iterator<Item = &'a Plan>) {
        let earlier = Vec::from_iter(earlier);
        // The file keeps the number of a revocation after the guest has got another key.
        let is_new = |node, number| earlier.iter().all(|plan| !plan.has_carried_out(node, Some(number)));
        let is_named = |Guest { node, .. }: &&Guest| {
            next.region.node(*node).revoked
                && self.number_of(*node).is_some_and(|number| is_new(*node, number))
        };
        let is_replaced = |old: &&Guest| {
            next.region.guest(old.node).is_some_and(|new| new.name == old.name)
                && next.peer_key(old.node).is_some_and(|&key| key != old.key)
        };
        let trusted = earlier
            .iter()
            .flat_map(|plan| plan.region.guests().iter().filter(|it| plan.peer_key(it.node).is_some()));
        let guests = next.region.guests().iter().filter(is_named).chain(trusted.filter(is_replaced));
        let mut keys = Vec::from_iter(guests.map(|guest| guest.key));
        for region in earlier.iter().map(|plan| &plan.region).chain([&next.region]) {
            for theirs in self.kept_plans(region, &[]) {
                let revoked = region.guests().iter().filter(|it| region.node(it.node).revoked);
                keys.extend(revoked.map(|it| it.key).filter(|key| theirs.plan.has_retired(key)));
                keys.extend(shut_out(region, &theirs.founder, &theirs.plan));
            }
        }
        keys.iter().for_each(|key| next.retire(Role::Guest, &key.0));
        self.given_plans().for_each(|theirs| next.heed_retired_by(&theirs));
    }

    pub(super) fn note_revocations(&self, next: &mut Plan) {
        for node in Vec::from_iter(revoked(&next.region)) {
            next.note_revocation(node, self.number_of(node));
        }
        self.unnoted().into_iter().for_each(|node| next.note_revocation(node, None));
    }

    /// Earlier releases neither numbered nor noted their revocations. These nodes may have had one: a plan at hand
    /// revokes them, or a plan that was copied in has voided the key that they were given here.
    fn unnoted(&self) -> Vec<NodeId> {
        let changed = self.signed_here.iter().zip(&self.latest).flat_map(|(own, latest)| {
            own.region.node_ids().filter(|&node| own.key(node).is_some_and(|key| latest.has_retired(key)))
        });
        self.plans().flat_map(|plan| revoked(&plan.region)).chain(changed).collect()
    }

    fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.latest.iter().chain(&self.signed_here)
    }

    fn number_of(&self, node: NodeId) -> Option<u32> {
        self.revocations.get(node.index()).copied().flatten()
    }
}

fn trusts(plan: &Plan, node: NodeId) -> bool {
    plan.region.nodes.get(node.index()).is_some_and(|it| !it.revoked)
}

fn revoked(region: &Region) -> impl Iterator<Item = NodeId> {
    region.node_ids().filter(|&node| region.node(node).revoked)
}
