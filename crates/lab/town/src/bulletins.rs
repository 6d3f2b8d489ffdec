//! The timeline's alerts and plans.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use harbor_alert::{Area, Signed, Thread, Warning, Wording};
use harbor_bundle::Instant;
use harbor_client::{Client, Error};
use harbor_region::{NodeId, OperatorKey, Plan};
use harbor_scenario::{Digest, MessageId, Notice, ResidentId, What};

/// As the scenario's format says.
const ALERT_LIFETIME_S: u32 = 24 * 3600;

/// What all shards share.
pub(crate) struct Bulletins {
    operator: OperatorKey,
    /// By thread, as an app whose clock proves slow signs its alert again.
    ids: RwLock<BTreeMap<Thread, MessageId>>,
    latest_plan: RwLock<Arc<Plan>>,
}

impl Bulletins {
    pub fn new(operator: OperatorKey, plan: Arc<Plan>) -> Self {
        Self { operator, ids: RwLock::default(), latest_plan: plan.into() }
    }

    pub fn issue(
        &self,
        now: Instant,
        client: &mut Client,
        Notice { id, text, .. }: Notice,
    ) -> Result<(), Error> {
        let wordings = vec![Wording { language: String::new(), text }];
        let warning =
            Warning { lifetime_s: ALERT_LIFETIME_S, is_test: false, area: Area::default(), wordings };
        let signed = client.issue_alert(now, None, Some(warning))?;
        self.ids.write().unwrap_or_else(PoisonError::into_inner).insert(signed.thread, id);
        Ok(())
    }

    pub fn line(&self, resident: ResidentId, signed: &Signed) -> Option<What> {
        let id = self.ids.read().unwrap_or_else(PoisonError::into_inner).get(&signed.thread)?.clone();
        let digest = Digest::of(signed.alert().warning?.wordings.first()?.text.as_bytes());
        Some(What::Alerted { id, resident, digest })
    }

    /// Signs the next plan, as the operator would.
    pub fn sign_plan(&self, revoked: &[NodeId]) -> Bytes {
        let mut latest = self.latest_plan.write().unwrap_or_else(PoisonError::into_inner);
        let mut region = latest.region.clone();
        revoked.iter().for_each(|node| region.nodes[node.index()].revoked = true);
        let keys = region.node_ids().map(|node| latest.key(node).copied()).collect();
        let mut plan = Plan::new(region, keys);
        plan.serial = latest.serial + 1;
        self.operator.entrust(&mut plan);
        *latest = Arc::new(plan);
        self.operator.sign(&latest).into()
    }
}
