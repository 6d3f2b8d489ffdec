//! The timeline's alerts and plans.

use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use harbor_alert::{Signed, Thread};
use harbor_bundle::Instant;
use harbor_client::{Client, Error};
use harbor_region::{Division, NodeId, Part, Plan};
use harbor_scenario::{Digest, MessageId, Notice, ResidentId, What};

use crate::Announcement;

/// What all shards share.
pub(crate) struct Bulletins {
    /// By county.
    latest_plans: Vec<RwLock<Arc<Plan>>>,
}

impl Bulletins {
    pub fn new(division: &Division) -> Self {
        let latest_plans = division.parts.iter().map(|part| Arc::clone(&part.plan).into()).collect();
        Self { latest_plans }
    }

    /// Signs a county's next plan, as its operator would. Of the nodes, it revokes those that it has.
    pub fn sign_plan(
        &self,
        division: &Division,
        part: usize,
        revoked: &[NodeId],
        quota_percents: &[u8],
    ) -> Bytes {
        let Part { operator, nodes, plan: first, .. } = &division.parts[part];
        let mut latest = self.latest_plans[part].write().unwrap_or_else(PoisonError::into_inner);
        let mut region = latest.region.clone();
        region.nodes.iter_mut().zip(nodes).for_each(|(node, whole)| node.revoked |= revoked.contains(whole));
        let percent = quota_percents.get((latest.serial - first.serial) as usize).copied().unwrap_or(100);
        for (node, planned) in region.nodes.iter_mut().zip(&first.region.nodes) {
            node.storage_bytes = planned.storage_bytes * u64::from(percent) / 100;
        }
        let keys = region.node_ids().map(|node| latest.key(node).copied()).collect();
        let mut plan = Plan::new(region, keys);
        plan.serial = latest.serial + 1;
        operator.entrust(&mut plan);
        *latest = Arc::new(plan);
        operator.sign(&latest).into()
    }
}

pub(crate) fn issue(now: Instant, client: &mut Client, notice: Notice) -> Result<Announcement, Error> {
    let Thread { key, begun_s } = client.issue_alert(now, None, Some(notice.warning()))?.thread;
    Ok(Announcement::Alert((key, begun_s), notice.id))
}

pub(crate) fn line(id: MessageId, resident: ResidentId, signed: &Signed) -> Option<What> {
    let digest = Digest::of(signed.alert().warning?.wordings.first()?.text.as_bytes());
    Some(What::Alerted { id, resident, digest })
}
