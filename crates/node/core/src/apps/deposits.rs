//! Sealed bytes that an app leaves here, and gets back whenever it attaches. An app that was restored from a backup
//! learns from them whom it has forgotten, so they are mailed to one that takes the identity over at another node.
//!
//! An app leaves them again each time, and their loss costs it only time.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use harbor_bundle::app::{LARGEST_DEPOSIT_BYTES, MAILED_DEPOSIT, SINGLE_DEPOSIT, ToApp};
use harbor_bundle::{Bundle, Deferral, Envelope, Kind, Lifetime, Route};
use harbor_store::{Disk, Key, Store};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::Sender;
use crate::custody::record::DEPOSIT_V1;
use crate::whereabouts::addressing;

/// Past this the residents who have been longest silent lose theirs. It holds a few thousand usual ones.
const MOST_BYTES: usize = 4 << 20;
/// Past this a resident's oldest pieces go.
const MOST_BYTES_EACH: usize = 2 * LARGEST_DEPOSIT_BYTES;
/// What a piece costs in the tables.
const PIECE_BYTES: usize = 128;
/// Pieces past this part of the quota are kept until the node restarts.
const QUOTA_DIVISOR: u64 = 32;

pub struct Deposits {
    /// Each with the serial of its latest piece.
    held: FxHashMap<Sender, (u64, VecDeque<Piece>)>,
    by_serial: BTreeMap<u64, Sender>,
    bytes: usize,
    /// What more may go to the disk.
    disk_bytes_left: i64,
    /// The pieces that have come or gone since the mirror last looked.
    changes: Vec<DepositId>,
}

/// Names a piece by its resident and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DepositId([u8; 8], [u8; 8]);

struct Piece {
    id: DepositId,
    sealed: Bytes,
    record: Option<Key>,
}

impl Piece {
    /// It takes a copy, as the bytes may be a slice of a large buffer.
    fn new(resident: Sender, sealed: &[u8], record: Option<Key>) -> Self {
        let id = DepositId(resident.0, harbor_sync::print(sealed).to_le_bytes());
        Self { id, sealed: Bytes::copy_from_slice(sealed), record }
    }

    fn encode(&self) -> Vec<u8> {
        [&[DEPOSIT_V1], &self.id.0[..], &self.sealed[..]].concat()
    }

    fn is_single(&self) -> bool {
        self.sealed.first() == Some(&SINGLE_DEPOSIT)
    }

    fn cost(&self) -> usize {
        PIECE_BYTES + self.sealed.len()
    }
}

fn cost(pieces: &VecDeque<Piece>) -> usize {
    pieces.iter().map(Piece::cost).sum()
}

fn decode(record: &[u8]) -> Option<(Sender, &[u8])> {
    let (id, sealed) = record.strip_prefix(&[DEPOSIT_V1])?.split_first_chunk()?;
    Some((Sender(*id), sealed))
}

impl Deposits {
    pub fn new(quota_bytes: u64) -> Self {
        let disk_bytes_left = (quota_bytes / QUOTA_DIVISOR).cast_signed();
        Self {
            held: FxHashMap::default(),
            by_serial: BTreeMap::new(),
            bytes: 0,
            disk_bytes_left,
            changes: Vec::new(),
        }
    }

