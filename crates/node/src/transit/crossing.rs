//! Ways that need both a planned window and the radios. The router knows only of links, and the radio
//! only of what is always there, so each sees just its own part of such a way.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_radio::Way;
use harbor_region::{Link, NodeId, Region};
use harbor_routing::least_crossing_time;

use super::Network;

/// The region's lands: sets of nodes that reach each other without any window.
pub struct Lands {
    land_of: Vec<usize>,
    /// The near and the far end of each window between two lands, in both directions.
    crossings: Vec<(NodeId, NodeId)>,
}

impl Lands {
    fn of(region: &Region) -> Self {
        let land_of = joined(region, |link| link.window.is_none(), true);
        let parted = region.links.iter().filter(|link| land_of[link.a.index()] != land_of[link.b.index()]);
        let crossings = parted.flat_map(|link| [(link.a, link.b), (link.b, link.a)]).collect();
        Self { land_of, crossings }
    }

    /// The crossings out of a node's land that begin a way with the fewest windows to the target's.
    fn toward(&self, from: NodeId, target: NodeId) -> Vec<(NodeId, NodeId)> {
        let land = |node: NodeId| self.land_of[node.index()];
        let mut reached = vec![land(target)];
        while !reached.contains(&land(from)) {
            let leads_in =
                |&(near, far): &(_, _)| !reached.contains(&land(near)) && reached.contains(&land(far));
            let ring: Vec<_> = self.crossings.iter().copied().filter(leads_in).collect();
            let own: Vec<_> = ring.iter().copied().filter(|&(near, _)| land(near) == land(from)).collect();
            if ring.is_empty() || !own.is_empty() {
                return own;
            }
            reached.extend(ring.iter().map(|&(near, _)| land(near)));
        }
        Vec::new()
    }
}

/// For each node, a number that it shares with all that these links, and perhaps the radios, join it to.
fn joined(region: &Region, takes: impl Fn(&Link) -> bool, takes_radios: bool) -> Vec<usize> {
    let (mut set_of, _) = region.components(takes);
    for channel in region.channels.iter().filter(|_| takes_radios) {
        for (place, &a) in channel.members.iter().enumerate() {
            for &b in &channel.members[..place] {
                let (old, new) = (set_of[a.index()], set_of[b.index()]);
                if old != new && region.in_range(channel, a, b) {
                    set_of.iter_mut().filter(|set| **set == old).for_each(|set| *set = new);
                }
            }
        }
    }
    set_of
}

impl Network {
    /// Whether bulk could not get there within its life, even with every link and node working.
    pub fn is_too_far(&mut self, now: Instant, target: NodeId, bytes: u32, life: Duration) -> bool {
        let (plan, me) = (self.config.plan.clone(), self.config.id);
        if target == me || plan.key(target).is_none() {
            return false;
        }
        let is_parted = |set_of: &[usize]| set_of[me.index()] != set_of[target.index()];
        let contact = self.contact(now, target, Lane::Bulk, bytes).filter(|contact| contact.sure);
        if let Some(contact) = contact.filter(|_| is_parted(&self.lands().land_of)) {
            return contact.wait >= life;
        }
        let is_quick = |link: &Link| least_crossing_time(link, bytes) < life;
        let takes_radios = self.radio_time(bytes).is_some_and(|time| time < life);
        !plan.region.links.iter().all(is_quick) && is_parted(&joined(&plan.region, is_quick, takes_radios))
    }

    fn lands(&mut self) -> &Lands {
        self.lands.get_or_insert_with(|| Lands::of(&self.config.plan.region))
    }

    /// The node to make for, if the target lies beyond a window: its far end where links lead there,
    /// or else its near end by radio. Each node on the way asks again.
    pub fn waypoint(&mut self, now: Instant, target: NodeId) -> Option<NodeId> {
        self.config.plan.key(target)?;
        let me = self.config.id;
        let crossings = self.lands().toward(me, target);
        let mut far_ends = crossings.iter().map(|&(_, far)| far);
        far_ends.find(|&far| self.is_surely_served(now, far)).or_else(|| {
            let mut near_ends = crossings.iter().map(|&(near, _)| near);
            near_ends.find(|&near| {
                !self.reaches(near) && self.radio_way(now, near, Lane::Text, false) != Way::Blocked
            })
        })
    }
}
