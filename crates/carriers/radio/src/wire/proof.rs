//! The frame with which a node shows its own key to any other machine that has it.
//!
//! A frame under a node's own number proves nothing, as a neighbour whose plan numbers the members otherwise sends those too.

use bytes::Bytes;
use harbor_region::NodeKeys;

use super::keys::{Key, TAG_BYTES, Tag};

/// Drawn by the sender, who so knows an echo of its own.
pub type Mark = [u8; 2];

pub struct Proof {
    pub mark: Mark,
    tag: Tag,
}

fn own_tag(keys: &NodeKeys, mark: Mark) -> Tag {
    Key::own(keys).tag(&[&mark])
}

impl Proof {
    pub fn encode(mark: Mark, keys: &NodeKeys, gossip: &Key) -> Bytes {
        let body = [&mark[..], &own_tag(keys, mark)].concat();
        [&body[..], &gossip.tag(&[b"proof", &body])].concat().into()
    }

    /// `None` unless a node of the region made it.
    pub fn decode(frame: &[u8], gossip: &Key) -> Option<Self> {
        let (&mark, tags) = frame.split_first_chunk()?;
        let (&[tag, check], []) = tags.as_chunks::<TAG_BYTES>() else { return None };
        (gossip.tag(&[b"proof", &mark, &tag]) == check).then_some(Self { mark, tag })
    }

    pub fn is_of(&self, keys: &NodeKeys) -> bool {
        own_tag(keys, self.mark) == self.tag
    }
}
