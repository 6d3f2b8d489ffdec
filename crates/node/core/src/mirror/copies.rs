//! The holder's side: inert records of what its wards have, which no queue, mailbox or index knows.
//!
//! Within one run of a ward, what it lacks is finished. What it lacks in a later run may have been lost, so that is *owed*
//! to it, and goes only once the ward has it on its disk.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Kind};
use harbor_region::NodeId;
use harbor_store::{Disk, Error, Key, Mark, RECORD_OVERHEAD_BYTES, Store};
use harbor_sync::{Peer, Table, Turn};
use serde::{Deserialize, Serialize};

use super::lingering::Lingering;
use super::rows::{self, Item, Label, Name, PIECE_BYTES, ToHolder, ToWard};
use super::scrub::Scrub;
use super::ties::Run;
use crate::custody::record::COPY_V1;
use crate::custody::{Index, Rank, Record, Tag};

/// More than all wards have under way, unless the disk has hung. They send again what gets no answer.
const MOST_ANSWERS: usize = 1024;

/// A disk with less free than this has no room to spare.
const SPARE_BYTES: u64 = 32 << 20;

/// It follows the record's type, and the row follows it.
#[derive(Serialize, Deserialize)]
struct Header {
    ward: NodeId,
    run: Run,
    name: Name,
    /// On the holder's clock.
    written: Duration,
}

fn decode(record: &[u8]) -> Option<(Header, &[u8])> {
    postcard::take_from_bytes(record.strip_prefix(&[COPY_V1])?).ok()
}

/// The header in a message's first piece.
fn start_of(name: Name, row: &[u8]) -> Option<Record> {
    matches!(name, (Item::Message { .. }, 0)).then(|| Some(Record::decode_header(row)?.0))?
}

fn is_emergency(name: Name, row: &[u8]) -> bool {
    start_of(name, row).is_some_and(|it| it.bundle.envelope.kind == Kind::Emergency)
}

#[derive(Clone, Copy)]
pub struct Copy {
    key: Key,
    bytes: u32,
    /// The last in which its ward is known to have had it.
    pub run: Run,
    is_owed: bool,
    was_sent_back: bool,
    /// It goes once its ward has shown that it can still read its own.
    pub is_yielding: bool,
    pub is_emergency: bool,
    rank: Rank,
}

impl Copy {
    /// Otherwise "saved" rests on it, and the holder's own mail doesn't push it out.
    pub fn is_spare(&self, item: Item) -> bool {
        self.rank == Rank::Third || matches!(item, Item::Sent(_))
    }

    /// The greatest gives way first.
    pub fn order_of_yielding(&self, item: Item) -> impl Ord + use<> {
        (
            self.rank == Rank::Third,
            !self.is_emergency && !matches!(item, Item::Call { .. }),
            item.pieces(),
            self.is_yielding,
        )
    }
}

/// What a holder can spare.
#[derive(Clone, Copy)]
pub struct Room {
    /// Each rank's share is a part of this.
    pub quota_bytes: u64,
    /// For all copies together.
    pub limit_bytes: u64,
    /// For one more file.
    pub file_bytes: u64,
}

#[derive(Default)]
pub struct Copies {
    held: BTreeMap<NodeId, BTreeMap<Name, Copy>>,
    /// The run that each ward last wrote in.
    runs: BTreeMap<NodeId, Run>,
    count: usize,
    /// For each ward: of second copies, and of spare ones.
    bytes: BTreeMap<NodeId, [u64; 2]>,
    bytes_by_rank: [u64; 2],
    /// Records that a crash has left beside later ones of the same name.
    superseded: Vec<Key>,
    /// Acknowledgements that wait for the disk.
    answers: Vec<(Mark, NodeId, ToWard)>,
    lingering: Lingering,
    scrub: Scrub<(NodeId, Name)>,
}

/// Where copies are kept, with its clock's reading.
pub struct Shelf<'a, D> {
    pub store: &'a mut Store<D>,
    /// Those that the same store has in custody.
    pub bundles: Option<&'a Index>,
    pub uptime: Duration,
}