    /// Pieces that had no room on disk get it now, if there is more.
    pub fn set_quota<D: Disk>(&mut self, store: &mut Store<D>, [before, after]: [u64; 2]) {
        self.disk_bytes_left +=
            (after / QUOTA_DIVISOR).cast_signed() - (before / QUOTA_DIVISOR).cast_signed();
        for resident in Vec::from_iter(self.by_serial.values().copied().filter(|_| after > before)) {
            let mut pieces = self.take(resident);
            pieces.iter_mut().for_each(|piece| self.write(store, piece));
            self.put(resident, pieces);
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = DepositId> {
        self.by_serial.values().flat_map(|resident| &self.held[resident].1).map(|piece| piece.id)
    }

    pub fn record(&self, id: DepositId) -> Option<Vec<u8>> {
        self.held.get(&Sender(id.0))?.1.iter().find(|piece| piece.id == id).map(Piece::encode)
    }

    pub fn take_changes(&mut self) -> Vec<DepositId> {
        std::mem::take(&mut self.changes)
    }

    /// Takes up a record at the start. False if it is no deposit.
    pub fn replay(&mut self, record: Key, bytes: &[u8]) -> bool {
        let Some((resident, sealed)) = decode(bytes) else { return false };
        let piece = Piece::new(resident, sealed, Some(record));
        self.disk_bytes_left -= piece.cost() as i64;
        let mut pieces = self.take(resident);
        pieces.push_back(piece);
        self.put(resident, pieces);
        true
    }

    /// Takes in a record of another log, if it is a deposit. It may be an old backup's, so it stands before the pieces that
    /// are here, and takes the room of none.
    pub fn take_in<D: Disk>(&mut self, store: &mut Store<D>, record: &[u8]) {
        let Some((resident, sealed)) = decode(record) else { return };
        let mut piece = Piece::new(resident, sealed, None);
        let is_wanted = |(_, pieces): &(_, VecDeque<Piece>)| {
            pieces.iter().all(|it| it.sealed != sealed) && cost(pieces) + piece.cost() <= MOST_BYTES_EACH
        };
        if self.bytes + piece.cost() <= MOST_BYTES && self.held.get(&resident).is_none_or(is_wanted) {
            self.write(store, &mut piece);
            let mut pieces = self.take(resident);
            pieces.push_front(piece);
            self.put(resident, pieces);
        }
    }

    pub fn add<D: Disk>(&mut self, store: &mut Store<D>, resident: Sender, sealed: &[u8], replaces: bool) {
        if sealed.len() > LARGEST_DEPOSIT_BYTES {
            return;
        }
        let mut pieces = self.take(resident);
        // Most attachments leave what was here, and so write nothing.
        let same =
            pieces.iter().position(|piece| piece.sealed == sealed).and_then(|place| pieces.remove(place));
        let mut piece = same.unwrap_or_else(|| Piece::new(resident, sealed, None));
        let is_replaced =
            |old: &Piece| old.is_single() == piece.is_single() && (replaces || piece.is_single());
        while let Some(old) = pieces.iter().position(is_replaced).and_then(|place| pieces.remove(place)) {
            self.forget(store, old);
        }
        while cost(&pieces) + piece.cost() > MOST_BYTES_EACH
            && let Some(oldest) = pieces.pop_front()
        {
            self.forget(store, oldest);
        }
        self.write(store, &mut piece);
        pieces.push_back(piece);
        self.put(resident, pieces);
        while let Some(&oldest) = self.by_serial.values().next().filter(|_| self.bytes > MOST_BYTES) {
            self.take(oldest).into_iter().for_each(|piece| self.forget(store, piece));
        }
    }

    fn write<D: Disk>(&mut self, store: &mut Store<D>, piece: &mut Piece) {
        self.changes.push(piece.id);
        if piece.record.is_none() && self.disk_bytes_left >= piece.cost() as i64 {
            piece.record = store.put(&piece.encode()).ok();
            self.disk_bytes_left -= piece.record.map_or(0, |_| piece.cost() as i64);
        }
    }

    fn forget<D: Disk>(&mut self, store: &mut Store<D>, piece: Piece) {
        self.changes.push(piece.id);
        if let Some(record) = piece.record {
            store.remove(record);
            self.disk_bytes_left += piece.cost() as i64;
        }
    }

    fn put(&mut self, resident: Sender, mut pieces: VecDeque<Piece>) {
        let serial = self.by_serial.last_key_value().map_or(0, |(latest, _)| latest + 1);
        pieces.shrink_to_fit();
        self.bytes += cost(&pieces);
        self.by_serial.insert(serial, resident);
        self.held.insert(resident, (serial, pieces));
    }

    fn take(&mut self, resident: Sender) -> VecDeque<Piece> {
        let Some((serial, pieces)) = self.held.remove(&resident) else { return VecDeque::new() };
        self.by_serial.remove(&serial);
        self.bytes -= cost(&pieces);
        pieces
    }

    fn of(&self, resident: Sender) -> Vec<Bytes> {
        self.held
            .get(&resident)
            .iter()
            .flat_map(|(_, pieces)| pieces)
            .map(|piece| piece.sealed.clone())
            .collect()
    }
}

impl Apps {
    /// They go before any mail, which the app may need them for.
    pub(super) fn hand_back(&mut self, app: AppId) {
        for sealed in
            self.sessions.resident(app).map(|resident| self.deposits.of(resident)).unwrap_or_default()
        {
            self.tell(app, ToApp::Deposit(sealed));
        }
    }

    /// Each piece goes as a text of the resident's own would, within their share of the air. It goes only once, or
    /// one who took their identity over again and again could fill the air from afar.
    pub(super) fn mail_deposits<D: Disk>(&mut self, cx: &mut Context<D>) {
        for (resident, to, at) in std::mem::take(&mut cx.changes.taken_over) {
            for piece in self.deposits.take(resident) {
                let sealed = [&MAILED_DEPOSIT, &piece.sealed[..]].concat().into();
                self.deposits.forget(cx.custody.store_mut(), piece);
                let envelope = Envelope { to, kind: Kind::Normal, lifetime: Lifetime::DEFAULT, sealed };
                let course = addressing::address_new(cx, to, Some(at));
                let mut ledger = self.ledger(cx, resident, to, course.target);
                let (standing, wait) = ledger.charge(envelope.kind, envelope.sealed.len() as u64);
                let route = Route { standing, deferral: Deferral::of(wait), ..course.route() };
                let bundle = Bundle { envelope, route, age: Default::default() };
                if bundle.envelope.is_within_limits() && cx.take_in(bundle).is_some() {
                    self.shares.commit(&ledger);
                    cx.tally.count("deposits_mailed");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use harbor_store::{Config, MemoryDisk};

    use super::*;

    #[test]
    fn neither_one_resident_nor_many_outgrow_the_limits() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, key) = (Deposits::new(1 << 20), |number: u64| Sender(number.to_be_bytes()));
        (0..100).for_each(|fill| deposits.add(&mut store, key(0), &[fill; 9000], false));
        assert!((MOST_BYTES_EACH / 2..=MOST_BYTES_EACH).contains(&deposits.bytes));
        assert!(store.stats().live_bytes <= (1 << 20) / QUOTA_DIVISOR);
        (1..100_000).for_each(|number| {
            let sealed = vec![0; [0, LARGEST_DEPOSIT_BYTES + 1][number as usize % 2]];
            deposits.add(&mut store, key(number), &sealed, true)
        });
        assert!(deposits.held.len() <= MOST_BYTES / PIECE_BYTES && !deposits.held.contains_key(&key(0)));
        assert!(store.stats().live_bytes <= (1 << 20) / QUOTA_DIVISOR);
    }

    #[test]
    fn a_single_piece_replaces_its_like_and_outlasts_the_others() {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, resident) = (Deposits::new(1 << 20), Sender(*b"resident"));
        for (sealed, replaces) in
            [([1, 0], true), ([SINGLE_DEPOSIT, 0], false), ([SINGLE_DEPOSIT, 1], false), ([1, 1], true)]
        {
            deposits.add(&mut store, resident, &sealed, replaces);
        }
        assert_eq!(deposits.of(resident), [&[SINGLE_DEPOSIT, 1][..], &[1, 1]]);
    }

    #[test]
    fn a_record_of_version_1_is_read_and_is_not_written_again() {
        const SAMPLE: &[u8] = b"\x08residentsealed bytes";
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        let (mut deposits, resident) = (Deposits::new(1 << 20), Sender(*b"resident"));
        assert!(deposits.replay(store.put(SAMPLE).unwrap(), SAMPLE));
        assert_eq!(deposits.of(resident), [&b"sealed bytes"[..]]);
        let mark = store.mark();
        deposits.add(&mut store, resident, b"sealed bytes", true);
        assert!(store.mark() == mark);
    }
}
