//! Spare copies for a recipient who is nearer than the node that their mail is bound for.
//!
//! Only a keeper may take mail off its way, and it may lie behind a link that opens once a day, or a failing disk. So the node
//! where the mail waits sends a spare to each resident who may own it, and reads the notes that wait there too.

use harbor_bundle::{Bundle, Call, Lane, Route, Standing};
use harbor_region::NodeId;
use harbor_routing::{Hindrance, Journey};
use harbor_store::{Disk, Key};

use super::Whereabouts;
use crate::context::Context;
use crate::custody::{Course, Entry, Role, Stage};
use crate::transit::journey;

impl Whereabouts {
    /// Looks for a detour, once, if this bundle's next hop is a window that is closed, or a failing disk bars its way.
    pub fn look_past_window<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        if entry.marks.has_detoured()
            || !is_barred(cx, entry, entry.course.target) && !awaits_window(cx, key, entry)
        {
            return;
        }
        let is_done = if entry.role == Role::Note {
            cx.custody.bundle(cx.now, key).map(|bundle| self.overhear(cx, &bundle.envelope)).is_some()
        } else {
            send_spares(cx, key, entry)
        };
        cx.custody.index.update(key, |entry| entry.marks = entry.marks.with_detoured(is_done));
    }
}

fn awaits_window<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    cx.routes.graph().has_windows() && {
        let journey = journey(cx, key, entry);
        cx.routes
            .route(cx.now, journey)
            .is_some_and(|step| cx.routes.hindrance(step.hop) == Hindrance::Window)
    }
}

fn is_barred<D>(cx: &mut Context<D>, entry: &Entry, node: NodeId) -> bool {
    entry.needs_disk() && cx.routes.is_barred(cx.now, node)
}

fn is_near<D>(cx: &mut Context<D>, entry: &Entry, node: NodeId) -> bool {
    cx.routes.reaches(node) && !is_barred(cx, entry, node)
}

/// Sends a spare to each claimant whom IP reaches, if it doesn't reach the target, and to each whom the air reaches, if
/// the target is behind a window. True if any went.
pub fn send_spares<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    let target = entry.course.target;
    if entry.role == Role::Note || entry.course.stage == Stage::Copy || is_near(cx, entry, target) {
        return false;
    }
    let mut places: Vec<_> = cx.directory.claimants(entry.to).map(|claimant| claimant.at).collect();
    places.retain(|&at| {
        let journey = journey(cx, key, entry);
        let mut has_window =
            |target| cx.routes.route(cx.now, Journey { target, ..journey }).map(|step| step.has_window);
        let is_worth_air =
            entry.lane != Lane::Bulk && has_window(target) == Some(true) && has_window(at) == Some(false);
        is_worth_air || is_near(cx, entry, at)
    });
    let bundle = (!places.is_empty()).then(|| cx.custody.bundle(cx.now, key)).flatten();
    // A call moves on to another desk by itself.
    let Some(bundle) = bundle.filter(|bundle| Call::of(&bundle.envelope).is_none()) else { return false };
    let sent = places.into_iter().filter(|&at| send_spare(cx, &bundle, at)).count();
    (0..sent).for_each(|_| cx.tally.count("detoured"));
    sent > 0
}

/// False if there is no room for it.
pub fn send_spare<D: Disk>(cx: &mut Context<D>, bundle: &Bundle, place: NodeId) -> bool {
    let route = Course::to(place, Stage::Copy).onto(bundle.route.clone());
    let spare = Bundle { route: Route { standing: Standing::Repair, ..route }, ..bundle.clone() };
    cx.custody.take_in(cx.now, spare, || true).is_some()
}
