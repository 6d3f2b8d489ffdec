//! Mail between counties.
//!
//! Each county has names of its own for nodes, so a bundle is renamed as it crosses. A border passes residents' mail
//! and their signed notes, and nothing else. It holds each neighbour to its `shares` of the air, and its `surplus` to what
//! is left over. `ways` keeps a bundle's trail, and finds it a new course when no way is left. Mail that waits for
//! `windows` also tries the ways that are open. Repairs `bypass` the counties that may have dropped them, and rolls' `repeats` are thinned.
//! Senders are told of `impasses`, and their spares make further `rounds`, which `sightings` guide. Asking every county is the `last_resort`.
//! Both take their places in `turns`.

mod bypass;
mod impasses;
mod last_resort;
mod repeats;
mod rounds;
mod shares;
mod sightings;
mod surplus;
mod turns;
mod ways;
mod windows;

use std::num::NonZeroU8;

use harbor_bundle::{Budget, Bundle, Kind};
use harbor_region::CountyCode;
use harbor_routing::{BorderState, Graph, Hop, Router};
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use crate::custody::{Custody, Place};
use crate::whereabouts;
pub use bypass::{Doubts, bypass, way_round_by_lot};
pub use impasses::{Impasse, Impasses, outlook_past_borders, review_impasses};
pub use last_resort::LastResort;
pub use repeats::Repeats;
pub use rounds::Rounds;
pub use shares::{NOTE_BYTE, Shares};
pub use sightings::{Sightings, follow_sighting, note_passing, note_stranger, place_of_stranger};
pub use surplus::Surplus;
pub use ways::{
    Ways, by_way_of_home, may_be_in_other_part, send_spare_abroad, try_other_parts, turn_to_heir,
};

/// What one node knows of a border.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BorderStatus {
    pub county: CountyCode,
    pub name: String,
    pub state: BorderState,
    /// The bundles at this node that are about to cross it, or are for that county and have no way there.
    pub waiting: u64,
    pub waiting_bytes: u64,
}

/// The two sides of a hop to a guest.
#[derive(Clone, Copy)]
pub struct Border {
    ours: CountyCode,
    theirs: CountyCode,
    hop: Hop,
}

impl Border {
    /// `None` if the peer is one of this region's own.
    pub fn of(graph: &Graph, hop: Hop) -> Option<Self> {
        let region = &graph.plan().region;
        Some(Self {
            ours: region.code()?,
            theirs: region.guest(graph.contact(hop).peer)?.name.county()?,
            hop,
        })
    }

    pub fn export(self, Bundle { envelope, route, .. }: &mut Bundle) {
        envelope.to = envelope.to.across(self.ours, self.theirs);
        route.target = route.target.across(self.ours, self.theirs);
        // The other side heeds none of these, and so they take the fewest bits.
        (route.overland, route.budget.metered, route.trail.brought_by) = (false, 0, None);
    }

    /// False if it is nothing that a border passes. A neighbour's word that fiber is cut must not change routes here.
    pub fn import(self, graph: &Graph, Bundle { envelope, route, .. }: &mut Bundle) -> bool {
        envelope.to.home = envelope.to.home.seen_from(self.ours);
        route.target = route.target.seen_from(self.ours);
        (route.overland, route.budget) = (false, Budget::FULL);
        route.trail.crossings = route.trail.crossings.saturating_add(1);
        let row = graph.plan().region.counties().iter().position(|county| county.code == self.theirs);
        route.trail.brought_by = row.map(|row| NonZeroU8::MIN.saturating_add(row as u8));
        // A guest's place in the plan is nobody's address.
        if graph.is_guest(route.target) {
            route.target = envelope.to.home;
        }
        !graph.is_guest(envelope.to.home)
            && (envelope.kind != Kind::Note
                || whereabouts::crosses_borders(&envelope.sealed)
                || Impasse::decode(&envelope.sealed).is_some_and(|(it, _)| it.neighbour == self.theirs))
    }
}

pub fn status<D: Disk>(custody: &Custody<D>, router: &Router) -> Vec<BorderStatus> {
    let region = &router.graph().plan().region;
    let blank = |(county, state)| {
        let name = region.county(county)?.name.clone();
        Some(BorderStatus { county, name, state, waiting: 0, waiting_bytes: 0 })
    };
    let mut borders = Vec::from_iter(router.borders().into_iter().filter_map(blank));
    let queued = router.all_queues().filter_map(|queue| {
        Some((region.guest(queue.contact.peer)?.name, u64::from(queue.bundles), queue.sealed_bytes))
    });
    let parked = custody.index.with_passports().filter_map(|(key, entry)| {
        let node = match entry.place {
            Place::Parked(_) => entry.course.target,
            Place::Mailbox => entry.to.home,
            _ => return None,
        };
        Some((node, 1, custody.sealed_bytes(key, &entry).into()))
    });
    for (node, bundles, bytes) in queued.chain(parked) {
        if let Some(border) = borders.iter_mut().find(|border| Some(border.county) == node.county()) {
            (border.waiting, border.waiting_bytes) = (border.waiting + bundles, border.waiting_bytes + bytes);
        }
    }
    borders
}
