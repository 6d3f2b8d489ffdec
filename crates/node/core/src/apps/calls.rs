//! Calls that no desk has shown yet: the desk that one sets out for, and sending it on to the next if that doesn't show it.
//!
//! Whichever node holds a call does that, so it needs neither the caller's app nor any other node. The held copy
//! stays, as its desk may be the first to come back. None of this is on disk: after a restart a call that is still
//! here is sent on once more, and desks show it once.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::app::{Outlook, ToApp};
use harbor_bundle::{
    Allowance, Bundle, Call, Instant, Lane, MOST_DISPATCHERS, Mailbox, ResidentKey, Route, Standing,
};
use harbor_region::{Desk, NodeId, Plan};
use harbor_routing::Journey;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Move, Place, Reason, Role, Sender, Stage};

/// For comparing the ways to desks.
const TYPICAL_CALL_BYTES: u32 = 64;
/// A call that can't leave for this long is behind a fault that the routes don't know of. It is above the waits at one
/// node in a storm on one frequency, where second copies would only add to the jam.
const STUCK: Duration = Duration::from_secs(20);
/// A call that has waited this long for a radio hop is *shed* to a desk that another channel leads to. On the same one,
/// its longer way would only add to the jam (journal/stalls.md).
const JAMMED: Duration = Duration::from_secs(3);
/// The other way may carry less, and nothing here shows its queue. So a node sheds one call in this time, after a first few.
const SHEDDING_GAP: Duration = Duration::from_millis(700);
const SHED_AT_ONCE: u32 = 4;
/// A way that takes a call this long waits for a link's window.
const TOO_SLOW: Duration = Duration::from_secs(15 * 60);
/// Looks at a call are a quarter of its stay apart, within these limits.
const LOOK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// A call is sent on again only on a sign that it is still unanswered, after this long and then at doubling times.
const FIRST_REPEAT: Duration = Duration::from_secs(60);

/// The calls that this node holds.
#[derive(Default)]
pub struct Calls {
    held: FxHashMap<Key, Held>,
    looks: BTreeSet<(Instant, Key)>,
    /// The serial and the dispatchers of the plan by which they were sent on, and the most that any plan has listed.
    serial: Option<u64>,
    listed: Vec<Mailbox>,
    places: usize,
    shedding: Allowance,
}

struct Held {
    fingerprint: Fingerprint,
    /// Of the bytes that its caller sealed, by which the desks' table knows it.
    print: u64,
    since: Instant,
    next_look: Instant,
    /// The dispatcher that it was sent on to, and the soonest time for a repeat.
    sent_on: Option<(Mailbox, Instant)>,
    /// Its origin has sent another copy since.
    has_come_again: bool,
    /// Where its first copy went, and when.
    first_copy: Option<(Mailbox, Instant)>,
    /// The dispatchers from other homes or abroad who have been given a copy from here.
    visitors: Vec<Mailbox>,
}

impl Held {
    fn is_due(&self, now: Instant, is_unanswered: bool) -> bool {
        self.sent_on.is_none_or(|(_, repeat_at)| is_unanswered && repeat_at <= now)
    }
}

impl Calls {
    pub fn deadline(&self) -> Option<Instant> {
        self.looks.first().map(|&(at, _)| at)
    }

    fn note(&mut self, now: Instant, key: Key, fingerprint: Fingerprint, print: u64) {
        let old = self.held.remove(&key).inspect(|old| _ = self.looks.remove(&(old.next_look, key)));
        let held = match old.filter(|old| old.fingerprint == fingerprint) {
            Some(old) => Held { next_look: now, has_come_again: true, ..old },
            None => Held {
                fingerprint,
                print,
                since: now,
                next_look: now,
                sent_on: None,
                first_copy: None,
                has_come_again: false,
                visitors: Vec::new(),
            },
        };
        self.watch(key, held);
    }

