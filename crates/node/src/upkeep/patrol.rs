//! One walk over the index stands in for a timer and a queue for each waiting bundle, which a million
//! of them could not afford. A round starts when something is due or has changed, and goes in slices.

use std::time::Duration;

use harbor_bundle::{Instant, Mailbox};
use harbor_radio::Way;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashSet;

use crate::custody::{Custody, Entry, Place, Second};
use crate::transit::Turn;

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
    pub fn deadline<D>(&self, custody: &Custody<D>) -> Option<Instant> {
        let due = if self.round.is_some() || self.pending.any() || !custody.news.is_empty() {
            Instant::ZERO
        } else if custody.next_review != Second::NEVER {
            custody.clock.start_of(custody.next_review)
        } else {
            return None;
        };
        Some(due.max(self.rests_until))
    }

    pub fn routes_changed(&mut self) {
        self.pending.routes = true;
    }

    pub fn radio_opened(&mut self) {
        self.pending.openings = true;
    }

    pub fn radio_replaced(&mut self) {
        self.pending.new_radio = true;
    }
}

impl Causes {
    fn any(&self) -> bool {
        self.routes || self.openings || self.new_radio || !self.mailboxes.is_empty()
    }
}

impl<D: Disk> Turn<'_, D> {
    pub(crate) fn patrol(&mut self, now: Instant) {
        if self.patrol.deadline(self.custody).is_none_or(|due| now < due) {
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
        self.patrol.pending.mailboxes = std::mem::take(&mut self.custody.news);
        Round { causes: std::mem::take(&mut self.patrol.pending), next: 0 }
    }

    fn visit(&mut self, now: Instant, second: Second, causes: &Causes, key: Key, entry: &Entry) {
        if entry.expires <= second {
            self.tally.drop("expired");
            return self.custody.discard(key);
        }
        self.custody.review_at(entry.expires);
        let has_news = causes.mailboxes.contains(&entry.to);
        let wakes = match entry.place {
            Place::Queued | Place::OnLink(_) => false,
            Place::Mailbox | Place::Lodged(_) => {
                let (apps, mut cx) = self.context(now);
                return apps.review(&mut cx, key, entry, has_news, causes.routes || causes.openings);
            }
            Place::Booked => has_news || causes.routes,
            Place::Parked(until) if until <= second || has_news || causes.routes || causes.openings => true,
            Place::Parked(until) => return self.custody.review_at(until),
            Place::OnAir(_) => return self.review_on_air(now, causes, has_news, key, entry),
            Place::Kept(since) => return self.review_kept(now, key, entry, since),
        };
        if wakes {
            self.custody.requeue(key);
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
            self.custody.send_on(key, course.afresh());
        }
    }
}
