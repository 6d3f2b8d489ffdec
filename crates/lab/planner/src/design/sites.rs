//! What every layout of one region shares: the possible hops, and the texts between each two sites.

use std::collections::BTreeMap;

use harbor_region::{Antenna, NodeId};
use harbor_setup::Spectrum;

use crate::ground::{Ground, spanning_forest};
use crate::model::Demand;

/// A site's radio hops go to this many of its nearest, and to any others that keep the region joined.
const NEIGHBOURS: usize = 48;

const RESIDENTS_FOR_A_LINK: [u64; 10] = [0, 10, 30, 100, 200, 400, 800, 1600, 5000, u64::MAX];

pub struct Sites<'a> {
    pub ground: &'a Ground,
    pub spectrum: &'a Spectrum,
    /// By node: its set of nodes that the region's own links join without fiber.
    pub island_of: Vec<usize>,
    pub is_needed: Vec<bool>,
    /// Those that a radio could span, the easiest first.
    pub hops: Vec<Hop>,
    /// The shortest Wi-Fi links that join all that Wi-Fi can.
    pub shortest_wifi: Vec<[NodeId; 2]>,
    /// No two sites hear each other farther apart at the default tuning.
    pub longest_range_km: f64,
    /// Both ways together.
    pub demand: Vec<([NodeId; 2], f64)>,
}

#[derive(Clone, Copy)]
pub struct Hop {
    pub ends: [NodeId; 2],
    /// Its length, as a multiple of the default tuning's range there.
    pub stretch: f64,
    /// The stronger of its ends'.
    pub antenna: Antenna,
    /// The airtime of a full frame, at the fastest tuning that spans it.
    pub frame_s: f64,
    /// Whether only the band's best frequency reaches so far.
    pub needs_best: bool,
}

impl<'a> Sites<'a> {
    pub fn of(ground: &'a Ground, spectrum: &'a Spectrum, demand: &Demand) -> Self {
        let (region, mut texts) = (ground.region(), BTreeMap::new());
        let (island_of, _) = region.components(|link| region.is_lasting(link));
        let is_apart = |[a, b]: [NodeId; 2]| island_of[a.index()] != island_of[b.index()];
        for &([a, b], count) in demand.iter().filter(|(ends, _)| is_apart(*ends)) {
            *texts.entry([a.min(b), a.max(b)]).or_default() += count;
        }
        let forest =
            |weight: &dyn Fn([NodeId; 2]) -> Option<f64>| {
                let forest = spanning_forest(ground.live_sites(), |ends| {
                    if is_apart(ends) { weight(ends) } else { Some(-1.0) }
                });
                Vec::from_iter(forest.into_iter().filter(|&ends| is_apart(ends)))
            };
        let stretch = |ends| (is_apart(ends) && ground.can_have_radio(ends)).then(|| ground.stretch(ends));
        let mut pairs = forest(&stretch);
        for site in ground.live_sites() {
            let others = ground.live_sites().map(|other| [site, other]);
            let mut near = Vec::from_iter(others.filter_map(|ends| Some((stretch(ends)?, ends))));
            if near.len() > NEIGHBOURS {
                near.select_nth_unstable_by(NEIGHBOURS, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
            }
            pairs.extend(near.into_iter().take(NEIGHBOURS).map(|(_, ends)| ends));
        }
        pairs.iter_mut().for_each(|ends| ends.sort_unstable());
        pairs.sort_unstable();
        pairs.dedup();
        let mut hops = Vec::from_iter(pairs.into_iter().map(|ends| Hop::of(ground, spectrum, ends)));
        hops.sort_by(|a, b| a.stretch.total_cmp(&b.stretch));
        Self {
            ground,
            spectrum,
            is_needed: region.node_ids().map(|site| ground.is_needed(site)).collect(),
            hops,
            longest_range_km: spectrum.range_km
                * ground.live_sites().map(|site| ground.advantage([site; 2])).fold(1.0, f64::max),
            shortest_wifi: forest(&|ends| ground.can_have_wifi(ends).then(|| ground.km(ends))),
            demand: texts.into_iter().collect(),
            island_of,
        }
    }

    /// Whether a radio would have to be slower than the default to take this link's place.
    fn needs_wifi(&self, ends: [NodeId; 2]) -> bool {
        !self.ground.can_have_radio(ends) || self.ground.stretch(ends) > 1.0
    }

    pub fn least_wifi(&self) -> Vec<[NodeId; 2]> {
        self.shortest_wifi.iter().copied().filter(|&ends| self.needs_wifi(ends)).collect()
    }

    /// Sets of the shortest links, from the most to the fewest. Each keeps those that cost no more than
    /// a modem, and those with enough residents on their smaller side.
    pub fn graded_wifi(&self) -> Vec<Vec<[NodeId; 2]>> {
        let (ground, mut people) = (self.ground, vec![0; self.island_of.len()]);
        self.island_of
            .iter()
            .zip(&ground.residents)
            .for_each(|(&island, &count)| people[island] += u64::from(count));
        // Prim's search lists each link after the one that leads to it, with its far end first.
        let mut sides = Vec::from_iter(self.shortest_wifi.iter().rev().map(|&ends| {
            let [far, near] = ends.map(|end| self.island_of[end.index()]);
            people[near] += people[far];
            (ends, people[far].min(ground.population().saturating_sub(people[far])))
        }));
        sides.reverse();
        let prices = &ground.options.prices;
        let is_cheap = |ends| prices.of_wifi(ground.km(ends)) <= prices.modem;
        let graded = |least| {
            let kept = sides
                .iter()
                .filter(|&&(ends, side)| side >= least || is_cheap(ends) || self.needs_wifi(ends));
            kept.map(|side| side.0).collect()
        };
        RESIDENTS_FOR_A_LINK.map(graded).into()
    }
}

impl Hop {
    fn of(ground: &Ground, spectrum: &Spectrum, ends: [NodeId; 2]) -> Self {
        let (stretch, antenna) = (ground.stretch(ends), ground.antenna_of(&ends));
        let permit = ground.permit_of(&ends);
        let allowed = || spectrum.frequencies.iter().filter(|one| one.permit <= permit);
        let settings = || allowed().filter_map(|one| one.fastest(stretch * one.kept_range(antenna), antenna));
        let frame_s = settings().map(|setting| setting.frame_s).fold(f64::INFINITY, f64::min);
        Self { ends, stretch, antenna, frame_s, needs_best: settings().count() < allowed().count() }
    }
}
