//! Destinations whose mail a neighbour has had no room for.
//!
//! Such mail may wait for days. Were all of it tried again and again, it would fill the carriers' queues
//! and hold up mail that has room. So one bundle tries now and then, and the rest follow once it is taken.

use std::time::Duration;

use harbor_bundle::{Instant, Lane, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_store::Key;
use rustc_hash::FxHashMap;

use crate::custody::{Entry, Fingerprint, Role};

/// Rests are counted in whole seconds.
pub const SHORTEST_REST: Duration = Duration::from_secs(1);
/// It is well past the pause that a refusal gives a link's lane, or the lane would never be open.
const LONGEST_BY_LINK: Duration = Duration::from_secs(15);
/// By air each try costs the neighbour duty. An emergency's then take at most a third of a duty of 1%.
const LONGEST_FOR_EMERGENCIES: Duration = Duration::from_secs(120);
const LONGEST_BY_AIR: Duration = Duration::from_secs(1800);

/// Mail for any more is held back only by the carriers.
const MAX_DESTINATIONS: usize = 4096;

/// A mailbox and its target. Each lane has its own claim on room, and so has an emergency in any. Repairs are
/// kept apart, as a neighbour with no room still takes a second copy of what it holds.
type Destination = (Mailbox, NodeId, Lane, [bool; 2]);

#[derive(Default)]
pub struct Refusals(FxHashMap<Destination, Refusal>);

struct Refusal {
    since: Instant,
    /// How long a try may go unanswered before another goes.
    patience: Duration,
    next_try: Instant,
    /// The bundle that was refused last. They try in the order of their keys, as one may never fit.
    last: (Key, Fingerprint),
    /// When that order starts again, if no later bundle has tried.
    next_round: Instant,
    /// The bundle whose turn it is. It may go again if it comes back untried.
    trying: Option<Key>,
}

/// The rest before another try, which adds an eighth to the wait so far.
pub fn back_off(waited: Duration, is_by_link: bool, lane: Lane) -> Duration {
    let by_air = if lane == Lane::Emergency { LONGEST_FOR_EMERGENCIES } else { LONGEST_BY_AIR };
    (waited / 8).clamp(SHORTEST_REST, if is_by_link { LONGEST_BY_LINK } else { by_air })
}

impl Refusals {
    pub fn note(&mut self, now: Instant, key: Key, entry: &Entry) {
        let is_noted = |it: &Destination| self.0.len() < MAX_DESTINATIONS || self.0.contains_key(it);
        let Some(destination) = destination(entry).filter(is_noted) else { return };
        let since = self.0.get(&destination).map_or(now, |refusal| refusal.since);
        let [gap, patience] =
            [now - since, Duration::MAX].map(|it| back_off(it, entry.marks.left_by_link(), entry.lane));
        let (next_try, next_round) = (now + gap, now + 2 * gap + SHORTEST_REST);
        self.0.insert(
            destination,
            Refusal { since, patience, next_try, last: (key, entry.fingerprint), next_round, trying: None },
        );
    }

    pub fn is_refused(&self, entry: &Entry) -> bool {
        destination(entry).is_some_and(|it| self.0.contains_key(&it))
    }

    /// How long its destination's mail has been refused.
    pub fn age(&self, now: Instant, entry: &Entry) -> Duration {
        destination(entry)
            .and_then(|it| self.0.get(&it))
            .map_or(Duration::ZERO, |refusal| now - refusal.since)
    }

    /// Lets a bundle try for the rest, or else says how long it must wait.
    pub fn take_turn(&mut self, now: Instant, key: Key, entry: &Entry) -> Result<(), Duration> {
        let Some(refusal) = destination(entry).and_then(|it| self.0.get_mut(&it)) else { return Ok(()) };
        // A newcomer that has the last one's key has not had its turn.
        let is_later = key >= refusal.last.0 && (key, entry.fingerprint) != refusal.last;
        let turn = if is_later { refusal.next_try } else { refusal.next_try.max(refusal.next_round) };
        if now < turn && refusal.trying != Some(key) {
            return Err((turn - now).max(SHORTEST_REST));
        }
        (refusal.next_try, refusal.trying) = (now + refusal.patience, Some(key));
        Ok(())
    }

    /// A bundle has been taken. True if others may have been waiting for that.
    pub fn end(&mut self, entry: &Entry) -> bool {
        !self.0.is_empty() && destination(entry).is_some_and(|it| self.0.remove(&it).is_some())
    }

    /// Forgets those that no bundle has tried for long.
    pub fn shrink(&mut self, now: Instant) {
        self.0.retain(|_, refusal| now < refusal.next_try.max(refusal.next_round) + refusal.patience);
        self.0.shrink_to(2 * self.0.len());
    }
}

/// A note takes no room at its target, and may be what makes some.
fn destination(entry: &Entry) -> Option<Destination> {
    let destination = (
        entry.to,
        entry.course.target,
        entry.lane,
        [entry.marks.is_emergency(), entry.standing() == Standing::Repair],
    );
    (entry.role != Role::Note).then_some(destination)
}
