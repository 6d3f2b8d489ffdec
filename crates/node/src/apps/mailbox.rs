//! A message's way out: from the node that it is bound for, to the residents who may own it.
//!
//! Several residents may share a mailbox, by chance or by design, and only an app can tell whose a
//! bundle is. So a bundle is let go only when each of them has answered for it or been sent a copy.

use std::time::Duration;

use harbor_bundle::{Instant, ResidentKey};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use crate::Node;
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

#[derive(Default)]
pub struct Mailroom {
    /// Only for bundles that one answer did not settle.
    rounds: FxHashMap<Key, Round>,
}

/// The claimants who have had their turn at one bundle.
#[derive(Default)]
struct Round {
    served: Vec<ResidentKey>,
    /// One of them took it, or was sent a copy.
    placed: bool,
}

impl Mailroom {
    /// Gives every claimant another turn.
    pub fn forget(&mut self, key: Key) {
        self.rounds.remove(&key);
    }

    pub fn shrink(&mut self) {
        self.rounds.shrink_to(2 * self.rounds.len());
    }

    pub(super) fn has_served(&self, key: Key, resident: &ResidentKey) -> bool {
        self.rounds.get(&key).is_some_and(|round| round.served.contains(resident))
    }

    pub(super) fn serve(&mut self, key: Key, resident: ResidentKey, placed: bool) {
        let round = self.rounds.entry(key).or_default();
        round.served.push(resident);
        round.placed |= placed;
    }
}

impl<D: Disk> Node<D> {
    /// Deals with a bundle that is bound for this node.
    pub(crate) fn sort_mail(&mut self, now: Instant, key: Key, entry: &Entry) {
        let claimants: Vec<_> = self.directory.claimants(entry.to).collect();
        let may_send_on = entry.course.stage < Stage::Final;
        match claimants[..] {
            _ if self.is_lodging(entry) => self.lodge(now, key, entry),
            [only] if only.at != self.id && may_send_on => {
                if self.network.has_way(now, only.at, entry.lane) || self.may_search(now, entry) {
                    self.tally.count("redirected");
                    self.send_on(key, onward(entry, only.at, entry.course.stage.next()));
                } else {
                    self.park(now, key, AWAIT_WAY);
                }
            }
            _ => {
                self.custody.set_place(key, Place::Mailbox);
                for claimant in claimants {
                    self.give_turn(now, key, entry, claimant);
                }
                self.close_round(now, key, entry);
            }
        }
    }

    /// Whether a bundle has come as far as it can, to a node that is not its home and has nobody to give it to.
    fn is_lodging(&self, entry: &Entry) -> bool {
        let is_no_use = |claimant: Claimant| {
            claimant.app.is_none() && (claimant.at == self.id || entry.course.stage == Stage::Final)
        };
        entry.to.home != self.id && self.directory.claimants(entry.to).all(is_no_use)
    }

    /// Any note may be stale, as word of the next move can be lost, and only the home's is renewed. So
    /// mail waits for good only there. The home sends it back if the resident is still expected here.
    fn lodge(&mut self, now: Instant, key: Key, entry: &Entry) {
        let (home, second) = (entry.to.home, self.custody.clock.second(now));
        let (age, stage) = (entry.age(second), entry.course.stage);
        let is_heir = self.keeper(entry) == Some(self.id);
        if is_heir && self.directory.claimants(entry.to).next().is_none() && self.network.is_back(now, home) {
            return self.send_on(key, Course::to(home, stage.min(Stage::Direct)));
        }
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
            return self.send_home(key, entry);
        }
        self.custody.set_place(key, Place::Lodged(second + term));
        self.custody.review_at(second + term);
    }

    /// Sends a bundle past all notes on the way, to its home or else the first heir that stands.
    pub(crate) fn send_home(&mut self, key: Key, entry: &Entry) {
        self.send_on(key, Course::to(entry.to.home, Stage::Direct));
    }

    fn give_turn(&mut self, now: Instant, key: Key, entry: &Entry, claimant: Claimant) {
        if self.mailroom.has_served(key, &claimant.key) {
            return;
        }
        if let Some(app) = claimant.app {
            self.put_in_tray(app, key, entry.lane);
        } else if claimant.at != self.id && entry.course.stage < Stage::Final {
            match self.copy(now, key, onward(entry, claimant.at, Stage::Final)) {
                Some(_) => self.mailroom.serve(key, claimant.key, true),
                None => self.park(now, key, AWAIT_WAY),
            }
        }
    }

    /// Lets go of a bundle if no claimant is still owed a turn.
    pub(super) fn close_round(&mut self, now: Instant, key: Key, entry: &Entry) {
        let Some(round) = self.mailroom.rounds.get(&key) else { return };
        let stage = entry.course.stage;
        let is_owed = |claimant: Claimant| {
            (claimant.at == self.id || stage < Stage::Final) && !round.served.contains(&claimant.key)
        };
        if self.directory.claimants(entry.to).any(is_owed) {
            return;
        }

        if round.placed {
            self.let_go(now, key, entry);
        } else if let Some(home) = self.keeper(entry).filter(|&home| home != self.id && stage < Stage::Final)
        {
            // A note has drawn it here, but it is for another resident of the same mailbox.
            self.send_on(key, entry.course.turn(home, stage.next().max(Stage::Direct)));
        } else if entry.role == Role::OwnMessage {
            // No second copy will come to give them another turn, unless repair sends this one.
            self.let_go(now, key, entry);
        }
    }
}

/// The course to where a note points. The home may have a later note, so it can always send mail on.
fn onward(entry: &Entry, at: NodeId, stage: Stage) -> Course {
    entry.course.turn(at, if at == entry.to.home { stage.min(Stage::Direct) } else { stage })
}
