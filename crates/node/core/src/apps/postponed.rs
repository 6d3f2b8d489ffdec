//! Submissions that the store can't take.
//!
//! Such an envelope is left with its app, which has it on its own disk, and is asked to submit again when there is room.
//! That may take days, and a sealed message can't be refused. So meanwhile it *passes*: it is sent on like a
//! neighbour's, unsaved and with no copy kept for repair, which takes no room for long. Its receipt then settles it.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::app::{Obstacle, ToApp};
use harbor_bundle::{Bundle, BundleId, Instant, Kind, Mailbox, Standing};
use harbor_routing::Journey;
use harbor_store::Disk;

use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::{Claim, Fingerprint, Sender};

/// An app then submits its whole outbox, so it is not asked often.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(2);

/// Of one app, besides as many for emergencies. The rest come again with these.
const MAX_NEEDS: usize = 32;

/// Of one app, and of those for one mailbox. The rest come again as these are settled.
const MAX_PASSES: usize = 64;
const MAX_PASSES_TO_ONE: usize = 16;

/// An envelope that the app has been asked for this long ago gives its place to one that has none.
const CALL_PATIENCE: Duration = Duration::from_secs(300);

/// The first wait for a receipt, by a link that flows and by any other way. It doubles up to the longest.
const FIRST_WAITS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(600)];
const LONGEST_WAIT: Duration = Duration::from_secs(4 * 3600);

/// The apps that are waiting for room.
#[derive(Default)]
pub struct Postponed {
    apps: BTreeMap<AppId, Unsaved>,
    next_look: Option<Instant>,
}

#[derive(Default)]
struct Unsaved {
    /// The smallest envelope for each mailbox and claim.
    needs: Vec<Need>,
    /// An emergency is stored without its page, which is not asked for before then.
    page: Option<(Instant, Need)>,
    passes: BTreeMap<BundleId, Pass>,
    /// Some message has found no place among those.
    has_more: bool,
    has_new_place: bool,
}

#[derive(Clone, Copy)]
pub struct Need {
    pub sender: Sender,
    pub claim: Claim,
    pub bytes: u64,
    pub to: Mailbox,
}

/// A message's tries at passing.
struct Pass {
    need: Need,
    journey: Journey,
    next_try: Instant,
    /// Zero until it has passed.
    wait: Duration,
    /// When the app was asked for it, if it has yet to submit it.
    called: Option<Instant>,
}

impl Need {
    /// A message for someone who is attached here is receipted at once, and gives its room back. So a file for
    /// them may use the room of texts.
    pub fn has_room<D: Disk>(self, cx: &Context<D>) -> bool {
        let Self { sender, claim, bytes, to } = self;
        let room = match claim {
            Claim::Bulk if cx.directory.is_attended(to) => Claim::Text,
            _ => claim,
        };
        cx.custody.can_store(claim)
            && cx.custody.has_room(room, bytes)
            && cx.custody.may_submit(sender, claim, to, bytes)
    }
}

impl Pass {
    /// Whether it has a way now, and if so whether that is a quick one. A sender who is over their share may leave
    /// only one bundle here to wait for a slow one.
    fn way<D: Disk>(&self, cx: &mut Context<D>, has_one_here: bool) -> Option<bool> {
        let (Need { sender, claim, bytes, to }, journey) = (self.need, self.journey);
        if cx.now < self.next_try {
            return None;
        }
        if cx.directory.is_attended(to) {
            return Some(true);
        }
        if !cx.custody.can_store(claim) || !cx.custody.has_room_to_pass(claim, bytes) {
            return None;
        }
        if cx.can_leave(to, journey) {
            return Some(true);
        }
        let places: Vec<_> = match cx.target_in_effect(to, journey.target) {
            target if target == cx.me => cx.directory.claimants(to).map(|claimant| claimant.at).collect(),
            target => vec![target],
        };
        let has_route = |target| cx.routes.route(cx.now, Journey { target, ..journey }).is_some();
        ((!has_one_here || cx.custody.may_submit(sender, claim, to, bytes))
            && places.into_iter().any(has_route))
        .then_some(false)
    }
}

impl Unsaved {
    fn add(&mut self, need: Need) {
        let most = MAX_NEEDS * (1 + usize::from(need.claim.is_emergency()));
        match self.needs.iter().position(|other| (other.to, other.claim) == (need.to, need.claim)) {
            Some(place) => self.needs[place].bytes = self.needs[place].bytes.min(need.bytes),
            None if self.needs.len() < most => self.needs.push(need),
            None => {}
        }
    }

    fn has_one_here<D>(&self, cx: &Context<D>) -> bool {
        self.passes.keys().any(|&id| cx.custody.index.with_fingerprint(Fingerprint::of(id)).next().is_some())
    }

    /// An app may stop submitting an envelope without releasing it, as when it has sealed the message anew.
    fn free_abandoned_places(&mut self, now: Instant) {
        let before = self.passes.len();
        self.passes.retain(|_, pass| !self.has_more || pass.called.is_none_or(|at| now < at + CALL_PATIENCE));
        self.has_new_place |= self.passes.len() < before;
    }

