//! A county as others know it: enough to choose a border for one of its nodes, and no more.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Districts, Medium, NodeId, NodeKind, Plan, Region};

/// A county's districts, and what joins each to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    /// The first number of each run of nodes, in order, and their district.
    pub runs: Vec<(u16, u8)>,
    pub ties: Vec<Tie>,
    /// The numbers at which runs of nodes with no link begin and end, by turns.
    pub unlinked: Vec<u16>,
    /// What its fastest channel sends while it is on the air.
    pub air_bytes_per_s: u32,
    /// The first number of each run of nodes on shared channels that lead to the same places, and the first of all those.
    pub twins: Vec<(u16, Option<u16>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tie {
    pub district: u8,
    pub by: Bond,
    /// A node of the other district, as the sketch's county names it.
    pub to: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bond {
    Fiber,
    /// A link that should outlast a fiber cut.
    Link,
    Radio,
    Window,
    Satellite,
}

impl Sketch {
    /// A larger county's districts are taken several to one, which bounds a row and the work on it.
    const MOST_DISTRICTS: usize = 1 << u8::BITS;

    pub fn of(region: &Region) -> Self {
        let districts = Districts::by_channel(region);
        let merged = districts.names.len().div_ceil(Self::MOST_DISTRICTS);
        let district = |node| (districts.containing(node) / merged) as u8;
        let own = region.node_ids().filter(|&node| !region.is_guest(node));
        let mut runs = Vec::from_iter(own.map(|node| (node.number(), district(node))));
        runs.dedup_by_key(|run| run.1);

        let mut firsts = [NodeId(0); Self::MOST_DISTRICTS];
        runs.iter()
            .rev()
            .for_each(|&(first, district)| firsts[usize::from(district)] = NodeId::numbered(first));
        let mut ties = BTreeSet::new();
        let mut tie = |a: NodeId, b: NodeId, by| {
            if region.is_guest(a) || region.node(a).revoked || region.node(b).revoked {
                return;
            }
            let own = (district(a) < district(b)).then_some(firsts[usize::from(district(b))]);
            let to = region.guest(b).map(|guest| guest.name).or(own);
            ties.extend(to.map(|to| Tie { district: district(a), by, to }));
        };
        for link in &region.links {
            let by = match link.medium {
                _ if link.window.is_some() => Bond::Window,
                Medium::Fiber => Bond::Fiber,
                Medium::Satellite => Bond::Satellite,
                _ => Bond::Link,
            };
            tie(link.a, link.b, by);
            tie(link.b, link.a, by);
        }
        let is_gateway = |node| region.node(node).kind == NodeKind::Gateway;
        for channel in &region.channels {
            let county = |node| region.guest(node).map(|guest| guest.name.county());
            let gateways =
                channel.members.iter().copied().filter(|&it| channel.range_km.is_none() && is_gateway(it));
            let hosts = BTreeSet::from_iter(gateways.map(county));
            for (&a, &b) in channel.members.iter().flat_map(|a| channel.members.iter().map(move |b| (a, b))) {
                // Two districts whose radios meet on a third's channel are no nearer than by way of that third, unless it is
                // of another county than either, which mail may have to avoid.
                let is_a_districts = hosts.contains(&county(a)) || hosts.contains(&county(b));
                if (!is_a_districts || is_gateway(a) || is_gateway(b)) && region.in_range(channel, a, b) {
                    tie(a, b, Bond::Radio);
                }
            }
        }
        let rates = region.channels.iter().map(|channel| {
            (channel.frame_bytes as f64 / channel.airtime(channel.frame_bytes).as_secs_f64()).ceil() as u32
        });
        let air_bytes_per_s = rates.max().unwrap_or(0);
        Self {
            runs,
            ties: ties.into_iter().collect(),
            unlinked: unlinked(region),
            air_bytes_per_s,
            twins: twins(region),
        }
    }

    /// `None` for a node that leads nowhere else.
    pub fn first_twin(&self, number: u16) -> Option<u16> {
        self.twins[..self.twins.partition_point(|run| run.0 <= number)].last()?.1
    }

    pub fn is_unlinked(&self, number: u16) -> bool {
        self.unlinked.partition_point(|&edge| edge <= number) % 2 == 1
    }

    /// There is always one.
    pub fn districts(&self) -> usize {
        self.runs.iter().map(|&(_, district)| usize::from(district)).max().unwrap_or(0) + 1
    }

    /// A node that is newer than the sketch is taken to be beside the last one.
    pub fn district_of(&self, number: u16) -> u8 {
        self.runs[..self.runs.partition_point(|run| run.0 <= number)].last().map_or(0, |run| run.1)
    }
}

/// The last run ends, as a node that is newer than the sketch may have a link.
fn unlinked(region: &Region) -> Vec<u16> {
    let linked = BTreeSet::from_iter(region.links.iter().flat_map(|link| [link.a, link.b]));
    let mut edges = Vec::new();
    for node in region.node_ids().filter(|node| !linked.contains(node) && !region.is_guest(*node)) {
        if edges.pop_if(|end| *end == node.number()).is_none() {
            edges.push(node.number());
        }
        edges.push(node.number().saturating_add(1));
    }
    edges
}

/// Twins are on one island, or on the same channels. The last run has none, for the nodes that are newer than the sketch.
fn twins(region: &Region) -> Vec<(u16, Option<u16>)> {
    let (plan, mut channels) = (Plan::unkeyed(region.clone()), vec![Vec::new(); region.nodes.len()]);
    for (place, channel) in region.channels.iter().enumerate() {
        let is_shared = region.is_shared(channel);
        channel.members.iter().for_each(|node| channels[node.index()].push((place, is_shared)));
    }
    let mut firsts = BTreeMap::new();
    let mut first_twin = |node: NodeId| {
        let (island, channels) = (plan.island_of(node), &channels[node.index()][..]);
        (!region.is_guest(node) && channels.iter().any(|&(_, is_shared)| is_shared)).then_some(())?;
        let leads_to = match plan.islands()[island.index()].len() {
            1 => (channels.len() > 1).then_some((None, channels))?,
            _ => (Some(island), &[][..]),
        };
        Some(*firsts.entry(leads_to).or_insert(node.number()))
    };
    let mut runs = Vec::from_iter(region.node_ids().map(|node| (node.number(), first_twin(node))));
    runs.extend(u16::try_from(region.nodes.len()).map(|end| (end, None)));
    runs.dedup_by_key(|run| run.1);
    runs.shrink_to_fit();
    runs
}
