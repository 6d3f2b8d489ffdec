//! Residents' messages whose spares have gone round to another part of this county.
//!
//! A spare may be lost, or be turned back by a border that is down for a moment. Repair sends nothing while the message itself
//! waits at its origin, as that is its heir. So the spares go again, ever less often, until a receipt releases it.
//!
//! Those go to the borders that are nearest to the home, which may all have failed. So any mail that has long waited for its
//! reader at a stand-in also tries the county's other borders, a few in each round. So does mail that the stand-in has sent on
//! and that keeps coming back, as its word of where the reader is may be stale.

use std::time::Duration;

use harbor_bundle::{Instant, Standing};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::turns::places_in_turn;
use super::ways::{is_dead_end, send_round_again};
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Place, Role, Stage};
use crate::whereabouts::spares::Original;

pub(super) const FIRST_WAIT: Duration = Duration::from_secs(300);
const LONGEST_WAIT: Duration = Duration::from_secs(8 * 3600);
/// Each wait is so many times the message's age.
const AGES: u32 = 3;
const REVIEW_EVERY: Duration = Duration::from_secs(60);

/// About 2 MiB of memory. Other nodes' mail past it is left to its origins, and to its next routing.
const MOST_WATCHED: usize = 1 << 16;

#[derive(Default)]
pub struct Rounds {
    held: FxHashMap<(Key, Fingerprint), Turn>,
    /// Mail that has left, and when it did. It keeps its turn, or it would never have one if it never stayed for long.
    gone: FxHashMap<Fingerprint, (Turn, Instant)>,
    pub next_review: Option<Instant>,
}

/// A bundle's next round, and how many it has had.
#[derive(Clone, Copy)]
struct Turn {
    due: Instant,
    round: u32,
}

impl Rounds {
    /// For a bundle whose target has no route.
    pub fn note<D>(&mut self, cx: &Context<D>, key: Key, entry: &Entry) {
        let has_neighbours = cx.routes.graph().plan().region.treaties.is_some();
        if has_neighbours && entry.role == Role::OwnMessage {
            self.watch(cx, key, entry).due = next_time(cx, entry);
        } else if has_neighbours && may_try_other_doors(cx, entry) && self.held.len() < MOST_WATCHED {
            self.watch(cx, key, entry);
        }
    }

    fn watch<D>(&mut self, cx: &Context<D>, key: Key, entry: &Entry) -> &mut Turn {
        self.next_review.get_or_insert(cx.now + REVIEW_EVERY);
        self.held.entry((key, entry.fingerprint)).or_insert_with(|| {
            let earlier = self.gone.remove(&entry.fingerprint);
            earlier.map_or_else(|| Turn { due: next_time(cx, entry), round: 0 }, |(turn, _)| turn)
        })
    }

    /// For a bundle that is bound for this node, which may stand in for a home that is only in another part. No word may have
    /// come that a recipient who was last seen here has gone back there.
    pub fn note_waiting<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let has_neighbours = cx.routes.graph().plan().region.treaties.is_some();
        if !has_neighbours || cx.routes.has_route(cx.now, entry.to.home) {
            return;
        }
        self.note(cx, key, entry);
        // It may be sent on before the next review.
        if let Some(turn) = self.held.get_mut(&(key, entry.fingerprint))
            && turn.take(cx, entry)
        {
            turn.try_other_doors(cx, key, entry);
        }
        if entry.is_own() && entry.course.stage == Stage::Hinted && !cx.directory.is_attended(entry.to) {
            send_round_again(cx, key, *entry);
        }
    }

    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.next_review.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        self.held.retain(|&(key, whose), turn| {
            let Some(entry) = cx.custody.index.get(key).filter(|it| it.fingerprint == whose) else {
                if self.gone.len() < MOST_WATCHED {
                    self.gone.entry(whose).or_insert((*turn, cx.now));
                }
                return false;
            };
            let is_waiting = matches!(entry.place, Place::Mailbox | Place::Visiting(_) | Place::Parked(_));
            if (is_waiting || entry.role == Role::OwnMessage) && turn.take(cx, &entry) {
                if entry.role == Role::OwnMessage {
                    send_round_again(cx, key, entry);
                }
                if is_waiting {
                    turn.try_other_doors(cx, key, &entry);
                }
            }
            true
        });
        self.held.shrink_to(2 * self.held.len());
        self.next_review = (!self.held.is_empty()).then_some(cx.now + REVIEW_EVERY);
    }

    /// A visit and the gap between two repairs are both shorter than the longest wait.
    pub fn shrink(&mut self, now: Instant) {
        self.gone.retain(|_, (_, left)| now - *left < LONGEST_WAIT);
        self.gone.shrink_to(2 * self.gone.len());
    }
}

impl Turn {
    /// Whether it has come. If so, the next is set.
    fn take<D>(&mut self, cx: &Context<D>, entry: &Entry) -> bool {
        // A backlog explains a long silence.
        let has_come =
            self.due <= cx.now && (cx.routes.quiet_since().is_some() || cx.now - self.due >= LONGEST_WAIT);
        if has_come {
            self.due = next_time(cx, entry);
        }
        has_come
    }

    fn try_other_doors<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        self.round += u32::from(send_to_doors(cx, key, entry, self.round).is_some());
    }
}

fn may_try_other_doors<D>(cx: &Context<D>, entry: &Entry) -> bool {
    entry.role != Role::Note && !entry.is_spare() && !is_dead_end(cx, entry)
}

/// `None` if it has sent nothing.
fn send_to_doors<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, round: u32) -> Option<()> {
    let home = entry.to.home;
    (!cx.routes.has_route(cx.now, home)).then_some(())?;
    // The border that leads to a home abroad may be in another part, which only some other border leads into.
    (!home.is_abroad() || !cx.routes.doors_towards(cx.now, home).is_empty()).then_some(())?;
    let doors = cx.routes.all_doors(cx.now);
    let doors = Some(places_in_turn(cx, (key, entry), round, doors)).filter(|it| !it.is_empty())?;
    let mut original = Original::of(cx, key, entry).filter(|it| !it.is_call())?;
    // Most find only a node that has failed.
    if !entry.lane.is_urgent() {
        original.bundle.route.standing = Standing::Repair;
    }
    doors.into_iter().try_for_each(|door| original.send_round(cx, Course::to(door, Stage::Open)))
}

fn next_time<D>(cx: &Context<D>, entry: &Entry) -> Instant {
    cx.now + (entry.age(cx.custody.clock.second(cx.now)) * AGES).clamp(FIRST_WAIT, LONGEST_WAIT)
}
