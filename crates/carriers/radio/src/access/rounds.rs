//! Taking turns round a [`Ring`], on a channel where some member hears all others.
//!
//! There nearly every exchange ends with a frame that everyone hears. Each member then counts the slots from the last
//! sender's place to its own, so no two collide however many wait, and a lap costs one slot for each member. Nobody is
//! in charge: a member that is dead, mute or has nothing to send just leaves its slot empty.
//!
//! Texts always go in rounds, the oldest first. Urgent frames are quicker without, until they are a [`Crowd`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Due;

use super::contention::{Claim, WINDOW_SLOTS};
use super::crowd::Crowd;
use super::nav::Exchange;
use super::ring::Ring;
use super::wave::WAVE_GAP;
use super::{Priority, Timing};
use crate::wire::Member;
use crate::wire::frame::{Body, Frame, Reservation};

/// Two slots come before the ring's: one for the last sender to go on in, and one that any member may try out of turn.
const NEXT_TURN_SLOT: u32 = 0;
const OPEN_SLOT: u32 = 1;
const FIRST_OF_RING: u32 = 2;
/// A member may begin further turns for so many frames' time, so one with mail for several neighbours needs no lap for each.
const KEEPS_FRAMES: u32 = 6;
/// Texts that fall due within this of the oldest go in the same round.
const SAME_ROUND: Duration = Duration::from_secs(60);
/// So many more slots come before the ring of texts, for those that are much older than the round that is under way.
const OLDER_SLOTS: u32 = 3;
/// A member's word on its next texts holds for this long.
const WORD_LASTS: Duration = Duration::from_secs(300);
/// The longest that a modem waits in case of a grant that it has missed without knowing.
const BLIND_FRAMES: u32 = 4;
/// More misses in a row than this are not for loss.
const MOST_RETRIES: u32 = 3;
/// A miss is recent until so many exchanges have ended.
const RECENT_EXCHANGES: u32 = 4;
/// After a miss, a member lets a lap go by, and draws its slot from another that doubles up to so many times.
const MOST_DOUBLINGS: u32 = 3;
/// A round has stalled once it has been interrupted for so many times as long as a crowd holds, and has not moved on.
const STALL_HOLDS: u32 = 2;

pub struct Rounds {
    ring: Arc<Ring>,
    timing: Timing,
    me: Member,
    /// This member hears all others.
    pub is_hub: bool,
    /// Its modem has reported a frame that it could not read, as only some kinds do.
    tells_noise: bool,
    pub crowd: Crowd,
    /// Those of emergencies, of their receipts, and of all else.
    rounds: [Round; 3],
    /// The lane of the last ordinary turn, and whether that is over.
    last_lane: Lane,
    is_turn_over: bool,
    /// The last frame on the channel ended an exchange.
    is_after_answer: bool,
    /// This member's polls that have gone unanswered since it last heard any answer.
    pub misses: u32,
    /// The exchanges that have ended since its last miss.
    exchanges: u32,
    /// The longest urgent turn that was lately granted, and when.
    granted: (Duration, Instant),
    /// When the next texts of other members are due, and when each said so.
    waiting: BTreeMap<Member, (Due, Instant)>,
    /// The first and the last of the frames that have restarted the count, since the round moved on or this member missed.
    interrupted: Option<(Instant, Instant)>,
}

#[derive(Clone, Copy, Default)]
struct Round {
    last_sender: Member,
    /// When that member took the channel.
    since: Instant,
}

fn round_of(lane: Lane) -> usize {
    match lane {
        Lane::Emergency => 0,
        Lane::UrgentReceipt => 1,
        Lane::Text | Lane::Receipt | Lane::Bulk => 2,
    }
}

impl Rounds {
    pub fn new(ring: Arc<Ring>, timing: Timing, stretch: u32, me: Member, is_hub: bool) -> Self {
        Self {
            crowd: Crowd::new(timing.slot * ring.slots * stretch, &timing, stretch),
            ring,
            timing,
            me,
            is_hub,
            tells_noise: false,
            rounds: Default::default(),
            last_lane: Lane::Text,
            is_turn_over: true,
            is_after_answer: false,
            misses: 0,
            exchanges: 0,
            granted: Default::default(),
            waiting: BTreeMap::new(),
            interrupted: None,
        }
    }

