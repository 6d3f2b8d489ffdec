//! How a region is cut into shards, and how far each can play without word from the others.
//!
//! It follows from the region alone, so the number of threads can't change a history.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_region::{LinkId, Medium, NodeId, Region};
use harbor_scenario::Action;
use petgraph::unionfind::UnionFind;

use crate::schedule::micros;
use crate::shard::Crossing;

/// A smaller region has too little going on at once to pay for the threads' meetings.
const FEWEST_SHARED_NODES: usize = 400;
const LEAST_SHARD_NODES: usize = 16;
const MOST_SHARDS: usize = 320;
/// What acts sooner stays within a shard.
const LEAST_DELAY: Duration = Duration::from_millis(1);
/// So does a link that is quicker than this and outlasts a storm, unless that would join more than so many nodes.
const USUAL_DELAY: Duration = Duration::from_millis(10);
const MOST_JOINED_NODES: usize = 48;
const CUTS_GATHERED_DIVISOR: usize = 32;
/// Far less than a run lingers after its last note, so that no stretch passes its end.
pub(crate) const LONGEST_STRETCH: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Partition {
    pub shards: usize,
    /// By node.
    places: Vec<usize>,
    /// By link: the shards of its ends.
    pub links: Vec<Vec<usize>>,
    /// By channel: the shards of its members.
    pub channels: Vec<Vec<usize>>,
    /// By channel.
    slacks: Vec<Option<Duration>>,
    /// By link, for those between shards.
    is_cut: Vec<bool>,
    distances_us: Vec<Vec<i32>>,
    /// Links that have been cut since those were measured.
    cuts_since: usize,
}

impl Partition {
    /// `slacks` has each channel's [`harbor_physics::Profile::slack`]. Within a spectrum any frame may be felt at once on another
    /// channel, so there is one shard.
    pub fn new(region: &Region, slacks: &[Option<Duration>], has_spectrum: bool) -> Self {
        let places = if has_spectrum { vec![0; region.nodes.len()] } else { places(region, slacks) };
        let shards_of =
            |nodes: &[NodeId]| Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|it| places[it.index()])));
        let channels = Vec::from_iter(region.channels.iter().map(|channel| shards_of(&channel.members)));
        let mut partition = Self {
            shards: places.iter().max().map_or(1, |last| last + 1),
            slacks: slacks.to_vec(),
            links: region.links.iter().map(|link| shards_of(&[link.a, link.b])).collect(),
            channels,
            places,
            is_cut: vec![false; region.links.len()],
            distances_us: Vec::new(),
            cuts_since: 0,
        };
        partition.measure(region);
        partition
    }

    pub fn shard_of(&self, node: NodeId) -> usize {
        self.places[node.index()]
    }

    pub fn sharers(&self, crossing: &Crossing) -> &[usize] {
        match crossing {
            Crossing::Link(id, _) => &self.links[id.index()],
            Crossing::Channel(id, _) => &self.channels[id.index()],
        }
    }

    pub fn is_cut(&self, crossing: &Crossing) -> bool {
        matches!(crossing, Crossing::Link(id, _) if self.is_cut[id.index()])
    }

    /// By shard: nothing that it does is felt in this one sooner, nor the other way round. Its own is for an answer.
    pub fn distances_us(&self, shard: usize) -> &[i32] {
        &self.distances_us[shard]
    }

    pub fn observe(&mut self, region: &Region, action: &Action) {
        match action {
            Action::Cut { paths, from: None } => self.set_live(region, paths.links.iter().copied(), false),
            Action::Restore(paths) => self.set_live(region, paths.links.iter().copied(), true),
            _ => {}
        }
    }

    fn set_live(&mut self, region: &Region, links: impl Iterator<Item = LinkId>, is_live: bool) {
        let shared = links.filter(|id| self.links[id.index()].len() > 1);
        let changed =
            shared.filter(|id| std::mem::replace(&mut self.is_cut[id.index()], !is_live) == is_live).count();
        self.cuts_since += changed;
        // A distance that is too short only makes shards wait, so a front's cuts are gathered.
        let fibers = region
            .links
            .iter()
            .zip(&self.is_cut)
            .filter(|(link, is_cut)| link.medium == Medium::Fiber && !**is_cut);
        if changed > 0 && (is_live || CUTS_GATHERED_DIVISOR * self.cuts_since >= fibers.count()) {
            self.measure(region);
        }
    }

    fn measure(&mut self, region: &Region) {
        let links = self.links.iter().zip(&region.links).zip(&self.is_cut).filter(|(_, is_cut)| !**is_cut);
        let links = links.map(|((shards, link), _)| (shards, Some(link.delay)));
        let mut rows = vec![vec![micros(LONGEST_STRETCH); self.shards]; self.shards];
        for (shards, delay) in links.chain(self.channels.iter().zip(self.slacks.iter().copied())) {
            for (&a, &b) in
                shards.iter().flat_map(|a| shards.iter().map(move |b| (a, b))).filter(|(a, b)| a != b)
            {
                rows[a][b] = rows[a][b].min(micros(delay.unwrap_or_default()));
            }
        }
        // Floyd and Warshall's way, which also finds each shard's shortest round trip.
        for between in 0..self.shards {
            let onward = rows[between].clone();
            for row in &mut rows {
                let first_us = row[between];
                row.iter_mut()
                    .zip(&onward)
                    .for_each(|(it, rest_us)| *it = (*it).min(first_us.wrapping_add(*rest_us)));
            }
        }
        (self.distances_us, self.cuts_since) = (rows, 0);
    }
}

