//! Whether so many members have urgent traffic that they must take turns.
//!
//! A member finds that out from frames that collide, or from the turns that go by while it waits. It then says so in its
//! own frames, and those who hear that follow. Nobody passes on more than its own finding, so a crowd can't outlast its cause.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};

use super::Timing;
use crate::wire::Member;
use crate::wire::frame::{Body, Frame};

/// The channel is jammed once spoiled tries outnumber answers by so many.
const JAM: u32 = 8;
/// One spoiled try is forgotten in each gap of so many frames, as a jam has no such gaps.
const FORGETS_FRAMES: u32 = 2;
/// A member's own miss stands for so many, as some modems report no other.
const MISS_WEIGHT: u32 = 2;
/// After so many, mail for a dead addressee has gone another way. So more are a jam, though nobody else is heard.
const LONE_MISSES: u32 = 14;
/// One who waits behind the first so many turns finds a crowd, and behind the second that it is still there.
const BEGINS_BEHIND: u32 = 12;
const LASTS_BEHIND: u32 = 4;
/// A finding holds for a silent lap and so many frames, which is longer than any urgent turn.
const HOLDS_FRAMES: u32 = 16;
/// Frames of so many others bear a finding out, for so many times as long as it holds.
const WITNESSES: usize = 4;
const WITNESS_HOLDS: u32 = 3;

pub struct Crowd {
    pub holds_for: Duration,
    forgets_in: Duration,
    /// It takes this many times as much to find one.
    pub doubt: u32,
    /// For emergencies, and for their receipts.
    lanes: [Urgent; 2],
    /// Spoiled tries less answers, and when the last was.
    spoiled: (u32, Instant),
    jammed_until: Instant,
    /// This member has had no answer since it last knew of a crowd.
    is_unanswered: bool,
    /// Another member's urgent turn has been heard since this one's last miss.
    has_rival: bool,
    /// Its misses while it had urgent mail, since it last heard any answer.
    urgent_misses: u32,
    /// The last few members whose urgent turns were heard, and when.
    witnesses: VecDeque<(Member, Instant)>,
    /// The last frame said that there is one.
    pub was_just_told: bool,
}

#[derive(Default)]
struct Urgent {
    crowded_until: Instant,
    /// Others' turns since this member began to wait for one.
    passed_by: Option<u32>,
}

impl Crowd {
    pub fn new(lap: Duration, timing: &Timing, doubt: u32) -> Self {
        let (lanes, spoiled, jammed_until, is_unanswered, has_rival, was_just_told) = Default::default();
        Self {
            holds_for: lap + HOLDS_FRAMES * timing.frame,
            forgets_in: FORGETS_FRAMES * doubt * timing.frame.max(timing.exchange),
            doubt,
            lanes,
            spoiled,
            jammed_until,
            is_unanswered,
            has_rival,
            urgent_misses: 0,
            witnesses: VecDeque::new(),
            was_just_told,
        }
    }

    /// A frame has ended of a turn in this lane, which may be this member's own, and may be the first heard of it.
    pub fn observe(&mut self, now: Instant, frame: &Frame, lane: Lane, is_own: bool, is_new_turn: bool) {
        self.was_just_told = frame.is_crowded;
        if matches!(frame.body, Body::Ack { .. } | Body::Cts { .. }) || frame.is_herald() && !is_own {
            self.spoiled.0 = self.spoiled.0.saturating_sub(1);
            self.urgent_misses = 0;
        }
        let Some(urgent) = self.lanes.get_mut(lane as usize) else { return };
        // A request may be a replay, or for a dead addressee, so only its grant counts.
        if frame.is_crowded && !matches!(frame.body, Body::Rts { .. }) {
            urgent.crowded_until = now + self.holds_for;
            self.is_unanswered |= urgent.passed_by.is_some();
        }
        if !is_own {
            self.has_rival = true;
            self.witnesses.retain(|&(member, _)| member != frame.from);
            self.witnesses.push_front((frame.from, now));
            self.witnesses.truncate(WITNESSES);
            urgent.passed_by = urgent.passed_by.map(|turns| turns + u32::from(is_new_turn));
        } else if matches!(frame.body, Body::Ack { .. }) {
            (urgent.passed_by, self.is_unanswered) = (None, false);
        }
    }