    /// Whether a first copy of this call waits here to leave for that desk, or has lately been sent there from here.
    fn has_copy_for<D: Disk>(&self, cx: &Context<D>, print: u64, to: Mailbox) -> bool {
        self.held.iter().filter(|(_, held)| held.print == print).any(|(&key, held)| {
            let waits = |entry: Entry| {
                (entry.fingerprint, entry.to, entry.lane) == (held.fingerprint, to, Lane::Emergency)
                    && matches!(entry.place, Place::Leaving(_))
            };
            cx.custody.index.get(key).is_some_and(waits)
                || held.first_copy.is_some_and(|(desk, at)| desk == to && cx.now - at < FIRST_REPEAT)
        })
    }

    /// Its caller has had an answer to this call, so gateways move it now, and no copy need wait here for a route.
    pub fn end_stuck_copies<D: Disk>(&self, cx: &mut Context<D>, own: Key) {
        let entry_of = |cx: &Context<D>, key, held: &Held| {
            cx.custody.index.get(key).filter(|entry| entry.fingerprint == held.fingerprint)
        };
        let Some(call) = self.held.get(&own).filter(|held| entry_of(cx, own, held).is_some()) else { return };
        for (&key, held) in self.held.iter().filter(|&(&key, held)| key != own && held.print == call.print) {
            let copy =
                entry_of(cx, key, held).filter(|it| it.role == Role::Transit && !is_staffed(cx, it.to));
            if copy.is_some_and(|entry| !cx.routes.has_route(cx.now, entry.to.home)) {
                cx.custody.apply_at(key, Move::End(Reason::Released));
            }
        }
    }

    /// A copy lists dispatchers by their places in the plan, so a newcomer would pass for the one whose place she has.
    /// Each call is then sent on afresh, as after a restart.
    fn follow(&mut self, now: Instant, plan: &Plan) {
        if self.serial.replace(plan.serial) == Some(plan.serial) {
            return;
        }
        let before = std::mem::replace(&mut self.listed, plan.region.desks.iter().map(Mailbox::of).collect());
        self.places = self.places.max(before.len());
        if self.listed.iter().take(self.places).any(|desk| !before.contains(desk)) {
            self.looks = self.held.keys().map(|&key| (now, key)).collect();
            self.held.values_mut().for_each(|held| (held.sent_on, held.next_look) = (None, now));
        }
    }

    fn watch(&mut self, key: Key, held: Held) {
        self.looks.insert((held.next_look, key));
        self.held.insert(key, held);
    }
}

