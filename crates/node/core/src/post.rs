//! Letters between two nodes that IP joins. They take no custody and no air, and one may be lost, repeated or overtaken.

use std::time::Duration;

use bytes::Bytes;
use harbor_region::NodeId;
use harbor_routing::Errand;
use harbor_sync::Pace;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::mirror::ties::Stamp;
use crate::whereabouts::gossip::Message;

/// More than any path of links has. It ends a circle while nodes disagree.
const MOST_HOPS: u8 = 64;
/// Set in the count of hops of a message that goes with emergencies.
const URGENT: u8 = 0x80;
/// A way is slow if a full message takes longer than this on it. A message for it then has about what crosses in this time.
const BRISK: Duration = Duration::from_millis(250);
const LEAST_MESSAGE_BYTES: usize = 1024;

/// The part of a node that a letter is for. The variant's number is also the letter's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    ToMirror,
    FromMirror,
    Calls,
    Passes,
    Files,
    Receipts,
    ToDock,
    FromDock,
}

#[derive(Serialize, Deserialize)]
pub struct Letter {
    from: NodeId,
    stamp: Stamp,
    topic: Topic,
    body: Bytes,
}

impl Letter {
    pub fn errand(&self, to: NodeId) -> Errand {
        match self.topic {
            Topic::ToMirror | Topic::FromMirror | Topic::ToDock | Topic::FromDock => {
                Errand::Copies([self.from, to])
            }
            Topic::Calls => Errand::Calls([self.from, to]),
            Topic::Passes | Topic::Files | Topic::Receipts => Errand::Word,
        }
    }
}

/// For a message that goes only towards one node, and only while IP reaches that.
#[derive(Serialize, Deserialize)]
pub struct Address {
    pub node: NodeId,
    hops_left: u8,
}

impl Address {
    pub fn of(node: NodeId) -> Self {
        Self { node, hops_left: MOST_HOPS }
    }

    pub fn is_urgent(&self) -> bool {
        self.hops_left & URGENT != 0
    }

    pub fn send<D>(self, cx: &mut Context<D>, message: impl FnOnce(Self) -> Message) {
        if self.hops_left & !URGENT > 0
            && let Some(neighbour) = cx.routes.next_for_letter(cx.now, self.node)
        {
            message(Self { hops_left: self.hops_left - 1, ..self }).send(cx, neighbour);
        }
    }
}

pub fn send<D>(cx: &mut Context<D>, to: NodeId, topic: Topic, body: &impl Serialize) {
    send_as(cx, to, topic, false, body);
}

/// An urgent letter goes with emergencies on each link, and takes along the earlier ones on its topic between the same two nodes.
pub fn send_as<D>(cx: &mut Context<D>, to: NodeId, topic: Topic, is_urgent: bool, body: &impl Serialize) {
    let letter = Letter { from: cx.me, stamp: cx.ties.stamp(cx.now), topic, body: encode(body) };
    let hops_left = if is_urgent { MOST_HOPS | URGENT } else { MOST_HOPS };
    Address { node: to, hops_left }.send(cx, |address| Message::Post(address, letter));
}

/// For a sync by letters. A slow way gets little at a time, and long to answer.
pub fn pace<D>(cx: &mut Context<D>, to: NodeId) -> Pace {
    let Some(way) = cx.routes.own_way(to) else { return Pace::LINK };
    let crossing = Duration::from_secs_f64(Pace::LINK.message_bytes as f64 / way.bytes_per_s as f64);
    if crossing <= BRISK {
        return Pace::LINK;
    }
    let message_bytes = ((way.bytes_per_s as f64 * BRISK.as_secs_f64()) as usize).max(LEAST_MESSAGE_BYTES);
    let first_wait = Pace::LINK.first_wait + 2 * (way.delay + crossing);
    Pace {
        message_bytes,
        most_under_way: 2,
        first_wait,
        longest_wait: Pace::LINK.longest_wait.max(4 * first_wait),
    }
}

pub fn encode(body: &impl Serialize) -> Bytes {
    postcard::to_allocvec(body).expect("a letter always encodes").into()
}

pub fn deliver<D>(cx: &mut Context<D>, letter: Letter) {
    if letter.from != cx.me && letter.from.index() < cx.routes.reach().len() {
        cx.ties.note_letter(letter.from, letter.stamp);
        cx.changes.letters.push(letter);
    }
}

/// The letters that have come on a topic, each with its sender. Ask in every turn, as none is kept for a later one.
pub fn take<D, T: DeserializeOwned>(cx: &mut Context<D>, topic: Topic) -> Vec<(NodeId, T)> {
    let letters = cx.changes.letters.extract_if(.., |letter| letter.topic == topic);
    let read = |Letter { from, body, .. }| {
        Some((from, postcard::from_bytes(&body).inspect_err(|_| cx.tally.drop("malformed_gossip")).ok()?))
    };
    letters.filter_map(read).collect()
}

pub fn has_any<D>(cx: &Context<D>, topic: Topic) -> bool {
    cx.changes.letters.iter().any(|letter| letter.topic == topic)
}

/// Whether IP reaches another node by a way that has no window, whose bytes would be scarce.
pub fn is_linked<D>(cx: &mut Context<D>, target: NodeId) -> bool {
    target != cx.me && cx.routes.reaches_lastingly(target)
}
