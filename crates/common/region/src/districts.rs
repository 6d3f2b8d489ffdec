//! The places by which a region is summed up. A region file names none, so they follow from the map.

use std::collections::BTreeMap;

use crate::{NodeId, NodeKind, Plan, Region};

/// A district is the gateways of one island, and every other node that is nearest to one of them.
pub struct Districts {
    /// Each is named after its first gateway.
    pub names: Vec<String>,
    of: Vec<usize>,
}

impl Districts {
    pub fn of(region: &Region) -> Self {
        Self::preferring(region, |_, _| true)
    }

    /// As routes need them: a node goes with a gateway on one of its own channels, though another may be nearer.
    pub fn by_channel(region: &Region) -> Self {
        let mut channels = vec![Vec::new(); region.nodes.len()];
        for (place, channel) in region.channels.iter().enumerate() {
            channel.members.iter().for_each(|node| channels[node.index()].push(place));
        }
        Self::preferring(region, |a, b| channels[a.index()].iter().any(|it| channels[b.index()].contains(it)))
    }

    fn preferring(region: &Region, suits: impl Fn(NodeId, NodeId) -> bool) -> Self {
        let plan = Plan::unkeyed(region.clone());
        let own = region.node_ids().filter(|&id| !region.is_guest(id));
        let gateways = Vec::from_iter(own.filter(|&id| region.node(id).kind == NodeKind::Gateway));
        let (mut numbers, mut names) = (BTreeMap::new(), Vec::new());
        let mut number = |anchor: NodeId| {
            *numbers.entry(plan.island_of(anchor)).or_insert_with(|| {
                names.push(region.node(anchor).name.clone());
                names.len() - 1
            })
        };
        gateways.iter().for_each(|&gateway| _ = number(gateway));
        let anchor = |id: NodeId| {
            let rank =
                |&other: &NodeId| (other != id, !suits(id, other), region.distance_km(id, other).to_bits());
            gateways.iter().copied().min_by_key(rank).unwrap_or(id)
        };
        let of = region.node_ids().map(anchor).map(number).collect();
        Self { names, of }
    }

    /// An index into `names`.
    pub fn containing(&self, node: NodeId) -> usize {
        self.of[node.index()]
    }
}
