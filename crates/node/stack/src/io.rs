//! What a node exchanges with its driver.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{Packet, ToApp, ToNode};
use harbor_modem::{ModemCommand, ModemEvent};
use harbor_node::AppConnection;
use harbor_region::{ChannelId, LinkId, NodeId, NodeKeys, Plan};

use crate::{Adoption, Atlas};

/// All that a node is told when it starts.
#[derive(Clone)]
pub struct Config {
    pub plan: Arc<Plan>,
    pub atlas: Arc<Atlas>,
    pub id: NodeId,
    pub keys: NodeKeys,
    /// Challenges and nonces come from it, so it must be secret and new at every boot.
    pub seed: [u8; 32],
    /// Links on which another make of bundle node stands in the middle.
    pub foreign_links: Vec<LinkId>,
}

#[derive(Clone)]
pub enum Input {
    Stream(harbor_stream::Input),
    Modem(ChannelId, ModemEvent),
    /// Each gets one answer, from [`crate::Stack::poll_file_answer`].
    File(harbor_file::Request),
    /// A connection's first packet opens it.
    App(AppConnection, Packet<ToNode>),
    AppClosed(AppConnection),
    /// The driver dropped input that it could not decode, for this reason. The node counts it.
    Malformed(&'static str),
    /// Answers the [`Output::Sync`] that is under way.
    Synced {
        ok: bool,
    },
    /// A letter from the [`crate::SecondFolder`], if the driver keeps one. [`crate::Stack::poll_second_folder`] has those for it.
    SecondFolder(Bytes),
    /// How much memory the driver holds of files that have yet to reach their apps. Give it whenever that changes.
    UnsentBytes(usize),
    /// The wall clock's reading as time since the plan's zero. Give it at the start and whenever the
    /// clock steps. It only times planned windows, and it may be wrong.
    PlanTime(Duration),
    /// The same as Unix time, which only helps apps to date their alerts.
    WallClock(Duration),
    /// Give it at the start, and whenever it changes.
    Machine(crate::Machine),
    /// The operator has added or revoked nodes. The links are [`Config::foreign_links`], as this plan numbers them.
    Plan(Arc<Plan>, Arc<Atlas>, Vec<LinkId>),
    /// The signed form of the plan that runs. Give it at the start, and after each [`Input::Plan`]. A node neither
    /// takes nor gives plans until it has this.
    SignedPlan {
        signed: Bytes,
        /// At the start: an older plan that was installed by hand, whose radios are known to have worked.
        installed: Option<Bytes>,
    },
    /// A signed plan that has come by a way of the driver's own. It is checked like any other.
    OfferedPlan(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Stream(harbor_stream::Output),
    Modem(ChannelId, ModemCommand),
    App(AppConnection, Packet<ToApp>),
    /// Make every write so far durable, off the loop, and answer with [`Input::Synced`]. Only one is
    /// under way at a time.
    Sync,
    /// A plan has spread to this node. Keep it for the next start, and run it.
    Plan(Adoption),
}
