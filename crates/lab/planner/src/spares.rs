//! Spare Wi-Fi links, which keep people connected when a site is lost.
//!
//! The cheapest network is a tree, and in a valley that is a chain in which each farm carries all beyond it.
//! Who is cut off follows from the map, so none of this needs a simulation.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use harbor_region::{Link, Medium, NodeId, Region};
use harbor_setup::Isolation;
use rayon::prelude::*;

use crate::Ground;

/// So many of the shortest links are weighed for each of so many of the worst losses.
const LINKS_A_LOSS: usize = 16;
const WORST_LOSSES: usize = 12;

pub struct Spare {
    pub ends: [NodeId; 2],
    /// With it and the spares before it.
    pub risk: Risk,
}

/// What the loss of one site can do. The only desk's site is left out, as no link can stand in for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Risk {
    /// The sites whose loss cuts anybody off.
    pub sites: usize,
    /// The residents that the worst of them cuts off, and the sum over all.
    pub worst: u64,
    sum: u64,
}

impl Risk {
    pub fn of(region: &Region, ground: &Ground) -> Self {
        let counts = Vec::from_iter(losses(region, ground).iter().map(|(_, lost)| ground.residents_at(lost)));
        Self { sites: counts.len(), worst: counts.first().copied().unwrap_or(0), sum: counts.iter().sum() }
    }
}

/// Up to `count`, each of which protects the most residents for its price. Also returns the region with them.
pub fn best(region: &Region, ground: &Ground, count: usize) -> (Vec<Spare>, Region) {
    let (mut spares, mut region) = (Vec::new(), region.clone());
    while spares.len() < count
        && let Some(spare) = next(&region, ground)
    {
        region = with_link(&region, spare.ends);
        spares.push(spare);
    }
    (spares, region)
}

fn next(region: &Region, ground: &Ground) -> Option<Spare> {
    let candidates = BTreeSet::from_par_iter(
        losses(region, ground).par_iter().take(WORST_LOSSES).flat_map_iter(|(site, lost)| {
            let others =
                ground.live_sites().filter(|other| other != site && lost.binary_search(other).is_err());
            let pairs =
                others.flat_map(|other| lost.iter().map(move |&one| [one.min(other), one.max(other)]));
            let mut links = Vec::from_iter(pairs.filter(|&ends| ground.can_have_wifi(ends)));
            links.sort_by(|&a, &b| ground.km(a).total_cmp(&ground.km(b)));
            links.into_iter().take(LINKS_A_LOSS)
        }),
    );
    let (before, prices) = (Risk::of(region, ground), &ground.options.prices);
    let weigh = |ends| Spare { ends, risk: Risk::of(&with_link(region, ends), ground) };
    let spares: Vec<_> = candidates.into_par_iter().map(weigh).collect();
    let worth =
        |spare: &Spare| (before.sum - spare.risk.sum) as f64 / prices.of_wifi(ground.km(spare.ends)).max(1.0);
    spares
        .into_iter()
        .filter(|spare| spare.risk.sum < before.sum)
        .max_by(|a, b| worth(a).total_cmp(&worth(b)))
}

/// Each site whose loss cuts residents off, with the nodes that it does. The worst comes first.
fn losses(region: &Region, ground: &Ground) -> Vec<(NodeId, Vec<NodeId>)> {
    let desks = ground.survey.dispatch_sites();
    let mut losses = Vec::from_iter(Isolation::of(region, &desks).by_loss);
    losses.retain(|(site, lost)| desks != [*site] && ground.residents_at(lost) > 0);
    losses.sort_by_cached_key(|(_, lost)| Reverse(ground.residents_at(lost)));
    losses
}

fn with_link(region: &Region, ends: [NodeId; 2]) -> Region {
    let mut region = region.clone();
    region.links.push(Link::usual(region.unused_name(ends), ends, Medium::Wifi));
    region
}
