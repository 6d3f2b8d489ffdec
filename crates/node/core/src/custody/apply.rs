//! The one function that changes a held bundle.
//!
//! It takes the old entry off the accounts and puts the new one on, so no caller can forget an account. It refuses a move
//! that would break one of these invariants, and `books` checks the rest by walking the store.
//!
//! - Every removal has a counted [`Reason`].
//! - A bundle that this node has answered for never gives way, unless it has been sent round by another way.
//! - A resident's message stays until she releases it, it expires, or its record is lost.
//! - A record is superseded only once those that stand for it are durable.

use harbor_bundle::{Deferral, Lane, Standing, Trail};
use harbor_store::{Disk, Key, Mark};

use super::{Course, Custody, Entry, Flag, Place, Purpose, Role, Tag};

#[derive(Clone, Copy, Debug)]
pub enum Move {
    Route(Course),
    Trail(Trail),
    /// It voids any handover that is under way.
    Wait(Place),
    /// Another record, node or app has it now. Nothing else ends the exposure of a sound record.
    Taken,
    Tries(u8),
    Lane(Lane),
    Defer(Deferral),
    Stand(Standing),
    Mark(Flag, bool),
    /// See [`Entry::goes_round`].
    GoRound(bool),
    End(Reason),
}

#[derive(Clone, Copy, Debug)]
pub enum Reason {
    /// The next node has it on disk.
    Handed,
    /// Its reader has taken it, or it was a note for this node.
    Answered,
    /// Whoever wrote it needs it no more.
    Released,
    /// Other records stand for it, which are durable at this mark.
    Superseded(Mark),
    Expired,
    Corrupt,
    /// It was kept only in case.
    GaveWay,
    /// It waited for a window, and a copy has gone by an open way.
    WentRound,
    /// The disk never held it, and whoever brought it has been told nothing.
    NeverSaved,
}

/// How many bundles have ended for each reason.
#[derive(Default)]
pub struct Ends([u64; Self::NAMES.len()]);

impl Ends {
    const NAMES: [&str; 9] = [
        "handed",
        "answered",
        "released",
        "superseded",
        "expired",
        "corrupt",
        "gave_way",
        "went_round",
        "never_saved",
    ];

    fn count(&mut self, reason: Reason) {
        self.0[match reason {
            Reason::Handed => 0,
            Reason::Answered => 1,
            Reason::Released => 2,
            Reason::Superseded(_) => 3,
            Reason::Expired => 4,
            Reason::Corrupt => 5,
            Reason::GaveWay => 6,
            Reason::WentRound => 7,
            Reason::NeverSaved => 8,
        }] += 1;
    }

    pub fn named(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Self::NAMES.into_iter().zip(self.0)
    }
}

impl<D: Disk> Custody<D> {
    /// False if nothing has changed, as the bundle has gone or the move is not allowed.
    pub fn apply(&mut self, tag: Tag, step: Move) -> bool {
        let key = tag.key();
        let Some(old) = self.index.get(key).filter(|it| it.fingerprint == tag.fingerprint()) else {
            return false;
        };
        let mut new = old;
        match step {
            Move::Route(course) => new.course = course,
            Move::Trail(trail) => new.trail = trail,
            Move::Wait(place) => {
                new.place = place;
                match place {
                    Place::Queued => self.unrouted[new.lane as usize].push_back(key),
                    Place::Parked(until) | Place::Visiting(until) => self.reviews.ask(key, until),
                    Place::Leaving(_) | Place::Mailbox | Place::Kept(_) => {}
                }
            }
            Move::Taken => {
                // The flag says so after a restart, and saves that from sending another copy at once.
                self.store.flag(key);
                self.set_exposed(key, false);
            }
            Move::Tries(tries) => new.tries = tries,
            Move::Lane(lane) => new.lane = lane,
            Move::Defer(deferral) => new.deferral = deferral,
            Move::Stand(standing) => new.marks = new.marks.with_standing(standing),
            Move::Mark(flag, is_set) => new.marks = new.marks.with(flag, is_set),
            Move::GoRound(goes_round) => new.goes_round = goes_round,
            Move::End(reason) => return self.remove(key, &old, reason),
        }
        if account_of(&old) != account_of(&new) {
            let bytes = self.store.record_len(key).unwrap_or(0);
            self.uncount(&old, bytes);
            self.count(key, &new, bytes);
        }
        self.index.replace(key, &old, new);
        true
    }

    /// For a key that was looked up in this very turn, and so can't have passed to another bundle.
    pub fn apply_at(&mut self, key: Key, step: Move) -> bool {
        self.index.get(key).is_some_and(|entry| self.apply(entry.tag(key), step))
    }

    fn remove(&mut self, key: Key, entry: &Entry, reason: Reason) -> bool {
        if let Some(breach) = self.bars_end(key, entry, reason) {
            // Keeping the bundle is always safe, and a panic would stop the node again at each start.
            debug_assert!(false, "{breach}: {reason:?} for {entry:?}");
            self.breach = Some(breach);
            return false;
        }
        self.ends.count(reason);
        self.set_exposed(key, false);
        self.refund(key);
        self.uncount(entry, self.store.record_len(key).unwrap_or(0));
        self.index.remove(key);
        // Another record of it may serve somebody else, and have only this disk.
        let has_gone_on = matches!(reason, Reason::Handed | Reason::Answered)
            && self.index.with_fingerprint(entry.fingerprint).next().is_none();
        self.unanswered.note_end(key, has_gone_on);
        self.inherited.forget(key);
        self.offers.forget(key);
        self.unreadable.forget(key);
        self.store.remove(key);
        true
    }

    fn bars_end(&self, key: Key, entry: &Entry, reason: Reason) -> Option<&'static str> {
        let is_owed = matches!(entry.purpose(), Purpose::Carry | Purpose::Own) && !self.is_unstored(key);
        match reason {
            Reason::Released | Reason::Expired | Reason::Corrupt | Reason::NeverSaved => None,
            _ if entry.role == Role::OwnMessage => Some("let go of a message that still needs repair"),
            Reason::GaveWay if is_owed => Some("dropped a bundle that it had answered for"),
            Reason::Superseded(mark) if self.store.durable() < mark => {
                Some("dropped a record before its successor was durable")
            }
            _ => None,
        }
    }

    /// Puts a record of this size on the accounts that its entry decides.
    pub(super) fn count(&mut self, key: Key, entry: &Entry, bytes: usize) {
        if entry.purpose() == Purpose::Aside {
            self.aside.bytes += bytes as u64;
            self.inherited.forget(key);
        } else {
            self.destinations.add(entry, bytes);
        }
    }

    pub(super) fn uncount(&mut self, entry: &Entry, bytes: usize) {
        if entry.purpose() == Purpose::Aside {
            self.aside.bytes -= bytes as u64;
            self.aside.is_in_the_way &= self.aside.bytes > 0;
        } else {
            self.destinations.subtract(entry, bytes);
        }
    }
}

/// All that a move can change of which accounts a bundle is on.
fn account_of(entry: &Entry) -> impl PartialEq + use<> {
    let Entry { course, trail, .. } = entry;
    (entry.purpose() == Purpose::Aside, course.target, trail.is_imported(), trail.brought_by)
}
