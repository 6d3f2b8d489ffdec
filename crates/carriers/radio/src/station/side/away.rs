//! The turn itself. One end talks and the other answers, with no slots. They change places if the answer says so.
//!
//! Each end goes home by itself: after the last answer, when the grant runs out, when the other falls silent, or for an emergency.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Due};
use harbor_modem::{Dial, ModemCommand};

use super::heralded::Heralded;
use crate::access::Priority;
use crate::link::outbound::Outbound;
use crate::station::schedule::Bid;
use crate::station::{Awaited, Poll, Shared, Station, Task, Turn};
use crate::wire::Member;
use crate::wire::aside::Aside;
use crate::wire::frame::{Body, Frame, Progress, Reservation};

/// A talker gives up after so many polls in a row with no answer, and a listener after so many frames' silence.
const MOST_MISSES: u32 = 3;
const SILENT_FRAMES: u32 = 3;

pub(super) struct Away {
    pub peer: Member,
    pub dial: Dial,
    pub until: Instant,
    pub role: Role,
    pub heralded: Option<Heralded>,
    /// When a frame last ended, of either end.
    stirred_at: Instant,
    /// The fragments that have been sent or heard, and how many of those are known to have come.
    sent: u32,
    crossed: u32,
    has_met: bool,
    is_lead_in: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Talks {
        lane: Lane,
        /// The frames that it may still send, besides repeats.
        share: u32,
        /// Those that are left before the poll, once a round has begun.
        round: Option<u32>,
        misses: u32,
        /// Its last poll said that another batch follows.
        has_more: bool,
    },
    Listens {
        /// The last poll said so.
        awaits_more: bool,
    },
    /// It is the deputy of a heralded turn.
    StandsBy,
    Done,
}

impl Away {
    pub fn new(peer: Member, dial: Dial, role: Role, [begins_at, until]: [Instant; 2]) -> Self {
        let (sent, crossed, has_met, heralded) = Default::default();
        Self {
            peer,
            dial,
            until,
            role,
            heralded,
            stirred_at: begins_at,
            sent,
            crossed,
            has_met,
            is_lead_in: true,
        }
    }
}

impl Role {
    pub fn talks(lane: Lane, share: u32) -> Self {
        Self::Talks { lane, share, round: None, misses: 0, has_more: false }
    }
}

impl Station {
    /// From a grant's end until both ends have retuned.
    pub(super) fn lead_in(&self) -> Duration {
        2 * self.spec.report_lag(0) + self.spec.timing.retune.most(0)
    }

    /// Follows a grant that has just ended, if it is of a side turn that the plan allows.
    pub(in crate::station) fn leave(
        &mut self,
        now: Instant,
        peer: Member,
        granted: Reservation,
        is_sender: bool,
    ) {
        let Some(Aside::Granted { dial, frames }) = granted.aside.filter(|_| !self.is_away()) else { return };
        self.turn = None;
        if self.spec.allowed(dial) != dial {
            return self.sides.paths.entry(peer).or_default().end_turn(now, true);
        }
        let role = if is_sender {
            Role::talks(granted.lane, frames.into())
        } else {
            Role::Listens { awaits_more: true }
        };
        self.go(Away::new(peer, dial, role, [now + self.lead_in(), now + granted.lasts(self.timing.frame)]));
    }

    pub(super) fn go(&mut self, away: Away) {
        (self.spec, self.timing) = self.sides.pace(away.dial);
        self.retune(away.dial);
        self.sides.away = Some(away);
    }

    fn retune(&mut self, dial: Dial) {
        if self.modem.newest().is_some() {
            self.modem.withdraw();
        }
        self.modem.frames_mut().for_each(|given| given.is_answered = true);
        self.modem.commands.push_back(ModemCommand::Tune(dial));
        // An urgent answer that had to wait for the mast still saves a repeat.
        let is_urgent = |poll| matches!(poll, Poll::Batch(id) if id.lane.is_urgent());
        self.owed.retain(|owed| owed.priority > Priority::Answer || is_urgent(owed.poll));
        self.owed.iter_mut().for_each(|owed| owed.is_next = false);
        (self.turn, self.awaited, self.cover, self.seen) = (None, Vec::new(), None, None);
    }

