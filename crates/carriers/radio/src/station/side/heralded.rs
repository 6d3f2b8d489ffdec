//! The turn that follows a herald: its frames and their answer, from the addressee or else from its deputy.
//!
//! On the home frequency the others keep off only for as long as the herald said. So what is lost there has another herald.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Backlog;
use harbor_modem::Dial;

use super::away::{Away, Role};
use super::heralds::FRAMING_BYTES;
use crate::access::Priority;
use crate::station::{Awaited, Poll, Shared, Station, Task, Turn};
use crate::wire::Member;
use crate::wire::aside::Herald;
use crate::wire::frame::{Body, Frame, Progress};

/// Where nobody is waiting for the frequency, so many frames are repeated there, up to so many times.
const REPAIRED_FRAMES: u32 = 2;
const MOST_REPAIRS: u32 = 2;
/// A batch that has missed so often, and last in a turn that was granted, goes at home from then on.
const MOST_MISSES: u32 = 6;

#[derive(Clone, Copy)]
pub(super) struct Heralded {
    pub lane: Lane,
    /// The addressee had just answered, so it was listening.
    was_granted: bool,
    repairs: u32,
    has_polled_again: bool,
}

impl Station {
    fn may_repair(&self, dial: Dial) -> bool {
        dial.side > 0 || self.members.len() == 2
    }

    fn go_heralded(&mut self, mut away: Away, lane: Lane, was_granted: bool) {
        if !self.is_away() && self.spec.allowed(away.dial) == away.dial && away.dial != Dial::HOME {
            away.heralded = Some(Heralded { lane, was_granted, repairs: 0, has_polled_again: false });
            self.go(away);
        }
    }

    /// This modem's herald has ended. The turn counts a poll if a grant had come before it.
    pub(in crate::station) fn lead_turn(&mut self, now: Instant, herald: Herald, turn: Turn) {
        let misses = self.sending(turn.to, turn.lane).map_or(0, |place| self.outbound[place].misses);
        let times = [now + self.herald_lead(misses), now + herald.lasts(self.timing.frame)];
        let away = Away::new(turn.to, herald.dial, Role::talks(turn.lane, turn.frames_left), times);
        self.go_heralded(away, turn.lane, turn.rounds > 0);
    }

    /// Another's has. Its addressee follows it, and so does the deputy if it may be of one frame of emergencies.
    pub(in crate::station) fn follow_herald(&mut self, now: Instant, frame: &Frame, shared: &mut Shared) {
        let Body::Herald(herald @ Herald { lane, dial, .. }) = frame.body else { return };
        let mut lasts = herald.lasts(self.timing.frame);
        let is_over =
            |frames, bytes| lasts > self.herald_lead(u32::MAX) + self.heralded_time(dial, frames, bytes);
        let role = if frame.to == self.me {
            // The sender may poll once more, if its first poll was lost.
            if self.may_repair(dial) && is_over(1, self.spec.most_bytes.saturating_sub(FRAMING_BYTES)) {
                lasts += 2 * self.sides.pace(dial).1.answer;
            }
            Some(Role::Listens { awaits_more: true }).filter(|_| self.may_listen(lane))
        } else {
            let is_deputy =
                lane == Lane::Emergency && self.deputy(frame.from, frame.to, shared) == Some(self.me);
            (is_deputy && !is_over(2, 0)).then_some(Role::StandsBy)
        };
        let is_trusted =
            |_: &Role| self.neighbour(frame.from, shared).is_some_and(|it| it.grants.follows_herald());
        if let Some(role) = role.filter(is_trusted) {
            self.go_heralded(Away::new(frame.from, dial, role, [now, now + lasts]), lane, false);
        }
    }

    /// From the end of a heralded frame until a deputy answers. By then it would have sensed the addressee's answer, or on a
    /// side frequency heard it.
    pub(in crate::station) fn cover_wait(&self) -> Duration {
        let unsensed = if self.dial().side > 0 { self.timing.control } else { Duration::ZERO };
        self.disk_wait(Lane::Emergency) + self.spec.report_lag(0) + self.timing.slot + unsensed
    }

