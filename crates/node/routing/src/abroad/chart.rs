//! The districts of every county, joined as their sketches say. It follows from the plan alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use harbor_bundle::Trail;
use harbor_region::{Bond, CountyCode, NodeId, NodeKind, Plan, Sketch};

/// Distances are in these parts of a hop by radio.
pub const RADIO_HOP: u32 = 256;
/// Fiber that is probably cut, which is tried when nothing else is left.
const CUT_FIBER: u32 = 256 * RADIO_HOP;
/// For each step inside a target's county once that has proved to be in pieces, so that mail enters it close by.
const BROKEN: u32 = 16 * RADIO_HOP;
/// A county may have ways that its sketch lacks, and at worst has an heir. So any part of it is better than none.
const UNCHARTED: u32 = 256 * CUT_FIBER;
pub const NO_WAY: u32 = u32::MAX;

/// A district's place in the chart.
pub type District = usize;

pub struct Chart {
    pub code: CountyCode,
    /// Each county's first district. This county's is zero.
    sketches: BTreeMap<CountyCode, (District, Sketch)>,
    county_of: Vec<CountyCode>,
    ties: Vec<Vec<(District, Bond)>>,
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
        let (sketches, county_of, ties, gates) = Default::default();
        let mut chart = Self { code, sketches, county_of, ties, gates };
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

    /// This county's borders are as its own plan says. Any other counts only if both sides state it, so no county can
    /// draw mail by claiming one.
    fn join(&mut self) {
        let mut stated = BTreeSet::new();
        for (&county, (first, sketch)) in &self.sketches {
            for tie in sketch.ties.iter().filter(|tie| usize::from(tie.district) < sketch.districts()) {
                let to = self.district_of(tie.to.in_county(county));
                stated.extend(to.map(|to| (first + usize::from(tie.district), to, tie.by)));
            }
        }
        let mut ties = vec![BTreeSet::new(); self.county_of.len()];
        for &(from, to, by) in &stated {
            if [self.code, self.county_of[to]].contains(&self.county_of[from])
                || stated.contains(&(to, from, by))
            {
                ties[from].insert((to, by));
                ties[to].insert((from, by));
            }
        }
        self.ties = ties.into_iter().map(Vec::from_iter).collect();
        self.sketches.values_mut().for_each(|(_, sketch)| sketch.ties = Vec::new());
    }

    pub fn district_of(&self, node: NodeId) -> Option<District> {
        let (first, sketch) = self.sketches.get(&node.county().unwrap_or(self.code))?;
        Some(first + usize::from(sketch.district_of(node.number())))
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
    pub fn distances(&self, target: District, trail: Trail) -> Vec<u32> {
        let (mut distances, mut open) =
            (vec![NO_WAY; self.ties.len()], BinaryHeap::from([Reverse((0, target))]));
        let alike = (0..self.ties.len()).filter(|&it| self.county_of[it] == self.county_of[target]);
        open.extend(alike.map(|district| Reverse((UNCHARTED, district))));
        while let Some(Reverse((distance, district))) = open.pop() {
            if distances[district] != NO_WAY {
                continue;
            }
            distances[district] = distance;
            for &(next, by) in self.ties[district].iter().filter(|tie| distances[tie.0] == NO_WAY) {
                let toll = match self.county_of[next] {
                    county if !trail.dead_ends.contains(&Some(county)) => 0,
                    county if county == self.county_of[target] => BROKEN,
                    _ => continue,
                };
                open.push(Reverse((distance.saturating_add(length(by, trail) + toll).min(NO_WAY - 1), next)));
            }
        }
        distances
    }

    /// The counties on a shortest way from one district to another, in order, without this one and the last.
    pub fn counties_between(&self, from: District, target: District, trail: Trail) -> Vec<CountyCode> {
        let distances = self.distances(target, trail);
        let way = std::iter::successors(Some(from), |&here| {
            let nearer = self.ties[here].iter().filter(|&&(next, _)| distances[next] < distances[here]);
            nearer
                .min_by_key(|&&(next, by)| distances[next].saturating_add(length(by, trail)))
                .map(|tie| tie.0)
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

fn length(by: Bond, trail: Trail) -> u32 {
    match by {
        Bond::Fiber if trail.is_overland => CUT_FIBER,
        Bond::Fiber => 1,
        Bond::Link => RADIO_HOP / 16,
        Bond::Radio => RADIO_HOP,
        Bond::Window => 16 * RADIO_HOP,
    }
}
