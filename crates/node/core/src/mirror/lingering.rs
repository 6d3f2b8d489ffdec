//! Copies that a holder gave up while its disk took no writes, though their wards still wanted them.
//!
//! Their removal can't be written either, so it takes effect only when the disk recovers. The ward's word that it has its
//! own may be hours old by then. Until then the holder remembers them, and takes them up again if that word is in doubt.
//! It gives up no more than it can remember, until that has shrunk its files.

use std::collections::BTreeMap;

use bytes::Bytes;
use harbor_region::NodeId;

use super::rows::Item;

/// Files may fill only three quarters, which holds the largest. The rest is for some 30,000 usual texts.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Lingering {
    records: BTreeMap<NodeId, BTreeMap<Item, Vec<Bytes>>>,
    bytes: usize,
    /// The size of the store's files when it began to remember, and whether a copy has found no room since.
    file_bytes: u64,
    is_full: bool,
}

impl Lingering {
    /// Whether one more copy may be given up.
    pub fn admits(&mut self, item: Item, bytes: usize, file_bytes: u64) -> bool {
        if self.is_full && !self.is_stuck(file_bytes) {
            *self = Self::default();
        }
        if self.bytes == 0 {
            self.file_bytes = file_bytes;
        }
        self.is_full |= self.bytes + bytes > if item.is_file() { MOST_BYTES / 4 * 3 } else { MOST_BYTES };
        !self.is_full
    }

    /// Whether it is full, and most of what was given up is still on the disk.
    pub fn is_stuck(&self, file_bytes: u64) -> bool {
        self.is_full && file_bytes + self.bytes as u64 / 2 > self.file_bytes
    }

    pub fn has(&self, ward: NodeId, item: Item) -> bool {
        self.records.get(&ward).is_some_and(|items| items.contains_key(&item))
    }

    pub fn keep(&mut self, ward: NodeId, item: Item, records: Vec<Bytes>) {
        let size = |records: &[Bytes]| records.iter().map(Bytes::len).sum::<usize>();
        self.bytes += size(&records);
        self.bytes -= self.records.entry(ward).or_default().insert(item, records).map_or(0, |it| size(&it));
    }

    /// Each of a ward's items, with the records of its pieces.
    pub fn of(&self, ward: NodeId) -> BTreeMap<Item, Vec<Bytes>> {
        self.records.get(&ward).cloned().unwrap_or_default()
    }
}
