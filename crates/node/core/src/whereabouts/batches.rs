//! Notes as they travel in bundles: a node's word, with no signatures, that some residents of one home are at one place.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Bundle, Envelope, Kind, Lifetime, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::alerts::{self, ALERT_NOTE_V1};
use super::directory::Resident;
use super::sealed::SEALED_DESK_NOTE_V1;
use super::{Directory, Note, WORD_LIFE, Whereabouts, abroad, crowds, gossip};
use crate::border::Impasse;
use crate::context::Context;
pub use crate::custody::DESK_NOTE_V1;
use crate::custody::{Course, Move, Reason, Sender, Stage};
use crate::mirror::ties::VOUCH_V1;
use crate::safe::SAFE_V1;

/// The first byte of an envelope: one signed note, which is only read, or a batch.
const SIGNED_V1: u8 = 1;
const BATCH_V2: u8 = 2;
/// A batch from a place that is [crowded](super::crowds).
pub const CROWDED_V2: u8 = 16;

/// The residents whom a batch holds even if each has a stamp of 10 bytes, after 5 bytes of its own.
const SURE_TO_FIT: usize = (Kind::SEALING_BYTES - 5) / 18;

/// The shelter, and each resident with their stamp, less the one before. About 11 bytes a resident.
pub(super) type Batch = (NodeId, Vec<([u8; 8], u64)>);

pub fn tells_of_moves(sealed: &[u8]) -> bool {
    is_batch(sealed) || abroad::tells_of_moves(sealed)
}

fn is_batch(sealed: &[u8]) -> bool {
    matches!(sealed.first(), Some(&(BATCH_V2 | CROWDED_V2)))
}

/// False if there is no room for it.
pub fn post<D: Disk>(cx: &mut Context<D>, batch: Bundle) -> bool {
    cx.custody.take_in(cx.now, batch, || true).inspect(|_| cx.tally.count("note_batches")).is_some()
}

/// Sends a copy of a batch that its node only reads.
pub(super) fn pass_on<D: Disk>(cx: &mut Context<D>, batch: &Envelope, node: NodeId) {
    post(cx, bundle(Mailbox { hint: 1, ..batch.to }, node, batch.sealed.to_vec()));
}

pub fn bundle(to: Mailbox, target: NodeId, sealed: Vec<u8>) -> Bundle {
    let envelope =
        Envelope { to, kind: Kind::Note, lifetime: Lifetime::at_least(WORD_LIFE), sealed: sealed.into() };
    Bundle { envelope, route: Course::to(target, Stage::Open).route(), age: Duration::ZERO }
}

pub(super) fn is_staying<D>(cx: &Context<D>, resident: &Resident) -> bool {
    resident.place(cx.me) == cx.me && (resident.app.is_some() || cx.now - resident.heard_of < WORD_LIFE)
}

pub(super) fn encode(place: NodeId, directory: &Directory, ids: &[Sender]) -> Option<Vec<u8>> {
    postcard::to_extend(&gather(place, directory, ids)?, vec![BATCH_V2]).ok()
}

/// Each resident of a batch, with their whole stamp.
pub(super) fn stamps(notes: &[([u8; 8], u64)]) -> impl Iterator<Item = (Sender, u64)> {
    notes.iter().scan(0_u64, |stamp_ms, &(id, step_ms)| {
        *stamp_ms = stamp_ms.saturating_add(step_ms);
        Some((Sender(id), *stamp_ms))
    })
}

/// The batch of those who are at this place. `None` if none is.
pub(super) fn gather(place: NodeId, directory: &Directory, ids: &[Sender]) -> Option<Batch> {
    let note_of = |id| directory.get(id)?.note.as_ref().filter(|note| note.at == place);
    let mut notes: Vec<_> = ids.iter().filter_map(|&id| Some((id.0, note_of(id)?.stamp_ms))).collect();
    notes.sort_by_key(|&(_, stamp_ms)| stamp_ms);
    let mut before = 0;
    notes.iter_mut().for_each(|(_, stamp_ms)| *stamp_ms -= std::mem::replace(&mut before, *stamp_ms));
    (!notes.is_empty()).then_some((place, notes))
}

impl Whereabouts {
    /// Word of this node's visitors for each of their homes that no IP path reaches. No such bundle may be in the
    /// store, as only a home's keeper is told, and that may be this very node.
    pub fn notes_by_hand<D>(cx: &mut Context<D>) -> Vec<Bundle> {
        let mut visitors = BTreeMap::<_, Vec<_>>::new();
        for (&id, resident) in cx.directory.after(None) {
            if is_staying(cx, resident) && !cx.routes.reaches(resident.home) {
                visitors.entry(resident.home).or_default().push(id);
            }
        }
        let mut notes = Vec::new();
        for (home, ids) in visitors {
            let to = Mailbox { home, hint: 0 };
            if !home.is_abroad() {
                let batches = ids.chunks(SURE_TO_FIT).filter_map(|ids| encode(cx.me, cx.directory, ids));
                notes.extend(batches.map(|sealed| bundle(to, home, sealed)));
            } else if !cx.routes.has_link_towards(home) {
                // A node at the border reads their proofs, and sends them on.
                let nodes = cx.routes.border_nodes_towards(home);
                for node in nodes.into_iter().filter(|&node| !cx.routes.reaches(node)) {
                    let proofs = ids
                        .chunks(abroad::MOST_PROOFS)
                        .filter_map(|ids| abroad::encode_proofs(cx, cx.me, ids));
                    let route = Course::to(node, Stage::Hinted).route();
                    notes.extend(
                        proofs.map(|sealed| Bundle { route: route.clone(), ..bundle(to, node, sealed) }),
                    );
                }
            }
        }
        notes
    }

