//! Who speaks next on a channel.
//!
//! Every modem counts slots from the instant that the channel clears, and senses a frame within one slot.
//! So the earliest slot wins, and only frames in the same slot collide:
//!
//! | slots | for |
//! | --- | --- |
//! | 0 and 1 | an answer, the next frame of a turn, or an urgent frame that cuts in on a calm channel |
//! | next | emergencies: a few shared slots, and then one for each recent sender, in rotation |
//! | then | all else at random, with texts that are more overdue ahead of newer ones |
//!
//! Frames that are overheard also reserve the channel, as the NAV of 802.11 does. Emergencies come in
//! waves, and a frame on the air can't be stopped, so ordinary traffic keeps quiet for a while after them.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Due;

use super::{Priority, Timing};
use crate::t;
use crate::wire::Member;
use crate::wire::frame::{Body, Frame, Progress, Reservation};

/// Slots 0 and 1 are for whoever the last frame gave the channel to.
const FIRST_SLOT: u32 = 2;
/// Quiet periods draw on a store of this much time, which refills at a quarter of real time. So a steady
/// trickle of emergencies can't shut everything else out.
const QUIET_STORE: Duration = Duration::from_secs(300);

/// One frame's claim on the channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub priority: Priority,
    pub due: Due,
    /// The last frame gave it the channel, and it goes after so many slots.
    pub follows: Option<u32>,
    /// It may interrupt another's turn.
    pub preempts: bool,
    /// Its polls that went unanswered, in a row.
    pub misses: u32,
}

impl Claim {
    pub fn new(priority: Priority) -> Self {
        Self { priority, due: Due(i32::MAX), follows: None, preempts: false, misses: 0 }
    }
}

/// When a frame goes.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    /// After each busy spell.
    pub wait: Duration,
    /// If the channel stays clear.
    pub at: Instant,
    /// Until then it must be kept back.
    pub opens_at: Instant,
}

pub struct Contention {
    timing: Timing,
    me: Member,
    /// When the last frame that this node knows of ended.
    cleared_at: Instant,
    /// Until then others have an exchange under way, which only urgent frames may interrupt.
    reserved_until: Instant,
    reserved_by: Member,
    /// Until then a member takes frames from one that this modem can't sense, and so can't cut in on.
    hidden: Option<(Member, Instant)>,
    /// The last frame was part of an ordinary turn.
    is_turn_on: bool,
    is_done: bool,
    /// Until then another member's full frames are likely.
    long_frames_until: Instant,
    /// The end and airtime of the last frame of only news.
    last_news: (Instant, Duration),
    /// Of the first bundle of the last turn.
    last_due: Due,
    /// The recent senders of emergencies, and when each was last heard.
    senders: BTreeMap<Member, Instant>,
    last_sender: Member,
    /// Each emergency pushes this further ahead.
    wave_until: Instant,
    last_emergency: Instant,
    emergency_at: Instant,
    quiet_until: Instant,
    quiet_store: Duration,
}

impl Contention {
    pub fn new(now: Instant, timing: Timing, me: Member) -> Self {
        Self {
            timing,
            me,
            cleared_at: now,
            reserved_until: now,
            reserved_by: me,
            hidden: None,
            is_turn_on: false,
            is_done: false,
            last_news: (now, Duration::ZERO),
            long_frames_until: now,
            last_due: Due::at(now),
            senders: BTreeMap::new(),
            last_sender: Member::MAX,
            wave_until: now,
            last_emergency: now,
            emergency_at: now,
            quiet_until: now,
            quiet_store: QUIET_STORE,
        }
    }

