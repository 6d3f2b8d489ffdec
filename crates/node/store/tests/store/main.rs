//! The store, tested through its public interface. This file holds the driver that the tests share.

mod backups;
mod crashes;
mod damage;
mod failing;
mod files;
mod space;
mod unhurried;

use std::collections::BTreeMap;

use harbor_store::{Config, Key, MemoryDisk, Store};

type Records = BTreeMap<Key, Vec<u8>>;

struct Rig {
    store: Store<MemoryDisk>,
    now_ms: u64,
}

impl Rig {
    fn new(quota_bytes: u64) -> Self {
        Self::open(MemoryDisk::default(), quota_bytes, 1).0
    }

    fn open(disk: MemoryDisk, quota_bytes: u64, seed: u64) -> (Self, Records) {
        let mut records = Records::new();
        let store = Store::open(disk, Config { quota_bytes, seed }, |key, record| {
            assert!(records.insert(key, record.to_vec()).is_none(), "{key:?} was replayed twice");
        });
        (Self { store: store.expect("the store opens"), now_ms: 0 }, records)
    }

    /// One drive, and its sync if it asks for one.
    fn step(&mut self) {
        if self.store.drive(self.now_ms) {
            self.store.disk_mut().begin_sync();
            self.finish_sync();
        }
    }

    fn finish_sync(&mut self) {
        let succeeded = self.store.disk_mut().finish_sync();
        self.store.handle_sync(self.now_ms, succeeded);
    }

    /// Follows the deadlines, at most this many times. Returns whether the store became idle.
    fn run(&mut self, steps: usize) -> bool {
        for _ in 0..steps {
            let Some(deadline_ms) = self.store.deadline_ms() else { return true };
            self.now_ms = self.now_ms.max(deadline_ms);
            self.step();
        }
        false
    }

    fn settle(&mut self) {
        assert!(self.run(1_000), "the store never became idle: {:?}", self.store.stats());
        assert_eq!(self.store.durable(), self.store.mark());
    }

    /// What a power loss now would leave.
    fn survivors(&self, seed: u64) -> Records {
        Self::open(self.store.disk().snapshot(seed), 1 << 30, seed).1
    }
}

/// A record that no other number gives.
fn record(number: u64, len: usize) -> Vec<u8> {
    number.to_le_bytes().into_iter().cycle().take(len.max(8)).collect()
}