    /// Tells a shelter of its visitors who have since gone elsewhere. If that is lost, it will ask again.
    pub(super) fn correct<D: Disk>(
        cx: &mut Context<D>,
        home: NodeId,
        shelter: NodeId,
        ids: impl IntoIterator<Item = Sender>,
    ) {
        let mut gone = BTreeMap::<_, Vec<_>>::new();
        for id in ids {
            if let Some(note) = cx.directory.get(id).and_then(|known| known.note.as_ref()) {
                gone.entry(note.at).or_default().push(id);
            }
        }
        gone.retain(|&place, _| place != shelter && shelter != cx.me);
        for (place, ids) in gone {
            for ids in ids.chunks(if shelter.is_abroad() { abroad::MOST_PROOFS } else { SURE_TO_FIT }) {
                let sealed = match shelter.is_abroad() {
                    true => abroad::encode_proofs(cx, place, ids),
                    false => encode(place, cx.directory, ids),
                };
                if let Some(sealed) = sealed {
                    post(cx, bundle(Mailbox { home, hint: 1 }, shelter, sealed));
                }
            }
        }
    }

    /// Reads notes that have reached the node that they were bound for. True if they are then kept for their
    /// home: it may have been out so briefly that the shelter never knew.
    pub fn open_note<D: Disk>(&mut self, cx: &mut Context<D>, Bundle { envelope, age, .. }: &Bundle) -> bool {
        let mut is_worth_keeping = true;
        match envelope.sealed.split_first() {
            Some((&(BATCH_V2 | CROWDED_V2), _)) => {
                if let Some((shelter, notes)) = self
                    .open_batch(cx, envelope.to.home, &envelope.sealed, false)
                    .filter(|_| envelope.to.hint == 0)
                {
                    Self::correct(cx, envelope.to.home, shelter, notes.iter().map(|&(id, _)| Sender(id)));
                }
            }
            Some((&SIGNED_V1, note)) if let Ok(note) = postcard::from_bytes(note) => {
                _ = self.learn_signed(cx, note, None)
            }
            Some((&DESK_NOTE_V1, _)) => {
                cx.changes.desk_notes.push((envelope.to.home, *age, envelope.sealed.slice(1..)))
            }
            Some((&ALERT_NOTE_V1, _)) => {
                cx.changes.alert_letters.extend(alerts::read(envelope));
                is_worth_keeping = false
            }
            Some((&SAFE_V1, _)) if !envelope.to.home.is_abroad() => {
                cx.changes.safe_notes.push((*age, envelope.sealed.slice(1..)))
            }
            Some((&SEALED_DESK_NOTE_V1, _)) if self.open_desk_note(cx, envelope).is_some() => {}
            Some((&VOUCH_V1, note)) if envelope.to.home != cx.me || cx.ties.hear_vouch(cx.now, note) => {}
            _ if let Some((impasse, has_ended)) = Impasse::decode(&envelope.sealed) => {
                match has_ended {
                    true => self.end_impasses(cx, impasse.towards),
                    false => self.hear_impasse(cx, impasse),
                }
                impasse.pass_on(cx, envelope.to, has_ended)
            }
            _ if let Some(has_news) = self.open_from_abroad(cx, envelope) => is_worth_keeping = has_news,
            _ => cx.tally.drop("malformed_note"),
        }
        is_worth_keeping && envelope.to.hint == 0 && envelope.to.home != cx.me
    }

    /// Reads notes that are bound for another node. True if they are for a keeper, and worth passing on.
    pub(super) fn overhear<D: Disk>(&mut self, cx: &mut Context<D>, envelope: &Envelope) -> bool {
        let is_news = match abroad::tells_of_moves(&envelope.sealed) {
            true => self.open_from_abroad(cx, envelope) == Some(true),
            false => self.open_batch(cx, envelope.to.home, &envelope.sealed, false).is_some(),
        };
        is_news && envelope.to.hint == 0
    }

    /// Reads notes in the store that have reached their node, which are discarded unless they are kept.
    pub fn open_held_note<D: Disk>(&mut self, cx: &mut Context<D>, key: Key) -> bool {
        let Some(bundle) = cx.custody.bundle(cx.now, key) else { return false };
        let is_kept = self.open_note(cx, &bundle);
        if !is_kept {
            cx.custody.apply_at(key, Move::End(Reason::Answered));
        }
        is_kept
    }

    pub(super) fn open_batch<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        home: NodeId,
        sealed: &[u8],
        is_gossip: bool,
    ) -> Option<Batch> {
        let (&form, batch) = sealed.split_first().filter(|_| is_batch(sealed))?;
        let Ok((at, notes)) = postcard::from_bytes::<Batch>(batch) else {
            cx.tally.drop("malformed_note");
            return None;
        };
        let mut has_news = false;
        for (id, stamp_ms) in stamps(&notes) {
            has_news |= (!is_gossip || gossip::is_wanted(cx, id))
                && self.learn(cx, id, home, Note { at, stamp_ms, signed: None })
                && cx.directory.coverage.covers(id);
        }
        if form == CROWDED_V2 {
            crowds::note(cx, home, at, notes.iter().map(|&(id, _)| Sender(id)));
        }
        if has_news {
            self.spread_batch(cx, home, sealed);
        }
        Some((at, notes))
    }
}
