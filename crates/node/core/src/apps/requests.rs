//! When an app's requests to send are answered.
//!
//! That is at once, unless a file's room turns on receipts that its app has yet to read. Only the app can tell what they
//! settle, so the answer waits for its releases. In a flood, apps take turns at the places that `pacing` gives. Answers give
//! messages their places, so later ones wait behind any that does. An emergency never waits.
//!
//! A text that has come under a standing leave takes its turn too, and is held unsaved until then.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::app::{Foresight, StandingLeave, Submit, ToNode};
use harbor_bundle::{Class, Instant, Kind};
use harbor_store::Disk;

use super::admission::{Request, may_be_settled};
use super::pacing::Pacing;
use super::{AppId, Apps};
use crate::context::Context;

/// Releases come within this of the app's answer to the last receipt.
const RELEASES_LAG: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Of one app. One more has them all answered.
const MOST_WAITING: usize = 256;
/// So many apps have their turn in one of the node's, which an emergency may have to wait for.
const MOST_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Requests {
    apps: BTreeMap<AppId, Unanswered>,
    next_look: Option<Instant>,
    /// Apps whose next text waits for a place, in turn. Some may have gone.
    queue: VecDeque<AppId>,
    pub pacing: Pacing,
}

#[derive(Default)]
struct Unanswered {
    /// It goes before the requests.
    held: Option<Box<Held>>,
    requests: VecDeque<Request>,
    /// Releases are expected until then.
    until: Instant,
    is_queued: bool,
}

struct Held {
    submit: Submit,
    since: Instant,
    foresight: Option<Foresight>,
}

impl Requests {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_look.into_iter().chain(self.queue.front().map(|_| self.pacing.next_room())).min()
    }

    pub(super) fn forget(&mut self, app: AppId) {
        self.apps.remove(&app);
    }
}

impl Apps {
    /// Gives the packet back, unless it must wait. One that may depend on a held text has that saved first.
    pub(super) fn unless_held<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        packet: ToNode,
    ) -> Option<ToNode> {
        let is_unasked = matches!(&packet, ToNode::Submit(submit) if self.is_unasked(app, submit));
        let held = self.requests.apps.get_mut(&app).and_then(|it| it.held.as_mut());
        match (packet, held) {
            (ToNode::Foresee(foresight), Some(held))
                if held.foresight.is_none()
                    && foresight.to == held.submit.envelope.to
                    && foresight.messages.len() <= Foresight::MOST_MESSAGES
                    && foresight.receipts.len() <= Foresight::MOST_RECEIPTS =>
            {
                held.foresight = Some(foresight);
                None
            }
            (ToNode::Submit(submit), None) if is_unasked => {
                let held = Held { submit, since: cx.now, foresight: None };
                self.requests.apps.entry(app).or_default().held = Some(held.into());
                self.answer_requests(cx, app, false);
                None
            }
            (packet, held) => {
                let may_depend = match &packet {
                    ToNode::Submit(it) => !matches!(it.envelope.kind, Kind::Receipt | Kind::UrgentReceipt),
                    ToNode::Foresee(it) => held.is_some_and(|held| held.submit.envelope.to == it.to),
                    other => matches!(other, ToNode::Release(_) | ToNode::Digest(_) | ToNode::Detach),
                };
                if let Some(held) =
                    self.requests.apps.get_mut(&app).and_then(|it| it.held.take_if(|_| may_depend))
                {
                    self.submit_held(cx, app, *held);
                }
                Some(packet)
            }
        }
    }

    fn is_unasked(&self, app: AppId, submit: &Submit) -> bool {
        let most_bytes = StandingLeave::LARGEST_BODY_BYTES as usize + Kind::SEALING_BYTES;
        submit.envelope.kind == Kind::Normal
            && submit.envelope.sealed.len() <= most_bytes
            && submit.request.zip(self.sessions.get(app)).is_some_and(|(request, it)| !it.leaves.has(request))
    }

    fn submit_held<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        Held { submit, since, foresight }: Held,
    ) {
        let Some(sender) = self.sessions.resident(app) else { return };
        self.submit(cx, app, sender, Submit { age: submit.age.saturating_add(cx.now - since), ..submit });
        foresight.into_iter().for_each(|foresight| self.foresee(cx, app, sender, foresight));
    }

    pub(super) fn request<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, request: Request) {
        // An app asks again for all that it has yet to seal, whenever it is told to resubmit.
        self.sessions.get_mut(app).and_then(|session| session.leaves.redeem(request.number));
        let waiting = &mut self.requests.apps.entry(app).or_default().requests;
        if waiting.iter().any(|other| other.number == request.number) {
            return;
        }
        let is_urgent = request.class == Class::Emergency;
        let is_full = waiting.len() >= MOST_WAITING;
        let (to, is_due) = (request.to, is_urgent || is_full);
        waiting.push_back(request);
        if is_due {
            let due: VecDeque<_>;
            (due, *waiting) = std::mem::take(waiting).into_iter().partition(|it| is_full || it.to == to);
            due.iter().for_each(|request| self.admit(cx, app, request));
        }
        self.answer_requests(cx, app, false);
    }

    pub(super) fn forgo(&mut self, app: AppId, number: u64) {
        self.sessions.get_mut(app).and_then(|session| session.leaves.redeem(number));
        if let Some(unanswered) = self.requests.apps.get_mut(&app) {
            unanswered.requests.retain(|request| request.number != number);
        }
    }

    pub(super) fn review_requests<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.requests.next_look.take_if(|look| *look <= cx.now).is_some() {
            for app in Vec::from_iter(self.requests.apps.keys().copied()) {
                self.answer_requests(cx, app, false);
            }
        }
        for _ in 0..MOST_AT_ONCE {
            let has_room = self.requests.pacing.next_room() <= cx.now;
            let Some(app) = self.requests.queue.pop_front_if(|_| has_room) else { return };
            self.answer_requests(cx, app, true);
        }
    }

    fn answer_requests<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, mut has_turn: bool) {
        let Some(mut unanswered) = self.requests.apps.remove(&app) else { return };
        unanswered.is_queued &= !has_turn;
        if unanswered.held.is_some() && !self.take_place(cx, &mut has_turn) {
            return self.wait_for_place(cx, app, unanswered);
        }
        unanswered.held.take().into_iter().for_each(|held| self.submit_held(cx, app, *held));
        while let Some((request, session)) = unanswered.requests.front().zip(self.sessions.get_mut(app)) {
            if request.hangs_on_releases(cx, session) {
                if may_be_settled(cx, session) {
                    unanswered.until = cx.now + RELEASES_LAG;
                }
                if cx.now < unanswered.until {
                    self.requests.next_look.get_or_insert(cx.now + LOOK_EVERY);
                    self.requests.apps.insert(app, unanswered);
                    return;
                }
            }
            if request.class == Class::Normal && !self.take_place(cx, &mut has_turn) {
                return self.wait_for_place(cx, app, unanswered);
            }
            self.admit(cx, app, request);
            unanswered.requests.pop_front();
        }
    }

    fn take_place<D>(&mut self, cx: &Context<D>, has_turn: &mut bool) -> bool {
        (std::mem::take(has_turn) || self.requests.queue.is_empty())
            && self.requests.pacing.take_place(cx.now)
    }

    fn wait_for_place<D>(&mut self, cx: &mut Context<D>, app: AppId, mut unanswered: Unanswered) {
        if !std::mem::replace(&mut unanswered.is_queued, true) {
            cx.tally.count("waited_for_mirror");
            self.requests.queue.push_back(app);
        }
        self.requests.apps.insert(app, unanswered);
    }
}
