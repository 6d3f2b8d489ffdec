//! Whom to ask and believe, and which plan is the newest.
//!
//! One gateway is asked each time. A stolen one would call itself healthy and the rest overdue, so an answer counts only
//! under a key that the newest plan trusts. Whenever another may know more, the plan's other gateways are asked too, and
//! the one that hears the most becomes the usual one.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use harbor_health::Heard;
use harbor_region::{Node, NodeId, NodeKeys, OperatorId, Plan, PublicKey};
use harbor_status::overview;
use tokio::task::JoinSet;

use crate::survey::{Survey, Wiring, sightings};

/// Asking every gateway takes a connection to each.
const ASK_ALL_EVERY: Duration = Duration::from_secs(10);
/// Once one gateway has answered, those behind a cut are not waited for.
const STRAGGLERS: Duration = Duration::from_secs(1);
/// Nodes seldom run more than two plans between them.
const MOST_EARLIER_PLANS: usize = 8;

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
    /// Those before it that nodes may still run.
    earlier: Vec<Plan>,
    /// The page is drawn from the first. The rest may know of nodes that are cut off from it.
    answers: Vec<Answer>,
    asked_all: Option<Instant>,
}

#[derive(Clone)]
pub(crate) struct Answer {
    pub address: String,
    pub key: PublicKey,
    pub heard: Vec<Heard>,
    pub held_serial: Option<u64>,
    pub borders: Vec<(harbor_region::CountyCode, harbor_status::BorderState)>,
    pub at: Instant,
}

impl Watch {
    /// Asks `gateway`, the `HOST:PORT` of an app port, or else all that the plan has.
    pub async fn start(pass: Pass, plan: Plan, gateway: Option<String>) -> anyhow::Result<Self> {
        let mut watch = Self { pass, plan, earlier: Vec::new(), answers: Vec::new(), asked_all: None };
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

    /// Of that plan before any deputy added to it.
    pub fn operators_serial(&self) -> u64 {
        self.plan.operators_serial()
    }

    pub fn survey(&self) -> Survey<'_> {
        Survey::of(&self.plan, &self.earlier, &self.answers)
    }

    /// It fails if no trusted gateway answers.
    pub async fn refresh(&mut self) -> anyhow::Result<()> {
        self.read_plan_file();
        let usual = self.answers.iter().take(1).map(|answer| answer.address.clone()).collect();
        let answer = self.ask(usual).await.ok().and_then(|mut answers| answers.pop());
        let is_lost = answer.is_none();
        answer.into_iter().zip(&mut self.answers).for_each(|(new, old)| *old = new);
        self.look_around(is_lost).await
    }

    /// Asks the other gateways if the usual one is lost or revoked, or may not know all.
    async fn look_around(&mut self, is_lost: bool) -> anyhow::Result<()> {
        let has_source = !is_lost && self.answers.first().is_some_and(|answer| self.is_trusted(answer));
        let is_recent = self.asked_all.is_some_and(|at| at.elapsed() < ASK_ALL_EVERY);
        if has_source && !Survey::of(&self.plan, &self.earlier, &self.answers[..1]).is_partial() {
            self.answers.truncate(1);
            return Ok(());
        } else if has_source && is_recent {
            return Ok(());
        }
        self.asked_all = Some(Instant::now());
        // A gateway that links join to the source has the same reports, and to ask them all would cost their square.
        let known =
            sightings(&Wiring::new(&self.plan, &self.earlier), self.answers.first().filter(|_| has_source));
        let apart = known.iter().filter(|it| !(it.is_linked() && it.has_latest_plan));
        let nodes = apart.map(|it| self.plan.region.node(it.node)).filter(|node| !node.revoked);
        let others = self.ask(nodes.filter_map(app_address).collect()).await;
        let usual = self.answers.first().filter(|_| !is_lost).cloned();
        let mut answers = match others {
            Err(error) if usual.is_none() => return Err(error),
            others => others.unwrap_or_default(),
        };
        answers.splice(..0, usual);
        let asked = answers.first().map_or(String::new(), |answer| answer.address.clone());
        answers.retain(|answer| self.is_trusted(answer));
        if answers.is_empty() {
            return Err(anyhow!(
                "plan {} has revoked the node at {asked}, or doesn't know its key",
                self.plan.serial
            ));
        }
        // What a gateway knows by link is the freshest. Among equals the usual one stays first.
        let wiring = Wiring::new(&self.plan, &self.earlier);
        answers.sort_by_cached_key(|answer| {
            std::cmp::Reverse(sightings(&wiring, Some(answer)).iter().filter(|it| it.is_linked()).count())
        });
        self.answers = answers;
        Ok(())
    }

    /// Takes up any newer plan that comes with the answers, of which there is at least one.
    async fn ask(&mut self, addresses: BTreeSet<String>) -> anyhow::Result<Vec<Answer>> {
        let mut asking = JoinSet::new();
        for address in addresses {
            let (keys, serial, line) =
                (self.pass.keys.clone(), self.plan.serial, self.plan.succession.clone());
            let known = Vec::from_iter(self.earlier.iter().map(|plan| plan.serial));
            asking.spawn(async move {
                let mut answer = overview::fetch(&address, &keys, (serial, &line)).await;
                let running = answer.as_ref().map_or(serial, |answer| answer.overview.plan_serial);
                if running < serial && !known.contains(&running) {
                    // A node gives its plan only to one who seems to lack it.
                    answer = overview::fetch(&address, &keys, (0, &line)).await.or(answer);
                }
                (answer, address)
            });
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
                        answers.push(Answer {
                            address,
                            key,
                            heard,
                            held_serial: overview.held_serial,
                            borders: overview.borders,
                            at: Instant::now(),
                        });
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
        let Some(mut plan) = plan else { return };
        if plan.outranks(&self.plan).is_ok() {
            std::mem::swap(&mut self.plan, &mut plan);
        }
        if plan.serial < self.plan.serial && self.earlier.iter().all(|known| known.serial != plan.serial) {
            self.earlier.insert(0, plan);
            self.earlier.truncate(MOST_EARLIER_PLANS);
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
