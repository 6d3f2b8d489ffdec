//! Letters between two nodes that IP joins. They take no custody and no air, and one may be lost, repeated or overtaken.

use bytes::Bytes;
use harbor_bundle::Lane;
use harbor_region::NodeId;
use harbor_routing::Journey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::mirror::ties::Stamp;
use crate::whereabouts::gossip::Message;

/// More than any path of links has. It ends a circle while nodes disagree.
const MOST_HOPS: u8 = 64;

/// The part of a node that a letter is for. The variant's number is also the letter's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    ToMirror,
    FromMirror,
    Calls,
    Passes,
}

#[derive(Serialize, Deserialize)]
pub struct Letter {
    from: NodeId,
    stamp: Stamp,
    topic: Topic,
    body: Bytes,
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

    pub fn send<D>(self, cx: &mut Context<D>, message: impl FnOnce(Self) -> Message) {
        let journey = Journey { target: self.node, lane: Lane::Text, sealed_bytes: 0 };
        if let Some(hops_left) = self.hops_left.checked_sub(1).filter(|_| cx.routes.reaches(self.node))
            && let Some(step) = cx.routes.route(cx.now, journey)
        {
            let neighbour = cx.routes.graph().contact(step.hop).peer;
            message(Self { hops_left, ..self }).send(cx, neighbour);
        }
    }
}

pub fn send<D>(cx: &mut Context<D>, to: NodeId, topic: Topic, body: &impl Serialize) {
    let letter = Letter { from: cx.me, stamp: cx.ties.stamp(cx.now), topic, body: encode(body) };
    Address::of(to).send(cx, |address| Message::Post(address, letter));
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

/// Whether IP reaches another node by a way that has no window, whose bytes would be scarce.
pub fn is_linked<D>(cx: &mut Context<D>, target: NodeId) -> bool {
    target != cx.me && cx.routes.reaches_lastingly(target)
}