impl<D: Disk> Shelf<'_, D> {
    /// What the disk can spare, or by how much it is short.
    pub fn spare_bytes(&self) -> i64 {
        let free_bytes = self.store.disk().free_bytes().unwrap_or(u64::MAX).min(1 << 62);
        free_bytes.cast_signed() - (SPARE_BYTES + self.store.stats().unsynced_bytes).cast_signed()
    }
}

impl Copies {
    /// Takes up a record at the start. False if it is no copy.
    pub fn replay(&mut self, key: Key, record: &[u8]) -> bool {
        let Some((Header { ward, run, name, .. }, row)) = decode(record) else { return false };
        let is_emergency = is_emergency(name, row);
        let rank = self.rank_of(ward, name, row);
        let bytes = (record.len() + RECORD_OVERHEAD_BYTES) as u32;
        let earlier = self.forget(ward, name);
        self.superseded.extend(earlier);
        let (is_owed, was_sent_back, is_yielding) = Default::default();
        let copy = Copy { key, bytes, run, is_owed, was_sent_back, is_yielding, is_emergency, rank };
        self.held.entry(ward).or_default().insert(name, copy);
        self.count += 1;
        self.bytes.entry(ward).or_default()[usize::from(copy.is_spare(name.0))] += u64::from(bytes);
        self.bytes_by_rank[rank as usize] += u64::from(bytes);
        true
    }

    /// Only a message's first piece says. One that comes before that is given the benefit of the doubt.
    fn rank_of(&self, ward: NodeId, name: Name, row: &[u8]) -> Rank {
        let of_first = || Some(self.held.get(&ward)?.get(&(name.0, 0))?.rank);
        start_of(name, row).map(|record| record.rank()).or_else(of_first).unwrap_or(Rank::Second)
    }

    /// Third copies leave room for second ones, files for texts, and texts for emergencies.
    fn fits(&self, room: Room, ward: NodeId, name @ (item, piece): Name, row: &[u8]) -> bool {
        let (Room { quota_bytes, limit_bytes, file_bytes }, rank) = (room, self.rank_of(ward, name, row));
        // A file that can't fit is refused at its first piece.
        let bytes = row.len() as u64 * u64::from(item.pieces() - 1 - piece).max(1);
        let left_bytes = match item.is_file() {
            true => (quota_bytes / 16).min(limit_bytes / 4),
            false if is_emergency(name, row) || matches!(item, Item::Call { .. }) => 0,
            false => limit_bytes / 32,
        };
        let for_seconds_bytes = if rank == Rank::Third { quota_bytes / 8 } else { 0 };
        let share_bytes = rows::share_bytes(quota_bytes, rank, item.is_file())
            .min(limit_bytes.saturating_sub(for_seconds_bytes));
        self.count < rows::most_items(rank)
            && (bytes <= file_bytes || !item.is_file())
            && self.bytes() + bytes + left_bytes <= limit_bytes
            && self.bytes_by_rank[rank as usize] + bytes <= share_bytes
    }

    pub fn bytes(&self) -> u64 {
        self.bytes_by_rank.iter().sum()
    }

    pub fn bytes_of(&self, ward: NodeId, is_spare: bool) -> u64 {
        self.bytes.get(&ward).map_or(0, |bytes| bytes[usize::from(is_spare)])
    }

    pub fn has_answers_by(&self, durable: Mark) -> bool {
        self.answers.iter().any(|&(mark, ..)| mark <= durable)
    }

    pub fn wards(&self) -> impl Iterator<Item = NodeId> {
        self.held.keys().copied()
    }

    /// Each item of which any piece is here, with the first of those.
    pub fn items(&self, ward: NodeId) -> impl Iterator<Item = (Item, Copy)> {
        self.items_from(ward, None)
    }