/// Each node's shard. Nodes that can't be parted make a group, and groups go together by their first channel.
fn places(region: &Region, slacks: &[Option<Duration>]) -> Vec<usize> {
    let count = region.nodes.len();
    let mut places = vec![0; count];
    if count < FEWEST_SHARED_NODES {
        return places;
    }
    let groups = groups(region, slacks);
    let mut own_channels = vec![None; count];
    for (index, channel) in region.channels.iter().enumerate() {
        channel.members.iter().for_each(|node| _ = own_channels[groups[node.index()]].get_or_insert(index));
    }
    // A relay goes with a neighbour.
    let mut channels = own_channels.clone();
    for [a, b] in region.links.iter().flat_map(|link| [[link.a, link.b], [link.b, link.a]]) {
        let channel = &mut channels[groups[a.index()]];
        *channel = channel.or(own_channels[groups[b.index()]]);
    }
    let key = |node: usize| channels[groups[node]].ok_or(groups[node]);
    let mut nodes = Vec::from_iter(0..count);
    nodes.sort_by_key(|&node| key(node));
    let (mut shard, mut size) = (0, 0);
    for together in nodes.chunk_by(|&a, &b| key(a) == key(b)) {
        if size >= LEAST_SHARD_NODES.max(count / MOST_SHARDS) {
            (shard, size) = (shard + 1, 0);
        }
        together.iter().for_each(|&node| places[node] = shard);
        size += together.len();
    }
    places
}

fn groups(region: &Region, slacks: &[Option<Duration>]) -> Vec<usize> {
    let mut groups = UnionFind::new(region.nodes.len());
    for link in region.links.iter().filter(|link| link.delay < LEAST_DELAY) {
        groups.union(link.a.index(), link.b.index());
    }
    for (channel, _) in region.channels.iter().zip(slacks).filter(|(_, slack)| slack.is_none()) {
        channel.members.windows(2).for_each(|pair| _ = groups.union(pair[0].index(), pair[1].index()));
    }
    let mut sizes = vec![0; region.nodes.len()];
    (0..sizes.len()).for_each(|node| sizes[groups.find_mut(node)] += 1);
    for link in region.links.iter().filter(|link| link.medium != Medium::Fiber && link.delay < USUAL_DELAY) {
        let [a, b] = [link.a, link.b].map(|end| groups.find_mut(end.index()));
        let size = sizes[a] + sizes[b];
        if size <= MOST_JOINED_NODES && groups.union(a, b) {
            sizes[groups.find_mut(a)] = size;
        }
    }
    groups.into_labeling()
}
