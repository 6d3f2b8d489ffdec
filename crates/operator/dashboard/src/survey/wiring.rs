//! What the nodes' reports say of the links.
//!
//! A report has a bit for each link, in the order of the plan that its node runs, which may not be the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_region::{Link, LinkId, NodeId, Plan, Region};

use super::{Sighting, State};

/// Each hop rounds a report's age up by less than this.
const AGE_ERROR: Duration = Duration::from_secs(5);
/// By the time that one end's word of a new link is this old, the other end has told of it too.
const CORRECTED_WITHIN: Duration = Duration::from_secs(30);

pub struct Wiring<'a> {
    pub plan: &'a Plan,
    /// For each node.
    links: Vec<Vec<(LinkId, &'a Link, NodeId)>>,
    /// By what a report says of its plan.
    earlier: BTreeMap<u32, &'a Region>,
}

pub fn links_of(region: &Region, node: NodeId) -> impl Iterator<Item = (LinkId, &Link, NodeId)> {
    let links =
        (0..).map(LinkId).zip(&region.links).filter(move |(_, link)| link.a == node || link.b == node);
    links.map(move |(id, link)| (id, link, if link.a == node { link.b } else { link.a }))
}

impl<'a> Wiring<'a> {
    pub fn new(plan: &'a Plan, earlier: &'a [Plan]) -> Self {
        let links = plan.region.node_ids().map(|node| links_of(&plan.region, node).collect()).collect();
        Self { plan, links, earlier: earlier.iter().map(|plan| (plan.serial as u32, &plan.region)).collect() }
    }

    /// Marks the nodes whose reports are recent, and can no longer come by the links that brought them to `asked`.
    pub fn mark_unreachable(&self, asked: NodeId, nodes: &mut [Sighting]) {
        let (mut is_reached, mut open) = (vec![false; nodes.len()], vec![asked]);
        while let Some(node) = open.pop() {
            if !std::mem::replace(&mut is_reached[node.index()], true) {
                // Only the near end's word counts, as a dead node's last report has all its links up.
                let near = &nodes[node.index()];
                let ways = self.words(near).filter(|&(link, peer, is_down)| {
                    is_down != Some(true) || self.is_coming_up(link, near, &nodes[peer.index()])
                });
                open.extend(ways.map(|(_, peer, _)| peer).filter(|&peer| !self.plan.region.is_guest(peer)));
            }
        }
        for it in nodes
            .iter_mut()
            .filter(|it| it.state == State::Up && !it.by_radio && !is_reached[it.node.index()])
        {
            it.state = State::Unreachable;
        }
    }

    /// A node that has just started calls its links down for a few seconds after they have begun to bring reports.
    /// One of those is lost only if its far end said earlier that it was up.
    fn is_coming_up(&self, link: LinkId, near: &Sighting, far: &Sighting) -> bool {
        let is_far_earlier =
            far.age > near.age.map(|age| age.saturating_add(AGE_ERROR).min(CORRECTED_WITHIN));
        let was_up = is_far_earlier && self.words(far).any(|word| (word.0, word.2) == (link, Some(false)));
        near.record.is_some_and(|record| record.uptime.is_zero()) && !was_up
    }

    /// Each link is as the better of its ends' reports has it. One to a revoked node is down for good, and a vehicle's mostly.
    pub fn cut_links(&self, nodes: &[Sighting]) -> BTreeSet<LinkId> {
        let (region, mut best) = (&self.plan.region, BTreeMap::new());
        for sighting in nodes.iter().filter(|it| !region.node(it.node).revoked) {
            for (id, peer, is_down) in self.words(sighting) {
                let is_due = !region.node(peer).revoked && region.is_steady(&region.links[id.index()]);
                let Some(is_down) = is_down.filter(|_| is_due) else { continue };
                let word = (!sighting.is_current(), sighting.age, is_down);
                let best = best.entry(id).or_insert(word);
                *best = word.min(*best);
            }
        }
        best.into_iter().filter(|(_, word)| word.2).map(|(id, _)| id).collect()
    }

    /// Each of a node's links, its other end, and whether the node says that it is down. A planned link is so for most
    /// of the time, which says nothing.
    fn words(&self, sighting: &Sighting) -> impl Iterator<Item = (LinkId, NodeId, Option<bool>)> {
        let (node, record) = (sighting.node, sighting.record);
        let earlier = record.and_then(|record| self.earlier.get(&record.plan));
        let earlier = earlier.map(|region| Vec::from_iter(links_of(region, node)));
        self.links[node.index()].iter().enumerate().map(move |(place, &(id, link, peer))| {
            let place = earlier.as_ref().map_or(Some(place), |links| {
                let same = links.iter().enumerate().filter(|(_, old)| old.2 == peer);
                same.min_by_key(|(_, old)| old.1.name != link.name).map(|(place, _)| place)
            });
            let record = record.filter(|_| link.window.is_none());
            (id, peer, record.and_then(|record| place.map_or(Some(true), |place| record.is_link_down(place))))
        })
    }
}
