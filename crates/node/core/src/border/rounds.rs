//! Residents' messages whose spares have gone round to another part of this county.
//!
//! A spare may be lost, or be turned back by a border that is down for a moment. Repair sends nothing while the message itself
//! waits at its origin, as that is its heir. So the spares go again, ever less often, until a receipt releases it.
//!
//! Those go to the borders that are nearest to the home, which may all have failed. So any mail that has long waited for its
//! reader at a stand-in also tries the county's other borders, a few in each round.

use std::time::Duration;

use harbor_bundle::{Instant, Standing};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::turns::places_in_turn;
use super::ways::{is_dead_end, send_round_again};
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Place, Role, Stage};
use crate::whereabouts::spares::Original;

const FIRST_WAIT: Duration = Duration::from_secs(300);
const LONGEST_WAIT: Duration = Duration::from_secs(8 * 3600);
/// Each wait is so many times the message's age.
const AGES: u32 = 3;
const REVIEW_EVERY: Duration = Duration::from_secs(60);

/// About 2 MiB of memory. Other nodes' mail past it is left to its origins, and to its next routing.
const MOST_WATCHED: usize = 1 << 16;

#[derive(Default)]
pub struct Rounds {
    /// Each one's next round, and how many it has had.
    due: FxHashMap<(Key, Fingerprint), (Instant, u32)>,
    pub next_review: Option<Instant>,
}

impl Rounds {
    /// For a bundle whose target has no route.
    pub fn note<D>(&mut self, cx: &Context<D>, key: Key, entry: &Entry) {
        let has_neighbours = cx.routes.graph().plan().region.treaties.is_some();
        if has_neighbours && entry.role == Role::OwnMessage {
            self.watch(cx, key, entry).0 = next_time(cx, entry);
        } else if has_neighbours && may_try_other_doors(cx, entry) && self.due.len() < MOST_WATCHED {
            self.watch(cx, key, entry);
        }
    }

    fn watch<D>(&mut self, cx: &Context<D>, key: Key, entry: &Entry) -> &mut (Instant, u32) {
        self.next_review.get_or_insert(cx.now + REVIEW_EVERY);
        self.due.entry((key, entry.fingerprint)).or_insert_with(|| (next_time(cx, entry), 0))
    }

    /// For a bundle that is bound for this node, which may stand in for a home that is only in another part. No word may have
    /// come that a recipient who was last seen here has gone back there.
    pub fn note_waiting<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let has_neighbours = cx.routes.graph().plan().region.treaties.is_some();
        if !has_neighbours || cx.routes.has_route(cx.now, entry.to.home) {
            return;
        }
        self.note(cx, key, entry);
        if entry.is_own() && entry.course.stage == Stage::Hinted && !cx.directory.is_attended(entry.to) {
            send_round_again(cx, key, *entry);
        }
    }

    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.next_review.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        self.due.retain(|&(key, whose), (due, round)| {
            let Some(entry) = cx.custody.index.get(key).filter(|it| it.fingerprint == whose) else {
                return false;
            };
            // A backlog explains a long silence.
            if *due <= cx.now && (cx.routes.quiet_since().is_some() || cx.now - *due >= LONGEST_WAIT) {
                *due = next_time(cx, &entry);
                if entry.role == Role::OwnMessage {
                    send_round_again(cx, key, entry);
                }
                *round += u32::from(try_other_doors(cx, key, &entry, *round).is_some());
            }
            true
        });
        self.due.shrink_to(2 * self.due.len());
        self.next_review = (!self.due.is_empty()).then_some(cx.now + REVIEW_EVERY);
    }
}

fn may_try_other_doors<D>(cx: &Context<D>, entry: &Entry) -> bool {
    entry.role != Role::Note && !entry.is_spare() && !is_dead_end(cx, entry)
}

/// `None` if it has sent nothing.
fn try_other_doors<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, round: u32) -> Option<()> {
    let (home, is_waiting) =
        (entry.to.home, matches!(entry.place, Place::Mailbox | Place::Visiting(_) | Place::Parked(_)));
    (is_waiting && !cx.routes.has_route(cx.now, home)).then_some(())?;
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
