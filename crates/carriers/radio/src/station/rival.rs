//! Finding out whether another machine on the channel has this node's key.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use rand::RngExt;

use super::{Shared, Station, Task};
use crate::wire::proof::{Mark, Proof};

/// A neighbour with an old plan may send under this node's number for hours.
const PROVE_EVERY: Duration = Duration::from_secs(300);
/// A machine that hears this one may not be heard by it, and so can't ask. It reports a rival for an hour after each proof.
const UNASKED_EVERY: Duration = Duration::from_secs(3000);
/// So that neither restarts nor new plans add to them.
const FIRST_UNASKED: Duration = Duration::from_secs(900);
/// An unasked proof waits until no node has said anything for this long.
const LULL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Rivalry {
    /// When to send a proof, if one is owed.
    pub due: Option<Instant>,
    rests_until: Instant,
    /// When to send one that nobody has asked for. It yields to all else.
    pub unasked_due: Option<Instant>,
    next_unasked: Option<Instant>,
    /// That of this node's proofs.
    mark: Option<Mark>,
}

impl Rivalry {
    pub fn hear_frame(&mut self, now: Instant) {
        self.unasked_due = self.unasked_due.and(Some(now + LULL));
    }
}

impl Station {
    /// Another machine has sent under this node's number. If it has the key too, it answers a proof with its own.
    pub(super) fn suspect_rival(&mut self, now: Instant) {
        if now >= self.rivalry.rests_until {
            (self.rivalry.due, self.rivalry.rests_until, self.seen) = (Some(now), now + PROVE_EVERY, None);
        }
    }

    /// A frame has left. An unasked proof only ever follows another frame, so an idle radio stays silent.
    pub(super) fn note_for_rivals(&mut self, now: Instant, task: Task) {
        let rivalry = &mut self.rivalry;
        if task == Task::Proof {
            (rivalry.due, rivalry.unasked_due, rivalry.next_unasked) =
                (None, None, Some(now + UNASKED_EVERY));
        } else if now >= *rivalry.next_unasked.get_or_insert(now + FIRST_UNASKED) {
            rivalry.unasked_due = Some(now + LULL);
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
