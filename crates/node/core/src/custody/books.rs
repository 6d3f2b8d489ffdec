//! What the fault simulator needs to check a node's accounts against a recount.

use harbor_bundle::{Class, Standing};
use harbor_store::{Disk, Key};

use super::{Claim, Custody, Place, Sender};

#[derive(Debug, Default)]
pub struct Books {
    /// An account that differs from its recount.
    pub miscount: Option<&'static str>,
    /// Since the books were last read.
    pub refusals: Vec<QuotaRefusal>,
}

/// A refusal for quota, with a recount of that moment.
#[derive(Clone, Copy, Debug)]
pub struct QuotaRefusal {
    pub class: Class,
    /// With what its sender had leave for.
    pub wanted_bytes: u64,
    pub quota_bytes: u64,
    /// Of all the records that would not give way.
    pub held_bytes: u64,
    pub senders_bytes: u64,
    /// What the log and its disk could take, were the rest gone.
    pub free_bytes: u64,
}

impl<D: Disk> Custody<D> {
    /// It walks every record. Refusals are noted only once this has been called.
    pub fn read_books(&mut self) -> Books {
        self.recount_after_loss();
        let accounts = |it: &Self| {
            (it.accounts.by_sender(), it.destinations.counts(), it.aside.bytes, it.inherited.bytes)
        };
        let before = accounts(self);
        self.recount();
        let after = accounts(self);
        let checks = [
            (before.0 == after.0, "a sender's account"),
            (before.1 == after.1, "a mailbox's account"),
            (before.2 == after.2, "what gives way"),
            (before.3 == after.3, "what is inherited"),
            (self.store.stats().live_bytes == self.store.recount_live_bytes(), "the store's size"),
        ];
        let miscount = checks.into_iter().find(|(agrees, _)| !agrees).map(|(_, account)| account);
        Books { miscount, refusals: self.refusals.replace(Vec::new()).unwrap_or_default() }
    }

    pub fn note_quota_refusal(&mut self, sender: Sender, class: Class, wanted_bytes: u64) {
        self.note_want_of_room(Claim::of(class.kind(), Standing::Fresh), wanted_bytes);
        let Some(mut refusals) = self.refusals.take() else { return };
        let (mut spare_bytes, mut senders_bytes) = (self.copy_bytes() - self.aside.last_copy_bytes(), 0);
        for key in (0..self.index.end() as u32).map(Key) {
            let Some((entry, bytes)) = self.index.get(key).zip(self.store.record_len(key)) else { continue };
            if self.accounts.payer(key) == Some(sender) {
                senders_bytes += bytes as u64;
            } else if !entry.is_own() && matches!(entry.place, Place::Kept(_)) {
                spare_bytes += bytes as u64;
            }
        }
        let on_disk = self
            .store
            .disk()
            .free_bytes()
            .unwrap_or(u64::MAX)
            .saturating_sub(self.store.stats().unsynced_bytes);
        refusals.push(QuotaRefusal {
            class,
            wanted_bytes,
            quota_bytes: self.quota_bytes,
            held_bytes: self.store.recount_live_bytes().saturating_sub(spare_bytes),
            senders_bytes,
            free_bytes: self.store.room_bytes().min(on_disk.saturating_sub(super::misfits::LEAST_FREE_BYTES))
                + spare_bytes,
        });
        self.refusals = Some(refusals);
    }
}
