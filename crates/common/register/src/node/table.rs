//! The rows that a node holds. Each is one record on its disk, with what is known of who else has it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Surroundings;
use crate::{Body, LIFE, Lock, Name, Row, RowId, decode, encode};

/// Rows take at most this part of a node's store, and at most so much, as all are in memory too.
const PART_OF_STORE: u64 = 16;
const MOST_BYTES: u64 = 4 << 20;
/// About what a row takes on disk, besides its sealed bytes.
const ROW_BYTES: u64 = 80;

pub type Place = (Name, RowId);

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub row: Row,
    ends_s: u64,
    /// An app has put it here.
    pub is_own: bool,
    /// It has been placed, or there was nowhere else to place it.
    pub is_confirmed: bool,
    /// The nodes that have placed it here.
    pub placers: BTreeSet<NodeId>,
    /// The nodes that are known to have it.
    pub holders: BTreeSet<NodeId>,
    /// For an end: the nodes that have the row which it takes back.
    pub owed: BTreeSet<NodeId>,
    /// Where it was last placed, and in which second.
    pub placed: Option<(NodeId, u64)>,
    #[serde(skip)]
    key: Option<u32>,
    /// The nodes that it waits for or is on its way to, and whether it is to be placed there.
    #[serde(skip)]
    pub under_way: Vec<(NodeId, bool)>,
    /// Letters with it that have gone unanswered.
    #[serde(skip)]
    pub misses: u8,
    /// Of rows that wait for the air, the lowest goes first.
    #[serde(skip)]
    pub rank: u16,
}

impl Held {
    pub fn age(&self, now: Duration) -> Duration {
        (now + LIFE).saturating_sub(Duration::from_secs(self.ends_s))
    }

    /// A row that was only given is another node's to place.
    pub fn is_kept(&self) -> bool {
        self.is_own || !self.placers.is_empty()
    }

    fn save(&mut self, around: &mut impl Surroundings) -> bool {
        around.write(self.key, &encode(self)).inspect(|&key| self.key = Some(key)).is_some()
    }
}

#[derive(Clone, Copy)]
pub enum Source {
    App,
    Placed(NodeId),
    Given(NodeId),
}

#[derive(Default)]
pub struct Table {
    rows: BTreeMap<Place, Held>,
    by_end: BTreeSet<(u64, Place)>,
    /// Thousands of rows may share a name.
    by_lock: BTreeSet<(Name, Lock, RowId)>,
    bytes: u64,
    touched: BTreeSet<Name>,
    /// The keys of records that a replay has found twice.
    doubles: Vec<u32>,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn get(&self, place: Place) -> Option<&Held> {
        self.rows.get(&place)
    }

    /// For what is not on disk.
    pub fn get_mut(&mut self, place: Place) -> Option<&mut Held> {
        self.rows.get_mut(&place)
    }

    pub fn under(&self, name: Name) -> impl Iterator<Item = (Place, &Held)> {
        self.rows
            .range((name, RowId([0; 16]))..=(name, RowId([u8::MAX; 16])))
            .map(|(&place, held)| (place, held))
    }

    pub fn touch(&mut self, name: Name) {
        self.touched.insert(name);
    }

    pub fn touch_all(&mut self) {
        self.touched.extend(self.rows.keys().map(|&(name, _)| name));
    }

    pub fn is_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    pub fn take_touched(&mut self) -> BTreeSet<Name> {
        std::mem::take(&mut self.touched)
    }

    /// If the disk doesn't take the change, a restart only sends something again.
    pub fn change(
        &mut self,
        around: &mut impl Surroundings,
        place: Place,
        change: impl FnOnce(&mut Held),
    ) -> bool {
        let Some(held) = self.rows.get_mut(&place) else { return false };
        let before = encode(held);
        change(held);
        self.touched.insert(place.0);
        before == encode(held) || held.save(around)
    }

    pub fn replay(&mut self, key: u32, record: &[u8]) -> bool {
        let Some(held) = decode::<Held>(record) else { return false };
        match self.get((held.row.name, held.row.id())) {
            Some(_) => self.doubles.push(key),
            None => self.insert(Held { key: Some(key), ..held }),
        }
        true
    }

    /// That log had a clock of its own, so the row may get more time. Apps still end it by its date.
    pub fn take_in(&mut self, around: &mut impl Surroundings, me: NodeId, record: &[u8]) {
        if let Some(held) = decode::<Held>(record).filter(Held::is_kept) {
            let age = held.age(around.now());
            self.add(around, me, (held.row, age), Source::App);
        }
    }