    fn items_from(&self, ward: NodeId, first: Option<Item>) -> impl Iterator<Item = (Item, Copy)> {
        let start = first.map_or(Bound::Unbounded, |item| Bound::Included((item, 0)));
        let held = self.held.get(&ward).into_iter();
        let (all, mut last) = (held.flat_map(move |held| held.range((start, Bound::Unbounded))), None);
        all.map(|(name, copy)| (name.0, *copy)).filter(move |&(item, _)| last.replace(item) != Some(item))
    }

    /// Those that the ward is known to have too.
    pub fn shared_items(&self, ward: NodeId) -> impl Iterator<Item = (Item, Copy)> {
        let run = self.runs.get(&ward).copied();
        self.items(ward).filter(move |(_, copy)| Some(copy.run) == run)
    }

    /// Returns about how much room that will make.
    pub fn begin_yielding(&mut self, ward: NodeId, item: Item) -> u64 {
        let bytes = item.names().filter_map(|name| {
            let copy = self.get_mut(ward, name)?;
            copy.is_yielding = true;
            Some(u64::from(copy.bytes))
        });
        bytes.sum()
    }

    /// False if the store has no room.
    pub fn put<D: Disk>(
        &mut self,
        shelf: &mut Shelf<D>,
        ward: NodeId,
        run: Run,
        name: Name,
        row: &[u8],
    ) -> bool {
        let header = Header { ward, run, name, written: shelf.uptime };
        let mut record = postcard::to_extend(&header, vec![COPY_V1]).expect("a header always encodes");
        record.extend(row);
        let put = |store: &mut Store<D>| store.put(&record);
        // The ward says if "saved" waits for a roster. A second folder has no other mail whose sync it could share.
        let can_wait = matches!(name.0, Item::Roster { .. }) && shelf.bundles.is_some();
        let key = if can_wait { shelf.store.unhurried(put) } else { put(shelf.store) };
        let is_stored = key.is_ok_and(|key| self.replay(key, &record));
        self.superseded.drain(..).for_each(|key| shelf.store.remove(key));
        is_stored
    }

    pub fn remove<D: Disk>(&mut self, store: &mut Store<D>, ward: NodeId, item: Item) {
        item.names().filter_map(|name| self.forget(ward, name)).for_each(|key| store.remove(key));
        self.superseded.drain(..).for_each(|key| store.remove(key));
    }

    /// Removes a copy that its ward still wants. False if it must stay for now.
    fn give_up<D: Disk>(&mut self, store: &mut Store<D>, ward: NodeId, item: Item) -> bool {
        if store.stats().failing && !matches!(item, Item::Sent(_)) {
            let pieces = Vec::from_iter(self.pieces_mut(ward, item).map(|piece| *piece));
            let bytes = pieces.iter().map(|piece| piece.bytes as usize).sum();
            if !self.lingering.has(ward, item)
                && !self.lingering.admits(item, bytes, store.stats().file_bytes)
            {
                return false;
            }
            if let Ok(records) = pieces.iter().map(|piece| store.get(piece.key)).collect() {
                self.lingering.keep(ward, item, records);
            }
        }
        self.remove(store, ward, item);
        true
    }

    pub fn can_give_way<D: Disk>(&self, store: &Store<D>) -> bool {
        !self.lingering.is_stuck(store.stats().file_bytes)
    }

    /// For a ward that has restarted or fallen silent. True if that brought any copy back.
    pub fn take_up_lingering<D: Disk>(&mut self, store: &mut Store<D>, ward: NodeId) -> bool {
        let before = self.count;
        for (item, records) in self.lingering.of(ward) {
            if self.get_mut(ward, (item, 0)).is_none() {
                for record in records {
                    store.put(&record).into_iter().for_each(|key| _ = self.replay(key, &record));
                }
            }
        }
        self.count > before
    }

    /// Once the disk takes writes, what was given up has left it.
    pub fn end_lingering<D: Disk>(&mut self, store: &Store<D>) {
        if !store.stats().failing {
            self.lingering = Lingering::default();
        }
    }

