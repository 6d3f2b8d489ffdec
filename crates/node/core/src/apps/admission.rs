//! Admission: the one moment at which a message can be refused. The app has not yet given it a
//! position, so a refusal leaves no gap.
//!
//! A yes holds no room against other apps, since asking is free. If they take it first, the envelope
//! waits in its app.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::app::{Refusal, ToApp};
use harbor_bundle::{Class, Instant, Kind, Lane, Lifetime, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_routing::{Journey, Reserve};
use harbor_store::{Disk, Key};

use super::sessions::Session;
use super::submission::RESUBMISSION_TIME;
use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::{Claim, Course, Entry, Flag, Move, Sender, Stage};
use crate::whereabouts::addressing;

/// The air has no room for bulk while texts, or it, would wait longer than this on its way.
const TEXT_BACKLOG: Duration = Duration::from_secs(60);
const BULK_BACKLOG: Duration = Duration::from_secs(1800);

/// For one file, on all its hops. On a usual modem that is five hours of all its duty.
const MOST_AIRTIME: Duration = Duration::from_secs(1800);

/// A file that is kept off the air is copied to its claimants again after this, as repair would by IP.
const FILE_REST: Duration = Duration::from_secs(900);

/// When to try again, where nothing gives a better guess.
const RETRY_AFTER: Duration = Duration::from_secs(300);
const BATTERY_RETRY_AFTER: Duration = Duration::from_secs(1800);

/// An app submits within a round trip and an upload. What it has not used by then no longer counts against it.
const LEAVE_LIFE: Duration = Duration::from_secs(60);
const MAX_LEAVES: usize = 1024;

/// An app's request to send.
pub struct Request {
    pub number: u64,
    pub class: Class,
    pub body_bytes: u32,
    pub to: Mailbox,
    pub lifetime: Lifetime,
}

impl Request {
    fn sealed_bytes(&self) -> u64 {
        u64::from(self.body_bytes) + Kind::SEALING_BYTES as u64
    }

    /// Whether it is for a file that has room only if its sender releases what they hold here.
    pub(super) fn hangs_on_releases<D: Disk>(&self, cx: &Context<D>, session: &mut Session) -> bool {
        self.class == Class::Bulk && {
            let bytes = self.sealed_bytes() + session.leaves.bytes(cx.now, self.class);
            matches!(room(cx, session.resident, Claim::Bulk, bytes), Room::OnceReleased)
        }
    }
}

enum Room {
    Enough,
    /// Only the sender's own bundles are in the way.
    OnceReleased,
    Lacking,
}

fn room<D: Disk>(cx: &Context<D>, sender: Sender, claim: Claim, bytes: u64) -> Room {
    if cx.custody.has_room(claim, bytes) && cx.custody.is_within_share(sender, claim, bytes) {
        Room::Enough
    } else if cx.custody.lacks_room_only_for_own(sender, claim, bytes) {
        Room::OnceReleased
    } else {
        Room::Lacking
    }
}

/// An app asks as soon as it attaches, before it has read the receipts that will release what it holds here.
pub(super) fn may_be_settled<D: Disk>(cx: &Context<D>, session: &Session) -> bool {
    cx.now - session.since < RESUBMISSION_TIME && cx.custody.has_short_mail_for(session.mailbox)
}

/// One app's admitted requests whose envelopes have yet to come, oldest first.
#[derive(Default)]
pub struct Leaves(VecDeque<Leave>);

struct Leave {
    request: u64,
    class: Class,
    sealed_bytes: u64,
    until: Instant,
}

impl Leaves {
    /// The sealed bytes that the request was admitted for.
    pub fn redeem(&mut self, request: u64) -> Option<u64> {
        let leave = self.0.remove(self.0.iter().position(|leave| leave.request == request)?);
        self.0.shrink_to(2 * self.0.len());
        leave.map(|leave| leave.sealed_bytes)
    }

    pub fn has(&self, request: u64) -> bool {
        self.0.iter().any(|leave| leave.request == request)
    }

    /// What counts against a request of this class. A file that is going up may never come, and is no reason to refuse a text.
    fn bytes(&mut self, now: Instant, class: Class) -> u64 {
        while self.0.len() >= MAX_LEAVES || self.0.front().is_some_and(|leave| leave.until <= now) {
            self.0.pop_front();
        }
        let counted = self.0.iter().filter(|leave| class == Class::Bulk || leave.class != Class::Bulk);
        counted.map(|leave| leave.sealed_bytes).sum()
    }
}

impl Apps {
    /// Gives the answer now.
    pub(super) fn admit<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, asked: &Request) {
        let &Request { number: request, class, body_bytes, to, lifetime } = asked;
        let sealed_bytes = asked.sealed_bytes();
        self.drop_unclaimed_charges(cx, app, sealed_bytes);
        let Some(session) = self.sessions.get_mut(app) else { return };
        let (sender, leaves) = (session.resident, session.leaves.bytes(cx.now, class));
        let may_be_settled = may_be_settled(cx, session);
        let has_room = |claim| match room(cx, sender, claim, sealed_bytes + leaves) {
            Room::Enough => true,
            Room::OnceReleased => may_be_settled,
            Room::Lacking => false,
        };
        let has_room = match class {
            // It passes whatever else its sender has leave for, and can wait for compaction.
            Class::Emergency => {
                let mut ledger = self.ledger(cx, sender, to, to.home);
                let (standing, _) = ledger.charge(Kind::Emergency, sealed_bytes);
                !cx.custody.is_nearly_full()
                    || cx.custody.has_room(ledger.claim(Kind::Emergency, standing), sealed_bytes)
            }
            // It then waits in its app, and passes unsaved as soon as it has a way.
            Class::Normal => {
                has_room(Claim::Text)
                    || cx.custody.is_shut_out_by_flood(sealed_bytes + leaves)
                        && cx.custody.is_within_share(sender, Claim::Text, sealed_bytes + leaves)
            }
            Class::Bulk => has_room(Claim::Bulk),
        };
        let refusal = if body_bytes as usize > class.largest_packed_bytes() {
            Some(Refusal::Invalid)
        } else if class == Class::Bulk && sealed_bytes > cx.custody.largest_file_bytes() {
            let most = cx.custody.largest_file_bytes() as u32;
            match self.refuse_bulk(cx, to, most, lifetime) {
                smaller @ Some(Refusal::TooLarge { .. }) => smaller,
                _ => Some(too_large(most)),
            }
        } else if class == Class::Bulk && cx.routes.reserve() != Reserve::Ample {
            Some(Refusal::LowBattery { retry_after: BATTERY_RETRY_AFTER })
        } else if !has_room {
            cx.custody.note_quota_refusal(sender, class, sealed_bytes + leaves);
            Some(Refusal::Quota { retry_after: RETRY_AFTER })
        } else if class == Class::Bulk {
            self.refuse_bulk(cx, to, sealed_bytes as u32, lifetime)
        } else {
            None
        };
        let Some(refusal) = refusal else {
            if let Some(session) = self.sessions.get_mut(app) {
                session.leaves.0.push_back(Leave {
                    request,
                    class,
                    sealed_bytes,
                    until: cx.now + LEAVE_LIFE,
                });
            }
            return self.tell(app, ToApp::Admitted { request });
        };
        cx.tally.drop(match refusal {
            Refusal::Invalid => "refused_invalid",
            Refusal::Quota { .. } => "refused_quota",
            Refusal::Overload { .. } => "refused_overload",
            Refusal::TooLarge { .. } => "refused_too_large",
            Refusal::LowBattery { .. } => "refused_low_battery",
        });
        self.tell(app, ToApp::Refused { request, refusal });
    }

    /// How long a resident's excess must wait here. It could not be refused, but like bulk it goes only while the
    /// air has room, or it would use up duty that others' texts are about to need. It waits only once: one that
    /// a closing window gave back could otherwise miss every call.
    pub fn hold_excess<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<Duration> {
        if entry.standing() != Standing::Excess || !entry.is_own() || entry.marks.is_let_out() {
            return None;
        }
        let target = addressing::far_end(cx, entry.to, entry.course.target)?;
        if cx.now < self.next_excess {
            return Some(self.next_excess - cx.now);
        }
        let (bytes, life) = (cx.custody.sealed_bytes(key, entry), entry.lifetime.pace());
        let is_starved = entry.age(cx.custody.clock.second(cx.now)) > life / 8;
        if !is_starved && matches!(refuse_way(cx, target, bytes, life), Some(Refusal::Overload { .. })) {
            return Some(RETRY_AFTER);
        }
        let [sending, waiting] =
            [bytes, 0].map(|bytes| cx.routes.estimate(cx.now, target, Lane::Bulk, bytes));
        // One at a time, so that any backlog shows before the next leaves.
        self.next_excess = cx.now + sending?.saturating_sub(waiting?).min(RETRY_AFTER);
        cx.custody.apply(entry.tag(key), Move::Mark(Flag::LetOut, true));
        None
    }

    /// How long a file must wait here that is too large for the air to its keeper, while IP reaches all whom it may be for.
    /// They are sent copies. Its owner may be one whom only the keeper knows, so at half its life it goes all the same.
    pub fn hold_file<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<Duration> {
        if entry.lane != Lane::Bulk {
            return None;
        }
        let (target, life) = (entry.course.target, entry.lifetime.pace());
        let places = addressing::shortcuts(cx, entry.to, target);
        let age = entry.age(cx.custody.clock.second(cx.now));
        let left = (life / 2).checked_sub(age)?;
        if places.is_empty() || places.len() < cx.directory.claimants(entry.to).count() {
            return None;
        }
        let bytes = cx.custody.sealed_bytes(key, entry);
        if !matches!(refuse_way(cx, target, bytes, life), Some(Refusal::TooLarge { .. })) {
            return None;
        }
        // Any of these may be lost, and nothing repairs a bundle that has yet to leave.
        let is_alone = cx.custody.index.with_fingerprint(entry.fingerprint).nth(1).is_none();
        let is_due = entry.tries > 0 || age >= FILE_REST || !cx.custody.has_room_for_copy(bytes.into());
        if entry.is_own() && is_alone && is_due {
            let copy =
                |&&at: &&NodeId| cx.custody.copy(cx.now, key, Course::to(at, Stage::Copy), true).is_some();
            if places.iter().filter(copy).count() == 0 {
                // It goes itself, and stays here for repair, of which every other try comes this way again.
                let place = places[usize::from(entry.tries / 2) % places.len()];
                cx.custody.apply(entry.tag(key), Move::Route(Course::to(place, Stage::Forwarded)));
                return Some(Duration::ZERO);
            }
        }
        Some(left.clamp(Duration::from_secs(1), FILE_REST))
    }

    /// It is enough that the way to one of the mailbox's claimants has room.
    pub(super) fn refuse_bulk<D>(
        &self,
        cx: &mut Context<D>,
        to: Mailbox,
        sealed_bytes: u32,
        lifetime: Lifetime,
    ) -> Option<Refusal> {
        let mut places: Vec<_> = cx.directory.claimants(to).map(|claimant| claimant.at).collect();
        if places.is_empty() {
            places.push(cx.routes.keeper(cx.now, to.home).unwrap_or(to.home));
        }
        // A bundle's lifetime exceeds the one that was asked for by up to an eighth.
        let life = lifetime.pace().max(lifetime.duration() / 9 * 8);
        places.into_iter().try_fold(Refusal::Invalid, |_, at| refuse_way(cx, at, sealed_bytes, life))
    }
}

