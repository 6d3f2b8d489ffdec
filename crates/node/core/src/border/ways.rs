//! The course of a bundle whose target is abroad, or in a part of this county that only a neighbour may reach.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Trail};
use harbor_region::NodeId;
use harbor_routing::{Exit, Journey};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::impasses::tell_of_impasse;
use super::windows::Windows;
use crate::context::Context;
use crate::custody::{Course, Custody, Entry, Fingerprint, Flag, Move, Place, Sender, Stage, is_file};
use crate::transit::journey;
use crate::whereabouts::detours;
use crate::whereabouts::spares::Original;

/// Counties whose sketches disagree could pass a bundle round. It stops after so many borders, and two for each county.
const SPARE_CROSSINGS: usize = 16;
/// A bundle with no way left sets out again each time that its age doubles, and later at these gaps. A duplicate has the same
/// age, and so puts nothing off.
const LONGEST_TURN: Duration = Duration::from_secs(1800);
const LONGEST_URGENT_TURN: Duration = Duration::from_secs(120);
const SHORTEST_REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Ways {
    /// The bundles that have had no way left to a target, and when each one's next turn comes.
    lost: FxHashMap<(Fingerprint, NodeId), Instant>,
    /// Those that are queued for another guest than the usual one.
    pinned: BTreeMap<(Key, u32), NodeId>,
    doubted_fiber: bool,
    pub windows: Windows,
}

impl Ways {
    /// Adds to a bundle's trail what this county has found, and says what to route it as. Or else how long it must rest.
    pub fn steer<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        key: Key,
        entry: &Entry,
        journey: Journey,
    ) -> Result<Journey, Duration> {
        let usual =
            journey.target.is_abroad().then(|| cx.routes.exit(cx.now, journey, Trail::NONE)).flatten();
        let Some(usual) = usual else {
            let Some((guest, trail)) = cx.routes.way_back(cx.now, journey, entry.trail) else {
                return Ok(journey);
            };
            tell_of_impasse(cx, journey.target);
            cx.custody.apply(entry.tag(key), Move::Trail(trail));
            return Ok(Journey { target: guest, ..journey });
        };
        if let Some(exit) = exit_left(cx, entry, journey) {
            let exit = self.windows.steer(cx, key, entry, exit);
            cx.custody.apply(entry.tag(key), Move::Trail(exit.trail));
            // The router's queues know no trails, and may move a bundle to any exit that becomes the usual one.
            if exit.guest == usual.guest {
                self.pinned.remove(&(key, entry.fingerprint.0));
                return Ok(journey);
            }
            self.pinned.insert((key, entry.fingerprint.0), exit.guest);
            return Ok(Journey { target: exit.guest, ..journey });
        }
        let until = *self.lost.entry((entry.fingerprint, journey.target)).or_insert(next_turn(cx, entry));
        Err((until - cx.now).max(SHORTEST_REST))
    }

    /// Whether a bundle has no way left, and its turn has come. It then forgets its trail.
    pub fn sets_out_again<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &mut Entry) -> bool {
        let name = (entry.fingerprint, entry.course.target);
        let is_due =
            self.lost.get(&name).is_some_and(|&until| until <= cx.now) && self.is_lost(cx, key, entry);
        if is_due {
            self.lost.remove(&name);
            cx.tally.count("set_out_again");
            entry.trail = entry.trail.afresh();
            cx.custody.apply(entry.tag(key), Move::Trail(entry.trail));
        }
        is_due
    }

    /// Whether a bundle rests because its trail rules out every way.
    pub fn is_lost<D: Disk>(&self, cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
        self.lost.contains_key(&(entry.fingerprint, entry.course.target)) && {
            let journey = journey(cx, key, entry);
            exit_left(cx, entry, journey).is_none()
        }
    }

    /// After a change of routes. When the fiber is back, the mail that waits here counts on it again.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.windows.review(cx);
        self.pinned.retain(|&(key, whose), &mut guest| {
            let is_queued = |it: &Entry| it.fingerprint.0 == whose && matches!(it.place, Place::Leaving(_));
            let Some(entry) = cx.custody.index.get(key).filter(is_queued) else { return false };
            let journey = journey(cx, key, &entry);
            let exit = cx.routes.exit(cx.now, journey, entry.trail);
            let has_shortcut = exit.is_some_and(|exit| exit.is_by_ip && exit.guest != guest);
            if has_shortcut {
                cx.custody.requeue(key);
            }
            !has_shortcut
        });
        if !std::mem::replace(&mut self.doubted_fiber, cx.routes.doubts_fiber()) || self.doubted_fiber {
            return;
        }
        let overland = cx.custody.index.with_passports().filter(|(_, entry)| entry.trail.is_overland);
        for (key, entry) in Vec::from_iter(overland) {
            cx.custody.apply(entry.tag(key), Move::Trail(entry.trail.afresh()));
            if entry.course.target.is_abroad() && matches!(entry.place, Place::Leaving(_)) {
                cx.custody.requeue(key);
            }
        }
    }

    pub fn shrink<D>(&mut self, now: Instant, custody: &Custody<D>) {
        let is_leaving = |it: Entry| matches!(it.place, Place::Leaving(_));
        self.pinned.retain(|&(key, _), _| custody.index.get(key).is_some_and(is_leaving));
        self.windows.shrink(custody);
        self.lost.retain(|_, until| now < *until + LONGEST_TURN);
        self.lost.shrink_to(2 * self.lost.len());
    }
}

