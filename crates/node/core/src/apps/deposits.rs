//! Sealed bytes that an app leaves here, and gets back whenever it attaches. An app that was restored from a backup
//! learns from them whom it has forgotten, so they are mailed to one that takes the identity over at another node.
//!
//! An app leaves them again each time. The *pages* of its list of unconfirmed messages are all that tells a restored app of
//! those, so no message is called saved until they are written, and none is forgotten. The loss of any other piece costs only time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::{LARGEST_DEPOSIT_BYTES, URGENT_PAGES, list_page};
use harbor_region::NodeId;
use harbor_store::{Disk, Key, Mark, Store};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::custody::Sender;
use crate::custody::record::{DEPOSIT_V1, DEPOSIT_V2};

/// Past the first the residents who have been longest silent give up their room, and past the second no more is taken. The
/// first holds the rosters of a full shelter with 25 unconfirmed messages each, beside the longest list.
const MOST_BYTES: [usize; 2] = [48 << 20, 64 << 20];
/// The same for pages on disk, as parts of the quota. One resident's may take the first.
const LIST_DIVISORS: [u64; 2] = [8, 4];
/// Pages for emergencies have room up to this much memory, and this part of the quota.
const URGENT_BYTES: usize = 72 << 20;
const URGENT_DIVISOR: u64 = 3;
/// Beyond those, a stored emergency brings its sender room for her first so many pages, of so many bytes. Each holds 16 emergencies.
const EARNED_PAGES: u16 = 2;
const EARNED_PAGE_BYTES: usize = 2 << 10;
/// Such a page may outlast its emergency. So they have room up to this much memory, and this part of the quota.
const EARNED_BYTES: usize = 104 << 20;
const EARNED_DIVISOR: u64 = 2;
/// Past the first a resident's oldest other pieces go, and past the second their list takes no more. It holds a full outbox's.
const MOST_BYTES_EACH: [usize; 2] = [2 * LARGEST_DEPOSIT_BYTES, 24 << 20];
/// What a piece costs in the tables.
const PIECE_BYTES: usize = 256;
/// Other pieces past this part of the quota are kept until the node restarts.
const QUOTA_DIVISOR: u64 = 32;
/// The longest that a page which has shrunk waits to be written.
const SHRUNK_WAIT: Duration = Duration::from_secs(5);

/// Whose it is, and its number.
pub type Page = (Sender, u16);

#[derive(Clone, Copy)]
pub struct Depositor {
    pub resident: Sender,
    pub home: NodeId,
    /// An emergency of hers is stored here.
    pub has_emergency: bool,
}

#[derive(Default)]
pub struct Deposits {
    held: FxHashMap<Sender, Roster>,
    pieces: FxHashMap<DepositId, Piece>,
    by_serial: BTreeMap<u64, Sender>,
    bytes: usize,
    /// Records that are removed once what stands for them is durable.
    superseded: VecDeque<(Mark, Key)>,
    /// Pages that have shrunk, and when they are written if the store has no other reason for a sync.
    shrunk: Vec<DepositId>,
    write_by: Option<Instant>,
    last_mark: Mark,
    quota_bytes: u64,
    /// Of the other pieces, and of pages.
    disk_bytes: [u64; 2],
    /// Since the mirror last looked: the pages that have changed, with the versions that they have lost, and the other pieces
    /// that have come or gone.
    changed_pages: BTreeMap<Page, Vec<DepositId>>,
    changes: Vec<DepositId>,
    /// The records of such versions, until the mirror has done with them.
    former: FxHashMap<DepositId, (u16, Vec<u8>)>,
}

/// Names a piece by its resident and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DepositId([u8; 8], [u8; 8]);

#[derive(Default)]
struct Roster {
    /// Rises whenever it is added to.
    serial: u64,
    /// By page of the list, with all other pieces first, and then by age.
    order: BTreeMap<Position, DepositId>,
    /// Of the other pieces, and of the list.
    bytes: [usize; 2],
    list_disk_bytes: u64,
    home: Option<NodeId>,
    /// The pages that are not on disk as they stand.
    unwritten: BTreeSet<(u16, DepositId)>,
}

type Position = (Option<u16>, i64);

