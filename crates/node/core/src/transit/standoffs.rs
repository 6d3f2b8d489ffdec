//! Two neighbours that are each full of mail for the other.
//!
//! Neither can make room by sending on, so one *backs off*, as on a narrow road. It hands what it has for the other to
//! another neighbour, and for a while takes no more of that. Each step is a usual change of custody.

use std::time::Duration;

use harbor_bundle::{Instant, Kind, Lane};
use harbor_region::NodeId;
use harbor_routing::{Hop, Journey, Step};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::{Entry, Role, is_file};

/// How long both have refused before one backs off: the one with the lower number, and the other if that has not helped.
/// Each doubles while backing off lets nothing in, as the mail may never fit.
const PATIENCE: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(70)];
const LONGEST_PATIENCE: Duration = Duration::from_secs(4 * 3600);
/// A neighbour offers what was refused again within this.
const BACKING_OFF: Duration = Duration::from_secs(45);
/// That ends this soon after its mail has come in.
const AFTERMATH: Duration = Duration::from_secs(5);

/// By neighbour, and by whether it is over files.
#[derive(Default)]
pub struct Standoffs(FxHashMap<(NodeId, bool), Standoff>);

struct Standoff {
    /// When this node last had no room for the neighbour's mail, and the least of that.
    refused_at: Instant,
    least_bytes: u32,
    since: Instant,
    /// How often it has backed off in vain.
    tries: u32,
    backs_off_until: Instant,
}

/// Only texts and files fill a store so. All else has room that they leave it.
pub fn can_stand_off(kind: Kind) -> bool {
    matches!(kind, Kind::Normal | Kind::Bulk)
}

impl Standoffs {
    /// For a bundle that came by a link, and would have gone on.
    pub fn note_refusal(&mut self, now: Instant, peer: NodeId, bytes: u32) {
        let new =
            Standoff { refused_at: now, least_bytes: bytes, since: now, tries: 0, backs_off_until: now };
        let standoff = self.0.entry((peer, is_file(bytes.into()))).or_insert(new);
        (standoff.refused_at, standoff.least_bytes) = (now, standoff.least_bytes.min(bytes));
    }

    pub fn note_taken(&mut self, now: Instant, peer: NodeId, bytes: u32) {
        if let Some(standoff) =
            self.0.get_mut(&(peer, is_file(bytes.into()))).filter(|it| bytes >= it.least_bytes)
        {
            standoff.backs_off_until = standoff.backs_off_until.min(now + AFTERMATH);
            (standoff.since, standoff.tries, standoff.least_bytes) = (now, 0, u32::MAX);
        }
    }

    /// Whether this node is backing off from the next hop of such a bundle.
    pub fn bars<D>(&self, cx: &mut Context<D>, journey: Journey) -> bool {
        self.0.values().any(|it| cx.now < it.backs_off_until)
            && cx.routes.route(cx.now, journey).is_some_and(|step| {
                let standoff = self.0.get(&(peer(cx, step.hop), is_file(journey.sealed_bytes.into())));
                standoff.is_some_and(|it| cx.now < it.backs_off_until)
            })
    }

    /// Where a bundle goes in place of this hop, which has refused its like for so long, if this node backs off.
    pub fn way_back<D>(
        &mut self,
        cx: &mut Context<D>,
        entry: &Entry,
        journey: Journey,
        hop: Hop,
        refused_for: Duration,
    ) -> Option<Step> {
        let (now, other) = (cx.now, peer(cx, hop));
        let standoff = self.0.get_mut(&(other, is_file(journey.sealed_bytes.into())))?;
        let patience =
            (PATIENCE[usize::from(cx.me > other)] * (1 << standoff.tries.min(16))).min(LONGEST_PATIENCE);
        let is_due = standoff.least_bytes < u32::MAX
            && now - standoff.refused_at < BACKING_OFF
            && refused_for.min(now - standoff.since) >= patience;
        let is_backing_off = now < standoff.backs_off_until;
        // A resident's own message would stay here for repair. A receipt is not barred, so it would come straight back.
        let can_go_back =
            entry.role == Role::Transit && entry.needs_disk() && entry.first_lane() != Lane::Receipt;
        if !can_go_back || !is_due && !is_backing_off {
            return None;
        }
        let step = other_link(cx, journey, other)?;
        if !is_backing_off {
            cx.tally.count("backed_off");
            (standoff.backs_off_until, standoff.since) = (now + BACKING_OFF, now + BACKING_OFF);
            standoff.tries += 1;
        }
        Some(step)
    }

    pub fn shrink(&mut self, now: Instant) {
        self.0.retain(|_, it| now - it.refused_at < 2 * BACKING_OFF);
    }
}

fn peer<D>(cx: &Context<D>, hop: Hop) -> NodeId {
    cx.routes.graph().contact(hop).peer
}

/// A link that is always open, and is up. They take turns, as any may be full too.
fn other_link<D>(cx: &mut Context<D>, journey: Journey, other: NodeId) -> Option<Step> {
    let graph = cx.routes.graph().clone();
    let links = graph.ports_of(cx.me).iter().filter(|&&port| !graph.is_metered(port));
    let peers = links.flat_map(|&from| graph.neighbours(from).map(move |to| Hop { from, to }));
    let step_to = |hop| {
        let journey = Journey { target: peer(cx, hop), lane: Lane::Bulk, ..journey };
        let is_usable = journey.target != other
            && !graph.is_guest(journey.target)
            && cx.routes.is_flowing(cx.now, journey);
        cx.routes
            .route(cx.now, journey)
            .filter(|step| is_usable && step.hop == hop && !step.has_window && step.wait < BACKING_OFF)
    };
    let steps = Vec::from_iter(peers.filter_map(step_to));
    let turn = (cx.now - Instant::ZERO).as_secs() as usize;
    steps.get(turn.checked_rem(steps.len())?).copied()
}
