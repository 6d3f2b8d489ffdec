//! Rolls that a shelter repeats too often for the air.
//!
//! A shelter that counts on links all the way to a keeper repeats its roll every minute. It can't see that those links
//! are cut beyond the border, so the border thins the repeats.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Standing, Trail};
use harbor_region::NodeId;

use crate::custody::Fingerprint;
use crate::whereabouts::tells_of_moves;

/// The same roll takes the air once in each term.
const TERM: Duration = Duration::from_secs(3600);
/// An older one has not come straight over links, and may be the only one.
const OLDEST: Duration = Duration::from_secs(60);
const MOST_ROLLS: usize = 1 << 14;

type Roll = (u32, NodeId, Trail);

#[derive(Default)]
pub struct Repeats {
    taken: BTreeSet<Roll>,
    term_end: Instant,
}

impl Repeats {
    pub fn has_taken(&self, now: Instant, bundle: &Bundle) -> bool {
        now < self.term_end && roll(bundle).is_some_and(|roll| self.taken.contains(&roll))
    }

    /// For a bundle that needs the air here.
    pub fn note_taken(&mut self, now: Instant, bundle: &Bundle) {
        if self.term_end <= now || self.taken.len() >= MOST_ROLLS {
            *self = Self { taken: BTreeSet::new(), term_end: now + TERM };
        }
        self.taken.extend(roll(bundle));
    }
}

/// Whether its shelter will say the same again.
pub(super) fn is_refresh(Bundle { envelope, route, age }: &Bundle) -> bool {
    envelope.kind == Kind::Note
        && route.standing != Standing::Repair
        && *age < OLDEST
        && tells_of_moves(&envelope.sealed)
}

fn roll(bundle @ Bundle { envelope, route, .. }: &Bundle) -> Option<Roll> {
    is_refresh(bundle).then(|| (Fingerprint::of(envelope.id()).0, route.target, route.trail))
}
