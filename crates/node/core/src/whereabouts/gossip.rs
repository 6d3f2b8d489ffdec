//! Notes over IP links, where bytes are cheap: every new note that is [covered](super::coverage) floods, and two nodes that meet with
//! different digests send each other the parts in which they differ. So what one short call brought is not sent at the next.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Whereabouts as Signed};
use harbor_region::{CountyCode, NodeId};
use harbor_routing::{Errand, PortId};
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use super::Whereabouts;
use super::directory::PARTS;
use super::inquiries::Inquiry;
use super::register::Word;
use super::releases::Release;
use super::standbys::Taken;
use crate::border::{Impasse, review_impasses};
use crate::context::Context;
use crate::custody::Sender;
use crate::post::{self, Address, Letter};

/// The receiver checks each new note's signature, so a batch costs it about 3 ms.
const BATCH: usize = 64;
const PACE: Duration = Duration::from_millis(20);
/// A link that was backed up is looked at again after this, which is before it runs dry.
const PAUSE: Duration = Duration::from_secs(1);

const RENEW_EVERY: Duration = Duration::from_secs(600);
const NARROW_FOR: Duration = Duration::from_secs(2400);
const JUST_NARROWED: Duration = Duration::from_secs(60);

/// The variant's number is the message's version.
#[derive(Serialize, Deserialize)]
pub enum Message {
    Digest(u128),
    Notes(Vec<Signed>),
    /// A home, and a batch that came for it over the air. It floods once, so that senders' nodes know whose
    /// mail needs the air, and is never sent to catch up.
    Batch(NodeId, Vec<u8>),
    Release(Address, Release),
    /// The answer to a digest that differs: that of each part that has notes.
    Parts(Vec<(u8, [u8; 8])>),
    Register(Address, Word),
    Post(Address, Letter),
    /// Gossip covers no more than this.
    Breadth(u8),
    Inquiry(Address, Inquiry),
    /// Its sender has released it.
    Needless(Address, harbor_bundle::BundleId),
    Impasse(Impasse),
    /// A receipt has come from a county that was behind one.
    Reached(CountyCode),
    /// Some node still knows of so many moves that gossip must not widen.
    StillNarrow,
    /// None has said so for a long time.
    Wide,
    Taken(Address, Taken),
}

#[derive(Default)]
pub struct Gossip {
    /// New notes, each with the neighbour that it came by.
    fresh: Vec<(Signed, Option<NodeId>)>,
    /// Every neighbour that has been up.
    neighbours: BTreeMap<NodeId, Owed>,
    next_batch: Option<Instant>,
    /// What the neighbours have last been told, and when.
    breadth: Option<(u8, Instant)>,
    /// The router's, when the neighbours' links were last reviewed.
    epoch: u64,
}

/// What waits for room on the link to a neighbour.
#[derive(Default)]
struct Owed {
    /// Each resident's latest new note.
    fresh: BTreeMap<Sender, Signed>,
    /// Where it is being sent notes to catch up: how far that has come.
    cursor: Option<Cursor>,
    /// The quickest link to it, which alone is given all notes.
    link: Option<PortId>,
}

impl Owed {
    fn take_fresh(&mut self) -> Vec<Signed> {
        std::iter::from_fn(|| self.fresh.pop_first()).map(|(_, note)| note).take(BATCH).collect()
    }

    fn take_older<D>(&mut self, cx: &Context<D>) -> Vec<Signed> {
        let Some(Cursor { last, differs }) = self.cursor else { return Vec::new() };
        let owed = cx.directory.gossiped_after(last).filter(|&(part, ..)| differs[part]);
        let notes: Vec<_> = owed.map(|(.., note)| *note).take(BATCH).collect();
        self.cursor = notes.last().map(|note| Cursor { last: Some(Sender::of(&note.key)), differs });
        notes
    }

    /// Sends the new notes that the link has room for, and then perhaps a batch of older ones. False if no link is up.
    fn send<D>(&mut self, cx: &mut Context<D>, neighbour: NodeId, mut catches_up: bool) -> bool {
        while !cx.routes.is_backed_up(neighbour, Errand::Gossip) {
            let mut notes = self.take_fresh();
            if notes.is_empty() && std::mem::take(&mut catches_up) {
                notes = self.take_older(cx);
            }
            if notes.is_empty() {
                break;
            }
            if !Message::Notes(notes).send(cx, neighbour) {
                return false;
            }
        }
        true
    }
}

#[derive(Clone, Copy)]
struct Cursor {
    last: Option<Sender>,
    differs: [bool; PARTS],
}