    /// False if it has to come again, for want of room.
    pub fn add(
        &mut self,
        around: &mut impl Surroundings,
        me: NodeId,
        (row, age): (Row, Duration),
        source: Source,
    ) -> bool {
        let (place, now) = ((row.name, row.id()), around.now());
        let (Source::Placed(node) | Source::Given(node)) = source else {
            return self.add_from(around, me, (place, row, age), |held| held.is_own = true);
        };
        if let Some(end) = self.end_of(&row) {
            return self.change(around, end, |end| {
                end.owed.insert(node);
                end.holders.remove(&node);
            });
        }
        self.add_from(around, me, (place, row, age), |held| {
            held.holders.insert(node);
            if matches!(source, Source::Placed(_)) {
                held.placers.insert(node);
                // If that node is the keeper, this is its second copy, and need not go back.
                held.placed.get_or_insert((node, now.as_secs()));
            }
        })
    }

    fn add_from(
        &mut self,
        around: &mut impl Surroundings,
        me: NodeId,
        (place, row, age): (Place, Row, Duration),
        note: impl FnOnce(&mut Held),
    ) -> bool {
        if self.get(place).is_some() {
            return self.change(around, place, note);
        }
        if age >= LIFE || self.end_of(&row).is_some() {
            return true;
        }
        let ended = Vec::from_iter(self.ended_by(&row));
        if ended.is_empty() && !self.has_room(around.plan().region.node(me).storage_bytes, &row) {
            return false;
        }
        let owed = ended.iter().flat_map(|it| &self.rows[it].holders).copied();
        // A letter that is still under way may yet bring the row to its node.
        let owed = owed.chain(ended.iter().flat_map(|it| &self.rows[it].under_way).map(|it| it.0)).collect();
        let (placers, holders, under_way) = Default::default();
        let mut held = Held {
            row,
            ends_s: (around.now() + LIFE - age).as_secs(),
            is_own: false,
            is_confirmed: false,
            placers,
            holders,
            owed,
            placed: None,
            key: None,
            under_way,
            misses: 0,
            rank: 0,
        };
        note(&mut held);
        if !held.save(around) {
            return false;
        }
        self.insert(held);
        ended.into_iter().for_each(|it| self.remove(around, it));
        true
    }

    pub fn ended_by(&self, end: &Row) -> impl Iterator<Item = Place> {
        let lock = end.body.lock().filter(|_| end.body.is_end());
        self.with_lock(end.name, lock).filter(|it| self.rows[it].row.body.sealed().is_some())
    }

    pub fn end_of(&self, row: &Row) -> Option<Place> {
        let lock = row.body.sealed().map(|it| it.lock);
        self.with_lock(row.name, lock).find(|it| self.rows[it].row.body.is_end())
    }

    fn with_lock(&self, name: Name, lock: Option<Lock>) -> impl Iterator<Item = Place> + use<'_> {
        let between = move |lock| (name, lock, RowId([0; 16]))..=(name, lock, RowId([u8::MAX; 16]));
        lock.into_iter().flat_map(move |lock| self.by_lock.range(between(lock))).map(|it| (it.0, it.2))
    }

    /// Volunteers' lists leave room for residents' own records, and those for the look-ups that want them.
    fn has_room(&self, store_bytes: u64, row: &Row) -> bool {
        let eighths = match row.body {
            Body::Hearsay(_) => 4,
            Body::Message(_) => 6,
            Body::Record(_) => 7,
            Body::Ask(_) | Body::End(_) => 8,
        };
        self.bytes + cost(row) <= (store_bytes / PART_OF_STORE).min(MOST_BYTES) / 8 * eighths
    }

    pub fn expire(&mut self, around: &mut impl Surroundings) {
        self.doubles.drain(..).for_each(|key| around.erase(key));
        while let Some(&(_, place)) = self.by_end.first().filter(|it| it.0 <= around.now().as_secs()) {
            self.remove(around, place);
        }
    }

    /// A power cut can undo the removal of a row that was taken back.
    pub fn apply_ends(&mut self, around: &mut impl Surroundings, name: Name) {
        let ends = self.under(name).filter(|(_, it)| it.row.body.is_end());
        let ended = Vec::from_iter(ends.flat_map(|(_, end)| self.ended_by(&end.row)));
        ended.into_iter().for_each(|it| self.remove(around, it));
    }

    fn insert(&mut self, held: Held) {
        let place = (held.row.name, held.row.id());
        self.bytes += cost(&held.row);
        self.by_end.insert((held.ends_s, place));
        self.by_lock.extend(held.row.body.lock().map(|lock| (place.0, lock, place.1)));
        self.touched.insert(place.0);
        self.rows.insert(place, held);
    }

    fn remove(&mut self, around: &mut impl Surroundings, place: Place) {
        let Some(held) = self.rows.remove(&place) else { return };
        self.bytes -= cost(&held.row);
        self.by_end.remove(&(held.ends_s, place));
        held.row.body.lock().inspect(|&lock| _ = self.by_lock.remove(&(place.0, lock, place.1)));
        self.touched.insert(place.0);
        held.key.into_iter().for_each(|key| around.erase(key));
    }
}

fn cost(row: &Row) -> u64 {
    ROW_BYTES + row.body.sealed().map_or(0, |it| it.bytes.len() as u64)
}
