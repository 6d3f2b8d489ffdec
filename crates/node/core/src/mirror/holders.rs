//! Where a ward's copies are. A *holder* is another node, or under this node's own id its second folder.
//!
//! A copy stays where it is for as long as that holder is sound and can spare the room. So one that is slow only stops getting
//! new ones. A copy leaves one that is crowded or not sound only once another has it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::Disk;
use harbor_sync::{Peer, Table, Turn};

use super::returns::Returns;
use super::rolls::Rolls;
use super::rows::{self, Item, Label, Name, PIECE_BYTES};
use super::ties::Run;
use crate::apps::{Apps, DepositId, Edition};
use crate::context::Context;
use crate::custody::{Custody, Rank, Record, Tag, record};
use crate::post;

/// A holder that was full or slow is passed over for this long.
pub const SHUNNING: Duration = Duration::from_secs(60);
/// A holder is far if a file takes longer than this to cross to it.
const LONG_CROSSING: Duration = Duration::from_secs(30);

/// What a ward wants a copy of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Original {
    Message(Tag),
    Roster(DepositId),
    Call(Edition),
}

impl Original {
    pub fn of(item: Item) -> Option<Self> {
        match item {
            Item::Message { tag, .. } => Some(Self::Message(tag)),
            Item::Roster { id, .. } => Some(Self::Roster(id)),
            Item::Call { edition, .. } => Some(Self::Call(edition)),
            Item::Sent(_) | Item::Roll(_) => None,
        }
    }

    pub fn item(self, bytes: u32) -> Item {
        let pieces = bytes.div_ceil(PIECE_BYTES as u32) as u16;
        match self {
            Self::Message(tag) => Item::Message { pieces, tag },
            Self::Roster(id) => Item::Roster { pieces, id },
            Self::Call(edition) => Item::Call { pieces, edition },
        }
    }

    pub fn rank<D: Disk>(self, custody: &Custody<D>) -> Rank {
        if let Self::Message(tag) = self { custody.rank(tag.key()) } else { Rank::Second }
    }

    /// How much room a holder must have for it. An emergency has a reserve there.
    fn need<D: Disk>(self, custody: &Custody<D>, bytes: u32) -> u32 {
        match self {
            Self::Message(tag) if custody.exposed(tag).is_some_and(|it| it.marks.is_emergency()) => 0,
            _ => bytes,
        }
    }

    /// `None` if it needs a copy no more.
    pub fn bytes<D: Disk>(self, custody: &Custody<D>, apps: &Apps) -> Option<u32> {
        match self {
            Self::Message(tag) => custody.exposed(tag).map(|entry| {
                record::fresh_header_bytes(&entry) as u32 + custody.sealed_bytes(tag.key(), &entry)
            }),
            Self::Roster(id) => apps.deposits.record(id).map(|record| record.len() as u32),
            Self::Call(edition) => apps.desks.record(edition).map(|(_, bytes)| bytes),
        }
    }
}

pub struct Holder {
    pub peer: Peer<Name>,
    /// What it has, or is about to get, with its size.
    pub given: BTreeMap<Original, u32>,
    /// Those of them that were given as third copies.
    thirds: BTreeSet<Original>,
    /// Those that it has yet to acknowledge, and may have from before. Only a refusal of their own takes them back.
    pub maybe_there: BTreeSet<Original>,
    /// The messages that were taken back, until it has heard that.
    pub unheard: BTreeSet<Original>,
    /// The rows of emergencies. Some may have been acknowledged.
    urgent: VecDeque<Name>,
    /// By rank.
    bytes: [u64; 2],
    pub is_reached: bool,
    /// What it had been given before it was last out of reach, until it has confirmed that or the two have compared tables.
    in_doubt: BTreeSet<Original>,
    /// It has been given some, or has yet to hear that the last is finished.
    pub may_hold_messages: bool,
    /// The files that it is not known to have whole.
    unfinished: BTreeSet<Item>,
    /// By rank: the least [need](Original::need) that it has refused, and until when that holds.
    pub refused: [(u32, Instant); 2],
    pub slow_until: Instant,
    /// It has asked that its copies go to another.
    pub is_crowded: bool,
    /// Each has its own, as two may hand back one file at once.
    pub returns: Returns,
    pub rolls: Rolls,
}

