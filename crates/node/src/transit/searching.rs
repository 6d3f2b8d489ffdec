//! The last resort of a bundle that the usual ways have failed.
//!
//! Those rest on what each node believes, and nodes that disagree can pass a bundle round for ever, or
//! give up on a target that is alive. A search rests only on the plan and on the obstacles that the
//! bundle carries, so it reaches any target that can be reached, or else the first heir that can.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane, Obstacle};
use harbor_radio::Leg;
use harbor_region::LinkId;
use harbor_store::{Disk, Key};

use super::Ingress;
use super::addressing::{GRACE, heirs_left};
use crate::custody::{Course, Entry, Place, Role, Search, Stage};
use crate::transit::Turn;

/// News of a dead modem turns a bundle back a few times, and then its way is clear.
const FREE_DETOURS: u8 = 3;

/// Most targets without a way are dead, and their heirs soon hear from those who fled. So a search, which
/// may try every side of a drowned district, is kept for a bundle that is still about at this age.
const PATIENT_AGE: Duration = Duration::from_secs(3600);

/// By then an emergency's first copy has gone to an heir, and it is the repairs that search.
const URGENT_PATIENT_AGE: Duration = Duration::from_secs(120);

/// Longer than a backlog delays a bundle. It ends the loops in which no node sees a detour.
const OVERDUE_AGE: Duration = Duration::from_secs(4 * 3600);

/// Until a search that found neither its target nor an heir starts again.
const FAILED_REST: Duration = Duration::from_secs(3600);

/// Whether a bundle has just come in by a way that is leading it nowhere.
pub(super) fn is_astray(ingress: Ingress, bundle: &Bundle) -> bool {
    ingress == Ingress::Radio && (bundle.route.detours > FREE_DETOURS || bundle.age >= OVERDUE_AGE)
}

impl<D: Disk> Turn<'_, D> {
    /// Whether a bundle is old enough to search for a node that seems to have no way.
    pub(crate) fn may_search(&self, now: Instant, entry: &Entry) -> bool {
        let least_age = match entry.lane {
            Lane::Emergency => URGENT_PATIENT_AGE,
            // It has no repairs, and each fresh one would follow the last to the heir.
            Lane::UrgentReceipt => Duration::ZERO,
            Lane::Text | Lane::Receipt | Lane::Bulk => PATIENT_AGE,
        };
        entry.age(self.custody.clock.second(now)) >= least_age
    }

    /// False if the bundle can't search. One that is too large for the radios has only the router's ways.
    pub(crate) fn start_search(&mut self, key: Key) -> bool {
        let Some(entry) = self.custody.index.get(key) else { return false };
        let has_started = self.custody.searches.get(key).is_none()
            && self.network.radio_time(self.custody.sealed_bytes(key, &entry)).is_some()
            && self.custody.searches.set(key, Search::default());
        if has_started {
            self.tally.count("searches");
        }
        has_started
    }

    /// Routes a searching bundle whose target no IP path reaches.
    pub(super) fn search_on(&mut self, now: Instant, key: Key, entry: &Entry, mut search: Search) {
        // What this node believes may soon change, so the bundle takes it up only as it leaves.
        let mut obstacles = search.obstacles.clone();
        let leg = self.network.radio.leg(now, entry.course.target, &mut obstacles);
        if leg.is_some() && obstacles != search.obstacles || matches!(leg, Some(Leg::Wire(_))) {
            search = Search { obstacles: obstacles.clone(), held_since: None };
        }
        let held = now - *search.held_since.get_or_insert(now);
        self.custody.searches.set(key, search);
        match leg {
            Some(Leg::Wire(exit)) => match self.network.routes(entry.lane).next_hop(exit) {
                Some(link) => self.take_link(now, key, entry, link, exit),
                None => self.custody.rest(now, key, GRACE),
            },
            Some(Leg::Air(neighbour)) => {
                self.custody.set_course(key, Course { via: self.id, ..entry.course });
                let parcel = self.custody.parcel(now, key, entry, Place::OnAir);
                self.network.radio.offer_to_neighbour(now, neighbour, parcel);
            }
            Some(Leg::Window(link)) => self.await_window(now, key, entry, link, obstacles, held),
            None if held < GRACE => self.custody.rest(now, key, GRACE - held),
            None => self.search_for_heir(now, key, entry, obstacles, held),
        }
    }

    /// An opening wakes the bundle. A link that stays shut for a whole period is an obstacle.
    fn await_window(
        &mut self,
        now: Instant,
        key: Key,
        entry: &Entry,
        link: LinkId,
        mut obstacles: Vec<Obstacle>,
        held: Duration,
    ) {
        let period =
            self.plan.region.links[link.index()].window.map_or(Duration::ZERO, |window| window.every);
        // A large bundle, or one behind a backlog, stays through many calls.
        let held = self.network.router.last_drop(link).map_or(held, |at| held.min(now - at));
        if held < period + GRACE {
            return self.custody.rest(now, key, period + GRACE - held);
        }
        if obstacles.len() == Obstacle::MOST {
            return self.search_for_heir(now, key, entry, obstacles, held);
        }
        obstacles.push(Obstacle::Link(link));
        self.custody.searches.adopt(key, Some(obstacles));
        self.custody.requeue(key);
    }

    fn search_for_heir(
        &mut self,
        now: Instant,
        key: Key,
        entry: &Entry,
        mut obstacles: Vec<Obstacle>,
        held: Duration,
    ) {
        // What barred the way to the target may bar others, but the next search needs room of its own.
        if obstacles.len() > Obstacle::MOST / 2 {
            obstacles.clear();
        }
        let has_way =
            |course: &Course| self.network.radio.leg(now, course.target, &mut obstacles.clone()).is_some();
        let next = heirs_left(self.plan, entry).find(has_way);
        if let Some(course) = next {
            self.custody.searches.adopt(key, Some(obstacles));
            self.send_to_heir(now, key, entry, course);
        } else if entry.role == Role::Note && entry.course.stage == Stage::Final {
            // It only tells a node that was visited, and mail that goes there returns to the home.
            self.custody.discard(key);
        } else if let Some(at) = self.apps.whereabouts.directory.sole_place(entry.to)
            && entry.role != Role::Note
            && self.network.reaches(at)
        {
            // All that is left of the region may be a shelter that is nobody's heir.
            self.custody.searches.end(key);
            self.custody.send_on(key, entry.course.turn(at, Stage::Final));
        } else if held < FAILED_REST {
            self.custody.rest(now, key, FAILED_REST - held);
        } else {
            self.custody.searches.set(key, Search::default());
            self.custody.send_on(key, Course::to(entry.to.home, Stage::Direct));
        }
    }
}