impl Apps {
    pub(super) fn name_desk<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId) {
        let graph = cx.routes.graph().clone();
        let (desks, caller) = (&graph.plan().region.desks, self.sessions.resident(app));
        // A dispatcher who calls needs somebody else.
        let is_other = |desk: &Desk| Some(dispatcher(desk)) != caller;
        // With no route to any, the call waits for the closest, and is sent on when another has one.
        let closest =
            || desks.iter().min_by_key(|desk| (!is_other(desk), distance_m(&graph, cx.me, desk.home)));
        let closest = closest().map(Mailbox::of);
        let to = self.nearest_desk(cx, |index| is_other(&desks[index])).or(closest);
        let outlook = to.map_or(Outlook::NoPath, |to| cx.routes.outlook(cx.now, to.home));
        self.tell(app, ToApp::Desk { to, outlook });
    }

    /// One who is attached here comes first. Of those that IP reaches, the closest knows the ground best.
    fn nearest_desk<D: Disk>(&self, cx: &mut Context<D>, is_open: impl Fn(usize) -> bool) -> Option<Mailbox> {
        let graph = cx.routes.graph().clone();
        let desks = graph.plan().region.desks.iter().enumerate().take(MOST_DISPATCHERS);
        let ranked = desks.filter(|&(index, _)| is_open(index)).filter_map(|(index, desk)| {
            let (to, is_away) = (Mailbox::of(desk), !is_here(cx, desk));
            let keeper = if is_away { cx.routes.keeper(cx.now, desk.home)? } else { cx.me };
            Some((is_away, wait_for(cx, keeper)?, distance_m(&graph, cx.me, desk.home), index, to))
        });
        ranked.min().map(|(.., to)| to)
    }

    pub(super) fn review_calls<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.calls.follow(cx.now, cx.routes.graph().plan());
        for (key, print) in std::mem::take(&mut cx.custody.watched.calls) {
            // No desk of ours could open a call for another county's.
            let ours = cx.custody.index.get(key).filter(|entry| !entry.to.home.is_abroad());
            ours.inspect(|entry| self.calls.note(cx.now, key, entry.fingerprint, print));
        }
        while let Some(&(_, key)) = self.calls.looks.first().filter(|(at, _)| *at <= cx.now) {
            self.calls.looks.pop_first();
            let Some(mut held) = self.calls.held.remove(&key) else { continue };
            let Some(entry) = cx.custody.index.get(key).filter(|entry| entry.fingerprint == held.fingerprint)
            else {
                continue;
            };
            let stay = cx.now - held.since;
            // An origin lets go of its own copy once the caller has an answer.
            let is_unanswered = held.has_come_again || entry.role == Role::OwnMessage;
            let mut visitors = visitors(cx, &entry, &held);
            let is_due = held.is_due(cx.now, is_unanswered);
            if held.sent_on.is_none() && stay >= JAMMED && self.shed(cx, key, &entry, stay).is_some() {
                // Its origin keeps it for repair, and its other form has a record of its own.
                held.since = cx.now;
            } else if (is_due || !visitors.is_empty()) && self.is_stranded(cx, key, &entry, stay) {
                if is_due {
                    self.try_next_desk(cx, key, &mut held);
                }
                if held.sent_on.is_none()
                    && stay >= Call::UNANSWERED
                    && !self.desks.is_seen_to(cx, held.print)
                {
                    visitors.extend(evacuees(cx, &held));
                }
                visitors.into_iter().for_each(|(to, course)| give_to_visitor(cx, key, &mut held, to, course));
            }
            held.visitors.iter().for_each(|&to| self.desks.note_given(cx, held.print, to));
            held.next_look = cx.now + (stay / 4).clamp(LOOK_GAPS[0], LOOK_GAPS[1]);
            self.calls.watch(key, held);
        }
        if self.calls.held.is_empty() {
            self.calls.held.shrink_to_fit();
        }
    }

    /// A dispatcher who is revoked, or whose plan is older than the caller's, can't open it. Its origin sets aside
    /// what an app has declined, so there no later look would find it stranded.
    pub(super) fn handle_declined<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let Some(mut held) = self.calls.held.remove(&key) else { return };
        if held.fingerprint == entry.fingerprint && held.is_due(cx.now, true) {
            self.try_next_desk(cx, key, &mut held);
        }
        self.calls.held.insert(key, held);
    }

    /// Anybody can make a key with a desk's hint, so only the dispatcher's own app can take a call off this node.
    pub(super) fn may_take<D>(&self, cx: &Context<D>, resident: Sender, key: Key, entry: &Entry) -> bool {
        let is_call = self.calls.held.get(&key).is_some_and(|held| held.fingerprint == entry.fingerprint);
        let mut owners = owners(cx, entry.to).peekable();
        !is_call || owners.peek().is_none() || owners.any(|desk| dispatcher(desk) == resident)
    }

    /// A dispatcher here has these words. Those whom copies have gone on to must hear what becomes of them.
    pub(super) fn note_copies_sent_on<D>(&mut self, cx: &Context<D>, call: &harbor_calls::Call) {
        let sealings = call.words.values().flat_map(|word| &word.sealed);
        let prints = BTreeSet::from_iter(sealings.map(|sealed| harbor_sync::print(sealed)));
        for held in self.calls.held.values().filter(|held| prints.contains(&held.print)) {
            held.sent_on.inspect(|(to, _)| self.desks.note_tried(cx, held.print, to.home));
            held.visitors.iter().for_each(|&to| self.desks.note_given(cx, held.print, to));
        }
    }

    /// A copy would add to the jam, so the call itself turns away. It does so only once, and so can't circle.
    fn shed<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, stay: Duration) -> Option<()> {
        (entry.lane == Lane::Emergency && matches!(entry.place, Place::Leaving(_))).then_some(())?;
        (self.calls.shedding.owed(cx.now) < SHEDDING_GAP * SHED_AT_ONCE).then_some(())?;
        let (graph, bundle) = (cx.routes.graph().clone(), cx.custody.bundle(cx.now, key)?);
        let mut call = Call::of(&bundle.envelope).filter(Call::is_unmoved)?;
        let journey = |target| Journey { target, lane: Lane::Emergency, sealed_bytes: TYPICAL_CALL_BYTES };
        let (jammed, _) = cx.routes.first_air(cx.now, journey(entry.course.target))?;
        let desks = graph.plan().region.desks.iter().take(MOST_DISPATCHERS);
        let clear = desks.map(|desk| {
            let air = cx.routes.first_air(cx.now, journey(desk.home));
            air.is_some_and(|(channel, port)| channel != jammed && !cx.routes.is_low_on_duty(port))
                && wait_for(cx, desk.home).is_some_and(|wait| wait < stay)
        });
        let clear = Vec::from_iter(clear);
        let to = self.nearest_desk(cx, |index| clear[index]).filter(|to| to.home != entry.to.home)?;
        call.note_shed();
        // One that is on the air already would ring at both desks.
        let was_queued = Cell::new(false);
        cx.routes.withdraw(Lane::Emergency, |ticket| {
            cx.custody.redeem(ticket).filter(|&(it, _)| it == key).inspect(|_| was_queued.set(true)).is_some()
        });
        was_queued.get().then_some(())?;
        let envelope = call.readdress(&bundle.envelope, to);
        if send_copy(cx, Bundle { envelope, ..bundle }, None, false).is_none() {
            cx.custody.requeue(key);
            return None;
        }
        cx.custody.let_go_once_durable(key);
        cx.tally.count("calls_shed");
        self.calls.shedding.spend(cx.now, SHEDDING_GAP);
        Some(())
    }

    fn try_next_desk<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, held: &mut Held) {
        if let Some(to) = self.send_call_on(cx, key, held) {
            self.desks.note_tried(cx, held.print, to.home);
            held.first_copy.get_or_insert((to, cx.now));
            let repeat_at = cx.now + (cx.now - held.since).max(FIRST_REPEAT);
            (held.sent_on, held.has_come_again) = (Some((to, repeat_at)), false);
        }
    }

    fn is_stranded<D: Disk>(&self, cx: &mut Context<D>, key: Key, entry: &Entry, stay: Duration) -> bool {
        match entry.place {
            Place::Mailbox | Place::Visiting(_) => !is_staffed(cx, entry.to) || stay >= Call::UNANSWERED,
            Place::Queued | Place::Kept(_) => false,
            Place::Leaving(_) | Place::Parked(_) => {
                entry.lane == Lane::Emergency && entry.standing() == Standing::Fresh && stay >= STUCK
                    || !cx.routes.has_route(cx.now, entry.course.target)
                    || has_left_island(cx, entry.course.target)
                    || stay >= STUCK && is_slow_way(cx, key, entry.course.target)
            }
        }
    }

    /// Returns the dispatcher that it goes to, if any is left. A repeat goes where the last one did, while it can.
    fn send_call_on<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, held: &Held) -> Option<Mailbox> {
        let last = held.sent_on.map(|(to, _)| to);
        let (graph, bundle) = (cx.routes.graph().clone(), cx.custody.bundle(cx.now, key)?);
        let (desks, from, untouched) =
            (&graph.plan().region.desks, bundle.envelope.to, Call::of(&bundle.envelope)?);
        let mut call = untouched.clone();
        note_tried(&mut call, desks, from);
        let to = (self.nearest_desk(cx, |index| Some(Mailbox::of(&desks[index])) == last)).or_else(|| {
            let behind = desks_behind_same_hop(cx, key);
            self.nearest_desk(cx, |index| !call.has_tried(index) && !behind.contains(&index))
        })?;
        // A colleague who is on shift takes the place of one who is not, and shares it with them.
        let is_relieved = to.home == from.home && is_staffed(cx, to) && !is_staffed(cx, from);
        // Each copy that is stuck would otherwise make its own, and those more again.
        if last.is_none() && !is_relieved && self.calls.has_copy_for(cx, held.print, to) {
            return Some(to);
        }
        let envelope = if is_relieved { untouched } else { call }.readdress(&bundle.envelope, to);
        send_copy(cx, Bundle { envelope, ..bundle }, None, last.is_some())?;
        if is_relieved {
            cx.custody.let_go_once_durable(key);
        }
        Some(to)
    }
}

