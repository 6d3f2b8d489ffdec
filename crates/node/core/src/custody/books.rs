//! What the fault simulator needs to check a node's accounts against a recount, and its invariants by a walk of the store.

use harbor_bundle::{Class, Standing};
use harbor_carrier::Ticket;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashSet;

use super::{Ack, Claim, Custody, Place, Role, Sender};

#[derive(Debug, Default)]
pub struct Books {
    /// An account that differs from its recount.
    pub miscount: Option<&'static str>,
    /// Another invariant that doesn't hold.
    pub breach: Option<&'static str>,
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
    /// It walks every record. Refusals are noted only once this has been called. `tickets` are all that the node's other
    /// parts hold, unless a sweep is under way.
    pub fn read_books(&mut self, tickets: Option<Vec<Ticket>>) -> Books {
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
        let breach = self.breach.or_else(|| self.check(tickets?));
        Books { miscount, breach, refusals: self.refusals.replace(Vec::new()).unwrap_or_default() }
    }

    /// Finds a bundle that nothing would ever move again, or that wants a second disk unknown to the mirror.
    fn check(&self, mut tickets: Vec<Ticket>) -> Option<&'static str> {
        tickets.extend(self.acks.iter().filter_map(|(_, ack)| match *ack {
            Ack::Superseded(ticket) => Some(ticket),
            _ => None,
        }));
        let leaving = FxHashSet::from_iter(tickets.into_iter().filter_map(|it| Some(self.redeem(it)?.0)));
        let unrouted = FxHashSet::from_iter(self.unrouted.iter().flatten().copied());
        self.index.iter().find_map(|(key, entry)| {
            let is_untaken = entry.role == Role::OwnMessage && !self.store.is_flagged(key);
            match entry.place {
                Place::Queued if !unrouted.contains(&key) => Some("had a queued bundle in no queue"),
                Place::Leaving(_) if !leaving.contains(&key) => Some("had a leaving bundle with no ticket"),
                Place::Parked(until) | Place::Visiting(until) if until < self.reviews.of(key) => {
                    Some("would have overslept a bundle's wait")
                }
                _ if entry.expires < self.reviews.of(key) => Some("would have overslept a bundle's expiry"),
                _ if is_untaken && !self.is_exposed(key) && !self.unreadable.has(key) => {
                    Some("wanted no second disk for a message that nobody had taken")
                }
                _ => None,
            }
        })
    }

    pub fn note_breach(&mut self, breach: &'static str) {
        self.breach = Some(breach);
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
