//! The town, and the hop between an app and its node.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::{Packet, ToApp, ToNode};
use harbor_region::NodeId;
use harbor_town::{Error, Town, UserAction};

use crate::agenda::earlier;
use crate::{Tap, ZERO};

/// Fast enough to count as free, yet leaves a moment in which a power loss can swallow a packet.
pub const HOP: Duration = Duration::from_micros(200);
/// What apps' clocks read when the simulator's starts: a day in 2027.
const EPOCH: Duration = Duration::from_secs(1_800_000_000);

pub(crate) fn unix_time(now: Instant) -> Instant {
    now + EPOCH
}

pub(crate) struct Apps {
    pub town: Town,
    to_nodes: VecDeque<(Instant, NodeId, Packet<ToNode>)>,
    to_apps: VecDeque<(Instant, Packet<ToApp>)>,
    /// When the town next wants driving.
    town_due: Option<Instant>,
}

impl Apps {
    pub(crate) fn new(town: Town) -> Self {
        Self { town, to_nodes: VecDeque::new(), to_apps: VecDeque::new(), town_due: None }
    }

    /// Apps see at once that their node has started or lost power.
    pub(crate) fn set_link(&mut self, now: Instant, node: NodeId, is_open: bool) {
        self.to_nodes.retain(|&(_, to, _)| to != node);
        if is_open {
            self.town.handle_node_start(unix_time(now), node);
        }
        self.town.handle_link(node, is_open);
        self.town_due = Some(now);
    }

    pub(crate) fn step_node_clock(&mut self, node: NodeId, shift_s: f64) {
        self.town.handle_node_clock_step(node, shift_s as i64);
    }

    pub(crate) fn act(&mut self, now: Instant, user_action: UserAction) -> Result<(), Error> {
        self.town.act(unix_time(now), user_action)?;
        self.town_due = Some(now);
        Ok(())
    }

    pub(crate) fn send_to_app(&mut self, now: Instant, packet: Packet<ToApp>) {
        self.to_apps.push_back((now + HOP, packet));
    }

    pub(crate) fn drive(&mut self, now: Instant, tap: &mut dyn Tap) -> Result<(), Error> {
        while let Some((_, packet)) = self.to_apps.pop_front_if(|(due, _)| *due <= now) {
            if let Some((id, bundle)) = self.town.saved_by(&packet) {
                tap.saved(now - ZERO, &id, bundle);
            }
            self.town.handle_packet(unix_time(now), packet)?;
        }
        self.town.drive(unix_time(now))?;
        while let Some((node, packet)) = self.town.poll_packet() {
            self.to_nodes.push_back((now + HOP, node, packet));
        }
        let due = self.town.deadline().map(|due| Instant::ZERO + (due - unix_time(Instant::ZERO)));
        self.town_due = due.map(|due| due.max(now + HOP));
        Ok(())
    }

    /// The next packet that has reached a node by `now`.
    pub(crate) fn poll_packet(&mut self, now: Instant) -> Option<(NodeId, Packet<ToNode>)> {
        self.to_nodes.pop_front_if(|(due, ..)| *due <= now).map(|(_, node, packet)| (node, packet))
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        let packets =
            earlier(self.to_nodes.front().map(|first| first.0), self.to_apps.front().map(|first| first.0));
        earlier(packets, self.town_due)
    }
}