    fn forget(&mut self, ward: NodeId, name: Name) -> Option<Key> {
        let copy = self.held.get_mut(&ward)?.remove(&name)?;
        self.count -= 1;
        self.bytes.entry(ward).or_default()[usize::from(copy.is_spare(name.0))] -= u64::from(copy.bytes);
        self.bytes_by_rank[copy.rank as usize] -= u64::from(copy.bytes);
        Some(copy.key)
    }

    fn get_mut(&mut self, ward: NodeId, name: Name) -> Option<&mut Copy> {
        self.held.get_mut(&ward)?.get_mut(&name)
    }

    fn pieces_mut(&mut self, ward: NodeId, item: Item) -> impl Iterator<Item = &mut Copy> {
        let held = self.held.get_mut(&ward).into_iter();
        held.flat_map(move |held| held.range_mut((item, 0)..(item, item.pieces())).map(|(_, copy)| copy))
    }

    /// How many of an item's pieces are here before the first that is not.
    fn progress(&self, ward: NodeId, item: Item) -> u16 {
        let held = self.held.get(&ward).into_iter().flat_map(|held| held.range((item, 0)..));
        held.zip(item.names()).take_while(|((held, _), name)| *held == name).count() as u16
    }

    fn is_owed(&mut self, ward: NodeId, item: Item) -> bool {
        self.pieces_mut(ward, item).any(|copy| copy.is_owed)
    }

    /// A row as it stands now: a message has aged here.
    pub fn read<D: Disk>(&self, shelf: &mut Shelf<D>, ward: NodeId, name: Name) -> Result<Bytes, Error> {
        let copy = self.held.get(&ward).and_then(|held| held.get(&name)).ok_or(Error::NoSuchKey)?;
        let record = shelf.store.get(copy.key)?;
        let (header, row) = decode(&record).ok_or(Error::Corrupt)?;
        let row = record.slice_ref(row);
        let (Item::Message { .. }, 0) = name else { return Ok(row) };
        let mut start = Record::decode(&row).ok_or(Error::Corrupt)?;
        start.bundle.age += shelf.uptime.saturating_sub(header.written);
        Ok(start.encode().into())
    }

    /// Drops the copies that it finds corrupt. Returns their wards, whose tables now differ.
    pub fn scrub<D: Disk>(&mut self, now: Instant, store: &mut Store<D>) -> Vec<NodeId> {
        let (held, mut corrupt) = (&self.held, Vec::new());
        self.scrub.drive(now, |after| {
            let mut wards = held.range(after.map_or(NodeId(0), |it| it.0)..);
            let (ward, (&name, copy)) = wards.find_map(|(&ward, held)| {
                let start =
                    after.filter(|it| it.0 == ward).map_or(Bound::Unbounded, |it| Bound::Excluded(it.1));
                Some((ward, held.range((start, Bound::Unbounded)).next()?))
            })?;
            match (!store.stats().failing).then(|| store.get(copy.key))? {
                Ok(_) => {}
                Err(Error::Corrupt) => corrupt.push((ward, name.0)),
                Err(_) => return None,
            }
            Some(((ward, name), copy.bytes.into()))
        });
        corrupt.iter().for_each(|&(ward, item)| self.remove(store, ward, item));
        corrupt.into_iter().map(|(ward, _)| ward).collect()
    }

