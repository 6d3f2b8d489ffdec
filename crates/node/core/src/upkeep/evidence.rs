//! What a node knows for and against the loss of a copy that left by air. Silence alone mostly means a closed app.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Lane, Mailbox, Standing};
use harbor_carrier::Due;
use harbor_region::NodeId;
use harbor_routing::Loss;
use harbor_store::Disk;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::{Entry, Place, Second, Stage};

/// If a copy brings no receipt either, its recipient's app is probably closed. So the next probes wait at least this long.
const LATER_PROBES: [Duration; 2] = [Duration::from_secs(2 * 3600), Duration::from_secs(8 * 3600)];
/// A slow receipt is forgotten after this many times its wait.
const SLOWEST_LASTS: u32 = 4;
/// News of a node that has gone comes in parts, and the first may hide that its mirror stands in for it.
pub const SETTLING: Duration = Duration::from_secs(60);
/// After this long with no backlog anywhere, a copy is no longer at a node on its way.
const CROSSING: Duration = Duration::from_secs(300);

/// What is known against a copy that left by air.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Suspicion {
    None,
    /// A node on its way has been down, and is back.
    WasDown,
    LikelyLost,
}

#[derive(Default)]
pub struct Evidence {
    /// The longest that a receipt has lately taken, and when it came. Phones in pockets take an hour.
    slowest_receipt: (Duration, Second),
    /// The homes of kept copies that have no route, and since when that has been known.
    gone_homes: BTreeMap<NodeId, Second>,
    /// The mailboxes that have not answered a probe, with when that left and the hint of its sender.
    probed: FxHashMap<Mailbox, (Second, u16)>,
    /// The copies that left before this have had [`CROSSING`] with no backlog.
    crossed_before: Second,
    /// For this round of the sweep, by target: when a node on the way was last found down.
    losses: FxHashMap<NodeId, Option<Loss>>,
    /// The nodes that senders have left with messages unsettled, and whether one has no route. Which message was at
    /// which is not kept, so all are then suspect.
    first_origins: BTreeSet<NodeId>,
    has_lost_origin: bool,
}

impl Evidence {
    pub fn take_origins<D>(&mut self, cx: &mut Context<D>) {
        let nodes = cx.routes.reach().len();
        self.first_origins.extend(cx.changes.first_origins.drain(..).filter(|node| node.index() < nodes));
    }

    pub fn note_receipt(&mut self, second: Second, entry: &Entry) {
        self.probed.remove(&entry.to);
        if let Place::Kept(since) = entry.place
            && entry.lane != Lane::Bulk
            && second - since >= self.usual_wait(second)
        {
            self.slowest_receipt = ((second - since).min(LATER_PROBES[0]), second);
        }
    }

    /// A receipt for this mailbox has come that nobody here can read. It may answer any probe of hers.
    pub fn note_unread_receipt(&mut self, to: Mailbox) {
        self.probed.retain(|_, (_, hint)| *hint != to.hint);
    }

    pub fn note_probe(&mut self, second: Second, entry: &Entry, sender: Mailbox) {
        self.probed.extend((entry.lane != Lane::Bulk).then_some((entry.to, (second, sender.hint))));
    }

    /// One probe shows whether an app is open, so its other mail waits a while for that answer.
    pub fn awaits_probe(&self, now: Second, entry: &Entry, since: Second) -> bool {
        self.probed.contains_key(&entry.to) && now - since < within_patience(entry, LATER_PROBES[0])
    }

    pub fn least_before_probe(&self, now: Second, entry: &Entry) -> Duration {
        let wait = match entry.tries {
            0 => self.usual_wait(now).mul_f64(1.5).min(LATER_PROBES[0]),
            tries => LATER_PROBES[usize::from(tries > 1)],
        };
        within_patience(entry, wait)
    }

    fn usual_wait(&self, now: Second) -> Duration {
        let (wait, at) = self.slowest_receipt;
        wait.min((SLOWEST_LASTS * wait).saturating_sub(now - at))
    }

    pub fn start_round<D: Disk>(&mut self, cx: &mut Context<D>, has_new_routes: bool) {
        self.losses.clear();
        let second = cx.custody.clock.second(cx.now);
        // What waits for a window is no backlog.
        if !cx.routes.graph().has_windows()
            && cx.routes.quiet_since().is_some_and(|quiet| cx.now - quiet >= CROSSING)
        {
            self.crossed_before = Second::after(second.uptime().saturating_sub(CROSSING));
        }
        self.probed.retain(|_, (at, _)| second - *at < LATER_PROBES[0]);
        self.has_lost_origin = self.first_origins.iter().any(|&node| !cx.routes.has_route(cx.now, node));
        if has_new_routes {
            self.gone_homes.retain(|&home, _| !cx.routes.has_route(cx.now, home));
        }
    }

