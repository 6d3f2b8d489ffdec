//! Spare copies for a recipient who is nearer than the node that their mail is bound for.
//!
//! Only a keeper may take mail off its way, and it may lie behind a link that opens once a day. So the node where the
//! mail waits sends a spare to each resident who may own it, and reads the notes that wait there too.

use harbor_bundle::{Bundle, Call, Lane, Route, Standing};
use harbor_region::NodeId;
use harbor_routing::{Hindrance, Journey};
use harbor_store::{Disk, Key};

use super::Whereabouts;
use crate::context::Context;
use crate::custody::{Course, Entry, Role, Stage};
use crate::transit::journey;

impl Whereabouts {
    /// Looks for a detour, once, if this bundle's next hop is a window that is closed.
    pub fn look_past_window<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        if !cx.routes.graph().has_windows() || entry.marks.has_detoured() {
            return;
        }
        let journey = journey(cx, key, entry);
        let step = cx.routes.route(cx.now, journey);
        if step.is_none_or(|step| cx.routes.hindrance(step.hop) != Hindrance::Window) {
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

/// Sends a spare to each claimant whom IP reaches, if it doesn't reach the target, and to each whom the air reaches, if
/// the target is behind a window. True if any went.
pub fn send_spares<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    let target = entry.course.target;
    if entry.role == Role::Note || entry.course.stage == Stage::Copy || cx.routes.reaches(target) {
        return false;
    }
    let mut places: Vec<_> = cx.directory.claimants(entry.to).map(|claimant| claimant.at).collect();
    places.retain(|&at| {
        let journey = journey(cx, key, entry);
        let mut has_window =
            |target| cx.routes.route(cx.now, Journey { target, ..journey }).map(|step| step.has_window);
        let is_worth_air =
            entry.lane != Lane::Bulk && has_window(target) == Some(true) && has_window(at) == Some(false);
        is_worth_air || cx.routes.reaches(at)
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