    /// A modem that is attached afresh may have been left away by the station before this one.
    pub(in crate::station) fn start_at_home(&mut self) {
        ((self.spec, self.timing), self.sides.away) = (self.sides.home, None);
        self.modem
            .commands
            .extend((self.is_attached && self.spec.retunes()).then_some(ModemCommand::Tune(Dial::HOME)));
    }

    /// Only a turn of ordinary mail that has run its course is judged here.
    pub(super) fn come_home(&mut self, now: Instant, is_judged: bool, shared: &mut Shared) {
        let Some(Away { peer, dial, sent, crossed, has_met, .. }) = self.sides.away.take() else { return };
        if is_judged {
            let is_spoiled = !has_met || 2 * crossed < sent;
            self.sides.paths.entry(peer).or_default().end_turn(now, is_spoiled);
            self.sides.bookings.end_turn(now, dial.side, is_spoiled);
            if is_spoiled {
                shared.drops.add("spoiled side turn", 1);
            }
        }
        self.sides.bookings.note_return(peer);
        (self.spec, self.timing) = self.sides.home;
        self.retune(Dial::HOME);
        // On the home frequency, the others have kept silent.
        if dial.side > 0 {
            self.contention.resume(now);
            self.note_deafness(now + self.spec.timing.retune.most(0), Duration::ZERO);
        }
    }

    pub(super) fn away_until(&self) -> Instant {
        self.sides.away.as_ref().map_or(Instant::ZERO, |away| away.until)
    }

    /// Whether a frame has no bearing here: while the modem is away, any but the other end's part in the turn.
    pub(in crate::station) fn is_astray(&self, frame: &Frame) -> bool {
        self.sides.away.as_ref().is_some_and(|away| {
            let is_of_turn =
                frame.body.lane().is_some_and(|lane| lane.is_urgent() == away.heralded.is_some());
            // The answer to a heralded batch may be a brief one, or a deputy's.
            let is_of_pair = match away.role {
                Role::StandsBy => frame.from == away.peer || frame.to == away.peer,
                _ => {
                    frame.to == self.me
                        && (frame.from == away.peer || away.heralded.is_some() && !frame.body.polls())
                }
            };
            !(is_of_pair && is_of_turn)
        })
    }

    /// A frame of the turn has ended, of either end.
    pub(in crate::station) fn follow_turn(&mut self, now: Instant, frame: &Frame) {
        if self.heralded().is_some() {
            self.follow_heralded(now, frame);
            return;
        }
        let (is_own, goes_on) = (frame.from == self.me, frame.next_overdue_s.is_some());
        let share = self.sides.turn_frames(self.dial());
        let batch = self
            .sides
            .away
            .as_ref()
            .zip(frame.body.lane())
            .and_then(|(away, lane)| self.sending(away.peer, lane));
        let batch = batch.map(|place| &self.outbound[place]);
        let Some(away) = &mut self.sides.away else { return };
        (away.stirred_at, away.has_met) = (now, away.has_met || !is_own);
        if let Body::Data { fragment: Some(_), .. } = frame.body {
            (away.sent, away.crossed) = (away.sent + 1, away.crossed + u32::from(!is_own));
        }
        if let (Body::Ack { progress, .. }, Some(batch), false) = (&frame.body, batch, is_own) {
            away.crossed += batch.gained_by(progress);
        }
        let is_whole =
            matches!(frame.body, Body::Ack { progress: Progress::Whole | Progress::Stored { .. }, .. });
        away.role = match (&frame.body, away.role, is_own) {
            (Body::Data { poll, .. }, _, false) => Role::Listens { awaits_more: poll.is_none() || goes_on },
            (Body::Data { poll: Some(_), .. }, Role::Talks { lane, share, misses, .. }, true) => {
                Role::Talks { lane, share, round: None, misses, has_more: goes_on }
            }
            (Body::Ack { .. }, Role::Listens { .. }, true) if goes_on => Role::talks(Lane::Text, share),
            (Body::Ack { .. }, Role::Listens { awaits_more: false }, true) if is_whole => Role::Done,
            (Body::Ack { .. }, Role::Talks { .. }, false) if goes_on => Role::Listens { awaits_more: true },
            (Body::Ack { .. }, Role::Talks { has_more: false, .. }, false) if is_whole => Role::Done,
            (Body::Ack { .. }, Role::Talks { lane, share, .. }, false) => Role::talks(lane, share),
            (_, role, _) => role,
        };
    }

