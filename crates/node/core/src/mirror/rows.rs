//! The table that a ward and a holder keep alike, and their letters.
//!
//! A row is a piece of a record as the ward's store has it. A file also has a short row, its *label*, which stands for all of its
//! pieces. A text is its own label. Only labels are compared, and their print is the ward's run, so each run names them again.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{BundleId, Lane};
use harbor_region::NodeId;
use harbor_sync::{Message, Pace, Peer, Turn};
use serde::{Deserialize, Serialize};

use super::ties::Run;
use crate::apps::{DepositId, Edition};
use crate::context::Context;
use crate::custody::{Course, Fingerprint, Rank, Record, Stage, Tag};

/// Any text is one piece, and a piece of a file holds up the text behind it for 13 ms on usual Wi-Fi.
pub const PIECE_BYTES: usize = 16 << 10;
/// Of one ward at one holder, and of all wards there. About 20 MiB of memory.
pub const MOST_ITEMS: usize = 1 << 18;

/// The order of the variants and fields is the order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// The holder's word that it has sent this message on.
    Sent(Tag),
    Message {
        pieces: u16,
        tag: Tag,
    },
    Roster {
        pieces: u16,
        id: DepositId,
    },
    /// Only a second folder gets these. A mirror has calls in its own table, where it checks their marks.
    Call {
        pieces: u16,
        edition: Edition,
    },
    /// Some names of [a roll](super::rolls). It is never stored.
    Roll(u16),
}

/// An item, and which piece of it. A file's label follows the last.
pub type Name = (Item, u16);

impl Item {
    pub fn pieces(self) -> u16 {
        match self {
            Self::Message { pieces, .. } | Self::Roster { pieces, .. } | Self::Call { pieces, .. } => pieces,
            Self::Sent(_) | Self::Roll(_) => 1,
        }
    }

    pub fn is_file(self) -> bool {
        self.pieces() > 1
    }

    pub fn label(self) -> Name {
        (self, if self.is_file() { self.pieces() } else { 0 })
    }

    /// Of its pieces.
    pub fn names(self) -> impl Iterator<Item = Name> {
        (0..self.pieces()).map(move |piece| (self, piece))
    }
}

/// What a ward says in the label of a message that is a file. A holder that has the sealed bytes needs no more for a copy.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub id: BundleId,
    /// What its record has ahead of those.
    pub header: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct ToHolder {
    pub run: Run,
    pub message: Message<Name>,
    pub has: Progress,
    /// An app waits for the answer, so even a roster is worth a sync.
    pub is_awaited: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ToWard {
    pub message: Message<Name>,
    /// What the holder had no room for, of the batch that this acknowledges.
    pub refused: Vec<Item>,
    pub has: Progress,
    /// The holder's own mail needs the room, so another should have its copies. It keeps them until one does.
    pub is_crowded: bool,
    /// It answers for an emergency.
    #[serde(skip)]
    pub is_urgent: bool,
}

/// For each file whose label was in the batch that a letter acknowledges, how many of its first pieces are here. A name of
/// a roll that is not here has none.
pub type Progress = Vec<(Item, u16)>;

/// The most that copies of one rank may take of a store with this quota, with one more text or file. Second copies have
/// whatever room there is.
pub fn share_bytes(quota_bytes: u64, rank: Rank, is_file: bool) -> u64 {
    match rank {
        Rank::Second => quota_bytes,
        Rank::Third => quota_bytes / if is_file { 16 } else { 8 },
    }
}

/// Past this many items, a holder takes no more of a rank.
pub fn most_items(rank: Rank) -> usize {
    if rank == Rank::Third { MOST_ITEMS / 4 * 3 } else { MOST_ITEMS }
}

/// The message that these pieces make. `None` if they are damaged, or it has expired.
pub fn assemble(tag: Tag, pieces: &[Bytes]) -> Option<Record> {
    let mut record = Record::decode(&pieces.concat().into())?;
    // A copy for one claimant is dropped when they leave. But since this row was written, it may have come to stand for the message itself.
    if record.sender.is_none() && Course::of(&record.bundle.route).stage == Stage::Copy {
        let route = record.bundle.route;
        record.bundle.route = Course::to(route.target, Stage::Forwarded).onto(route);
    }
    let envelope = &record.bundle.envelope;
    let is_sound = envelope.is_within_limits() && Fingerprint::of(envelope.id()) == tag.fingerprint();
    (is_sound && record.bundle.age < envelope.lifetime.duration()).then_some(record)
}

/// How long so many bytes take to a node that IP reaches.
pub fn crossing<D>(cx: &mut Context<D>, node: NodeId, bytes: usize) -> Duration {
    cx.routes.estimate(cx.now, node, Lane::Bulk, bytes as u32).unwrap_or(Pace::LINK.longest_wait)
}

pub fn peer(run: u64, pace: Pace) -> Peer<Name> {
    Peer::new(run, pace).with_bulk(|name: &Name| name.0.is_file())
}

/// Has an item's label sent. A file's goes behind all texts, and ahead of all pieces.
pub fn send_label(peer: &mut Peer<Name>, item: Item, turn: Turn) {
    peer.note_change_in(if item.is_file() { Turn::Late } else { turn }, item.label());
}

/// One side of a sync with a node that has just come within reach. Whichever side has any rows asks to compare.
pub fn new_peer<D>(cx: &mut Context<D>, node: NodeId, compares: bool) -> Peer<Name> {
    let mut peer = peer(cx.ties.draw(), crate::post::pace(cx, node));
    if compares {
        peer.meet();
    }
    peer
}