struct Piece {
    position: Position,
    sealed: Bytes,
    /// With its cost. It may still have the page that this has replaced.
    record: Option<(Key, usize)>,
}

impl DepositId {
    fn of(resident: Sender, sealed: &[u8]) -> Self {
        Self(resident.0, harbor_sync::print(sealed).to_le_bytes())
    }
}

impl Roster {
    fn of_page(&self, page: Option<u16>) -> impl DoubleEndedIterator<Item = (i64, DepositId)> {
        self.order.range((page, i64::MIN)..=(page, i64::MAX)).map(|(&(_, age), &id)| (age, id))
    }

    fn oldest(&self, page: Option<u16>) -> Option<DepositId> {
        Some(self.of_page(page).next()?.1)
    }

    fn has_room(&self, sealed: &[u8]) -> bool {
        let kind = usize::from(list_page(sealed).is_some());
        self.bytes[kind] + cost(sealed) <= MOST_BYTES_EACH[kind]
    }
}

fn cost(sealed: &[u8]) -> usize {
    PIECE_BYTES + sealed.len()
}

/// Whether this is a page that a stored emergency brings room for.
fn is_earnable(sealed: &[u8]) -> bool {
    let first_pages = URGENT_PAGES.start..URGENT_PAGES.start + EARNED_PAGES;
    sealed.len() <= EARNED_PAGE_BYTES && list_page(sealed).is_some_and(|it| first_pages.contains(&it))
}

fn encode(id: DepositId, home: Option<NodeId>, sealed: &[u8]) -> Vec<u8> {
    let Some(home) = home else { return [&[DEPOSIT_V1], &id.0[..], sealed].concat() };
    let start = postcard::to_extend(&(id.0, home), vec![DEPOSIT_V2]).expect("a header always encodes");
    [&start, sealed].concat()
}

fn decode(record: &[u8]) -> Option<(Sender, Option<NodeId>, &[u8])> {
    match record.split_first()? {
        (&DEPOSIT_V1, rest) => rest.split_first_chunk().map(|(id, sealed)| (Sender(*id), None, sealed)),
        (&DEPOSIT_V2, rest) => {
            postcard::take_from_bytes(rest).ok().map(|((id, home), sealed)| (Sender(id), Some(home), sealed))
        }
        _ => None,
    }
}

impl Deposits {
    pub fn new(quota_bytes: u64) -> Self {
        Self { quota_bytes, ..Self::default() }
    }

