//! End-to-end repair: the sender's node keeps each message, and sends it again until a receipt comes.
//!
//! Over IP a needless copy costs little, so plain timers do. Elsewhere a timer can't tell a loss from a queue, and
//! would resend most when the air is fullest. There a copy needs `evidence`: a node on its way has been down since it
//! left, or no backlog anywhere can explain its wait any more. On any path, repair has only a fixed share of the scarcest hop.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant, Kind, Lane, Lifetime, Standing};
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::{Disk, Key};

use super::evidence::{Evidence, SETTLING, Suspicion};
use crate::apps::Apps;
use crate::border;
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Flag, Move, Pages, Place, Second, Stage};
use crate::whereabouts::addressing;

/// The first waits for a receipt, of an urgent message, a text and bulk, which double with each try. Each is a few
/// times what a message and its receipt take on an idle network.
const BY_IP_S: [u64; 3] = [3, 10, 10];
const BY_AIR_S: [u64; 3] = [20, 60, 600];
/// With no sign of a loss, a copy is only a probe, and waits this many times longer.
const PROBE_FACTOR: u32 = 5;
/// And at least as long as the scarcest port takes to earn the duty for so many copies, which is 90 s at the usual duty.
const PROBE_TOLLS: u32 = 32;
const LONGEST_BY_IP: Duration = Duration::from_secs(900);
const LONGEST_BY_AIR: Duration = Duration::from_secs(4 * 3600);
/// A backlog explains no emergency's wait, until it has had one copy and its copies are this far apart. More of them
/// would take the air from the very receipts that end them.
const LONGEST_PRESSING: Duration = Duration::from_secs(3600);

/// The probes before an outage say nothing of it, so it doubles the wait no more often than this.
const DOUBLINGS_AFTER_OUTAGE: u8 = 3;
/// News of a backlog may be of any port, and outlasts it by hours if word of its end is lost. So after an outage only one on
/// the message's own way holds its copy up for longer than this.
const LONGEST_EXPLAINED_AFTER_OUTAGE: Duration = Duration::from_secs(3600);
/// News of an outage can be missed. So a last copy leaves this long before a message expires, and twice its journey.
const LAST_CALL: Duration = Duration::from_secs(600);

/// The share of one port's duty, or of a link's time, that repairs may use, and how long that may be saved up.
const SHARE: f64 = 0.05;
const SAVINGS: Duration = Duration::from_secs(1800);
/// What a lone copy costs on each hop besides its own bytes: its headers, its answer, and the receipt that it earns.
const OVERHEAD_BYTES: u32 = 96;
/// The share where it takes nothing from first copies: on the air while no port has a backlog, or in
/// place of a first copy that is stranded, and for a file on a link, which has no duty to save.
const SPARE_SHARE: f64 = 0.25;
/// The longest usual message, and the longest text. Urgent ones, usual ones, long texts and files have a share each, so
/// that the debt of a long one holds up no shorter one.
const SIZES_BYTES: [u32; 2] = [512, Kind::Normal.largest_sealed_bytes() as u32];

/// How often a repair that waits for a backlog or for its share is looked at again.
const LOOK_AGAIN: Duration = Duration::from_secs(30);

/// The copies with later keys are reviewed in every round, which spares a full store's memory.
const MOST_RESTS: usize = 1 << 16;

/// A copy that needs no review until then, unless there is news. Its key may pass to another.
#[derive(Clone, Copy)]
struct Rest {
    of: (Fingerprint, Second),
    until: Second,
}

/// Repairs' tolls, against a clock that runs only as fast as their share. So a debt from a busy time is paid off faster once
/// the air is idle.
#[derive(Clone, Copy, Default)]
struct Share {
    tolls: Allowance,
    clock: Instant,
    read_at: Instant,
}

pub struct Repair {
    /// For each node: whether an IP path reaches it, and since when that has been so.
    reach: Vec<(bool, Second)>,
    /// Four for links and four for the air.
    shares: [[Share; 4]; 2],
    /// When a receipt last came that had been long on its way. Others may be behind it.
    slow_receipt_at: Second,
    evidence: Evidence,
    rests: Pages<Rest>,
}

impl Repair {
    pub fn new(now: Instant) -> Self {
        Self {
            reach: Vec::new(),
            shares: [[Share { read_at: now, ..Share::default() }; 4]; 2],
            slow_receipt_at: Second::default(),
            evidence: Evidence::default(),
            rests: Pages::new(),
        }
    }

