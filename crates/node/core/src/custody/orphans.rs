//! Bundles in a log that is not the node's own, though the node once answered for them.

use std::io;

use harbor_bundle::{Bundle, Instant};
use harbor_region::NodeId;
use harbor_store::{Config, Disk, Error, Key};

use super::Custody;

/// It only reads the log. Its bundles go on ageing from when it is opened.
pub struct Orphans<D> {
    custody: Custody<D>,
    other_records: Vec<Vec<u8>>,
}

impl<D: Disk> Orphans<D> {
    pub fn open(now: Instant, disk: D) -> io::Result<Self> {
        // A quota of nothing sets no room aside.
        let config = Config { quota_bytes: 0, seed: 0 };
        let mut other_records = Vec::new();
        let custody =
            Custody::open(NodeId(0), disk, config, now, |_, bytes| other_records.push(bytes.into()));
        Ok(Self { custody: custody.map_err(io::Error::other)?, other_records })
    }

    /// Those that are no bundles.
    pub fn take_other_records(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.other_records)
    }

    pub fn keys(&self) -> Vec<Key> {
        (0..self.custody.index.end() as u32)
            .map(Key)
            .filter(|&key| self.custody.index.get(key).is_some())
            .collect()
    }

    /// `None` if it has expired, or is corrupt.
    pub fn bundle(&mut self, now: Instant, key: Key) -> io::Result<Option<Bundle>> {
        if let Err(Error::Disk(error)) = self.custody.read(key) {
            return Err(error);
        }
        Ok(self.custody.bundle(now, key).filter(|bundle| bundle.age < bundle.envelope.lifetime.duration()))
    }
}