    /// Pieces that had no room on disk get it now, if there is more.
    pub fn set_quota<D: Disk>(&mut self, store: &mut Store<D>, [before, after]: [u64; 2]) {
        self.quota_bytes = after;
        for id in Vec::from_iter(self.ids().filter(|_| after > before)) {
            self.write(store, id, false);
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = DepositId> {
        self.by_serial.values().flat_map(|&resident| self.ids_of(resident))
    }

    fn ids_of(&self, resident: Sender) -> impl Iterator<Item = DepositId> {
        self.held.get(&resident).into_iter().flat_map(|roster| roster.order.values().copied())
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.ids().filter_map(|id| self.page_of(id))
    }

    pub fn latest(&self, (resident, number): Page) -> Option<DepositId> {
        Some(self.held.get(&resident)?.of_page(Some(number)).next_back()?.1)
    }

    pub fn page_of(&self, id: DepositId) -> Option<Page> {
        let current = self.pieces.get(&id).and_then(|piece| piece.position.0);
        Some((Sender(id.0), current.or_else(|| Some(self.former.get(&id)?.0))?))
    }

    pub fn record(&self, id: DepositId) -> Option<Vec<u8>> {
        match self.pieces.get(&id).zip(self.held.get(&Sender(id.0))) {
            Some((piece, roster)) => Some(encode(id, roster.home, &piece.sealed)),
            None => Some(self.former.get(&id)?.1.clone()),
        }
    }

    /// True if it was a former version of a page.
    pub fn drop_former(&mut self, id: DepositId) -> bool {
        self.former.remove(&id).is_some()
    }

    pub fn has_changes(&self) -> bool {
        !(self.changes.is_empty() && self.changed_pages.is_empty())
    }

    pub fn take_changes(&mut self) -> Vec<DepositId> {
        std::mem::take(&mut self.changes)
    }

    pub fn take_changed_pages(&mut self) -> BTreeMap<Page, Vec<DepositId>> {
        std::mem::take(&mut self.changed_pages)
    }

    /// Takes up a record at the start. False if it is no deposit.
    pub fn replay(&mut self, record: Key, bytes: &[u8]) -> bool {
        let Some((resident, home, sealed)) = decode(bytes) else { return false };
        let id = DepositId::of(resident, sealed);
        let earlier = self.unlist(id).and_then(|same| same.record);
        self.superseded.extend(earlier.map(|(key, _)| (Mark::default(), key)));
        self.list(id, home, sealed, Some((record, cost(sealed))), true);
        true
    }

    /// Takes in a record of another log, if it is a deposit. It may be an old backup's, so it stands before the pieces that
    /// are here, and takes the room of none. False if it is a page that has found no room.
    pub fn take_in<D: Disk>(&mut self, store: &mut Store<D>, record: &[u8]) -> bool {
        let Some((resident, home, sealed)) = decode(record) else { return true };
        let (id, page) = (DepositId::of(resident, sealed), list_page(sealed));
        if self.pieces.contains_key(&id) {
            return true;
        }
        // That log may have had her emergency.
        let most_bytes =
            if is_earnable(sealed) { EARNED_BYTES } else { MOST_BYTES[usize::from(page.is_some())] };
        if self.bytes + cost(sealed) > most_bytes
            || self.held.get(&resident).is_some_and(|roster| !roster.has_room(sealed))
        {
            return page.is_none();
        }
        self.list(id, home, sealed, None, false);
        self.note_new(id, page);
        self.changes.extend(page.map(|_| id));
        self.write(store, id, true);
        true
    }

    /// False if it is a page that has found no room.
    pub fn add<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        Depositor { resident, home, has_emergency }: Depositor,
        sealed: &[u8],
        replaces: bool,
    ) -> bool {
        let (id, page) = (DepositId::of(resident, sealed), list_page(sealed));
        let last = page.and_then(|number| self.latest((resident, number)));
        let last_bytes = last.map_or(0, |last| self.pieces[&last].sealed.len());
        let most_bytes = match page {
            Some(_) if has_emergency && is_earnable(sealed) => EARNED_BYTES,
            Some(number) if URGENT_PAGES.contains(&number) => URGENT_BYTES,
            _ => MOST_BYTES[1],
        };
        let is_full = self.bytes + cost(sealed) > most_bytes
            || page.is_some() && self.held.get(&resident).is_some_and(|roster| !roster.has_room(sealed));
        if sealed.len() > LARGEST_DEPOSIT_BYTES || is_full && (last.is_none() || sealed.len() > last_bytes) {
            return page.is_none();
        }
        // Most attachments leave what was here, and so write nothing.
        let is_written = page.is_none_or(|number| {
            self.held.get(&resident).is_none_or(|roster| !roster.unwritten.contains(&(number, id)))
        });
        let same = self.unlist(id);
        let is_written = is_written && same.as_ref().is_some_and(|same| same.record.is_some());
        if same.is_none() || last.is_some_and(|last| last != id) {
            self.note_new(id, page);
        }
        let mut record = same.and_then(|same| same.record);
        while let Some(roster) = self.held.get(&resident)
            && let Some(old) = roster.oldest(page)
            && (page.is_some() || replaces || !roster.has_room(sealed))
        {
            match self.take_out(old) {
                // A page's record is replaced where it is, so that no crash leaves neither.
                its if page.is_some() && record.is_none() => record = its,
                its => its.into_iter().for_each(|(key, _)| store.remove(key)),
            }
        }
        self.list(id, Some(home), sealed, record, true);
        if let Some((number, roster)) = page.zip(self.held.get_mut(&resident)).filter(|_| !is_written) {
            roster.unwritten.insert((number, id));
        }
        if record.is_some() && sealed.len() < last_bytes {
            self.shrunk.push(id);
        } else {
            self.write(store, id, has_emergency);
        }
        true
    }

    /// Writes what has changed of a resident's list, for a message of hers. False if some of it has no room.
    pub fn write_list<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        resident: Sender,
        is_emergency: bool,
    ) -> bool {
        let first = (if is_emergency { URGENT_PAGES.start } else { 0 }, DepositId([0; 8], [0; 8]));
        while let Some(&(number, id)) =
            self.held.get(&resident).and_then(|it| it.unwritten.range(first..).next())
            && (!is_emergency || URGENT_PAGES.contains(&number))
        {
            if !self.write(store, id, is_emergency) {
                return false;
            }
        }
        true
    }