    /// Its poll has had no answer, so it polls again. A batch of one frame is as soon repeated.
    pub(in crate::station) fn miss_away(&mut self, now: Instant, awaited: Awaited, shared: &mut Shared) {
        if self.heralded().is_some() {
            self.miss_heralded(now, awaited, shared);
            return;
        }
        let Some(Away { peer, role: Role::Talks { lane, round, misses, .. }, .. }) = &mut self.sides.away
        else {
            return;
        };
        (*round, *misses) = (Some(1), *misses + 1);
        let is_short = |batch: &&mut Outbound| {
            (batch.to, batch.lane, batch.fragments()) == (*peer, *lane, 1) && batch.whole.is_none()
        };
        match self.outbound.iter_mut().find(is_short) {
            Some(batch) => batch.rewind(0),
            None => *round = Some(0),
        }
    }

    /// How many more full frames and their answer fit the grant, to the nearest.
    fn frames_in_time(&self, now: Instant) -> u32 {
        let left = (self.away_until() - now).saturating_sub(self.timing.answer);
        (left.div_duration_f64(self.timing.frame) + 0.7) as u32
    }

    /// Says in a poll that another batch follows, and in an answer that this end now talks.
    pub(in crate::station) fn tell_sequel(&self, now: Instant, frame: &mut Frame, backlog: &dyn Backlog) {
        let Some(away) = self.sides.away.as_ref().filter(|away| away.heralded.is_none()) else { return };
        let has_time =
            self.frames_in_time(now + self.spec.airtime(frame.encoded_bytes()) + self.timing.answer) > 0;
        let has_duty = self.duty_on(away.dial.side).available(now, Priority::Ordinary) >= self.timing.frame;
        let goes_on = match (&frame.body, away.role) {
            (&Body::Data { lane, poll: Some(_), .. }, Role::Talks { share, .. }) => {
                share > 1 && self.queue(away.peer, lane, backlog).is_some()
            }
            (
                Body::Ack { progress: Progress::Whole | Progress::Stored { .. }, .. },
                Role::Listens { awaits_more: false },
            ) => self.waiting_bytes(away.peer, Lane::Text, backlog) > 0,
            _ => false,
        };
        frame.next_overdue_s = (goes_on && has_time && has_duty).then_some(0);
        if frame.encoded_bytes() > self.spec.most_bytes {
            frame.next_overdue_s = None;
        }
    }

