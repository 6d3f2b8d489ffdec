//! Signs that an urgent note has died with a relay. Its own repeat allows for a storm on a scarce radio, and may be hours away.

use std::time::Duration;

use harbor_bundle::{BundleId, Instant, Lane};
use harbor_carrier::Due;
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::Disk;

use crate::context::Context;

/// With no backlog anywhere, a note and its acknowledgement have crossed by then, besides their time on the way.
const QUIET_TIME: Duration = Duration::from_secs(90);
/// Both ways, and each with a second try at every hop.
const CROSSINGS: u32 = 4;
/// On busy air a relay is often missed for a while, and still has the note.
const MISSED_TIME: Duration = Duration::from_secs(240);
const LOOK_GAP: Duration = Duration::from_secs(15);

/// The latest note on one way to a gateway.
pub struct Sent {
    pub id: BundleId,
    pub made_at: Instant,
    journey: Journey,
    /// As of the last look at which it was still here. Routes forget a relay that has died.
    relays: Vec<NodeId>,
    here_at: Instant,
    /// When the first of the notes that have gone unanswered was made.
    since: Instant,
    pub next_look: Instant,
}

impl Sent {
    /// `repeated` is the note that this one replaces, if that was never acknowledged.
    pub fn new<D>(cx: &mut Context<D>, id: BundleId, journey: Journey, repeated: Option<&Self>) -> Self {
        let (relays, since) = (cx.routes.relays(cx.now, journey), repeated.map_or(cx.now, |it| it.since));
        Self { id, made_at: cx.now, journey, relays, here_at: cx.now, since, next_look: cx.now + LOOK_GAP }
    }

    /// Each repeat has at least as long as all those before it.
    pub fn seems_lost<D: Disk>(&mut self, cx: &mut Context<D>) -> bool {
        if cx.now < self.next_look {
            return false;
        }
        self.next_look = cx.now + LOOK_GAP.max((cx.now - self.here_at) / 8);
        if cx.custody.find(self.id, |_| true).is_some() {
            (self.relays, self.here_at) = (cx.routes.relays(cx.now, self.journey), cx.now);
            return false;
        }
        let missed = Due::at(self.here_at)..Due::at(cx.now).minus(MISSED_TIME);
        let has_lost_relay =
            self.relays.iter().any(|&it| cx.routes.missed_since(it).is_some_and(|at| missed.contains(&at)));
        let Journey { target, sealed_bytes, .. } = self.journey;
        let crossing = cx.routes.estimate(cx.now, target, Lane::UrgentReceipt, sealed_bytes);
        let is_overdue = |(quiet_since, crossing): (Instant, Duration)| {
            cx.now - quiet_since.max(self.here_at) >= QUIET_TIME + crossing * CROSSINGS
        };
        cx.now - self.here_at >= self.here_at - self.since
            && (has_lost_relay || cx.routes.quiet_since().zip(crossing).is_some_and(is_overdue))
    }
}
