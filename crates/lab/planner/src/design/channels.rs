//! Puts each join on a channel: one that it shares with others, or a new one on a free frequency.

use std::collections::{BTreeSet, BinaryHeap};

use harbor_region::{Antenna, NodeId};
use harbor_setup::{Setting, most_modems};

use super::load::{Bounds, Net};
use super::sites::{Hop, Sites};
use super::tree::{Join, Tree};
use crate::ground::INTERFERENCE_REACH;

/// The most hops that one join is spread over.
const MOST_WAYS: usize = 4;

pub struct Channels<'a> {
    sites: &'a Sites<'a>,
    /// What one unit of [`Net::strain`]'s sum is worth in money.
    worth: f64,
    pub nets: Vec<Net>,
    /// Of each net.
    settings: Vec<Option<Setting>>,
    /// The joins for which there was no lawful channel.
    pub unplaced: usize,
    /// By node.
    nets_at: Vec<Vec<usize>>,
}

/// One hop of a join, and the place of its channel.
type Way = (usize, [NodeId; 2]);

impl<'a> Channels<'a> {
    pub fn of(sites: &'a Sites, tree: &Tree, worth: f64) -> Self {
        let nets_at = vec![Vec::new(); tree.island_of.len()];
        let mut channels =
            Self { sites, worth, nets: Vec::new(), settings: Vec::new(), unplaced: 0, nets_at };
        let mut placed = Vec::new();
        for join in in_order(tree) {
            match channels.best_way(join, join.texts, &[]) {
                Some((way, net)) => {
                    channels.put(way.0, net);
                    placed.push((join, way));
                }
                None => match channels.all_on_one(tree) {
                    Some(net) => return Self { nets: vec![net], ..channels },
                    None => channels.unplaced += 1,
                },
            }
        }
        placed.into_iter().for_each(|(join, way)| channels.spread(join, way));
        channels
    }

    pub fn setting(&self, net: &Net) -> Option<Setting> {
        net.setting(self.sites.spectrum)
    }

    pub fn strain(&self, net: &Net) -> (f64, f64) {
        let strain = |setting| net.strain(&setting, self.sites.spectrum.like());
        self.setting(net).map_or((f64::INFINITY, f64::INFINITY), strain)
    }

    /// Its modems, and what its waits are worth.
    pub fn cost(&self, net: &Net) -> f64 {
        self.sites.ground.options.prices.modem * net.members.len() as f64 + self.worth * self.strain(net).1
    }

    fn put(&mut self, index: usize, net: Net) {
        for &(site, _) in &net.members {
            let own = &mut self.nets_at[site.index()];
            own.extend((!own.contains(&index)).then_some(index));
        }
        self.nets.resize_with(self.nets.len().max(index + 1), Net::default);
        self.settings.resize(self.nets.len(), None);
        (self.settings[index], self.nets[index]) = (self.setting(&net), net);
    }

    fn has_room(&self, site: NodeId) -> bool {
        self.nets_at[site.index()].len() < most_modems(self.sites.spectrum.modem())
    }

    /// The cheapest way for these texts other than those `taken`, and its channel as it would be.
    fn best_way(&self, join: &Join, texts: f64, taken: &[Way]) -> Option<(Way, Net)> {
        let mut options = Vec::new();
        let mut consider = |index: usize, old: &Net, hop: &Hop| {
            if !taken.contains(&(index, hop.ends))
                && hop.ends.iter().all(|&end| old.has(end) || self.has_room(end))
            {
                let net = self.with_hop(old.clone(), hop, texts);
                let more = self.cost(&net) - if old.members.is_empty() { 0.0 } else { self.cost(old) };
                options.extend(more.is_finite().then_some((more, (index, hop.ends), net)));
            }
        };
        for hop in &join.hops {
            let at_ends = hop.ends.iter().flat_map(|end| &self.nets_at[end.index()]);
            at_ends.for_each(|&index| consider(index, &self.nets[index], hop));
        }
        // Two new modems may go on a new frequency, or on one that is in use for want of others.
        let open = || join.hops.iter().filter(|hop| hop.ends.iter().all(|&end| self.has_room(end)));
        let is_bare = |hop: &&Hop| hop.ends.iter().all(|end| self.nets_at[end.index()].is_empty());
        for hop in open().next().into_iter().chain(open().find(is_bare)) {
            let mut last_duty = None;
            for (frequency, one) in self.sites.spectrum.frequencies.iter().enumerate() {
                let (net, duty) = (Net { frequency, ..Net::default() }, Some(one.settings[0].duty));
                if duty == last_duty {
                    continue;
                } else if self.is_clear(self.nets.len(), &self.with_hop(net.clone(), hop, texts)) {
                    consider(self.nets.len(), &net, hop);
                    last_duty = duty;
                }
            }
            if last_duty != Some(1.0) {
                self.nets_near(hop).for_each(|(index, net)| consider(index, net, hop));
            }
        }
        options.sort_by(|a, b| a.0.total_cmp(&b.0));
        options.into_iter().find(|(_, way, net)| self.is_clear(way.0, net)).map(|(_, way, net)| (way, net))
    }

