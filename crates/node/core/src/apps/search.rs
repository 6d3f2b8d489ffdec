//! An emergency that waits for a recipient whose app is not here.
//!
//! Word of their move may be an hour away if they have joined a crowd. So the node keeps the emergency, and sends a spare copy to each
//! crowded shelter. An heir with no word of them tries other shelters too. A spare waits there, and is dropped if they don't come.

use std::time::Duration;

use harbor_bundle::{Allowance, Instant, Kind, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::{Entry, Fingerprint};
use crate::whereabouts::spares::Original;

/// How long a spare waits. By then any note has come, or has been refreshed.
pub const SEARCH_TIME: Duration = Duration::from_secs(4 * 3600);

/// A town flees to a few shelters, and each more costs a journey by radio.
const MOST_SHELTERS: usize = 6;
/// But a keeper that still has no word of her tries as many more crowded ones at these gaps, so many times.
const WIDEN_AFTER: Duration = Duration::from_secs(9);
const MOST_WIDENINGS: u32 = 3;

/// Ten times the emergencies of a whole evacuation. Any more wait for their notes.
const MOST_SEARCHES: usize = 2048;

/// An emergency that came by IP has paid for no air, so spares have a share of their own: 4 bytes a second.
const EACH_BYTE: Duration = Duration::from_millis(250);
/// They may run so far ahead of that. One that its origin has deferred may be part of a flood, and gets only half.
const BURST_BYTES: u32 = 32 << 10;
const OVERHEAD_BYTES: u32 = 12;

#[derive(Default)]
pub struct Searches {
    /// The shelters that each emergency has been copied to, and when that is forgotten.
    made: FxHashMap<(Mailbox, Fingerprint), (Vec<NodeId>, Instant)>,
    /// The spares' share of the air.
    air: Allowance,
}

impl Searches {
    /// Call it whenever a bundle that is bound for this node is dealt with, since this node may have heard of more shelters.
    pub fn widen<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, is_keeper: bool) {
        let is_young = entry.age(cx.custody.clock.second(cx.now)) < SEARCH_TIME;
        if !entry.lane.is_urgent() || entry.is_spare() || !is_young {
            return;
        }
        let shelters = shelters_for(cx, entry, is_keeper);
        if shelters.is_empty() {
            return;
        }
        let Some(original) = Original::of(cx, key, entry) else { return };
        let bundle = &original.bundle;
        self.made.retain(|_, (_, until)| cx.now < *until);
        let is_sought = bundle.envelope.kind == Kind::Emergency && !original.is_call();
        if !is_sought || self.made.len() >= MOST_SEARCHES {
            return;
        }
        let name = (entry.to, entry.fingerprint);
        let (mut searched, until) = self.made.remove(&name).unwrap_or((Vec::new(), cx.now + SEARCH_TIME));
        let bytes = bundle.envelope.sealed.len() as u32 + OVERHEAD_BYTES;
        let burst_bytes = if entry.deferral.duration() > bundle.age { BURST_BYTES / 2 } else { BURST_BYTES };
        let is_unheard = is_keeper && cx.directory.claimants(entry.to).next().is_none();
        let widenings =
            ((cx.now + SEARCH_TIME - until).div_duration_f64(WIDEN_AFTER) as u32).min(MOST_WIDENINGS);
        for shelter in shelters {
            let is_likely =
                is_unheard && cx.directory.crowds.of(cx.now, entry.to.home).any(|it| it == shelter);
            let most = MOST_SHELTERS * if is_likely { 1 + widenings as usize } else { 1 };
            let air = (!cx.routes.reaches(shelter)).then(|| self.air.after(cx.now, EACH_BYTE * bytes));
            if searched.len() < most
                && !searched.contains(&shelter)
                && air.is_none_or(|air| air.owed(cx.now) <= EACH_BYTE * burst_bytes)
                && cx.routes.has_route(cx.now, shelter)
                && original.send_to(cx, shelter)
            {
                cx.tally.count("searched");
                searched.push(shelter);
                self.air = air.unwrap_or(self.air);
            }
        }
        self.made.extend((!searched.is_empty()).then_some((name, (searched, until))));
    }
}

/// The likeliest first.
fn shelters_for<D>(cx: &mut Context<D>, entry: &Entry, is_keeper: bool) -> Vec<NodeId> {
    let claimants = Vec::from_iter(cx.directory.claimants(entry.to));
    let crowded = Vec::from_iter(cx.directory.crowds.of(cx.now, entry.to.home));
    if !claimants.is_empty() && claimants.iter().all(|it| it.app.is_some()) {
        return Vec::new();
    }
    let is_lost = is_keeper
        && entry.to.home != cx.me
        && claimants.iter().all(|it| it.at != cx.me && !cx.routes.has_route(cx.now, it.at));
    if !is_lost && crowded.len() <= MOST_SHELTERS {
        return crowded
            .into_iter()
            .filter(|&at| !is_keeper || claimants.iter().all(|it| it.at != at))
            .collect();
    }
    let mut shelters = cx.directory.shelters(entry.to.home);
    shelters.retain(|shelter| is_lost || crowded.contains(shelter));
    shelters.sort_by_key(|shelter| !crowded.contains(shelter));
    shelters
}
