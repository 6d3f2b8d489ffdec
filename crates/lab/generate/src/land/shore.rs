//! One city and ever smaller towns around a bay, joined by whatever the land allowed.

use std::f64::consts::TAU;
use std::time::Duration;

use harbor_region::{Medium, NodeId, NodeKind};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::{GATEWAYS_EACH, Land, borders, km};
use crate::texts::pick;

/// The town of rank r has 1 / r^this of the city's people.
const SIZE_EXPONENT: f64 = 0.7;
/// The city's number of lots in the draw for each resident's town.
const CITY_LOTS: f64 = 1000.0;
const OUTLYING_SHARE: f64 = 0.10;
const FEWEST_GATEWAYS: usize = 2;
const BAY_RADIANS: f64 = 4.0;
const INLAND_KM: f64 = 36.0;
const TOWNS_APART_KM: f64 = 11.0;
const TOWN_RANGE_KM: f64 = 8.0;
const WIFI_BORDER_SHARE: f64 = 0.2;

impl Land {
    pub fn shore(count: usize, radios_each: usize, rng: &mut ChaCha8Rng) -> Self {
        let mut sizes: Vec<_> = (1..=count).map(|rank| (rank as f64).powf(-SIZE_EXPONENT)).collect();
        sizes.shuffle(rng);
        let gateways = share_out(GATEWAYS_EACH * count, FEWEST_GATEWAYS, &sizes);
        let radios = share_out(radios_each * count, radios_each / 2, &sizes);
        let centres = centres(count, rng);

        let (mut land, mut relays) = (Self { outlying_share: OUTLYING_SHARE, ..Self::empty() }, Vec::new());
        for (town, &centre) in centres.iter().enumerate() {
            let place = |kind| {
                let out_km = rng.random_range(if kind == NodeKind::Radio { 2.0..6.0 } else { 0.0..1.8 });
                offset(centre, rng.random_range(0.0..TAU), out_km)
            };
            relays.push(land.add_district(gateways[town], radios[town], place));
            land.region.channels[town].range_km = Some(TOWN_RANGE_KM);
            land.districts[town].lots = Some((sizes[town] * CITY_LOTS).round() as usize);
        }
        let mut hilltops_taken = vec![0; count];
        for [a, b] in borders(&centres) {
            land.link(Medium::Fiber, relays[a], relays[b], None);
            land.districts[a].neighbours.push(b);
            land.districts[b].neighbours.push(a);
            land.join_towns([a, b], &mut hilltops_taken, rng);
        }
        land
    }

    /// A slow Wi-Fi hop, or a trunk channel with one to three modems on each side. Those are on
    /// gateways, or on radio nodes that are a further hop from their town.
    fn join_towns(&mut self, towns: [usize; 2], hilltops_taken: &mut [usize], rng: &mut ChaCha8Rng) {
        if rng.random_bool(WIFI_BORDER_SHARE) {
            let [a, b] = towns.map(|town| pick(&self.districts[town].gateways, rng));
            let link = self.link(Medium::Wifi, a, b, None);
            (link.rate_bps, link.delay) = (1_000_000, Duration::from_millis(8));
            return;
        }
        let (each, is_on_gateways) = (rng.random_range(1..=3), rng.random());
        let side = |town: usize| -> Vec<NodeId> {
            let district = &self.districts[town];
            if is_on_gateways {
                return district.gateways.iter().rev().take(each).copied().collect();
            }
            let (first, count) = (hilltops_taken[town], each.min(district.radios.len()));
            hilltops_taken[town] += count;
            district.radios.iter().cycle().skip(first).take(count).copied().collect()
        };
        let members = towns.map(side).concat();
        self.channel(members).name = format!("trunk-{:02}-{:02}", towns[0], towns[1]);
    }
}

/// Each gets `least`, and the rest goes by size.
fn share_out(total: usize, least: usize, sizes: &[f64]) -> Vec<usize> {
    let (spare, whole) = ((total - least * sizes.len()) as f64, sizes.iter().sum::<f64>());
    let (mut so_far, mut given) = (0.0, 0);
    let share = |size: &f64| {
        so_far += size;
        let due = (spare * so_far / whole).round() as usize;
        least + due - std::mem::replace(&mut given, due)
    };
    sizes.iter().map(share).collect()
}

/// The bay grows with the number of towns, so there is always room for another.
fn centres(count: usize, rng: &mut ChaCha8Rng) -> Vec<[f64; 2]> {
    let mut centres = Vec::new();
    while centres.len() < count {
        let radius_km = 2.0 * count as f64 + rng.random_range(0.0..INLAND_KM);
        let centre = offset([0.0; 2], rng.random_range(0.0..BAY_RADIANS), radius_km);
        if centres.iter().all(|&other| km(centre, other) > TOWNS_APART_KM) {
            centres.push(centre);
        }
    }
    centres
}

fn offset([x, y]: [f64; 2], radians: f64, km: f64) -> [f64; 2] {
    [x + km * radians.cos(), y + km * radians.sin()]
}