    pub fn take_changes<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.evidence.take_origins(cx);
        cx.changes.unread_receipts.drain(..).for_each(|to| self.evidence.note_unread_receipt(to));
        let second = cx.custody.clock.second(cx.now);
        for entry in cx.changes.receipted.drain(..) {
            self.evidence.note_receipt(second, &entry);
            if matches!(entry.place, Place::Kept(since) if second - since > backoff(BY_AIR_S[1], 0) * PROBE_FACTOR)
                && !cx.routes.reaches(entry.course.target)
            {
                self.slow_receipt_at = second;
            }
        }
    }

    pub fn start_round<D: Disk>(&mut self, cx: &mut Context<D>, has_new_routes: bool) {
        self.evidence.start_round(cx, has_new_routes);
        if has_new_routes {
            let (second, reach) = (cx.custody.clock.second(cx.now), cx.routes.reach());
            self.reach.resize(reach.len(), (false, Second::default()));
            for (known, &is_reached) in
                self.reach.iter_mut().zip(reach).filter(|(known, now)| known.0 != **now)
            {
                *known = (is_reached, second);
            }
        }
    }

    /// Whether its last review still holds.
    pub fn rests<D: Disk>(&self, cx: &mut Context<D>, key: Key, entry: &Entry, since: Second) -> bool {
        let holds = |rest: &Rest| {
            rest.of == (entry.fingerprint, since) && cx.custody.clock.second(cx.now) < rest.until
        };
        self.rests.get(key).filter(holds).inspect(|rest| cx.custody.reviews.ask(key, rest.until)).is_some()
    }

    pub fn forget(&mut self, key: Key) {
        self.rests.remove(key);
    }

    pub fn review<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        key: Key,
        entry: &Entry,
        since: Second,
    ) {
        let (course, second) = (addressing::address_repair(cx, entry), cx.custody.clock.second(cx.now));
        let target = addressing::far_end(cx, entry.to, entry.course.target).unwrap_or(course.target);
        if !cx.routes.reaches(entry.to.home) && self.evidence.is_handed_home(cx, entry, since) {
            // From now on it is the home's outages that count, but not the rest of the news of this one.
            let (course, since) = (Course::to(entry.to.home, Stage::Open), second + SETTLING);
            let entry = Entry { course, place: Place::Kept(since), ..*entry };
            cx.custody.apply(entry.tag(key), Move::Route(course));
            cx.custody.apply(entry.tag(key), Move::Wait(entry.place));
            return self.review(cx, apps, key, &entry, since);
        }
        let journey = Journey { target, lane: entry.lane, sealed_bytes: cx.custody.sealed_bytes(key, entry) };
        if entry.tries == 0 && since <= Second::after(cx.custody.clock.uptime_at_boot) {
            cx.routes.handle_earlier_mail(cx.now, journey);
        }
        let (is_reached, changed) = self.reach.get(target.index()).copied().unwrap_or_default();
        // The routes of a node with no links may never change. Its files keep the longer waits, as they are dear to repeat.
        let is_reached = is_reached || target == cx.me && entry.lane != Lane::Bulk;
        let class = class_of(entry);
        let rest = |repair: &mut Self, cx: &mut Context<D>, until| {
            if key.index() < MOST_RESTS {
                repair.rests.insert(key, Rest { of: (entry.fingerprint, since), until });
            }
            cx.custody.reviews.ask(key, until)
        };
        let due = if is_reached {
            // A path that has just returned first carries the backlog, which holds most first copies.
            let transfer = cx.routes.route(cx.now, journey).map_or(Duration::ZERO, |step| 2 * step.wait);
            let tries = if changed > since { entry.tries / 2 } else { entry.tries };
            since.max(changed) + (backoff(BY_IP_S[class], tries).min(LONGEST_BY_IP) + transfer)
        } else if entry.lane.is_urgent()
            && entry.marks.left_by_link()
            && (since..=since + backoff(BY_IP_S[0], 0)).contains(&changed)
        {
            // It left by a path that was already cut further on.
            changed
        } else {
            self.due_by_air(cx, entry, journey, since)
        };
        let last_call = last_call(cx, entry, journey, since);
        let due = due.min(last_call);
        if second < due {
            return rest(self, cx, due);
        }
        let is_probe = !is_reached && self.evidence.suspicion(cx, entry, target, since) == Suspicion::None;
        // One that its sender only brought by has a copy at its origin, and another where they went next.
        let was_brought = entry.tries == 0 && entry.standing() == Standing::Repair;
        let quiet_for = if was_brought { (entry.expires - since) / 2 } else { LONGEST_BY_AIR };
        if is_probe
            && second < last_call
            && (self.evidence.awaits_probe(second, entry, since)
                || second < since + quiet_for && apps.seems_settled(cx, key))
        {
            return rest(self, cx, next_look(second, since).min(last_call));
        }
        let bypass = border::bypass(cx, entry, Journey { target: course.target, ..journey });
        let way = bypass.map_or(course, |(guest, _)| Course::to(guest, Stage::Hinted));
        if !self.charge(cx, entry, way, journey) {
            return rest(self, cx, next_look(second, second));
        }
        if is_probe && let Some(sender) = cx.custody.read(key).ok().and_then(|record| record.sender) {
            self.evidence.note_probe(second, entry, sender.mailbox(cx.me));
        }
        cx.tally.count(if is_reached { "repairs_by_ip" } else { "repairs_by_radio" });
        // At the top of its range, the count keeps alternating between odd and even.
        cx.custody.apply(entry.tag(key), Move::Tries(entry.tries.checked_add(1).unwrap_or(u8::MAX - 1)));
        cx.custody.apply(entry.tag(key), Move::Mark(Flag::LetOut, false));
        let Some(bundle) = cx.custody.bundle(cx.now, key) else { return };
        if bundle.envelope.kind == Kind::Bulk && course.target != cx.me {
            // Its recipient may be attached here, while the file has no room to get to their keeper and back.
            apps.preview(cx, bundle.envelope.id(), &bundle);
        }
        cx.custody.apply(entry.tag(key), Move::Lane(bundle.lane()));
        cx.custody.send_on(key, course);
        if let Some((_, trail)) = bypass {
            cx.custody.apply(entry.tag(key), Move::Trail(trail));
        }
    }

    /// For one whose recipient has just come. The copy that waited for them should bring a receipt now, unless it is lost.
    pub fn begin_again<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps, key: Key, entry: &Entry) {
        let since = cx.custody.clock.second(cx.now);
        let entry = Entry { tries: 1, place: Place::Kept(since), ..*entry };
        cx.custody.apply(entry.tag(key), Move::Tries(entry.tries));
        cx.custody.apply(entry.tag(key), Move::Wait(entry.place));
        self.review(cx, apps, key, &entry, since);
    }

    /// False if repairs of this size have used up their share. What has been tried least goes first.
    fn charge<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        entry: &Entry,
        course: Course,
        journey: Journey,
    ) -> bool {
        // The keeper may be near, and send it on by a slow way.
        let onward = cx.directory.claimants(entry.to).map(|claimant| claimant.at).chain([journey.target]);
        let places: Vec<_> =
            if course.stage == Stage::Hinted { vec![course.target] } else { onward.collect() };
        let by_air = |&target: &NodeId| {
            cx.routes.route(cx.now, Journey { target, ..journey }).is_some_and(|step| step.metered_hops > 0)
        };
        let is_by_air = places.iter().any(by_air);
        let size = SIZES_BYTES.iter().filter(|&&most| journey.sealed_bytes > most).count();
        let bucket = if size == 0 { class_of(entry).min(1) } else { size + 1 };
        let is_spare = match is_by_air {
            true => cx.routes.quiet_since().is_some() || self.evidence.is_stranded(entry),
            false => size == SIZES_BYTES.len(),
        };
        let share = if is_spare { SPARE_SHARE } else { SHARE };
        let Share { tolls, clock, read_at } = &mut self.shares[usize::from(is_by_air)][bucket];
        *clock += (cx.now - std::mem::replace(read_at, cx.now)).mul_f64(share);
        if tolls.owed(*clock) > SAVINGS.mul_f64(share) / (1 << entry.tries.min(5)) {
            return false;
        }
        let whole = Journey { sealed_bytes: journey.sealed_bytes + OVERHEAD_BYTES, ..journey };
        let toll = places.into_iter().map(|target| cx.routes.toll(cx.now, Journey { target, ..whole })).max();
        tolls.spend(*clock, toll.unwrap_or_default());
        true
    }

    fn due_by_air<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        entry: &Entry,
        journey: Journey,
        since: Second,
    ) -> Second {
        let (now, clock) = (cx.now, cx.custody.clock);
        let second = clock.second(now);
        // What is known of backlogs changes with no change of routes.
        let next_look = next_look(second, since);
        let has_route = cx.routes.has_route(now, journey.target);
        // The first copy may have come back to this node, as its home's heir. A repair is then of use only to give
        // another turn to an app that has declined it.
        let is_first_copy =
            |(key, held): (Key, Entry)| !held.is_own() && cx.custody.offers().round(key).is_none();
        if !has_route && cx.custody.index.with_fingerprint(entry.fingerprint).any(is_first_copy) {
            return next_look;
        }
        let suspicion = self.evidence.suspicion(cx, entry, journey.target, since);
        let mut first_wait = Duration::from_secs(BY_AIR_S[class_of(entry)]);
        if suspicion == Suspicion::None {
            let toll = cx.routes.toll(now, Journey { sealed_bytes: OVERHEAD_BYTES, ..journey });
            first_wait = (first_wait * PROBE_FACTOR).max(toll * PROBE_TOLLS);
        }
        let is_back = suspicion == Suspicion::WasDown;
        let doublings = if is_back { entry.tries.min(DOUBLINGS_AFTER_OUTAGE) } else { entry.tries };
        let patience = backoff(first_wait.as_secs(), doublings);
        let is_pressing = entry.lane.is_urgent() && (entry.tries == 0 || patience < LONGEST_PRESSING);
        let busy_until = match cx.routes.quiet_since() {
            _ if suspicion == Suspicion::LikelyLost || is_pressing => since,
            Some(quiet) => clock.second(quiet).max(self.slow_receipt_at),
            None => second,
        };
        // Receipts that a backlog held up are still coming in for a while after it. But one may never end.
        let longest = if is_back { LONGEST_EXPLAINED_AFTER_OUTAGE } else { Duration::MAX };
        let explained = (busy_until - since).mul_f64(1.25).min(entry.lifetime.pace() / 6).min(longest);
        let mut due = since + (patience.min(LONGEST_BY_AIR) + explained);
        if suspicion == Suspicion::None {
            due = due.max(since + self.evidence.least_before_probe(second, entry));
        }
        if due <= second {
            // The receipt waits in a lower lane than the message, and has as far to go.
            let lane = if entry.lane.is_urgent() { entry.lane } else { entry.lane.max(Lane::Receipt) };
            due = due
                + cx.routes
                    .route(now, Journey { lane, ..journey })
                    .map_or(Duration::ZERO, |step| 2 * step.wait);
        }
        due.min(next_look).min(self.evidence.settled_at(cx, journey.target))
    }
}