    /// A frame of the turn has ended, of either end.
    pub(super) fn follow_heralded(&mut self, now: Instant, frame: &Frame) -> Option<()> {
        let Body::Ack { progress, .. } = &frame.body else {
            self.neighbours.get_mut(&frame.from)?.grants.note_use();
            return None;
        };
        let is_repaired = matches!(progress, Progress::Partial(_)) && self.may_repair(self.dial());
        let away = self.sides.away.as_mut()?;
        let heralded = away.heralded.as_mut()?;
        if is_repaired && away.role != Role::StandsBy && heralded.repairs < MOST_REPAIRS {
            heralded.repairs += 1;
            away.until = now + REPAIRED_FRAMES * self.timing.frame + self.timing.answer;
            if let Role::Talks { lane, .. } = away.role {
                away.role = Role::talks(lane, REPAIRED_FRAMES);
            }
            return Some(());
        }
        if std::mem::replace(&mut away.role, Role::Done) != Role::Done && frame.to == self.me {
            self.sides.paths.entry(away.peer).or_default().end_turn(now, false);
            self.sides.bookings.end_turn(now, away.dial.side, false);
        }
        self.contention.observe(now, frame, true);
        Some(())
    }

    /// False once it is time to go home.
    pub(super) fn drive_heralded(
        &mut self,
        now: Instant,
        backlog: &mut dyn Backlog,
        shared: &mut Shared,
    ) -> bool {
        let Some(&Away { peer, dial, until, role, heralded: Some(Heralded { lane, .. }), .. }) =
            self.sides.away.as_ref()
        else {
            return false;
        };
        let owed =
            self.owed.iter().find(|it| it.is_next && matches!(it.poll, Poll::Batch(id) if id.from == peer));
        match (role, owed.map(|owed| (owed.poll, owed.ready_at)).filter(|_| self.may_answer(lane))) {
            _ if self.is_time(now, until + self.timing.frame) => false,
            // The addressee has answered after all.
            (Role::StandsBy | Role::Done, _) if self.modem.newest().is_some() && self.cover.is_none() => {
                false
            }
            _ if self.modem.frames().any(|given| given.dial == dial) || !self.awaited.is_empty() => true,
            (Role::Done | Role::Talks { share: 0, .. }, _) => false,
            (Role::StandsBy, _) => match self.bid_for_cover(now).filter(|_| self.may_cover()) {
                Some(bid) => self.send_aside(now, bid, backlog, shared),
                None => !self.is_time(now, until),
            },
            (Role::Listens { .. }, None) => !self.is_time(now, until),
            (Role::Listens { .. }, Some((poll, ready_at))) => {
                let bid = self.bid(Task::Answer(poll), Priority::Answer, now);
                !self.is_time(now, ready_at) || self.send_aside(now, bid, backlog, shared)
            }
            (Role::Talks { share, .. }, _) => self.talk_heralded(now, (peer, lane), share, backlog, shared),
        }
    }

    fn talk_heralded(
        &mut self,
        now: Instant,
        (to, lane): (Member, Lane),
        frames_left: u32,
        backlog: &mut dyn Backlog,
        shared: &mut Shared,
    ) -> bool {
        let mut bid = self.bid(Task::Send(to, lane), Priority::of(lane), now);
        bid.claim.follows = Some(0);
        self.turn = Some(Turn { to, lane, frames_left, rounds: 0, has_begun: true });
        let is_given = self.sending(to, lane).is_some() && self.send_aside(now, bid, backlog, shared);
        // A poll that doesn't fit the last fragment follows it.
        let polls = self.modem.newest().is_some_and(|given| given.polls().is_some());
        let left = if polls { 0 } else { (frames_left - 1).max(1) };
        self.sides.away.iter_mut().for_each(|away| away.role = Role::talks(lane, left));
        is_given
    }

    /// The addressee may well have missed the herald. But if it had just granted the turn, the dial is in doubt.
    pub(super) fn miss_heralded(
        &mut self,
        now: Instant,
        awaited: Awaited,
        shared: &mut Shared,
    ) -> Option<()> {
        let (lane, may_repair) = (self.heralded()?, self.may_repair(self.dial()));
        let batch = self.sending(awaited.from, lane).map(|place| &mut self.outbound[place]);
        let away = self.sides.away.as_mut()?;
        let heralded = away.heralded.as_mut()?;
        let is_long = batch.as_ref().is_some_and(|batch| batch.fragments() > 1);
        if is_long && may_repair && !std::mem::replace(&mut heralded.has_polled_again, true) {
            (away.role, away.until) = (Role::talks(lane, 1), now + self.timing.answer);
            return Some(());
        }
        if heralded.was_granted {
            self.sides.bookings.end_turn(now, away.dial.side, true);
            self.sides.paths.entry(away.peer).or_default().end_turn(now, true);
            batch.into_iter().for_each(|batch| batch.is_slowed |= batch.misses >= MOST_MISSES);
        }
        self.come_home(now, false, shared);
        self.count_miss(now, awaited, shared);
        Some(())
    }
}
