//! Nodes, links and channels, with every name resolved to an index.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Deputy, NodeId, Position, Radio, Site, Treaties};

macro_rules! index_type {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u16);

        impl $name {
            pub fn index(self) -> usize {
                usize::from(self.0)
            }
        }
    };
}
pub(crate) use index_type;

index_type! {
    /// A link's place in [`Region::links`].
    LinkId
}
index_type! {
    /// A channel's place in [`Region::channels`].
    ChannelId
}

/// Each field is a section of the signed plan, and needs its line in `signed/sections.rs`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Region {
    pub name: String,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    pub channels: Vec<Channel>,
    pub desks: Vec<Desk>,
    pub alerters: Vec<Alerter>,
    pub notice_posters: Vec<crate::NoticePoster>,
    /// Each is an app with a name and a home, as a desk is.
    pub post_offices: Vec<Desk>,
    pub deputies: Vec<Deputy>,
    pub releases: crate::Releases,
    /// Each with its sites, in order. Many have the same, so that keeps the plan small.
    pub supplies: Vec<(crate::Supply, Vec<NodeId>)>,
    /// The nodes that move from one Wi-Fi link to the next, in order.
    pub vehicles: Vec<NodeId>,
    /// Where the grid's zero is on Earth, if that is known.
    pub origin: Option<Position>,
    /// Walk-up phones may call for help and read alerts, but not chat.
    pub bars_walk_up_chat: bool,
    /// See [`Region::lifetime`].
    pub lifetime_days: Option<u8>,
    pub treaties: Option<Treaties>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeKind {
    Relay,
    Gateway,
    Radio,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub kind: NodeKind,
    pub x_km: f64,
    pub y_km: f64,
    pub storage_bytes: u64,
    /// A revoked node keeps its place, so that no other node's number changes.
    pub revoked: bool,
    pub site: Site,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Medium {
    Fiber,
    Wifi,
    Satellite,
}

/// A two-way IP link. End `a` dials end `b`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub name: String,
    pub a: NodeId,
    pub b: NodeId,
    pub medium: Medium,
    pub rate_bps: u64,
    pub delay: Duration,
    pub loss: f64,
    pub window: Option<Window>,
}

/// A link is up for `open` out of each `every`, first at `offset` on the plan's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub every: Duration,
    pub open: Duration,
    pub offset: Duration,
}

/// One shared radio frequency.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Channel {
    pub name: String,
    pub rate_bps: u32,
    pub frame_bytes: usize,
    pub overhead: Duration,
    pub loss: f64,
    pub burst: f64,
    pub duty: f64,
    pub duty_window: Duration,
    pub range_km: Option<f64>,
    /// A member's place here is its address on the air.
    pub members: Vec<NodeId>,
    pub radio: Radio,
}

/// A dispatch desk that the emergency button reaches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Desk {
    pub name: String,
    pub key: [u8; 32],
    pub home: NodeId,
}

/// A resident's key that may sign alerts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alerter {
    pub name: String,
    pub key: [u8; 32],
}

impl NodeKind {
    pub const WORDS: [(&str, Self); 3] =
        [("relay", Self::Relay), ("gateway", Self::Gateway), ("radio", Self::Radio)];
}

impl Medium {
    pub const WORDS: [(&str, Self); 3] =
        [("fiber", Self::Fiber), ("wifi", Self::Wifi), ("satellite", Self::Satellite)];
}

impl Region {
    pub const DEFAULT_LIFETIME: Duration = Duration::from_hours(72);
    /// What a new region is given. Several hurricanes have cut places off for over a week.
    pub const ADVISED_LIFETIME_DAYS: u8 = 14;

    /// How long a resident's message is sent for.
    pub fn lifetime(&self) -> Duration {
        self.lifetime_days.map_or(Self::DEFAULT_LIFETIME, |days| Duration::from_hours(24 * u64::from(days)))
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.node_ids().find(|&id| self.node(id).name == name)
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.index()]
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len()).map(NodeId::at)
    }

    pub fn distance_km(&self, a: NodeId, b: NodeId) -> f64 {
        let (a, b) = (self.node(a), self.node(b));
        (a.x_km - b.x_km).hypot(a.y_km - b.y_km)
    }

    /// A name for a new link or channel between two nodes.
    pub fn unused_name(&self, ends: [NodeId; 2]) -> String {
        // At four bytes a letter, two of these and a number still fit in a name.
        let [a, b] = ends.map(|end| String::from_iter(self.node(end).name.chars().take(23)));
        let links = self.links.iter().map(|link| &link.name);
        let taken = links.chain(self.channels.iter().map(|channel| &channel.name));
        let mut names =
            [format!("{a} - {b}")].into_iter().chain((2..).map(|count| format!("{a} - {b} {count}")));
        names.find(|name| !taken.clone().any(|old| old == name)).expect("the numbers never run out")
    }

    /// With no range stated, a channel carries at least as far as its members are apart.
    pub fn reach_km(&self, channel: &Channel) -> f64 {
        let live = || channel.members.iter().copied().filter(|&node| !self.node(node).revoked);
        let distances = live().flat_map(|a| live().map(move |b| self.distance_km(a, b)));
        channel.range_km.unwrap_or_else(|| distances.fold(0.0, f64::max))
    }

    /// Whether two members of a channel are close enough to hear each other.
    pub fn in_range(&self, channel: &Channel, a: NodeId, b: NodeId) -> bool {
        channel.range_km.is_none_or(|range| self.distance_km(a, b) <= range)
    }
}

impl Node {
    /// With the storage that is usual for its kind, and no addresses.
    pub fn new(name: String, kind: NodeKind, [x_km, y_km]: [f64; 2]) -> Self {
        let storage_mib: u64 = match kind {
            NodeKind::Relay => 65_536,
            NodeKind::Gateway => 2048,
            NodeKind::Radio => 16,
        };
        Self {
            name,
            kind,
            x_km,
            y_km,
            storage_bytes: storage_mib << 20,
            revoked: false,
            site: Site::default(),
        }
    }
}

impl Link {
    /// Always up, with the rate, delay and loss that are usual for its medium.
    pub fn usual(name: String, [a, b]: [NodeId; 2], medium: Medium) -> Self {
        let (rate_bps, delay_ms, loss) = match medium {
            Medium::Fiber => (1_000_000_000, 2, 0.0),
            Medium::Wifi => (10_000_000, 5, 0.01),
            Medium::Satellite => (256_000, 300, 0.01),
        };
        Self { name, a, b, medium, rate_bps, delay: Duration::from_millis(delay_ms), loss, window: None }
    }

    /// Whether its bytes are paid for around the clock, so that it should be all but silent while it has no mail.
    pub fn is_metered(&self) -> bool {
        self.medium == Medium::Satellite && self.window.is_none()
    }
}

impl Region {
    pub fn is_vehicle(&self, node: NodeId) -> bool {
        self.vehicles.contains(&node)
    }

    /// Whether the link is meant to be up all the time.
    pub fn is_steady(&self, link: &Link) -> bool {
        link.window.is_none() && !self.is_vehicle(link.a) && !self.is_vehicle(link.b)
    }

    /// Whether the link is expected to outlast a fiber cut, and so joins its ends into one island.
    pub fn is_lasting(&self, link: &Link) -> bool {
        link.medium != Medium::Fiber && self.is_steady(link)
    }
}
