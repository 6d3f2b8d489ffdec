//! The districts of every county, joined as their sketches say. It follows from the plan alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use harbor_bundle::Trail;
use harbor_region::{Bond, CountyCode, NodeId, NodeKind, Plan, Sketch};

/// Distances are in these parts of a hop by radio.
pub const RADIO_HOP: u32 = 256;
/// What a hop costs more on a channel with a satellite terminal, as in the search at home.
const FUNNEL: u32 = RADIO_HOP * 7 / 10;
/// Fiber that is probably cut, which is tried when nothing else is left.
const CUT_FIBER: u32 = 256 * RADIO_HOP;
/// For each step inside a target's county once that has proved to be in pieces, so that mail enters it close by.
const BROKEN: u32 = 16 * RADIO_HOP;
/// A border that only one side states, and that is tried after any usual way.
const UNCONFIRMED: u32 = 64 * RADIO_HOP;
/// A county may have ways that its sketch lacks, and at worst has an heir. So any part of it is better than none.
const UNCHARTED: u32 = 256 * CUT_FIBER;
pub const NO_WAY: u32 = u32::MAX;

/// A district's place in the chart.
pub type District = usize;

/// How far a district is. Mail that comes by air needs a hop more to take a link, and mail that comes by link to leave by air.
#[derive(Clone, Copy)]
pub struct Distance {
    pub from_gateways: u32,
    /// From any other node on their channel.
    pub from_outlying: u32,
}

pub struct Chart {
    pub code: CountyCode,
    /// Each county's first district. This county's is zero.
    sketches: BTreeMap<CountyCode, (District, Sketch)>,
    county_of: Vec<CountyCode>,
    ties: Vec<Vec<(District, Bond)>>,
    /// What it costs more to cross a border that only one side states, from one district to the other. `None` if no mail may.
    tolls: BTreeMap<(District, District, Bond), Option<u32>>,
    /// By its full name, each node at a border, and the districts on the other side.
    facing: BTreeSet<(NodeId, District)>,
    pub gates: Vec<Gate>,
}

/// A neighbour's district that has guests in this plan.
pub struct Gate {
    pub district: District,
    /// Whether they are radio nodes, and so a hop short of that district's gateways.
    pub is_outlying: bool,
    pub guests: Vec<NodeId>,
}

impl Chart {
    pub fn new(plan: &Plan) -> Option<Self> {
        let (region, code) = (&plan.region, plan.region.code()?);
        let (sketches, county_of, ties, tolls, facing, gates) = Default::default();
        let mut chart = Self { code, sketches, county_of, ties, tolls, facing, gates };
        let others =
            region.counties().iter().filter(|it| it.code != code).map(|it| (it.code, it.sketch.clone()));
        for (county, sketch) in [(code, Sketch::of(region))].into_iter().chain(others) {
            let first = chart.county_of.len();
            chart.county_of.resize(first + sketch.districts(), county);
            chart.sketches.insert(county, (first, sketch));
        }
        chart.join();
        let mut gates = BTreeMap::<_, Vec<_>>::new();
        for guest in region.guests().iter().filter(|guest| plan.peer_key(guest.node).is_some()) {
            let Some(district) = chart.district_of(guest.name) else { continue };
            let is_outlying = region.node(guest.node).kind == NodeKind::Radio;
            gates.entry((district, is_outlying)).or_default().push(guest.node);
        }
        let gate = |((district, is_outlying), guests)| Gate { district, is_outlying, guests };
        chart.gates = gates.into_iter().map(gate).collect();
        Some(chart)
    }

