//! Whether so many members have urgent traffic that they must take turns.
//!
//! A member finds that out from frames that collide, or from the turns that go by while it waits. It then says so in its
//! own frames, and those who hear that follow. Nobody passes on more than its own finding, so a crowd can't outlast its cause.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};

use super::Timing;
use crate::wire::frame::{Body, Frame};

/// The channel is jammed once spoiled tries outnumber answers by so many.
const JAM: u32 = 8;
/// A member's own miss stands for so many, as some modems report no other.
const MISS_WEIGHT: u32 = 2;
/// One who waits behind the first so many turns finds a crowd, and behind the second that it is still there.
const BEGINS_BEHIND: u32 = 12;
const LASTS_BEHIND: u32 = 4;
/// A finding holds for a silent lap and so many frames, which is longer than any urgent turn.
const HOLDS_FRAMES: u32 = 16;

pub struct Crowd {
    holds_for: Duration,
    /// It takes this many times as much to find one.
    doubt: u32,
    /// For emergencies, and for their receipts.
    lanes: [Urgent; 2],
    /// Spoiled tries less answers, and when the last was.
    spoiled: (u32, Instant),
    jammed_until: Instant,
    /// This member has had no answer since it last knew of a crowd.
    is_unanswered: bool,
    /// Another member's urgent turn has been heard since this one's last miss.
    has_rival: bool,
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
            doubt,
            lanes,
            spoiled,
            jammed_until,
            is_unanswered,
            has_rival,
            was_just_told,
        }
    }

    /// A frame has ended of a turn in this lane, which may be this member's own, and may be the first heard of it.
    pub fn observe(&mut self, now: Instant, frame: &Frame, lane: Lane, is_own: bool, is_new_turn: bool) {
        self.was_just_told = frame.is_crowded;
        if matches!(frame.body, Body::Ack { .. } | Body::Cts { .. }) {
            self.spoiled.0 = self.spoiled.0.saturating_sub(1);
        }
        let Some(urgent) = self.lanes.get_mut(lane as usize) else { return };
        if frame.is_crowded {
            urgent.crowded_until = now + self.holds_for;
            self.is_unanswered |= urgent.passed_by.is_some();
        }
        if !is_own {
            self.has_rival = true;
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
        let before = if now - self.spoiled.1 < self.holds_for { self.spoiled.0 } else { 0 };
        self.spoiled = ((before + 1) % (JAM * self.doubt), now);
        if self.spoiled.0 == 0 {
            (self.jammed_until, self.is_unanswered) = (now + self.holds_for, true);
        }
    }

    /// A poll has had no answer. With no rival about, its addressee is likelier dead than jammed.
    pub fn count_miss(&mut self, now: Instant, may_be_deafened: bool) {
        if may_be_deafened && self.is_unanswered {
            self.jammed_until = now + self.holds_for;
        }
        if std::mem::take(&mut self.has_rival) || may_be_deafened {
            (0..MISS_WEIGHT).for_each(|_| self.count_collision(now));
        }
    }

    pub fn is_on(&self, now: Instant, lane: Lane) -> bool {
        self.lanes.get(lane as usize).is_some_and(|it| now < it.crowded_until.max(self.jammed_until))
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
