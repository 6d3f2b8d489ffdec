//! Spare copies for a recipient who is nearer than the node that their mail is bound for.
//!
//! Only a keeper may take mail off its way, and it may lie behind a link that opens once a day, a failing disk or a full store. So the node
//! where the mail waits sends a spare to each resident who may own it, and reads the notes that wait there too. The mail may
//! wait at another window, so the nodes at those are sent the notes as well.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Bundle, Call, Deferral, Kind, Lane, Route, Standing};
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::{Disk, Key};

use super::Whereabouts;
use super::batches::pass_on;
use crate::apps::is_spare;
use crate::border::{place_of_stranger, send_spare_abroad};
use crate::context::Context;
use crate::custody::{Course, Entry, Role, Stage};
use crate::transit::journey;

/// Each costs a journey by radio.
const MOST_WINDOWS: usize = 4;
/// Mail of this age that is refused where its sender last saw the recipient goes to their keeper, who may know better.
const STALE_HINT: Duration = Duration::from_secs(3600);

impl Whereabouts {
    /// Reads another county's word for a shelter that has no route, as this node may keep spares for its visitors.
    pub fn read_for_shelter<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        if entry.role == Role::Note
            && entry.trail.is_imported()
            && !entry.course.target.is_abroad()
            && let Some(bundle) = cx.custody.peek(cx.now, key)
        {
            self.overhear(cx, &bundle.envelope);
        }
    }

    /// Looks for a detour, once, if this bundle's next hop is a window that is closed, or a failing disk bars its way.
    pub fn look_past_window<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        self.inquire(cx, entry);
        if entry.marks.has_detoured()
            || !is_barred(cx, entry, entry.course.target) && !awaits_window(cx, key, entry)
        {
            return;
        }
        let is_done = if entry.role == Role::Note {
            let Some(Bundle { envelope, .. }) = cx.custody.bundle(cx.now, key) else { return };
            if self.overhear(cx, &envelope) {
                other_windows(cx, entry.course.target)
                    .into_iter()
                    .for_each(|node| pass_on(cx, &envelope, node));
            }
            true
        } else {
            send_spares(cx, key, entry)
        };
        cx.custody.index.update(key, |entry| entry.marks = entry.marks.with_detoured(is_done));
    }
}

/// The course of a bundle that has been refused for a while. Its keeper takes it back from a shelter that all its
/// claimants have left. One that was sent to an heir, or on a hint, goes to whoever is the keeper now.
pub fn take_back<D>(cx: &mut Context<D>, entry: &Entry, course: Course) -> Course {
    let Some(keeper) = cx.routes.keeper_for(cx.now, entry.to.home, entry.needs_disk()) else { return course };
    let has_left = cx.directory.claimants(entry.to).next().is_some()
        && cx.directory.claimants(entry.to).all(|claimant| claimant.at != course.target);
    let is_for_keeper = match course.stage {
        Stage::Open => true,
        Stage::Hinted if keeper != cx.me => entry.age(cx.custody.clock.second(cx.now)) >= STALE_HINT,
        _ => has_left && !is_spare(entry) && keeper == cx.me,
    };
    if is_for_keeper { Course::to(keeper, Stage::Open) } else { course }
}

/// Whether it still waits to leave for an heir, although links lead to its home again.
pub fn can_go_home<D>(cx: &mut Context<D>, entry: &Entry) -> bool {
    let (home, Course { target, stage }) = (entry.to.home, entry.course);
    stage == Stage::Open
        && target != home
        && !target.is_abroad()
        && entry.role != Role::Note
        && cx.routes.reaches_lastingly(home)
        && !is_barred(cx, entry, home)
}

/// Whether it is on its way to a node that IP doesn't reach, although someone who may own it is attached here, or is within
/// reach of IP while it is about to take the air.
pub fn passes_claimant<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    if entry.role == Role::Note || entry.marks.has_detoured() || cx.routes.reaches(entry.course.target) {
        return false;
    }
    let claimants = Vec::from_iter(cx.directory.claimants(entry.to));
    entry.role == Role::Transit && claimants.iter().any(|it| it.app.is_some())
        || claimants.iter().any(|it| it.app.is_some() || it.at != cx.me && is_near(cx, entry, it.at)) && {
            let journey = journey(cx, key, entry);
            cx.routes.route(cx.now, journey).is_some_and(|step| cx.routes.graph().is_metered(step.hop.from))
        }
}

