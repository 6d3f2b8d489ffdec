//! Names to the router the nodes that emergencies wait here for, so that it tests whatever bars the way to them.
//! One that waits for a window keeps its place there, and sends a copy by any way that has none.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Route, Standing, Trail};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::journey;
use super::stuck::is_call;
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Place, Role, Stage};
use crate::whereabouts::spares::Original;

/// Word of a recipient's move changes no route, and challenges must be renewed.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
/// After a new emergency or a change of routes.
const LEAST_GAP: Duration = Duration::from_millis(500);
/// For this long, each review also has the keeper look for a recipient of whom it has no word.
const SEARCHING: Duration = Duration::from_secs(60);
/// A window that is further off than this is worth a copy by air.
const WINDOW_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Seeking {
    emergencies: FxHashMap<(Key, Fingerprint), Sought>,
    reviewed_at: Instant,
    epoch: Option<u64>,
}

#[derive(Default)]
struct Sought {
    routed_at: Instant,
    /// The nodes by way of which copies have gone round a window.
    doors: Vec<NodeId>,
}

impl Seeking {
    /// For a bundle that is about to be routed.
    pub fn note(&mut self, now: Instant, key: Key, entry: &Entry) {
        if entry.is_first_emergency() && entry.role != Role::Note {
            let sought = self.emergencies.entry((key, entry.fingerprint)).or_insert_with(|| {
                self.epoch = None;
                Sought::default()
            });
            sought.routed_at = now;
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let gap = if self.epoch.is_some() { REVIEW_EVERY } else { LEAST_GAP };
        (!self.emergencies.is_empty()).then(|| self.reviewed_at + gap)
    }

    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.epoch.take_if(|epoch| *epoch != cx.routes.epoch());
        if self.deadline().is_none_or(|due| cx.now < due) {
            return;
        }
        let mut targets = BTreeSet::new();
        self.emergencies.retain(|&(key, whose), sought| {
            let entry = cx.custody.index.get(key).filter(|it| it.fingerprint == whose);
            let Some(entry) = entry.filter(|it| !matches!(it.place, Place::Kept(_))) else { return false };
            targets.extend(awaited(cx, key, &entry));
            go_round_window(cx, key, &entry, &mut sought.doors);
            if entry.course.target.is_abroad()
                && matches!(entry.place, Place::Parked(_))
                && entry.trail != Trail::NONE
            {
                cx.routes.seek_borders(cx.now);
            }
            if entry.place == Place::Mailbox
                && (REVIEW_EVERY / 2..SEARCHING).contains(&(cx.now - sought.routed_at))
                && cx.directory.claimants(entry.to).next().is_none()
            {
                cx.changes.mailboxes.insert(entry.to);
            }
            true
        });
        cx.routes.seek(cx.now, targets);
        (self.reviewed_at, self.epoch) = (cx.now, Some(cx.routes.epoch()));
    }
}

/// Its route passed over that way for a doubt about fiber, a wrong clock or a budget, which nodes on the way would do again. So the
/// copy is bound for a node on it, and goes on from there. As a repair, it makes no further copy.
fn go_round_window<D: Disk>(
    cx: &mut Context<D>,
    key: Key,
    entry: &Entry,
    doors: &mut Vec<NodeId>,
) -> Option<()> {
    let journey = journey(cx, key, entry);
    let may_wait = cx.routes.graph().has_windows() && matches!(entry.place, Place::Leaving(_));
    (may_wait && !journey.target.is_abroad()).then_some(())?;
    let step = cx.routes.route(cx.now, journey)?;
    (cx.routes.awaits_window(step) && step.wait > WINDOW_PATIENCE).then_some(())?;
    let door = cx.routes.way_round_windows(cx.now, journey).filter(|door| !doors.contains(door))?;
    let bundle = Original::of(cx, key, entry)?.bundle;
    let stage = if door == journey.target { entry.course.stage } else { Stage::Hinted };
    let route = Route { standing: Standing::Repair, ..Course::to(door, stage).onto(bundle.route.clone()) };
    cx.take_in(Bundle { route, ..bundle })?;
    cx.tally.count("detoured");
    doors.push(door);
    Some(())
}

/// Where it would go, if there were a way.
fn awaited<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Vec<NodeId> {
    let first = if entry.course.target == cx.me { entry.to.home } else { entry.course.target };
    let mut places = vec![first];
    if entry.course.target == cx.me {
        if entry.is_spare() || cx.directory.claimants(entry.to).any(|it| it.app.is_some()) {
            return Vec::new();
        }
        let shelters =
            Vec::from_iter(cx.directory.claimants(entry.to).map(|it| it.at).filter(|&at| at != first));
        // A keeper sends it on to such a shelter, which seeks in turn if she is not there.
        let is_open = |&at: &NodeId| at != cx.me && cx.routes.has_route(cx.now, at);
        if entry.place == Place::Mailbox && !shelters.is_empty() && shelters.iter().all(is_open) {
            return Vec::new();
        }
        places.extend(shelters);
    }
    if !cx.routes.has_route(cx.now, first) && is_call(cx, key, entry.to) {
        places.extend(cx.routes.graph().plan().region.desks.iter().map(|desk| desk.home));
    }
    places
}
