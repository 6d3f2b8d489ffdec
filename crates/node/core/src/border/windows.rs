//! Mail for another county that waits at a closed window.
//!
//! No news tells whether a way through a third county works, or whether the county behind the window still stands. So the
//! node at the window sends such a bundle round and to the refuge, once, and keeps it for the window too.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane, Trail};
use harbor_routing::{Exit, Hop, Journey};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::send_spare_abroad;
use crate::context::Context;
use crate::custody::{Course, Custody, Entry, Fingerprint, Move, Place, Reason, Role, Stage, is_file};
use crate::transit::journey;

/// A shorter wait is worth no copy. Nor is one under this part of a bundle's age, so copies that come back die out.
const LEAST_WAIT: Duration = Duration::from_secs(60);
const AGE_PARTS: u32 = 8;
/// A neighbour that has no way on has handed a file back by then.
const RETURN_TIME: Duration = Duration::from_secs(60);

/// The bundles that have been looked at.
#[derive(Default)]
pub struct Windows(FxHashMap<(Key, Fingerprint), Round>);

#[derive(Clone, Copy, PartialEq)]
enum Round {
    NoneOpen,
    /// With the trail that it had, for the copy that stays.
    Going(Trail),
    Gone(Instant),
    /// Another copy has come since, and this one stands for it.
    Back,
}

impl Windows {
    /// The exit to take now, for a bundle that would take this one.
    pub fn steer<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, exit: Exit) -> Exit {
        if !self.is_untried(cx, key, entry, exit) {
            return exit;
        }
        if !self.0.contains_key(&(key, entry.fingerprint)) {
            try_refuge(cx, key, entry);
        }
        let round = way_round(cx, journey(cx, key, entry), exit.trail);
        self.0.insert((key, entry.fingerprint), round.map_or(Round::NoneOpen, |_| Round::Going(exit.trail)));
        round.unwrap_or(exit)
    }

    /// For a bundle that has been handed over. True if it has only gone round, and stays.
    pub fn keeps<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, hop: Option<Hop>) -> bool {
        let Some(&Round::Going(trail)) = self.0.get(&(key, entry.fingerprint)) else { return false };
        self.0.insert((key, entry.fingerprint), Round::Gone(cx.now));
        let graph = cx.routes.graph();
        let guest = hop.and_then(|hop| graph.plan().region.guest(graph.contact(hop).peer));
        if guest.is_some_and(|guest| guest.name.county() == entry.course.target.county()) {
            return false;
        }
        cx.custody.apply(entry.tag(key), Move::Trail(trail));
        cx.custody.requeue(key);
        true
    }

    /// Whoever has brought this bundle lets go of it, so the copy that is held here may now be the only one.
    pub fn note_arrival(&mut self, key: Key, entry: &Entry) {
        if let Some(round @ Round::Gone(_)) = self.0.get_mut(&(key, entry.fingerprint)) {
            *round = Round::Back;
        }
    }

    /// For a store that has refused something. No release comes from another county, so the file that went round first gives
    /// way, once there is reason to think that it got through: that way is still open, and nothing has come back by it.
    pub fn make_room<D: Disk>(&self, cx: &mut Context<D>) -> Option<()> {
        let (mut gone, mut barred) = (Vec::new(), Vec::new());
        for (&(key, whose), &round) in &self.0 {
            match (round, cx.custody.index.get(key).filter(|it| it.fingerprint == whose)) {
                (Round::Gone(at), Some(entry)) if cx.now - at >= RETURN_TIME => gone.push((at, key, entry)),
                (Round::Back, Some(entry)) => barred.push(entry.course.target.county()),
                _ => {}
            }
        }
        gone.retain(|(_, key, entry)| {
            entry.role == Role::Transit
                && !barred.contains(&entry.course.target.county())
                && is_file(cx.custody.sealed_bytes(*key, entry).into())
        });
        let (_, key, entry) = gone.into_iter().min_by_key(|&(at, key, _)| (at, key))?;
        let journey = journey(cx, key, &entry);
        way_round(cx, journey, entry.trail)?;
        cx.custody.apply(entry.tag(key), Move::End(Reason::WentRound)).then_some(())
    }

    /// After a change of routes, which may have moved mail to a window's queue.
    pub fn review<D: Disk>(&self, cx: &mut Context<D>) {
        if !cx.routes.graph().has_windows() {
            return;
        }
        let queued =
            cx.custody.index.with_passports().filter(|(_, it)| matches!(it.place, Place::Leaving(_)));
        for (key, entry) in Vec::from_iter(queued) {
            let journey = journey(cx, key, &entry);
            if cx
                .routes
                .exit(cx.now, journey, entry.trail)
                .is_some_and(|it| self.is_untried(cx, key, &entry, it))
                && (!self.0.contains_key(&(key, entry.fingerprint))
                    || way_round(cx, journey, entry.trail).is_some())
            {
                cx.custody.requeue(key);
            }
        }
    }

    pub fn shrink<D>(&mut self, custody: &Custody<D>) {
        self.0.retain(|&(key, whose), _| {
            custody
                .index
                .get(key)
                .is_some_and(|it| it.fingerprint == whose && !matches!(it.place, Place::Kept(_)))
        });
        self.0.shrink_to(2 * self.0.len());
    }

    fn is_untried<D: Disk>(&self, cx: &Context<D>, key: Key, entry: &Entry, exit: Exit) -> bool {
        // A second copy may be the spare, come back.
        let is_this_or_idle = |(other, it): (Key, Entry)| other == key || matches!(it.place, Place::Kept(_));
        cx.routes.awaits_window(exit.step)
            && exit.step.wait > LEAST_WAIT.max(entry.age(cx.custody.clock.second(cx.now)) / AGE_PARTS)
            && self.0.get(&(key, entry.fingerprint)).is_none_or(|&round| round == Round::NoneOpen)
            && cx.custody.index.with_fingerprint(entry.fingerprint).all(is_this_or_idle)
    }
}

/// It need not lead nearer, as this county becomes a dead end. A file takes no air for it.
fn way_round<D>(cx: &mut Context<D>, journey: Journey, trail: Trail) -> Option<Exit> {
    let trail = trail.with_dead_end(cx.routes.graph().plan().region.code()?)?;
    let exit = cx.routes.exit(cx.now, journey, trail)?;
    (exit.is_open && !exit.step.has_window && (exit.is_by_ip || journey.lane != Lane::Bulk)).then_some(exit)
}

/// Shelters tell the refuge of their visitors. It sends the spare on to its owner, or else back to wait with the bundle.
fn try_refuge<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
    let home = entry.to.home;
    (entry.role != Role::Note && entry.course.target.county() == home.county()).then_some(())?;
    let gateways = cx.routes.graph().plan().region.refuge_of(home);
    let gateway = gateways.into_iter().find(|&node| cx.routes.takes(cx.now, node, entry.needs_disk()))?;
    (gateway != cx.me && cx.routes.outlook(cx.now, gateway) == Outlook::Fast).then_some(())?;
    send_spare_abroad(cx, key, entry, Course::to(gateway, Stage::Open))
}