    /// Takes the place of all choosing and contending while the modem is away.
    pub(in crate::station) fn drive_away(
        &mut self,
        now: Instant,
        backlog: &mut dyn Backlog,
        shared: &mut Shared,
    ) {
        let Some(&Away { peer, dial, until, role, stirred_at, .. }) = self.sides.away.as_ref() else {
            return;
        };
        if self.heralded().is_some() {
            if !self.drive_heralded(now, backlog, shared) {
                self.come_home(now, false, shared);
            }
            return;
        }
        // On the home frequency the others keep silent to the end, so there is nothing to go back for.
        if self.has_emergency(now, backlog) && dial.side > 0 {
            return self.come_home(now, false, shared);
        }
        let is_busy = self.modem.frames().any(|given| given.dial == dial) || !self.awaited.is_empty();
        let owed = self.owed.iter().find(|owed| {
            owed.priority == Priority::Answer
                && matches!(owed.poll, Poll::Batch(id) if id.from == peer && !id.lane.is_urgent())
        });
        let goes_on = match (role, owed.map(|owed| (owed.poll, owed.ready_at))) {
            _ if self.is_time(now, until + self.timing.frame) => false,
            _ if is_busy => true,
            (Role::Done | Role::StandsBy, _) => false,
            (Role::Listens { .. }, Some((poll, ready_at))) => {
                !self.is_time(now, ready_at)
                    || self.send_aside(
                        now,
                        self.bid(Task::Answer(poll), Priority::Answer, now),
                        backlog,
                        shared,
                    )
            }
            (Role::Listens { .. }, None) => !self.is_time(
                now,
                (until + self.timing.frame / 2)
                    .min(stirred_at + SILENT_FRAMES * self.timing.frame + self.timing.answer),
            ),
            (Role::Talks { misses, .. }, _) => {
                misses < MOST_MISSES && self.talk(now, backlog, shared).is_some()
            }
        };
        if !goes_on {
            self.come_home(now, true, shared);
        }
    }

    /// Gives the modem the next frame. `None` if there is none, or no time or duty for it.
    fn talk(&mut self, now: Instant, backlog: &mut dyn Backlog, shared: &mut Shared) -> Option<()> {
        let &Away { peer: to, dial, role: Role::Talks { lane, share, round, misses, has_more }, .. } =
            self.sides.away.as_ref()?
        else {
            return None;
        };
        let batch = self.sending(to, lane).map(|place| &self.outbound[place]);
        let due = batch.map(|it| it.due).or(self.queue(to, lane, backlog).map(|it| it.due))?;
        let priority =
            if lane == Lane::Text || due <= Due::at(now) { Priority::Ordinary } else { Priority::Background };
        let affordable =
            self.duty_on(dial.side).available(now, Priority::Routine).div_duration_f64(self.timing.frame)
                as u32;
        let (lost, in_time) = (batch.map_or(0, |it| it.lost()), self.frames_in_time(now));
        let frames_left = match round {
            // Others on the frequency may have held it up.
            Some(left) => left.min(in_time),
            None => Some((share + lost).min(in_time).min(affordable).min(self.traits.most_frames))
                .filter(|&frames| frames > 0)?,
        };
        let mut bid = self.bid(Task::Send(to, lane), priority, now);
        (bid.claim.due, bid.claim.follows, bid.frames) = (due, Some(0), frames_left);
        self.turn = Some(Turn { to, lane, frames_left, rounds: 0, has_begun: true });
        self.send_aside(now, bid, backlog, shared).then_some(())?;
        let is_new =
            lost == 0 && matches!(self.modem.newest()?.body(), Some(Body::Data { fragment: Some(_), .. }));
        let (share, round) = (share.saturating_sub(is_new.into()), Some(frames_left.saturating_sub(1)));
        self.sides.away.as_mut()?.role = Role::Talks { lane, share, round, misses, has_more };
        Some(())
    }

    pub(super) fn send_aside(
        &mut self,
        now: Instant,
        bid: Bid,
        backlog: &mut dyn Backlog,
        shared: &mut Shared,
    ) -> bool {
        let Some((bytes, given)) = self.compose(now, bid, backlog, shared) else { return false };
        let Some(away) = &mut self.sides.away else { return false };
        let is_first = std::mem::take(&mut away.is_lead_in) && !away.has_met;
        let wait = match bid.task {
            Task::Cover => self.cover_wait(),
            Task::Send(..) if is_first => away.stirred_at - now,
            _ => Duration::ZERO,
        };
        self.modem.give(now, bytes, given, wait, now + wait);
        true
    }
}
