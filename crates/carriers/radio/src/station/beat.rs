//! Puts a station's bids on the [beat](crate::access::beat), while its channel has one.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Backlog;

use super::schedule::Bid;
use super::turns::{batch_bytes, queue_bytes};
use super::{Station, Task};
use crate::access::Priority;
use crate::access::beat::{Beat, Demand, SHORT_FRAMES};
use crate::access::contention::OnBeat;
use crate::wire::Member;

/// After so many misses in a row, a modem gives up the bar that it has won.
const MOST_MISSES: u32 = 3;
/// Texts that are far newer than others nearby may have the bars that those can't use, but only this share of the duty.
const SPARE_DUTY: f64 = 0.3;

impl Station {
    pub(super) fn end_turn_with_bar(&mut self, now: Instant) {
        let next = self.timing.frame + self.timing.answer;
        let is_over = self.contention.kept_beat(now).is_some_and(|beat| beat.overruns(now, next));
        self.turn.take_if(|turn| is_over && !turn.lane.is_urgent() && self.modem.frames().next().is_none());
    }

    pub(super) fn put_on_beat(&self, now: Instant, bids: &mut [Bid], backlog: &dyn Backlog) {
        let Some(beat) = self.contention.kept_beat(now) else { return };
        for bid in bids.iter_mut().filter(|bid| bid.claim.follows.is_none()) {
            match bid.task {
                Task::Send(to, lane) if !lane.is_urgent() => {
                    *bid = self.bid_on_beat(now, beat, *bid, (to, lane), backlog)
                }
                task if bid.claim.priority >= Priority::Routine || matches!(task, Task::Probe(_)) => {
                    bid.ready_at = beat.lull_from(bid.ready_at.max(now))
                }
                _ => {}
            }
        }
    }

    /// An unfinished batch holds up the queue behind it, so it also bids with that queue's weight.
    fn bid_on_beat(
        &self,
        now: Instant,
        beat: &Beat,
        bid: Bid,
        (to, lane): (Member, Lane),
        backlog: &dyn Backlog,
    ) -> Bid {
        let (neighbour, queue) = (&self.neighbours[&to], self.queue(to, lane, backlog));
        let unserved = now - queue.map_or(Instant::ZERO, |queue| queue.since).max(neighbour.served_at);
        let place = |bid, bytes, is_begun| self.place(now, beat, bid, (to, bytes, unserved), is_begun);
        let queued = queue.as_ref().map_or(0, queue_bytes);
        let Some(batch) = self.sending(to, lane).map(|place| &self.outbound[place]) else {
            return place(bid, queued, false);
        };
        let rest = batch_bytes(batch, self.spec.most_bytes);
        let alone = place(bid, rest, true);
        let both = place(self.bid_for_turn(now, to, lane, batch.due, rest + queued), rest + queued, false);
        let is_sooner = queued > 0 && both.ready_at < alone.ready_at;
        if is_sooner && self.duty.permits_at(now, both.spends_as, both.airtime) <= now { both } else { alone }
    }

    fn place(
        &self,
        now: Instant,
        beat: &Beat,
        mut bid: Bid,
        (to, bytes, unserved): (Member, usize, Duration),
        is_begun: bool,
    ) -> Bid {
        let (due, priority) = (bid.claim.due, bid.claim.priority);
        let demand =
            Demand { to, frames: bytes as f64 / self.bytes_a_frame() as f64, due, priority, unserved };
        // The last of the duty is worth a shorter turn.
        bid.airtime = bid.airtime.min(self.timing.frame * bid.frames.max(SHORT_FRAMES + 1));
        if beat.may_resume(now, demand, is_begun) && self.neighbours[&to].misses < MOST_MISSES {
            (bid.ready_at, bid.claim.on_beat) = (now, Some(OnBeat::Resumed));
            return bid;
        }
        // Far older texts that wait nearby are likely to come this way, and to want the duty.
        let yields = self.seniority.as_ref().is_some_and(|it| it.yields(now, due));
        if yields && !is_begun && (priority == Priority::Background || self.duty.spent(now) > SPARE_DUTY) {
            bid.ready_at = bid.ready_at.max(now + beat.bar());
        }
        bid.ready_at = beat.turn_from(bid.ready_at.max(now), demand);
        bid.claim.on_beat = Some(if bid.frames > SHORT_FRAMES { OnBeat::Long } else { OnBeat::Short });
        bid
    }
}
