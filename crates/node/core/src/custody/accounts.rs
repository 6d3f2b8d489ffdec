//! What each sender is charged for. A record may rot, so no account depends on reading one.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::{Disk, Key};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Custody, Pages, Sender};

/// A check walks all charges, and reads those of its sender.
const CHECK_EVERY: Duration = Duration::from_secs(15);

pub struct Accounts {
    payers: Pages<Sender>,
    by_sender: FxHashMap<Sender, Account>,
    /// Those who have lost a record.
    bereft: FxHashSet<Sender>,
    /// The store's count of corrupt records at the last recount.
    losses: u64,
}

#[derive(Default)]
struct Account {
    records: u32,
    bytes: u64,
    /// When it may next be compared with what its sender claims.
    next_check: Instant,
}

impl Accounts {
    pub fn new() -> Self {
        Self {
            payers: Pages::new(),
            by_sender: FxHashMap::default(),
            bereft: FxHashSet::default(),
            losses: 0,
        }
    }

    /// Twice is the same as once.
    pub fn charge(&mut self, key: Key, sender: Sender, bytes: usize) {
        if self.payers.get(key).is_none() {
            self.payers.insert(key, sender);
            let account = self.by_sender.entry(sender).or_default();
            (account.records, account.bytes) = (account.records + 1, account.bytes + bytes as u64);
        }
    }

    /// Returns who had been charged. A corrupt record has no bytes.
    pub fn refund(&mut self, key: Key, bytes: usize) -> Option<Sender> {
        let sender = self.payers.remove(key)?;
        self.bereft.extend((bytes == 0).then_some(sender));
        let account = self.by_sender.get_mut(&sender)?;
        (account.records, account.bytes) = (account.records - 1, account.bytes - bytes as u64);
        if account.records == 0 {
            self.by_sender.remove(&sender);
        }
        Some(sender)
    }

    pub fn payer(&self, key: Key) -> Option<Sender> {
        self.payers.get(key)
    }

    pub fn by_sender(&self) -> FxHashMap<Sender, (u32, u64)> {
        self.by_sender.iter().map(|(&sender, it)| (sender, (it.records, it.bytes))).collect()
    }

    pub fn shrink(&mut self) {
        self.by_sender.shrink_to(2 * self.by_sender.len());
    }

    pub fn memory_bytes(&self) -> usize {
        self.payers.memory_bytes() + self.by_sender.capacity() * size_of::<(Sender, Account)>()
    }
}

impl<D: Disk> Custody<D> {
    /// The bytes of a sender's own bundles.
    pub fn held_by(&self, sender: Sender) -> u64 {
        self.accounts.by_sender.get(&sender).map_or(0, |account| account.bytes)
    }

    /// Those who are charged for anything.
    pub fn senders(&self) -> impl Iterator<Item = Sender> {
        self.accounts.by_sender.keys().copied()
    }

    /// Or should, were it not for a corrupt record.
    pub fn holds_any_of(&self, sender: Sender) -> bool {
        self.accounts.by_sender.contains_key(&sender) || self.accounts.bereft.contains(&sender)
    }

    pub fn charge(&mut self, key: Key, sender: Sender) {
        self.accounts.charge(key, sender, self.store.record_len(key).unwrap_or(0));
    }

    /// The bundle stays, and is charged to nobody.
    pub fn refund(&mut self, key: Key) {
        self.accounts.refund(key, self.store.record_len(key).unwrap_or(0));
    }

    /// All that a sender is charged for, unless that was asked lately.
    pub fn unchecked_charges(&mut self, now: Instant, sender: Sender) -> Vec<Key> {
        let account = self.accounts.by_sender.get_mut(&sender).filter(|it| it.next_check <= now);
        let Some(account) = account else { return Vec::new() };
        account.next_check = now + CHECK_EVERY;
        self.accounts.payers.iter().filter(|&(_, payer)| payer == sender).map(|(key, _)| key).collect()
    }

    /// A corrupt record's size is lost with it, so it can't be subtracted.
    pub(super) fn recount_after_loss(&mut self) {
        let losses = self.store.stats().corrupt_records;
        if std::mem::replace(&mut self.accounts.losses, losses) != losses {
            self.recount();
        }
    }

    pub(super) fn recount(&mut self) {
        let size = |key| self.index.get(key).and(self.store.record_len(key)).unwrap_or(0);
        self.inherited.recount(size);
        self.aside.forget_counts();
        self.accounts.by_sender.values_mut().for_each(|account| (account.records, account.bytes) = (0, 0));
        self.destinations.forget_counts();
        for key in (0..self.index.end() as u32).map(Key) {
            let Some((entry, bytes)) = self.index.get(key).zip(self.store.record_len(key)) else { continue };
            if let Some(sender) = self.accounts.payers.get(key) {
                let account = self.accounts.by_sender.entry(sender).or_default();
                (account.records, account.bytes) = (account.records + 1, account.bytes + bytes as u64);
            }
            self.count(key, &entry, bytes);
        }
    }
}
