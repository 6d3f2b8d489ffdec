//! Whom to ask and believe, and which plan is the newest.
//!
//! One gateway is asked each time. A stolen one would call itself healthy and the rest overdue, so an answer counts only
//! under a key that the newest plan trusts. Whenever some node is silent, the plan's other gateways are asked too.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use harbor_health::Heard;
use harbor_region::{Node, NodeId, NodeKeys, OperatorId, Plan, PublicKey};
use harbor_status::overview;
use tokio::task::JoinSet;

use crate::Survey;

/// Asking every gateway takes a connection to each.
const ASK_ALL_EVERY: Duration = Duration::from_secs(10);
/// Once one gateway has answered, those behind a cut are not waited for.
const STRAGGLERS: Duration = Duration::from_secs(1);

/// What lets someone watch a region.
pub struct Pass {
    /// Any node's, or the operator's for watching.
    pub keys: NodeKeys,
    pub operator: OperatorId,
    /// Where a newer signed plan may appear.
    pub plan_file: PathBuf,
}

pub struct Watch {
    pass: Pass,
    pub(crate) plan: Plan,
    /// The page is drawn from the first. The rest may know of nodes that are cut off from it.
    answers: Vec<Answer>,
    asked_all: Option<Instant>,
}

#[derive(Clone)]
pub(crate) struct Answer {
    pub address: String,
    pub key: PublicKey,
    pub heard: Vec<Heard>,
    pub at: Instant,
}

impl Watch {
    /// Asks `gateway`, the `HOST:PORT` of an app port, or else all that the plan has.
    pub async fn start(pass: Pass, plan: Plan, gateway: Option<String>) -> anyhow::Result<Self> {
        let mut watch = Self { pass, plan, answers: Vec::new(), asked_all: None };
        if let Some(gateway) = gateway {
            watch.answers = watch.ask([gateway].into()).await?;
        }
        watch.read_plan_file();
        watch.look_around(false).await?;
        Ok(watch)
    }

    /// Of the newest plan that it has read or been sent.
    pub fn plan_serial(&self) -> u64 {
        self.plan.serial
    }

    pub fn survey(&self) -> Survey<'_> {
        Survey::of(&self.plan, &self.answers)
    }

    /// It fails if no trusted gateway answers.
    pub(crate) async fn refresh(&mut self) -> anyhow::Result<()> {
        self.read_plan_file();
        let usual = self.answers.iter().take(1).map(|answer| answer.address.clone()).collect();
        let answer = self.ask(usual).await.ok().and_then(|mut answers| answers.pop());
        let is_lost = answer.is_none();
        answer.into_iter().zip(&mut self.answers).for_each(|(new, old)| *old = new);
        self.look_around(is_lost).await
    }

    /// Asks the other gateways if the usual one is lost or revoked, or has silent nodes.
    async fn look_around(&mut self, is_lost: bool) -> anyhow::Result<()> {
        let has_source = !is_lost && self.answers.first().is_some_and(|answer| self.is_trusted(answer));
        let is_recent = self.asked_all.is_some_and(|at| at.elapsed() < ASK_ALL_EVERY);
        if has_source && !Survey::of(&self.plan, &self.answers[..1]).has_silent_nodes() {
            self.answers.truncate(1);
            return Ok(());
        } else if has_source && is_recent {
            return Ok(());
        }
        self.asked_all = Some(Instant::now());
        let nodes = self.plan.region.nodes.iter().filter(|node| !node.revoked);
        let others = self.ask(nodes.filter_map(app_address).collect()).await;
        let usual = self.answers.first().filter(|_| !is_lost).cloned();
        let mut answers = match others {
            Err(error) if usual.is_none() => return Err(error),
            others => others.unwrap_or_default(),
        };
        // What a gateway knows by link is the freshest.
        let hears =
            |answer: &Answer| answer.heard.iter().filter(|heard| !heard.is_old() && !heard.by_radio).count();
        answers.sort_by_key(|answer| std::cmp::Reverse(hears(answer)));
        answers.splice(..0, usual);
        let asked = answers.first().map_or(String::new(), |answer| answer.address.clone());
        answers.retain(|answer| self.is_trusted(answer));
        if answers.is_empty() {
            return Err(anyhow!(
                "plan {} has revoked the node at {asked}, or doesn't know its key",
                self.plan.serial
            ));
        }
        self.answers = answers;
        Ok(())
    }

    /// Takes up any newer plan that comes with the answers, of which there is at least one.
    async fn ask(&mut self, addresses: BTreeSet<String>) -> anyhow::Result<Vec<Answer>> {
        let mut asking = JoinSet::new();
        for address in addresses {
            let (keys, serial, line) =
                (self.pass.keys.clone(), self.plan.serial, self.plan.succession.clone());
            asking.spawn(async move { (overview::fetch(&address, &keys, (serial, &line)).await, address) });
        }
        let (mut answers, mut failure) =
            (Vec::<Answer>::new(), anyhow!("the plan gives no gateway's address"));
        let mut refusal = None;
        loop {
            let patience =
                answers.first().map_or(Duration::MAX, |first| STRAGGLERS.saturating_sub(first.at.elapsed()));
            let Ok(Some(outcome)) = tokio::time::timeout(patience, asking.join_next()).await else { break };
            match outcome? {
                (Ok(overview::Answer { key, overview, trusts_asker }), address) => {
                    self.offer(
                        overview.signed_plan.and_then(|signed| Plan::open(&signed, &self.pass.operator).ok()),
                    );
                    let (plan_serial, heard) = (overview.plan_serial, overview.heard);
                    if trusts_asker {
                        answers.push(Answer { address, key, heard, at: Instant::now() });
                    } else {
                        refusal = Some(anyhow!(
                            "the node at {address} runs plan {plan_serial}, which doesn't trust this key: it has been \
                             revoked or replaced, or that plan is older than the key"
                        ));
                    }
                }
                (Err(error), _) => failure = error,
            }
        }
        if answers.is_empty() { Err(refusal.unwrap_or(failure)) } else { Ok(answers) }
    }

    fn read_plan_file(&mut self) {
        self.offer(Plan::load(&self.pass.plan_file, &self.pass.operator).ok());
    }

    fn offer(&mut self, plan: Option<Plan>) {
        if let Some(newer) = plan.filter(|plan| plan.outranks(&self.plan).is_ok()) {
            self.plan = newer;
        }
    }

    fn is_trusted(&self, answer: &Answer) -> bool {
        answer.node(&self.plan).is_some()
    }
}

impl Answer {
    /// `None` if the plan has revoked its key, or never knew it.
    pub fn node(&self, plan: &Plan) -> Option<NodeId> {
        plan.region.node_ids().find(|&node| plan.key(node) == Some(&self.key))
    }
}

fn app_address(node: &Node) -> Option<String> {
    let apps = node.site.apps?;
    if !apps.ip().is_unspecified() {
        return Some(apps.to_string());
    }
    let (host, _) = node.site.address.as_deref()?.rsplit_once(':')?;
    Some(format!("{host}:{}", apps.port()))
}

#[cfg(test)]
mod tests;
