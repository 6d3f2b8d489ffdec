//! Side turns: a request and its grant at home, and then the turn on another frequency, or at a quicker rate.
//!
//! `asking` is what a station does at home to get one, `granting` what it does when it is asked, and `away` the turn itself.
//! Urgent batches ask nobody, and have `heralds`.

mod asking;
mod away;
mod granting;
mod heralded;
mod heralds;

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Event};
use harbor_modem::{Dial, Reception, Spec, Statement};
use harbor_region::{Channel, ChannelId};

use self::away::Away;
use super::turns::{batch_bytes, queue_bytes};
use super::{Poll, Shared, Station};
use crate::access::Timing;
use crate::access::duty::Duty;
use crate::side::bookings::Bookings;
use crate::side::path::{Noise, Path};
use crate::wire::Member;
use crate::wire::aside::{self, Aside};
use crate::wire::frame::{Body, Frame};

const TURN: Duration = Duration::from_secs(2);
const HOME_TURN: Duration = Duration::from_secs(1);
/// Others' side turns are taken to go on for so many turns' time after the last that was heard of.
const NEAR_TURNS: u32 = 5;
/// However slow the rate, a turn has room for so many frames.
const LEAST_FRAMES: u32 = 2;
/// An emergency that still has no batch after this is waiting for duty, and keeps no modem at home.
const RECALLS_FOR: Duration = Duration::from_secs(10);
/// The home channel's load is a mean over about this long.
const LOAD_SPAN: Duration = Duration::from_secs(8);

pub(super) struct Sides {
    /// The station's own are those of its dial.
    pub home: (Spec, Timing),
    /// The side frequencies, best first.
    order: Vec<u8>,
    /// Only if they lie in a sub-band with an allowance of its own.
    duty: Option<Duty>,
    bookings: Bookings,
    paths: BTreeMap<Member, Path>,
    noise: Noise,
    /// The last frame was a request between two others: when it ended, they, its first frequency and its likely length.
    overheard: Option<(Instant, [Member; 2], u8, Duration)>,
    /// When a side turn was last asked for or granted here, and the same for one of many texts.
    turn_heard_at: Option<Instant>,
    texts_heard_at: Option<Instant>,
    /// The share of the home channel's time that requests and grants have lately taken, as of the last of them.
    load: f64,
    away: Option<Away>,
}

impl Sides {
    pub fn new(id: ChannelId, channel: &Channel, home: (Spec, Timing), shared: &Shared) -> Self {
        Self {
            home,
            order: shared.atlas.palette.order(&shared.plan.region, id, shared.me),
            duty: channel.aside().map(|aside| Duty::new(&aside, &home.1)),
            bookings: Bookings::new(home.0.sides),
            paths: BTreeMap::new(),
            noise: Noise::default(),
            overheard: None,
            turn_heard_at: None,
            texts_heard_at: None,
            load: 0.0,
            away: None,
        }
    }

    pub fn restate(&mut self, now: Instant, statement: &Statement) {
        self.duty.iter_mut().for_each(|duty| duty.restate(now, statement));
    }

    fn pace(&self, dial: Dial) -> (Spec, Timing) {
        let spec = self.home.0.at(dial);
        (spec, Timing::new(&spec, spec.slot, spec.turnaround() + spec.slot))
    }

    /// The most time for frames in one turn. An emergency may have to wait that out: any, if the turn is on the home
    /// frequency, and otherwise one for either end.
    pub fn turn(&self, side: u8) -> Duration {
        let (least, frames) = if side == 0 { (HOME_TURN, 1) } else { (TURN, 2) };
        least.max(self.home.1.frame * frames)
    }

    fn turn_frames(&self, dial: Dial) -> u32 {
        (self.turn(dial.side).div_duration_f64(self.pace(dial).1.frame) as u32)
            .clamp(LEAST_FRAMES, aside::MOST_FRAMES)
    }

    fn load(&self, now: Instant) -> f64 {
        self.turn_heard_at.map_or(0.0, |at| self.load * (-(now - at).div_duration_f64(LOAD_SPAN)).exp())
    }

    /// The time that a turn on a side frequency has for repeats, and seldom needs all of.
    fn spare(&self, dial: Dial) -> Duration {
        let timing = self.pace(dial).1;
        if dial.side > 0 { timing.frame + timing.control + 2 * timing.answer } else { Duration::ZERO }
    }

    /// Whether others have side turns, or may have had unheard.
    pub fn are_near(&self, now: Instant) -> bool {
        self.turn_heard_at.is_some_and(|at| now - at < NEAR_TURNS * self.turn(1))
    }
}

impl Station {
    pub(super) fn dial(&self) -> Dial {
        self.sides.away.as_ref().map_or(Dial::HOME, |away| away.dial)
    }

    /// The lane of the turn that it is in, if that was heralded.
    pub(super) fn heralded(&self) -> Option<Lane> {
        Some(self.sides.away.as_ref()?.heralded?.lane)
    }

    /// It has followed another's herald, as a deputy.
    pub(super) fn is_standing_by(&self) -> bool {
        self.sides.away.as_ref().is_some_and(|away| away.role == away::Role::StandsBy)
    }

    pub fn is_away(&self) -> bool {
        self.sides.away.is_some()
    }