    /// Whether the only copy that was ever sent may be on a node that is gone.
    pub fn is_stranded(&self, entry: &Entry) -> bool {
        self.has_lost_origin && entry.tries == 0 && entry.standing() == Standing::Repair
    }

    /// The heir of a home that has gone, if the last copy should be there: it left later, or the home's island has its mirror.
    fn heir_with_it<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        entry: &Entry,
        target: NodeId,
        since: Second,
    ) -> Option<NodeId> {
        if target != entry.to.home
            || target.is_abroad()
            || entry.lane.is_urgent()
            || cx.routes.has_route(cx.now, target)
        {
            return None;
        }
        let gone_at = *self.gone_homes.entry(target).or_insert(cx.custody.clock.second(cx.now));
        let (heir, plan) = (cx.routes.keeper(cx.now, target)?, cx.routes.graph().plan());
        let has_mirror = !heir.is_abroad() && plan.island_of(heir) == plan.island_of(target);
        ((has_mirror || gone_at <= since) && !cx.routes.reaches(heir)).then_some(heir)
    }

    /// Whether the last copy is safe at an heir, which will now hand it on, as its home is back.
    pub fn is_handed_home<D: Disk>(&mut self, cx: &mut Context<D>, entry: &Entry, since: Second) -> bool {
        let (home, heir) = (entry.to.home, entry.course.target);
        entry.course.stage == Stage::Open
            && heir != home
            && !entry.marks.is_emergency()
            && cx.routes.takes(cx.now, home, true)
            && self.suspicion(cx, entry, heir, since) == Suspicion::None
    }

    /// When a loss on the way that is too new to count will do so.
    pub fn settled_at<D>(&self, cx: &Context<D>, target: NodeId) -> Second {
        let loss = self.losses.get(&target).copied().flatten();
        match loss.map(|loss| loss.at.plus(SETTLING).0 - Due::at(cx.now).0) {
            Some(wait_s @ 1..) => {
                cx.custody.clock.second(cx.now) + Duration::from_secs(wait_s.unsigned_abs().into())
            }
            _ => Second::NEVER,
        }
    }

    pub fn suspicion<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        entry: &Entry,
        target: NodeId,
        since: Second,
    ) -> Suspicion {
        let target = self.heir_with_it(cx, entry, target, since).unwrap_or(target);
        let left_at = Due::at(cx.now).minus(cx.custody.clock.second(cx.now) - since);
        let loss = *self.losses.entry(target).or_insert_with(|| cx.routes.last_loss(cx.now, target));
        // A copy never passes the node at which it waits, and one with no link has no mirror to hand it back.
        let plan = cx.routes.graph().plan();
        let is_alone =
            |_: &Loss| !target.is_abroad() && plan.islands()[plan.island_of(target).index()].len() == 1;
        let end_lost_at =
            loss.filter(is_alone).and_then(|_| cx.routes.last_loss_at_end(cx.now, target)).map(|it| it.at);
        let has_passed = |loss: &Loss| {
            let has_crossed = since < self.crossed_before && left_at.plus(CROSSING) <= loss.at;
            // The copy before a probe had crossed by then.
            let was_probe = entry.tries > 0 && self.probed.contains_key(&entry.to);
            !entry.marks.is_emergency() && (has_crossed || was_probe) && end_lost_at < Some(left_at)
        };
        let is_settled = |loss: &Loss| entry.lane.is_urgent() || loss.at.plus(SETTLING) <= Due::at(cx.now);
        match loss.filter(|loss| loss.at >= left_at && is_settled(loss) && !has_passed(loss)) {
            _ if !cx.routes.has_route(cx.now, target) || self.is_stranded(entry) => Suspicion::LikelyLost,
            Some(loss) if loss.lasts => Suspicion::LikelyLost,
            Some(_) => Suspicion::WasDown,
            None => Suspicion::None,
        }
    }
}

/// No guess at a closed app holds up an emergency.
fn within_patience(entry: &Entry, wait: Duration) -> Duration {
    if entry.marks.is_emergency() { Duration::ZERO } else { wait.min(entry.lifetime.pace() / 6) }
}
