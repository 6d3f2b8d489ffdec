//! What a bundle that has lost its way carries, so that all nodes agree on the way forward.

use harbor_region::{ChannelId, LinkId};
use serde::{Deserialize, Serialize};

/// A part of the plan that a searching bundle has found not to work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Obstacle {
    Link(LinkId),
    /// The modem with this place among the channel's members.
    Modem(ChannelId, u8),
}

impl Obstacle {
    /// A search that meets more gives up. It bounds the airtime that a drowned district can cost.
    pub const MOST: usize = 24;
}
