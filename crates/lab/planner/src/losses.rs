//! What the loss of each one site does, while the fiber is cut.

use harbor_region::{Medium, NodeId, NodeKind, Region};
use harbor_setup::Isolation;
use rayon::prelude::*;

use crate::Ground;
use crate::model::{Demand, Flow};
use crate::waits::Waits;

/// A site whose modems send less than this share of the texts slows nobody by going.
const LEAST_SENT_SHARE: f64 = 0.002;
/// A loss that the model finds to slow the mail by less is not worth a simulation.
pub const NOTABLE_SLOWDOWN: f64 = 1.05;
const MOST_SIMULATED: usize = 4;
/// Each takes a solution of the flow model.
const MOST_ESTIMATED: usize = 300;

/// A site that dies as the fiber is cut, and where its residents go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    pub site: NodeId,
    pub refuge: NodeId,
}

#[derive(Clone, Debug)]
pub struct Loss {
    pub outage: Outage,
    /// Residents who are left with no way to a desk, with the site's own if their refuge has none.
    pub cut_off: u64,
    /// The flow model's mean wait, as a multiple of that with every site standing.
    pub slowdown: f64,
    pub simulated: Option<Waits>,
}

impl Outage {
    /// The nearest site, but a gateway's crowd needs another gateway. `None` for the only site.
    fn of(region: &Region, site: NodeId) -> Option<Self> {
        let kind = |node| region.node(node).kind;
        let is_open =
            |&node: &NodeId| node != site && kind(node) != NodeKind::Relay && !region.node(node).revoked;
        let is_small = |node| kind(site) == NodeKind::Gateway && kind(node) == NodeKind::Radio;
        let km = |node| region.distance_km(site, node);
        let open = region.node_ids().filter(is_open);
        let refuge = open.min_by(|&a, &b| is_small(a).cmp(&is_small(b)).then(km(a).total_cmp(&km(b))))?;
        Some(Self { site, refuge })
    }

    /// Where a resident of this home is once the site is gone.
    pub fn moved(self, home: NodeId) -> NodeId {
        if home == self.site { self.refuge } else { home }
    }

    pub fn what_stands(self, region: &Region) -> Region {
        let mut region = region.clone();
        region.nodes[self.site.index()].revoked = true;
        region
    }
}

/// One for each site, the worst first. None is simulated yet.
pub fn estimate(region: &Region, ground: &Ground, isolation: &Isolation, demand: &Demand) -> Vec<Loss> {
    let flow = Flow::solve(region, demand);
    let mut weights = flow.sent_shares();
    // A site with a link may hold its island together, whatever its own modems send.
    for link in region.links.iter().filter(|link| link.medium != Medium::Fiber) {
        [link.a, link.b].iter().for_each(|end| weights[end.index()] += LEAST_SENT_SHARE);
    }
    let mut sites: Vec<_> = region.node_ids().filter(|&site| !region.node(site).revoked).collect();
    sites.sort_by(|a, b| weights[b.index()].total_cmp(&weights[a.index()]));
    let slowdown = |outage: Outage| {
        let moved = |home| outage.moved(home);
        let demand: Vec<_> = demand.iter().map(|&(homes, texts)| (homes.map(moved), texts)).collect();
        Flow::solve(&outage.what_stands(region), &demand).mean_wait_s().max(1.0) / flow.mean_wait_s().max(1.0)
    };
    let loss = |(rank, site): (usize, NodeId)| {
        let (outage, matters) =
            (Outage::of(region, site)?, rank < MOST_ESTIMATED && weights[site.index()] >= LEAST_SENT_SHARE);
        let lost = isolation.by_loss.get(&site).map_or(&[][..], |nodes| nodes);
        let cut_off = ground.residents_at(lost)
            + ground.residents_at(&[site]) * u64::from(lost.contains(&outage.refuge));
        Some(Loss {
            outage,
            cut_off,
            slowdown: if matters { slowdown(outage) } else { 1.0 },
            simulated: None,
        })
    };
    let mut losses: Vec<_> = sites.into_par_iter().enumerate().filter_map(loss).collect();
    losses.sort_by(|a, b| b.cut_off.cmp(&a.cut_off).then(b.slowdown.total_cmp(&a.slowdown)));
    losses
}

/// Who is cut off follows from the map alone, so the simulations go to the losses that slow the most.
pub fn worth_simulating(losses: &mut [Loss]) -> Vec<&mut Loss> {
    let mut slowing = Vec::from_iter(losses.iter_mut().filter(|loss| loss.slowdown >= NOTABLE_SLOWDOWN));
    slowing.sort_by(|a, b| b.slowdown.total_cmp(&a.slowdown));
    slowing.truncate(MOST_SIMULATED);
    slowing
}