impl Holder {
    pub fn new(peer: Peer<Name>) -> Self {
        let (given, bytes, unfinished, refused, slow_until) = Default::default();
        Self {
            peer,
            given,
            thirds: BTreeSet::new(),
            maybe_there: BTreeSet::new(),
            unheard: BTreeSet::new(),
            urgent: VecDeque::new(),
            bytes,
            is_reached: true,
            in_doubt: BTreeSet::new(),
            may_hold_messages: false,
            unfinished,
            refused,
            slow_until,
            is_crowded: false,
            returns: Returns::default(),
            rolls: Rolls::default(),
        }
    }

    /// It is back in reach, and may have missed or lost anything.
    pub fn meet_anew(&mut self, peer: Peer<Name>) {
        (self.peer, self.in_doubt) = (peer, self.given.keys().copied().collect());
        self.unheard.clear();
        self.rolls.abandon();
    }

    /// True if the comparison has just ended, and left anything in doubt until now.
    pub fn end_doubts(&mut self) -> bool {
        self.peer.is_idle() && !std::mem::take(&mut self.in_doubt).is_empty()
    }

    pub fn is_known_to_have(&self, original: Original) -> bool {
        self.is_reached && self.has(original) && !self.in_doubt.contains(&original)
    }

    pub fn has_room<D: Disk>(&self, cx: &Context<D>, node: NodeId, original: Original, bytes: u32) -> bool {
        let (quota_bytes, is_file) =
            (cx.routes.graph().plan().region.node(node).storage_bytes, original.item(bytes).is_file());
        let rank = original.rank(cx.custody);
        let (least_refused, until) = self.refused[rank as usize];
        (until <= cx.now || original.need(cx.custody, bytes) < least_refused)
            && self.given.len() < rows::most_items(rank)
            && self.bytes[rank as usize] + u64::from(bytes) <= rows::share_bytes(quota_bytes, rank, is_file)
    }

    /// Whether it could not send this file on, for which it must hold it twice.
    pub fn is_cramped<D>(&self, cx: &Context<D>, node: NodeId, original: Original, bytes: u32) -> bool {
        let times = if self.given.contains_key(&original) { 1 } else { 2 };
        let quota_bytes = cx.routes.graph().plan().region.node(node).storage_bytes;
        original.item(bytes).is_file()
            && self.bytes.iter().sum::<u64>() + times * u64::from(bytes) > quota_bytes / 5 * 4
    }

    pub fn give(&mut self, original: Original, rank: Rank, bytes: u32, turn: Turn) {
        self.count_as_given(original, rank, bytes);
        let item = original.item(bytes);
        self.send_label(item, turn);
        self.note_progress(item, 0);
    }

    /// Its row or a roll must follow.
    pub fn count_as_given(&mut self, original: Original, rank: Rank, bytes: u32) {
        if self.given.insert(original, bytes).is_none() {
            self.thirds.extend((rank == Rank::Third).then_some(original));
            self.bytes[rank as usize] += u64::from(bytes);
        }
    }

    /// For an item that the holder asks about, as when it has to make room.
    pub fn give_again(&mut self, item: Item, turn: Turn) {
        if self.is_given(item) && !self.peer.owes(item.label()) {
            self.send_label(item, turn)
        }
    }

    fn send_label(&mut self, item: Item, turn: Turn) {
        self.urgent.extend((turn == Turn::Urgent).then_some(item.label()));
        rows::send_label(&mut self.peer, item, turn);
    }

    /// It has so many of a file's first pieces, and is sent the rest.
    pub fn note_progress(&mut self, item: Item, pieces: u16) {
        if !item.is_file() || !self.is_given(item) {
            return;
        }
        self.unfinished.insert(item);
        for name in item.names() {
            if name.1 < pieces {
                self.peer.withdraw(name);
            } else if !self.peer.owes(name) {
                self.peer.note_change(name);
            }
        }
    }

