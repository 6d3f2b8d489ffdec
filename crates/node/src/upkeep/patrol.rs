//! One walk over the index stands in for a timer and a queue for each waiting bundle, which a million
//! of them could not afford. A round starts when something is due or has changed, and goes in slices.

use std::time::Duration;

use harbor_bundle::{Instant, Mailbox};
use harbor_radio::Way;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashSet;

use crate::Node;
use crate::custody::{Course, Entry, Place, Second, Stage};

/// Entries visited in one call of `drive`.
const SLICE: usize = 4096;

/// The rest after a round grows with the index, so that patrols take a small share of a core.
const SHORTEST_REST: Duration = Duration::from_millis(10);
const REST_FOR_EACH_ENTRY: Duration = Duration::from_nanos(500);

#[derive(Default)]
pub struct Patrol {
    /// What has happened since the current round began.
    pending: Causes,
    round: Option<Round>,
    rests_until: Instant,
}

#[derive(Default)]
struct Causes {
    /// The IP routes have changed, and all bookings are void.
    routes: bool,
    /// The radio may have a way that it lacked.
    openings: bool,
    /// The radio is new, and has none of the old one's tickets.
    new_radio: bool,
    /// Mailboxes whose residents have attached or moved.
    mailboxes: FxHashSet<Mailbox>,
}

struct Round {
    causes: Causes,
    next: usize,
}

impl Patrol {
    pub fn routes_changed(&mut self) {
        self.pending.routes = true;
    }

    pub fn radio_opened(&mut self) {
        self.pending.openings = true;
    }

    pub fn radio_replaced(&mut self) {
        self.pending.new_radio = true;
    }

    pub fn hear_of(&mut self, mailbox: Mailbox) {
        self.pending.mailboxes.insert(mailbox);
    }
}

impl Causes {
    fn any(&self) -> bool {
        self.routes || self.openings || self.new_radio || !self.mailboxes.is_empty()
    }
}

impl<D: Disk> Node<D> {
    pub(crate) fn patrol_deadline(&self) -> Option<Instant> {
        let due = if self.patrol.round.is_some() || self.patrol.pending.any() {
            Instant::ZERO
        } else if self.custody.next_review != Second::NEVER {
            self.custody.clock.start_of(self.custody.next_review)
        } else {
            return None;
        };
        Some(due.max(self.patrol.rests_until))
    }

    pub(crate) fn patrol(&mut self, now: Instant) {
        if self.patrol_deadline().is_none_or(|due| now < due) {
            return;
        }
        let mut round = self.patrol.round.take().unwrap_or_else(|| self.start_round(now));
        let (second, end) = (self.custody.clock.second(now), self.custody.index.end());
        for key in (round.next..end).take(SLICE).map(|place| Key(place as u32)) {
            if let Some(entry) = self.custody.index.get(key) {
                self.visit(now, second, &round.causes, key, &entry);
            }
        }
        round.next += SLICE;
        if round.next < end {
            self.patrol.round = Some(round);
        } else {
            self.patrol.rests_until = now + SHORTEST_REST + REST_FOR_EACH_ENTRY * end as u32;
        }
    }

    fn start_round(&mut self, now: Instant) -> Round {
        self.custody.next_review = Second::NEVER;
        self.repair.airtime.start_count();
        if self.custody.index.census().kept > 0 {
            self.gauge_radios(now);
        }
        Round { causes: std::mem::take(&mut self.patrol.pending), next: 0 }
    }

    fn visit(&mut self, now: Instant, second: Second, causes: &Causes, key: Key, entry: &Entry) {
        if entry.expires <= second {
            self.tally.drop("expired");
            return self.discard(key);
        }
        self.custody.review_at(entry.expires);
        let has_news = causes.mailboxes.contains(&entry.to);
        if has_news && entry.course.target == self.id && entry.course.stage == Stage::Final {
            self.follow_resident(key, entry);
        }
        let wakes = match entry.place {
            Place::Queued | Place::OnLink(_) => false,
            Place::Mailbox => has_news,
            Place::Booked => has_news || causes.routes,
            Place::Lodged(until) if until <= second && !has_news => return self.send_home(key, entry),
            Place::Parked(until) | Place::Lodged(until)
                if until <= second || has_news || causes.routes || causes.openings =>
            {
                true
            }
            Place::Parked(until) | Place::Lodged(until) => return self.custody.review_at(until),
            Place::OnAir(_) => return self.review_on_air(now, causes, has_news, key, entry),
            Place::Kept(since) => return self.review_kept(now, key, entry, since),
        };
        if wakes {
            self.requeue(key);
        }
    }

    /// Mail that could be sent no further may follow its only claimant's next move. Each such step
    /// takes a new note, so it can't loop.
    fn follow_resident(&mut self, key: Key, entry: &Entry) {
        if self.directory.sole_place(entry.to).is_some_and(|at| at != self.id) {
            self.custody.set_course(key, Course { stage: Stage::Direct, ..entry.course });
        }
    }

    /// Takes a bundle back from the radio's queue if it now has a better target, or a better carrier.
    fn review_on_air(&mut self, now: Instant, causes: &Causes, has_news: bool, key: Key, entry: &Entry) {
        let course = if has_news || causes.routes { self.readdress(now, entry) } else { entry.course };
        if causes.new_radio
            || course.target != entry.course.target
            || causes.routes
                && match self.custody.searches.get(key) {
                    Some(_) => self.network.reaches(course.target),
                    None => self.better_window(now, key, entry, Way::Here).is_some(),
                }
        {
            self.send_on(key, course.afresh());
        }
    }
}
