//! Where residents are said to be by notes from abroad that this node can't check.
//!
//! A spare that is sent to another part of a county is bound for a node at that part's border, and no longer says which shelter
//! it was for. That shelter's rolls have most likely passed the same node. Nothing here proves a roll, so it only earns a copy.
//! Nor does more follow from the proof of someone whom her own home has forgotten, as it may be of a move in another county.

use std::collections::BTreeMap;

use harbor_bundle::{Envelope, Mailbox, Trail};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::ways::is_dead_end;
use crate::context::Context;
use crate::custody::{Entry, Role, Sender};
use crate::whereabouts::abroad;
use crate::whereabouts::spares::Original;

/// Rolls are repeated, so one that is pushed out comes again.
const MOST_SIGHTINGS: usize = 1 << 14;

#[derive(Default)]
pub struct Sightings(BTreeMap<Mailbox, (Sender, NodeId)>);

impl Sightings {
    /// True if that is news.
    fn note(&mut self, id: Sender, home: NodeId, place: NodeId) -> bool {
        let before = self.0.insert(id.mailbox(home), (id, place));
        if self.0.len() > MOST_SIGHTINGS {
            self.0.pop_first();
        }
        before != Some((id, place))
    }
}

/// For a note that is bound for another node.
pub fn note_passing<D>(cx: &mut Context<D>, note: &Envelope) {
    let Some((place, ids)) = abroad::named_in(cx, note).filter(|_| note.to.home.is_abroad()) else { return };
    ids.into_iter().for_each(|id| _ = cx.directory.sightings.note(id, note.to.home, place));
}

/// For one who is said to have moved within this county, and whom this node doesn't know.
pub fn note_stranger<D>(cx: &mut Context<D>, id: Sender, home: NodeId, place: NodeId) {
    if cx.directory.sightings.note(id, home, place) {
        cx.changes.note_arrival(id.mailbox(home));
    }
}

/// Where such a one is said to be, until she is known.
pub fn place_of_stranger<D>(cx: &Context<D>, to: Mailbox) -> Option<NodeId> {
    let &(id, place) = cx.directory.sightings.0.get(&to).filter(|_| !to.home.is_abroad())?;
    cx.directory.get(id).is_none().then_some(place)
}

/// For a bundle that has come round to this part of the county.
pub fn follow_sighting<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<()> {
    (entry.role != Role::Note && is_dead_end(cx, entry)).then_some(())?;
    let (_, place) = *cx.directory.sightings.0.get(&entry.to)?;
    (place != cx.me && cx.routes.has_route(cx.now, place)).then_some(())?;
    let mut original = Original::of(cx, key, entry)?;
    original.bundle.route.trail = Trail { nearest: None, ..entry.trail };
    cx.take_in(original.spare_for(place)).map(|_| cx.tally.count("sent_round"))
}
