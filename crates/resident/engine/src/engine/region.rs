//! What the app takes from the signed plan: where the gateways are, and who the desks are.

use std::sync::Arc;

use harbor_bundle::ResidentKey;
use harbor_client::{Card, CardError, PrintedCard};
use harbor_region::input::Names;
use harbor_region::{County, NodeId, NodeKind, OperatorId, Plan, PlanError};

use crate::api::{Desk, Problem};
use crate::words::looks_like;

/// One desk may be flooded or cut off, but each copy costs airtime and a part of the sender's allowance.
const DEFAULT_DESKS: usize = 3;

const NEAR_LANDMARKS: usize = 2;
/// Enough to tell an island from the mainland. Each is a question to the gateway every two seconds.
const SAMPLED_HOMES: usize = 8;

pub struct Region {
    pub plan: Arc<Plan>,
    operator: OperatorId,
    /// The plan as it was signed, while a full device has no room for it.
    pub unsaved: Option<Vec<u8>>,
    /// The plan's region with the counties that a vouched host carries mail to. Its word makes none of them a host.
    beyond: Option<harbor_region::Region>,
}

impl Region {
    /// Trusts the operator that the plan names.
    pub fn open(signed: &[u8]) -> Result<Self, PlanError> {
        let operator = OperatorId::claimed_by(signed)?;
        Ok(Self { plan: Plan::open(signed, &operator)?.into(), operator, unsaved: None, beyond: None })
    }

    pub fn successor(&self, signed: &[u8]) -> Result<Self, PlanError> {
        let plan = Plan::open(signed, &self.operator)?;
        plan.succeeds(&self.plan)?;
        Ok(Self { plan: plan.into(), operator: self.operator, unsaved: None, beyond: None })
    }

    /// Trusts another founding key. Nodes must have kept their places, as mail and contacts hold those.
    pub fn founded_anew(&self, signed: &[u8]) -> Result<Self, PlanError> {
        let new = Self::open(signed)?;
        if new.operator == self.operator {
            return self.successor(signed);
        }
        new.plan.keeps_nodes_of(&self.plan)?;
        Ok(new)
    }

    /// True if our operator has vouched for that host since this plan.
    pub fn take_voucher(&mut self, host: &Plan) -> bool {
        let Some(plan) = self.plan.with_vouched_host(host) else { return false };
        let mut beyond = plan.region.clone();
        for row in self.reached().counties().iter().chain(host.region.counties()) {
            let is_new = beyond.county(row.code).is_none() && beyond.code() != Some(row.code);
            beyond.treaties.iter_mut().filter(|_| is_new).for_each(|it| it.counties.push(row.clone()));
        }
        (self.plan, self.beyond) = (plan.into(), Some(beyond));
        true
    }

    fn reached(&self) -> &harbor_region::Region {
        self.beyond.as_ref().unwrap_or(&self.plan.region)
    }

    pub fn name(&self) -> &str {
        &self.plan.region.name
    }

    pub fn print(&self, card: Card, is_walk_up: bool) -> PrintedCard {
        PrintedCard::new(card, is_walk_up, &self.operator, self.reached())
    }

    pub fn check(&self, printed: &PrintedCard) -> Result<Card, CardError> {
        printed.check(&self.operator, self.reached())
    }

    /// The link has checked a host's gateway against that county's plan.
    pub fn vouches_for(&self, node: NodeId) -> bool {
        self.plan.key(node).is_some() || self.county_of(node).is_some()
    }

    /// `None` for a node of this county's.
    pub fn county_of(&self, node: NodeId) -> Option<&County> {
        self.reached().county(node.county()?)
    }

    pub fn allows_walk_up_chat(&self) -> bool {
        self.plan.walk_up_chat()
    }

    pub fn has_windows(&self) -> bool {
        self.plan.region.links.iter().any(|link| link.window.is_some())
    }

    /// A stranger may come from a node that is newer than our plan.
    pub fn node_name(&self, node: NodeId) -> String {
        let own = self.plan.region.nodes.get(node.index()).map(|it| &it.name);
        own.or(self.county_of(node).map(|it| &it.name)).cloned().unwrap_or_else(|| match node.county() {
            Some(code) => format!("county {code}"),
            None => format!("node {}", node.0),
        })
    }