    /// A frame has just ended, this modem's own or another's. `hears_addressee` is from the plan.
    pub fn observe(&mut self, now: Instant, frame: &Frame, hears_addressee: bool) {
        let Timing { frame: full, answer, control, .. } = self.timing;
        let (lane, sender, lasts) = match &frame.body {
            Body::Data { lane, poll: None, .. } => (Some(*lane), frame.from, 2 * full + answer),
            Body::Data { lane, .. } => {
                (Some(*lane), frame.from, answer + self.timing.disk_wait(*lane) + control)
            }
            Body::Ack { lane, progress: Progress::Partial(received), .. }
                if received.gaps() > 0 || lane.is_urgent() =>
            {
                (Some(*lane), frame.to, full * received.gaps().max(1) + control + answer)
            }
            Body::Ack { lane, .. } => (Some(*lane), frame.to, Duration::ZERO),
            Body::Rts { asked, overdue_s, .. } => {
                if asked.eighths > 0 && !asked.lane.is_urgent() {
                    self.last_due = Due(Due::at(now).0.saturating_sub((*overdue_s).into()));
                }
                (Some(asked.lane), frame.from, answer + control)
            }
            Body::Empty => return self.restart(now),
            Body::Cts { granted: Reservation { eighths: 0, .. }, .. } => (None, frame.to, Duration::ZERO),
            Body::Cts { granted, .. } => {
                (Some(granted.lane), frame.to, full * u32::from(granted.eighths) / 8 + answer)
            }
        };
        self.cleared_at = now;
        self.is_done = lasts.is_zero() && lane.is_some();
        if sender != self.me
            && lane != Some(Lane::Emergency)
            && (t!("JAM", 2.0) < 2.0 || lane != Some(Lane::UrgentReceipt))
            && !lasts.is_zero()
        {
            self.long_frames_until = now + 3 * full;
        }
        self.is_turn_on = !lasts.is_zero() && !lane.is_some_and(Lane::is_urgent);
        // A request may come to nothing, and its sender has just shown that it senses no turn.
        if !(self.timing.is_coarse && now < self.reserved_until && sender != self.reserved_by) {
            self.reserved_until = if sender == self.me { now } else { now + lasts.min(2 * full + answer) };
            self.reserved_by = sender;
        }
        if sender == frame.to && !hears_addressee {
            self.hidden.take_if(|(receiver, until)| *receiver == frame.from || *until < now + lasts);
            self.hidden.get_or_insert((frame.from, now + lasts));
        }
        // Its answer will come from a member that this modem can't sense.
        if !hears_addressee
            && matches!(frame.body, Body::Rts { .. } | Body::Data { poll: Some(_), .. })
            && t!("PN", 1.0) > 0.0
        {
            self.hidden =
                self.hidden.filter(|&(_, until)| until > now + answer).or(Some((frame.to, now + answer)));
        }
        let memory = Duration::from_secs_f64(t!("ROTS", 20.0));
        self.senders.retain(|_, at| now - *at < memory);
        if lane == Some(Lane::Emergency) {
            // Only an answer shows that others have heard this modem's frame.
            if frame.from != self.me || sender != self.me {
                self.senders.insert(sender, now);
                self.last_sender = sender;
            }
            let oldest =
                self.senders.values().copied().min().filter(|_| self.senders.len() > t!("ROT", 8.0) as usize);
            self.senders.retain(|_, at| Some(*at) != oldest);
            self.emergency_at = now;
            self.keep_quiet(now);
        }
    }

    fn keep_quiet(&mut self, now: Instant) {
        let (gap, step) = (now - self.last_emergency, Duration::from_secs_f64(t!("QSTEP", 8.0)));
        self.quiet_until = self.quiet_until.max(now + self.timing.frame);
        // Frames in quick succession are likely one emergency, with its answer and its repeats.
        if gap < 3 * self.timing.exchange {
            return;
        }
        self.last_emergency = now;
        self.quiet_store = (self.quiet_store + gap / 4).min(QUIET_STORE);
        let more = (self.wave_until - self.quiet_until).min(self.quiet_store);
        self.quiet_store -= more;
        self.quiet_until += more;
        self.wave_until = (self.wave_until.max(now) + step).min(now + step.mul_f64(t!("QMAX", 2.0)));
    }

    /// Those who collided time out together, so they count their slots afresh.
    pub fn restart(&mut self, now: Instant) {
        self.cleared_at = now;
    }

    /// News that goes alone is never acknowledged, so nobody would back off. All members therefore keep it to a
    /// share of the channel, and spread it over a time in which collisions are few.
    pub fn news_at(&self, priority: Priority, luck: u32) -> Instant {
        let (ended_at, airtime) = self.last_news;
        let gaps = if priority == Priority::Control { t!("NP", 2.0) } else { t!("NR", 16.0) };
        ended_at + airtime.mul_f64(gaps * (0.5 + f64::from(luck >> 16) / 16384.0))
    }

    pub fn note_news(&mut self, now: Instant, airtime: Duration) {
        self.last_news = (now, airtime);
    }

    pub fn cleared_at(&self) -> Instant {
        self.cleared_at
    }

    pub fn has_long_frames(&self, now: Instant) -> bool {
        now < self.long_frames_until
    }

    pub fn is_quiet(&self, now: Instant) -> bool {
        now < self.quiet_until
    }

    /// What to answer to a request. `None` if even an answer would spoil a neighbour's reception.
    pub fn grant(&self, now: Instant, sender: Member, asked: Reservation) -> Option<Reservation> {
        if self.hidden.is_some_and(|(_, until)| now < until) && t!("SIL", 1.0) > 0.0 {
            return None;
        }
        let is_taken = now < self.reserved_until && self.reserved_by != sender || self.is_quiet(now);
        Some(if is_taken && !asked.lane.is_urgent() { Reservation::NONE } else { asked })
    }

