//! The way for a bundle that is searching: the shortest over the whole plan, less its obstacles.
//!
//! Every node that is given the same obstacles works out the same distances. A node either takes the
//! bundle nearer, or adds to its obstacles, which never shrink. So it can't circle, and it ends at its
//! target unless the obstacles cut that off, or grow too many.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use harbor_bundle::Obstacle;
use harbor_region::{ChannelId, Link, LinkId, Medium, NodeId};

use super::Routes;
use crate::wire::frame::Member;

/// A cut usually takes all fiber, and finding that out costs a trip to each link. So fiber that is not
/// seen to be up is tried last.
const FIBER_COST: u64 = 1 << 40;
/// Costs are sixteenths of a millisecond, as the atlas's are.
const COST_OF_A_SECOND: u64 = 16_000;

/// A few for each node of the largest region that is planned for.
const MOST_LEGS: usize = 4096;

/// What has been worked out since beliefs last changed.
#[derive(Default)]
pub(super) struct Memo {
    /// From this node, past everything that it believes to be out. A node that is cut off needs no other.
    outward: Option<Chart>,
    legs: BTreeMap<(NodeId, Vec<Obstacle>), Answer>,
}

/// A leg, and the obstacles with those on its way added.
type Answer = (Option<Leg>, Vec<Obstacle>);

/// How a searching bundle leaves this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leg {
    /// By an IP path that is up, to this node.
    Wire(NodeId),
    /// By radio, to this neighbour and no other.
    Air(NodeId),
    /// By this link of its own, when its window next opens.
    Window(LinkId),
}

#[derive(Clone, Copy)]
enum Hop {
    Link(LinkId),
    /// From the first member to the second.
    Air(ChannelId, [Member; 2]),
}

/// Every node's distance to one target, and its next hop there.
struct Chart {
    distances: Vec<u64>,
    next: Vec<Option<(NodeId, Hop)>>,
    open: BinaryHeap<Reverse<(u64, NodeId)>>,
}

impl Routes {
    /// Adds the obstacles that this node knows to lie on the way. `None` if they leave no way.
    pub fn leg(&mut self, target: NodeId, obstacles: &mut Vec<Obstacle>) -> Option<Leg> {
        self.absorb();
        if self.memo.outward.is_none() {
            self.memo.outward = Some(Chart::draw(self, self.me, |obstacle| self.is_out(obstacle)));
        }
        self.memo
            .outward
            .as_ref()?
            .next
            .get(target.index())
            .filter(|next| next.is_some() || target == self.me)?;
        let question = (target, obstacles.clone());
        if let Some((leg, all)) = self.memo.legs.get(&question) {
            obstacles.clone_from(all);
            return *leg;
        }
        let leg = self.find_leg(target, obstacles);
        if self.memo.legs.len() == MOST_LEGS {
            self.memo.legs.clear();
        }
        self.memo.legs.insert(question, (leg, obstacles.clone()));
        leg
    }

    fn find_leg(&self, target: NodeId, obstacles: &mut Vec<Obstacle>) -> Option<Leg> {
        self.plan.key(target)?;
        while obstacles.len() <= Obstacle::MOST {
            let chart = Chart::draw(self, target, |obstacle| obstacles.contains(&obstacle));
            let reached = self.plan.region.node_ids().filter(|&node| self.reaches(node));
            let exit = reached.min_by_key(|&node| (chart.distances[node.index()], node != self.me))?;
            if exit == target {
                return Some(Leg::Wire(exit));
            }
            let (first, known) = (chart.next[exit.index()]?, obstacles.len());
            let way = std::iter::successors(Some(first), |(node, _)| chart.next[node.index()]);
            for obstacle in way.filter_map(|(_, hop)| self.obstacle_on(hop)) {
                if !obstacles.contains(&obstacle) {
                    obstacles.push(obstacle);
                }
            }
            if obstacles.len() == known {
                return Some(match first {
                    _ if exit != self.me => Leg::Wire(exit),
                    (next, Hop::Air(channel, [from, _])) => {
                        Leg::Air(self.twin_with_room(&chart, channel, from, next, obstacles))
                    }
                    (_, Hop::Link(link)) => Leg::Window(link),
                });
            }
        }
        None
    }

