//! A sender's `Release`, on its way back to the nodes that they have left.
//!
//! Each of those keeps its copy for repair, as a move is no proof that any other node has one. The word goes only by IP,
//! and only once. A copy that it misses costs room and some repairs until it expires.

use harbor_bundle::BundleId;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use super::gossip::Message;
use crate::context::Context;
use crate::custody::{Entry, Place, Sender};
use crate::post::Address;

#[derive(Serialize, Deserialize)]
pub struct Release {
    sender: [u8; 8],
    id: BundleId,
}

/// Tells the node that the sender came here from.
pub fn pass_back<D: Disk>(cx: &mut Context<D>, sender: Sender, id: BundleId) {
    if let Some(node) =
        cx.directory.get(sender).and_then(|known| known.previous).filter(|&node| node != cx.me)
    {
        Address::of(node).send(cx, |to| Message::Release(to, Release { sender: sender.0, id }));
    }
}

impl Release {
    /// It is only a node's word, so it counts only for a copy that has left, and a sender who has too.
    pub(super) fn obey<D: Disk>(self, cx: &mut Context<D>) {
        let sender = Sender(self.sender);
        let is_spare =
            |entry: &Entry| entry.is_own() && (matches!(entry.place, Place::Kept(_)) || entry.tries > 0);
        if cx.directory.get(sender).is_some_and(|known| known.place(cx.me) != cx.me)
            && let Some((key, record)) = cx.custody.find(self.id, is_spare)
            && record.sender == Some(sender)
        {
            cx.tally.count("released_from_afar");
            cx.custody.discard(key);
            pass_back(cx, sender, self.id);
        }
    }
}
