//! What the network can do now for a target. The target may be one that this node's plan lacks.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane};
use harbor_radio::Way;
use harbor_region::NodeId;
use harbor_routing::{Contact, Journey};

use super::Network;

/// The radios are calm while no channel has more airtime than this waiting.
pub const CALM_BACKLOG: Duration = Duration::from_secs(30);

/// A sealed text, for questions that are about no bundle in particular.
const TYPICAL_TEXT_BYTES: u32 = 100;

/// About two hours of one modem's duty. Anything larger waits for an IP path or a window.
const LARGEST_RADIO_BYTES: u32 = 256 << 10;

/// Assumed by a node with no modem of its own: 3,000 bit/s at 10% duty, less overheads.
const USUAL_RADIO_BYTES_PER_S: f64 = 30.0;

/// How long another node's word that a home is gone outranks this node's own radio.
const GIVEN_UP_FOR: Duration = Duration::from_secs(300);

impl Network {
    /// Whether an IP path is up.
    pub fn reaches(&self, target: NodeId) -> bool {
        self.router.routes().reachable().get(target.index()) == Some(&true)
    }

    /// Whether the plan has a lasting IP path, so that any break in it should be brief.
    pub fn shares_island(&self, target: NodeId) -> bool {
        let plan = &self.config.plan;
        plan.key(target).is_some() && plan.island_of(target) == plan.island_of(self.config.id)
    }

    /// The earliest way over planned windows for a bundle that no neighbour has just handed over.
    pub fn contact(&mut self, now: Instant, target: NodeId, lane: Lane, bytes: u32) -> Option<Contact> {
        self.contact_for(now, Journey { target, bytes, lane, from: None })
    }

    pub fn contact_for(&mut self, now: Instant, journey: Journey) -> Option<Contact> {
        self.config.plan.key(journey.target)?;
        self.router.contact(now, journey)
    }

    /// Asks the radio, and keeps track of how long it has been saying no.
    pub fn radio_way(&mut self, now: Instant, target: NodeId, lane: Lane, overland: bool) -> Way {
        let way = self
            .config
            .plan
            .key(target)
            .map_or(Way::Blocked, |_| self.radio.way(now, target, lane, overland));
        if way == Way::Blocked {
            self.outages.entry(target).or_default().get_or_insert(now);
        } else if let Some(since) = self.outages.get_mut(&target) {
            *since = None;
        }
        way
    }

    pub fn blocked_for(&self, now: Instant, target: NodeId) -> Duration {
        self.outages.get(&target).copied().flatten().map_or(Duration::ZERO, |since| now - since)
    }

    pub fn has_way(&mut self, now: Instant, target: NodeId, lane: Lane) -> bool {
        self.is_surely_served(now, target)
            || self.radio_way(now, target, lane, false) != Way::Blocked
            || self.needs_search(now, target, lane, TYPICAL_TEXT_BYTES)
    }

    /// Whether there is evidence that a node which others gave up on is alive. A radio that has never
    /// tried it would offer a way too, and that is no evidence. Nor is this node's opinion while it, or
    /// others that may be the very ones that it would use, are still giving up on it.
    pub fn is_back(&mut self, now: Instant, node: NodeId) -> bool {
        self.reaches(node)
            || self.given_up.get(&node).is_none_or(|&until| now > until)
                && (self.is_surely_served(now, node)
                    || self.outages.contains_key(&node)
                        && self.radio_way(now, node, Lane::Text, false) != Way::Blocked)
    }

    /// Another node has found no way to this home, and has sent its mail here.
    pub fn hear_given_up(&mut self, now: Instant, home: NodeId) {
        self.given_up.insert(home, now + GIVEN_UP_FOR);
    }

    /// This node has, and is the heir itself. Only a later change can show that the home is back.
    pub fn give_up(&mut self, now: Instant, home: NodeId) {
        let until = self.given_up.entry(home).or_insert(now);
        *until = now.max(*until);
    }

