//! Finding out whether another machine on the channel has this node's key.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use rand::RngExt;

use super::{Shared, Station};
use crate::wire::proof::{Mark, Proof};

/// A neighbour with an old plan may send under this node's number for hours.
const PROVE_EVERY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Rivalry {
    /// When to send a proof, if one is owed.
    pub due: Option<Instant>,
    rests_until: Instant,
    /// That of this node's proofs.
    mark: Option<Mark>,
}

impl Station {
    /// Another machine has sent under this node's number. If it has the key too, it answers a proof with its own.
    pub(super) fn suspect_rival(&mut self, now: Instant) {
        if now >= self.rivalry.rests_until {
            (self.rivalry.due, self.rivalry.rests_until, self.seen) = (Some(now), now + PROVE_EVERY, None);
        }
    }

    pub(super) fn prove(&mut self, shared: &mut Shared) -> Bytes {
        let mark = *self.rivalry.mark.get_or_insert_with(|| shared.rng.random());
        Proof::encode(mark, &shared.keys, &self.gossip_key)
    }

    pub(super) fn receive_proof(&mut self, now: Instant, proof: Proof, shared: &mut Shared) {
        if Some(proof.mark) != self.rivalry.mark && proof.is_of(&shared.keys) {
            shared.rival_heard_at = Some(now);
            self.suspect_rival(now);
        }
    }
}