    /// This county's borders are as its own plan says. One of any other's two sketches may be older than that border. A
    /// county's word is enough for mail that enters it there. For mail that leaves it, it counts only where no borders that
    /// both sides state join the two counties, so no county can draw mail from a way that is known.
    fn join(&mut self) {
        let mut stated = BTreeSet::new();
        for (&county, (first, sketch)) in &self.sketches {
            for tie in sketch.ties.iter().filter(|tie| usize::from(tie.district) < sketch.districts()) {
                let to = self.district_of(tie.to.in_county(county));
                stated.extend(to.map(|to| (first + usize::from(tie.district), to, tie.by)));
                self.facing.extend(tie.to.is_abroad().then_some((tie.to, first + usize::from(tie.district))));
            }
        }
        let county_of = &self.county_of;
        let (sure, mut unsure): (Vec<_>, Vec<_>) = stated.iter().copied().partition(|&(from, to, by)| {
            [self.code, county_of[to]].contains(&county_of[from]) || stated.contains(&(to, from, by))
        });
        unsure.retain(|&(_, to, _)| county_of[to] != self.code);
        let mut blocs = BTreeMap::from_iter(self.sketches.keys().map(|&county| (county, county)));
        for &(from, to, _) in &sure {
            let [one, other] = [from, to].map(|district| blocs[&county_of[district]]);
            if one != other {
                blocs.values_mut().filter(|bloc| **bloc == other).for_each(|bloc| *bloc = one);
            }
        }
        for &(from, to, by) in &unsure {
            let is_needed = blocs[&county_of[from]] != blocs[&county_of[to]];
            self.tolls.insert((to, from, by), Some(if is_needed { 0 } else { UNCONFIRMED }));
            self.tolls.insert((from, to, by), is_needed.then_some(UNCONFIRMED));
        }
        let mut ties = vec![BTreeSet::new(); county_of.len()];
        for (from, to, by) in sure.into_iter().chain(unsure) {
            ties[from].insert((to, by));
            ties[to].insert((from, by));
        }
        self.ties = ties.into_iter().map(Vec::from_iter).collect();
        self.sketches.values_mut().for_each(|(_, sketch)| sketch.ties = Vec::new());
    }

    pub fn district_of(&self, node: NodeId) -> Option<District> {
        let (first, sketch) = self.sketches.get(&node.county().unwrap_or(self.code))?;
        Some(first + usize::from(sketch.district_of(node.number())))
    }

    /// If a node's own county has turned a bundle back, the districts across that node's borders that it may still pass.
    pub fn facing(&self, node: NodeId, trail: Trail) -> impl Iterator<Item = District> {
        let is_dead_end = move |county| trail.dead_ends.contains(&Some(county));
        let all = node
            .county()
            .is_some_and(is_dead_end)
            .then(|| self.facing.range((node, 0)..(node, District::MAX)));
        all.into_iter().flatten().map(|it| it.1).filter(move |&it| !is_dead_end(self.county_of[it]))
    }

    fn toll(&self, from: District, to: District, by: Bond) -> Option<u32> {
        self.tolls.get(&(from, to, by)).copied().unwrap_or(Some(0))
    }

    pub fn is_unlinked(&self, node: NodeId) -> bool {
        let sketch = self.sketches.get(&node.county().unwrap_or(self.code));
        sketch.is_some_and(|(_, sketch)| sketch.is_unlinked(node.number()))
    }

    pub fn own_districts(&self) -> usize {
        self.sketches[&self.code].1.districts()
    }

    pub fn ties(&self, district: District) -> &[(District, Bond)] {
        &self.ties[district]
    }

