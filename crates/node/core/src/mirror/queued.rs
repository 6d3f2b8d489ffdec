//! What the mirror has to do with a bundle that is about to join a queue.

use std::time::Duration;

use harbor_routing::Step;
use harbor_store::{Disk, Key};

use super::duplicates;
use crate::context::Context;
use crate::custody::Entry;

/// After a start or a cut, links have this long to come up.
pub const LINKS_WAIT: Duration = Duration::from_secs(3);

/// Whether the plan gives this node a link that could lead to a mirror.
pub fn may_link<D>(cx: &Context<D>) -> bool {
    let graph = cx.routes.graph();
    let mut segments = graph.ports_of(cx.me).iter().map(|&port| graph.segment(port));
    segments.any(|it| matches!(it.capacity, harbor_carrier::Capacity::Unmetered { window: None, .. }))
}

/// Fails with how long the bundle must rest first.
pub fn before_queue<D: Disk>(
    cx: &mut Context<D>,
    key: Key,
    entry: &Entry,
    step: Step,
) -> Result<(), Duration> {
    if duplicates::asks_first(cx, key, entry, step) {
        return Err(LINKS_WAIT);
    }
    if step.metered_hops == 0 && !step.has_window || !may_link(cx) {
        return Ok(());
    }
    if step.has_window || cx.routes.graph().is_metered(step.hop.from) {
        cx.custody.note_wait(key, entry);
    }
    // A mirror may have sent the backlog while this node was off, and a radio takes minutes of it at once.
    let uptime = cx.now - cx.custody.clock.boot;
    let waits =
        uptime < LINKS_WAIT && step.metered_hops > 0 && !entry.lane.is_urgent() && cx.custody.is_exposed(key);
    if waits { Err(LINKS_WAIT - uptime) } else { Ok(()) }
}
