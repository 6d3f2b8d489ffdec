//! Which node a bundle is bound for when it is routed. Only [`choose`] decides that, and it changes nothing.
//!
//! A bundle has a *wish*, which is the first of these that applies.
//!
//! | wish | when |
//! | --- | --- |
//! | This node | It is cut off from the home and all its heirs, and reaches someone who may own the bundle |
//! | The same target, by its local name | It has come round by a neighbour to the right part of this county |
//! | Its sender's home | Only that county has a treaty with the reader's |
//! | The next county that has an heir | No way is left, and the bundle's age has come to its next turn |
//! | The keeper | It has been refused for a while, on its way to a node that it has no more reason to go to |
//! | The target that it has | Otherwise |
//!
//! If that node can't take it, it goes to whoever stands in for that node, and with nobody to do so it waits.

use std::time::Duration;

use harbor_bundle::Lane;
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use crate::border::by_way_of_home;
use crate::context::Context;
use crate::custody::{Course, Entry, Role, Stage};
use crate::whereabouts::detours::is_for_visitor;

/// Mail of this age that is refused where its sender last saw the recipient goes to their keeper, who may know better.
const STALE_HINT: Duration = Duration::from_secs(3600);
/// Those who share a mailbox have a file in turns of this length, if their keeper can't hold it.
const CLAIMANTS_TURN: Duration = Duration::from_secs(600);

/// What has befallen a bundle on its way to the target that it has.
#[derive(Clone, Copy)]
pub struct Setbacks {
    /// A neighbour has refused it for a while.
    pub is_shut_out: bool,
    /// Its trail rules out every way, and it has rested.
    pub is_lost: bool,
}

pub struct Choice {
    pub course: Course,
    /// The wish, if that node can't take it.
    pub passed_over: Option<NodeId>,
}

pub fn choose<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, setbacks: Setbacks) -> Choice {
    // A receipt that its app has made again tries the home again, and so any way round to that.
    let is_made_again = (entry.role, entry.course) == (Role::OwnReceipt, Course::to(cx.me, Stage::Open));
    let held = if is_made_again { Course::to(entry.to.home, Stage::Open) } else { entry.course };
    let wish = this_node(cx, entry)
        .or_else(|| by_local_name(cx, held))
        .or_else(|| senders_home(cx, key, entry, held))
        .or_else(|| setbacks.is_lost.then(|| next_county(cx, entry)))
        .or_else(|| setbacks.is_shut_out.then(|| back_to_keeper(cx, entry, held))?)
        .unwrap_or(held);
    let passed_over = Some(wish.target).filter(|&node| !takes(cx, entry, node));
    let target = passed_over.and_then(|_| stand_in(cx, entry, wish)).unwrap_or(wish.target);
    let mut course = past_small_store(cx, key, entry, Course { target, ..wish });
    // A copy was for whoever is at its target. Anywhere else, their twin's answer must not end it.
    if course.target != entry.course.target && course.stage == Stage::Copy && !entry.is_spare() {
        course.stage = Stage::Open;
    }
    Choice { course, passed_over }
}

fn takes<D>(cx: &mut Context<D>, entry: &Entry, node: NodeId) -> bool {
    cx.routes.takes(cx.now, node, entry.needs_disk())
}

fn keeper<D>(cx: &mut Context<D>, entry: &Entry) -> Option<NodeId> {
    cx.routes.keeper_for(cx.now, entry.to.home, entry.needs_disk())
}

fn this_node<D>(cx: &mut Context<D>, entry: &Entry) -> Option<Course> {
    let stands_in = !cx.routes.reaches(entry.course.target)
        && cx.directory.claimants(entry.to).any(|claimant| cx.routes.reaches(claimant.at))
        && !cx.routes.has_route(cx.now, entry.course.target)
        && keeper(cx, entry).is_none();
    stands_in.then_some(Course::to(cx.me, entry.course.stage))
}

fn by_local_name<D>(cx: &mut Context<D>, held: Course) -> Option<Course> {
    let code = cx.routes.graph().plan().region.code().filter(|&code| held.target.county() == Some(code))?;
    let target = held.target.seen_from(code);
    cx.routes.has_route(cx.now, target).then_some(Course { target, ..held })
}

fn senders_home<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, held: Course) -> Option<Course> {
    (entry.is_own() && cx.routes.is_beyond_treaties(held.target)).then_some(())?;
    let sender = cx.custody.read(key).ok()?.sender?;
    Some(Course::to(by_way_of_home(cx, sender, entry.to.home)?, Stage::Hinted))
}

