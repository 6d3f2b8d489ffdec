//! How far the newest plan has got. Signing one revokes nobody: a key is trusted until each node has that plan.

use std::collections::{BTreeMap, BTreeSet};

use harbor_draw::words;
use harbor_region::{NodeId, Plan};

use super::Sighting;

const MOST_NAMED: usize = 8;

#[derive(Default)]
pub struct Rollout {
    pub is_unpublished: bool,
    /// The revoked nodes that some other is known to trust.
    pub still_trusted: BTreeSet<NodeId>,
    /// Those that no report leaves in doubt.
    pub revoked: BTreeSet<NodeId>,
    /// Whole sentences.
    pub notices: Vec<String>,
}

impl Rollout {
    /// `is_held` if a gateway has the plan, as each does for a while before it runs it.
    pub fn of(plan: &Plan, earlier: &[Plan], nodes: &[Sighting], is_held: bool) -> Self {
        let (region, serial) = (&plan.region, plan.serial);
        // A silent node may have taken up a newer plan since.
        let mut names = BTreeMap::<_, Vec<&str>>::new();
        for it in nodes.iter().filter(|it| !region.node(it.node).revoked) {
            if let Some(record) = it.record {
                names.entry((record.plan, it.is_current())).or_default().push(&region.node(it.node).name);
            }
        }
        let is_unpublished =
            !is_held && !names.is_empty() && names.keys().all(|&(running, _)| running != serial as u32);
        let revoked = region.node_ids().filter(|&node| region.node(node).revoked).collect();
        let mut rollout = Self { is_unpublished, revoked, ..Self::default() };
        if is_unpublished {
            rollout.notices.push(format!(
                "Plan {serial} is signed, but not yet published: no node that has reported runs it. To publish it, run \
                 `harbor app --region region.plan publish` in reach of a gateway."
            ));
        }
        for ((running, is_current), names) in names.into_iter().filter(|it| it.0.0 != serial as u32) {
            let running = earlier.iter().find(|plan| plan.serial as u32 == running);
            let mut withdrawn = Vec::new();
            for node in region.node_ids().filter(|&node| region.node(node).revoked) {
                if running.is_none_or(|running| running.peer_key(node).is_some()) {
                    rollout.revoked.remove(&node);
                    rollout.still_trusted.extend(running.filter(|_| is_current).map(|_| node));
                    withdrawn.push(region.node(node).name.clone());
                }
            }
            withdrawn.extend(running.into_iter().flat_map(|running| other_withdrawn_keys(plan, running)));
            // A plan lists the keys that it has dropped without their names or dates.
            if running.is_none() && withdrawn.is_empty() && plan.has_dropped_keys() {
                withdrawn.push("a key that has been revoked or replaced".into());
            }
            let verb = match running {
                Some(_) if is_current && names.len() == 1 => "still trusts",
                Some(_) if is_current => "still trust",
                _ => "may still trust",
            };
            if !withdrawn.is_empty() {
                let (who, whom) = (words::some(names, MOST_NAMED), words::some(withdrawn, MOST_NAMED));
                rollout.notices.push(format!("Without plan {serial}, {who} {verb} {whom}."));
            }
        }
        rollout
    }
}

/// The keys that `running` has and `plan` lacks, but for those of revoked nodes.
fn other_withdrawn_keys(plan: &Plan, running: &Plan) -> Vec<String> {
    let (new, old) = (&plan.region, &running.region);
    let renewed = old
        .node_ids()
        .filter(|&node| plan.peer_key(node).zip(running.peer_key(node)).is_some_and(|(a, b)| a != b));
    let desks = old.desks.iter().filter(|desk| new.desks.iter().all(|kept| kept.key != desk.key));
    let alerters =
        old.alerters.iter().filter(|alerter| new.alerters.iter().all(|kept| kept.key != alerter.key));
    let is_voided =
        |key| running.alerter_left_s(key).is_some() && plan.alert_signers().all(|it| it.key != *key);
    let alerters = alerters.chain(running.alert_signers().filter(|former| is_voided(&former.key)));
    (renewed.map(|node| format!("the old key of {}", old.node(node).name)))
        .chain(desks.map(|desk| format!("the dispatcher {}", desk.name)))
        .chain(alerters.map(|alerter| format!("the alerter {}", alerter.name)))
        .chain(
            (plan.succession.operator() != running.succession.operator())
                .then(|| "the operator's old key".into()),
        )
        .collect()
}
