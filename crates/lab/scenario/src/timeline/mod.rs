//! What happens to a region, step by step.

mod read;
mod write;

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{ChannelId, LinkId, Medium, NodeId, Region};

use crate::{GroupStep, Message, Notice, ResidentId};

pub use read::Timeline;
pub(crate) use write::write_step;

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// From the start of the run.
    pub at: Duration,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Send(Message),
    Group(Box<GroupStep>),
    /// A resident presses the emergency button, and changes no default.
    Call(Notice),
    /// A desk warns the whole region for 24 hours.
    Alert(Notice),
    /// The resident posts a record in the register of who is safe.
    Register(ResidentId),
    /// The first looks the second up there.
    LookUp(ResidentId, ResidentId),
    /// The operator signs a new plan, which revokes these nodes, and gives it to a resident's app.
    Publish {
        from: ResidentId,
        revoke: Vec<NodeId>,
    },
    /// Traffic silently stops. With `from`, only what that node sends does.
    Cut {
        paths: Paths,
        from: Option<NodeId>,
    },
    /// Ends every cut on these paths, in both directions.
    Restore(Paths),
    Degrade {
        paths: Paths,
        loss: f64,
    },
    /// Each radio frame that arrives has this chance of arriving again. TCP hides it on links.
    Duplicate {
        paths: Paths,
        chance: f64,
    },
    /// Every radio path on these channels loses so much more, where signals have strengths.
    Fade {
        paths: Paths,
        db: f64,
    },
    /// These side frequencies of the channels, which count from 1, are of no use. It ends any earlier jam.
    Jam {
        paths: Paths,
        sides: Vec<u8>,
    },
    Kill(Vec<NodeId>),
    Start {
        nodes: Vec<NodeId>,
        disk: StartDisk,
    },
    Snapshot(Vec<NodeId>),
    Pause(Vec<NodeId>),
    Resume(Vec<NodeId>),
    /// Steps the wall clock. Steps add up, and survive restarts.
    Clock {
        nodes: Vec<NodeId>,
        shift_s: f64,
    },
    /// The disk stays in this state until the next such step, across restarts.
    Disk {
        nodes: Vec<NodeId>,
        state: DiskState,
    },
    /// What the nodes' battery meters read until the next such step, across restarts. A flat one stops no node.
    Charge {
        nodes: Vec<NodeId>,
        percent: u8,
        is_draining: bool,
    },
    /// Damages one byte on each node's disk, at a place drawn from the run's seed.
    Corrupt(Vec<NodeId>),
    /// The app attaches at the node, or goes offline.
    Move {
        resident: ResidentId,
        node: Option<NodeId>,
    },
    RestartApp(ResidentId),
    /// Copies the app's durable state, for a later [`Action::RestoreApp`].
    BackupApp(ResidentId),
    RestoreApp(ResidentId),
    End,
}

/// Some of a region's links and channels.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Paths {
    pub links: Vec<LinkId>,
    pub channels: Vec<ChannelId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartDisk {
    Kept,
    /// Only the node's keys and configuration remain.
    Empty,
    /// The disk as it was at the node's latest [`Action::Snapshot`].
    Snapshot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    Healthy,
    /// Appends fail for want of space.
    Full,
    /// Writes and syncs fail.
    Failing,
    /// Each sync takes this long.
    Slow(Duration),
}

const CLASSES: [(&str, Class); 3] =
    [("emergency", Class::Emergency), ("normal", Class::Normal), ("bulk", Class::Bulk)];
const START_DISKS: [(&str, StartDisk); 3] =
    [("kept", StartDisk::Kept), ("empty", StartDisk::Empty), ("snapshot", StartDisk::Snapshot)];
/// `None` stands for the radios.
const CARRIERS: [(&str, Option<Medium>); 4] = [
    ("fiber", Some(Medium::Fiber)),
    ("wifi", Some(Medium::Wifi)),
    ("satellite", Some(Medium::Satellite)),
    ("radio", None),
];

impl Paths {
    /// Every link of one medium, or with `None` every radio channel.
    pub fn of_carrier(region: &Region, medium: Option<Medium>) -> Self {
        let links = (0..).map(LinkId).zip(&region.links).filter(|(_, link)| Some(link.medium) == medium);
        let channels = (0..region.channels.len() as u16).map(ChannelId).filter(|_| medium.is_none());
        Self { links: links.map(|(id, _)| id).collect(), channels: channels.collect() }
    }
}
