//! A message is [`TOPIC`], which is also the version, and then a [`Message`] in postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::tree::{Digest, FANOUT, Line, Path, Tag};

/// The other riders' messages start with other bytes.
pub const TOPIC: u8 = 0x4e;
/// The most that a piece adds to its bytes, that a leaf adds to its lines, and that each of those takes.
pub const PIECE_HEADER_BYTES: usize = 10;
pub const LEAF_HEADER_BYTES: usize = 8;
pub const LINE_BYTES: usize = 11;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The digests of a part's own parts. Nodes whose `signers` differ can't come to agree, and don't try.
    Branch {
        signers: [u8; 2],
        path: Path,
        digests: [Digest; FANOUT],
    },
    /// All that a part holds.
    Leaf {
        signers: [u8; 2],
        path: Path,
        lines: Vec<Line>,
    },
    Want(Vec<Tag>),
    Piece(Piece),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The start of the notice's id.
    pub id: [u8; 4],
    pub index: u8,
    pub count: u8,
    pub bytes: Bytes,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![TOPIC]).expect("a vector always has room").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[TOPIC])?).ok()
    }
}
