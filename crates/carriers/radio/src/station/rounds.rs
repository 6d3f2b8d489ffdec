//! What a station tells the others of its queues, so that they can take [rounds](crate::access::rounds).

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Due};

use super::schedule::Bid;
use super::{Shared, Station, Task};
use crate::access::Priority;
use crate::wire::frame::{Body, Frame, Reservation};

/// An urgent turn of so many frames shows that queues are growing, however few members have them.
const DEEP_FRAMES: u32 = 4;

impl Station {
    /// Whether it does so even with no crowd.
    pub(super) fn takes_rounds(&self) -> bool {
        self.contention.rounds.is_some() && self.traits.can_cut_in
    }

    pub(super) fn note_urgent_bids(&mut self, now: Instant, bids: &[Bid]) {
        let Some(rounds) = &mut self.contention.rounds else { return };
        for lane in [Lane::Emergency, Lane::UrgentReceipt] {
            let is_waiting = |bid: &Bid| {
                matches!(bid.task, Task::Send(_, of) if of == lane)
                    && (bid.ready_at <= now || bid.claim.misses > 0)
            };
            rounds.crowd.note_demand(lane, bids.iter().any(is_waiting));
        }
    }

    /// An answer repeats what its poll said, for those who can't hear the sender.
    pub(super) fn tell_rounds(
        &self,
        now: Instant,
        frame: &mut Frame,
        backlog: &dyn Backlog,
        shared: &Shared,
    ) {
        let Some(rounds) = &self.contention.rounds else { return };
        frame.is_crowded = match frame.body {
            // A long heralded turn is no sign of many senders.
            _ if self.spec.retunes() && self.is_trunk() => false,
            Body::Rts { asked, .. }
                if asked.lane.is_urgent() && asked.frames() >= DEEP_FRAMES * self.traits.round_stretch =>
            {
                true
            }
            Body::Rts { asked: Reservation { lane, .. }, .. } | Body::Data { lane, poll: Some(_), .. } => {
                rounds.crowd.is_found(now, lane)
            }
            Body::Herald(herald) => rounds.crowd.is_found(now, herald.lane),
            Body::Cts { granted, .. } => {
                granted.lane.is_urgent()
                    && granted.eighths > 1
                    && (rounds.crowd.was_just_told || rounds.crowd.is_found(now, granted.lane))
            }
            _ => false,
        };
        let next = match frame.body {
            _ if !self.traits.can_cut_in || !frame.body.tells_next() => None,
            Body::Data { lane, .. } => self.next_due(now, Task::Send(frame.to, lane), backlog),
            _ => rounds.next_due(frame.to).filter(|_| !shared.atlas.is_hub(self.id, frame.to)),
        };
        frame.next_overdue_s = next.map(|due| Due::at(now).0.saturating_sub(due.0));
        if next.is_some() && frame.encoded_bytes() > self.spec.most_bytes {
            frame.next_overdue_s = None;
        }
    }

    /// When the oldest mail is due that could have a turn right after this task's.
    fn next_due(&self, now: Instant, task: Task, backlog: &dyn Backlog) -> Option<Due> {
        let queues = backlog.queues().iter().filter(|queue| queue.contact.segment.0 == self.id.0);
        let queued = queues.filter_map(|queue| {
            let to = *self.members.get(&queue.contact.peer).filter(|to| self.neighbours.contains_key(to))?;
            self.bid_for_next_batch(now, to, queue)
        });
        let begun =
            self.outbound.iter().map(|batch| self.bid_for_batch(now, batch)).filter(|bid| bid.task != task);
        let is_ready = |bid: &Bid| {
            bid.claim.priority == Priority::Ordinary
                && bid.ready_at.max(self.duty.permits_at(now, bid.spends_as, bid.airtime)) <= now
        };
        queued.chain(begun).filter(is_ready).map(|bid| bid.claim.due).min()
    }
}