    fn has_place_for(&self, id: BundleId, to: Mailbox) -> bool {
        self.passes.contains_key(&id)
            || self.passes.len() < MAX_PASSES
                && self.passes.values().filter(|pass| pass.need.to == to).count() < MAX_PASSES_TO_ONE
    }
}

impl Postponed {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_look
    }

    /// The app is asked to submit all again once there is room for this.
    fn await_room(&mut self, now: Instant, app: AppId, need: Need) {
        self.next_look.get_or_insert(now + LOOK_FOR_ROOM_EVERY);
        self.apps.entry(app).or_default().add(need);
    }

    /// The same for an emergency's page, but only after this wait. False if the app is waiting for that already.
    pub(super) fn await_page(&mut self, now: Instant, app: AppId, need: Need, wait: Duration) -> bool {
        self.next_look.get_or_insert(now + LOOK_FOR_ROOM_EVERY);
        let page = &mut self.apps.entry(app).or_default().page;
        let is_new = page.is_none();
        page.get_or_insert((now + wait, need));
        is_new
    }

    pub(super) fn forget(&mut self, app: AppId) {
        self.apps.remove(&app);
    }

    /// The message has been saved or released.
    pub(super) fn end(&mut self, app: AppId, id: BundleId) {
        if let Some(unsaved) = self.apps.get_mut(&app) {
            unsaved.has_new_place |= unsaved.passes.remove(&id).is_some();
        }
    }
}

impl Apps {
    /// True if the bundle has passed for the first time.
    pub(super) fn postpone<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        need: Need,
        id: BundleId,
        mut bundle: Bundle,
        again: bool,
    ) -> bool {
        self.postponed.await_room(cx.now, app, need);
        self.preview(cx, id, &bundle);
        let journey =
            Journey { target: bundle.route.target, lane: bundle.lane(), sealed_bytes: need.bytes as u32 };
        // No receipt is sent again on a timer. One that is lost is made again when its message is repaired.
        if matches!(bundle.envelope.kind, Kind::Receipt | Kind::UrgentReceipt) {
            if !cx.directory.is_attended(need.to) && cx.can_leave(need.to, journey) {
                cx.custody.take_in(cx.now, bundle, || true);
            }
            return false;
        }
        let cause = if cx.custody.can_store(need.claim) { Obstacle::Room } else { Obstacle::Disk };
        self.tell(app, ToApp::Postponed { id, cause });

        let unsaved = self.postponed.apps.entry(app).or_default();
        if !unsaved.has_place_for(id, need.to) {
            unsaved.has_more = true;
            return false;
        }
        // The copy that another node has saved may be enough.
        let next_try = cx.now + FIRST_WAITS[0] * u32::from(again);
        let first = Pass { need, journey, next_try, wait: Duration::ZERO, called: None };
        let has_one_here = unsaved.has_one_here(cx);
        let pass = unsaved.passes.entry(id).or_insert(first);
        pass.called = None;
        let Some(is_quick) = pass.way(cx, has_one_here) else { return false };
        let is_first = pass.wait.is_zero();
        if !is_first && matches!(bundle.route.standing, Standing::Fresh | Standing::Repair) {
            (bundle.route.standing, bundle.route.deferral) =
                (Standing::Repair, bundle.route.deferral.unmarked());
        }
        // One who is attached has been shown it, and a copy here would only wait for those who are not.
        let taken = match cx.directory.is_attended(need.to) {
            true => cx.take_in(bundle),
            false => cx.custody.take_in(cx.now, bundle, || true),
        };
        if taken.is_some() {
            cx.tally.count("passed_unsaved");
        }
        pass.wait = (2 * pass.wait).clamp(FIRST_WAITS[usize::from(!is_quick)], LONGEST_WAIT);
        pass.next_try = cx.now + pass.wait;
        is_first && taken.is_some()
    }

    pub fn recall_postponed<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.postponed.next_look.take_if(|look| *look <= cx.now).is_none() {
            return;
        }
        for (app, mut unsaved) in std::mem::take(&mut self.postponed.apps) {
            unsaved.free_abandoned_places(cx.now);
            let mut is_recalled = std::mem::take(&mut unsaved.has_new_place) && unsaved.has_more
                || unsaved.page.is_some_and(|(at, need)| at <= cx.now && need.has_room(cx))
                || unsaved
                    .needs
                    .iter()
                    .any(|need| need.has_room(cx) && (need.claim.is_emergency() || self.deposits.has_room()));
            let has_one_here = unsaved.has_one_here(cx);
            for pass in unsaved.passes.values_mut().filter(|pass| pass.called.is_none()) {
                pass.called = pass.way(cx, has_one_here).map(|_| cx.now);
                is_recalled |= pass.called.is_some();
            }
            if is_recalled {
                (unsaved.needs, unsaved.page, unsaved.has_more) = (Vec::new(), None, false);
                self.sessions.get_mut(app).into_iter().for_each(|session| session.listing.note_recall());
                self.tell(app, ToApp::Resubmit);
            }
            if !unsaved.needs.is_empty() || unsaved.page.is_some() || !unsaved.passes.is_empty() {
                self.postponed.next_look = Some(cx.now + LOOK_FOR_ROOM_EVERY);
                self.postponed.apps.insert(app, unsaved);
            }
        }
    }
}