/// The home's county and each that has heirs of it are tried in turn.
fn next_county<D>(cx: &mut Context<D>, entry: &Entry) -> Course {
    // Such a note is only for the node that it is bound for.
    if entry.role == Role::Note && entry.to.hint != 0 {
        return entry.course;
    }
    let (home, tried) = (entry.to.home, entry.course.target);
    let heirs = cx.routes.graph().plan().region.heirs_abroad(home);
    let first = match heirs.iter().rposition(|heir| heir.county() == tried.county()) {
        Some(last) if heirs.contains(&tried) => last + 1,
        _ if tried.county() == home.county() => 0,
        _ => heirs.len(),
    };
    let mut counties = heirs[first..].chunk_by(|a, b| a.county() == b.county());
    Course::to(counties.find_map(|heirs| first_standing(cx, entry, heirs)).unwrap_or(home), Stage::Open)
}

/// For one county's heirs of a home abroad. If they are this county's and have all gone, the first one's own heir stands in.
fn first_standing<D>(cx: &mut Context<D>, entry: &Entry, heirs: &[NodeId]) -> Option<NodeId> {
    heirs.iter().copied().find(|&heir| takes(cx, entry, heir)).or_else(|| {
        let first = heirs.first().filter(|heir| !heir.is_abroad())?;
        cx.routes.keeper_for(cx.now, *first, entry.needs_disk())
    })
}

/// Its keeper takes it back from a shelter that all its claimants have left. One that was sent to an heir, or on a hint,
/// goes to whoever is the keeper now.
fn back_to_keeper<D>(cx: &mut Context<D>, entry: &Entry, held: Course) -> Option<Course> {
    // A refusal on the way to one target says nothing of the next.
    let keeper = keeper(cx, entry).filter(|_| held == entry.course)?;
    let has_left = cx.directory.claimants(entry.to).next().is_some()
        && cx.directory.claimants(entry.to).all(|claimant| claimant.at != held.target);
    match held.stage {
        // Only a spare leaves its home's county so, and the keeper has what it was made from.
        Stage::Open => entry.to.home.is_abroad() || !held.target.is_abroad(),
        Stage::Hinted if keeper != cx.me => entry.age(cx.custody.clock.second(cx.now)) >= STALE_HINT,
        _ => has_left && !entry.is_spare() && keeper == cx.me,
    }
    .then_some(Course::to(keeper, Stage::Open))
}

/// For a wish that can't take the bundle.
fn stand_in<D>(cx: &mut Context<D>, entry: &Entry, wish: Course) -> Option<NodeId> {
    // Another county has found no way to the home. This one may not know that, and would only send the bundle back.
    if wish.stage == Stage::Open && entry.trail.is_imported() {
        let mut heirs = cx.routes.graph().plan().region.heirs_abroad(entry.to.home);
        heirs.retain(|heir| !heir.is_abroad());
        if heirs.contains(&wish.target) {
            return first_standing(cx, entry, &heirs).or_else(|| keeper(cx, entry));
        }
    }
    // A visitor's spare stays in her shelter's county, where a stick can find it.
    keeper(cx, entry)
        .filter(|keeper| !(keeper.is_abroad() && entry.is_spare() && is_for_visitor(cx, entry, wish.target)))
}

/// A file that is too large for its target's whole store goes straight to where a claimant is, as the keeper would send it.
fn past_small_store<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, course: Course) -> Course {
    if entry.lane != Lane::Bulk || course.stage == Stage::Copy {
        return course;
    }
    let sealed_bytes = cx.custody.sealed_bytes(key, entry);
    let fits =
        |cx: &Context<D>, node| node == cx.me || sealed_bytes <= cx.routes.graph().largest_to_relay(node);
    if fits(cx, course.target) {
        return course;
    }
    let mut places = Vec::from_iter(cx.directory.claimants(entry.to).map(|claimant| claimant.at));
    places.retain(|&at| fits(cx, at) && takes(cx, entry, at));
    let turn = entry.age(cx.custody.clock.second(cx.now)).as_secs() / CLAIMANTS_TURN.as_secs();
    let place = (turn as usize + usize::from(entry.tries)).checked_rem(places.len());
    place.map_or(course, |place| Course::to(places[place], Stage::Forwarded))
}
