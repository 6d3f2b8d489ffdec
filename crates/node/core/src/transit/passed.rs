//! Bundles that a neighbour with a failing disk has in its memory, and passes on from there.
//!
//! This node is still their custodian, so it must hand them over again. But each such copy travels all the rest of the
//! way, so they go ever less often until the neighbour is well, has lost its memory, or is no longer the way.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_routing::Hop;
use harbor_store::Key;
use rustc_hash::FxHashMap;

use super::refusals::SHORTEST_REST;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint};

/// A rest is as long as the bundle's age, within these limits.
const RESTS_BY_LINK: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];
const RESTS_BY_AIR: [Duration; 2] = [Duration::from_secs(600), Duration::from_secs(4 * 3600)];

#[derive(Default)]
pub struct Passed(FxHashMap<Key, Passage>);

struct Passage {
    /// The key may pass to another bundle.
    whose: Fingerprint,
    hop: Hop,
    until: Instant,
}

impl Passed {
    pub fn note<D>(&mut self, cx: &Context<D>, key: Key, entry: &Entry, hop: Hop) {
        let [least, most] = if cx.routes.graph().is_metered(hop.from) { RESTS_BY_AIR } else { RESTS_BY_LINK };
        let until = cx.now + entry.age(cx.custody.clock.second(cx.now)).clamp(least, most);
        self.0.insert(key, Passage { whose: entry.fingerprint, hop, until });
    }

    /// Lets a bundle take this hop, or else says how long it must rest.
    pub fn take_turn<D>(&self, cx: &Context<D>, key: Key, entry: &Entry, hop: Hop) -> Result<(), Duration> {
        let is_same = |it: &&Passage| (it.whose, it.hop) == (entry.fingerprint, hop) && cx.now < it.until;
        let Some(passage) = self.0.get(&key).filter(is_same) else { return Ok(()) };
        // No word of a neighbour's disk comes by air, or across a border.
        let graph = cx.routes.graph();
        let peer = graph.contact(hop).peer;
        let is_well = !graph.is_metered(hop.from) && !graph.is_guest(peer) && !cx.routes.is_ailing(peer);
        if is_well { Ok(()) } else { Err((passage.until - cx.now).max(SHORTEST_REST)) }
    }

    /// The neighbour on this hop may have restarted.
    pub fn forget(&mut self, hop: Hop) {
        self.0.retain(|_, passage| passage.hop != hop);
    }

    pub fn shrink(&mut self, now: Instant) {
        self.0.retain(|_, passage| now < passage.until);
        self.0.shrink_to(2 * self.0.len());
    }
}
