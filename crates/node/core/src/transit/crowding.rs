//! Files and texts that would pass through a store with little room.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_routing::{Crowded, Journey};
use harbor_store::{Disk, Key};

use super::{Transit, journey};
use crate::context::Context;
use crate::custody::{Claim, Custody, Place, Role, is_file};

/// A file that has been refused for this long waits for something other than its turn.
const STUCK_AFTER: Duration = Duration::from_secs(60);
/// They have had no room for this long before others are told, and for at most so long after the last was refused.
const HOLD_DOWN: Duration = Duration::from_secs(20);
const LAPSE: Duration = Duration::from_secs(600);

/// The mail for other nodes that this one has had no room for.
#[derive(Default)]
pub struct Crowding {
    /// Of texts, and of files.
    shortages: [Option<Shortage>; 2],
    /// When a link of this node last came up. What was stuck before that may be so no more.
    pub linked_at: Instant,
}

struct Shortage {
    since: Instant,
    last: Instant,
    least_bytes: u64,
}

impl Crowding {
    pub fn note_refusal(&mut self, now: Instant, sealed_bytes: u64) {
        let first = Shortage { since: now, last: now, least_bytes: sealed_bytes };
        let shortage = self.shortages[usize::from(is_file(sealed_bytes))].get_or_insert(first);
        (shortage.last, shortage.least_bytes) = (now, shortage.least_bytes.min(sealed_bytes));
    }

    /// What should go round this node.
    pub fn review<D: Disk>(&mut self, now: Instant, custody: &Custody<D>) -> Option<Crowded> {
        let [of_texts, of_files] = self.shortages.each_mut().map(|shortage| {
            shortage.take_if(|it| {
                now - it.last >= LAPSE || custody.has_room_to_pass(Claim::Bulk, it.least_bytes)
            });
            shortage.as_ref().is_some_and(|it| it.last - it.since >= HOLD_DOWN)
        });
        of_texts.then_some(Crowded::Texts).or(of_files.then_some(Crowded::Files))
    }
}

impl Transit {
    /// Whether a file would take the last room while another is on its way by the same hop. That room must be left to
    /// those which come the other way, or two small relays would fill with files for each other.
    pub(super) fn has_file_ahead<D: Disk>(&self, cx: &mut Context<D>, file: Journey) -> bool {
        let is_tight = cx.custody.passes_alone(file.sealed_bytes.into());
        let Some(step) = is_tight.then(|| cx.routes.route(cx.now, file)).flatten() else { return false };
        (0..cx.custody.index.end() as u32).map(Key).any(|key| {
            let Some(entry) = cx.custody.index.get(key).filter(|it| it.role == Role::Transit) else {
                return false;
            };
            let other = journey(cx, key, &entry);
            is_file(other.sealed_bytes.into())
                && matches!(entry.place, Place::Queued | Place::Leaving(_) | Place::Parked(_))
                && self.refusals.age(cx.now, &entry).min(cx.now - self.crowding.linked_at) < STUCK_AFTER
                && cx.routes.route(cx.now, other).is_some_and(|its| its.hop == step.hop)
        })
    }
}
