//! A node's status, with what its carriers have to add.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    #[serde(flatten)]
    pub node: harbor_node::Status,
    pub links: Vec<LinkStatus>,
    pub radio: harbor_radio::Stats,
    #[serde(default)]
    pub health: crate::HealthStatus,
    #[serde(default)]
    pub bulletins: harbor_spread::Stats,
    #[serde(default)]
    pub battery: Option<harbor_health::Battery>,
    /// Why the newest plan is not run as it stands.
    #[serde(default)]
    pub plan_problems: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStatus {
    pub name: String,
    pub peer: String,
    pub up: bool,
    /// It is up, but an urgent bundle has gone unanswered.
    pub suspect: bool,
    /// It is down, though a foreign relay in its middle answers.
    #[serde(default)]
    pub unheard: bool,
    /// The neighbour's wire version, if the link is down because that is not [`crate::LINK_VERSION`].
    #[serde(default)]
    pub peer_version: Option<u8>,
    /// Two machines with the neighbour's key keep taking the link from each other.
    #[serde(default)]
    pub rival_peers: bool,
}

impl Deref for Status {
    type Target = harbor_node::Status;

    fn deref(&self) -> &Self::Target {
        &self.node
    }
}
