//! The plan as the radios see it: who hears whom, and the part that each member plays.

mod roles;

use harbor_region::{Channel, ChannelId, NodeId, Plan};

pub use self::roles::Role;
use crate::wire::frame::Member;
use crate::wire::packing::Packer;
use crate::wire::status::Port;

/// Keeps a hop on even the fastest channel dearer than the search's preferences among twins.
const LEAST_HOP_COST: u64 = 1000;
/// An allowance of fewer full frames than this is soon spent by a few texts and their polls.
const SCARCE_FRAMES: u32 = 256;

/// It is costly to make, so nodes in one process share one.
pub struct Atlas {
    /// Each node's modems, in the order of their channels.
    modems: Vec<Vec<(ChannelId, Member)>>,
    layouts: Vec<Layout>,
    /// For each node, the nodes that IP links join it to while all is well, as a place in `grids`.
    grid_of: Vec<usize>,
    grids: Vec<Vec<NodeId>>,
    dead_ends: Vec<bool>,
    pub(crate) packer: Packer,
}

/// One channel, as its members see it.
pub struct Layout {
    /// The expected airtime of a full frame, in sixteenths of a millisecond.
    pub hop_cost: u64,
    pub roles: Vec<Role>,
    /// Its modems are short of duty rather than of turns.
    pub is_scarce: bool,
    /// Who hears each member. Empty where everyone hears everyone.
    hearers: Vec<Vec<Member>>,
}

impl Atlas {
    pub fn new(plan: &Plan) -> Self {
        let region = &plan.region;
        let mut modems = vec![Vec::new(); region.nodes.len()];
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            for (member, node) in (0..).zip(&channel.members).filter(|(_, node)| plan.key(**node).is_some()) {
                modems[node.index()].push((id, member));
            }
        }
        let (grid_of, grids) = region.components(|link| link.window.is_none());
        let (layouts, dead_ends, packer) = (Vec::new(), Vec::new(), Packer::new(region));
        let mut atlas = Self { modems, layouts, grid_of, grids, dead_ends, packer };
        let channels = (0..).map(ChannelId).zip(&region.channels);
        atlas.layouts = channels.map(|(id, channel)| atlas.lay_out(plan, id, channel)).collect();
        let is_dead_end = |node| {
            !atlas.is_wired(node)
                && matches!(atlas.modems(node), &[(only, _)] if atlas.layout(only).is_mesh())
        };
        atlas.dead_ends = region.node_ids().map(is_dead_end).collect();
        atlas
    }

    pub(crate) fn modems(&self, node: NodeId) -> &[(ChannelId, Member)] {
        &self.modems[node.index()]
    }

    pub(crate) fn layout(&self, channel: ChannelId) -> &Layout {
        &self.layouts[channel.index()]
    }

    pub(crate) fn port(&self, plan: &Plan, channel: ChannelId, member: Member) -> Port {
        let node = plan.region.channels[channel.index()].members[usize::from(member)];
        Port { node, modem: self.layout(channel).role(member).port }
    }

    /// The node's grid: a number for it, and its members.
    pub(crate) fn grid(&self, node: NodeId) -> (usize, &[NodeId]) {
        let grid = self.grid_of[node.index()];
        (grid, &self.grids[grid])
    }

    /// Whether the node has an IP link that is meant to be always up.
    pub(crate) fn is_wired(&self, node: NodeId) -> bool {
        self.grid(node).1.len() > 1
    }

    /// Whether all that the node has is one modem, on a channel where everyone hears each other.
    pub(crate) fn is_dead_end(&self, node: NodeId) -> bool {
        self.dead_ends[node.index()]
    }

    fn lay_out(&self, plan: &Plan, id: ChannelId, channel: &Channel) -> Layout {
        let members = || (0..).zip(channel.members.iter().copied());
        let in_range = |a, b| plan.region.in_range(channel, a, b);
        let hearers_of =
            |(_, a)| members().filter(|&(_, b)| a != b && in_range(a, b)).map(|(m, _)| m).collect();
        let is_mesh = members().all(|(_, a)| members().all(|(_, b)| in_range(a, b)));
        let hearers = if is_mesh { Vec::new() } else { members().map(hearers_of).collect() };

        let roles = roles::assign(self, plan, id, channel);
        let frame_ms = channel.airtime(channel.frame_bytes).as_secs_f64() * 1000.0;
        let hop_cost = (16.0 * frame_ms / share_heard(channel)) as u64;
        let allowance = channel.duty_window.mul_f64(channel.duty);
        let is_scarce =
            channel.duty < 1.0 && allowance < SCARCE_FRAMES * channel.airtime(channel.frame_bytes);
        Layout { hop_cost: hop_cost.max(LEAST_HOP_COST), roles, is_scarce, hearers }
    }
}

impl Layout {
    pub fn role(&self, member: Member) -> Role {
        self.roles[usize::from(member)]
    }

    /// Whether everyone hears everyone, so that carrier sense and ordered slots can be trusted.
    pub fn is_mesh(&self) -> bool {
        self.hearers.is_empty()
    }

    pub fn hears(&self, a: Member, b: Member) -> bool {
        a != b && (self.is_mesh() || self.hearers[usize::from(a)].binary_search(&b).is_ok())
    }
}

/// The share of a channel's frames that arrive. It is never zero, so that it can divide.
pub fn share_heard(channel: &Channel) -> f64 {
    (1.0 - channel.loss).max(0.01)
}

/// Stands for all the fiber of the node's island.
pub fn uplink(plan: &Plan, node: NodeId) -> Port {
    Port { node: plan.islands()[plan.island_of(node).index()][0], modem: Port::UPLINK }
}
