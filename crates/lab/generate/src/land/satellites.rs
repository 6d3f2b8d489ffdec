//! Satellite terminals, spread evenly over the districts, and their hub outside the storm.

use std::time::Duration;

use harbor_region::{Medium, NodeKind};

use super::{Land, km};

pub const HUB: &str = "hub";
const HUB_KM: [f64; 2] = [-50.0, -50.0];
/// A dish for low orbit, in bad weather.
const RATE_BPS: u64 = 5_000_000;
const DELAY: Duration = Duration::from_millis(30);
const SITING_ROUNDS: usize = 5;

impl Land {
    /// It draws no random number, so the story's people and messages stay as they are.
    pub fn add_satellites(&mut self, share: f64) {
        let gateways = Vec::from_iter(self.districts.iter().map(|district| district.gateways[1]));
        let spots =
            Vec::from_iter(gateways.iter().map(|&id| self.region.node(id)).map(|it| [it.x_km, it.y_km]));
        let hub = self.node(HUB.into(), NodeKind::Relay, HUB_KM);
        for site in sites(&spots, (share * spots.len() as f64).round() as usize) {
            let link = self.link(Medium::Satellite, gateways[site], hub, None);
            (link.rate_bps, link.delay) = (RATE_BPS, DELAY);
        }
    }
}

/// At least one. Each is first put as far as can be from the others, and then moves to the middle of the spots nearest to it.
fn sites(spots: &[[f64; 2]], count: usize) -> Vec<usize> {
    let apart_m = |a: usize, b: usize| (1e3 * km(spots[a], spots[b])) as u64;
    let nearest = |spot, sites: &[usize]| sites.iter().map(|&site| (apart_m(spot, site), site)).min();
    let mut sites = vec![spots.len() / 2];
    while sites.len() < count {
        sites.extend((0..spots.len()).max_by_key(|&spot| nearest(spot, &sites)));
    }
    for _ in 0..SITING_ROUNDS {
        let owners = Vec::from_iter((0..spots.len()).map(|spot| nearest(spot, &sites).map(|(_, site)| site)));
        for site in &mut sites {
            let cell = Vec::from_iter((0..spots.len()).filter(|&spot| owners[spot] == Some(*site)));
            let spread = |&middle: &usize| cell.iter().map(|&spot| apart_m(middle, spot).pow(2)).sum::<u64>();
            *site = cell.iter().copied().min_by_key(spread).unwrap_or(*site);
        }
    }
    sites.sort_unstable();
    sites
}