    pub fn hear<D: Disk>(
        &mut self,
        now: Instant,
        shelf: &mut Shelf<D>,
        (ward, peer): (NodeId, &mut Peer<Name>),
        ToHolder { run, message, has, is_awaited }: ToHolder,
        room: Room,
    ) {
        let has_restarted = self.runs.insert(ward, run) != Some(run);
        if has_restarted && self.take_up_lingering(shelf.store, ward) {
            peer.meet();
        }
        let heard = peer.handle(now, message, &View { copies: self, shelf, ward });
        // A ward that has restarted has forgotten the pieces that it had acknowledged.
        if has_restarted {
            for (item, _) in self.items(ward).filter(|(_, copy)| copy.is_owed) {
                item.names().for_each(|name| peer.note_change(name));
            }
        }
        for (item, pieces) in has {
            self.hand_back((ward, peer), item, pieces);
        }
        for name @ (item, _) in heard.confirmed {
            let is_done = |copy: &mut Copy| copy.was_sent_back || matches!(item, Item::Sent(_));
            if self.get_mut(ward, name).is_some_and(is_done)
                && item.names().all(|name| !peer.owes(name) && self.get_mut(ward, name).is_some_and(is_done))
            {
                self.end_return(shelf.store, ward, item);
            }
        }
        let is_urgent =
            heard.rows.iter().any(|(name, row)| row.as_ref().is_some_and(|row| is_emergency(*name, row)));
        let (mut refused, mut has) = (Vec::new(), Vec::new());
        for (name @ (item, piece), row) in heard.rows {
            if matches!(item, Item::Sent(_)) || name > item.label() || item.pieces() == 0 {
                continue;
            }
            if let Item::Roll(_) = item {
                let names =
                    row.and_then(|row| postcard::from_bytes::<Vec<Item>>(&row).ok()).unwrap_or_default();
                for item in names.into_iter().filter(|it| it.pieces() == 1) {
                    match self.get_mut(ward, (item, 0)).filter(|copy| !copy.is_yielding) {
                        Some(copy) => *copy = Copy { run, is_owed: false, was_sent_back: false, ..*copy },
                        None => has.push((item, 0)),
                    }
                }
                continue;
            }
            let Some(row) = row else {
                self.note_lack(shelf.store, (ward, peer), run, item);
                continue;
            };
            if name == item.label() && !self.renew(shelf.store, (ward, peer), run, item) {
                refused.push(item);
            } else if piece == item.pieces() {
                self.complete_from_twin(shelf, room, (ward, run), item, &row);
                has.push((item, self.progress(ward, item)));
            } else if !self.take(shelf, room, (ward, run), name, &row) {
                refused.push(item);
            }
        }
        if is_awaited && heard.acknowledgement.is_some() {
            shelf.store.hurry();
        }
        if let Some(message) = heard.acknowledgement.filter(|_| self.answers.len() < MOST_ANSWERS) {
            self.answers.push((
                shelf.store.mark(),
                ward,
                ToWard { message, refused, has, is_crowded: false, is_urgent },
            ));
        }
    }

    /// The ward has heard which file is owed to it, and has so many of its first pieces. It is sent the rest.
    fn hand_back(&mut self, (ward, peer): (NodeId, &mut Peer<Name>), item: Item, pieces: u16) {
        if !self.is_owed(ward, item) {
            return;
        }
        for name @ (_, piece) in item.names() {
            // Only the answer to the last piece says that the file is stored.
            let is_there = piece < pieces.min(item.pieces() - 1);
            if let Some(copy) = self.get_mut(ward, name) {
                (copy.is_owed, copy.was_sent_back) = (true, copy.was_sent_back || is_there);
            }
            if !is_there && !peer.owes(name) {
                peer.note_change(name);
            }
        }
    }

    /// Stores a piece, unless it is here. False if there is no room, or it completes a file that is garbled.
    fn take<D: Disk>(
        &mut self,
        shelf: &mut Shelf<D>,
        room: Room,
        (ward, run): (NodeId, Run),
        name: Name,
        row: &[u8],
    ) -> bool {
        self.get_mut(ward, name).is_some() || {
            let file_bytes = room.file_bytes.min(shelf.spare_bytes().max(0).cast_unsigned());
            self.fits(Room { file_bytes, ..room }, ward, name, row)
                && self.put(shelf, ward, run, name, row)
                && !self.drop_if_garbled(shelf, ward, name.0)
        }
    }

    /// A record's header may change its length while its pieces cross, which shifts the later ones.
    fn drop_if_garbled<D: Disk>(&mut self, shelf: &mut Shelf<D>, ward: NodeId, item: Item) -> bool {
        let Item::Message { tag, pieces: pieces @ 2.. } = item else { return false };
        let is_garbled = self.get_mut(ward, (item, pieces - 1)).is_some()
            && self.progress(ward, item) == pieces
            && self.read_all(shelf, ward, item).is_ok_and(|all| rows::assemble(tag, &all).is_none());
        if is_garbled {
            self.remove(shelf.store, ward, item);
        }
        is_garbled
    }

