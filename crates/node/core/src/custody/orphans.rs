//! Bundles in a log that is not the node's own, though the node once answered for them.

use std::io;

use harbor_bundle::{Bundle, Instant};
use harbor_region::NodeId;
use harbor_store::{Config, Disk, Error, Key};

use super::Custody;

/// It only reads the log. Its bundles go on ageing from when it is opened.
pub struct Orphans<D>(Custody<D>);

impl<D: Disk> Orphans<D> {
    pub fn open(now: Instant, disk: D) -> io::Result<Self> {
        // A quota of nothing sets no room aside.
        let config = Config { quota_bytes: 0, seed: 0 };
        Custody::open(NodeId(0), disk, config, now, |_, _| {}).map(Self).map_err(io::Error::other)
    }

    pub fn keys(&self) -> Vec<Key> {
        (0..self.0.index.end() as u32).map(Key).filter(|&key| self.0.index.get(key).is_some()).collect()
    }

    /// `None` if it has expired, or is corrupt.
    pub fn bundle(&mut self, now: Instant, key: Key) -> io::Result<Option<Bundle>> {
        if let Err(Error::Disk(error)) = self.0.read(key) {
            return Err(error);
        }
        Ok(self.0.bundle(now, key).filter(|bundle| bundle.age < bundle.envelope.lifetime.duration()))
    }
}
