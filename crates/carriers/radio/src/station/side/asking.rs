//! Which turns go aside, what waits at home for those who are away, and which silences that explains.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Due};
use harbor_modem::Dial;
use rand::RngExt;

use crate::access::{Priority, SHORT_BYTES};
use crate::station::schedule::Bid;
use crate::station::turns::queue_bytes;
use crate::station::{Awaited, Shared, Station, Task};
use crate::wire::Member;
use crate::wire::aside::Aside;
use crate::wire::frame::Reservation;

/// A queue asks once its frames times its wait come to this, when requests and grants take the second share of the time.
const PRICE_FRAME_S: f64 = 200.0;
const PRICED_LOAD: f64 = 0.25;
const LONGEST_WAIT_S: f64 = 60.0;
/// Mail that isn't due counts for so much, and may wait longer in proportion.
const UNDUE_WEIGHT: f64 = 0.2;
/// Receipts and bulk that aren't due wait until no long turn of texts has been heard of for this long.
const UNDUE_YIELDS_FOR: Duration = Duration::from_secs(15);
/// A backlog at another of its node's modems may keep a neighbour deaf this long. Urgent mail tries other ways much sooner.
const DEAF_FOR: Duration = Duration::from_secs(15);
/// A neighbour that is probably away is asked again after this part of a turn.
const ABSENCE_PAUSE: Range<f64> = 0.1..0.8;

impl Station {
    /// Turns the bids that are worth it into requests for side turns, and puts off those that an absence would spoil.
    pub(in crate::station) fn put_aside(&mut self, now: Instant, bids: &mut [Bid], backlog: &dyn Backlog) {
        if !self.spec.retunes() {
            return;
        }
        for bid in bids.iter_mut() {
            // Where all hear all, an urgent poll that could be read shows that no turn is on.
            let is_free = match bid.task {
                Task::Answer(poll) => {
                    poll.lane().is_urgent() && bid.claim.follows.is_some() && !self.is_partial
                }
                Task::Send(_, Lane::Emergency) => {
                    bid.claim.follows.is_some() || self.contention.distrusts_bookings(now)
                }
                _ => false,
            };
            if is_free {
                continue;
            }
            let (priority, bookings) = (bid.claim.priority, &self.sides.bookings);
            let mut not_before = bookings.home_until();
            if bid.claim.follows.is_none() {
                // A deputy may take an emergency, unless it is standing by in a brief turn.
                let waits = |&peer: &Member| {
                    priority > Priority::Emergency
                        || bid.claim.misses > 0
                        || bookings.away_until(peer) < now + self.timing.frame / 2
                        || !self.neighbours[&peer].has_deputy
                };
                not_before = not_before
                    .max(bid.task.peer().filter(waits).map_or(Instant::ZERO, |it| bookings.away_until(it)));
                let mast = self.perch.others;
                if let Some(heard_at) = self.sides.texts_heard_at.filter(|_| priority == Priority::Background)
                {
                    not_before = not_before.max(heard_at + UNDUE_YIELDS_FOR);
                }
                if let Task::Send(to, lane) = bid.task
                    && let Some(free_at) = self.fit_aside(now, bid, (to, lane), backlog)
                {
                    not_before = not_before.max(free_at).max(mast.quiet_until).max(self.worth_at(
                        now,
                        bid,
                        (to, lane),
                        backlog,
                    ));
                    bid.ready_at = bid.ready_at.max(if self.has_emergency(now, backlog) {
                        now + self.timing.frame
                    } else {
                        now
                    });
                }
            }
            (bid.claim.not_before, bid.ready_at) = (not_before, bid.ready_at.max(not_before));
        }
    }

    /// When a queue has waited long enough to be worth a request. Every request takes as long, so the waits of all mail are
    /// least if each queue asks when its size times its wait reaches one price. That rises steeply with the home channel's load.
    fn worth_at(
        &self,
        now: Instant,
        bid: &Bid,
        (to, lane): (Member, Lane),
        backlog: &dyn Backlog,
    ) -> Instant {
        let (queue, batch) =
            (self.queue(to, lane, backlog), self.sending(to, lane).map(|place| &self.outbound[place]));
        // Nothing of a batch counts until all of it has come.
        let bytes = queue.as_ref().map_or(0, queue_bytes) + batch.map_or(0, |it| it.bytes());
        let weight = if bid.claim.due > Due::at(now) { UNDUE_WEIGHT } else { 1.0 };
        let frames = weight * bytes as f64 / self.bytes_a_frame() as f64;
        let price = PRICE_FRAME_S * (self.sides.load(now) / PRICED_LOAD).powi(4);
        let wait = Duration::from_secs_f64((price / frames.max(0.01)).min(LONGEST_WAIT_S / weight));
        let since = queue
            .filter(|_| batch.is_none())
            .map_or(Instant::ZERO, |it| it.since)
            .max(self.neighbours[&to].served_at);
        // The load falls by itself once the channel is silent.
        if since + wait > now { (since + wait).min(now + self.sides.turn(1)) } else { Instant::ZERO }
    }