    /// Whether a text that was put off for its page is worth another try.
    pub fn has_room(&self) -> bool {
        self.bytes + cost(&[]) + LARGEST_DEPOSIT_BYTES <= MOST_BYTES[1]
    }

    /// True if it is written, now or already.
    fn write<D: Disk>(&mut self, store: &mut Store<D>, id: DepositId, has_emergency: bool) -> bool {
        let Some((piece, roster)) = self.pieces.get_mut(&id).zip(self.held.get_mut(&Sender(id.0))) else {
            return true;
        };
        let page = piece.position.0;
        if page.map_or(piece.record.is_some(), |number| !roster.unwritten.contains(&(number, id))) {
            return true;
        }
        let (before, after) = (piece.record.map_or(0, |it| it.1) as u64, cost(&piece.sealed) as u64);
        let disk_bytes = &mut self.disk_bytes[usize::from(page.is_some())];
        let fits =
            |bytes: u64, divisor| after <= before || bytes - before + after <= self.quota_bytes / divisor;
        let has_room = match page {
            Some(_) if has_emergency && is_earnable(&piece.sealed) => fits(*disk_bytes, EARNED_DIVISOR),
            Some(number) if URGENT_PAGES.contains(&number) => fits(*disk_bytes, URGENT_DIVISOR),
            Some(_) => fits(*disk_bytes, LIST_DIVISORS[1]) && fits(roster.list_disk_bytes, LIST_DIVISORS[0]),
            None => fits(*disk_bytes, QUOTA_DIVISOR),
        };
        let record = encode(id, roster.home, &piece.sealed);
        let put = |store: &mut Store<D>| match piece.record {
            Some((key, _)) => store.replace(key, &record).map(|()| key),
            None => store.put(&record),
        };
        let Some(key) = has_room.then(|| store.unhurried(put).ok()).flatten() else { return false };
        (piece.record, *disk_bytes) = (Some((key, after as usize)), *disk_bytes - before + after);
        if let Some(number) = page {
            roster.list_disk_bytes = roster.list_disk_bytes - before + after;
            roster.unwritten.remove(&(number, id));
        }
        true
    }

    /// A page that only drops settled messages is not worth a sync of its own.
    pub fn drive<D: Disk>(&mut self, now: Instant, store: &mut Store<D>) {
        while let Some((_, key)) = self.superseded.pop_front_if(|(mark, _)| *mark <= store.durable()) {
            store.remove(key);
        }
        if !self.shrunk.is_empty()
            && (store.mark() != self.last_mark || *self.write_by.get_or_insert(now + SHRUNK_WAIT) <= now)
        {
            self.write_by = None;
            std::mem::take(&mut self.shrunk).into_iter().for_each(|id| _ = self.write(store, id, false));
        }
        self.last_mark = store.mark();
    }

    /// Whether a page that has shrunk can share the sync of something that has been stored since the last drive.
    pub fn can_share_sync(&self, mark: Mark) -> bool {
        !self.shrunk.is_empty() && mark != self.last_mark
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.write_by
    }

    /// The resident who has been longest silent, with her home, if her room is needed.
    pub(super) fn surplus(&self) -> Option<(Sender, Option<NodeId>)> {
        let is_needed =
            self.bytes > MOST_BYTES[0] || self.disk_bytes[1] > self.quota_bytes / LIST_DIVISORS[0];
        let &resident = self.by_serial.values().next().filter(|_| is_needed)?;
        Some((resident, self.held[&resident].home))
    }

    /// Counts her as just heard from. False if she has nothing here.
    pub(super) fn renew(&mut self, resident: Sender) -> bool {
        let serial = self.by_serial.last_key_value().map_or(1, |(latest, _)| latest + 1);
        let Some(roster) = self.held.get_mut(&resident) else { return false };
        self.by_serial.remove(&std::mem::replace(&mut roster.serial, serial));
        self.by_serial.insert(serial, resident);
        true
    }