    pub fn homes(&self) -> impl Iterator<Item = NodeId> {
        let region = &self.plan.region;
        region.node_ids().filter(|&node| self.vouches_for(node) && region.node(node).kind != NodeKind::Relay)
    }

    pub fn home_named(&self, name: &str) -> Result<NodeId, Problem> {
        self.named_among(self.homes().collect(), name)
    }

    /// The nodes that an alert's area may hold. Residents keep a revoked one as their home.
    pub fn warnable(&self) -> impl Iterator<Item = NodeId> {
        harbor_alert::warnable(&self.plan.region)
    }

    pub fn warnable_named(&self, name: &str) -> Result<NodeId, Problem> {
        self.named_among(self.warnable().collect(), name)
    }

    fn named_among(&self, homes: Vec<NodeId>, name: &str) -> Result<NodeId, Problem> {
        let names = Names::of("home", homes.iter().map(|&home| &*self.plan.region.node(home).name));
        Ok(homes[names.find(name).map_err(Problem::invalid)?])
    }

    /// The nearest other homes, and the furthest gateway. If mail gets to that one fast, the region is
    /// whole, and if it gets to none of them, `here` is cut off.
    pub fn landmarks(&self, here: NodeId) -> Vec<NodeId> {
        let others = self.others(here);
        others.iter().take(NEAR_LANDMARKS).chain(others.last()).copied().collect()
    }

    /// Other homes at all distances.
    pub fn sample(&self, here: NodeId) -> Vec<NodeId> {
        let others = self.others(here);
        others.iter().step_by(others.len().div_ceil(SAMPLED_HOMES).max(1)).copied().collect()
    }

    /// The nearest first.
    fn others(&self, here: NodeId) -> Vec<NodeId> {
        let is_gateway = |node| self.plan.region.node(node).kind == NodeKind::Gateway;
        let mut others: Vec<_> = self.homes().filter(|&node| node != here).collect();
        // A node with only a radio is always slow to reach, which is no news about the network.
        if others.iter().copied().any(is_gateway) {
            others.retain(|&node| is_gateway(node));
        }
        others.sort_by_cached_key(|&node| self.distance_m(here, node));
        others
    }

    pub fn distance_m(&self, a: NodeId, b: NodeId) -> u64 {
        if a.is_abroad() { 0 } else { (self.plan.region.distance_km(a, b) * 1000.0) as u64 }
    }

    /// Each desk's name and card.
    pub fn desks(&self) -> impl Iterator<Item = (&str, Card)> {
        self.plan
            .region
            .desks
            .iter()
            .map(|desk| (&*desk.name, Card { key: ResidentKey(desk.key), home: desk.home }))
    }

    pub fn desk(&self, key: &ResidentKey) -> Option<(&str, Card)> {
        self.desks().find(|(_, card)| card.key == *key)
    }

    pub fn post_office(&self, key: &ResidentKey) -> Option<(&str, Card)> {
        let office = self.plan.region.post_offices.iter().find(|it| it.key == key.0)?;
        Some((&office.name, Card { key: *key, home: office.home }))
    }

    pub fn desk_named(&self, name: &str) -> Option<Card> {
        self.desks().find(|(desk, _)| looks_like(desk, name)).map(|(_, card)| card)
    }

    pub fn desks_for(&self, resident: Card, here: NodeId) -> Vec<Desk> {
        let mut desks: Vec<_> = self.desks().filter(|(_, card)| card.key != resident.key).collect();
        let here = if here.is_abroad() { resident.home } else { here };
        desks.sort_by_key(|(_, card)| self.distance_m(here, card.home));
        let describe = |(rank, (name, card)): (usize, (&str, Card))| Desk {
            key: hex::encode(card.key.0),
            name: name.to_owned(),
            is_default: rank < DEFAULT_DESKS,
        };
        desks.into_iter().enumerate().map(describe).collect()
    }
}