    fn with_hop(&self, mut net: Net, hop: &Hop, texts: f64) -> Net {
        net.carry(hop.ends, texts);
        net.bounds = net.bounds.with(self.sites.ground.region(), hop.ends);
        let kept = self.sites.spectrum.frequencies[net.frequency].kept_range(hop.antenna);
        net.stretch = net.stretch.max(hop.stretch * kept);
        net.antenna = Some(Antenna::strongest(net.antenna.into_iter().chain([hop.antenna]).map(Some)));
        net.permit = net.permit.into_iter().chain([self.sites.ground.permit_of(&hop.ends)]).min();
        net.longest_hop_km = net.longest_hop_km.max(self.sites.ground.km(hop.ends));
        net
    }

    fn nets_near(&self, hop: &Hop) -> impl Iterator<Item = (usize, &Net)> {
        let ground = self.sites.ground;
        let bounds = Bounds::default().with(ground.region(), hop.ends);
        self.nets.iter().enumerate().filter(move |(_, net)| {
            let reach = INTERFERENCE_REACH * net.stretch.max(hop.stretch).max(1.0);
            let is_near = |site| hop.ends.iter().any(|&end| ground.stretch([site, end]) <= reach);
            !net.bounds.is_beyond(&bounds, reach * self.sites.longest_range_km)
                && net.members.iter().any(|member| is_near(member.0))
        })
    }

    /// Whether it jams no other channel, and gives no site a second modem under one limit on duty.
    fn is_clear(&self, index: usize, net: &Net) -> bool {
        let (ground, frequencies) = (self.sites.ground, &self.sites.spectrum.frequencies);
        let Some(own) = self.setting(net) else { return false };
        let shares_duty = |&other: &usize| {
            let sub_band = frequencies[net.frequency].sub_band;
            other != index
                && sub_band.is_some()
                && sub_band == frequencies[self.nets[other].frequency].sub_band
        };
        let jams = |other: &Net, setting: &Option<Setting>| {
            setting.as_ref().is_some_and(|theirs| {
                let reach = INTERFERENCE_REACH * own.reach.max(theirs.reach);
                let range_km = INTERFERENCE_REACH * net.longest_hop_km.max(other.longest_hop_km);
                let mut pairs = net.members.iter().flat_map(|a| other.members.iter().map(|b| [a.0, b.0]));
                !net.bounds.is_beyond(&other.bounds, range_km.max(reach * self.sites.longest_range_km))
                    && theirs.overlaps(&own.tuning)
                    && pairs.any(|ends| ground.km(ends) <= range_km || ground.stretch(ends) <= reach)
            })
        };
        !net.members.iter().flat_map(|member| &self.nets_at[member.0.index()]).any(shares_duty)
            && !self
                .nets
                .iter()
                .enumerate()
                .any(|(other, net)| other != index && jams(net, &self.settings[other]))
    }

    /// Shares a join's texts among more hops, for as long as each pays for its modems.
    fn spread(&mut self, join: &Join, first: Way) {
        let mut ways = vec![first];
        while ways.len() < MOST_WAYS {
            let waits: f64 = ways.iter().map(|way| self.worth * self.strain(&self.nets[way.0]).1).sum();
            if waits <= self.sites.ground.options.prices.modem {
                return;
            }
            let relieved = BTreeSet::from_iter(ways.iter().map(|way| way.0));
            let cost = |this: &Self| relieved.iter().map(|&index| this.cost(&this.nets[index])).sum::<f64>();
            let (count, before) = (ways.len() as f64, cost(self));
            let (share, relief) = (join.texts / (count + 1.0), join.texts / count / (count + 1.0));
            ways.iter().for_each(|way| self.nets[way.0].carry(way.1, -relief));
            let total = |(way, net): &(Way, Net)| {
                cost(self) + self.cost(net) - self.nets.get(way.0).map_or(0.0, |old| self.cost(old))
            };
            let Some((way, net)) = self.best_way(join, share, &ways).filter(|best| total(best) < before)
            else {
                return ways.iter().for_each(|way| self.nets[way.0].carry(way.1, relief));
            };
            self.put(way.0, net);
            ways.push(way);
        }
    }

    pub fn total_cost(&self) -> f64 {
        self.nets.iter().map(|net| self.cost(net)).sum()
    }

    /// The last resort: one channel, on the best frequency that spans all the joins. Only mixed antennas can rule it out.
    fn all_on_one(&self, tree: &Tree) -> Option<Net> {
        let with_all =
            |net| tree.joins.iter().fold(net, |net, join| self.with_hop(net, &join.hops[0], join.texts));
        let nets =
            (0..self.sites.spectrum.frequencies.len()).map(|frequency| Net { frequency, ..Net::default() });
        nets.map(with_all).find(|net| self.setting(net).is_some())
    }
}

/// Those that only the best frequency spans come first. Then the busiest get the best frequencies,
/// but an island's own join goes before those to it, which could take all of its modems.
fn in_order(tree: &Tree) -> Vec<&Join> {
    let mut below = vec![Vec::new(); tree.island_of.len()];
    let mut is_root = vec![true; below.len()];
    for (index, join) in tree.joins.iter().enumerate() {
        below[join.islands[1]].push((join.texts.to_bits(), index));
        is_root[join.islands[0]] = false;
    }
    let roots = below.iter().zip(is_root).filter(|(_, is_root)| *is_root);
    let mut open: BinaryHeap<_> = roots.flat_map(|(joins, _)| joins.iter().copied()).collect();
    let mut order = Vec::from_iter(std::iter::from_fn(|| {
        let join = &tree.joins[open.pop()?.1];
        open.extend(&below[join.islands[0]]);
        Some(join)
    }));
    order.sort_by_key(|join| !join.hops[0].needs_best);
    order
}