    pub(super) fn forget<D: Disk>(&mut self, store: &mut Store<D>, id: DepositId) {
        let record = self.take_out(id);
        self.superseded.extend(record.map(|(key, _)| (store.mark(), key)));
    }

    fn note_new(&mut self, id: DepositId, page: Option<u16>) {
        self.former.remove(&id);
        match page {
            Some(number) => _ = self.changed_pages.entry((Sender(id.0), number)).or_default(),
            None => self.changes.push(id),
        }
    }

    /// Returns its record.
    fn take_out(&mut self, id: DepositId) -> Option<(Key, usize)> {
        match self.page_of(id).and_then(|page| Some((page, self.record(id)?))) {
            Some((page, record)) => {
                self.former.insert(id, (page.1, record));
                self.changed_pages.entry(page).or_default().push(id);
            }
            None => self.changes.push(id),
        }
        self.unlist(id)?.record
    }

    /// It takes a copy, as the bytes may be a slice of a large buffer.
    fn list(
        &mut self,
        id: DepositId,
        home: Option<NodeId>,
        sealed: &[u8],
        record: Option<(Key, usize)>,
        is_latest: bool,
    ) {
        let (roster, page) = (self.held.entry(Sender(id.0)).or_default(), list_page(sealed));
        let age = match is_latest {
            true => roster.of_page(page).next_back().map_or(0, |(age, _)| age + 1),
            false => roster.of_page(page).next().map_or(0, |(age, _)| age - 1),
        };
        let disk_bytes = record.map_or(0, |it| it.1) as u64;
        roster.home = if is_latest { home.or(roster.home) } else { roster.home.or(home) };
        roster.order.insert((page, age), id);
        roster.bytes[usize::from(page.is_some())] += cost(sealed);
        roster.list_disk_bytes += page.map_or(0, |_| disk_bytes);
        roster.unwritten.extend(page.filter(|_| record.is_none()).map(|number| (number, id)));
        self.disk_bytes[usize::from(page.is_some())] += disk_bytes;
        self.bytes += cost(sealed);
        self.pieces
            .insert(id, Piece { position: (page, age), sealed: Bytes::copy_from_slice(sealed), record });
        self.renew(Sender(id.0));
    }

    fn unlist(&mut self, id: DepositId) -> Option<Piece> {
        let (piece, roster) = self.pieces.remove(&id).zip(self.held.get_mut(&Sender(id.0)))?;
        let (page, disk_bytes) = (piece.position.0, piece.record.map_or(0, |it| it.1) as u64);
        roster.order.remove(&piece.position);
        roster.bytes[usize::from(page.is_some())] -= cost(&piece.sealed);
        if let Some(number) = page {
            roster.list_disk_bytes -= disk_bytes;
            roster.unwritten.remove(&(number, id));
        }
        self.disk_bytes[usize::from(page.is_some())] -= disk_bytes;
        self.bytes -= cost(&piece.sealed);
        if roster.order.is_empty() {
            self.by_serial.remove(&roster.serial);
            self.held.remove(&Sender(id.0));
        }
        Some(piece)
    }

