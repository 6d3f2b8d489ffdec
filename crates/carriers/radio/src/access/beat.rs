//! A common beat for long turns, on a crowded channel that no member hears all of.
//!
//! There, a member that is hearing one turn misses the grant of the next, and spoils it. One between two hidden senders
//! never finds the air clear. Both end if all long turns stop together, so time goes in *bars*:
//!
//! | frames of a bar | for |
//! | --- | --- |
//! | the first 6 | requests for long turns, which begin at once. The oldest and longest queues ask first |
//! | up to 31 | those turns, and any others that fit between them |
//! | the last 7 | their repeats, and short turns |
//!
//! Each grant says how far its bar has gone, so nobody needs a clock or a leader. A beat lapses with its long turns.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Due;

use super::nav::Exchange;
use super::{Priority, Timing};
use crate::wire::Member;
use crate::wire::frame::{Body, Frame, Reservation};

const BAR_FRAMES: u32 = 38;
const ASKING_FRAMES: u32 = 6;
/// The most that a grant can say.
pub const LONG_FRAMES: u32 = 31;
pub const SHORT_FRAMES: u32 = 3;
/// An emergency may have to outwait a hidden turn, so slower channels have no beat.
const LONGEST_TURN: Duration = Duration::from_secs(20);
/// Nor have those whose frames are as short as this many control frames, as too few requests would fit.
const LEAST_FRAME: u32 = 5;

/// A turn of texts with so many frames shows a backlog, and keeps the beat for so many bars.
const BACKLOG_FRAMES: u32 = 11;
const KEPT_BARS: u32 = 8;
/// After so many more, the members' clocks may have drifted apart.
const REMEMBERED_BARS: u32 = 40;
/// Of a grant's 16 bits, these give the part of the bar that has gone, and the rest name the beat.
const PART_BITS: u32 = 10;
/// Polls and emergencies make a turn overrun its grant by up to about so many frames.
const OVERRUN_FRAMES: f64 = 1.5;

/// Texts that fell due this much before those of other requests ask about as early as a queue of twice the length does.
const OLDER_S: f64 = 200.0;
/// A few that are older by this much need not wait for the long turns to begin.
const FAR_OLDER_S: f64 = 500.0;
/// A queue of this length that has waited so long asks in the middle of the time for that.
const USUAL_FRAMES: f64 = 44.0;
const USUAL_BARS: f64 = 10.0;
const STEEPNESS: f64 = 0.8;
/// The part of that time which is left to chance, so that equal queues seldom ask together.
const CHANCE: f64 = 0.2;
/// The usual due time follows about so many requests.
const FOLLOWED_REQUESTS: f64 = 8.0;

/// What waits for one neighbour, in one lane.
#[derive(Clone, Copy)]
pub struct Demand {
    pub to: Member,
    pub frames: f64,
    pub due: Due,
    pub priority: Priority,
    pub unserved: Duration,
}

pub struct Beat {
    timing: Timing,
    me: Member,
    /// Its name, and the end of one of its bars. Where two meet, the higher name wins.
    time: Option<(u16, Instant)>,
    kept_until: Instant,
    /// Of others' latest long requests. With its own, a modem that is starved would take that for usual.
    usual_due: Option<f64>,
    /// Until when each neighbour receives an ordinary turn that this modem can't sense.
    receivers: BTreeMap<Member, Instant>,
    /// A frame that could not be read may have been a grant that lasts until then.
    noisy_until: Instant,
    /// The neighbour with whom this modem has the bar, and until when: as the sender, and as the receiver.
    won: (Member, Instant),
    granted: (Member, Instant),
    missed_at: Instant,
}

impl Beat {
    /// `None` where it would not pay.
    pub fn new(timing: Timing, me: Member) -> Option<Self> {
        let suits =
            timing.frame * LONG_FRAMES <= LONGEST_TURN && timing.frame >= LEAST_FRAME * timing.control;
        suits.then(|| Self {
            timing,
            me,
            time: None,
            kept_until: Instant::ZERO,
            usual_due: None,
            receivers: BTreeMap::new(),
            noisy_until: Instant::ZERO,
            won: Default::default(),
            granted: Default::default(),
            missed_at: Instant::ZERO,
        })
    }

