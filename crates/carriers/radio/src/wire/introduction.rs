//! The frame with which a modem on a shared channel gives its county's secret to one member of another county.
//!
//! It is sealed under the two nodes' own key. The tag is of the plain secret and also chooses the pad, as in SIV, so it needs
//! no nonce, and a replay tells only what is still true.

use bytes::Bytes;

use super::Member;
use super::keys::{Key, Secret, Tag};

pub const BYTES: usize = 5 + size_of::<Secret>() + size_of::<Tag>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Introduction {
    pub from: Member,
    pub to: Member,
    /// The sender wants one in return.
    pub asks: bool,
    pub secret: Secret,
}

impl Introduction {
    pub fn encode(&self, link: &Key, channel: &str) -> Bytes {
        let head = [&self.from.to_be_bytes()[..], &self.to.to_be_bytes(), &[self.asks.into()]].concat();
        let key = link.derive(&[b"introduction", channel.as_bytes()]);
        let tag = key.tag(&[&head, &self.secret]);
        [&head[..], &masked(self.secret, &key, tag), &tag].concat().into()
    }

    /// The sender that it names, if it may be one for this member.
    pub fn sender(frame: &[u8], to: Member) -> Option<Member> {
        let frame: &[u8; BYTES] = frame.try_into().ok()?;
        (frame[2..4] == to.to_be_bytes() && frame[4] <= 1)
            .then(|| Member::from_be_bytes([frame[0], frame[1]]))
    }

    /// `None` unless it is an authentic one.
    pub fn decode(frame: &[u8], to: Member, link: &Key, channel: &str) -> Option<Self> {
        let (from, (rest, &tag)) = (Self::sender(frame, to)?, frame.split_last_chunk()?);
        let (head, &sealed) = rest.split_last_chunk()?;
        let key = link.derive(&[b"introduction", channel.as_bytes()]);
        let secret = masked(sealed, &key, tag);
        (key.tag(&[head, &secret]) == tag).then_some(Self { from, to, asks: head[4] == 1, secret })
    }
}

fn masked(secret: Secret, key: &Key, tag: Tag) -> Secret {
    let pad = key.secret(&[b"pad", &tag]);
    std::array::from_fn(|place| secret[place] ^ pad[place])
}
