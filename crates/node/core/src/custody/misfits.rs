//! Files that the quota has room for, and the disk has not.
//!
//! The log is written in order, so nothing behind such a file becomes durable. Nobody has been told that it is safe, so
//! whoever brought it still has it. It is given up, and from then on a file is taken only if the disk has room.
//!
//! A disk may say that it has room and refuse it all the same, as a user's quota does not show in what is free. Then
//! the failure itself is the measure.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant};
use harbor_store::{Disk, Key, Mark};

use super::{Ack, Claim, Custody, Fingerprint, Move, Reason, Tag, is_file};

/// Enough for the store to free its waste, and for a passing want of room to end.
const PATIENCE: Duration = Duration::from_secs(10);
/// What a file must leave free, and what makes it worth giving one up: room for some hundred texts.
pub const LEAST_FREE_BYTES: u64 = 32 << 10;
/// Only a try shows that a user's quota has been raised, and one that fails holds texts up for the patience above.
const CEILING_LIFE: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub struct Misfits {
    /// Files that are not yet durable, in the order of their marks.
    unsaved: VecDeque<(Mark, Key, Fingerprint)>,
    /// The waste that the store could not free, when a file was last given up.
    stuck_bytes: Option<u64>,
    /// A size that the log could not reach although the disk said so, and when that was.
    ceiling: Option<(u64, Instant)>,
}

impl<D: Disk> Custody<D> {
    pub(super) fn note_unsaved_file(&mut self, key: Key, fingerprint: Fingerprint) {
        self.forget_saved_files();
        self.misfits.unsaved.push_back((self.store.mark(), key, fingerprint));
    }

    fn forget_saved_files(&mut self) {
        let durable = self.store.durable();
        while self.misfits.unsaved.pop_front_if(|(mark, ..)| *mark <= durable).is_some() {}
    }

    /// For a bundle whose bringer waits for the store's mark, and not for an acknowledgement. It can't be given up,
    /// so a file is taken only if the disk has room now.
    pub fn take_in_for_good(&mut self, now: Instant, bundle: Bundle) -> Option<Key> {
        self.take_over(now, bundle, super::Rank::Second)
    }

    /// The same for a mirror's copy.
    pub fn take_over(&mut self, now: Instant, bundle: Bundle, rank: super::Rank) -> Option<Key> {
        self.for_good(bundle.envelope.sealed.len() as u64, |it| it.inherit(now, bundle, rank, true))
    }

    /// The same, but never in the reserve.
    pub fn take_over_to_wait(&mut self, now: Instant, bundle: Bundle, rank: super::Rank) -> Option<Key> {
        self.for_good(bundle.envelope.sealed.len() as u64, |it| it.inherit(now, bundle, rank, false))
    }

    /// The same for a record that this node once had, whose sender may have finished with it. So she is charged only if she claims it.
    pub fn take_back(&mut self, record: &super::Record) -> Option<Key> {
        let (kind, bytes) = (record.bundle.envelope.kind, record.bundle.envelope.sealed.len() as u64);
        let claim = Claim::of(kind, record.bundle.route.standing).max(Claim::Text);
        (self.has_room(claim, bytes) && self.can_store(claim))
            .then(|| self.for_good(bytes, |it| it.take(record)))?
            .inspect(|&key| self.refund(key))
    }

    fn for_good(&mut self, bytes: u64, take: impl FnOnce(&mut Self) -> Option<Key>) -> Option<Key> {
        let fits = !is_file(bytes) || self.has_free(bytes, 0);
        let key = fits.then(|| take(self))??;
        self.misfits.unsaved.retain(|&(_, unsaved, _)| unsaved != key);
        Some(key)
    }

    /// The same goes for a second copy of a file that is here.
    pub(super) fn is_copy_too_many(&mut self, whose: Fingerprint, bytes: u64) -> bool {
        let is_misfit =
            is_file(bytes) && self.index.with_fingerprint(whose).next().is_some() && !self.has_free(bytes, 0);
        if is_misfit {
            self.aside.is_in_the_way |= self.has_free(bytes, self.aside.bytes);
            self.misfits.stuck_bytes = Some(self.waste_bytes());
        }
        is_misfit
    }

    pub fn has_room_for_copy(&self, file_bytes: u64) -> bool {
        self.has_room_to_pass(Claim::Bulk, file_bytes) && self.has_free(file_bytes, 0)
    }

    /// Returns the acknowledgements that may have been for those files, which must not be given.
    pub fn give_up_misfits(&mut self, now: Instant) -> Vec<Ack> {
        self.misfits.ceiling.take_if(|(_, since)| now - *since >= CEILING_LIFE);
        if !self.store.is_out_of_room() || self.failing_since.is_none_or(|since| now - since < PATIENCE) {
            return Vec::new();
        }
        self.forget_saved_files();
        let unsaved = &self.misfits.unsaved;
        if unsaved.is_empty() || self.store.disk().free_bytes().is_none_or(|free| free < LEAST_FREE_BYTES) {
            return Vec::new();
        }
        let is_unsaved = |key, whose| unsaved.iter().any(|&(_, other, its)| (other, its) == (key, whose));
        // A copy may stand for one that was acknowledged.
        let copies = |&(.., whose): &(Mark, Key, Fingerprint)| {
            let copies = Vec::from_iter(self.index.with_fingerprint(whose).map(|(key, _)| (key, whose)));
            copies.iter().all(|&(key, whose)| is_unsaved(key, whose)).then_some(copies)
        };
        let misfits = Vec::from_iter(unsaved.iter().filter_map(copies).flatten());
        if misfits.is_empty() {
            return Vec::new();
        }
        self.misfits.stuck_bytes = Some(self.waste_bytes());
        // A full disk that says it has room has just been freed.
        if self.store.is_over_user_quota() && self.has_free(0, 0) {
            self.misfits.ceiling = Some((self.store.stats().file_bytes, now));
        }
        for &(key, whose) in &misfits {
            self.apply(Tag::new(key, whose), Move::End(Reason::NeverSaved));
        }
        let may_be_theirs = |(_, ack): &(Mark, Ack)| match ack {
            Ack::ToApp(_, id) => misfits.iter().any(|&(_, whose)| whose == Fingerprint::of(*id)),
            Ack::ToNode(..) => true,
            Ack::Superseded(_) => false,
        };
        let withheld: VecDeque<_>;
        (withheld, self.acks) = std::mem::take(&mut self.acks).into_iter().partition(may_be_theirs);
        withheld.into_iter().map(|(_, ack)| ack).collect()
    }

    pub(super) fn fits_disk(&self, file_bytes: u64) -> bool {
        let Some(stuck_bytes) = self.misfits.stuck_bytes else { return true };
        self.has_free(file_bytes, self.waste_bytes().saturating_sub(stuck_bytes) + self.aside.bytes)
    }

    fn has_free(&self, file_bytes: u64, waste_bytes: u64) -> bool {
        let (stats, wanted_bytes) = (self.store.stats(), file_bytes + LEAST_FREE_BYTES);
        self.store
            .disk()
            .free_bytes()
            .is_none_or(|free| free + waste_bytes >= stats.unsynced_bytes + wanted_bytes)
            && self
                .misfits
                .ceiling
                .is_none_or(|(most, _)| most + waste_bytes >= stats.file_bytes + wanted_bytes)
    }

    fn waste_bytes(&self) -> u64 {
        let stats = self.store.stats();
        stats.file_bytes.saturating_sub(stats.live_bytes)
    }
}
