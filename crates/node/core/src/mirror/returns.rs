//! What a ward gets back from a holder: messages that it may have lost, and word of those that were sent on for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use harbor_store::Disk;

use super::rows::{self, Item, Name, PIECE_BYTES};
use crate::apps::Apps;
use crate::context::Context;
use crate::custody::{Course, Move, Place, Record, Role, Stage, Tag, is_file};

/// Room for two of the largest files. They come one after another.
const MOST_PIECES: usize = (24 << 20) / PIECE_BYTES;

/// Repair takes this node's own absence for a sign of loss. Counting so many tries makes it wait an hour by radio, and not a minute.
const TRIES_AFTER_MIRROR: u8 = 6;

/// The pieces of files that have yet to come whole.
#[derive(Default)]
pub struct Returns(BTreeMap<Name, Bytes>);

impl Returns {
    /// How many of a file's pieces have come before the first that has not.
    pub fn progress(&self, item: Item) -> u16 {
        item.names().take_while(|name| self.0.contains_key(name)).count() as u16
    }

    /// False if the holder must not be told that this piece is stored. It lets go of a file once all have been.
    pub fn take<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        (item, piece): Name,
        row: Bytes,
    ) -> bool {
        if self.0.len() >= MOST_PIECES {
            self.0.retain(|&(other, piece), _| other == item && usize::from(piece) < MOST_PIECES / 2);
        }
        self.0.insert((item, piece), row);
        let names = (item, 0)..(item, item.pieces());
        if self.0.range(names.clone()).count() < item.pieces().into() {
            return piece < item.pieces() - 1;
        }
        let pieces = Vec::from_iter(self.0.range(names.clone()).map(|(_, row)| row.clone()));
        let is_stored = match item {
            Item::Message { tag, .. } => {
                rows::assemble(tag, &pieces).is_none_or(|record| restore(cx, record))
            }
            Item::Call { .. } => {
                apps.desks.take_in(cx, &[pieces.concat()]);
                true
            }
            _ => {
                _ = apps.deposits.take_in(cx.custody.store_mut(), &pieces.concat());
                true
            }
        };
        if is_stored || !item.is_file() {
            self.0.extract_if(names, |_, _| true).for_each(drop);
        }
        is_stored
    }
}

/// False if there is no room.
fn restore<D: Disk>(cx: &mut Context<D>, record: Record) -> bool {
    let (rank, Record { bundle, sender, has_returned, stands_alone, .. }) = (record.rank(), record);
    let id = bundle.envelope.id();
    let key = match cx.custody.find(id, |held| held.is_own() == sender.is_some()) {
        Some((key, kept)) if cx.custody.is_for_repair(key) => {
            // This disk may be from before the message came back, or its sender may have brought the kept copy since.
            let may_have_left = !has_returned
                && !cx.custody.is_exposed(key)
                && kept.bundle.route.standing == bundle.route.standing;
            match may_have_left {
                true if sender.is_none() => return true,
                true => Some(key),
                false => cx.custody.take_over(cx.now, bundle, rank),
            }
        }
        Some((_, held)) if sender.is_none() && Course::of(&held.bundle.route).stage == Stage::Copy => {
            cx.custody.take_over(cx.now, bundle, rank)
        }
        Some((key, _)) => Some(key),
        None if cx.custody.was_released(id) => return true,
        None => {
            let record =
                Record { sender, has_returned, stands_alone, ..cx.custody.record_of(cx.now, id, bundle) };
            cx.custody.take_back(&record).inspect(|_| cx.tally.count("back_from_mirror"))
        }
    };
    key.inspect(|&key| cx.custody.expose(key, rank)).is_some()
}

/// The mirror has sent a copy, so a resident's text need not go again yet. That says nothing of where the copy is now: it may
/// have come to this very disk. So this ends neither a record nor its exposure.
pub fn note_sent<D: Disk>(cx: &mut Context<D>, tag: Tag) {
    if let Some(entry) = cx.custody.exposed(tag)
        && entry.role == Role::OwnMessage
        && entry.course.target != cx.me
        && matches!(entry.place, Place::Queued | Place::Leaving(_) | Place::Parked(_))
        && !is_file(cx.custody.sealed_bytes(tag.key(), &entry).into())
        && cx.custody.read(tag.key()).is_ok_and(|record| !record.has_returned)
    {
        cx.tally.count("sent_by_mirror");
        cx.custody.await_receipt(cx.now, tag.key(), &entry);
        if !entry.lane.is_urgent() {
            cx.custody.apply(tag, Move::Tries(entry.tries.max(TRIES_AFTER_MIRROR)));
        }
    }
}
