//! What to sign in place of a plan that may be a thief's.
//!
//! That is the folder's own last plan. With none, it is the thief's without the keys that the spare key's file doesn't
//! vouch for. No key that is left out is retired, so the operator can still say that it is theirs.

use anyhow::{bail, ensure};
use harbor_region::input::quoted;
use harbor_region::{Holder, Node, NodeId, Plan, PublicKey, Region, Role, Roll};

use super::OWN_FILE;

/// How the plan that is signed differs from the one that it overrules. Each is a role and a name.
#[derive(Debug, Default)]
pub struct Overruled {
    pub left_out: Vec<String>,
    pub trusted_again: Vec<String>,
}

/// `doubted` has the new handovers, and is right about those named in `keep`.
pub(super) fn overrule(
    doubted: &Plan,
    own: Option<&Plan>,
    roll: Option<&Roll>,
    keep: &[String],
) -> anyhow::Result<(Plan, Overruled)> {
    let base = own.unwrap_or(doubted);
    let mut draft = Draft::of(base);
    if own.is_none() {
        let staff = strangers(doubted, None, None);
        ensure!(
            roll.is_some() || staff.is_empty() || !keep.is_empty(),
            "nothing here shows which of these a thief has listed: {}. Name each of your own with --keep",
            staff.join(", ")
        );
        ensure!(
            roll.is_some() || keep.iter().any(|name| doubted.region.find_node(name).is_some()),
            "nothing here tells a thief's nodes from yours. Copy the region.plan that you last installed on any node into \
             the folder as {OWN_FILE}, or name each of your own nodes with --keep"
        );
        draft.retain(roll);
    }
    keep.iter().try_for_each(|name| draft.adopt(doubted, name))?;
    let mut plan = base.amended(draft.region, draft.keys);
    plan.succession = doubted.succession.clone();
    plan.retain_former_alerters(|it| {
        own.is_some() || roll.is_some_and(|roll| roll.alerters.contains(&it.key))
    });
    // Only `keep` takes a key of the folder's own away, and so vouches for its revocation.
    let dropped = Vec::from_iter(own.iter().flat_map(|own| own.trusted_beyond(&plan)));
    dropped.iter().filter(|it| doubted.voids(it)).for_each(|it| plan.retire(it.role, it.key));
    let only_in = |one: &Plan, other: &Plan| one.trusted_beyond(other).map(|it| it.to_string()).collect();
    let (left_out, trusted_again) = (only_in(doubted, &plan), only_in(&plan, doubted));
    Ok((plan, Overruled { left_out, trusted_again }))
}

/// The holders of a plan's keys for which nothing here vouches.
pub(super) fn strangers(plan: &Plan, own: Option<&Plan>, roll: Option<&Roll>) -> Vec<String> {
    let roll = own.map(Roll::of).or(roll.cloned());
    let is_known = |holder: &Holder| match (&roll, holder.role) {
        (None, role) => role == Role::Node,
        (Some(roll), Role::Node | Role::Guest) => roll.nodes.contains(holder.key),
        (Some(roll), Role::Desk) => roll.desks.contains(holder.key),
        (Some(roll), Role::Alerter) => roll.alerters.contains(holder.key),
    };
    let is_doubtful =
        |key| plan.alerter_left_s(key).is_some() && own.is_none_or(|own| own.alerter_left_s(key).is_none());
    let former = plan.alert_signers().filter(|it| is_doubtful(&it.key));
    let former = former.map(|it| Holder { role: Role::Alerter, name: &it.name, key: &it.key });
    let deputies =
        plan.region.deputies.iter().filter(|it| own.is_none_or(|own| !own.region.deputies.contains(it)));
    let holders =
        plan.trusted().chain(former).filter(|holder| !is_known(holder)).map(|holder| holder.to_string());
    let is_new = |it: &&_| own.is_none_or(|own| !own.region.notice_posters.contains(it));
    let posters = plan.region.notice_posters.iter().filter(is_new);
    let posters = posters.map(|it| format!("the notice poster {}", quoted(&it.name)));
    let offices = plan
        .region
        .post_offices
        .iter()
        .filter(|it| own.is_none_or(|own| !own.region.post_offices.contains(it)));
    let posters = posters.chain(offices.map(|it| format!("the post office {}", quoted(&it.name))));
    holders.chain(deputies.map(|it| format!("the deputy {}", quoted(&it.name)))).chain(posters).collect()
}

struct Draft {
    region: Region,
    keys: Vec<Option<PublicKey>>,
}

impl Draft {
    fn of(plan: &Plan) -> Self {
        Self {
            region: plan.region.clone(),
            keys: plan.region.node_ids().map(|id| plan.key(id).copied()).collect(),
        }
    }

    fn retain(&mut self, roll: Option<&Roll>) {
        self.region.deputies.clear();
        self.region.notice_posters.clear();
        self.region.post_offices.clear();
        self.region.desks.retain(|desk| roll.is_some_and(|roll| roll.desks.contains(&desk.key)));
        self.region.alerters.retain(|alerter| roll.is_some_and(|roll| roll.alerters.contains(&alerter.key)));
        // `harbor region treaty` brings back those that are real.
        for code in Vec::from_iter(self.region.counties().iter().map(|county| county.code)) {
            crate::treaty::end(&mut self.region, code);
        }
        for guest in self.region.treaties.iter().flat_map(|treaties| &treaties.guests) {
            self.region.nodes[guest.node.index()].revoked = true;
        }
        for (node, key) in self.region.nodes.iter_mut().zip(&self.keys) {
            node.revoked |= key.is_some_and(|key| roll.is_none_or(|roll| !roll.nodes.contains(&key.0)));
        }
    }

    /// Takes from another plan the keys that go by this name, or that there are none.
    fn adopt(&mut self, other: &Plan, name: &str) -> anyhow::Result<()> {
        let (ours, theirs) = (&mut self.region, &other.region);
        let counts = |it: &Region| it.desks.len() + it.alerters.len();
        let before = counts(ours);
        ours.desks.retain(|desk| desk.name != name);
        ours.alerters.retain(|alerter| alerter.name != name);
        let without = counts(ours);
        ours.desks.extend(theirs.desks.iter().filter(|desk| desk.name == name).cloned());
        ours.alerters.extend(theirs.alerters.iter().filter(|alerter| alerter.name == name).cloned());
        let is_staff = before > without || counts(ours) > without;
        let node = theirs.node_ids().find(|&id| theirs.node(id).name == name);
        if node.is_none() && !is_staff {
            bail!(
                "the plan has nobody named {}; copy the network's plan into the folder again",
                quoted(name)
            );
        }
        let homes = theirs.desks.iter().filter(|desk| desk.name == name).map(|desk| desk.home);
        homes.chain(node).for_each(|id| self.reach(theirs, id));
        if let Some(id) = node {
            let ours = &mut self.region.nodes[id.index()];
            ensure!(ours.name == name, "{} has the place of your node {}", quoted(name), quoted(&ours.name));
            (ours.revoked, self.keys[id.index()]) = (theirs.node(id).revoked, other.key(id).copied());
        }
        Ok(())
    }

    /// Adds another region's further nodes up to this one, as revoked.
    fn reach(&mut self, other: &Region, last: NodeId) {
        let further = other.nodes[..=last.index()].iter().skip(self.keys.len());
        self.region.nodes.extend(further.map(|node| Node { revoked: true, ..node.clone() }));
        self.keys.resize(self.region.nodes.len(), None);
    }
}
