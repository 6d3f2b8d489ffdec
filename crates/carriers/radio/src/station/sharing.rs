//! A channel that counties share.
//!
//! All its members must read every frame to take turns. So each county checks its frames there under a secret that it gives to
//! the other counties' members, in `introductions`. News has a tag of its own, under its county's gossip key.

use bytes::Bytes;
use harbor_carrier::Event;
use harbor_region::Channel;

use super::{Shared, Station};
use crate::wire::Member;
use crate::wire::frame::{Broadcast, Frame};
use crate::wire::keys::{Key, Secret, TAG_BYTES, Tag};

pub(super) fn county_secret(gossip: &Key, channel: &Channel) -> Secret {
    gossip.secret(&[b"shared channel", channel.name.as_bytes()])
}

pub(super) fn frame_key(gossip: &Key, channel: &Channel, is_shared: bool) -> Key {
    if is_shared { Key::of_county(&county_secret(gossip, channel)) } else { *gossip }
        .for_frames(&channel.name)
}

impl Station {
    pub(super) fn news_tag_bytes(&self) -> usize {
        if self.is_shared { TAG_BYTES } else { 0 }
    }

    fn news_tag(&self, from: Member, serial: u32, news: &[u8]) -> Tag {
        let key = frame_key(&self.gossip_key, &self.channel, false).derive(&[b"shared news"]);
        key.tag(&[&from.to_be_bytes(), &serial.to_be_bytes(), news])
    }

    /// For news that has just been put in the outbox.
    pub(super) fn tag_news(&mut self) {
        if let Some((Broadcast { serial, bytes }, urgency)) = self.news.unsent.take_if(|_| self.is_shared) {
            let bytes = [&bytes[..], &self.news_tag(self.me, serial, &bytes)].concat().into();
            self.news.unsent = Some((Broadcast { serial, bytes }, urgency));
        }
    }

    /// A frame's news, if it is this county's.
    pub(super) fn own_news(&self, frame: &Frame, is_tagged: bool) -> Option<Broadcast> {
        let Some(Broadcast { serial, bytes }) = frame.news.as_ref().filter(|_| is_tagged) else {
            return frame.news.clone();
        };
        let (news, tag) = bytes.split_last_chunk()?;
        (self.news_tag(frame.from, *serial, news) == *tag)
            .then(|| Broadcast { serial: *serial, bytes: bytes.slice_ref(news) })
    }

    /// A neighbour's plan may be from the other side of the treaty, and this may be the only way to get it the later one.
    pub(super) fn hear_other_plan(&self, bytes: &Bytes, shared: &mut Shared) -> Option<()> {
        let key = frame_key(&self.gossip_key, &self.channel, !self.is_shared);
        let frame = Frame::decode(bytes, &key, self.members.len())?.ok()?;
        let bytes = self.own_news(&frame, !self.is_shared)?.bytes;
        let from = if usize::from(frame.from) < self.members.len() { frame.from } else { self.me };
        shared.events.push_back(Event::Hearsay { from: self.contact(from), bytes });
        Some(())
    }
}
