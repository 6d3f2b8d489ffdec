//! What tests and tools may watch and tamper with while a scenario plays.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::BundleId;
use harbor_bundle::app::{ToApp, ToNode};
use harbor_physics::Transmission;
use harbor_region::{ChannelId, LinkId, NodeId};
use harbor_scenario::{MessageId, Outline};
use harbor_stack::Status;
use harbor_store::MemoryDisk;

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub at: Duration,
    /// Sends that are not yet refused, delivered or expired, counting those still to come.
    pub unsettled: u64,
}

/// Every method does nothing by default. Times count from the scenario's zero, and all that comes
/// before it is at zero. In a large region, what happens at different nodes may be shown some milliseconds out of order.
/// If [several threads](crate::Options::threads) play it, only `begin`, `goes_on`, `progress`, `status` and `transmitted` come.
#[allow(unused_variables)]
pub trait Tap {
    /// The timeline has been read and found sound.
    fn begin(&mut self, outline: &Outline) {}

    /// Is asked at least once in each second in which anything happens. If not, the run ends there, with its record.
    fn goes_on(&mut self, at: Duration) -> bool {
        true
    }

    /// Comes a few hundred times in a run, each time after `status` for every running node.
    fn progress(&mut self, progress: Progress) {}

    /// Comes for each sample of the backlog, and at the end of each of a node's lives. Only then does it have others' health.
    fn status(&mut self, at: Duration, node: NodeId, status: &Status) {}

    /// A node has written these bytes to a connection.
    fn written(&mut self, at: Duration, link: LinkId, from: NodeId, bytes: &mut Bytes) {}

    /// A frame has ended, up to a second ago. Its times are on the simulator's clock, which reads [`crate::ZERO`] at zero.
    fn transmitted(&mut self, channel: ChannelId, from: NodeId, transmission: &Transmission) {}

    /// A modem is about to give its node these frames: at first, the one that it heard.
    fn heard(&mut self, at: Duration, channel: ChannelId, by: NodeId, frames: &mut Vec<Bytes>) {}

    /// A node has taken up a plan that has spread to it.
    fn adopted(&mut self, at: Duration, node: NodeId, serial: u64) {}

    fn to_node(&mut self, at: Duration, node: NodeId, packet: &mut ToNode) {}

    fn to_app(&mut self, at: Duration, node: NodeId, packet: &mut ToApp) {}

    /// An app is told that its node has saved this message or call, in this bundle.
    fn saved(&mut self, at: Duration, id: &MessageId, bundle: BundleId) {}

    /// Comes before each sync, before each power loss, and at the end.
    fn disk(&mut self, at: Duration, node: NodeId, disk: &mut MemoryDisk) {}

    /// A node has had a turn, and all that it put out has been shown.
    fn driven(&mut self, at: Duration, node: NodeId, disk: &MemoryDisk) {}

    /// Is asked right after that. If so, `status` comes for this node.
    fn wants_status(&self, at: Duration, node: NodeId) -> bool {
        false
    }

    /// The same for `books`.
    fn wants_books(&self, at: Duration, node: NodeId) -> bool {
        false
    }

    fn books(&mut self, at: Duration, node: NodeId, books: &harbor_stack::Books) {}

    /// This disk is about to be corrupted, wiped or rolled back.
    fn damaging(&mut self, node: NodeId, disk: &MemoryDisk) {}

    /// Comes at the end, right after `disk`: the node's memory has been freed, and its disk has not.
    fn freed(&mut self, node: NodeId) {}
}

impl Tap for () {}