    pub fn observe(&mut self, now: Instant, frame: &Frame, Exchange { lane, sender, lasts, .. }: Exchange) {
        self.is_after_answer = lasts.is_zero();
        self.exchanges = self.exchanges.saturating_add(self.is_after_answer.into());
        if sender != self.me {
            self.note_interruption(now);
        }
        match frame.body {
            _ if !self.ring.has(sender) => return,
            Body::Rts { asked: Reservation { eighths: 0, .. }, .. }
            | Body::Cts { granted: Reservation { eighths: 0, .. }, .. } => return,
            Body::Cts { .. } if lane.is_urgent() && lasts >= self.longest_grant(now) => {
                self.granted = (lasts, now)
            }
            _ => {}
        }
        let before = self.rounds[round_of(lane)].last_sender;
        // A request, or this member's own frame, may have been heard by few or none.
        // The answer to another's herald is never heard.
        let is_answer = matches!(frame.body, Body::Ack { .. } | Body::Cts { .. })
            || frame.is_herald() && sender != self.me;
        let is_known =
            is_answer || matches!(frame.body, Body::Data { fragment: Some(_), .. }) && sender != self.me;
        self.misses = if is_answer { 0 } else { self.misses };
        self.crowd.observe(now, frame, lane, sender == self.me, is_known && sender != before);
        if !is_known && !frame.body.tells_next() || frame.from == self.me && !is_answer {
            return;
        }
        self.interrupted.take_if(|_| sender != self.me && (sender != before || !lane.is_urgent()));
        if sender != before {
            self.rounds[round_of(lane)] = Round { last_sender: sender, since: now };
        }
        if lane.is_urgent() {
            return;
        }
        if std::mem::replace(&mut self.is_turn_over, lasts.is_zero()) || sender != before {
            self.forget_those_passed(now, before, sender);
        }
        self.last_lane = lane;
        match frame.next_overdue_s.filter(|_| sender != self.me) {
            Some(overdue_s) => {
                _ = self.waiting.insert(sender, (Due(Due::at(now).0.saturating_sub(overdue_s)), now))
            }
            None if !matches!(frame.body, Body::Ack { .. }) => _ = self.waiting.remove(&sender),
            None => {}
        }
    }

    fn note_interruption(&mut self, now: Instant) {
        let unbroken = self.interrupted.filter(|&(_, last)| now - last < self.crowd.holds_for);
        self.interrupted = Some((unbroken.map_or(now, |(first, _)| first), now));
    }

    /// Noise or a replayed frame that comes more than once a lap would keep the far slots from ever coming. So members
    /// then draw slots, as where there is no ring.
    fn is_stalled(&self, now: Instant) -> bool {
        let span = self.crowd.holds_for;
        self.interrupted.is_some_and(|(first, last)| last - first > STALL_HOLDS * span && now - last < span)
    }

    /// Nobody waits any longer for a member that has let its slot go by, between these two senders'.
    fn forget_those_passed(&mut self, now: Instant, before: Member, sender: Member) {
        if sender == before && self.may_go_on(now, Lane::Text) {
            return;
        }
        let (horizon, ring) = (self.horizon(now), &self.ring);
        self.waiting.retain(|&member, &mut (due, _)| {
            Some(due) > horizon || ring.between(before, member) > ring.between(before, sender)
        });
    }

    /// A frame could not be read. If no exchange was due to have it, it was probably several.
    pub fn hear_noise(&mut self, now: Instant, is_expected: bool) {
        self.tells_noise = true;
        if !is_expected {
            self.is_after_answer = false;
            self.crowd.count_collision(now);
            self.note_interruption(now);
        }
    }

    pub fn count_miss(&mut self, now: Instant) {
        (self.misses, self.exchanges, self.interrupted) = (self.misses + 1, 0, None);
        // To a modem that reports no garbled frames, a thorough jam is silence.
        let may_be_deafened = !self.tells_noise && self.ring.slots > 2 * WINDOW_SLOTS;
        self.crowd.count_miss(now, may_be_deafened);
    }

    /// Among recent urgent turns.
    pub fn longest_grant(&self, now: Instant) -> Duration {
        if now - self.granted.1 < WAVE_GAP { self.granted.0 } else { Duration::ZERO }
    }

    /// When this member has said that its next texts are due.
    pub fn next_due(&self, member: Member) -> Option<Due> {
        self.waiting.get(&member).map(|&(due, _)| due)
    }

    /// The latest that texts of this round can be due, if any are known to wait.
    pub fn horizon(&self, now: Instant) -> Option<Due> {
        let live = self.waiting.values().filter(|&&(_, at)| now - at < WORD_LASTS);
        live.map(|&(due, _)| due.plus(SAME_ROUND)).min().filter(|_| !self.is_stalled(now))
    }

    fn may_go_on(&self, now: Instant, lane: Lane) -> bool {
        now - self.rounds[round_of(lane)].since < KEEPS_FRAMES * self.timing.frame
    }

    /// This member's own slot in a lane's round, after so many silent laps.
    fn place(&self, now: Instant, lane: Lane, laps: u32, luck: u32) -> u32 {
        let first = FIRST_OF_RING + if lane.is_urgent() { 0 } else { OLDER_SLOTS };
        // It has used its slot, or shares it with one who takes another for the last sender. The next answer settles that.
        if self.misses > 0 {
            return first
                + (laps + 1) * self.ring.slots
                + luck % (self.ring.slots << (self.misses - 1).min(MOST_DOUBLINGS));
        }
        let before =
            laps * self.ring.slots + self.ring.between(self.rounds[round_of(lane)].last_sender, self.me);
        let is_blind =
            before > self.ring.earshot && !self.is_hub && !self.tells_noise && self.crowd.is_any(now);
        let hidden_turn = self.longest_grant(now).min(BLIND_FRAMES * self.timing.frame);
        first + before + if is_blind { hidden_turn.div_duration_f64(self.timing.slot) as u32 } else { 0 }
    }