/// Sends a spare of a bundle that is refused, passing or astray, once, to each claimant whom IP reaches elsewhere than at its target.
/// One who is attached here is shown it even if there is no room for that.
pub fn serve_those_near<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) {
    if entry.marks.has_detoured() || is_spare(entry) {
        return;
    }
    let mut claimants = Vec::from_iter(cx.directory.claimants(entry.to));
    claimants.retain(|it| {
        it.at != entry.course.target && (it.app.is_some() || it.at != cx.me && is_near(cx, entry, it.at))
    });
    let Some(bundle) = (!claimants.is_empty()).then(|| cx.custody.bundle(cx.now, key)).flatten() else {
        return;
    };
    // A call moves on to another desk by itself.
    claimants
        .retain(|it| Call::of(&bundle.envelope).is_none() && cx.take_in(spare(&bundle, it.at)).is_none());
    if claimants.is_empty() {
        cx.custody.index.update(key, |entry| entry.marks = entry.marks.with_detoured(true));
    } else {
        cx.show_unstored(bundle);
    }
}

fn awaits_window<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    cx.routes.graph().has_windows() && {
        let journey = journey(cx, key, entry);
        cx.routes.route(cx.now, journey).is_some_and(|step| cx.routes.awaits_window(step))
    }
}

/// Whether the way to a node has a window. `None` if it has no way.
fn has_window<D>(cx: &mut Context<D>, journey: Journey, target: NodeId) -> Option<bool> {
    cx.routes.route(cx.now, Journey { target, ..journey }).map(|step| step.has_window)
}

/// The nodes at which mail for this target may also wait for a window, and that only the air reaches. Gossip tells the rest.
fn other_windows<D>(cx: &mut Context<D>, target: NodeId) -> Vec<NodeId> {
    let (graph, journey) = (cx.routes.graph().clone(), Journey { target, lane: Lane::Text, sealed_bytes: 0 });
    let windows = graph.plan().region.links.iter().filter(|link| link.window.is_some());
    let mut ends = Vec::from_iter(windows.flat_map(|link| [(link.a, link.b), (link.b, link.a)]));
    ends.retain(|&(near, far)| {
        !cx.routes.reaches(near)
            && has_window(cx, journey, near) == Some(false)
            && has_window(cx, journey, far) == Some(true)
    });
    let plan = graph.plan();
    ends.sort_by_key(|&(near, far)| (!plan.islands()[plan.island_of(far).index()].contains(&target), near));
    ends.dedup_by_key(|&mut (near, _)| near);
    ends.into_iter().map(|(near, _)| near).take(MOST_WINDOWS).collect()
}

fn is_barred<D>(cx: &mut Context<D>, entry: &Entry, node: NodeId) -> bool {
    entry.needs_disk() && cx.routes.is_barred(cx.now, node)
}

fn is_near<D>(cx: &mut Context<D>, entry: &Entry, node: NodeId) -> bool {
    cx.routes.reaches(node) && !is_barred(cx, entry, node)
}

/// Sends a spare to each claimant whom IP reaches, if it doesn't reach the target, and to each whom the air or a border
/// reaches, if the target is behind a window. True if any went.
pub fn send_spares<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    let target = entry.course.target;
    if entry.role == Role::Note || entry.course.stage == Stage::Copy || is_near(cx, entry, target) {
        return false;
    }
    let mut places: Vec<_> = cx.directory.claimants(entry.to).map(|claimant| claimant.at).collect();
    let journey = journey(cx, key, entry);
    let is_behind_window = !places.is_empty() && has_window(cx, journey, target) == Some(true);
    places.retain(|&at| {
        is_near(cx, entry, at)
            || is_behind_window
                && has_window(cx, journey, at) == Some(false)
                && (entry.lane != Lane::Bulk
                    || at.is_abroad() && cx.routes.outlook(cx.now, at) == Outlook::Fast)
    });
    let bundle = (!places.is_empty()).then(|| cx.custody.bundle(cx.now, key)).flatten();
    // A call moves on to another desk by itself.
    let Some(bundle) = bundle.filter(|bundle| Call::of(&bundle.envelope).is_none()) else { return false };
    let sent = places.into_iter().filter(|&at| send_spare(cx, &bundle, at)).count();
    (0..sent).for_each(|_| cx.tally.count("detoured"));
    sent > 0
}

