//! Which node a bundle is for.
//!
//! Anyone can make a key with another's 16-bit hint, and only the keeper hears of all who share one. So
//! no other node takes a bundle off its way to the keeper on the word of a note, unless the keeper could never hold it.

use std::time::Duration;

use harbor_bundle::Mailbox;
use harbor_bundle::app::Outlook;
use harbor_region::NodeId;
use harbor_store::Disk;

use crate::context::Context;
use crate::custody::{Course, Entry, Role, Stage};

/// Those who share a mailbox have a file in turns of this length, if their keeper can't hold it.
const CLAIMANTS_TURN: Duration = Duration::from_secs(600);

/// The course of a new bundle. Only its true recipient can have told the sender's app where they are,
/// but that may have been long ago.
pub fn address_new<D>(cx: &Context<D>, to: Mailbox, seen_at: Option<NodeId>) -> Course {
    let places = || cx.directory.claimants(to).map(|claimant| claimant.at);
    let may_be_at = |at| places().chain(cx.directory.crowds.of(cx.now, to.home)).any(|place| place == at);
    let seen_at = seen_at.filter(|&at| places().next().is_none() || may_be_at(at));
    seen_at.map_or(Course::to(to.home, Stage::Open), |at| Course::to(at, Stage::Hinted))
}

/// The course of a bundle that is about to be routed. A node that is cut off from a home and all its
/// heirs is the keeper itself, for those whom it can reach.
pub fn address<D: Disk>(cx: &mut Context<D>, entry: &Entry) -> Course {
    // A receipt that its app has made again tries the home again, and so any way round to that.
    if (entry.role, entry.course) == (Role::OwnReceipt, Course::to(cx.me, Stage::Open)) {
        return Course::to(entry.to.home, Stage::Open);
    }
    let stands_in = !cx.routes.reaches(entry.course.target)
        && cx.directory.claimants(entry.to).any(|claimant| cx.routes.reaches(claimant.at))
        && !cx.routes.has_route(cx.now, entry.course.target)
        && cx.routes.keeper_for(cx.now, entry.to.home, entry.needs_disk()).is_none();
    if stands_in { Course::to(cx.me, entry.course.stage) } else { entry.course }
}

/// A file that is too large for its target's whole store goes straight to where a claimant is, as the keeper would send it.
pub fn avoid_small_store<D: Disk>(
    cx: &mut Context<D>,
    entry: &Entry,
    sealed_bytes: u32,
    course: Course,
) -> Course {
    let fits =
        |cx: &Context<D>, node| node == cx.me || sealed_bytes <= cx.routes.graph().largest_to_relay(node);
    if course.stage == Stage::Copy || fits(cx, course.target) {
        return course;
    }
    let mut places = Vec::from_iter(cx.directory.claimants(entry.to).map(|claimant| claimant.at));
    places.retain(|&at| fits(cx, at) && cx.routes.takes(cx.now, at, entry.needs_disk()));
    let turn = entry.age(cx.custody.clock.second(cx.now)).as_secs() / CLAIMANTS_TURN.as_secs();
    let place = (turn as usize + usize::from(entry.tries)).checked_rem(places.len());
    place.map_or(course, |place| Course::to(places[place], Stage::Forwarded))
}

/// The course of a further copy. Every other one asks the keeper, even if there is a shortcut.
pub fn address_repair<D: Disk>(cx: &mut Context<D>, entry: &Entry) -> Course {
    let home = Course::to(entry.to.home, Stage::Open);
    let shortcut = shortcuts(cx, entry.to, home.target).pop().filter(|_| entry.tries.is_multiple_of(2));
    shortcut.map_or(home, |at| Course::to(at, Stage::Hinted))
}

/// The end of a bundle's way that no IP path reaches, if there is one. Its receipt may take as long as the
/// air does, also where its keeper is near.
pub fn far_end<D>(cx: &Context<D>, to: Mailbox, target: NodeId) -> Option<NodeId> {
    let places = cx.directory.claimants(to).map(|claimant| claimant.at);
    [target].into_iter().chain(places).find(|&node| !cx.routes.reaches(node))
}

/// What the way to a mailbox is like. A home that is near may send all on by radio, and one that is gone may have
/// left its residents next door.
pub fn outlook<D>(cx: &mut Context<D>, to: Mailbox) -> Outlook {
    let place = cx.directory.claimants(to).next().map(|claimant| claimant.at);
    let first = place.filter(|_| !cx.routes.has_route(cx.now, to.home)).unwrap_or(to.home);
    cx.routes.outlook(cx.now, far_end(cx, to, first).unwrap_or(first))
}

/// The places of a mailbox's claimants that an IP path reaches, if none reaches the target.
pub fn shortcuts<D>(cx: &Context<D>, to: Mailbox, target: NodeId) -> Vec<NodeId> {
    if cx.routes.reaches(target) {
        return Vec::new();
    }
    cx.directory.claimants(to).map(|claimant| claimant.at).filter(|&at| cx.routes.reaches(at)).collect()
}