    /// Tries out of turn can collide, so they follow only an exchange that worked, and each further miss makes one four
    /// times less likely for some exchanges.
    fn may_go_early(&self, claim: Claim, luck: u32) -> bool {
        self.is_after_answer
            && luck.trailing_zeros() / 2 + 1
                >= claim.misses.min(MOST_RETRIES).saturating_sub(self.exchanges / RECENT_EXCHANGES)
    }

    /// A new emergency waits for one long turn, and not for a lap of them. On a large ring too many would try that at once.
    fn came_in_long_turn(&self, now: Instant, claim: Claim) -> bool {
        let Round { last_sender, since } = self.rounds[round_of(Lane::Emergency)];
        self.ring.slots <= WINDOW_SLOTS
            && self.is_after_answer
            && last_sender != self.me
            && !self.may_go_on(now, Lane::Emergency)
            && claim.due >= Due::at(since)
    }

    /// A turn that loss has spoiled doesn't wait for a whole round.
    fn turn_slot(&self, now: Instant, lane: Lane, claim: Claim, luck: u32) -> u32 {
        match claim.misses {
            0 if self.rounds[round_of(lane)].last_sender == self.me && self.may_go_on(now, lane) => {
                NEXT_TURN_SLOT
            }
            0 if lane == Lane::Emergency && self.came_in_long_turn(now, claim) => OPEN_SLOT,
            1..=MOST_RETRIES if self.exchanges < RECENT_EXCHANGES && self.may_go_early(claim, luck) => {
                OPEN_SLOT
            }
            _ => self.place(now, lane, 0, luck),
        }
    }

    /// The slot of any claim while emergencies go in rounds. What is less urgent waits for a lap with none.
    pub fn slot_among_emergencies(&self, now: Instant, claim: Claim, luck: u32) -> Option<u32> {
        (self.crowd.is_on(now, Lane::Emergency) && !self.is_stalled(now)).then(|| match claim.priority {
            _ if claim.is_flash => luck % FIRST_OF_RING,
            Priority::Answer => luck % FIRST_OF_RING,
            // If there is a crowd, that thins it enough for some of it to be heard.
            Priority::Emergency if self.misses > 0 && !self.crowd.is_witnessed(now) => {
                luck % self.ring.slots.div_ceil(2 * self.crowd.doubt)
            }
            Priority::Emergency => self.turn_slot(now, Lane::Emergency, claim, luck),
            Priority::Control => self.place(now, Lane::Emergency, 0, luck),
            Priority::Expedited => self.place(now, Lane::UrgentReceipt, 1, luck),
            Priority::Routine | Priority::Ordinary | Priority::Background => {
                self.place(now, Lane::Text, 2, luck)
            }
        })
    }

    /// Otherwise, its slot after those of the emergencies. `None` if it draws one.
    pub fn slot(&self, now: Instant, claim: Claim, luck: u32) -> Option<u32> {
        let horizon = self.horizon(now);
        let has_texts = self.last_lane == Lane::Text || horizon.is_some();
        let after_laps = |laps| self.place(now, Lane::Text, laps, luck);
        Some(match claim.priority {
            _ if self.is_stalled(now) => return None,
            priority if claim.is_flash || priority <= Priority::Emergency => return None,
            priority if self.crowd.is_on(now, Lane::UrgentReceipt) => match priority {
                Priority::Control => self.place(now, Lane::UrgentReceipt, 0, luck),
                Priority::Expedited => self.turn_slot(now, Lane::UrgentReceipt, claim, luck),
                _ => after_laps(1),
            },
            Priority::Routine => after_laps(0),
            Priority::Ordinary if horizon.is_some_and(|it| claim.due > it) => after_laps(1),
            Priority::Ordinary
                if horizon > Some(claim.due.plus(2 * SAME_ROUND)) && self.may_go_early(claim, luck) =>
            {
                OPEN_SLOT + (luck >> u16::BITS) % (1 + OLDER_SLOTS)
            }
            Priority::Ordinary if has_texts => self.turn_slot(now, Lane::Text, claim, luck),
            Priority::Background if has_texts => after_laps(1 + u32::from(horizon.is_some())),
            // A round of what isn't due leaves a window before it for any text.
            Priority::Ordinary if claim.misses == 0 => luck % WINDOW_SLOTS,
            Priority::Ordinary | Priority::Background => WINDOW_SLOTS + after_laps(0),
            _ => return None,
        })
    }
}
