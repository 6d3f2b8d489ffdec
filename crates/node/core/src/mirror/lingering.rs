//! Copies that a holder gave up while its disk took no writes, though their wards still wanted them.
//!
//! Their removal can't be written either, so it takes effect only when the disk recovers. The ward's word that it has its
//! own may be hours old by then. Until then the holder remembers them, and takes them up again if that word is in doubt.

use std::collections::BTreeMap;

use bytes::Bytes;
use harbor_region::NodeId;

use super::rows::Item;

/// Some 30,000 usual texts. Files may fill only half, and a full disk soon has their room anyway.
const MOST_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Lingering {
    records: BTreeMap<NodeId, BTreeMap<Item, Vec<Bytes>>>,
    bytes: usize,
}

impl Lingering {
    pub fn has_room(&self, item: Item, bytes: usize) -> bool {
        self.bytes + bytes <= if item.is_file() { MOST_BYTES / 2 } else { MOST_BYTES }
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