/// If a call waits for a radio hop, the dispatchers for whom a copy would only wait behind it, and spend that hop's duty.
fn desks_behind_same_hop<D: Disk>(cx: &mut Context<D>, key: Key) -> BTreeSet<usize> {
    let radio_hop = |cx: &mut Context<D>, target| {
        let journey = Journey { target, lane: Lane::Emergency, sealed_bytes: TYPICAL_CALL_BYTES };
        let hop = cx.routes.route(cx.now, journey).filter(|step| !step.is_blocked)?.hop;
        // A modem that is short of duty is so for all its neighbours.
        let neighbour = (!cx.routes.is_low_on_duty(hop.from)).then_some(hop.to);
        cx.routes.graph().is_metered(hop.from).then_some((hop.from, neighbour))
    };
    let leaving = cx.custody.index.get(key).filter(|entry| matches!(entry.place, Place::Leaving(_)));
    let target = leaving.map(|entry| entry.course.target);
    let target = target.filter(|&it| !has_left_island(cx, it) && !is_slow_way(cx, key, it));
    let Some(hop) = target.and_then(|target| radio_hop(cx, target)) else { return BTreeSet::new() };
    let graph = cx.routes.graph().clone();
    let desks = graph.plan().region.desks.iter().enumerate().take(MOST_DISPATCHERS);
    let behind = desks.filter(|(_, desk)| {
        !is_here(cx, desk) && desk.home != cx.me && radio_hop(cx, desk.home) == Some(hop)
    });
    behind.map(|(index, _)| index).collect()
}

