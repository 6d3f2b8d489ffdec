//! What a modem puts off for the others on its mast, and for those on its neighbours' masts.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Due;

use super::least;
use crate::access::Priority;
use crate::station::schedule::Bid;
use crate::station::{Poll, Station, Task};
use crate::wire::Member;

/// An urgent frame claims the mast once it has waited for so many exchanges. After the second many, an alert or news that
/// routes depend on counts as an emergency.
const PATIENCE_EXCHANGES: u32 = 2;
const STARVED_EXCHANGES: u32 = 12;
/// Urgent receipts take over a third as long as their emergencies. So on a mast they wait for a lull of so many exchanges,
/// but not for so long that their senders would send again.
const LULL_EXCHANGES: u32 = 3;
const RECEIPT_PATIENCE: Duration = Duration::from_secs(70);
/// A neighbour's mast counts as busy for so many exchanges after its last emergency, or its last miss.
const BUSY_EXCHANGES: u32 = 10;

impl Station {
    /// A modem that has waited too long has the mast for its next frame, or a busy one would keep it for ever.
    pub(super) fn mast_claim(&self, now: Instant) -> Option<Priority> {
        let ((since, priority), exchange) = (self.perch.waiting?, self.sides.home.1.exchange);
        match priority {
            Priority::Control if now - since >= STARVED_EXCHANGES * exchange => Some(Priority::Emergency),
            _ if priority >= Priority::Routine => (now - since >= self.sides.turn(1)).then_some(priority),
            _ => (now - since >= PATIENCE_EXCHANGES * exchange).then_some(priority),
        }
    }

    /// Puts off the bids that another modem goes before. The station is told when that has changed.
    pub(in crate::station) fn wait_for_mast(&mut self, now: Instant, bids: &mut [Bid]) {
        if !self.spec.minds_masts() {
            return;
        }
        let (mut wanted, mut is_held_up) = (None, false);
        for bid in bids.iter_mut() {
            let priority = bid.claim.priority;
            let is_barred = match bid.task {
                Task::Cover => !self.may_cover(),
                Task::Answer(Poll::Request { granted, .. }) => !self.may_grant(granted.lane),
                Task::Answer(poll) if priority == Priority::Answer => !self.may_answer(poll.lane()),
                _ if bid.claim.follows.is_some() => false,
                _ => {
                    let (not_before, is_barred) =
                        (self.mast_opens_at(now, bid), self.is_barred(now, priority));
                    let soon = now.max(not_before);
                    let could_go = bid.ready_at.max(self.contention.opens_at(priority)) <= soon
                        && self.duty.permits_at(now, bid.spends_as, bid.airtime) <= now;
                    let is_near = priority == Priority::Emergency || soon < now + self.sides.turn(1);
                    wanted = least(wanted, (could_go && is_near).then_some(priority));
                    is_held_up |= is_barred || not_before > now;
                    bid.claim.not_before = bid.claim.not_before.max(not_before);
                    bid.ready_at = bid.ready_at.max(not_before);
                    is_barred
                }
            };
            bid.ready_at =
                bid.ready_at.max(if is_barred { now + self.timing.exchange } else { Instant::ZERO });
        }
        let since = self.perch.waiting.filter(|it| Some(it.1) == wanted).map(|it| it.0);
        self.perch.waiting = since.or(is_held_up.then_some(now)).zip(wanted);
    }

    fn is_barred(&self, now: Instant, priority: Priority) -> bool {
        let mast = self.perch.others;
        let claim = self.mast_claim(now).filter(|_| self.perch.waiting.is_some_and(|it| it.1 == priority));
        let priority = claim.unwrap_or(priority);
        let yields_to =
            least(mast.busy_with, least(mast.may_receive, mast.claimed_for).filter(|_| claim.is_none()));
        yields_to.is_some_and(|other| other <= priority)
            || least(mast.wanted_for, mast.claimed_for).is_some_and(|other| other < priority)
    }

    fn mast_opens_at(&self, now: Instant, bid: &Bid) -> Instant {
        let (perch, priority) = (&self.perch, bid.claim.priority);
        let can_wait = priority >= Priority::Routine;
        let lull = match bid.task {
            Task::Send(to, Lane::UrgentReceipt) if Due::at(now) < bid.claim.due.plus(RECEIPT_PATIENCE) => {
                let own = perch.is_shared.then(|| perch.others.emergency_at.max(perch.emergency_at));
                let theirs =
                    Some(&self.neighbours[&to]).filter(|it| it.shares_mast).map(|it| it.emergency_at);
                own.max(theirs).map(|at| at + LULL_EXCHANGES * self.timing.exchange)
            }
            _ => None,
        };
        let waits = [
            lull,
            (priority > Priority::Emergency).then_some(perch.others.away_until),
            can_wait.then_some(perch.others.quiet_until),
            perch.expects.filter(|it| it.1 <= priority).map(|it| it.0),
        ];
        waits.into_iter().flatten().fold(perch.listens_until[usize::from(can_wait)], Instant::max)
    }

    /// An answer waits while another modem is receiving what is as urgent. What it answers has arrived anyway.
    pub(in crate::station) fn may_answer(&self, lane: Lane) -> bool {
        self.perch.others.receives.is_none_or(|other| other > Priority::of(lane).min(Priority::Expedited))
    }

    /// A grant promises a hearing, which another modem's exchange would spoil.
    pub(in crate::station) fn may_grant(&self, lane: Lane) -> bool {
        self.may_answer(lane)
            && self.may_listen(lane)
            && self.perch.others.busy_with.is_none_or(|other| other > Priority::of(lane))
    }

    /// A stream of urgent turns from others, or of replays, must not keep the mast from a modem that has claimed it.
    pub(in crate::station) fn may_listen(&self, lane: Lane) -> bool {
        self.perch.others.claimed_for.is_none_or(|other| other > Priority::of(lane).min(Priority::Expedited))
    }

    pub(in crate::station) fn may_cover(&self) -> bool {
        least(self.perch.others.busy_with, self.perch.others.may_receive).is_none()
    }

    /// Whether a neighbour's other modems are likely to be deafening it.
    pub(in crate::station) fn is_often_deaf(&self, now: Instant, member: Member) -> bool {
        let neighbour = &self.neighbours[&member];
        neighbour.shares_mast
            && now - neighbour.missed_at().max(neighbour.emergency_at) < BUSY_EXCHANGES * self.timing.exchange
    }
}
