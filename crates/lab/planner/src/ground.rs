//! What the planner is given: the sites, who lives there, and which of them could reach each other.

use harbor_region::{Antenna, NodeId, NodeKind, Permit, Premises, Region, Survey};
use harbor_setup::Spectrum;
use petgraph::unionfind::UnionFind;

use crate::Options;

/// A signal spoils frames beyond the range at which it can be read. This is 6 dB more.
pub const INTERFERENCE_REACH: f64 = 1.5;
/// The radio horizon is this many kilometres times the root of the height in metres.
const HORIZON_KM: f64 = 4.12;
/// The longest new hop between modems that state no tuning, unless the options say.
const UNTUNED_HOP_KM: f64 = 20.0;

pub struct Ground {
    pub survey: Survey,
    /// For each node.
    pub residents: Vec<u32>,
    /// `None` where no channel is tuned, so that nothing is known of bands or ranges.
    pub spectrum: Option<Spectrum>,
    pub options: Options,
}

/// The nearest two sites of two groups that can't reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bridge {
    pub ends: [NodeId; 2],
    /// Whether a link or a radio hop could span it.
    pub is_in_reach: bool,
}

impl Ground {
    pub fn region(&self) -> &Region {
        &self.survey.region
    }

    pub fn km(&self, [a, b]: [NodeId; 2]) -> f64 {
        self.region().distance_km(a, b)
    }

    pub fn residents_at(&self, nodes: &[NodeId]) -> u64 {
        nodes.iter().map(|node| u64::from(self.residents[node.index()])).sum()
    }

    pub fn population(&self) -> u64 {
        self.residents.iter().copied().map(u64::from).sum()
    }

    pub fn live_sites(&self) -> impl Iterator<Item = NodeId> {
        self.region().node_ids().filter(|&site| !self.region().node(site).revoked)
    }

    /// A relay that has fiber is there only for that, so nobody misses it in a cut.
    pub fn is_needed(&self, site: NodeId) -> bool {
        let (region, node) = (self.region(), self.region().node(site));
        let is_linked = || region.links.iter().any(|link| link.a == site || link.b == site);
        !node.revoked && (node.kind != NodeKind::Relay || !is_linked())
    }

    /// A radio node has neither the power nor the storage for it. Two sites that state their heights
    /// must also see each other over the curve of the Earth.
    pub fn can_have_wifi(&self, ends: [NodeId; 2]) -> bool {
        let horizon_km =
            |end: NodeId| self.survey.premises[end.index()].height_m.map(|height| HORIZON_KM * height.sqrt());
        let sight_km = horizon_km(ends[0]).zip(horizon_km(ends[1])).map_or(f64::INFINITY, |(a, b)| a + b);
        self.options.wifi_km > 0.0
            && self.km(ends) <= self.options.wifi_km.min(sight_km)
            && ends.iter().all(|&end| self.region().node(end).kind != NodeKind::Radio)
    }

    /// The hop's length, as a multiple of the default tuning's range between these two sites.
    pub fn stretch(&self, ends: [NodeId; 2]) -> f64 {
        let Some(spectrum) = &self.spectrum else { return self.km(ends) / UNTUNED_HOP_KM };
        self.km(ends) / (self.advantage(ends) * spectrum.range_km).max(f64::MIN_POSITIVE)
    }

    /// How many times farther these two sites hear each other than two ordinary ones do.
    pub fn advantage(&self, ends: [NodeId; 2]) -> f64 {
        let Some(spectrum) = &self.spectrum else { return 1.0 };
        Premises::advantage(ends.map(|end| &self.survey.premises[end.index()]), spectrum.range_km)
    }

    /// The strongest at these sites. One that states none gets the usual.
    pub fn antenna_of(&self, sites: &[NodeId]) -> Antenna {
        Antenna::strongest(
            sites.iter().map(|site| self.survey.premises[site.index()].antenna.or(Some(Antenna::USUAL))),
        )
    }

    /// The highest that all of these sites have.
    pub fn permit_of(&self, sites: &[NodeId]) -> Permit {
        sites.iter().map(|site| self.survey.premises[site.index()].permit).min().unwrap_or_default()
    }