/// Whether a message's waits have grown, though another copy would cost little.
pub fn is_slack<D>(cx: &Context<D>, entry: &Entry) -> bool {
    entry.tries > 1 && entry.lane != Lane::Bulk && addressing::far_end(cx, entry.to, entry.to.home).is_none()
}

/// When a message must be sent again whatever is known, or else asked about again. Never, if its last copy is recent by then.
fn last_call<D>(cx: &mut Context<D>, entry: &Entry, journey: Journey, since: Second) -> Second {
    // Apps go by the lifetime that was asked for, which a bundle's exceeds by up to an eighth.
    let (usual, rounded) = (cx.routes.graph().plan().region.lifetime(), entry.lifetime.duration());
    let excess =
        if Lifetime::at_least(usual) == entry.lifetime { rounded.saturating_sub(usual) } else { rounded / 9 };
    let before = |lead| Second::after(entry.expires.uptime().saturating_sub(excess + lead));
    let longest = entry.lifetime.pace() / 6;
    if cx.custody.clock.second(cx.now) < before(longest) {
        return before(longest);
    }
    let wait = cx.routes.route(cx.now, journey).map_or(Duration::ZERO, |step| step.wait);
    let lead = (LAST_CALL + 2 * wait).min(longest);
    if since + lead <= before(lead) { before(lead) } else { Second::NEVER }
}

/// It is at a round time, so that one round serves many.
fn next_look(now: Second, since: Second) -> Second {
    let look_s = (now + LOOK_AGAIN.max((now - since) / 8)).uptime().as_secs();
    Second::default() + Duration::from_secs(look_s - look_s % LOOK_AGAIN.as_secs())
}

fn class_of(entry: &Entry) -> usize {
    usize::from(!entry.lane.is_urgent()) + usize::from(entry.lane == Lane::Bulk)
}

fn backoff(first_s: u64, tries: u8) -> Duration {
    Duration::from_secs(first_s << tries.min(16))
}