    /// Gives when to ask, if the turn goes aside.
    fn fit_aside(
        &self,
        now: Instant,
        bid: &mut Bid,
        (to, lane): (Member, Lane),
        backlog: &dyn Backlog,
    ) -> Option<Instant> {
        let bytes = (!lane.is_urgent()).then(|| self.waiting_bytes(to, lane, backlog))?;
        let path = self.sides.paths.get(&to);
        // A modem that comes home would not sense a long frame there.
        (bytes > if self.sides.are_near(now) { 0 } else { SHORT_BYTES }
            && path.is_none_or(|it| !it.stays_home(now)))
        .then_some(())?;
        let free_at =
            self.sides.bookings.first_free_at(now).filter(|_| self.has_side_duty(now, bid.claim.priority));
        let side = u8::from(free_at.is_some());
        let dial = path.and_then(|it| it.dial(&self.spec, side)).unwrap_or(Dial {
            side,
            rung: self.spec.rungs,
            softer_db: 0,
        });
        (!dial.meets(Dial::HOME)).then_some(())?;

        let frame = self.sides.pace(dial).1.frame;
        let affordable = self.duty_on(side).available(now, bid.spends_as).div_duration_f64(frame) as u32;
        let frames = (bytes as f64 / self.bytes_a_frame() as f64).min(self.sides.turn_frames(dial).into());
        bid.frames = (frames.ceil() as u32).min(affordable.max(1));
        bid.aside_eighths = (8.0 * frames.min(bid.frames.into())).ceil() as u16;
        // The request is all that the home's allowance pays for, if the sides have their own.
        bid.airtime = self.timing.control
            + if side > 0 && self.sides.duty.is_some() { Duration::ZERO } else { frame.mul_f64(frames) };
        // The frequency must be free only when the grant ends.
        Some(Instant::ZERO + (free_at.unwrap_or_default() - (Instant::ZERO + 2 * self.timing.control)))
    }

    /// Sides that share the home's allowance are no worse a place to spend the last of it.
    pub(super) fn has_side_duty(&self, now: Instant, priority: Priority) -> bool {
        self.sides.duty.as_ref().is_none_or(|duty| duty.available(now, priority) >= self.sides.turn(1))
    }

    /// The side frequencies that are free by then for a turn with this neighbour, best first.
    pub(super) fn free_sides(&self, now: Instant, by: Instant, peer: Member, shared: &Shared) -> Vec<u8> {
        let own = |member: Member| shared.atlas.palette.own(self.id, self.contact(member).peer);
        // Others nearby have much the same order, and may have been granted its first unheard.
        let mut order = self.sides.order.clone();
        let better = order.len().div_ceil(2);
        order[..better].rotate_left((self.luck >> 8) as usize % better.max(1));
        let mut sides = Vec::new();
        for side in [own(peer), own(self.me)].into_iter().flatten().chain(order) {
            let is_free = self.sides.bookings.free_at(now, side).is_some_and(|at| at <= by);
            sides.extend((is_free && !sides.contains(&side)).then_some(side));
        }
        sides
    }

    pub(in crate::station) fn ask_aside(
        &self,
        now: Instant,
        bid: Bid,
        to: Member,
        lane: Lane,
        shared: &Shared,
    ) -> Reservation {
        let mut free = self.free_sides(now, now + 2 * self.timing.control, to, shared);
        free.retain(|_| self.has_side_duty(now, bid.claim.priority));
        let first = free.first().copied().unwrap_or(0);
        let aside = Aside::Proposed([first, free.get(1).copied().unwrap_or(first)]);
        Reservation { lane, eighths: bid.aside_eighths, aside: Some(aside) }
    }

    /// Whether a request that waits in the modem proposes a frequency that has since been granted to others.
    pub(in crate::station) fn is_overtaken(&self, now: Instant, asked: Reservation) -> bool {
        let Some(Aside::Proposed([side @ (1..), _])) = asked.aside else { return false };
        let is_busy = |at| at > now + 2 * self.timing.control;
        self.sides.bookings.free_at(now, side).is_some_and(is_busy)
            && !self.sides.bookings.first_free_at(now).is_none_or(is_busy)
    }

    /// A poll at home has gone unanswered. True if that says nothing of the neighbour, which is probably away.
    pub(in crate::station) fn excuse_absence(
        &mut self,
        now: Instant,
        Awaited { task, from, since, .. }: Awaited,
        shared: &mut Shared,
    ) -> bool {
        let is_ordinary = matches!(task, Task::Send(_, lane) | Task::Ask(_, lane, _) if !lane.is_urgent());
        let is_booked = self.sides.bookings.away_until(from) > since;
        let is_excused = is_ordinary
            && self.sides.are_near(now)
            && (is_booked || self.sides.paths.entry(from).or_default().excuse());
        let pause = self.sides.turn(self.spec.sides);
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return false };
        let aside = if self.sides.are_near(now) { 2 * self.sides.turn(1) } else { Duration::ZERO };
        neighbour.may_be_away_for = if neighbour.shares_mast { aside.max(DEAF_FOR) } else { aside };
        if is_excused {
            shared.drops.add("request to an absent modem", 1);
            neighbour.busy_until = now + pause.mul_f64(shared.rng.random_range(ABSENCE_PAUSE));
            self.turn = None;
            self.contention.resume(now);
        }
        is_excused
    }

    pub(in crate::station) fn note_presence(&mut self, member: Member) {
        self.sides.paths.entry(member).and_modify(|path| path.note_answer());
    }
}