    /// Until then it is away, or will be if a request is granted. Zero if neither.
    pub(super) fn will_be_away_until(&self, now: Instant) -> Instant {
        let is_granting = |poll| matches!(poll, Poll::Request { granted, .. } if matches!(granted.aside, Some(Aside::Granted { .. })));
        let granting = self.owed.iter().filter(|owed| is_granting(owed.poll));
        let granting = granting.map(|owed| owed.ready_at + self.timing.answer);
        let asking = self.awaited.iter().filter(|awaited| awaited.is_aside).map(|awaited| awaited.until);
        let all = granting.chain(asking).chain(self.heralded().is_none().then(|| self.away_until()));
        all.filter(|&until| until > now).max().unwrap_or_default()
    }

    pub fn side_duty(&self) -> Option<&Duty> {
        self.sides.duty.as_ref()
    }

    pub(super) fn duty_on(&self, side: u8) -> &Duty {
        self.side_duty().filter(|_| side > 0).unwrap_or(&self.duty)
    }

    pub(super) fn duty_on_mut(&mut self, side: u8) -> &mut Duty {
        self.sides.duty.as_mut().filter(|_| side > 0).unwrap_or(&mut self.duty)
    }

    /// Whether any of the node's modems has one to send, which keeps them all at home.
    fn has_emergency(&self, now: Instant, backlog: &dyn Backlog) -> bool {
        self.perch.others.has_emergency
            || self.outbound.iter().any(|batch| batch.is_emergency_for(batch.to))
            || backlog
                .queues()
                .iter()
                .any(|queue| queue.lane == Lane::Emergency && now - queue.since < RECALLS_FOR)
    }

    /// What waits for a neighbour in a lane. A batch that only needs a poll counts too.
    fn waiting_bytes(&self, to: Member, lane: Lane, backlog: &dyn Backlog) -> usize {
        let begun = self
            .sending(to, lane)
            .map(|place| batch_bytes(&self.outbound[place], self.spec.most_bytes).max(1));
        begun.unwrap_or(0) + self.queue(to, lane, backlog).as_ref().map_or(0, queue_bytes)
    }

    /// Only the heralded among side turns go at full power, and so show the path.
    pub(super) fn measure(
        &mut self,
        now: Instant,
        from: Member,
        reception: Option<Reception>,
        shared: &mut Shared,
    ) {
        let shows_path = |it: &Reception| it.dial.side == 0 || self.heralded().is_some();
        let is_known = self.spec.retunes() && usize::from(from) < self.members.len();
        let Some(reception) = reception.filter(|it| is_known && shows_path(it)) else { return };
        let path = self.sides.paths.entry(from).or_default();
        path.hear(now, self.sides.noise.snr_db(reception) - self.spec.gain_db(reception.dial));
        let weakness = shared.atlas.has_twin(self.id, from).then(|| path.poll_weakness(&self.spec)).flatten();
        shared.events.extend(weakness.map(|steps| Event::Weak(self.contact(from), steps)));
    }

    /// For every frame at home, this modem's own too.
    pub(super) fn note_bookings(&mut self, now: Instant, frame: &Frame, hears_addressee: bool) {
        let (sides, ends) = (&mut self.sides, [frame.from, frame.to]);
        sides.overheard = None;
        if frame.is_named() {
            sides.bookings.note_return(frame.from);
        }
        if let Body::Herald(herald) = frame.body
            && self.spec.retunes()
        {
            sides.bookings.book(now, ends, herald.dial.side, now + herald.lasts(self.timing.frame));
        }
        let (Body::Rts { asked: turn, .. } | Body::Cts { granted: turn, .. }) = frame.body else { return };
        let lasts = match turn.aside.filter(|_| self.spec.retunes()) {
            None => return,
            Some(Aside::Granted { dial, .. }) => {
                let lasts =
                    turn.lasts(self.timing.frame).min(2 * sides.turn(dial.side) + 2 * self.timing.frame);
                sides.bookings.book(now, ends, dial.side, now + lasts.saturating_sub(sides.spare(dial)));
                lasts
            }
            Some(Aside::Proposed([side, _])) => {
                let quickest = Dial { side: side.min(self.spec.sides), rung: self.spec.rungs, softer_db: 0 };
                let lasts =
                    sides.pace(quickest).1.frame * (1 + turn.frames().min(sides.turn_frames(quickest)));
                match hears_addressee {
                    _ if ends.contains(&self.me) => {}
                    true => sides.overheard = Some((now, ends, quickest.side, lasts)),
                    false => sides.bookings.book(now, ends, quickest.side, now + self.timing.answer + lasts),
                }
                lasts
            }
        };
        sides.load = sides.load(now) + self.timing.control.div_duration_f64(LOAD_SPAN);
        sides.turn_heard_at = Some(now);
        if turn.lane == Lane::Text && lasts > sides.turn(self.spec.sides) / 2 {
            sides.texts_heard_at = Some(now);
        }
    }

    /// A frame that can't be read, just after a request, was probably its grant.
    pub(super) fn presume_grant(&mut self, now: Instant) {
        // In a wave it may also have been a herald, and the turn after that can't be sensed.
        if self.spec.rungs > 0 && self.contention.is_quiet(now) && !self.heralds_aside() {
            self.sides.bookings.book(now, [self.me; 2], 0, now + self.timing.control * 3 / 2);
        }
        if let Some((_, ends, side, lasts)) =
            self.sides.overheard.take().filter(|it| now - it.0 < self.timing.answer)
        {
            self.sides.bookings.book(now, ends, side, now + lasts);
        }
    }
}