/// For a bundle at its keeper. If a home and all its heirs are gone, the county may be in several remnants, and an
/// evacuee's notes may have come to another than her mail. So each sends a spare of both to the refuge, once.
pub fn share_with_refuge<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<Key> {
    let (home, refuge) = (entry.to.home, cx.routes.graph().plan().region.refuge_of(entry.to.home));
    if refuge.is_empty() || home.is_abroad() || super::is_heir(cx, home) || entry.marks.has_detoured() {
        return None;
    }
    let is_found = cx.directory.claimants(entry.to).any(|it| cx.routes.has_route(cx.now, it.at));
    let gateway = refuge.into_iter().find(|&node| cx.routes.has_route(cx.now, node))?;
    let bundle = cx.custody.bundle(cx.now, key).filter(|it| match entry.role {
        Role::Note => super::crosses_borders(&it.envelope.sealed),
        _ => !is_found && Call::of(&it.envelope).is_none(),
    })?;
    cx.custody.index.update(key, |entry| entry.marks = entry.marks.with_detoured(true));
    let route = Route { trail: entry.trail.afresh(), ..Course::to(gateway, Stage::Open).onto(bundle.route) };
    cx.take_in(Bundle { route, ..bundle })
}

/// For a bundle at its keeper. A spare goes through a neighbour to each claimant in another part of this county. One that
/// has itself come round has left a copy there.
pub fn follow_round<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
    let code = cx.routes.graph().plan().region.code()?;
    (entry.role != Role::Note && !entry.trail.dead_ends.contains(&Some(code))).then_some(())?;
    let places = cx.directory.claimants(entry.to).map(|claimant| claimant.at);
    for at in Vec::from_iter(places.chain(place_of_stranger(cx, entry.to))) {
        let place = cx.routes.name_in_other_part(cx.now, at);
        let doors = cx.routes.doors_to(cx.now, at).into_iter().filter(|&it| Some(it) != place);
        let sent =
            doors.filter_map(|it| send_spare_abroad(cx, key, entry, Course::to(it, Stage::Open))).count();
        if let Some(place) = place {
            let mut bundle = cx.custody.peek(cx.now, key).filter(|it| Call::of(&it.envelope).is_none())?;
            bundle.route.trail = entry.trail.afresh();
            cx.take_in(spare(&bundle, place))?;
            cx.tally.count("sent_round");
        } else if sent == 0 {
            continue;
        }
        cx.custody.index.update(key, |entry| entry.marks = entry.marks.with_detoured(true));
    }
    Some(())
}

/// Whether it is bound for a node of this county where someone from another, who may own it, is staying.
pub fn is_for_visitor<D>(cx: &Context<D>, entry: &Entry, target: NodeId) -> bool {
    entry.to.home.is_abroad()
        && entry.role == Role::Transit
        && !target.is_abroad()
        && cx.directory.claimants(entry.to).any(|it| it.at == target)
}

/// For such a bundle, which goes back abroad as her shelter has no route. A spare stays, where a stick can find it.
pub fn keep_for_visitor<D: Disk>(cx: &mut Context<D>, key: Key, shelter: NodeId) -> Option<Key> {
    let mut bundle = cx.custody.peek(cx.now, key)?;
    // It may be an earlier spare that a repair has merged with.
    if cx.custody.index.get(key)?.lane == Lane::Emergency {
        bundle.route.standing = Standing::Fresh;
    }
    cx.take_in(spare(&bundle, shelter))
}

/// False if there is no room for it.
pub fn send_spare<D: Disk>(cx: &mut Context<D>, bundle: &Bundle, place: NodeId) -> bool {
    cx.custody.take_in(cx.now, spare(bundle, place), || true).is_some()
}

pub fn spare(bundle: &Bundle, place: NodeId) -> Bundle {
    let route = Course::to(place, Stage::Copy).onto(bundle.route.clone());
    let deferral = match bundle.envelope.kind {
        Kind::Emergency if bundle.lane() == Lane::Emergency => Deferral::NONE,
        Kind::Emergency if route.deferral == Deferral::NONE => Deferral(1),
        _ => route.deferral,
    };
    Bundle { route: Route { standing: Standing::Repair, deferral, ..route }, ..bundle.clone() }
}
