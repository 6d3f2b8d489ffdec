//! Notes that cross a border.
//!
//! Another county's word must divert nobody's mail. So a shelter sends a *roll*, which is a batch with a tag from each
//! resident's [pass](super::passes). The *reply* says who has moved on, and whose tags the keeper couldn't check. Those are told of
//! again in *proofs*, which carry their signatures and cost five times as much.

use harbor_bundle::app::ToApp;
use harbor_bundle::{Envelope, Mailbox, PassTag, ResidentKey, SealedStamp, Signature, Whereabouts as Signed};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::alerts::ALERT_NOTE_V1;
use super::batches::{self, Batch, bundle, is_staying, post};
use super::sealed::SEALED_DESK_NOTE_V1;
use super::{Note, Whereabouts, crowds};
use crate::border::note_stranger;
use crate::context::Context;
use crate::custody::Sender;

/// The first byte of an envelope.
const PROOFS_V1: u8 = 32;
const ROLL_V1: u8 = 34;
const REPLY_V1: u8 = 36;
/// From any node where a roll or proofs have found no way to a keeper: the residents whom they named.
const UNHEARD_V1: u8 = 37;
/// Added to the first two by a place that is [crowded](super::crowds).
pub(super) const CROWDED: u8 = 1;

/// In one bundle, which then takes about two frames.
pub(super) const MOST_PROOFS: usize = 4;
/// More than fit a roll.
const MOST_NAMES: usize = 32;

/// The full name of a place, and each resident's key, stamp and signature.
type Proofs = (NodeId, Vec<(ResidentKey, u64, Signature)>);
/// The place has its full name, and the tags are in the order of the residents.
type Roll = (Batch, Vec<Option<PassTag>>);
/// Those whose proofs are wanted, and those who have gone.
type Reply = (Vec<[u8; 8]>, Vec<Gone>);
/// A resident, the stamp that the roll gave her, and her later one if that is of a later era.
type Gone = ([u8; 8], u64, Option<SealedStamp>);

/// Whether a border passes this note.
pub fn crosses_borders(sealed: &[u8]) -> bool {
    matches!(sealed.first(), Some(&(PROOFS_V1..=UNHEARD_V1 | SEALED_DESK_NOTE_V1 | ALERT_NOTE_V1)))
}

pub(super) fn tells_of_moves(sealed: &[u8]) -> bool {
    matches!(sealed.first(), Some(PROOFS_V1..REPLY_V1))
}

pub fn full_name<D>(cx: &Context<D>, node: NodeId) -> NodeId {
    cx.routes.graph().plan().code().map_or(node, |own| node.in_county(own))
}

pub(super) fn local_name<D>(cx: &Context<D>, node: NodeId) -> NodeId {
    cx.routes.graph().plan().code().map_or(node, |own| node.seen_from(own))
}

/// For those who are at this place by their own signature. `None` if none is.
pub(super) fn encode_proofs<D>(cx: &Context<D>, place: NodeId, ids: &[Sender]) -> Option<Vec<u8>> {
    let signed = ids.iter().filter_map(|&id| cx.directory.get(id)?.signed());
    let here = signed.filter(|note| local_name(cx, note.at) == place);
    let notes = Vec::from_iter(here.map(|note| (note.key, note.stamp_ms, note.signature)));
    let proofs: Proofs = (full_name(cx, place), Some(notes).filter(|notes| !notes.is_empty())?);
    postcard::to_extend(&proofs, vec![PROOFS_V1]).ok()
}

/// For those who are at this node. `None` if none is.
pub(super) fn encode_roll<D>(cx: &Context<D>, ids: &[Sender]) -> Option<Vec<u8>> {
    let (_, notes) = batches::gather(cx.me, cx.directory, ids)?;
    let tags = notes.iter().map(|&(id, _)| cx.directory.tag(Sender(id))).collect();
    let roll: Roll = ((full_name(cx, cx.me), notes), tags);
    postcard::to_extend(&roll, vec![ROLL_V1]).ok()
}

/// The place and the residents of a roll or of proofs, unchecked.
pub fn named_in<D>(cx: &Context<D>, note: &Envelope) -> Option<(NodeId, Vec<Sender>)> {
    let (&form, body) = note.sealed.split_first()?;
    let (place, ids) = match form & !CROWDED {
        PROOFS_V1 => {
            let (place, notes): Proofs = postcard::from_bytes(body).ok()?;
            (place, Vec::from_iter(notes.iter().map(|(key, ..)| Sender::of(key))))
        }
        ROLL_V1 => {
            let ((place, notes), _): Roll = postcard::from_bytes(body).ok()?;
            (place, batches::stamps(&notes).map(|(id, _)| id).collect())
        }
        _ => return None,
    };
    (ids.len() <= MOST_NAMES).then(|| (local_name(cx, place), ids))
}