    /// Says whether anything in an urgent lane is ready for the channel.
    pub fn note_demand(&mut self, lane: Lane, is_waiting: bool) {
        let passed_by = &mut self.lanes[lane as usize].passed_by;
        *passed_by = is_waiting.then(|| passed_by.unwrap_or(0));
    }

    /// A frame could not be read, at a time when nobody had the channel.
    pub fn count_collision(&mut self, now: Instant) {
        self.forget(now);
        self.count_spoiled(now);
    }

    fn forget(&mut self, now: Instant) {
        let forgotten = (now - self.spoiled.1).div_duration_f64(self.forgets_in) as u32;
        self.spoiled.0 = self.spoiled.0.saturating_sub(forgotten);
    }

    fn count_spoiled(&mut self, now: Instant) {
        let before = if now - self.spoiled.1 < self.holds_for { self.spoiled.0 } else { 0 };
        self.spoiled = ((before + 1) % (JAM * self.doubt), now);
        if self.spoiled.0 == 0 {
            (self.jammed_until, self.is_unanswered) = (now + self.holds_for, true);
        }
    }

    /// A poll has had no answer. With no rival about, its addressee is likelier dead than jammed.
    pub fn count_miss(&mut self, now: Instant, may_be_deafened: bool) {
        self.urgent_misses += u32::from(self.lanes.iter().any(|it| it.passed_by.is_some()));
        if may_be_deafened && (self.is_unanswered || self.urgent_misses > LONE_MISSES) {
            self.jammed_until = now + self.holds_for;
        }
        // Most jams let some frame of a near member through.
        let has_witness = self.witnesses.front().is_some_and(|&(_, at)| now - at < self.holds_for);
        if std::mem::take(&mut self.has_rival) || may_be_deafened && has_witness {
            // Own tries can be far apart even in a jam, so they are forgotten only where a needless round costs most.
            if self.doubt > 1 {
                self.forget(now);
            }
            (0..MISS_WEIGHT).for_each(|_| self.count_spoiled(now));
        }
    }

    pub fn is_on(&self, now: Instant, lane: Lane) -> bool {
        self.lanes.get(lane as usize).is_some_and(|it| now < it.crowded_until.max(self.jammed_until))
    }

    /// Whether several others have lately been heard with urgent frames. Until then a jam may be a dead addressee.
    pub fn is_witnessed(&self, now: Instant) -> bool {
        self.witnesses.get(WITNESSES - 1).is_some_and(|&(_, at)| now - at < WITNESS_HOLDS * self.holds_for)
    }

    pub fn is_any(&self, now: Instant) -> bool {
        self.is_on(now, Lane::Emergency) || self.is_on(now, Lane::UrgentReceipt)
    }

    /// Whether this member has found so itself.
    pub fn is_found(&self, now: Instant, lane: Lane) -> bool {
        let least = if self.is_on(now, lane) { LASTS_BEHIND } else { BEGINS_BEHIND };
        self.lanes
            .get(lane as usize)
            .is_some_and(|it| now < self.jammed_until || it.passed_by >= Some(least * self.doubt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a hundred such events, so far apart, ever make a crowd.
    fn finds_one(gap_ms: u64, event: fn(&mut Crowd, Instant)) -> bool {
        let [slot, control, frame, answer, exchange] = [15, 70, 500, 120, 300].map(Duration::from_millis);
        let mut crowd = Crowd::new(100 * slot, &Timing { slot, control, frame, answer, exchange }, 1);
        (0..100).map(|count| Instant::ZERO + Duration::from_millis(count * gap_ms)).any(|now| {
            event(&mut crowd, now);
            crowd.is_any(now)
        })
    }

    #[test]
    fn only_dense_noise_is_a_jam() {
        assert_eq!(
            [200, 2000, 8000].map(|gap_ms| finds_one(gap_ms, Crowd::count_collision)),
            [true, false, false]
        );
    }

    #[test]
    fn a_dead_addressee_is_no_crowd() {
        assert!(!finds_one(700, |crowd, now| crowd.count_miss(now, true)), "it takes rounds alone");
    }
}