/// An evacuee's own county may have a treaty that her host lacks. Her mail for that county goes by way of her home, as its
/// mail for her does.
pub fn by_way_of_home<D>(cx: &mut Context<D>, sender: Sender, target: NodeId) -> Option<NodeId> {
    let home = cx.directory.get(sender)?.home;
    (cx.routes.is_beyond_treaties(target) && home.is_abroad() && cx.routes.has_route(cx.now, home))
        .then_some(home)
}

fn exit_left<D>(cx: &mut Context<D>, entry: &Entry, journey: Journey) -> Option<Exit> {
    let most_crossings = SPARE_CROSSINGS + 2 * cx.routes.graph().plan().region.counties().len();
    let may_cross = entry.trail.crossings < most_crossings.try_into().unwrap_or(u8::MAX);
    cx.routes.exit(cx.now, journey, entry.trail).filter(|_| may_cross)
}

fn next_turn<D>(cx: &Context<D>, entry: &Entry) -> Instant {
    let longest = if entry.marks.is_emergency() { LONGEST_URGENT_TURN } else { LONGEST_TURN };
    let age_s = entry.age(cx.custody.clock.second(cx.now)).as_secs();
    let turn_s = (1 << age_s.max(1).ilog2()).min(longest.as_secs());
    cx.now + Duration::from_secs(turn_s - age_s % turn_s)
}

/// For a bundle that goes to an heir, as this target has no route.
pub fn turn_to_heir<D: Disk>(cx: &mut Context<D>, key: Key, entry: &mut Entry, target: NodeId) {
    if target.is_abroad() {
        // They were dead ends for another target. The count of borders runs on, as two counties may disagree.
        (entry.trail.dead_ends, entry.trail.nearest) = Default::default();
        cx.custody.apply(entry.tag(key), Move::Trail(entry.trail));
    } else {
        send_round(cx, key, entry, target);
    }
}

/// For a target abroad that has no route. This county may be in parts, of which another has the border that leads there, or
/// an heir of the home. So each such node that links may reach is sent a spare, once. If there is none, the nearest gets
/// one by air, unless it is a file.
pub fn try_other_parts<D: Disk>(cx: &mut Context<D>, key: Key, entry: &mut Entry, target: NodeId) {
    if !target.is_abroad() || is_dead_end(cx, entry) || entry.marks.has_detoured() {
        return;
    }
    let heirs = cx.routes.graph().plan().region.heirs_abroad(entry.to.home);
    let doors = cx.routes.doors_towards(cx.now, target);
    let (nearest, mut doors) = (doors.first().copied(), BTreeSet::from_iter(doors));
    doors.extend(
        heirs.into_iter().filter(|it| !it.is_abroad()).filter_map(|it| cx.routes.name_as_door(cx.now, it)),
    );
    doors.retain(|&door| cx.routes.outlook(cx.now, door) == Outlook::Fast);
    doors
        .extend(nearest.filter(|_| doors.is_empty() && !is_file(cx.custody.sealed_bytes(key, entry).into())));
    for door in doors {
        if send_spare_abroad(cx, key, entry, Course::to(door, Stage::Open)).is_some() {
            entry.marks = entry.marks.with(Flag::Detoured, true);
            cx.custody.apply(entry.tag(key), Move::Mark(Flag::Detoured, true));
        }
    }
}

/// Every spare that a message may need while its home has no route.
pub(super) fn send_round_again<D: Disk>(cx: &mut Context<D>, key: Key, entry: Entry) {
    let home = entry.to.home;
    if !cx.routes.has_route(cx.now, home) {
        let (course, marks) = (Course::to(home, Stage::Open), entry.marks.with(Flag::Detoured, false));
        let entry = &mut Entry { course, marks, trail: Trail::NONE, ..entry };
        try_other_parts(cx, key, entry, home);
        send_round(cx, key, entry, home);
        detours::follow_round(cx, key, entry);
    }
}

/// Whether one of this county's nodes has no route, and a neighbour may lead there.
pub fn may_be_in_other_part<D>(cx: &mut Context<D>, node: NodeId) -> bool {
    cx.routes.graph().plan().region.treaties.is_some()
        && (cx.routes.name_in_other_part(cx.now, node).is_some()
            || !cx.routes.doors_to(cx.now, node).is_empty())
}

pub(super) fn is_dead_end<D>(cx: &Context<D>, entry: &Entry) -> bool {
    cx.routes.graph().plan().region.code().is_some_and(|code| entry.trail.dead_ends.contains(&Some(code)))
}

/// The county may only be cut in two, so a spare goes round by a neighbour, unless this is one.
fn send_round<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, target: NodeId) -> Option<()> {
    let code = cx.routes.graph().plan().region.code()?;
    (!is_dead_end(cx, entry)).then_some(())?;
    let doors = cx.routes.doors_to(cx.now, target);
    for node in
        BTreeSet::from_iter(cx.routes.way_round(cx.now, target, entry.to.home).into_iter().chain(doors))
    {
        let stage = if node.seen_from(code) == target { entry.course.stage } else { Stage::Open };
        send_spare_abroad(cx, key, entry, Course::to(node, stage))?;
    }
    Some(())
}

/// `None` if no border would pass it, or there is no room.
pub fn send_spare_abroad<D: Disk>(
    cx: &mut Context<D>,
    key: Key,
    entry: &Entry,
    course: Course,
) -> Option<()> {
    Original::of(cx, key, entry)?.send_round(cx, course)
}
