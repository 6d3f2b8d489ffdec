//! What the node lends to each of its parts for a turn.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane, Mailbox};
use harbor_region::NodeId;
use harbor_routing::{Journey, Router};
use harbor_store::{Disk, Key};

use crate::custody::{Custody, Rank, is_file};
use crate::mirror::Duplicates;
use crate::mirror::ties::Ties;
use crate::status::Tally;
use crate::upkeep::Changes;
use crate::whereabouts::{Claimant, Directory};

/// A file that is refused for this long waits for more than its turn. By air a needless copy is dear, so there it waits for this
/// part of its life.
const UNSTORED_AFTER: Duration = Duration::from_secs(30);
const UNSTORED_BY_AIR_AFTER: u32 = 16;

pub struct Context<'a, D> {
    pub now: Instant,
    pub me: NodeId,
    pub custody: &'a mut Custody<D>,
    pub directory: &'a mut Directory,
    pub changes: &'a mut Changes,
    pub routes: &'a mut Router,
    pub ties: &'a mut Ties,
    pub duplicates: &'a mut Duplicates,
    pub tally: &'a mut Tally,
}

impl<D: Disk> Context<'_, D> {
    /// Takes custody of a bundle that is not kept for repair here, unless there is no room.
    pub fn take_in(&mut self, bundle: Bundle) -> Option<Key> {
        let journey = journey_of(&bundle);
        self.custody.take_in(self.now, bundle.clone(), || false).or_else(|| {
            let to = bundle.envelope.to;
            if self.can_leave(to, journey) {
                return self.custody.take_in(self.now, bundle, || true);
            }
            if self.may_bulk_wait_for_air(&bundle, journey) || self.is_to_be_ferried(to, journey) {
                return self.custody.take_in_bulk_to_wait(self.now, bundle);
            }
            self.may_wait_for_air(to, journey).then(|| self.custody.take_in_to_wait(self.now, bundle))?
        })
    }

    /// Takes custody in place of a node that has fallen silent, unless there is no room.
    pub fn take_over(&mut self, bundle: Bundle, rank: Rank) -> Option<Key> {
        let journey = journey_of(&bundle);
        // Files use the reserve one at a time, so one that stayed in it would keep all others out.
        let key = match is_file(journey.sealed_bytes.into()) && !self.can_leave(bundle.envelope.to, journey) {
            true => self.custody.take_over_to_wait(self.now, bundle.clone(), rank),
            false => self.custody.take_over(self.now, bundle.clone(), rank),
        };
        key.is_none().then(|| self.show_unstored(bundle));
        key
    }

    /// For a bundle that has found no room. Whoever has it must keep it and try again, but a recipient who is attached
    /// here need not wait for that, and nor need a file that could go on. True if it does.
    pub fn show_unstored(&mut self, bundle: Bundle) -> bool {
        let sealed_bytes = bundle.envelope.sealed.len() as u64;
        if bundle.route.target == self.me && self.custody.is_too_large_to_wait(sealed_bytes) {
            self.changes.oversized.push(bundle.clone());
        }
        if self.directory.is_attended(bundle.envelope.to) {
            self.changes.unstored.push(bundle);
            return false;
        }
        let (to, journey) = (bundle.envelope.to, journey_of(&bundle));
        if !is_file(journey.sealed_bytes.into()) || self.custody.store_stats().failing {
            return false;
        }
        let patience = if self.can_leave(to, journey) {
            UNSTORED_AFTER
        } else if self.is_for_air(self.onward(to, journey)) {
            bundle.envelope.lifetime.pace() / UNSTORED_BY_AIR_AFTER
        } else {
            return false;
        };
        let has_passed = self.custody.pass_unstored(self.now, bundle, patience);
        has_passed.then(|| self.tally.count("passed_unstored")).is_some()
    }

    /// Routes count on a relay for a file that is too large to wait in its store. A ferry's links are never up together,
    /// so such a file passes it by waiting for the next window.
    fn is_to_be_ferried(&mut self, to: Mailbox, journey: Journey) -> bool {
        let journey = self.onward(to, journey);
        self.custody.is_too_large_to_wait(journey.sealed_bytes.into())
            && self.routes.may_be_ferry()
            && self.routes.route(self.now, journey).is_some_and(|step| self.routes.awaits_window(step))
    }

    /// No radio takes a text at once. But routes don't know of a store that absent people's mail has filled, and that must
    /// not close the way by its modem.
    fn may_wait_for_air(&mut self, to: Mailbox, journey: Journey) -> bool {
        let journey = self.onward(to, journey);
        journey.lane == Lane::Text
            && self.custody.has_room_to_wait(to, journey.target, journey.sealed_bytes.into())
            && self.is_for_air(journey)
    }

    /// The same for bulk.
    fn may_bulk_wait_for_air(&mut self, bulk: &Bundle, journey: Journey) -> bool {
        journey.lane == Lane::Bulk
            && self.custody.has_room_for_bulk_to_wait(bulk)
            && self.is_for_air(self.onward(bulk.envelope.to, journey))
    }

    /// A keeper sends mail on to where its resident is.
    fn onward(&self, to: Mailbox, journey: Journey) -> Journey {
        match Vec::from_iter(self.directory.claimants(to))[..] {
            [Claimant { at, .. }] if journey.target == self.me => Journey { target: at, ..journey },
            _ => journey,
        }
    }

    /// Whether its next hop is a radio that works.
    fn is_for_air(&mut self, journey: Journey) -> bool {
        journey.target != self.me
            && self.routes.route(self.now, journey).is_some_and(|step| {
                !step.is_blocked && !step.has_window && self.routes.graph().is_metered(step.hop.from)
            })
    }

    /// A bundle whose target has no route goes to its keeper.
    pub fn target_in_effect(&mut self, to: Mailbox, target: NodeId) -> NodeId {
        if self.routes.has_route(self.now, target) {
            target
        } else {
            self.routes.keeper(self.now, to.home).unwrap_or(target)
        }
    }

    /// Whether a bundle that came now would leave again at once. At its target it stays until each claimant has it.
    pub fn can_leave(&mut self, to: Mailbox, journey: Journey) -> bool {
        let journey = Journey { target: self.target_in_effect(to, journey.target), ..journey };
        if journey.target != self.me {
            return self.routes.is_flowing(self.now, journey);
        }
        let mut claimants = self.directory.claimants(to).peekable();
        let is_served = |Claimant { at, app, .. }| {
            app.is_some()
                || self.custody.is_within_share_of(to, at, journey.sealed_bytes.into())
                    && self.routes.is_flowing(self.now, Journey { target: at, ..journey })
        };
        claimants.peek().is_some() && claimants.all(is_served)
    }

    /// Whether the mailbox's share is used up by mail that this node has yet to send on to where its residents are.
    pub fn is_backed_up(&self, to: Mailbox, sealed_bytes: u32) -> bool {
        let mut claimants = self.directory.claimants(to).peekable();
        let is_full = |Claimant { at, .. }| {
            at != self.me && !self.custody.is_within_share_of(to, at, sealed_bytes.into())
        };
        claimants.peek().is_some() && claimants.all(is_full)
    }
}

fn journey_of(bundle: &Bundle) -> Journey {
    Journey {
        target: bundle.route.target,
        lane: bundle.lane(),
        sealed_bytes: bundle.envelope.sealed.len() as u32,
    }
}