/// A file that would be refused has no estimate.
pub(super) fn estimate_file<D>(cx: &mut Context<D>, home: NodeId, bytes: u32) -> Option<Duration> {
    let target = cx.routes.keeper(cx.now, home).unwrap_or(home);
    let sealed_bytes = bytes.saturating_add(Kind::SEALING_BYTES as u32);
    let life = cx.routes.graph().plan().region.lifetime();
    if refuse_way(cx, target, sealed_bytes, life).is_some() {
        return None;
    }
    cx.routes.estimate_file(cx.now, target, sealed_bytes)
}

/// With no route at all, nothing is known against the way that will appear.
fn refuse_way<D>(cx: &mut Context<D>, target: NodeId, sealed_bytes: u32, life: Duration) -> Option<Refusal> {
    let store = cx.routes.graph().plan().region.nodes.get(target.index()).map(|node| node.storage_bytes);
    if target != cx.me && store.is_some_and(|store_bytes| u64::from(sealed_bytes) > store_bytes) {
        // An estimate may be asked for more than any file.
        let most = cx.routes.graph().largest_to_relay(target).min(Kind::Bulk.largest_sealed_bytes() as u32);
        let smaller = refuse_way(cx, target, most, life).filter(|it| matches!(it, Refusal::TooLarge { .. }));
        return smaller.or(Some(too_large(most)));
    }
    let byte_airtime = cx.routes.least_airtime_abroad(target);
    let mut step = |lane, sealed_bytes| cx.routes.route(cx.now, Journey { target, lane, sealed_bytes });
    // An emergency waits only for its windows.
    let idle = step(Lane::Emergency, 0)?.wait;
    let [texts, backlog] = [Lane::Text, Lane::Bulk]
        .map(|lane| step(lane, 0).map_or(Duration::ZERO, |step| step.wait.saturating_sub(idle)));
    let mut idle_wait = |bytes| {
        let step = step(Lane::Bulk, bytes).filter(|_| byte_airtime * bytes < MOST_AIRTIME)?;
        let wait = step.wait.saturating_sub(backlog);
        (wait < life && (step.metered_hops == 0 || wait < idle + MOST_AIRTIME)).then_some(wait)
    };
    if let Some(wait) = idle_wait(sealed_bytes) {
        let is_busy = texts > TEXT_BACKLOG || backlog > BULK_BACKLOG.min(life - wait);
        // Bulk may use only a part of the duty that the estimate counts on.
        return is_busy.then_some(Refusal::Overload { retry_after: (2 * backlog).max(RETRY_AFTER) });
    }
    let (mut fits, mut fails) = (0, sealed_bytes);
    while fails - fits > 1 {
        let middle = fits.midpoint(fails);
        *(if idle_wait(middle).is_some() { &mut fits } else { &mut fails }) = middle;
    }
    Some(too_large(fits))
}

fn too_large(most_sealed_bytes: u32) -> Refusal {
    Refusal::TooLarge { largest_bytes: most_sealed_bytes.saturating_sub(Kind::SEALING_BYTES as u32) }
}