    /// For an item of which it has acknowledged a row. True if it has all of it now.
    pub fn note_confirmed(&mut self, item: Item) -> bool {
        let is_whole = self.is_given(item) && !self.owes_item(item);
        if is_whole {
            self.unfinished.remove(&item);
            if let Some(original) = Original::of(item) {
                self.maybe_there.remove(&original);
                self.in_doubt.remove(&original);
            }
        }
        is_whole
    }

    pub fn take_back(&mut self, original: Original) {
        let Some(bytes) = self.given.remove(&original) else { return };
        let item = original.item(bytes);
        self.bytes[self.rank(original) as usize] -= u64::from(bytes);
        self.thirds.remove(&original);
        self.maybe_there.remove(&original);
        self.unheard.extend(matches!(original, Original::Message(_)).then_some(original));
        self.unfinished.remove(&item);
        if item.is_file() {
            item.names().for_each(|name| self.peer.withdraw(name));
            self.peer.note_change_in(Turn::Late, item.label());
        } else {
            self.peer.note_change(item.label());
        }
    }

    fn rank(&self, original: Original) -> Rank {
        if self.thirds.contains(&original) { Rank::Third } else { Rank::Second }
    }

    /// Takes back what it has refused, and whatever of that rank it would refuse next.
    pub fn note_refusal<D: Disk>(&mut self, cx: &Context<D>, item: Item) {
        let Some((&original, &bytes)) = Original::of(item).and_then(|it| self.given.get_key_value(&it))
        else {
            return;
        };
        let (rank, need) = (self.rank(original), original.need(cx.custody, bytes));
        self.take_back(original);
        // After a start or an absence it is given all again, and needs no room for what it has.
        if self.refused.iter().all(|&(_, until)| until == Instant::ZERO) {
            self.maybe_there = self.given.keys().copied().filter(|&it| self.owes(it)).collect();
        }
        let (least_refused, until) = &mut self.refused[rank as usize];
        if *until <= cx.now || need < *least_refused {
            // Each smaller one has its try, but doesn't put off the next of those that were refused before.
            (*least_refused, *until) = (need, if *until <= cx.now { cx.now + SHUNNING } else { *until });
            let is_next = |(&it, &bytes): (&Original, &u32)| {
                let is_new = self.owes(it) && !self.maybe_there.contains(&it);
                (it.need(cx.custody, bytes) >= need && self.rank(it) == rank && is_new).then_some(it)
            };
            Vec::from_iter(self.given.iter().filter_map(is_next))
                .into_iter()
                .for_each(|it| self.take_back(it));
        }
    }

    pub fn is_given(&self, item: Item) -> bool {
        is_given(&self.given, item)
    }

    /// Whether it has been given this, and has yet to say that all of it is on its disk.
    pub fn owes(&self, original: Original) -> bool {
        self.given.get(&original).is_some_and(|&bytes| self.owes_item(original.item(bytes)))
    }

    pub fn has(&self, original: Original) -> bool {
        let item = self.given.get(&original).map(|&bytes| original.item(bytes));
        item.is_some_and(|item| !self.unfinished.contains(&item) && !self.owes_item(item))
    }

    fn owes_item(&self, item: Item) -> bool {
        (0..=item.label().1).rev().any(|row| self.peer.owes((item, row)))
            || Original::of(item).is_some_and(|it| self.rolls.contains(it))
    }

    pub fn owes_emergency(&mut self) -> bool {
        while self.urgent.pop_front_if(|name| !self.peer.owes(*name)).is_some() {}
        !self.urgent.is_empty()
    }

    pub fn waiting_bytes(&self) -> u32 {
        let pieces: usize = self.unfinished.iter().map(|item| usize::from(item.pieces())).sum();
        (pieces * PIECE_BYTES).try_into().unwrap_or(u32::MAX)
    }

    pub fn has_messages(&self) -> bool {
        matches!(self.given.keys().next(), Some(Original::Message(_)))
    }
}