    pub(super) fn of(&self, resident: Sender) -> Vec<(DepositId, Bytes)> {
        self.ids_of(resident).map(|id| (id, self.pieces[&id].sealed.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use harbor_bundle::app::list_header;
    use harbor_store::{Config, MemoryDisk};

    use super::*;

    const HOME: NodeId = NodeId(0);

    fn by(resident: Sender) -> Depositor {
        Depositor { resident, home: HOME, has_emergency: false }
    }

    fn pieces(deposits: &Deposits, resident: Sender) -> Vec<Bytes> {
        deposits.of(resident).into_iter().map(|it| it.1).collect()
    }

    #[test]
    fn neither_one_resident_nor_many_outgrow_the_limits() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, key) = (Deposits::new(1 << 20), |number: u64| Sender(number.to_be_bytes()));
        (100..200).for_each(|fill| _ = deposits.add(&mut store, by(key(0)), &[fill; 9000], false));
        assert!((MOST_BYTES_EACH[0] / 2..=MOST_BYTES_EACH[0]).contains(&deposits.bytes));
        assert!(store.stats().live_bytes <= (1 << 20) / QUOTA_DIVISOR);
        (1..600_000).for_each(|number| {
            let sealed = vec![0; [0, LARGEST_DEPOSIT_BYTES + 1][number as usize % 2]];
            deposits.add(&mut store, by(key(number)), &sealed, true);
        });
        assert!(deposits.bytes <= MOST_BYTES[1] && deposits.surplus() == Some((key(0), Some(HOME))));
        assert!(store.stats().live_bytes <= (1 << 20) / QUOTA_DIVISOR);
    }

    #[test]
    fn the_room_that_emergencies_bring_has_its_limit_too() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let mut deposits = Deposits::new(1 << 20);
        let page = [&list_header(URGENT_PAGES.start)[..], &[0; EARNED_PAGE_BYTES - 3]].concat();
        let kept = (0..50_000_u64).filter(|number| {
            let whose = Depositor { has_emergency: true, ..by(Sender(number.to_be_bytes())) };
            deposits.add(&mut store, whose, &page, false)
        });
        assert_eq!(kept.count(), EARNED_BYTES / cost(&page));
    }

    #[test]
    fn a_page_of_a_list_replaces_its_like_and_outlasts_the_others() {
        let page = |number, body| [&list_header(number)[..], &[body]].concat();
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, resident) = (Deposits::new(1 << 20), Sender(*b"resident"));
        for (sealed, replaces) in [
            (vec![1, 0], true),
            (page(0, 0), false),
            (page(1, 0), false),
            (page(0, 1), false),
            (vec![1, 1], true),
        ] {
            deposits.add(&mut store, by(resident), &sealed, replaces);
        }
        assert_eq!(pieces(&deposits, resident), [vec![1, 1], page(0, 1), page(1, 0)]);
    }

    #[test]
    fn a_page_that_has_shrunk_waits_for_the_next_sync_or_a_few_seconds() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, resident) = (Deposits::new(1 << 20), Sender(*b"resident"));
        let mut step = |store: &mut Store<_>, at, bytes: Option<usize>| {
            let page = bytes.map(|bytes| [&list_header(0)[..], &vec![7; bytes]].concat());
            page.inspect(|page| _ = deposits.add(store, by(resident), page, false));
            deposits.drive(Instant::ZERO + at, store);
            store.stats().live_bytes
        };
        let full = step(&mut store, Duration::ZERO, Some(300));
        assert_eq!(step(&mut store, Duration::ZERO, Some(200)), full);
        assert_eq!(step(&mut store, SHRUNK_WAIT, None), full - 100);
        assert_eq!(step(&mut store, SHRUNK_WAIT, Some(100)), full - 100);
        let other = store.put(b"mail").unwrap();
        store.remove(other);
        assert_eq!(step(&mut store, SHRUNK_WAIT, None), full - 200);
        assert_eq!(step(&mut store, SHRUNK_WAIT, Some(150)), full - 150);
    }

    #[test]
    fn the_list_of_a_full_outbox_is_kept_whole_and_a_longer_one_is_not() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, resident) = (Deposits::new(1 << 20), Sender(*b"resident"));
        for page in 0..30_000 {
            deposits.add(&mut store, by(resident), &[&list_header(page)[..], &[0; 1700]].concat(), false);
            assert!(
                page != 200_000_u32.div_ceil(16) as u16 || deposits.pieces.len() == usize::from(page) + 1
            );
        }
        assert!(deposits.bytes <= MOST_BYTES_EACH[1]);
    }

    #[test]
    fn a_record_of_version_1_is_read_and_is_not_written_again() {
        const SAMPLE: &[u8] = b"\x08residentsealed bytes";
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, resident) = (Deposits::new(1 << 20), Sender(*b"resident"));
        assert!(deposits.replay(store.put(SAMPLE).unwrap(), SAMPLE));
        assert_eq!(pieces(&deposits, resident), [&b"sealed bytes"[..]]);
        let mark = store.mark();
        deposits.add(&mut store, by(resident), b"sealed bytes", true);
        assert!(store.mark() == mark);
    }
}
