//! Which urgent batches go at a quicker rate. A brief frame at home *heralds* one, and it follows at once, unasked.
//!
//! The sender chooses the dial, as a path is as strong one way as the other. `heralded` is the turn itself.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Due};
use harbor_modem::Dial;

use crate::access::Priority;
use crate::station::schedule::Bid;
use crate::station::turns::{BACKLOG_AGE, batch_bytes, queue_bytes};
use crate::station::{Shared, Station, Task, Turn};
use crate::wire::aside::Herald;
use crate::wire::frame::{Body, WINDOW};
use crate::wire::{Member, brief};

/// A herald is one more frame that may be lost.
const HERALD_CHANCE: f64 = 0.95;
/// Besides its own time, a miss costs that of so many control frames.
const MISS_CONTROLS: f64 = 3.0;
/// Whoever misses a herald can't sense the turn, and would spoil it on the home frequency. So a channel of more members than
/// this goes aside, unless that takes the second many times as long. Smaller ones are trunks, whose neighbours would disturb them there.
const TRUNK_MEMBERS: usize = 6;
const HOME_HARM: f64 = 1.3;
/// The longest turn in full frames at home: of urgent receipts, of emergencies, and of those that are this overdue.
const RECEIPT_TURN: f64 = 0.7;
const EMERGENCY_TURN: f64 = 1.5;
const OVERDUE_TURN: f64 = 3.0;
const OVERDUE: Duration = Duration::from_secs(2);
/// The most that the header, the poll and the check add to a fragment.
pub(super) const FRAMING_BYTES: usize = 10;

impl Station {
    pub(in crate::station) fn is_trunk(&self) -> bool {
        self.members.len() <= TRUNK_MEMBERS
    }

    /// Whether heralded turns usually go on side frequencies.
    pub(super) fn heralds_aside(&self) -> bool {
        self.spec.sides > 0 && !self.is_trunk()
    }

    /// From a herald's end until the first frame. A host that was too slow to retune has longer at the next try.
    pub(super) fn herald_lead(&self, misses: u32) -> Duration {
        self.lead_in().max(self.sides.home.1.slot * (1 + misses.min(2)) / 2)
    }

    /// From the first of so many frames until the end of their answer.
    pub(super) fn heralded_time(&self, dial: Dial, frames: u32, last_bytes: usize) -> Duration {
        let (spec, timing) = self.sides.pace(dial);
        let last = match last_bytes + FRAMING_BYTES {
            bytes if bytes <= spec.most_bytes => spec.airtime(bytes),
            _ => timing.frame + timing.control,
        };
        let answer = self.disk_wait(Lane::Emergency) + spec.turnaround() + timing.slot + timing.control;
        timing.frame * (frames - 1) + last + answer
    }

    /// Turns the urgent bids that would gain by it into heralds.
    pub(in crate::station) fn hasten(
        &self,
        now: Instant,
        bids: &mut [Bid],
        backlog: &dyn Backlog,
        shared: &Shared,
    ) {
        if !self.spec.retunes() || !brief::has_heralds(self.members.len()) {
            return;
        }
        bids.iter_mut().for_each(|bid| _ = self.fit_herald(now, bid, backlog, shared));
        // Prompt news can't ride on those turns, and the routes of emergencies depend on it.
        let is_backlog = |bid: &Bid| {
            bid.is_heralded()
                && bid.claim.priority == Priority::Emergency
                && bid.claim.due.plus(BACKLOG_AGE) <= Due::at(now)
        };
        if bids.iter().any(is_backlog) {
            let is_prompt =
                |bid: &&mut Bid| bid.task == Task::Announce && bid.claim.priority == Priority::Control;
            for news in bids.iter_mut().filter(is_prompt) {
                (news.claim.priority, news.claim.due) = (Priority::Emergency, Due(i32::MIN));
            }
        }
    }

