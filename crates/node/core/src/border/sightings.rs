//! Where the rolls that have passed this node say that other counties' residents are.
//!
//! A spare that is sent to another part of a county is bound for a node at that part's border, and no longer says which shelter
//! it was for. That shelter's rolls have most likely passed the same node. Nothing here proves a roll, so it only earns a copy.

use std::collections::BTreeMap;

use harbor_bundle::{Envelope, Mailbox, Trail};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::ways::is_dead_end;
use crate::context::Context;
use crate::custody::{Entry, Role};
use crate::whereabouts::{abroad, detours};

/// Rolls are repeated, so one that is pushed out comes again.
const MOST_SIGHTINGS: usize = 1 << 14;

#[derive(Default)]
pub struct Sightings(BTreeMap<Mailbox, NodeId>);

/// For a note that is bound for another node.
pub fn note_passing<D>(cx: &mut Context<D>, note: &Envelope) {
    let Some((place, ids)) = abroad::named_in(cx, note).filter(|_| note.to.home.is_abroad()) else { return };
    let Sightings(sightings) = &mut cx.directory.sightings;
    sightings.extend(ids.into_iter().map(|id| (id.mailbox(note.to.home), place)));
    while sightings.len() > MOST_SIGHTINGS {
        sightings.pop_first();
    }
}

/// For a bundle that has come round to this part of the county.
pub fn follow_sighting<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
    (entry.role != Role::Note && is_dead_end(cx, entry)).then_some(())?;
    let place = *cx.directory.sightings.0.get(&entry.to)?;
    (place != cx.me && cx.routes.has_route(cx.now, place)).then_some(())?;
    let mut bundle = cx.custody.peek(cx.now, key)?;
    bundle.route.trail = Trail { nearest: None, ..entry.trail };
    cx.take_in(detours::spare(&bundle, place)).map(|_| cx.tally.count("sent_round"))
}