    /// From each district to this one, for a bundle with such a trail.
    pub fn distances(&self, target: District, trail: Trail) -> Vec<Distance> {
        let mut distances = vec![Distance { from_gateways: NO_WAY, from_outlying: NO_WAY }; self.ties.len()];
        let alike = (0..self.ties.len()).filter(|&it| self.county_of[it] == self.county_of[target]);
        let ends =
            alike.map(|district| Reverse((if district == target { 0 } else { UNCHARTED }, district, false)));
        let mut open = BinaryHeap::from_iter(ends);
        while let Some(Reverse((distance, district, is_outlying))) = open.pop() {
            let Distance { from_gateways, from_outlying } = &mut distances[district];
            let known = if is_outlying { from_outlying } else { from_gateways };
            if *known != NO_WAY {
                continue;
            }
            *known = distance;
            let mut reach = |district, is_outlying, length| {
                open.push(Reverse((distance.saturating_add(length).min(NO_WAY - 1), district, is_outlying)))
            };
            reach(district, !is_outlying, if is_outlying { 0 } else { self.hop(district) });
            for &(next, by) in self.ties[district].iter().filter(|tie| is_outlying == (tie.1 == Bond::Radio))
            {
                let toll = match self.county_of[next] {
                    county if !trail.dead_ends.contains(&Some(county)) => 0,
                    county if county == self.county_of[target] => BROKEN,
                    _ => continue,
                };
                let Some(doubt) = self.toll(next, district, by) else { continue };
                reach(next, is_outlying, self.length(next, by, trail) + toll + doubt);
            }
        }
        distances
    }

    pub fn is_funnel(&self, district: District) -> bool {
        self.ties[district].iter().any(|tie| tie.1 == Bond::Satellite)
    }

    /// On a district's channel.
    fn hop(&self, district: District) -> u32 {
        RADIO_HOP + if self.is_funnel(district) { FUNNEL } else { 0 }
    }

    fn length(&self, from: District, by: Bond, trail: Trail) -> u32 {
        match by {
            Bond::Fiber if trail.is_overland => CUT_FIBER,
            Bond::Fiber => 1,
            Bond::Link | Bond::Satellite => RADIO_HOP / 16,
            Bond::Radio => self.hop(from),
            Bond::Window => 16 * RADIO_HOP,
        }
    }

    /// The counties on a shortest way from one district to another, in order, without this one and the last.
    pub fn counties_between(&self, from: District, target: District, trail: Trail) -> Vec<CountyCode> {
        let distances = self.distances(target, trail);
        let way = std::iter::successors(Some(from), |&here| {
            let is_nearer = |&&(next, by): &&(District, Bond)| {
                distances[next].from_gateways < distances[here].from_gateways
                    && self.toll(here, next, by).is_some()
            };
            let by_way_of = |&&(next, by): &&(District, Bond)| {
                let Distance { from_gateways, from_outlying } = distances[next];
                (self.length(here, by, trail) + self.toll(here, next, by).unwrap_or(0))
                    .saturating_add(if by == Bond::Radio { from_outlying } else { from_gateways })
            };
            self.ties[here].iter().filter(is_nearer).min_by_key(by_way_of).map(|tie| tie.0)
        });
        let mut counties = Vec::from_iter(way.map(|district| self.county_of[district]));
        counties.retain(|county| ![self.code, self.county_of[target]].contains(county));
        counties.dedup();
        counties
    }

    /// The least that a byte must spend on the air between two nodes, with every link up.
    pub fn least_airtime(&self, from: NodeId, target: NodeId) -> Option<Duration> {
        let sketch = |district: District| &self.sketches[&self.county_of[district]].1;
        let hop = |district| Duration::from_secs(1).checked_div(sketch(district).air_bytes_per_s);
        let (end, mut is_done) = (self.district_of(target)?, vec![false; self.ties.len()]);
        let mut open = BinaryHeap::from([Reverse((Duration::ZERO, self.district_of(from)?))]);
        loop {
            let Reverse((airtime, district)) = open.pop()?;
            if district == end {
                // The hop into its district may also be the hop to it.
                return Some(airtime).max(hop(end).filter(|_| sketch(end).is_unlinked(target.number())));
            }
            if !std::mem::replace(&mut is_done[district], true) {
                open.extend(self.ties[district].iter().filter(|tie| !is_done[tie.0]).map(|&(next, by)| {
                    Reverse((airtime + hop(next).filter(|_| by == Bond::Radio).unwrap_or_default(), next))
                }));
            }
        }
    }
}