    pub fn is_kept(&self, now: Instant) -> bool {
        now < self.kept_until
    }

    fn frames(&self, count: u32) -> Duration {
        self.timing.frame * count
    }

    pub fn bar(&self) -> Duration {
        self.frames(BAR_FRAMES)
    }

    /// How much of its bar has gone by then.
    fn gone(&self, at: Instant) -> Duration {
        let end_us = self.time.map_or(0, |(_, end)| end.as_micros());
        let since_us = at.as_micros().wrapping_sub(end_us).cast_signed();
        Duration::from_micros(since_us.rem_euclid(self.bar().as_micros() as i64).cast_unsigned())
    }

    /// How long it is until so many frames of this bar have gone.
    fn until(&self, at: Instant, frames: u32) -> Duration {
        self.frames(frames).saturating_sub(self.gone(at))
    }

    fn is_asking(&self, now: Instant) -> bool {
        self.gone(now) < self.frames(ASKING_FRAMES + 1)
    }

    /// For a grant that is about to go. It errs low, so following whoever is furthest on never makes the beat race.
    pub fn tell(&self, now: Instant) -> Option<[u8; 2]> {
        let part = self.gone(now + self.timing.control).div_duration_f64(self.bar());
        self.time
            .map(|(name, _)| (name << PART_BITS | (part * f64::from(1 << PART_BITS)) as u16).to_be_bytes())
    }

    fn forget_if_stale(&mut self, now: Instant) {
        if now - self.kept_until > self.bar() * REMEMBERED_BARS && self.time.take().is_some() {
            self.usual_due = None;
        }
    }

    /// A neighbour asks for this while others keep the channel busy. `luck` is random.
    pub fn begin_for(&mut self, now: Instant, asked: Reservation, luck: u32) {
        self.forget_if_stale(now);
        if shows_backlog(asked) {
            self.time.get_or_insert((luck as u16 >> PART_BITS, now));
            self.kept_until = now + self.bar() * KEPT_BARS;
        }
    }

    /// A frame has ended, this modem's own or another's.
    pub fn observe(&mut self, now: Instant, frame: &Frame) {
        self.forget_if_stale(now);
        let (Body::Rts { asked: turn, .. } | Body::Cts { granted: turn, .. }) = frame.body else { return };
        if let Some(told) = frame.beat.filter(|_| frame.from != self.me).map(u16::from_be_bytes) {
            let (name, part) = (told >> PART_BITS, f64::from(told) / f64::from(1 << PART_BITS));
            let end = now + self.bar().mul_f64(1.0 - part.fract());
            let is_further_on = self.gone(end) > self.bar() / 2;
            if self.time.is_none_or(|(ours, _)| name > ours || name == ours && is_further_on) {
                (self.time, self.kept_until) = (Some((name, end)), self.kept_until.max(now));
            }
        }
        // A pair that has the air to itself needs no beat.
        let is_others = frame.from != self.me && (frame.to != self.me || frame.beat.is_some());
        if is_others && shows_backlog(turn) && self.time.is_some() {
            self.kept_until = now + self.bar() * KEPT_BARS;
        }
        match frame.body {
            _ if turn.lane.is_urgent() || turn.frames() <= SHORT_FRAMES || !self.is_kept(now) => {}
            Body::Rts { overdue_s, .. } if turn.lane == Lane::Text && frame.from != self.me => {
                let due = f64::from(Due::at(now).0) - f64::from(overdue_s);
                let usual = self.usual_due.get_or_insert(due);
                *usual += (due - *usual) / FOLLOWED_REQUESTS;
            }
            Body::Cts { .. } if frame.to == self.me => {
                self.won = (frame.from, now + self.until(now, BAR_FRAMES - 2))
            }
            Body::Cts { .. } if frame.from == self.me => {
                self.granted = (frame.to, now + turn.lasts(self.timing.frame))
            }
            _ => {}
        }
    }

    /// A neighbour has answered a hidden sender's ordinary frame, and awaits more until then. If it awaits none, that
    /// sender still has time to ask again.
    pub fn reserve(&mut self, now: Instant, receiver: Member, exchange: Exchange, until: Instant) {
        let overrun = self.timing.frame.mul_f64(OVERRUN_FRAMES).min(exchange.lasts / 4);
        self.receivers.retain(|_, until| *until > now);
        self.receivers.insert(receiver, (until + overrun).max(now + self.timing.answer));
    }

