//! All that `apps` and `whereabouts` see of the rest of the node.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;

use crate::custody::Custody;
use crate::status::Tally;

pub struct Context<'a, D> {
    pub now: Instant,
    pub me: NodeId,
    pub custody: &'a mut Custody<D>,
    pub routes: &'a mut dyn Routes,
    pub tally: &'a mut Tally,
}

/// What the network can do now. Any node asked about may be one that the plan lacks.
pub trait Routes {
    /// Whether an IP path is up. A node reaches itself.
    fn reaches(&self, node: NodeId) -> bool;

    /// False once every way has been down for a grace.
    fn has_route(&mut self, now: Instant, node: NodeId) -> bool;

    /// The home, or else its first heir that has a route.
    fn keeper(&mut self, now: Instant, home: NodeId) -> Option<NodeId>;

    /// The expected wait, with backlogs and duty. `None` if no route can carry a bundle of that size.
    fn estimate(&mut self, now: Instant, target: NodeId, lane: Lane, sealed_bytes: u32) -> Option<Duration>;

    fn outlook(&mut self, now: Instant, target: NodeId) -> Outlook;

    /// Sends gossip to an IP neighbour. False if no link to it is up.
    fn send_control(&mut self, neighbour: NodeId, message: &[u8]) -> bool;
}