    /// The ward has the item in this run. False if its copy has been given up for that.
    fn renew<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        (ward, peer): (NodeId, &mut Peer<Name>),
        run: Run,
        item: Item,
    ) -> bool {
        // In a later run its own may be this very copy, handed back and not yet on its disk.
        if self.pieces_mut(ward, item).any(|copy| copy.is_yielding && copy.run == run)
            && self.give_up(store, ward, item)
        {
            return false;
        }
        // Its records keep the earlier run, which after a restart here costs only the label's being sent again.
        for copy in self.pieces_mut(ward, item) {
            *copy = Copy { run, is_owed: false, was_sent_back: false, is_yielding: false, ..*copy };
        }
        if item.is_file() {
            item.names().for_each(|name| peer.withdraw(name));
        }
        true
    }

    /// The ward lacks the item in this run.
    fn note_lack<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        (ward, peer): (NodeId, &mut Peer<Name>),
        run: Run,
        item: Item,
    ) {
        let Some(&mut copy) = self.pieces_mut(ward, item).find(|copy| !copy.is_owed) else { return };
        if copy.run == run || self.progress(ward, item) < item.pieces() {
            return self.remove(store, ward, item);
        }
        self.pieces_mut(ward, item).for_each(|copy| copy.is_owed = true);
        rows::send_label(peer, item, if copy.is_emergency { Turn::Urgent } else { Turn::Usual });
    }

    /// A file needs no pieces from its ward if its sealed bytes are here: in custody, or in the copy of an earlier record.
    fn complete_from_twin<D: Disk>(
        &mut self,
        shelf: &mut Shelf<D>,
        room: Room,
        (ward, run): (NodeId, Run),
        item: Item,
        label: &[u8],
    ) {
        let (Item::Message { tag, pieces }, Ok(Label { id, header })) = (item, postcard::from_bytes(label))
        else {
            return;
        };
        if self.progress(ward, item) == pieces {
            return;
        }
        let is_twin = |record: &Record| record.bundle.envelope.id() == id;
        let mut bundles =
            shelf.bundles.into_iter().flat_map(|index| index.with_fingerprint(tag.fingerprint()));
        let in_custody =
            bundles.find_map(|(key, _)| Record::decode(&shelf.store.get(key).ok()?).filter(is_twin));
        let twin = in_custody.or_else(|| {
            let alike = self.held.get(&ward)?.range((Item::Message { pieces, tag: Tag::LEAST }, 0)..);
            let alike = alike.map(|(&name, _)| name).take_while(|name| name.0.pieces() == pieces);
            alike.filter(|name| name.1 == pieces - 1).find_map(|(other, _)| {
                matches!(other, Item::Message { tag: its, .. } if its.fingerprint() == tag.fingerprint())
                    .then_some(())?;
                rows::assemble(tag, &self.read_all(shelf, ward, other).ok()?).filter(is_twin)
            })
        });
        let Some(record) = twin.map(|twin| [header, twin.bundle.envelope.sealed].concat()) else { return };
        if record.len().div_ceil(PIECE_BYTES) == usize::from(pieces) {
            item.names()
                .zip(record.chunks(PIECE_BYTES))
                .all(|(name, row)| self.take(shelf, room, (ward, run), name, row));
        }
    }

    pub fn read_all<D: Disk>(
        &self,
        shelf: &mut Shelf<D>,
        ward: NodeId,
        item: Item,
    ) -> Result<Vec<Bytes>, Error> {
        item.names().map(|name| self.read(shelf, ward, name)).collect()
    }

    /// The ward has it back. A hung disk takes no new copy of a message, so there the old one stays, and is found to be
    /// owed again at the next meeting.
    fn end_return<D: Disk>(&mut self, store: &mut Store<D>, ward: NodeId, item: Item) {
        if !(store.stats().hung && matches!(item, Item::Message { .. })) && self.give_up(store, ward, item) {
            return;
        }
        for name in item.names() {
            if let Some(copy) = self.get_mut(ward, name) {
                (copy.is_owed, copy.was_sent_back) = (false, false);
            }
        }
    }

    /// All that is due to a ward.
    pub fn letters<D: Disk>(
        &mut self,
        now: Instant,
        shelf: &mut Shelf<D>,
        (ward, peer): (NodeId, &mut Peer<Name>),
    ) -> Vec<ToWard> {
        let durable = shelf.store.durable();
        let answers = self.answers.extract_if(.., |(mark, to, _)| *to == ward && *mark <= durable);
        let mut letters = Vec::from_iter(answers.map(|(.., letter)| letter));
        while let Some(message) = peer.poll_message(now, &mut View { copies: self, shelf, ward }) {
            let (refused, has) = (Vec::new(), Vec::new());
            letters.push(ToWard { message, refused, has, is_crowded: false, is_urgent: false });
        }
        letters
    }
}