    /// Emergencies and answers don't wait for this. They spoil a frame or two, which are repeated.
    pub fn reserved_until(&self) -> Instant {
        self.receivers.values().copied().max().unwrap_or(Instant::ZERO)
    }

    /// Two neighbours may both receive. The second grant spoils one frame, which a long turn is worth.
    pub fn may_grant(&self, now: Instant, sender: Member, asked: Reservation) -> bool {
        let has_bar = self.granted.0 == sender && now < self.granted.1;
        now >= self.reserved_until()
            || asked.lane == Lane::Emergency
            || asked.frames() > SHORT_FRAMES && (self.is_asking(now) || has_bar)
    }

    /// As much of an ordinary request as fits the bar.
    pub fn fit(&self, now: Instant, asked: Reservation) -> Reservation {
        let [long, short] = [LONG_FRAMES, BAR_FRAMES]
            .map(|end| self.until(now, end).div_duration_f64(self.timing.frame).round() as u32);
        let frames = long.max(short.clamp(1, SHORT_FRAMES));
        Reservation { eighths: asked.eighths.min(8 * frames as u16), ..asked }
    }

    /// When to try again after a sign that the air is taken: so many frames on, or when the long turns end if that is
    /// sooner. It is at least `least_frames` on, but never in the next bar.
    pub fn after_busy(&self, now: Instant, frames: f64, least_frames: f64) -> Instant {
        let [most, least] = [frames, least_frames].map(|frames| self.timing.frame.mul_f64(frames));
        now + self.until(now, LONG_FRAMES).min(most).max(least).min(self.until(now, BAR_FRAMES))
    }

    pub fn hear_noise(&mut self, now: Instant) {
        self.noisy_until = self.after_busy(now, LONG_FRAMES.into(), 2.0);
    }

    pub fn noisy_until(&self) -> Instant {
        self.noisy_until
    }

    /// When to try again after a poll that got no answer. The bar's first may well have been lost. `luck` is from 0 to 1.
    pub fn after_miss(&mut self, now: Instant, luck: f64) -> Instant {
        let is_first = now - std::mem::replace(&mut self.missed_at, now) > self.gone(now);
        if is_first && self.is_asking(now) {
            return now + self.timing.frame.mul_f64(luck);
        }
        let [asking, long] = [ASKING_FRAMES, LONG_FRAMES].map(f64::from);
        self.after_busy(self.after_busy(now, asking + long * luck, 0.0), 0.0, asking * luck)
    }

    /// Whether this modem may go on at once, after an emergency, a lost answer or a short batch has ended its turn early.
    pub fn may_resume(&self, now: Instant, demand: Demand, is_begun: bool) -> bool {
        let is_worth =
            self.until(now, LONG_FRAMES) > self.frames(SHORT_FRAMES) && demand.frames > SHORT_FRAMES.into();
        self.won.0 == demand.to && now < self.won.1 && (is_begun || is_worth)
    }

    /// Whether something of this length would run into the next bar's requests.
    pub fn overruns(&self, at: Instant, length: Duration) -> bool {
        length > self.until(at, BAR_FRAMES)
    }

    /// The first time from `at` on when so much of a bar has gone, in the next bar if it `is_late` for this one.
    fn next(&self, at: Instant, gone: Duration, is_late: bool) -> Instant {
        at + (gone + self.bar() * u32::from(is_late)).saturating_sub(self.gone(at))
    }

    /// When a lone frame that can wait is out of the requests' way.
    pub fn lull_from(&self, at: Instant) -> Instant {
        self.next(at, self.frames(ASKING_FRAMES), self.overruns(at, self.timing.frame))
    }

