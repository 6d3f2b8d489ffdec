//! The region without its fiber: islands, and the hops between them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use harbor_region::{Channel, ChannelId, Medium, NodeId, Plan, Region};
use rustc_hash::FxHashMap;

use super::Demand;

/// A text's bytes on the air at each hop, with its share of headers, answers and resent frames.
pub const BYTES_A_TEXT: f64 = 60.0;

pub struct Graph {
    /// By node.
    pub island_of: Vec<usize>,
    pub hops: Vec<Hop>,
    /// The islands that hear a hop. All the modems of a channel with no range share one.
    pub audiences: Vec<Vec<usize>>,
    /// By island.
    hops_from: Vec<Vec<usize>>,
}

/// One modem, or one direction of a link that has windows.
pub struct Hop {
    pub island: usize,
    pub audience: usize,
    /// What one text takes: its airtime, or the mean wait for a window.
    pub text_s: f64,
    pub modem: Option<Modem>,
}

pub struct Modem {
    pub node: NodeId,
    pub channel: ChannelId,
    pub duty: f64,
    pub allowance_s: f64,
    /// The audiences of the modems that must keep quiet while it sends.
    pub silences: Vec<usize>,
}

/// The cheapest routes from one island.
pub struct Tree {
    /// By island, and infinite where there is no route.
    pub cost: Vec<f64>,
    /// Each island that is reached and the last hop to it, nearest first. The origin is left out.
    pub reached: Vec<(usize, usize)>,
}

impl Graph {
    pub fn of(region: &Region) -> Self {
        let plan = Plan::unkeyed(region.clone());
        let mut graph = Self {
            island_of: region.node_ids().map(|node| plan.island_of(node).index()).collect(),
            hops: Vec::new(),
            audiences: Vec::new(),
            hops_from: vec![Vec::new(); plan.islands().len()],
        };
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            graph.add_channel(region, id, channel);
        }
        for link in region.links.iter().filter(|link| link.medium != Medium::Fiber) {
            let is_live = plan.key(link.a).is_some() && plan.key(link.b).is_some();
            let Some(window) = link.window.filter(|_| is_live) else { continue };
            let closed_s = (window.every - window.open).as_secs_f64();
            let text_s = closed_s * closed_s / window.every.as_secs_f64() / 2.0;
            for [from, to] in [[link.a, link.b], [link.b, link.a]] {
                let audience = graph.add_audience(&[to]);
                graph.add_hop(Hop { island: graph.island_of[from.index()], audience, text_s, modem: None });
            }
        }
        graph
    }

    pub fn islands(&self) -> usize {
        self.hops_from.len()
    }

    /// By island of origin: each other island, and the texts for it.
    pub fn between_islands(&self, demand: &Demand) -> Vec<Vec<(usize, f64)>> {
        let mut wanted = vec![BTreeMap::new(); self.islands()];
        for &(ends, texts) in demand {
            let [from, to] = ends.map(|node| self.island_of[node.index()]);
            if from != to {
                *wanted[from].entry(to).or_default() += texts;
            }
        }
        wanted.into_iter().map(Vec::from_iter).collect()
    }

    /// What these texts for each island put on each hop of the tree.
    pub fn loads(&self, tree: &Tree, wanted: impl Iterator<Item = (usize, f64)>) -> Vec<(usize, f64)> {
        let (mut beyond, mut loads) = (vec![0.0; self.islands()], Vec::new());
        wanted.for_each(|(to, texts)| beyond[to] = texts);
        for &(island, hop) in tree.reached.iter().rev() {
            if beyond[island] > 0.0 {
                loads.push((hop, beyond[island]));
                beyond[self.hops[hop].island] += beyond[island];
            }
        }
        loads
    }

    fn add_channel(&mut self, region: &Region, id: ChannelId, channel: &Channel) {
        let members: Vec<_> =
            channel.members.iter().copied().filter(|&node| !region.node(node).revoked).collect();
        let near = |a| members.iter().copied().filter(move |&b| region.in_range(channel, a, b));
        let mut known = FxHashMap::default();
        let mut audience = |node| {
            *known.entry(near(node).collect::<Vec<_>>()).or_insert_with_key(|near| self.add_audience(near))
        };
        let audience_of: FxHashMap<_, _> = members.iter().map(|&node| (node, audience(node))).collect();
        let byte_s = channel.airtime(channel.frame_bytes).as_secs_f64() / channel.frame_bytes as f64;
        for &node in members.iter().filter(|_| channel.loss < 1.0) {
            let modem = Modem {
                node,
                channel: id,
                duty: channel.duty,
                allowance_s: channel.duty * channel.duty_window.as_secs_f64(),
                silences: distinct(near(node).map(|other| audience_of[&other])),
            };
            self.add_hop(Hop {
                island: self.island_of[node.index()],
                audience: audience_of[&node],
                text_s: BYTES_A_TEXT * byte_s / (1.0 - channel.loss),
                modem: Some(modem),
            });
        }
    }

    fn add_audience(&mut self, nodes: &[NodeId]) -> usize {
        self.audiences.push(distinct(nodes.iter().map(|node| self.island_of[node.index()])));
        self.audiences.len() - 1
    }

    fn add_hop(&mut self, hop: Hop) {
        self.hops_from[hop.island].push(self.hops.len());
        self.hops.push(hop);
    }

    /// Dijkstra's search. Costs are never negative, so their bits sort as they do.
    pub fn tree(&self, origin: usize, price: impl Fn(usize) -> f64) -> Tree {
        let mut tree = Tree { cost: vec![f64::INFINITY; self.islands()], reached: Vec::new() };
        let mut heard_at = vec![f64::INFINITY; self.audiences.len()];
        let mut open = BinaryHeap::from([(Reverse(0f64.to_bits()), origin, None)]);
        tree.cost[origin] = 0.0;
        while let Some((Reverse(bits), island, last_hop)) = open.pop() {
            if bits != tree.cost[island].to_bits() {
                continue;
            }
            tree.reached.extend(last_hop.map(|hop| (island, hop)));
            for &hop in &self.hops_from[island] {
                let (cost, audience) = (f64::from_bits(bits) + price(hop), self.hops[hop].audience);
                if cost >= heard_at[audience] {
                    continue;
                }
                heard_at[audience] = cost;
                for &next in &self.audiences[audience] {
                    if cost < tree.cost[next] {
                        tree.cost[next] = cost;
                        open.push((Reverse(cost.to_bits()), next, Some(hop)));
                    }
                }
            }
        }
        tree
    }
}

fn distinct(numbers: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut numbers: Vec<_> = numbers.collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}
