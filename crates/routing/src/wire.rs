//! The one message that routers exchange: a version byte, then a postcard [`Message`].

use bytes::Bytes;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;

/// Holds the links of about 3,000 nodes. More go in further messages.
pub const MAX_MESSAGE_BYTES: usize = 60_000;

/// Keeps any one advert well inside a message.
pub(crate) const MAX_LINKS_PER_NODE: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("link state of an unknown version")]
    Version,
    #[error("malformed link state")]
    Malformed,
    #[error("link state over its size limit")]
    TooLarge,
    #[error("link state from a link that this node is not on")]
    UnknownLink,
}

/// What one end says of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Report {
    Down,
    Up,
    /// Up, but it has dropped repeatedly of late, or this end's disk is failing.
    Shaky,
    /// Up, to a bundle node that speaks no link state.
    Foreign,
    /// Down, and it failed to open in its last planned window.
    Missed,
}

impl Report {
    pub fn is_up(self) -> bool {
        matches!(self, Self::Up | Self::Shaky | Self::Foreign)
    }
}

/// Names a link from one of its ends. Unlike a `LinkId`, it outlasts edits to the region file,
/// which reach nodes at different times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LinkName {
    pub peer: NodeId,
    /// Its place among the links between the same two nodes.
    pub parallel: u16,
}

/// All that one node says of its links. The greater of two adverts is the newer, and comparing
/// contents too means that a sequence number reused after a restart can't split the region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Advert {
    pub origin: NodeId,
    pub sequence: u64,
    /// Sorted. A link that is left out is down.
    pub links: Vec<(LinkName, Report)>,
}

impl Advert {
    /// An upper bound on its encoded size.
    pub fn max_bytes(&self) -> usize {
        16 + 7 * self.links.len()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    /// The sender has just seen the link come up, and asks for all that it lacks.
    pub greeting: bool,
    /// The sender's own uncorrected clock.
    pub plan_micros: Option<i64>,
    pub adverts: Vec<Advert>,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![VERSION]).expect("a vector takes any message").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(Error::TooLarge);
        }
        let [VERSION, body @ ..] = bytes else { return Err(Error::Version) };
        let Ok((message, [])) = postcard::take_from_bytes::<Self>(body) else { return Err(Error::Malformed) };
        if message.adverts.iter().any(|advert| advert.links.len() > MAX_LINKS_PER_NODE) {
            return Err(Error::TooLarge);
        }
        if !message.adverts.iter().all(|advert| advert.links.is_sorted()) {
            return Err(Error::Malformed);
        }
        Ok(message)
    }
}