/// Whether a file would be on one disk for long, while its copy crossed to this node.
pub fn is_far<D>(cx: &mut Context<D>, node: NodeId, bytes: u32) -> bool {
    bytes as usize > PIECE_BYTES && node != cx.me && rows::crossing(cx, node, bytes as usize) > LONG_CROSSING
}

fn is_given(given: &BTreeMap<Original, u32>, item: Item) -> bool {
    Original::of(item).is_some_and(|it| given.get(&it).is_some_and(|&bytes| it.item(bytes) == item))
}

/// A ward's table, as one holder is shown it.
pub struct View<'a, D> {
    pub now: Instant,
    pub run: Run,
    pub given: &'a BTreeMap<Original, u32>,
    pub rolls: &'a Rolls,
    pub custody: &'a mut Custody<D>,
    pub apps: &'a Apps,
    /// The file that was read last, so that each piece doesn't read all of it.
    pub file: &'a mut Option<(Item, Bytes)>,
}

impl<D: Disk> View<'_, D> {
    fn message(&mut self, tag: Tag) -> Option<Record> {
        self.custody.exposed(tag)?;
        let record = self.custody.record_now(self.now, tag.key())?;
        let stands_alone = record.sender.is_none() && self.custody.rank(tag.key()) == Rank::Second;
        Some(Record { stands_alone, ..record })
    }

    /// A message is read for it, so its holder may count on the record being sound.
    fn label(&mut self, original: Original) -> Option<Bytes> {
        let Original::Message(tag) = original else { return self.record(original).map(|_| Bytes::new()) };
        let mut record = self.message(tag)?;
        let id = record.bundle.envelope.id();
        record.bundle.envelope.sealed.clear();
        Some(post::encode(&Label { id, header: record.encode().into() }))
    }

    fn record(&mut self, original: Original) -> Option<Bytes> {
        match original {
            Original::Roster(id) => Some(self.apps.deposits.record(id)?.into()),
            Original::Call(edition) => self.custody.store_mut().get(self.apps.desks.record(edition)?.0).ok(),
            Original::Message(tag) => Some(self.message(tag)?.encode().into()),
        }
    }
}

impl<D: Disk> Table<Name> for View<'_, D> {
    fn prints(&self) -> Vec<(Name, u64)> {
        self.prints_between(None, None)
    }

    fn prints_between(&self, from: Option<Name>, before: Option<Name>) -> Vec<(Name, u64)> {
        // Items of one kind and length are in the order of their originals.
        let is_alike =
            |[a, b]: &[Item; 2]| discriminant(a) == discriminant(b) && a.pieces() == b.pieces() && a <= b;
        let ends = from.zip(before).map(|(from, before)| [from.0, before.0]).filter(is_alike);
        let rows = match ends.map(|ends| ends.map(Original::of)) {
            Some([Some(first), Some(last)]) => self.given.range(first..=last),
            _ => self.given.range(..),
        };
        rows.map(|(original, &bytes)| (original.item(bytes).label(), self.run.print())).collect()
    }

    fn value(&mut self, (item, piece): Name) -> Option<Bytes> {
        if let Item::Roll(number) = item {
            return self.rolls.row(number, |item| is_given(self.given, item));
        }
        let original = Original::of(item).filter(|_| is_given(self.given, item))?;
        if piece == item.pieces() {
            return self.label(original);
        }
        self.file.take_if(|(last, _)| item.is_file() && (*last != item || piece == 0));
        let record = match &self.file {
            Some((last, record)) if *last == item => record.clone(),
            _ => self.record(original)?,
        };
        if item.is_file() {
            *self.file = Some((item, record.clone()));
        }
        // Its header may have changed length since it was given. Only the first piece shows that.
        let given_bytes = self.given[&original] as usize;
        let start = |piece: u16| match usize::from(piece) {
            0 => 0,
            piece => record.len().saturating_sub(given_bytes.saturating_sub(piece * PIECE_BYTES)),
        };
        // A slice would keep its whole file in memory, and one turn's letters may have pieces of many.
        record.get(start(piece)..start(piece.checked_add(1)?)).map(Bytes::copy_from_slice)
    }
}
