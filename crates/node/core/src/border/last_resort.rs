//! Mail for a county that may have gone, together with every county that has heirs of it.
//!
//! Its evacuees' notes then find no keeper, and only their hosts know where they are. So mail that has long had no way sends a
//! spare to each other county, ever less often. That tells nobody where she is. Gossip tells that county's borders of her, and where
//! it doesn't reach them, her shelter does, once it hears that her notes have found no way.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::Outlook;
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use super::turns::places_in_turn;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Role};
use crate::whereabouts::abroad;
use crate::whereabouts::spares::Original;

/// Most cuts are over by then.
const LEAST_AGE: Duration = Duration::from_secs(600);
/// A spare waits for about as long, so one who comes later is found by the next.
const LONGEST_WAIT: Duration = Duration::from_secs(4 * 3600);
/// So many rounds follow the first before the waits are that long.
const SHORT_ROUNDS: u32 = 2;

/// About 2 MiB of memory. Any more wait for their turn.
const MOST_SOUGHT: usize = 1 << 16;

/// When each message may next send its spares.
#[derive(Default)]
pub struct LastResort(FxHashMap<Fingerprint, Instant>);

impl LastResort {
    /// For a bundle that has found no way to its home's county, nor to any heir.
    pub fn seek<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let age = entry.age(cx.custody.clock.second(cx.now));
        if !entry.to.home.is_abroad()
            || entry.is_spare()
            || age < LEAST_AGE
            || self.0.len() >= MOST_SOUGHT
            || self.0.get(&entry.fingerprint).is_some_and(|&next| cx.now < next)
        {
            return;
        }
        if entry.role == Role::Note {
            self.0.insert(entry.fingerprint, cx.now + entry.lifetime.duration());
            return cx.custody.peek(cx.now, key).iter().for_each(|it| abroad::say_unheard(cx, &it.envelope));
        }
        self.0.insert(entry.fingerprint, cx.now + (2 * age).min(LONGEST_WAIT));
        let mut places = Vec::from_iter(cx.directory.claimants(entry.to).map(|claimant| claimant.at));
        places.retain(|&at| at != entry.course.target && cx.routes.has_route(cx.now, at));
        let round = (age.as_secs() / LEAST_AGE.as_secs()).ilog(3).min(SHORT_ROUNDS)
            + (age.as_secs() / LONGEST_WAIT.as_secs()) as u32;
        let hosts = hosts(cx, entry.to.home, round);
        places.extend(places_in_turn(cx, (key, entry), round, hosts));
        let original = (!places.is_empty()).then(|| Original::of(cx, key, entry)).flatten();
        let Some(mut original) = original.filter(|it| !it.is_call()) else { return };
        original.bundle.route.trail = entry.trail.afresh();
        for place in places {
            cx.take_in(original.spare_for(place)).inspect(|_| cx.tally.count("sought_abroad"));
        }
    }

    pub fn shrink(&mut self, now: Instant) {
        self.0.retain(|_, next| now < *next);
        self.0.shrink_to(2 * self.0.len());
    }
}

/// One node at the borders of each other county, which links reach if they reach any. It may have failed, so each round has another.
fn hosts<D>(cx: &mut Context<D>, home: NodeId, round: u32) -> Vec<NodeId> {
    let (graph, mut counties) = (cx.routes.graph().clone(), BTreeMap::<_, Vec<_>>::new());
    let region = &graph.plan().region;
    let guests = region.guests().iter().map(|guest| guest.name);
    let ties = region.counties().iter().flat_map(|county| &county.sketch.ties).map(|tie| tie.to);
    for node in guests.chain(ties) {
        let county = node.county().filter(|&it| Some(it) != home.county() && Some(it) != region.code());
        if let Some(nodes) = county.map(|it| counties.entry(it).or_default())
            && !nodes.contains(&node)
            && cx.routes.has_route(cx.now, node)
        {
            nodes.push(node);
        }
    }
    let host = |mut nodes: Vec<NodeId>| {
        let mut is_fast = |node: &NodeId| cx.routes.outlook(cx.now, *node) == Outlook::Fast;
        if nodes.iter().any(&mut is_fast) {
            nodes.retain(is_fast);
        }
        Some(nodes[(round as usize).checked_rem(nodes.len())?])
    };
    counties.into_values().filter_map(host).collect()
}
