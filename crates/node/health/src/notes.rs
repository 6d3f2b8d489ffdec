//! The figures that few nodes have, or only for a time. A record with none is no longer for them.

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::record::{grow, shrink};

/// An item's length leaves no room for more.
pub(crate) const LARGEST_BYTES: usize = 12;

/// It goes as postcard with no zeros at its end. So each field's zero means that there is nothing to say, and a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    pub update: Update,
    /// The copies that it carries as a truck, and the emergencies among them.
    pub riding: [Rounded; 2],
    /// A neighbour that has gone back after a switch, and so can't send a report of its own.
    pub fallen: Named,
}

/// How far a node has got with the newest release that it knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub number: u16,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    #[default]
    None,
    Fetching,
    /// For its turn.
    Waiting,
    /// It has other wire formats, and waits for the switch.
    Staged,
    /// It has claimed its turn, or restarts for it.
    Starting,
    OnTrial,
    Running,
    WentBack,
    /// Too many other nodes have gone back.
    HeldBack,
    /// Its status says why.
    Unfit,
    /// The program that was installed by hand is a later one.
    Outdone,
}

impl Update {
    /// A clause about the node. `None` if it knows of no release.
    pub fn words(self) -> Option<String> {
        let number = self.number;
        Some(match self.stage {
            Stage::None => return None,
            Stage::Fetching => format!("it has a part of release {number}"),
            Stage::Waiting => format!("it has release {number}, and waits for its turn"),
            Stage::Staged => format!("it has release {number}, and waits for the switch"),
            Stage::Starting => format!("it is about to try release {number}"),
            Stage::OnTrial => format!("it is trying release {number}"),
            Stage::Running => format!("it runs release {number}"),
            Stage::WentBack => format!("it went back from release {number}"),
            Stage::HeldBack => format!("it holds release {number} back, as other nodes went back from it"),
            Stage::Unfit => format!("it can't use release {number}"),
            Stage::Outdone => format!("it runs a later program than release {number}"),
        })
    }

    /// It is on trial, or may be at any moment.
    pub fn is_trying(self) -> bool {
        [Stage::Starting, Stage::OnTrial].contains(&self.stage)
    }

    pub fn is_trouble(self) -> bool {
        [Stage::WentBack, Stage::Unfit].contains(&self.stage)
    }

    /// Without the steps that only linked nodes need to hear of.
    pub(crate) fn settled(self) -> Option<Self> {
        [Stage::Staged, Stage::Running, Stage::WentBack, Stage::Unfit].contains(&self.stage).then_some(self)
    }
}

/// A node, or none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named(u16);

impl Named {
    pub fn of(node: Option<NodeId>) -> Self {
        Self(node.map_or(0, |node| node.number().wrapping_add(1)))
    }

    pub fn node(self) -> Option<NodeId> {
        self.0.checked_sub(1).map(NodeId::numbered)
    }
}

/// A count in one byte, which is exact up to 16 and then within 4%.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rounded(u8);

impl Rounded {
    pub fn of(count: u64) -> Self {
        Self(shrink(count))
    }

    pub fn count(self) -> u64 {
        grow(self.0)
    }

    pub fn is_exact(self) -> bool {
        self.0 <= crate::record::EXACT_COUNTS
    }
}

impl Notes {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_allocvec(self).expect("a vector has room");
        bytes.truncate(
            bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1).min(LARGEST_BYTES),
        );
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&[bytes, &[0; 2 * LARGEST_BYTES]].concat()).ok()
    }
}