    pub(super) fn is_surely_served(&mut self, now: Instant, target: NodeId) -> bool {
        self.reaches(target)
            || self.contact(now, target, Lane::Text, TYPICAL_TEXT_BYTES).is_some_and(|contact| contact.sure)
    }

    pub fn radio_wait(&mut self, now: Instant, target: NodeId) -> Option<Duration> {
        self.config.plan.key(target)?;
        self.radio.wait(now, target)
    }

    /// How long a text would take by radio. With no way to the target, it could end up anywhere.
    pub fn text_wait(&mut self, now: Instant, target: NodeId) -> Duration {
        self.radio_wait(now, target).unwrap_or_else(|| self.radio.busiest_backlog(now))
    }

    pub fn radio_bytes_per_s(&self) -> f64 {
        Some(self.radio.sustained_bytes_per_s()).filter(|rate| *rate > 0.0).unwrap_or(USUAL_RADIO_BYTES_PER_S)
    }

    /// How many times slower than the usual one this node's radio is, and at least 1.
    pub fn radio_slowness(&self) -> f64 {
        (USUAL_RADIO_BYTES_PER_S / self.radio_bytes_per_s()).clamp(1.0, 1000.0)
    }

    /// How long a bundle would occupy an idle radio, unless it is too large for the radios altogether.
    pub fn radio_time(&self, bytes: u32) -> Option<Duration> {
        let seconds = f64::from(bytes) / self.radio_bytes_per_s();
        Duration::try_from_secs_f64(seconds).ok().filter(|_| bytes <= LARGEST_RADIO_BYTES)
    }

    pub fn outlook(&mut self, now: Instant, target: NodeId) -> Outlook {
        if self.reaches(target) {
            return Outlook::Fast;
        }
        let window = self.contact(now, target, Lane::Text, TYPICAL_TEXT_BYTES).filter(|contact| contact.sure);
        let waits = [window.map(|contact| contact.wait), self.radio_wait(now, target)];
        let is_last_mile = self.radio.is_wide();
        waits.into_iter().flatten().min().map_or(Outlook::NoPath, |wait| Outlook::Slow { wait, is_last_mile })
    }
}

impl crate::context::Routes for Network {
    fn reaches(&self, node: NodeId) -> bool {
        self.reaches(node)
    }

    fn has_route(&mut self, now: Instant, node: NodeId) -> bool {
        self.has_way(now, node, Lane::Text)
    }

    fn keeper(&mut self, now: Instant, home: NodeId) -> Option<NodeId> {
        let (plan, me) = (self.config.plan.clone(), self.config.id);
        if self.stands_in.contains(&home) && !self.reaches(home) {
            return Some(me);
        }
        // Bundles find the heir for themselves, starting from the home.
        let mut keepers = plan.heirs(home).iter().filter(|&&node| node == home || node != me);
        keepers.any(|&node| self.has_way(now, node, Lane::Text)).then_some(home)
    }

    fn estimate(&mut self, now: Instant, target: NodeId, lane: Lane, bytes: u32) -> Option<Duration> {
        if lane != Lane::Bulk {
            return Some(self.text_wait(now, target));
        }
        let mut lives = (0..75).map(|step| Duration::from_secs_f64(1.2_f64.powi(step)));
        let least = lives.find(|&life| !self.is_too_far(now, target, bytes, life))?;
        if self.reaches(target) || self.shares_island(target) {
            return Some(least);
        }
        let window =
            self.contact(now, target, lane, bytes).filter(|window| window.sure).map(|window| window.wait);
        let is_crowded = self.text_wait(now, target) > 2 * CALM_BACKLOG;
        let by_radio = self
            .radio_time(bytes)
            .filter(|_| !is_crowded)
            .map(|time| time.mul_f64(self.bulk_on_air as f64 + 1.0));
        window.into_iter().chain(by_radio).min().map(|wait| wait.max(least))
    }

    fn outlook(&mut self, now: Instant, target: NodeId) -> Outlook {
        self.outlook(now, target)
    }

    fn send_control(&mut self, neighbour: NodeId, message: &[u8]) -> bool {
        self.send_whereabouts(neighbour, message)
    }
}
