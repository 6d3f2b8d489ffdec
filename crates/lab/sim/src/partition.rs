//! How a region is cut into shards, and how far each can play without word from the others.
//!
//! It follows from the region alone, so the number of threads can't change a history.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_region::{LinkId, Medium, NodeId, Region};
use harbor_scenario::Action;
use petgraph::unionfind::UnionFind;

/// A smaller region has too little going on at once to pay for the threads' meetings.
const FEWEST_SHARED_NODES: usize = 400;
const LEAST_SHARD_NODES: usize = 16;
const MOST_SHARDS: usize = 320;
/// What acts sooner stays within a shard. Fiber may be quicker, as it is cut for most of a storm.
const LEAST_DELAY: Duration = Duration::from_millis(10);
const LEAST_FIBER_DELAY: Duration = Duration::from_millis(1);
/// Far less than a run lingers after its last note, so that no window passes its end.
const LONGEST_WINDOW: Duration = Duration::from_secs(1);

pub(crate) struct Partition {
    pub shards: usize,
    /// By node.
    places: Vec<usize>,
    /// By link: the shards of its ends.
    pub links: Vec<Vec<usize>>,
    /// By channel: the shards of its members.
    pub channels: Vec<Vec<usize>>,
    /// The least slack of a channel that shards share.
    slack: Duration,
    /// The links between shards that are not cut, by their delays.
    live: BTreeSet<(Duration, LinkId)>,
}

impl Partition {
    /// `slacks` has each channel's [`harbor_physics::Profile::slack`].
    pub fn new(region: &Region, slacks: &[Option<Duration>]) -> Self {
        let places = places(region, slacks);
        let shards_of =
            |nodes: &[NodeId]| Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|it| places[it.index()])));
        let channels = Vec::from_iter(region.channels.iter().map(|channel| shards_of(&channel.members)));
        let shared = channels.iter().zip(slacks).filter(|(shards, _)| shards.len() > 1);
        let mut partition = Self {
            shards: places.iter().max().map_or(1, |last| last + 1),
            slack: shared.filter_map(|(_, slack)| *slack).fold(LONGEST_WINDOW, Duration::min),
            links: region.links.iter().map(|link| shards_of(&[link.a, link.b])).collect(),
            channels,
            places,
            live: BTreeSet::new(),
        };
        partition.set_live(region, (0..=u16::MAX).map(LinkId).take(region.links.len()), true);
        partition
    }

    pub fn shard_of(&self, node: NodeId) -> usize {
        self.places[node.index()]
    }

    /// Nothing that one shard does is felt in another sooner than this.
    pub fn window(&self) -> Duration {
        self.live.first().map_or(self.slack, |&(delay, _)| delay.min(self.slack))
    }

    pub fn observe(&mut self, region: &Region, action: &Action) {
        match action {
            Action::Cut { paths, from: None } => self.set_live(region, paths.links.iter().copied(), false),
            Action::Restore(paths) => self.set_live(region, paths.links.iter().copied(), true),
            _ => {}
        }
    }

    fn set_live(&mut self, region: &Region, links: impl Iterator<Item = LinkId>, is_live: bool) {
        for id in links.filter(|id| self.links[id.index()].len() > 1) {
            let entry = (region.links[id.index()].delay, id);
            let _ = if is_live { self.live.insert(entry) } else { self.live.remove(&entry) };
        }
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
    for link in &region.links {
        if link.delay < if link.medium == Medium::Fiber { LEAST_FIBER_DELAY } else { LEAST_DELAY } {
            groups.union(link.a.index(), link.b.index());
        }
    }
    for (channel, _) in region.channels.iter().zip(slacks).filter(|(_, slack)| slack.is_none()) {
        channel.members.windows(2).for_each(|pair| _ = groups.union(pair[0].index(), pair[1].index()));
    }
    groups.into_labeling()
}
