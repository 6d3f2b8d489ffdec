//! Ways that need both a planned window and the radios. The router knows only of links, and the radio
//! only of what is always there, so each sees just its own part of such a way.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_region::{Link, NodeId, Region};
use harbor_routing::least_crossing_time;

use super::Network;

/// For each node, a number that it shares with all that it can reach by the plan.
pub struct Lands {
    without_windows: Vec<usize>,
    with_windows: Vec<usize>,
}

impl Lands {
    fn of(region: &Region) -> Self {
        Self {
            without_windows: joined(region, |link| link.window.is_none(), true),
            with_windows: joined(region, |_| true, true),
        }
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
        if let Some(contact) = contact.filter(|_| is_parted(&self.lands().without_windows)) {
            return contact.wait >= life;
        }
        let is_quick = |link: &Link| least_crossing_time(link, bytes) < life;
        let takes_radios = self.radio_time(bytes).is_some_and(|time| time < life);
        !plan.region.links.iter().all(is_quick) && is_parted(&joined(&plan.region, is_quick, takes_radios))
    }

    fn lands(&mut self) -> &Lands {
        self.lands.get_or_insert_with(|| Lands::of(&self.config.plan.region))
    }

    /// Whether the target lies beyond a window, and links alone don't lead there. Only a search finds such a way.
    pub fn needs_search(&mut self, now: Instant, target: NodeId, lane: Lane, bytes: u32) -> bool {
        let me = self.config.id;
        let is_parted = |set_of: &[usize]| set_of[me.index()] != set_of[target.index()];
        self.config.plan.key(target).is_some()
            && is_parted(&self.lands().without_windows)
            && !is_parted(&self.lands().with_windows)
            && self.contact(now, target, lane, bytes).is_none()
    }
}
