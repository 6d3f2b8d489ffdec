//! What answers at an address, and is no gateway of the app's plan. It is told nothing but that the app wants its plan.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use harbor_applink::Stranger;
use harbor_bundle::Instant;
use harbor_region::delta::{self, Base};
use harbor_region::{NodeId, OperatorId, Plan, PlanError};

/// A stranger answers every try, and its plan may be large.
const ASK_EVERY: Duration = Duration::from_secs(30);
/// Keys are free, and each may bring a plan.
const MOST_ASKED: usize = 8;

/// A plan that proves only itself: anybody can sign one.
pub struct Foreign {
    pub founder: OperatorId,
    pub plan: Plan,
    pub signed: Vec<u8>,
}

#[derive(Clone)]
pub enum Met {
    Foreign(Arc<Foreign>, NodeId),
    OtherVersion { takes_calls: bool },
}

#[derive(Default)]
pub struct Strangers {
    /// By address, as of its last try.
    met: BTreeMap<String, Met>,
    /// By key: when to ask it again, and what its plan showed.
    asked: BTreeMap<[u8; 32], (Instant, Option<Met>)>,
}

impl Strangers {
    pub fn note(&mut self, address: &str, met: Option<Met>) {
        match met {
            Some(met) => self.met.insert(address.into(), met),
            None => self.met.remove(address),
        };
    }

    /// Only addresses that are still tried can be known to have fallen silent.
    pub fn keep_only(&mut self, is_tried: impl Fn(&str) -> bool) {
        self.met.retain(|address, _| is_tried(address));
    }

    /// Another network comes first, as it needs no code from the gateway.
    pub fn best(&self) -> Option<(&str, &Met)> {
        let all = self.met.iter().map(|(address, met)| (&**address, met));
        all.min_by_key(|(_, met)| matches!(met, Met::OtherVersion { .. }))
    }

    /// A later plan is asked for, as it may begin or end a treaty.
    pub fn recognise(&self, now: Instant, stranger: &Stranger) -> Option<Met> {
        let in_known_plan = self.met.values().find_map(|met| match met {
            Met::Foreign(foreign, _)
                if stranger.is_of(&foreign.plan) && stranger.plan_serial <= foreign.plan.serial =>
            {
                Some(Met::Foreign(foreign.clone(), stranger.node))
            }
            _ => None,
        });
        in_known_plan
            .or_else(|| self.asked.get(&stranger.key).filter(|_| !self.may_ask(now, stranger))?.1.clone())
    }

    pub fn may_ask(&self, now: Instant, stranger: &Stranger) -> bool {
        self.asked.get(&stranger.key).is_none_or(|&(at, _)| at <= now)
    }

    pub fn hear_plan(&mut self, now: Instant, stranger: &Stranger, delta: &[u8], own: &Plan) -> Option<Met> {
        let met = judge(stranger, delta, own);
        self.asked.retain(|_, (at, _)| *at > now);
        if self.asked.len() < MOST_ASKED {
            self.asked.insert(stranger.key, (now + ASK_EVERY, met.clone()));
        }
        met
    }
}

/// `None` for a gateway that the app's own network has revoked, and for one whose plan the app takes as its next.
fn judge(stranger: &Stranger, delta: &[u8], own: &Plan) -> Option<Met> {
    let signed = delta::apply(Base { serial: 0, signed: &[] }, delta)?;
    let founder = match OperatorId::claimed_by(&signed) {
        Err(PlanError::Version(_)) => return Some(Met::OtherVersion { takes_calls: true }),
        founder => founder.ok()?,
    };
    let plan = Plan::open(&signed, &founder).ok().filter(|plan| stranger.is_of(plan))?;
    let is_settled = own.succession.founder() == Some(founder)
        && (plan.outranks(own).is_err() || plan.succeeds(own).is_ok());
    (!is_settled).then(|| Met::Foreign(Arc::new(Foreign { founder, plan, signed }), stranger.node))
}