fn send_copy<D: Disk>(
    cx: &mut Context<D>,
    bundle: Bundle,
    course: Option<Course>,
    is_repeat: bool,
) -> Option<()> {
    let standing = match bundle.route.standing {
        Standing::Fresh if is_repeat => Standing::Repair,
        standing => standing,
    };
    let to = bundle.envelope.to;
    let target = if is_staffed(cx, to) { cx.me } else { to.home };
    let route = Route {
        standing,
        deferral: bundle.route.deferral,
        overland: bundle.route.overland,
        ..course.map_or(Route::to(target), Course::route)
    };
    bundle
        .envelope
        .is_within_limits()
        .then(|| cx.custody.take_in(cx.now, Bundle { route, ..bundle }, || true))??;
    cx.tally.count("calls_sent_on");
    Some(())
}

/// The dispatchers who are attached here, away from home, and have yet to be given this call.
fn visitors<D>(cx: &Context<D>, entry: &Entry, held: &Held) -> Vec<(Mailbox, Option<Course>)> {
    let desks = cx.routes.graph().plan().region.desks.iter();
    let visitors = desks.filter(|desk| desk.home != cx.me && is_here(cx, desk)).map(Mailbox::of);
    visitors.filter(|to| *to != entry.to && !held.visitors.contains(to)).map(|to| (to, None)).collect()
}

/// The same for those in other counties, who get only a call that has no desk left to go to.
fn evacuees<D>(cx: &mut Context<D>, held: &Held) -> Vec<(Mailbox, Option<Course>)> {
    let graph = cx.routes.graph().clone();
    let desks = graph.plan().region.desks.iter().filter(|desk| !held.visitors.contains(&Mailbox::of(desk)));
    let abroad = desks.filter_map(|desk| {
        let at = cx.directory.get(dispatcher(desk))?.place(cx.me);
        (at.is_abroad() && cx.routes.has_route(cx.now, at))
            .then(|| (Mailbox::of(desk), Some(Course::to(at, Stage::Copy))))
    });
    abroad.collect()
}

