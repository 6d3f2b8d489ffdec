//! Group commit: acknowledgements wait here until the store says that their bundles are durable.
//!
//! Nothing else says `Kept` to a node or `Saved` to an app for a bundle that is still needed.

use std::time::Duration;

use harbor_bundle::{BundleId, Instant};
use harbor_carrier::{Arrival, Ticket};
use harbor_routing::CarrierId;
use harbor_store::{Disk, Key, Mark};

use super::{Claim, Custody, Reason};
use crate::app_id::AppId;

/// Bounds the memory of what waits for a slow disk. It is over half a second of a relay's work.
const MAX_ACKS: usize = 1 << 17;
const MAX_ACKS_WHILE_FAILING: usize = 1 << 12;

/// The store's first few tries take less, so a glitch costs no second handover.
const GLITCH: Duration = Duration::from_secs(1);

pub enum Ack {
    ToNode(CarrierId, Arrival),
    ToApp(AppId, BundleId),
    /// Ends a handover to other records in this store.
    Superseded(Ticket),
}

impl<D: Disk> Custody<D> {
    pub fn can_acknowledge(&self) -> bool {
        self.acks.len() < MAX_ACKS
    }

    /// Whether the disk is keeping up well enough to be given one more bundle.
    pub fn can_store(&self, claim: Claim) -> bool {
        self.can_acknowledge() && self.disk_allows(claim)
    }

    /// Acknowledges a bundle once all that has been stored so far is durable.
    pub fn acknowledge(&mut self, ack: Ack) {
        self.acknowledge_as(ack, true);
    }

    /// Nobody watches for the answer to a plain receipt, so that shares a sync with other mail.
    pub fn acknowledge_as(&mut self, ack: Ack, is_hurried: bool) {
        if is_hurried {
            self.store.hurry();
        }
        self.acks.push_back((self.store.mark(), ack));
    }

    /// The same for a neighbour's bundle, and the record that stands for it.
    pub fn acknowledge_arrival(
        &mut self,
        (carrier, arrival): (CarrierId, Arrival),
        key: Key,
        is_hurried: bool,
    ) {
        if self.store.durable() < self.store.mark() {
            self.unanswered.note_arrival(key, self.store.mark(), (carrier, arrival));
        }
        self.acknowledge_as(Ack::ToNode(carrier, arrival), is_hurried);
    }

    /// It ends the handovers to other records itself.
    pub fn poll_ack(&mut self, now: Instant) -> Option<Ack> {
        loop {
            let durable = self.store.durable();
            let (mark, ack) = self.acks.pop_front_if(|(mark, _)| *mark <= durable)?;
            let Ack::Superseded(ticket) = ack else { return Some(ack) };
            if let Some((key, entry)) = self.redeem(ticket) {
                self.let_go(now, key, &entry, Reason::Superseded(mark));
            }
        }
    }

    pub fn has_answers(&self) -> bool {
        self.acks.front().is_some_and(|(mark, _)| *mark <= self.store.durable())
    }

    pub fn retain_acks(&mut self, keeps: impl Fn(&Ack) -> bool) {
        self.acks.retain(|(_, ack)| keeps(ack));
        // A new carrier numbers its arrivals afresh.
        self.unanswered = Default::default();
    }

    /// While the disk fails, offers each neighbour's bundle that waits for it to `pass`, which says whether its carrier
    /// has done with it. Of the rest only the latest are worth an answer, and they must not crowd out emergencies.
    /// One that has gone on already is answered without the disk.
    pub fn pass_acks(&mut self, now: Instant, mut pass: impl FnMut(CarrierId, Arrival) -> bool) {
        self.failing_since = self.store.stats().failing.then(|| self.failing_since.unwrap_or(now));
        if self.failing_since.is_none_or(|since| now - since < GLITCH) {
            return;
        }
        let mut gone_on = Vec::new();
        let mut surplus = self.acks.len().saturating_sub(MAX_ACKS_WHILE_FAILING);
        self.acks.retain(|(_, ack)| {
            let &Ack::ToNode(carrier, arrival) = ack else { return true };
            if self.unanswered.take_gone_on((carrier, arrival)) {
                gone_on.push(Ack::ToNode(carrier, arrival));
                return false;
            }
            let is_surplus = surplus > 0;
            surplus -= usize::from(is_surplus);
            !pass(carrier, arrival) && !is_surplus
        });
        gone_on.into_iter().rev().for_each(|ack| self.acks.push_front((Mark::default(), ack)));
    }

    /// True if the driver must start a sync.
    pub fn commit(&mut self, now: Instant) -> bool {
        self.recount_after_loss();
        self.write_releases(now);
        self.review_unstored(now);
        let will_write = self.store.deadline_ms().is_some_and(|due_ms| due_ms <= store_ms(now));
        if will_write && self.timekeeper.is_behind() || self.next_reading().is_some_and(|due| due <= now) {
            self.timekeeper.write(now, &self.clock, &mut self.store);
        }
        self.store.drive(store_ms(now))
    }

    pub fn handle_synced(&mut self, now: Instant, ok: bool) {
        self.store.handle_sync(store_ms(now), ok);
        self.unanswered.note_durable(self.store.durable());
    }

    pub fn commit_deadline(&self) -> Option<Instant> {
        let write = self.store.deadline_ms().map(|ms| Instant::from_micros(ms.saturating_mul(1000)));
        [write, self.has_answers().then_some(Instant::ZERO), self.next_reading()].into_iter().flatten().min()
    }

    /// A store with no bundles has nothing to age.
    fn next_reading(&self) -> Option<Instant> {
        (self.index.len() > 0).then_some(self.timekeeper.next)
    }
}

fn store_ms(now: Instant) -> u64 {
    now.as_micros() / 1000
}
