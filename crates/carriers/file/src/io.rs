//! What the carrier exchanges with its driver. Each input gets one output, and the driver waits
//! for it before it gives the next.

use bytes::Bytes;
use harbor_bundle::Lane;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

/// What a command asks of the node that the stick is plugged into.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Here(Input),
    /// Which other nodes it reaches over IP.
    Nodes,
    /// To pass this on to one of those.
    At(String, Input),
    /// Its newest plan and its live alerts, as one file that any node of the region can import.
    ExportBulletins,
    ImportBulletins(Bytes),
    /// The stick has no more files to import.
    EndImport,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// Starts an export for the node of this name, in place of any earlier one. Without `all`, it
    /// takes only bundles that the stick brings nearer to their targets.
    Export { to: String, all: bool },
    /// Asks for the export's next file, of this lane and those that are more urgent.
    Next(Lane),
    /// The contents of one file.
    Import(Bytes),
    /// The same, and the places in it of the only bundles that are wanted, in order.
    ImportRest(Bytes, Vec<u32>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// The export has begun. `passed_over` bundles wait for targets that lie the other way.
    Started {
        bundles: u64,
        passed_over: u64,
    },
    /// It has no bundles if none of those that were tried could be read.
    File {
        bundles: u64,
        contents: Bytes,
    },
    /// The export has no more files of those lanes. So many of their bundles are left out, as the disk failed.
    Finished {
        unreadable: u64,
    },
    /// The file's bundles are on disk, but for those at the places in `left`. The store is full, or else is failing.
    Imported {
        kept: u64,
        left: Vec<u32>,
        is_failing: bool,
    },
    Refused(Refusal),
    /// The answer to [`Request::Nodes`].
    Nodes(Vec<String>),
    Bulletins(Bytes),
    ImportedBulletins {
        new: u64,
    },
    /// The answer to [`Request::EndImport`].
    Ended,
    /// The answer is still to come.
    Working,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the region has no other node named {0:?}, or has revoked it")]
    NoSuchNode(String),
    #[error("it is not a file of bundles, or is of another version")]
    NotBundles,
    #[error("it is meant for node {0:?}")]
    ForAnother(String),
    #[error("it is from or for node number {}, which the region lacks or has revoked", .0.0)]
    Stranger(NodeId),
    #[error("it is damaged or forged")]
    Forged,
    #[error("node {0:?} does not answer")]
    Silent(String),
    #[error("another export has taken this one's place")]
    Interrupted,
    #[error("the store is full or failing, and has not kept it: import it again later")]
    NotStored,
}

impl Refusal {
    /// The label of its counter.
    pub fn name(&self) -> &'static str {
        match self {
            Self::NoSuchNode(_) => "no_such_node",
            Self::NotBundles => "not_bundles",
            Self::ForAnother(_) => "for_another",
            Self::Stranger(_) => "stranger",
            Self::Forged => "forged",
            Self::Silent(_) => "silent",
            Self::Interrupted => "interrupted",
            Self::NotStored => "not_stored",
        }
    }
}