    /// Of the neighbours on a channel that are as near the target as `next`, the one that can take most.
    fn twin_with_room(
        &self,
        chart: &Chart,
        channel: ChannelId,
        from: Member,
        next: NodeId,
        obstacles: &[Obstacle],
    ) -> NodeId {
        let modem = self.atlas.modems(self.me).iter().position(|&(on, _)| on == channel).unwrap_or(0);
        let is_twin = |&(to, &node): &(Member, &NodeId)| {
            chart.distances[node.index()] == chart.distances[next.index()]
                && self.plan.key(node).is_some()
                && self.atlas.layout(channel).hears(from, to)
                && !obstacles.contains(&Obstacle::Modem(channel, to))
                && self.obstacle_on(Hop::Air(channel, [from, to])).is_none()
        };
        let twins = (0..).zip(&self.plan.region.channels[channel.index()].members).filter(is_twin);
        let best = twins.min_by_key(|&(to, &node)| (self.neighbours.get(modem, to).room, node != next));
        best.map_or(next, |(_, &node)| node)
    }

    fn obstacle_on(&self, hop: Hop) -> Option<Obstacle> {
        let parts = match hop {
            Hop::Link(id) => [Obstacle::Link(id); 2],
            Hop::Air(channel, members) => members.map(|member| Obstacle::Modem(channel, member)),
        };
        parts.into_iter().find(|&part| self.is_out(part))
    }

    /// Whether this node believes it of a link or modem of the plan.
    fn is_out(&self, part: Obstacle) -> bool {
        match part {
            Obstacle::Link(id) => {
                let Link { a, b, window, .. } = self.plan.region.links[id.index()];
                window.is_none() && self.reaches(a) != self.reaches(b)
            }
            Obstacle::Modem(channel, member) => {
                self.outages.probes(self.atlas.port(&self.plan, channel, member)).is_some()
            }
        }
    }
}

impl Chart {
    fn draw(Routes { plan, atlas, .. }: &Routes, target: NodeId, is_out: impl Fn(Obstacle) -> bool) -> Self {
        let region = &plan.region;
        let mut chart = Self {
            distances: vec![u64::MAX; region.nodes.len()],
            next: vec![None; region.nodes.len()],
            open: BinaryHeap::from([Reverse((0, target))]),
        };
        chart.distances[target.index()] = 0;
        let mut links = vec![Vec::new(); region.nodes.len()];
        for (id, link) in (0..).map(LinkId).zip(&region.links) {
            if !is_out(Obstacle::Link(id)) {
                links[link.a.index()].push((link.b, id));
                links[link.b.index()].push((link.a, id));
            }
        }
        let mut is_channel_done = vec![false; region.channels.len()];
        while let Some(Reverse((distance, node))) = chart.open.pop() {
            if distance > chart.distances[node.index()] || plan.key(node).is_none() {
                continue;
            }
            for &(other, id) in &links[node.index()] {
                chart.relax(other, distance + cost_of(&region.links[id.index()]), node, Hop::Link(id));
            }
            for &(id, to) in atlas.modems(node) {
                let (channel, layout) = (&region.channels[id.index()], atlas.layout(id));
                let works = |member| !is_out(Obstacle::Modem(id, member));
                if !works(to) || std::mem::replace(&mut is_channel_done[id.index()], layout.is_mesh()) {
                    continue;
                }
                let distance = distance + ((layout.hop_cost as f64 / channel.duty) as u64).min(FIBER_COST);
                for (from, &other) in (0..).zip(&channel.members) {
                    if layout.hears(from, to) && works(from) {
                        chart.relax(other, distance, node, Hop::Air(id, [from, to]));
                    }
                }
            }
        }
        chart
    }

    fn relax(&mut self, node: NodeId, distance: u64, next: NodeId, hop: Hop) {
        if distance < self.distances[node.index()] {
            (self.distances[node.index()], self.next[node.index()]) = (distance, Some((next, hop)));
            self.open.push(Reverse((distance, node)));
        }
    }
}

fn cost_of(link: &Link) -> u64 {
    match link.window {
        Some(window) => 1 + (COST_OF_A_SECOND * (window.every / 2).as_secs()).min(FIBER_COST),
        None if link.medium == Medium::Fiber => FIBER_COST,
        None => 1,
    }
}