    pub fn can_have_radio(&self, ends: [NodeId; 2]) -> bool {
        let is_allowed = self.options.radio_km.is_none_or(|most| most > 0.0 && self.km(ends) <= most);
        is_allowed
            && match &self.spectrum {
                Some(spectrum) => {
                    self.stretch(ends)
                        <= spectrum.farthest_reach(self.antenna_of(&ends), self.permit_of(&ends))
                }
                None => {
                    let is_near = self.options.radio_km.is_some() || self.stretch(ends) <= 1.0;
                    is_near && !self.region().channels.is_empty()
                }
            }
    }

    /// Between two ordinary sites, at the slowest tuning.
    pub fn longest_radio_km(&self) -> f64 {
        let tuned_km = self
            .spectrum
            .as_ref()
            .map(|spectrum| spectrum.range_km * spectrum.farthest_reach(Antenna::USUAL, Permit::AccessPoint));
        tuned_km.into_iter().chain(self.options.radio_km).reduce(f64::min).unwrap_or(UNTUNED_HOP_KM)
    }

    /// The shortest hops that would join these groups, in which `group_of` has a number for each
    /// node. As many as can be are within reach.
    pub fn bridges(&self, group_of: &[usize]) -> Vec<Bridge> {
        /// Longer than any region is wide.
        const OUT_OF_REACH_KM: f64 = 1e6;
        let groups = |ends: [NodeId; 2]| ends.map(|end| group_of[end.index()]);
        let is_in_reach = |ends| self.can_have_wifi(ends) || self.can_have_radio(ends);
        let mut tree = spanning_forest(self.live_sites(), |ends| match groups(ends) {
            [a, b] if a == b => Some(-1.0),
            _ => Some(self.km(ends) + if is_in_reach(ends) { 0.0 } else { OUT_OF_REACH_KM }),
        });
        tree.retain(|&ends| groups(ends)[0] != groups(ends)[1]);
        let needed = Vec::from_iter(self.live_sites().filter(|&site| self.is_needed(site)));
        let is_dead_end = |tree: &[[NodeId; 2]], group: usize| {
            !needed.iter().any(|site| group_of[site.index()] == group)
                && tree.iter().filter(|&&ends| groups(ends).contains(&group)).count() == 1
        };
        while let Some(index) =
            tree.iter().position(|&ends| groups(ends).into_iter().any(|group| is_dead_end(&tree, group)))
        {
            tree.remove(index);
        }
        tree.into_iter().map(|ends| Bridge { ends, is_in_reach: is_in_reach(ends) }).collect()
    }

    /// The shortest reach of Wi-Fi that could join all the sites that each have 1% of the residents.
    pub fn wifi_km_for_towns(&self) -> Option<f64> {
        let is_town = |&site: &NodeId| 100 * self.residents_at(&[site]) >= self.population();
        let fit = self.live_sites().filter(|&site| self.region().node(site).kind != NodeKind::Radio);
        let mut links = spanning_forest(fit, |ends| Some(self.km(ends)));
        links.sort_by(|&a, &b| self.km(a).total_cmp(&self.km(b)));
        let (towns, mut sets) =
            (Vec::from_iter(self.live_sites().filter(is_town)), UnionFind::new(self.residents.len()));
        let last = links.into_iter().find(|[a, b]| {
            sets.union(a.index(), b.index());
            towns.windows(2).all(|pair| sets.equiv(pair[0].index(), pair[1].index()))
        });
        last.map(|ends| self.km(ends))
    }
}

/// Prim's search over all pairs of sites, which needs no list of them. A pair with no weight can't be joined.
pub fn spanning_forest(
    sites: impl Iterator<Item = NodeId>,
    weight: impl Fn([NodeId; 2]) -> Option<f64>,
) -> Vec<[NodeId; 2]> {
    let (mut open, mut forest) = (Vec::from_iter(sites.map(|site| (site, f64::INFINITY, None))), Vec::new());
    while let Some(next) = (0..open.len()).min_by(|&a, &b| open[a].1.total_cmp(&open[b].1)) {
        let (site, _, from) = open.remove(next);
        forest.extend(from.map(|from| [site, from]));
        for (other, least, from) in &mut open {
            if let Some(lower) = weight([site, *other]).filter(|weight| weight < least) {
                (*least, *from) = (lower, Some(site));
            }
        }
    }
    forest
}