    /// Takes the dial on which the batch is likely to be across soonest, with the repeats that fades will cost.
    fn fit_herald(&self, now: Instant, bid: &mut Bid, backlog: &dyn Backlog, shared: &Shared) -> Option<()> {
        let Task::Send(to, lane) = bid.task else { return None };
        let path = self.sides.paths.get(&to).filter(|path| lane.is_urgent() && !path.stays_home(now))?;
        let batch = self.sending(to, lane).map(|place| &self.outbound[place]);
        let queued = self.queue(to, lane, backlog).filter(|_| batch.is_none_or(|it| it.is_untried()));
        let bytes = batch.map_or(0, |it| batch_bytes(it, self.spec.most_bytes))
            + queued.as_ref().map_or(0, queue_bytes);
        (bytes > 0 && batch.is_none_or(|it| !it.is_slowed)).then_some(())?;

        let (each, control) = (self.bytes_a_frame(), self.timing.control);
        // Among hidden terminals, a turn at home would open with a request.
        let is_contested = self.neighbours[&to].has_hidden_terminals && self.contention.fears_hidden(now);
        let time = |dial: Dial, frames: u32| match (bytes - (frames as usize - 1) * each).min(each) {
            last if dial != Dial::HOME => {
                control + self.herald_lead(0) + self.heralded_time(dial, frames, last)
            }
            last => {
                self.timing.frame * (frames - 1)
                    + self.spec.airtime(last)
                    + control * if is_contested { 3 } else { 1 }
            }
        };
        let wanted = (bytes.div_ceil(each) as u32).min(WINDOW / 2);
        let cost = |dial: Dial| {
            let heard = if dial == Dial::HOME { 1.0 } else { HERALD_CHANCE };
            let chance = heard * path.chance(now, &self.spec, dial, bid.claim.misses)?;
            let harm = if dial.side == 0 && self.heralds_aside() { HOME_HARM } else { 1.0 };
            let each_try = time(dial, wanted).mul_f64(harm) + control.mul_f64(MISS_CONTROLS * (1.0 - chance));
            Some(each_try.as_secs_f64() / chance)
        };
        let sides = [0].into_iter().chain(self.herald_side(now, bid, to, shared));
        let dials =
            sides.flat_map(|side| (0..=self.spec.rungs).map(move |rung| Dial { side, rung, softer_db: 0 }));
        let (dial, _) =
            dials.filter_map(|dial| Some((dial, cost(dial)?))).min_by(|a, b| a.1.total_cmp(&b.1))?;

        let longest = self.timing.frame.mul_f64(match lane {
            Lane::Emergency if bid.claim.due.plus(OVERDUE) <= Due::at(now) => OVERDUE_TURN,
            Lane::Emergency => EMERGENCY_TURN,
            _ => RECEIPT_TURN,
        });
        let frames = wanted.min((longest.div_duration_f64(self.sides.pace(dial).1.frame) as u32).max(1));
        (dial != Dial::HOME).then(|| (bid.dial, bid.frames, bid.airtime) = (dial, frames, time(dial, frames)))
    }

    /// A free side frequency, and another after each miss.
    fn herald_side(&self, now: Instant, bid: &Bid, to: Member, shared: &Shared) -> Option<u8> {
        (self.heralds_aside() && self.has_side_duty(now, bid.claim.priority)).then_some(())?;
        let mut free = self.free_sides(now, now + self.timing.control, to, shared);
        free.retain(|&side| side <= Herald::MOST_SIDE);
        free.get(bid.claim.misses as usize % free.len().max(1)).copied()
    }

    /// Makes the batch, so as to know how long it takes.
    pub(in crate::station) fn herald(
        &mut self,
        now: Instant,
        bid: Bid,
        turn @ Turn { to, lane, .. }: Turn,
        backlog: &mut dyn Backlog,
    ) -> Option<Body> {
        if self.sending(to, lane).is_none_or(|place| self.outbound[place].is_untried()) {
            self.fill_batch(now, bid, turn, backlog);
        }
        let batch = &self.outbound[self.sending(to, lane)?];
        let (frames, last) = (1..).zip(batch.unsent().take(bid.frames as usize)).last()?;
        let lasts =
            self.herald_lead(batch.misses) + self.heralded_time(bid.dial, frames, batch.bytes_of(last));
        Some(Body::Herald(Herald::new(lane, bid.dial, lasts, self.timing.frame)))
    }
}