/// A holder's table, as one ward is shown it.
struct View<'a, 'b, D> {
    copies: &'a mut Copies,
    shelf: &'a mut Shelf<'b, D>,
    ward: NodeId,
}

impl<D: Disk> Table<Name> for View<'_, '_, D> {
    fn prints(&self) -> Vec<(Name, u64)> {
        self.prints_between(None, None)
    }

    fn prints_between(&self, from: Option<Name>, before: Option<Name>) -> Vec<(Name, u64)> {
        // A file that lacks a piece must differ from the ward's.
        let is_partial = |item: Item| item.is_file() && self.copies.progress(self.ward, item) < item.pieces();
        let items = self.copies.items_from(self.ward, from.map(|it| it.0));
        let items = items.take_while(|it| before.is_none_or(|before| it.0 <= before.0));
        items.map(|(item, copy)| (item.label(), copy.run.print() ^ u64::from(is_partial(item)))).collect()
    }

    fn value(&mut self, name: Name) -> Option<Bytes> {
        if name.1 == name.0.pieces() {
            return self.copies.is_owed(self.ward, name.0).then(Bytes::new);
        }
        self.copies
            .get_mut(self.ward, name)
            .filter(|copy| copy.is_owed || matches!(name.0, Item::Sent(_)))?;
        let row = self.copies.read(self.shelf, self.ward, name);
        if let Err(Error::Corrupt) = row {
            self.copies.remove(self.shelf.store, self.ward, name.0);
        }
        // One that the disk fails to read is found to be owed again at the next meeting.
        let copy = self.copies.get_mut(self.ward, name)?;
        (copy.is_owed, copy.was_sent_back) = (row.is_ok(), row.is_ok());
        row.ok()
    }
}

/// The whole messages of which a node that started on this disk would hold copies: each one's ward, and the start of its id.
pub fn mirrored_bundles<D: Disk>(disk: D) -> Result<Vec<(NodeId, [u8; 4])>, Error> {
    let (config, mut copies) = (harbor_store::Config { quota_bytes: u64::MAX, seed: 0 }, Copies::default());
    Store::open(disk, config, |key, record| _ = copies.replay(key, record))?;
    let items = copies.wards().flat_map(|ward| copies.items(ward).map(move |(item, _)| (ward, item)));
    let whole = items.filter(|(ward, item)| item.names().all(|name| copies.held[ward].contains_key(&name)));
    let message = |(ward, item)| match item {
        Item::Message { tag, .. } => Some((ward, tag.fingerprint().0.to_be_bytes())),
        _ => None,
    };
    Ok(whole.filter_map(message).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        const SAMPLE: &[u8] = b"\x0b\x07run-name\x01\x03\x09mark\x02\x05\x00the row";
        let (Header { ward, name: (item, piece), written, .. }, row) = decode(SAMPLE).unwrap();
        assert!(matches!(item, Item::Message { pieces: 3, tag } if tag.key() == Key(9)));
        assert_eq!((ward, piece, written, row), (NodeId(7), 2, Duration::from_secs(5), &b"the row"[..]));
    }
}