    /// When a turn may be asked for, from `at` on.
    pub fn turn_from(&self, at: Instant, demand: Demand) -> Instant {
        let older_s = self.usual_due.map_or(0.0, |usual| usual - f64::from(demand.due.0));
        let is_due = demand.priority == Priority::Ordinary;
        if demand.frames <= SHORT_FRAMES.into() {
            // Its request, its poll and their answers take about this, with their slots.
            let length = self.timing.frame.mul_f64(demand.frames.ceil().max(1.0)) + 6 * self.timing.control;
            let in_turn = self.next(at, self.frames(ASKING_FRAMES + 1), self.overruns(at, length));
            return if is_due && older_s > FAR_OLDER_S { at } else { in_turn };
        }
        let is_late = self.until(at, LONG_FRAMES) < self.frames(SHORT_FRAMES + 1);
        let bars = self.next(at, self.bar(), is_late).as_micros() / self.bar().as_micros() as u64;
        let hash =
            blake3::hash([bars, self.me.into(), demand.to.into()].map(u64::to_le_bytes).as_flattened());
        let waited = (1.0 + demand.unserved.div_duration_f64(self.bar())) / USUAL_BARS;
        let weight = (older_s / OLDER_S).asinh().exp()
            * (demand.frames / USUAL_FRAMES)
            * waited.sqrt().max(waited * waited);
        let place =
            (1.0 - CHANCE) / (1.0 + weight.powf(STEEPNESS)) + CHANCE * f64::from(hash.as_bytes()[0]) / 256.0;
        let behind = self.frames(if is_due { 0 } else { ASKING_FRAMES / 3 });
        self.next(at, self.frames(ASKING_FRAMES).mul_f64(place) + behind, is_late)
    }
}

fn shows_backlog(turn: Reservation) -> bool {
    turn.lane == Lane::Text && turn.frames() >= BACKLOG_FRAMES
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Reservation = Reservation { lane: Lane::Text, eighths: 248, aside: None };

    fn at(ms: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(ms)
    }

    fn member(me: Member) -> Beat {
        let [slot, control, frame, answer, exchange] = [15, 70, 500, 120, 300].map(Duration::from_millis);
        Beat::new(Timing { slot, control, frame, answer, exchange }, me).unwrap()
    }

    /// Each has a clock of its own.
    fn overhear((from, from_ms): (&Beat, u64), (to, to_ms): (&mut Beat, u64)) {
        let grant = Frame::new(from.me, 9, Body::Cts { granted: LONG, tag: 0 });
        to.observe(at(to_ms + 70), &Frame { beat: from.tell(at(from_ms)), ..grant });
    }

    #[test]
    fn two_beats_that_meet_become_one_which_a_restarted_member_joins_and_which_then_lapses() {
        for (luck, begun_ms) in [(0, 3000), (0, 15_000), (5000, 3000), (5000, 15_000)] {
            let [mut a, mut b, mut restarted] = [0, 1, 2].map(member);
            a.begin_for(at(0), LONG, 0);
            b.begin_for(at(700_000 + begun_ms), LONG, luck);
            overhear((&a, 20_000), (&mut b, 720_000));
            overhear((&b, 721_000), (&mut a, 21_000));
            overhear((&a, 22_000), (&mut restarted, 0));
            let gone = [a.gone(at(30_000)), b.gone(at(730_000)), restarted.gone(at(8000))];
            assert!(gone.iter().all(|it| it.abs_diff(gone[0]).as_millis() < 40), "{gone:?}");
            assert!(restarted.is_kept(at(8000)) && !restarted.is_kept(at(200_000)));
        }
    }

    #[test]
    fn long_turns_end_together_and_the_older_or_longer_queue_asks_first() {
        let mut beat = member(0);
        beat.begin_for(at(0), LONG, 0);
        assert_eq!([0, 5000, 16_000, 18_900].map(|ms| beat.fit(at(ms), LONG).frames()), [31, 21, 3, 1]);
        beat.usual_due = Some(0.0);
        let [newer, usual, older, longer] =
            [(40.0, 1000), (40.0, 0), (40.0, -1000), (400.0, 0)].map(|(frames, due)| {
                let (priority, unserved) = (Priority::Ordinary, Duration::from_secs(170));
                beat.turn_from(at(16_000), Demand { to: 1, frames, due: Due(due), priority, unserved })
            });
        assert!(
            at(19_000) <= older.min(longer)
                && older.max(longer) < usual
                && usual < newer
                && newer < at(22_000)
        );
    }
}