/// Their own copy may be at a home that has gone, so it is no matter that the call has been sent to them before.
fn give_to_visitor<D: Disk>(
    cx: &mut Context<D>,
    key: Key,
    held: &mut Held,
    to: Mailbox,
    course: Option<Course>,
) {
    let Some(bundle) = cx.custody.bundle(cx.now, key) else { return };
    let Some(mut call) = Call::of(&bundle.envelope) else { return };
    note_tried(&mut call, &cx.routes.graph().plan().region.desks, bundle.envelope.to);
    let envelope = call.readdress(&bundle.envelope, to);
    held.visitors.extend(send_copy(cx, Bundle { envelope, ..bundle }, course, false).map(|()| to));
}

fn note_tried(call: &mut Call, desks: &[Desk], mailbox: Mailbox) {
    let places = desks.iter().enumerate().filter(|(_, desk)| Mailbox::of(desk) == mailbox);
    places.for_each(|(index, _)| call.note_tried(index));
}

pub(super) fn dispatcher(desk: &Desk) -> Sender {
    Sender::of(&ResidentKey(desk.key))
}

/// An app whose home is not the one that the plan gives claims another mailbox, and gets no calls.
fn is_here<D>(cx: &Context<D>, desk: &Desk) -> bool {
    cx.directory.claimants(Mailbox::of(desk)).any(|it| it.id == dispatcher(desk) && it.app.is_some())
}

pub(super) fn owners<'a, D>(cx: &'a Context<D>, mailbox: Mailbox) -> impl Iterator<Item = &'a Desk> {
    cx.routes.graph().plan().region.desks.iter().filter(move |desk| Mailbox::of(desk) == mailbox)
}

/// Whether its dispatcher is attached here. If our plan lacks them, any claimant may be they.
fn is_staffed<D>(cx: &Context<D>, mailbox: Mailbox) -> bool {
    let mut owners = owners(cx, mailbox).peekable();
    if owners.peek().is_none() {
        cx.directory.is_attended(mailbox)
    } else {
        owners.any(|desk| is_here(cx, desk))
    }
}

/// A call that was handed in again, or demoted, may wait long on busy radios, and a second copy would only add to the
/// jam. But it must not wait for a window, nor beside a dispatcher whom it has not been sent to.
fn is_slow_way<D: Disk>(cx: &mut Context<D>, key: Key, target: NodeId) -> bool {
    let Some(call) = cx.custody.bundle(cx.now, key).and_then(|bundle| Call::of(&bundle.envelope)) else {
        return false;
    };
    let mut desks = cx.routes.graph().plan().region.desks.iter().enumerate();
    desks.any(|(index, desk)| is_here(cx, desk) && !call.has_tried(index))
        || wait_for(cx, target) >= Some(TOO_SLOW)
}

/// A node of our own island that IP doesn't reach has most likely died. The radios take far longer to find that out.
pub(super) fn has_left_island<D>(cx: &Context<D>, node: NodeId) -> bool {
    let plan = cx.routes.graph().plan();
    plan.islands()[plan.island_of(cx.me).index()].contains(&node) && !cx.routes.reaches(node)
}

/// How long a call would take to this node.
pub(super) fn wait_for<D>(cx: &mut Context<D>, node: NodeId) -> Option<Duration> {
    match cx.routes.reaches(node) {
        true => Some(Duration::ZERO),
        false => cx.routes.estimate(cx.now, node, Lane::Emergency, TYPICAL_CALL_BYTES),
    }
}

pub(super) fn distance_m(graph: &harbor_routing::Graph, from: NodeId, to: NodeId) -> u64 {
    let [from, to] = [from, to].map(|node| graph.plan().region.node(node));
    (1e3 * (from.x_km - to.x_km).hypot(from.y_km - to.y_km)) as u64
}
