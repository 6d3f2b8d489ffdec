//! The frame with which a modem says that it has started. Its form is the same in every later version,
//! so that a node can tell its operator of a neighbour that needs an upgrade.

use bytes::Bytes;

use super::keys::Key;
use super::{Member, VERSION};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub version: u8,
    pub from: Member,
}

impl Hello {
    pub fn encode(from: Member, gossip: &Key, channel: &str) -> Bytes {
        let body = [&[VERSION][..], &from.to_be_bytes()].concat();
        [&body[..], &gossip.tag(&[b"hello", &body, channel.as_bytes()])].concat().into()
    }

    /// `None` unless it is an authentic one.
    pub fn decode(frame: &[u8], gossip: &Key, channel: &str) -> Option<Self> {
        let (body, tag) = frame.split_last_chunk()?;
        let [version, high, low] = *body else { return None };
        (gossip.tag(&[b"hello", body, channel.as_bytes()]) == *tag)
            .then_some(Self { version, from: Member::from_be_bytes([high, low]) })
    }
}
