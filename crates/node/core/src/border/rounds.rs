//! Residents' messages whose spares have gone round to another part of this county.
//!
//! A spare may be lost, or be turned back by a border that is down for a moment. Repair sends nothing while the message itself
//! waits at its origin, as that is its heir. So the spares go again, ever less often, until a receipt releases it.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::ways::send_round_again;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Role, Stage};

const FIRST_WAIT: Duration = Duration::from_secs(300);
const LONGEST_WAIT: Duration = Duration::from_secs(8 * 3600);
/// Each wait is so many times the message's age.
const AGES: u32 = 3;
const REVIEW_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Rounds {
    due: FxHashMap<(Key, Fingerprint), Instant>,
    pub next_review: Option<Instant>,
}

impl Rounds {
    /// For a bundle whose target has no route.
    pub fn note<D>(&mut self, cx: &Context<D>, key: Key, entry: &Entry) {
        if entry.role == Role::OwnMessage && cx.routes.graph().plan().region.treaties.is_some() {
            self.due.insert((key, entry.fingerprint), next_time(cx, entry));
            self.next_review.get_or_insert(cx.now + REVIEW_EVERY);
        }
    }

    /// For a bundle that is bound for this node, which may stand in for a home that is only in another part. No word may have
    /// come that a recipient who was last seen here has gone back there.
    pub fn note_waiting<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let has_neighbours = cx.routes.graph().plan().region.treaties.is_some();
        if has_neighbours && entry.is_own() && !cx.routes.has_route(cx.now, entry.to.home) {
            self.note(cx, key, entry);
            if entry.course.stage == Stage::Hinted && !cx.directory.is_attended(entry.to) {
                send_round_again(cx, key, *entry);
            }
        }
    }

    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.next_review.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        self.due.retain(|&(key, whose), due| {
            let Some(entry) = cx.custody.index.get(key).filter(|it| it.fingerprint == whose) else {
                return false;
            };
            // A backlog explains a long silence.
            if *due <= cx.now && (cx.routes.quiet_since().is_some() || cx.now - *due >= LONGEST_WAIT) {
                *due = next_time(cx, &entry);
                send_round_again(cx, key, entry);
            }
            true
        });
        self.due.shrink_to(2 * self.due.len());
        self.next_review = (!self.due.is_empty()).then_some(cx.now + REVIEW_EVERY);
    }
}

fn next_time<D>(cx: &Context<D>, entry: &Entry) -> Instant {
    cx.now + (entry.age(cx.custody.clock.second(cx.now)) * AGES).clamp(FIRST_WAIT, LONGEST_WAIT)
}
