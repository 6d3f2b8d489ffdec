//! An emergency that dies with a relay would wait 100 s for its origin's first repair. So the node before that relay keeps it in
//! memory for a while, and sends it again if the relay is found down without having been heard since.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant};
use harbor_routing::Hop;
use harbor_store::{Disk, Key};

use crate::context::Context;
use crate::custody::Entry;

/// By then its origin is about to send it again.
const LIFE: Duration = Duration::from_secs(90);
/// A relay that is heard this much later has most likely passed it on.
const PASSING: Duration = Duration::from_secs(5);
/// The latest so many, in about 100 KiB.
const MOST: usize = 256;

#[derive(Default)]
pub struct Escorts(VecDeque<(Instant, Hop, Bundle)>);

impl Escorts {
    /// For a bundle that a radio neighbour has taken, before it is let go.
    pub fn note_handed<D: Disk>(&mut self, cx: &mut Context<D>, hop: Hop, key: Key, entry: &Entry) {
        if entry.is_first_emergency()
            && cx.routes.graph().contact(hop).peer != entry.course.target
            && let Some(mut bundle) = cx.custody.peek(cx.now, key)
        {
            // A slice would keep the store's whole buffer alive.
            bundle.envelope.sealed = Bytes::copy_from_slice(&bundle.envelope.sealed);
            self.0.retain(|&(at, ..)| cx.now - at < LIFE);
            self.0.drain(..self.0.len().saturating_sub(MOST - 1));
            self.0.push_back((cx.now, hop, bundle));
        }
    }

    /// Call it when routes have changed.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>, heard_at: impl Fn(Hop) -> Option<Instant>) {
        self.0.retain(|(at, hop, bundle)| {
            let waited = cx.now - *at;
            let is_in_doubt = waited < LIFE && heard_at(*hop).is_some_and(|heard| heard - *at < PASSING);
            let is_lost = is_in_doubt && cx.routes.is_down(*hop);
            if is_lost && cx.take_in(Bundle { age: bundle.age + waited, ..bundle.clone() }).is_some() {
                cx.tally.count("sent_for_relay");
            }
            is_in_doubt && !is_lost
        });
    }

    pub fn shrink(&mut self, now: Instant) {
        self.0.retain(|&(at, ..)| now - at < LIFE);
        self.0.shrink_to_fit();
    }
}
