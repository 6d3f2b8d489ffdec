//! Further copies of a held bundle, for other places where its reader may be.
//!
//! A spare never makes a spare. It can meet the very cause that made it, and the two would then breed until the store was
//! full. So every spare is made from an [`Original`], which no spare gives. One that has gone round may come back as a first
//! copy, so a node also remembers what it has lately [`SentRound`].

use std::time::Duration;

use harbor_bundle::{Bundle, Call, Deferral, Instant, Kind, Lane, Route, Standing, Trail};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::crosses_borders;
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Move, Stage};

/// The same spare goes round again only after half its message's age, within these limits. Repairs are further apart.
const ROUND_GAPS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(1800)];
/// About 2 MiB of memory. Past it, spares still go, but are not remembered.
const MOST_REMEMBERED: usize = 1 << 16;

/// When each message may next be sent round to a node.
#[derive(Default)]
pub struct SentRound(FxHashMap<(Fingerprint, NodeId), Instant>);

impl SentRound {
    pub fn shrink(&mut self, now: Instant) {
        self.0.retain(|_, next| now < *next);
        self.0.shrink_to(2 * self.0.len());
    }
}

pub struct Original {
    pub bundle: Bundle,
    whose: Fingerprint,
}

impl Original {
    /// `None` for a spare, and if it can't be read.
    pub fn of<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<Self> {
        (!entry.is_spare() && !entry.goes_round).then_some(())?;
        Some(Self { bundle: cx.custody.peek(cx.now, key)?, whose: entry.fingerprint })
    }

    /// A call moves on to another desk by itself, and so seldom needs a spare.
    pub fn is_call(&self) -> bool {
        Call::of(&self.bundle.envelope).is_some()
    }

    /// A spare that waits at this place for a while, and is dropped if its reader doesn't come.
    pub fn spare_for(&self, place: NodeId) -> Bundle {
        let route = Course::to(place, Stage::Copy).onto(self.bundle.route.clone());
        let deferral = match self.bundle.envelope.kind {
            Kind::Emergency if self.bundle.lane() == Lane::Emergency => Deferral::NONE,
            Kind::Emergency if route.deferral == Deferral::NONE => Deferral(1),
            _ => route.deferral,
        };
        Bundle { route: Route { standing: Standing::Repair, deferral, ..route }, ..self.bundle.clone() }
    }

    /// Such a spare, which may use the store's reserve. False if there is no room for it.
    pub fn send_to<D: Disk>(&self, cx: &mut Context<D>, place: NodeId) -> bool {
        cx.custody.take_in(cx.now, self.spare_for(place), || true).is_some()
    }

    /// A spare that goes by way of another county. The two may never meet again, so other nodes carry it as a first copy.
    /// `None` if no border would pass it, or there is no room.
    pub fn send_round<D: Disk>(&self, cx: &mut Context<D>, course: Course) -> Option<()> {
        self.send_round_with(cx, course, self.bundle.route.trail.afresh())
    }

    pub fn send_round_with<D: Disk>(&self, cx: &mut Context<D>, course: Course, trail: Trail) -> Option<()> {
        let Bundle { envelope, route, .. } = &self.bundle;
        (envelope.kind != Kind::Note || crosses_borders(&envelope.sealed)).then_some(())?;
        let name = (self.whose, course.target);
        if cx.directory.sent_round.0.get(&name).is_some_and(|&next| cx.now < next) {
            return Some(());
        }
        let is_other = |(_, held): (Key, Entry)| held.course.target == course.target && !held.goes_round;
        let joins_other = cx.custody.index.with_fingerprint(self.whose).any(is_other);
        let route = Route { trail, ..course.onto(route.clone()) };
        let key = cx.take_in(Bundle { route, ..self.bundle.clone() })?;
        cx.custody.apply_at(key, Move::GoRound(!joins_other));
        if cx.directory.sent_round.0.len() < MOST_REMEMBERED {
            let gap = (self.bundle.age / 2).clamp(ROUND_GAPS[0], ROUND_GAPS[1]);
            cx.directory.sent_round.0.insert(name, cx.now + gap);
        }
        cx.tally.count("sent_round");
        Some(())
    }
}
