//! A message's way out: from the node that it is bound for, to the residents who may own it.
//!
//! Several residents may share a mailbox, by chance or by design, and only an app can tell whose a
//! bundle is. So a bundle is let go only when each of them has answered for it or been sent a copy.

use std::time::Duration;

use harbor_bundle::Lane;
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::Apps;
use crate::context::Context;
use crate::custody::{Course, Entry, Place, Role, Stage};
use crate::whereabouts::Claimant;

/// Any change of ways wakes a parked bundle, so this timer is only a backstop.
const AWAIT_WAY: Duration = Duration::from_secs(600);

/// Longer than a visitor's phone is usually off, as asking their home may take the radios twice.
const AWAIT_VISITOR: Duration = Duration::from_secs(3600);

/// Mail that waits away from its home goes back there after a term of about half its age, within these
/// limits. The home or an earlier heir may have been out only for a while, or may have a later note.
const SHORTEST_TERM_S: u64 = 3600;
const LONGEST_TERM_S: u64 = 4 * SHORTEST_TERM_S;

impl Apps {
    /// Deals with a bundle that is bound for this node.
    pub fn receive<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        if entry.role == Role::Note {
            let Some(bundle) = cx.custody.bundle(cx.now, key) else { return };
            self.whereabouts.open_note(cx, &bundle.envelope);
            return cx.custody.discard(key);
        }
        let claimants: Vec<_> = self.whereabouts.directory.claimants(entry.to).collect();
        let may_send_on = entry.course.stage < Stage::Final;
        match claimants[..] {
            _ if self.is_lodging(cx, entry) => self.lodge(cx, key, entry),
            [only] if only.at != cx.me && may_send_on => {
                if cx.routes.has_route(cx.now, only.at)
                    || entry.age(cx.custody.clock.second(cx.now)) >= patience(entry.lane)
                {
                    cx.tally.count("redirected");
                    cx.custody.send_on(key, onward(entry, only.at, entry.course.stage.next()));
                } else {
                    cx.custody.rest(cx.now, key, AWAIT_WAY);
                }
            }
            _ => {
                cx.custody.set_place(key, Place::Mailbox);
                for claimant in claimants {
                    self.give_turn(cx, key, entry, claimant);
                }
                self.close_round(cx, key, entry);
            }
        }
    }

    /// The patrol's look at a bundle that waits here for its recipient, in a mailbox or lodged.
    pub fn review<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        key: Key,
        entry: &Entry,
        has_news: bool,
        has_new_routes: bool,
    ) {
        // Mail that could be sent no further may follow its only claimant's next move. Each such step
        // takes a new note, so it can't loop.
        if has_news
            && entry.course.stage == Stage::Final
            && self.whereabouts.directory.sole_place(entry.to).is_some_and(|at| at != cx.me)
        {
            cx.custody.set_course(key, Course { stage: Stage::Direct, ..entry.course });
        }
        match entry.place {
            _ if has_news => cx.custody.requeue(key),
            Place::Lodged(until) if until <= cx.custody.clock.second(cx.now) => {
                cx.custody.send_on(key, Course::to(entry.to.home, Stage::Direct));
            }
            Place::Lodged(_) if has_new_routes => cx.custody.requeue(key),
            Place::Lodged(until) => cx.custody.review_at(until),
            _ => {}
        }
    }

    /// Whether a bundle has come as far as it can, to a node that is not its home and has nobody to give it to.
    fn is_lodging<D: Disk>(&self, cx: &mut Context<D>, entry: &Entry) -> bool {
        let is_no_use = |claimant: Claimant| {
            claimant.app.is_none() && (claimant.at == cx.me || entry.course.stage == Stage::Final)
        };
        entry.to.home != cx.me && self.whereabouts.directory.claimants(entry.to).all(is_no_use)
    }

    /// Any note may be stale, as word of the next move can be lost, and only the home's is renewed. So
    /// mail waits for good only there. The home sends it back if the resident is still expected here.
    fn lodge<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let second = cx.custody.clock.second(cx.now);
        let (age, stage) = (entry.age(second), entry.course.stage);
        let is_heir = cx.routes.keeper(cx.now, entry.to.home) == Some(cx.me);
        let patience = AWAIT_VISITOR.saturating_sub(age);
        let term = if is_heir || stage >= Stage::Direct {
            // Terms end at round times on the clock, so that being woken in between does not put them off.
            let term_s = SHORTEST_TERM_S * (age.as_secs() / (2 * SHORTEST_TERM_S)).next_power_of_two();
            let term_s = term_s.min(LONGEST_TERM_S);
            patience + Duration::from_secs(term_s - (second.uptime() + patience).as_secs() % term_s)
        } else {
            patience
        };
        if term.is_zero() {
            return cx.custody.send_on(key, Course::to(entry.to.home, Stage::Direct));
        }
        cx.custody.set_place(key, Place::Lodged(second + term));
        cx.custody.review_at(second + term);
    }

    fn give_turn<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, claimant: Claimant) {
        if cx.custody.offers.has_served(key, &claimant.key) {
            return;
        }
        if let Some(app) = claimant.app {
            self.offer(app, key, entry.lane);
        } else if claimant.at != cx.me && entry.course.stage < Stage::Final {
            match cx.custody.copy(
                cx.now,
                key,
                onward(entry, claimant.at, Stage::Final),
                cx.routes.reaches(claimant.at),
            ) {
                Some(_) => cx.custody.offers.serve(key, claimant.key, true),
                None => cx.custody.rest(cx.now, key, AWAIT_WAY),
            }
        }
    }

    /// Lets go of a bundle if no claimant is still owed a turn.
    pub(super) fn close_round<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let Some(round) = cx.custody.offers.round(key) else { return };
        let stage = entry.course.stage;
        let is_owed = |claimant: Claimant| {
            (claimant.at == cx.me || stage < Stage::Final) && !round.served.contains(&claimant.key)
        };
        if self.whereabouts.directory.claimants(entry.to).any(is_owed) {
            return;
        }

        if round.placed {
            cx.custody.let_go(cx.now, key, entry);
        } else if let Some(home) =
            cx.routes.keeper(cx.now, entry.to.home).filter(|&home| home != cx.me && stage < Stage::Final)
        {
            // A note has drawn it here, but it is for another resident of the same mailbox.
            cx.custody.send_on(key, Course::to(home, stage.next().max(Stage::Direct)));
        } else if entry.role == Role::OwnMessage {
            // No second copy will come to give them another turn, unless repair sends this one.
            cx.custody.let_go(cx.now, key, entry);
        }
    }
}

/// The course to where a note points. The home may have a later note, so it can always send mail on.
fn onward(entry: &Entry, at: NodeId, stage: Stage) -> Course {
    entry.course.turn(at, if at == entry.to.home { stage.min(Stage::Direct) } else { stage })
}

/// The age at which mail sets out for a place that seems to have no route.
fn patience(lane: Lane) -> Duration {
    Duration::from_secs(match lane {
        Lane::Emergency => 120,
        Lane::UrgentReceipt => 0,
        Lane::Text | Lane::Receipt | Lane::Bulk => 3600,
    })
}