    /// Whether nobody else seems to want the channel.
    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.cleared_at >= 3 * self.timing.frame
    }

    pub fn opens_at(&self, priority: Priority) -> Instant {
        let hidden = self.hidden.map_or(Instant::ZERO, |(_, until)| until);
        let hidden = if priority == Priority::Expedited {
            hidden.max(self.emergency_at + self.timing.exchange.mul_f64(t!("XQ", 2.0)))
        } else {
            hidden
        };
        match priority {
            Priority::Answer => Instant::ZERO,
            // Without slots, only the host can leave room for an answer.
            Priority::Emergency | Priority::Control | Priority::Expedited if self.timing.is_coarse => hidden
                .max(self.reserved_until.min(self.cleared_at + self.timing.exchange.mul_f64(t!("CN", 1.0)))),
            Priority::Emergency | Priority::Control => hidden,
            Priority::Expedited => hidden,
            _ => hidden.max(self.reserved_until).max(self.quiet_until),
        }
    }

    /// `luck` is random.
    pub fn slot(&self, now: Instant, claim: Claim, luck: u32) -> Slot {
        if let Some(slots) = claim.follows {
            let wait = if self.timing.is_coarse { Duration::ZERO } else { self.timing.slot * slots };
            // A wait that starts late would be rounded up into the next slot.
            let (at, is_late) = (self.cleared_at + wait, now > self.cleared_at && self.timing.is_rounded);
            return Slot { wait, at, opens_at: if is_late { at } else { Instant::ZERO } };
        }
        let (wait, opens_at) =
            (self.timing.slot * self.slot_number(now, claim, luck), self.opens_at(claim.priority));
        let at = opens_at.max(self.cleared_at) + wait;
        // A modem counts only from a frame's end, so the host counts from anything else.
        let is_host_timed = self.timing.is_coarse || opens_at > self.cleared_at;
        Slot { wait, at, opens_at: if is_host_timed { at } else { Instant::ZERO } }
    }

    fn slot_number(&self, now: Instant, claim: Claim, luck: u32) -> u32 {
        let draw = |slots: u32| luck % (slots << claim.misses.min(2));
        let shared = t!("SHARED", 2.0) as u32;
        let cuts_in = if self.is_turn_on {
            claim.misses < 2 || luck >> 31 == 0
        } else {
            claim.misses == 0 && now >= self.quiet_until + self.timing.frame
        };
        let after_emergencies = FIRST_SLOT + shared + self.senders.len() as u32;
        match claim.priority {
            Priority::Answer if self.timing.is_coarse => 0,
            Priority::Emergency if self.timing.is_coarse => draw(t!("CE", 1.0) as u32),
            Priority::Control | Priority::Routine if self.timing.is_coarse => draw(4),
            Priority::Expedited if self.timing.is_coarse => draw(t!("CX", 8.0) as u32),
            Priority::Emergency if cuts_in => 0,
            Priority::Control | Priority::Expedited
                if claim.preempts && self.is_turn_on && luck >> 31 == 0 =>
            {
                0
            }
            Priority::Answer => FIRST_SLOT + draw(shared),
            Priority::Emergency => {
                let count = self.senders.len() as u32;
                let first = if self.is_done { t!("OFF", 1.0) as u32 } else { FIRST_SLOT };
                let served = self.senders.range(..=self.last_sender).count() as u32;
                match self.senders.keys().position(|&member| member == self.me) {
                    Some(place) if claim.misses < t!("OWNM", 2.0) as u32 || luck >> 31 == 0 => {
                        first + (place as u32 + count - served) % count
                    }
                    _ if t!("NEWF", 0.0) > 0.0 => first + draw(shared + count),
                    _ => first + count + draw(shared),
                }
            }
            Priority::Control | Priority::Expedited | Priority::Routine => {
                after_emergencies + draw(t!("WX", 8.0) as u32)
            }
            Priority::Ordinary | Priority::Background => {
                let newer_s = i64::from(claim.due.0) - i64::from(self.last_due.0);
                let octaves = (1 + newer_s.unsigned_abs() / 16).ilog2();
                let k = t!("OK", 3.0) as u32;
                let lateness = match claim.priority {
                    Priority::Background => 10,
                    _ if newer_s < 0 => 2 - octaves.min(2),
                    _ => 2 + octaves.min(6),
                };
                if self.timing.is_coarse {
                    return (t!("CK", 1.0) * f64::from(lateness)) as u32 + draw(t!("CW", 8.0) as u32);
                }
                after_emergencies + 2 + k * lateness + draw(t!("WO", 8.0) as u32)
            }
        }
    }
}