/// Only notes that were for the keeper get one.
fn reply<D: Disk>(cx: &mut Context<D>, asked: Mailbox, shelter: NodeId, reply: &Reply) {
    if asked.hint == 0 && shelter.is_abroad() && *reply != Reply::default() {
        let sealed = postcard::to_extend(reply, vec![REPLY_V1]).expect("a reply always encodes");
        post(cx, bundle(Mailbox { hint: 1, ..asked }, shelter, sealed));
    }
}

/// For a note that has long had no way.
pub fn say_unheard<D: Disk>(cx: &mut Context<D>, note: &Envelope) {
    let Some((shelter, ids)) = named_in(cx, note).filter(|_| note.to.hint == 0) else { return };
    let ids = Vec::from_iter(ids.into_iter().map(|id| id.0));
    let sealed = postcard::to_extend(&ids, vec![UNHEARD_V1]).expect("names always encode");
    post(cx, bundle(Mailbox { hint: 1, ..note.to }, shelter, sealed));
}

impl Whereabouts {
    /// Nothing vouches for this word. At worst it has a shelter tell its own county's borders of its visitors.
    fn take_unheard<D>(&mut self, cx: &mut Context<D>, home: NodeId, ids: Vec<[u8; 8]>) -> Option<()> {
        (ids.len() <= MOST_NAMES && home.is_abroad()).then_some(())?;
        for id in ids.into_iter().map(Sender) {
            if cx.directory.get(id).is_some_and(|known| known.home == home && is_staying(cx, known)) {
                self.announcements.tell_borders(cx, id, home);
            }
        }
        Some(())
    }