impl Message {
    /// False if no link to the neighbour is up.
    pub fn send<D>(&self, cx: &mut Context<D>, neighbour: NodeId) -> bool {
        let (errand, is_urgent) = match self {
            Self::Post(to, letter) => (letter.errand(to.node), to.is_urgent()),
            Self::Register(..) => (Errand::Registers, false),
            Self::Release(..)
            | Self::Needless(..)
            | Self::Taken(..)
            | Self::Inquiry(..)
            | Self::Impasse(_)
            | Self::Reached(_) => (Errand::Word, false),
            Self::Digest(_)
            | Self::Notes(_)
            | Self::Batch(..)
            | Self::Parts(_)
            | Self::Breadth(_)
            | Self::StillNarrow
            | Self::Wide => (Errand::Gossip, false),
        };
        let message = postcard::to_allocvec(self).expect("gossip always encodes");
        cx.routes.send_control(neighbour, errand, is_urgent, &message)
    }
}

/// Whether this node takes up what gossip says of a resident.
pub(super) fn is_wanted<D>(cx: &Context<D>, id: Sender) -> bool {
    cx.directory.coverage.covers(id) || cx.directory.get(id).is_some()
}

impl Gossip {
    pub fn spread(&mut self, note: Signed, from: Option<NodeId>) {
        self.fresh.push((note, from));
    }

    pub fn neighbours(&self) -> Vec<NodeId> {
        self.neighbours.keys().copied().collect()
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.fresh.is_empty() { self.next_batch } else { Some(Instant::ZERO) }
    }
}

impl Whereabouts {
    pub fn greet<D: Disk>(&mut self, cx: &mut Context<D>, neighbour: NodeId) {
        let owed = self.gossip.neighbours.entry(neighbour).or_default();
        (owed.cursor, owed.link) = (None, cx.routes.own_links_to(neighbour).first().copied());
        cx.directory.coverage.breadth().inspect(|&it| self.say(cx, neighbour, &Message::Breadth(it)));
        self.say(cx, neighbour, &Message::Digest(cx.directory.coverage.digest()));
    }

    pub fn hear_gossip<D: Disk>(&mut self, cx: &mut Context<D>, neighbour: NodeId, bytes: &[u8]) {
        match postcard::from_bytes(bytes) {
            Ok(Message::Digest(digest)) if digest == cx.directory.coverage.digest() => {}
            Ok(Message::Digest(_)) => {
                let parts = (0..=u8::MAX).zip(cx.directory.part_digests()).filter(|&(_, digest)| digest != 0);
                let parts = parts.map(|(part, digest)| (part, digest.to_le_bytes())).collect();
                self.say(cx, neighbour, &Message::Parts(parts));
            }
            Ok(Message::Parts(theirs)) => {
                let mut parts = cx.directory.part_digests();
                theirs
                    .into_iter()
                    .for_each(|(part, digest)| parts[usize::from(part)] ^= u64::from_le_bytes(digest));
                let differs = std::array::from_fn(|part| parts[part] != 0);
                self.gossip.neighbours.entry(neighbour).or_default().cursor =
                    Some(Cursor { last: None, differs });
                self.gossip.next_batch.get_or_insert(cx.now);
            }
            Ok(Message::Notes(notes)) if notes.len() <= BATCH => {
                for note in notes {
                    is_wanted(cx, Sender::of(&note.key))
                        .then(|| self.learn_signed(cx, note, Some(neighbour)));
                }
            }
            Ok(Message::Batch(home, batch)) => _ = self.open_batch(cx, home, &batch, true),
            Ok(Message::Breadth(breadth)) => cx.directory.narrow(cx.custody.store_mut(), breadth),
            // One that has just been narrowed stays so, or the two words could chase each other round a ring.
            Ok(Message::Wide) if self.gossip.breadth.is_some_and(|(_, at)| cx.now - at < JUST_NARROWED) => {}
            Ok(Message::Wide) => self.widen(cx),
            Ok(Message::StillNarrow) => self.review_breadth(cx, true),
            Ok(Message::Inquiry(to, inquiry)) if to.node == cx.me => self.hear_inquiry(cx, inquiry),
            Ok(Message::Inquiry(to, inquiry)) => to.send(cx, |to| Message::Inquiry(to, inquiry)),
            Ok(Message::Release(to, release)) if to.node == cx.me => release.obey(cx),
            Ok(Message::Release(to, release)) => to.send(cx, |to| Message::Release(to, release)),
            Ok(Message::Needless(to, id)) => super::releases::drop_needless(cx, to, id),
            Ok(Message::Taken(to, taken)) if to.node == cx.me => taken.hear(cx),
            Ok(Message::Taken(to, taken)) => to.send(cx, |to| Message::Taken(to, taken)),
            Ok(Message::Impasse(impasse)) => self.hear_impasse(cx, impasse),
            Ok(Message::Reached(county)) => self.end_impasses(cx, county),
            Ok(Message::Register(to, word)) if to.node == cx.me => self.hear_register(cx, word),
            Ok(Message::Register(to, word)) => to.send(cx, |to| Message::Register(to, word)),
            Ok(Message::Post(to, letter)) if to.node == cx.me => post::deliver(cx, letter),
            Ok(Message::Post(to, letter)) => to.send(cx, |to| Message::Post(to, letter)),
            Ok(Message::Notes(_)) | Err(_) => cx.tally.drop("malformed_gossip"),
        }
    }

