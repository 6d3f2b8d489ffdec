//! An emergency that waits at an heir, for a recipient of whom it has no word.
//!
//! Past a small allowance, notes travel as texts, so that word may be an hour away. The heir keeps the emergency, and sends a spare copy to
//! each shelter that it knows of. The copy waits there for the recipient, and is dropped if they don't come.

use std::time::Duration;

use harbor_bundle::{Call, Instant, Kind, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Role, Stage};
use crate::whereabouts::detours::send_spare;

/// How long a spare waits. By then any note has come, or has been refreshed.
pub const SEARCH_TIME: Duration = Duration::from_secs(4 * 3600);

/// A town flees to a few shelters, and each more costs a journey by radio.
const MOST_SHELTERS: usize = 6;

/// Ten times the emergencies of a whole evacuation. Any more wait for their notes.
const MOST_SEARCHES: usize = 2048;

/// The shelters that each emergency has been copied to, and when that is forgotten.
#[derive(Default)]
pub struct Searches(FxHashMap<(Mailbox, Fingerprint), (Vec<NodeId>, Instant)>);

impl Searches {
    /// Call it whenever the keeper has found nowhere to send a bundle, since it may have heard of more shelters.
    pub fn widen<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let is_young = entry.age(cx.custody.clock.second(cx.now)) < SEARCH_TIME;
        if !entry.lane.is_urgent() || entry.to.home == cx.me || !is_young {
            return;
        }
        let Some(bundle) = cx.custody.bundle(cx.now, key) else { return };
        self.0.retain(|_, (_, until)| cx.now < *until);
        // A call moves on to another desk by itself.
        let is_sought = bundle.envelope.kind == Kind::Emergency && Call::of(&bundle.envelope).is_none();
        if !is_sought || self.0.len() >= MOST_SEARCHES {
            return;
        }
        let (searched, _) =
            self.0.entry((entry.to, entry.fingerprint)).or_insert((Vec::new(), cx.now + SEARCH_TIME));
        for shelter in cx.directory.shelters(entry.to.home) {
            if searched.len() < MOST_SHELTERS
                && !searched.contains(&shelter)
                && cx.routes.has_route(cx.now, shelter)
                && send_spare(cx, &bundle, shelter)
            {
                cx.tally.count("searched");
                searched.push(shelter);
            }
        }
    }
}

/// No first copy ever travels as a repair, so this one is not all that is left of its message.
pub fn is_spare(entry: &Entry) -> bool {
    (entry.role, entry.course.stage, entry.standing()) == (Role::Transit, Stage::Copy, Standing::Repair)
}
