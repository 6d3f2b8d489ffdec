//! Ways round a county that takes mail and doesn't pass it on.
//!
//! Nothing shows which county that is, or that there is one. So an origin's further copies leave out each in turn,
//! and an evacuee's shelter and keeper leave out one by lot.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane, Standing, Trail};
use harbor_region::{CountyCode, NodeId};
use harbor_routing::{Exit, Journey};
use harbor_store::{Disk, Key};

use super::rounds::FIRST_WAIT;
use crate::context::Context;
use crate::custody::{Entry, Move, Role, Stage};
use crate::transit::journey;

/// An app that is attached makes its receipt within this.
const DOUBT_LASTS: Duration = Duration::from_secs(120);

/// The guest and the trail for a message's next copy, unless that should go the usual way, as its first repair does.
///
/// Silence mostly means a closed app, and the way round may be long. So it takes busy air only late, and a file takes none.
pub fn bypass<D: Disk>(cx: &mut Context<D>, entry: &Entry, journey: Journey) -> Option<(NodeId, Trail)> {
    let turn = usize::from(entry.tries.checked_sub(1)?);
    let between = cx.routes.counties_between(cx.now, journey);
    let exit = cx.routes.exit_without(cx.now, journey, *between.get(turn % (between.len() + 1))?)?;
    let is_late = entry.age(cx.custody.clock.second(cx.now)) >= entry.lifetime.pace() / 3;
    let may_take_air = entry.lane != Lane::Bulk && (is_late || cx.routes.quiet_since().is_some());
    (exit.is_fast || may_take_air).then_some((exit.guest, exit.trail))
}

/// A way round one of the counties between, if it takes no air that other mail wants.
pub fn way_round_by_lot<D>(cx: &mut Context<D>, journey: Journey) -> Option<Exit> {
    way_round_one_more(cx, journey, Trail::NONE)
}

/// The same for a bundle that leaves out this trail's counties already.
fn way_round_one_more<D>(cx: &mut Context<D>, journey: Journey, trail: Trail) -> Option<Exit> {
    let trail = Trail { dead_ends: trail.dead_ends, ..Trail::NONE };
    let between = Some(cx.routes.counties_ahead(cx.now, journey, trail)).filter(|it| !it.is_empty())?;
    let trail = trail.with_dead_end(between[cx.ties.draw() as usize % between.len()])?;
    let exit = cx.routes.exit(cx.now, journey, trail).filter(|exit| exit.is_open)?;
    (exit.is_fast || journey.lane != Lane::Bulk && cx.routes.quiet_since().is_some()).then_some(exit)
}

/// The counties that a further copy has just come round, to someone who is attached here. They may drop its receipt too.
#[derive(Default)]
pub struct Doubts(BTreeMap<CountyCode, Instant>);

impl Doubts {
    pub fn note_arrival<D>(&mut self, cx: &Context<D>, Bundle { envelope, route, .. }: &Bundle) {
        if let Some(county) = route.trail.dead_ends[0]
            && (route.target, route.standing) == (cx.me, Standing::Repair)
            && cx.routes.graph().plan().region.county(county).is_some()
            && cx.directory.claimants(envelope.to).any(|claimant| claimant.app.is_some())
        {
            self.0.insert(county, cx.now + DOUBT_LASTS);
        }
    }

    /// Sends a resident's receipt round such a county, once it has left the usual way. So a false trail diverts nothing.
    /// A keeper does the same with a further copy for an evacuee, as its origin knows nothing of that leg, and with
    /// its answers to her shelter. So does a shelter with mail for one who has left, and an origin
    /// with a text's first repair, as the second is hours away. So does a stand-in with a late spare for another part.
    pub fn send_again<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
        let is_late_spare = is_late_spare(cx, entry);
        (entry.course.target.is_abroad() && entry.trail.dead_ends[0].is_none() || is_late_spare)
            .then_some(())?;
        let journey = journey(cx, key, entry);
        let exit = match entry.role {
            Role::OwnReceipt => self.way_round(cx, journey)?,
            _ if is_late_spare => way_round_one_more(cx, journey, entry.trail)?,
            _ if is_first_repair_of_text(entry) || is_from_keeper(cx, entry) || is_sent_back(cx, entry) => {
                way_round_by_lot(cx, journey)?
            }
            _ => return None,
        };
        let Trail { crossings, brought_by, .. } = entry.trail;
        cx.custody.apply(entry.tag(key), Move::Trail(Trail { crossings, brought_by, ..exit.trail }));
        cx.custody.requeue(key);
        Some(())
    }

    fn way_round<D>(&mut self, cx: &mut Context<D>, journey: Journey) -> Option<Exit> {
        self.0.retain(|_, until| cx.now < *until);
        let between = (!self.0.is_empty()).then(|| cx.routes.counties_between(cx.now, journey))?;
        cx.routes.exit_without(cx.now, journey, between.into_iter().find(|it| self.0.contains_key(it))?)
    }
}

fn is_first_repair_of_text(entry: &Entry) -> bool {
    (entry.role, entry.tries) == (Role::OwnMessage, 1)
        && !entry.marks.is_emergency()
        && entry.lane != Lane::Bulk
}

/// Whether it is for another part of this county, and can leave out another. A neighbour that finds no way on can't hand it back.
fn is_late_spare<D>(cx: &Context<D>, entry: &Entry) -> bool {
    let code = cx.routes.graph().plan().region.code();
    entry.goes_round
        && code.is_some()
        && entry.course.target.county() == code
        && matches!(entry.trail.dead_ends, [first, _, None] if first == code)
        && entry.age(cx.custody.clock.second(cx.now)) >= FIRST_WAIT
}

fn is_from_keeper<D>(cx: &mut Context<D>, entry: &Entry) -> bool {
    let is_answer = entry.role == Role::Note && !entry.trail.is_imported();
    (is_answer || (entry.course.stage, entry.standing()) == (Stage::Forwarded, Standing::Repair))
        && cx.routes.keeper(cx.now, entry.to.home) == Some(cx.me)
}

fn is_sent_back<D>(cx: &Context<D>, entry: &Entry) -> bool {
    let has_been_here = |id| cx.directory.get(id).is_some_and(|known| known.since.is_some());
    (entry.role, entry.course.target) == (Role::Transit, entry.to.home)
        && cx.directory.claimants(entry.to).any(|it| it.at != cx.me && has_been_here(it.id))
}
