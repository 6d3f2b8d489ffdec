//! When an app's requests to send are answered.
//!
//! That is at once, unless a file's room turns on receipts that its app has yet to read. Only the app can tell what they
//! settle, so the answer waits for its releases. Answers give messages their places, so later ones wait behind it. An
//! emergency never does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::{Class, Instant};
use harbor_store::Disk;

use super::admission::{Request, may_be_settled};
use super::{AppId, Apps};
use crate::context::Context;

/// Releases come within this of the app's answer to the last receipt.
const RELEASES_LAG: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Of one app. One more has them all answered.
const MOST_WAITING: usize = 256;

#[derive(Default)]
pub struct Requests {
    apps: BTreeMap<AppId, Unanswered>,
    next_look: Option<Instant>,
}

#[derive(Default)]
struct Unanswered {
    requests: VecDeque<Request>,
    /// Releases are expected until then.
    until: Instant,
}

impl Requests {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_look
    }

    pub(super) fn forget(&mut self, app: AppId) {
        self.apps.remove(&app);
    }
}

impl Apps {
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
        self.answer_requests(cx, app);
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
                self.answer_requests(cx, app);
            }
        }
    }

    fn answer_requests<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId) {
        let Some(mut unanswered) = self.requests.apps.remove(&app) else { return };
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
            self.admit(cx, app, request);
            unanswered.requests.pop_front();
        }
    }
}
