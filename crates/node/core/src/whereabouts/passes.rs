//! The secrets that residents' [`Pass`]es come from.
//!
//! That is the gossip key, until a thief may have it. From then on each home has its own, which it leaves to its heirs
//! and changes with each key that is lost, as the thief may have been one of them.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Pass};
use harbor_region::{NodeId, NodeKeys};

use super::is_heir;
use super::register::linked_heirs;
use crate::context::Context;
use crate::custody::Sender;
use crate::post::{self, Topic};

/// A letter may be lost, and an heir keeps the secret only in memory.
const REPEAT_EVERY: Duration = Duration::from_secs(600);

type Secret = [u8; 32];
/// How many keys the county has lost, and the home's secret under a mask that only that heir can lift.
type Legacy = (usize, Secret);

#[derive(Default)]
pub struct Passes {
    pub keys: Option<NodeKeys>,
    /// By home, this node's too.
    secrets: BTreeMap<NodeId, Secret>,
    /// The heirs that IP reached when they were last told, and when that is repeated.
    told: (Vec<NodeId>, Option<Instant>),
    epoch: Option<u64>,
}

impl Passes {
    pub fn of<D>(&self, cx: &Context<D>, id: Sender, home: NodeId) -> Option<Pass> {
        let plan = cx.routes.graph().plan();
        let keys = self.keys.as_ref().filter(|_| plan.region.treaties.is_some() && !home.is_abroad())?;
        let secret = if plan.lost_keys() == 0 { keys.gossip() } else { self.secrets.get(&home)? };
        Some(Pass::issue(secret, id.0, home))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.told.1
    }

    pub fn drive<D>(&mut self, cx: &mut Context<D>) {
        for (home, legacy) in post::take(cx, Topic::Passes) {
            self.inherit(cx, home, legacy);
        }
        let is_due = self.told.1.take_if(|at| *at <= cx.now).is_some();
        is_due.then(|| self.told.0.clear());
        if self.epoch.replace(cx.routes.epoch()) != self.epoch || is_due {
            self.bequeath(cx);
        }
    }

    fn inherit<D>(&mut self, cx: &Context<D>, home: NodeId, legacy: Legacy) -> Option<Secret> {
        (legacy.0 == cx.routes.graph().plan().lost_keys() && is_heir(cx, home)).then_some(())?;
        self.secrets.insert(home, self.mask(cx, [home, home], legacy)?)
    }

    fn bequeath<D>(&mut self, cx: &mut Context<D>) -> Option<()> {
        let plan = cx.routes.graph().plan();
        let lost_keys = plan.region.code().map(|_| plan.lost_keys()).filter(|&count| count > 0)?;
        if !self.secrets.contains_key(&cx.me) {
            // Nobody else can work out a node's mask for itself.
            self.secrets.insert(cx.me, self.mask(cx, [cx.me; 2], (lost_keys, Secret::default()))?);
        }
        let (heirs, legacy) = (linked_heirs(cx), (lost_keys, self.secrets[&cx.me]));
        for &heir in heirs.iter().filter(|heir| !self.told.0.contains(heir)) {
            post::send(cx, heir, Topic::Passes, &(lost_keys, self.mask(cx, [cx.me, heir], legacy)?));
        }
        self.told = (heirs, self.told.1.or(Some(cx.now + REPEAT_EVERY)));
        Some(())
    }

    /// It also lifts one. A home has one secret for each count, so no mask covers two.
    fn mask<D>(
        &self,
        cx: &Context<D>,
        [home, peer]: [NodeId; 2],
        (lost_keys, secret): Legacy,
    ) -> Option<Secret> {
        let pair = self.keys.as_ref()?.pair_with(cx.routes.graph().plan().key(peer)?);
        let mask =
            pair.derive(&format!("harbor passes 1 of home {} after {lost_keys} lost keys", home.number()));
        Some(std::array::from_fn(|place| secret[place] ^ mask[place]))
    }
}
