//! Ways round a county that takes mail and doesn't pass it on.
//!
//! Nothing shows which county that is, or that there is one. So an origin's further copies leave out each in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane, Standing, Trail};
use harbor_region::{CountyCode, NodeId};
use harbor_routing::Journey;
use harbor_store::{Disk, Key};

use crate::context::Context;
use crate::custody::{Entry, Role};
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
    pub fn send_again<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
        self.0.retain(|_, until| cx.now < *until);
        let is_first = entry.role == Role::OwnReceipt && entry.trail.dead_ends[0].is_none();
        let journey = (is_first && !self.0.is_empty()).then(|| journey(cx, key, entry))?;
        let county =
            cx.routes.counties_between(cx.now, journey).into_iter().find(|it| self.0.contains_key(it))?;
        cx.custody.set_trail(key, cx.routes.exit_without(cx.now, journey, county)?.trail);
        cx.custody.requeue(key);
        Some(())
    }
}
