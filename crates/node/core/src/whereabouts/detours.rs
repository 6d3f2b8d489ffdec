//! Spare copies for a recipient who is nearer than the node that their mail is bound for.
//!
//! Only a keeper may take mail off its way, and it may lie behind a link that opens once a day, a failing disk or a full store. So the node
//! where the mail waits sends a spare to each resident who may own it, and reads the notes that wait there too. The mail may
//! wait at another window, so the nodes at those are sent the notes as well.

use harbor_bundle::app::Outlook;
use harbor_bundle::{Bundle, Lane, Standing};
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::{Disk, Key};

use super::Whereabouts;
use super::batches::pass_on;
use super::spares::Original;
use crate::border::{place_of_stranger, send_spare_abroad};
use crate::context::Context;
use crate::custody::{Course, Entry, Flag, Move, Role, Stage};
use crate::transit::journey;

/// Each costs a journey by radio.
const MOST_WINDOWS: usize = 4;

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
        cx.custody.apply(entry.tag(key), Move::Mark(Flag::Detoured, is_done));
    }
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
    if entry.marks.has_detoured() {
        return;
    }
    let mut claimants = Vec::from_iter(cx.directory.claimants(entry.to));
    claimants.retain(|it| {
        it.at != entry.course.target && (it.app.is_some() || it.at != cx.me && is_near(cx, entry, it.at))
    });
    let Some(original) = (!claimants.is_empty()).then(|| Original::of(cx, key, entry)).flatten() else {
        return;
    };
    claimants.retain(|it| !original.is_call() && cx.take_in(original.spare_for(it.at)).is_none());
    if claimants.is_empty() {
        cx.custody.apply(entry.tag(key), Move::Mark(Flag::Detoured, true));
    } else {
        cx.show_unstored(original.bundle);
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
    let original = (!places.is_empty()).then(|| Original::of(cx, key, entry)).flatten();
    let Some(original) = original.filter(|it| !it.is_call()) else { return false };
    let sent = places.into_iter().filter(|&at| original.send_to(cx, at)).count();
    (0..sent).for_each(|_| cx.tally.count("detoured"));
    sent > 0
}

/// For a bundle at its keeper. If a home and all its heirs are gone, the county may be in several remnants, and an
/// evacuee's notes may have come to another than her mail. So each sends a spare of both to the refuge, once.
pub fn share_with_refuge<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
    let (home, refuge) = (entry.to.home, cx.routes.graph().plan().region.refuge_of(entry.to.home));
    if refuge.is_empty() || home.is_abroad() || super::is_heir(cx, home) || entry.marks.has_detoured() {
        return None;
    }
    let is_found = cx.directory.claimants(entry.to).any(|it| cx.routes.has_route(cx.now, it.at));
    let gateway = refuge.into_iter().find(|&node| cx.routes.has_route(cx.now, node))?;
    let original =
        Original::of(cx, key, entry).filter(|it| entry.role == Role::Note || !is_found && !it.is_call())?;
    cx.custody.apply(entry.tag(key), Move::Mark(Flag::Detoured, true));
    original.send_round(cx, Course::to(gateway, Stage::Open))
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
            let mut original = Original::of(cx, key, entry).filter(|it| !it.is_call())?;
            original.bundle.route.trail = entry.trail.afresh();
            cx.take_in(original.spare_for(place))?;
            cx.tally.count("sent_round");
        } else if sent == 0 {
            continue;
        }
        cx.custody.apply(entry.tag(key), Move::Mark(Flag::Detoured, true));
    }
    Some(())
}

/// For a bundle that a keeper abroad has sent here, although its reader left a while ago. That keeper may be in a part of
/// her county which her notes never reach, and would then only send it back. So a spare goes to where she is.
pub fn follow_past_keeper<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
    let home = entry.to.home;
    let county = home.county().filter(|_| entry.course.stage == Stage::Forwarded)?;
    let mut places = Vec::from_iter(cx.directory.claimants(entry.to).map(|claimant| claimant.at));
    places.retain(|&at| at.county() == Some(county) && at != home && cx.routes.has_route(cx.now, at));
    let mut original =
        (!places.is_empty()).then(|| Original::of(cx, key, entry))?.filter(|it| !it.is_call())?;
    // A keeper that is only slow to hear makes it needless.
    if !entry.lane.is_urgent() {
        original.bundle.route.standing = Standing::Repair;
    }
    // As one that her county has turned back, it makes for the border of her own part.
    let trail = entry.trail.afresh().with_dead_end(county)?;
    places.into_iter().try_for_each(|at| original.send_round_with(cx, Course::to(at, Stage::Open), trail))
}

/// Whether it is bound for a node of this county where someone from another, who may own it, is staying.
pub fn is_for_visitor<D>(cx: &Context<D>, entry: &Entry, target: NodeId) -> bool {
    entry.to.home.is_abroad()
        && entry.role == Role::Transit
        && !target.is_abroad()
        && cx.directory.claimants(entry.to).any(|it| it.at == target)
}

/// For such a bundle, which goes back abroad as her shelter has no route. A spare stays, where a stick can find it.
pub fn keep_for_visitor<D: Disk>(
    cx: &mut Context<D>,
    key: Key,
    entry: &Entry,
    shelter: NodeId,
) -> Option<Key> {
    let mut original = Original::of(cx, key, entry)?;
    // It may be an earlier spare that a repair has merged with.
    if entry.lane == Lane::Emergency {
        original.bundle.route.standing = Standing::Fresh;
    }
    cx.take_in(original.spare_for(shelter))
}
