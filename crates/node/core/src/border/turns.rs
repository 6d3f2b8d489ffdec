//! Which of many places get a spare of a message that has waited long.
//!
//! A guess may put a place last, but must not rule it out for good. So each round takes the next few.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use crate::context::Context;
use crate::custody::{Entry, is_file};

const MOST_BY_IP: usize = 16;
const MOST_BY_AIR: usize = 3;
/// Most cuts are over by then. A message with a short life waits for only this part of it.
const BY_AIR_AFTER: Duration = Duration::from_secs(3600);
const BY_AIR_AFTER_PART: u32 = 8;

/// For this round of the message. A file takes no air.
pub fn places_in_turn<D: Disk>(
    cx: &mut Context<D>,
    (key, entry): (Key, &Entry),
    round: u32,
    places: Vec<NodeId>,
) -> Vec<NodeId> {
    let (by_ip, by_air): (Vec<_>, Vec<_>) =
        places.into_iter().partition(|&place| cx.routes.outlook(cx.now, place) == Outlook::Fast);
    let age = entry.age(cx.custody.clock.second(cx.now));
    let takes_air = age >= BY_AIR_AFTER.min(entry.lifetime.duration() / BY_AIR_AFTER_PART)
        && !is_file(cx.custody.sealed_bytes(key, entry).into());
    let next = |places: Vec<NodeId>, most: usize| {
        let (len, first) = (places.len(), round as usize * most);
        places.into_iter().cycle().skip(first % len.max(1)).take(most.min(len))
    };
    next(by_ip, MOST_BY_IP).chain(next(by_air, if takes_air { MOST_BY_AIR } else { 0 })).collect()
}