    pub(super) fn spread_batch<D: Disk>(&mut self, cx: &mut Context<D>, home: NodeId, batch: &[u8]) {
        self.say_to_all(cx, &Message::Batch(home, batch.to_vec()));
    }

    pub(super) fn hear_impasse<D: Disk>(&mut self, cx: &mut Context<D>, impasse: Impasse) {
        if impasse.hear(cx) {
            self.say_to_all(cx, &Message::Impasse(impasse));
        }
    }

    pub(super) fn end_impasses<D: Disk>(&mut self, cx: &mut Context<D>, county: CountyCode) {
        if cx.directory.impasses.end(county) {
            self.say_to_all(cx, &Message::Reached(county));
        }
    }

    fn say_to_all<D: Disk>(&mut self, cx: &mut Context<D>, message: &Message) {
        self.gossip.neighbours().into_iter().for_each(|neighbour| self.say(cx, neighbour, message));
    }

    /// Notes may have been lost with a link, so its ends compare again over any other that they have.
    fn review_links<D: Disk>(&mut self, cx: &mut Context<D>) {
        let links =
            self.gossip.neighbours.iter().filter_map(|(&neighbour, owed)| Some((neighbour, owed.link?)));
        let lost = links.filter(|(neighbour, link)| !cx.routes.own_links_to(*neighbour).contains(link));
        Vec::from_iter(lost).into_iter().for_each(|(neighbour, _)| self.greet(cx, neighbour));
    }

    /// Gossip stays narrow only while some linked node has cause for that.
    fn review_breadth<D: Disk>(&mut self, cx: &mut Context<D>, has_heard_cause: bool) {
        let Some(breadth) = cx.directory.coverage.breadth() else { return };
        let Some((_, told_at)) = self.gossip.breadth.filter(|told| told.0 == breadth) else {
            self.gossip.breadth = Some((breadth, cx.now));
            return self.say_to_all(cx, &Message::Breadth(breadth));
        };
        let age = cx.now - told_at;
        if has_heard_cause && age >= RENEW_EVERY / 2 || age >= RENEW_EVERY && cx.directory.coverage.has_many()
        {
            self.gossip.breadth = Some((breadth, cx.now));
            self.say_to_all(cx, &Message::StillNarrow);
        } else if age >= NARROW_FOR {
            self.widen(cx);
        }
    }

    /// Nodes widen together, or each would be narrowed again by a neighbour who had heard of it later.
    fn widen<D: Disk>(&mut self, cx: &mut Context<D>) {
        if !cx.directory.coverage.has_many() && self.gossip.breadth.take().is_some() {
            cx.directory.coverage.widen();
            self.say_to_all(cx, &Message::Wide);
            self.say_to_all(cx, &Message::Digest(cx.directory.coverage.digest()));
        } else if let Some((breadth, _)) = self.gossip.breadth {
            self.say_to_all(cx, &Message::Breadth(breadth));
        }
    }

    pub(super) fn gossip<D: Disk>(&mut self, cx: &mut Context<D>) {
        while let Some(county) = cx.directory.impasses.answered.pop_first() {
            self.end_impasses(cx, county);
        }
        review_impasses(cx);
        if std::mem::replace(&mut self.gossip.epoch, cx.routes.epoch()) != self.gossip.epoch {
            self.review_links(cx);
        }
        self.review_breadth(cx, false);
        let is_due = self.gossip.next_batch.take_if(|next| *next <= cx.now).is_some();
        if self.gossip.fresh.is_empty() && !is_due {
            return;
        }
        let fresh = std::mem::take(&mut self.gossip.fresh);
        let Gossip { neighbours, next_batch, .. } = &mut self.gossip;
        neighbours.retain(|&neighbour, owed| {
            let unheard = fresh.iter().filter(|(_, from)| *from != Some(neighbour));
            owed.fresh.extend(unheard.map(|&(note, _)| (Sender::of(&note.key), note)));
            let is_up = owed.send(cx, neighbour, is_due);
            if is_up && (owed.cursor.is_some() || !owed.fresh.is_empty()) {
                let due =
                    cx.now + if cx.routes.is_backed_up(neighbour, Errand::Gossip) { PAUSE } else { PACE };
                *next_batch = Some(next_batch.map_or(due, |next| next.min(due)));
            }
            is_up
        });
    }

    fn say<D: Disk>(&mut self, cx: &mut Context<D>, neighbour: NodeId, message: &Message) {
        if !message.send(cx, neighbour) {
            self.gossip.neighbours.remove(&neighbour);
        }
    }
}