    /// Whether it is worth keeping for the home. `None` if it is malformed.
    pub(super) fn open_from_abroad<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        envelope: &Envelope,
    ) -> Option<bool> {
        let ((&form, body), home) = (envelope.sealed.split_first()?, envelope.to.home);
        let is_crowded = form & CROWDED != 0;
        match form & !CROWDED {
            PROOFS_V1 => self
                .take_proofs(cx, envelope.to, postcard::from_bytes(body).ok()?, is_crowded)
                .and(Some(true)),
            ROLL_V1 => self.take_roll(cx, envelope.to, postcard::from_bytes(body).ok()?, is_crowded),
            _ if form == UNHEARD_V1 => {
                self.take_unheard(cx, home, postcard::from_bytes(body).ok()?).and(Some(false))
            }
            REPLY_V1 => self.take_reply(cx, home, postcard::from_bytes(body).ok()?).and(Some(false)),
            _ => None,
        }
    }

    /// True if it had news. The reply is at most half as long again as the roll, and says of nobody where they are.
    fn take_roll<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        to @ Mailbox { home, .. }: Mailbox,
        ((at, notes), tags): Roll,
        is_crowded: bool,
    ) -> Option<bool> {
        // A home's heir may be in another part of its shelter's own county. It can check no tag, and so asks for proofs.
        let place = local_name(cx, at);
        (notes.len() <= MOST_NAMES && (place.is_abroad() || home.is_abroad() && place != cx.me))
            .then_some(())?;
        let ((mut wanted, mut gone), mut newcomers) = (Reply::default(), Vec::new());
        for ((id, stamp_ms), tag) in batches::stamps(&notes).zip(tags) {
            let known = cx.directory.get(id).filter(|known| known.home == home);
            let is_proved =
                || self.passes.of(cx, id, home).is_some_and(|pass| Some(pass.tag(at, stamp_ms)) == tag);
            match known.and_then(|known| known.note.as_ref()).filter(|note| note.stamp_ms >= stamp_ms) {
                None if is_proved() => {
                    self.learn(cx, id, home, Note { at, stamp_ms, signed: None });
                    newcomers.push(id);
                }
                None => wanted.push(id.0),
                Some(note) if note.at != place => gone.push(self.gone(cx, (id, home), stamp_ms, note)),
                Some(_) => {}
            }
        }
        reply(cx, to, at, &(wanted, gone));
        self.spread_word(cx, home, at, &newcomers);
        if is_crowded && !newcomers.is_empty() {
            crowds::note(cx, home, at, newcomers.iter().copied());
        }
        Some(!newcomers.is_empty())
    }

    /// An app can outbid any note of its own era unaided. It must not climb to the next on a word that any county between
    /// could forge, and a former host must learn nothing of her.
    fn gone<D>(&self, cx: &Context<D>, (id, home): (Sender, NodeId), stamp_ms: u64, latest: &Note) -> Gone {
        let is_later_era = Signed::era_of(latest.stamp_ms) > Signed::era_of(stamp_ms);
        let pass = self.passes.of(cx, id, home).filter(|_| is_later_era);
        (id.0, stamp_ms, pass.map(|pass| pass.seal_stamp(stamp_ms, latest.stamp_ms)))
    }

    /// For moves that gossip has no signed note of.
    fn spread_word<D: Disk>(&mut self, cx: &mut Context<D>, home: NodeId, at: NodeId, newcomers: &[Sender]) {
        let covered =
            Vec::from_iter(newcomers.iter().copied().filter(|&id| cx.directory.coverage.covers(id)));
        if let Some(batch) = batches::encode(at, cx.directory, &covered) {
            self.spread_batch(cx, home, &batch);
        }
    }

    fn take_proofs<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        to @ Mailbox { home, .. }: Mailbox,
        (place, notes): Proofs,
        is_crowded: bool,
    ) -> Option<()> {
        (notes.len() <= MOST_PROOFS && place.is_abroad()).then_some(())?;
        let (full_home, at) = (full_name(cx, home), local_name(cx, place));
        // A move within one county is signed with no county's name, so it could be passed off as a move in any.
        let names_counties = full_home.county() != place.county();
        let [signed_home, signed_at] = [full_home, place]
            .map(|node| if names_counties { node } else { NodeId::numbered(node.number()) });
        let (mut newcomers, mut gone) = (Vec::new(), Vec::new());
        for (key, stamp_ms, signature) in notes {
            let (id, signed) =
                (Sender::of(&key), Signed { key, home: signed_home, at: signed_at, stamp_ms, signature });
            if !names_counties && !home.is_abroad() && cx.directory.get(id).is_none() {
                note_stranger(cx, id, home, at);
            }
            // A neighbour may have kept an old note, which must not replace even a word that has lapsed.
            let is_welcome = cx.directory.get(id).map_or(names_counties, |known| {
                known.home == home && known.note.as_ref().is_none_or(|note| note.stamp_ms <= stamp_ms)
            });
            let is_news = is_welcome
                && if names_counties || !home.is_abroad() {
                    self.learn_signed(cx, signed, None)
                } else {
                    signed.is_authentic() && self.learn(cx, id, home, Note { at, stamp_ms, signed: None })
                };
            newcomers.extend(is_news.then_some(id));
            let latest =
                cx.directory.get(id).filter(|known| known.home == home).and_then(|it| it.note.as_ref());
            let later = latest.filter(|it| it.stamp_ms >= stamp_ms && it.at != at);
            gone.extend(later.map(|note| self.gone(cx, (id, home), stamp_ms, note)));
        }
        reply(cx, to, at, &(Vec::new(), gone));
        if !names_counties && home.is_abroad() {
            self.spread_word(cx, home, at, &newcomers);
        }
        if is_crowded && !newcomers.is_empty() {
            crowds::note(cx, home, at, newcomers.into_iter());
        }
        Some(())
    }

    /// Nothing vouches for a reply. At worst it sends an absent visitor's mail back to her keeper, who sends it here again,
    /// or has an attached one sign her note once more.
    fn take_reply<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        home: NodeId,
        (wanted, gone): Reply,
    ) -> Option<()> {
        (wanted.len() + gone.len() <= MOST_NAMES && home.is_abroad()).then_some(())?;
        for id in wanted.into_iter().map(Sender) {
            if cx.directory.get(id).is_some_and(|known| known.home == home && is_staying(cx, known)) {
                cx.directory.set_tag(id, None);
                self.announcements.tell_keeper(cx, id, home);
            }
        }
        for (id, stamp_ms, later) in gone {
            let id = Sender(id);
            let is_here = |note: &Note| (note.at, note.stamp_ms) == (cx.me, stamp_ms);
            let visitor =
                cx.directory.get(id).filter(|it| it.home == home && it.note.as_ref().is_some_and(is_here));
            match visitor.map(|it| it.app) {
                // Her app has been put back, or another device has her identity.
                Some(Some(app)) => {
                    let word = later.map_or(ToApp::WordOfNote { at: cx.me, stamp_ms }, ToApp::SealedStamp);
                    cx.changes.outranked.push((app, word))
                }
                Some(None) => {
                    let note = Some(Note { at: home, stamp_ms, signed: None });
                    cx.directory.update(cx.custody.store_mut(), id, home, |known| known.note = note);
                    cx.changes.note_arrival(id.mailbox(home));
                }
                None => {}
            }
        }
        Some(())
    }
}
