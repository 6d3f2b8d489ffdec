//! The files that a modem has half sent or half received, as the next start needs them to go on.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Station;
use crate::link::inbound::{PARTIAL_LASTS, Part};
use crate::link::outbound::Stub;

/// Less is not worth a write to the disk.
const LEAST_KEPT_FRAGMENTS: u32 = 16;

#[derive(Serialize, Deserialize)]
pub struct Kept {
    channel: String,
    peer: NodeId,
    left: Duration,
    half: Half,
}

#[derive(Serialize, Deserialize)]
enum Half {
    Sent(Stub),
    Received(Part),
}

impl Kept {
    /// It differs whenever a write would gain something.
    pub fn progress(&self) -> (u16, u32) {
        match &self.half {
            Half::Sent(stub) => (stub.nonce, 0),
            Half::Received(part) => (part.nonce, part.fragments),
        }
    }
}

impl Station {
    pub fn kept(&self, now: Instant) -> impl Iterator<Item = Kept> {
        let going = self.outbound.iter().filter_map(|batch| Some((batch.to, batch.stub()?, PARTIAL_LASTS)));
        let sent = self
            .shelf
            .iter(now)
            .chain(going)
            .filter(|(_, stub, _)| stub.lane == Lane::Bulk && stub.fragments >= LEAST_KEPT_FRAGMENTS)
            .map(|(to, stub, left)| (to, Half::Sent(stub), left));
        let received = self.inbound.parts(now, Lane::Bulk, LEAST_KEPT_FRAGMENTS);
        sent.chain(received.map(|(from, part, left)| (from, Half::Received(part), left))).map(
            |(member, half, left)| Kept {
                channel: self.channel.name.clone(),
                peer: self.contact(member).peer,
                left,
                half,
            },
        )
    }

    pub fn is_for(&self, kept: &Kept) -> bool {
        kept.channel == self.channel.name && self.members.contains_key(&kept.peer)
    }

    pub fn restore(&mut self, now: Instant, Kept { peer, left, half, .. }: Kept) {
        let (member, lapses_at) = (self.members[&peer], now + left.min(PARTIAL_LASTS));
        match half {
            Half::Sent(stub) => self.shelf.put(member, stub, lapses_at),
            Half::Received(part) => self.inbound.restore(now, member, part, lapses_at),
        }
    }
}
