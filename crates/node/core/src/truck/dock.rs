//! What any node answers a truck. It keeps no account of who has taken what.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::Ticket;
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use super::stops::Nodes;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Place};
use crate::remarks::{Bearer, Remarks};
use crate::whereabouts::Whereabouts;
use crate::{post, stranded};

/// Mail that has a way, and is still here at this age, goes both ways.
const LONG_WAIT: Duration = Duration::from_secs(600);
/// About a millisecond's work.
const KEYS_A_PAGE: u32 = 8192;
/// What an item takes of a message, or a copy beside its sealed bytes.
pub const ITEM_BYTES: usize = 48;
const OPEN_FOR: Duration = Duration::from_secs(30);

/// One copy: its bundle's fingerprint, and its target.
pub type Name = (u32, NodeId);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub name: Name,
    pub lane: Lane,
    pub sealed_bytes: u32,
    /// A note of who is staying here has none, as it is in no store.
    ticket: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    List {
        targets: Nodes,
        from_key: u32,
    },
    /// As many of these as fit in a message. The first begins at the offset.
    Fetch {
        items: Vec<Item>,
        offset: u32,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Page {
        items: Vec<Item>,
        next_key: Option<u32>,
    },
    /// In the question's order, and `None` for one that has gone. The last may have only some of its sealed bytes.
    Pieces(Vec<Option<Bundle>>),
}

#[derive(Default)]
pub struct Dock {
    /// The large bundle that was last asked for, so that it is not read for each piece.
    open: Option<(Item, Bundle, Instant)>,
}

impl Dock {
    pub fn answer<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        remarks: &mut Remarks,
        truck: NodeId,
        question: Question,
    ) -> Answer {
        let room = post::pace(cx, truck).message_bytes;
        match question {
            Question::List { targets, from_key } => list(cx, &targets, from_key, room / ITEM_BYTES),
            Question::Fetch { items, offset } => {
                Answer::Pieces(self.fetch(cx, remarks, items, offset as usize, room))
            }
        }
    }

    fn fetch<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        remarks: &mut Remarks,
        items: Vec<Item>,
        mut offset: usize,
        mut room: usize,
    ) -> Vec<Option<Bundle>> {
        let (mut pieces, mut notes) = (Vec::new(), None);
        for item in items {
            let open = self.open.take().filter(|it| it.0 == item && offset > 0).map(|it| it.1);
            let bundle = open.or_else(|| match item.ticket {
                Some(ticket) => {
                    stranded::copy(cx.now, cx.custody, remarks, Ticket(ticket), Bearer::Truck).ok()?
                }
                None => {
                    let notes = notes.get_or_insert_with(|| Whereabouts::notes_by_hand(cx));
                    notes.iter().find(|note| of_note(note) == item).cloned()
                }
            });
            let bundle = bundle.filter(|it| offset < it.envelope.sealed.len());
            let rest = bundle.as_ref().map_or(Bytes::new(), |it| it.envelope.sealed.slice(offset..));
            let mut piece = bundle.clone();
            piece.iter_mut().for_each(|it| it.envelope.sealed = rest.slice(..rest.len().min(room)));
            pieces.push(piece);
            if rest.len() + ITEM_BYTES >= room {
                self.open = bundle.map(|bundle| (item, bundle, cx.now + OPEN_FOR));
                break;
            }
            (offset, room) = (0, room - rest.len() - ITEM_BYTES);
        }
        pieces
    }

    pub fn tidy(&mut self, now: Instant) {
        self.open.take_if(|it| it.2 <= now);
    }
}

fn list<D: Disk>(cx: &mut Context<D>, targets: &Nodes, from_key: u32, most: usize) -> Answer {
    let mut items = Vec::new();
    let end = cx.custody.index.end() as u32;
    let (mut notes, mut key) = (None, from_key);
    // The notes come after the store's keys.
    while items.len() < most && key - from_key < KEYS_A_PAGE {
        if let Some(place) = key.checked_sub(end) {
            let notes = notes.get_or_insert_with(|| Whereabouts::notes_by_hand(cx));
            let Some(note) = notes.get(place as usize) else { return Answer::Page { items, next_key: None } };
            items.extend(Some(of_note(note)).filter(|it| targets.has(it.name.1)));
        } else if let Some(entry) = cx.custody.index.get(Key(key)) {
            let copies =
                stranded::copies((Key(key), &entry), cx.me, cx.routes, cx.directory, |it| targets.has(it));
            let sealed_bytes = cx.custody.sealed_bytes(Key(key), &entry);
            for ticket in copies.into_iter().flatten() {
                let name = (entry.fingerprint.0, stranded::target_of(ticket));
                if has_no_better_way(cx, &entry, Journey { target: name.1, lane: entry.lane, sealed_bytes }) {
                    items.push(Item { name, lane: entry.lane, sealed_bytes, ticket: Some(ticket.0) });
                }
            }
        }
        key += 1;
    }
    Answer::Page { items, next_key: Some(key) }
}

fn has_no_better_way<D: Disk>(cx: &mut Context<D>, entry: &Entry, journey: Journey) -> bool {
    let has_waited =
        !matches!(entry.place, Place::Kept(_)) && entry.age(cx.custody.clock.second(cx.now)) >= LONG_WAIT;
    has_waited || cx.routes.route(cx.now, journey).is_none_or(|step| step.is_blocked)
}

fn of_note(note: &Bundle) -> Item {
    let name = (Fingerprint::of(note.envelope.id()).0, note.route.target);
    Item { name, lane: note.lane(), sealed_bytes: note.envelope.sealed.len() as u32, ticket: None }
}
