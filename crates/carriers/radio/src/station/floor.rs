//! Who may speak next on a channel.
//!
//! Every modem starts counting slots at the same instant, when the channel clears, and senses a
//! transmission one slot after it starts. So with full persistence and a slot of its own, the most
//! urgent frame always wins and nothing collides:
//!
//! | slot | for |
//! | --- | --- |
//! | 0 | the first urgent frame on a calm channel, which cuts into anyone's turn |
//! | 1 | an answer, or the next frame of a turn |
//! | 3 to 10 | emergencies, a slot for each group of twins and two for all others, in rotation |
//! | 11 on | urgent receipts, and ordinary turns in rotation, then those who yield, then spare copies |
//!
//! The rotation starts after the last urgent sender, so a channel that is full of emergencies
//! serves all senders in turn, with full frames. Emergencies come in waves, so ordinary traffic
//! keeps off the channel for a while after each.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Access, Spec};
use harbor_region::Channel;

use super::lag::Lag;
use crate::atlas::{Layout, Role};
use crate::wire::frame::Member;

/// The unit of a KISS modem's slot time.
pub const SLOT: Duration = Duration::from_millis(10);
/// Slot 0 is left for an urgent frame to cut in.
const FOLLOWING_SLOT: u32 = 1;
/// An answer starts a little late, so it is sure to be sensed only by now.
const FIRST_GROUP_SLOT: u32 = 3;
/// Each slot delays all that come after it, so groups past this many share.
const GROUP_SLOTS: u32 = 6;
/// For members with no slot of their own, who pick one at random.
const SPARE_SLOTS: u32 = 2;
const FIRST_ORDINARY_SLOT: u32 = FIRST_GROUP_SLOT + GROUP_SLOTS + SPARE_SLOTS;

/// A frame loaded just after the channel clears starts a little late, and would collide with the next
/// slot's. So the first ranks in the rotation have a spare slot after each.
const SPACED_RANKS: u32 = 16;

/// A frame can't be taken back from a modem. This is as near as it gets.
pub const HELD: Access = Access::HELD;

/// Emergencies are counted with this half-life, to tell a wave from a single one.
const ALARM_HALF_LIFE: Duration = Duration::from_secs(20);
/// So many recent emergencies are a wave, which is taken to go on for about this long.
const WAVE_ALARM: f64 = 3.0;
const WAVE_LENGTH: Duration = Duration::from_secs(90);
/// Each recent emergency past the first lengthens the hush by this much.
const HUSH_EACH: Duration = Duration::from_secs(6);
/// A little over one, so that a lone emergency and its answer bring no long hush.
const LONE_ALARM: f64 = 1.3;
/// Texts resume no later than this after the last emergency of a wave.
const LONGEST_HUSH: Duration = Duration::from_secs(12);
/// Long hushes draw on a store of this much time, so that a steady trickle of emergencies can't
/// shut everything else out. It refills at a quarter of real time.
const HUSH_STORE: Duration = Duration::from_secs(300);

/// Why a modem wants the channel, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// It has the floor, or has just been polled.
    Following,
    Emergency,
    /// An answer to an emergency that has missed its slot.
    LateAnswer,
    Prompt,
    /// A short frame that needs no answer soon.
    Chore,
    Ordinary,
    /// Another member has much older traffic.
    Yielding,
    /// Copies that are probably needless.
    Last,
}

/// What a frame says about the frames to come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Emergency,
    /// An urgent exchange is under way, but it is no new emergency.
    Urgent,
    /// An ordinary turn goes on.
    Turn,
    /// An ordinary turn waits for its answer.
    Poll,
    /// An ordinary turn is over.
    Done,
    None,
}

pub struct Floor {
    pub slot: Duration,
    pub lag: Lag,
    role: Role,
    members: u32,
    /// The groups that have a slot. Everyone else comes after them in the rotation.
    groups: u32,
    last_urgent_place: u32,
    /// The rank after that of the last ordinary sender.
    first_rank: u32,
    is_turn_on: bool,
    frame_time: Duration,
    /// How long a turn may go on unheard.
    turn_unheard: Duration,
    /// When the last frame that this node knows of ended.
    cleared_at: Instant,
    reserved_until: Instant,
    hushed_until: Instant,
    alert_until: Instant,
    alarm: f64,
    hush_store: Duration,
    alarmed_at: Instant,
}

impl Floor {
    pub fn new(now: Instant, channel: &Channel, layout: &Layout, member: Member, turn_pieces: u32) -> Self {
        let slot = Spec::of(channel).slot;
        let frame_time = channel.airtime(channel.frame_bytes) + 2 * slot;
        Self {
            slot,
            lag: Lag::default(),
            role: layout.role(member),
            groups: layout
                .roles
                .iter()
                .filter_map(|role| role.group)
                .max()
                .map_or(0, |last| GROUP_SLOTS.min(u32::from(last) + 1)),
            last_urgent_place: 0,
            first_rank: 0,
            is_turn_on: false,
            members: layout.roles.len() as u32,
            frame_time,
            turn_unheard: frame_time * if layout.is_mesh() { 2 } else { turn_pieces + 1 } + 10 * slot,
            cleared_at: now,
            reserved_until: now,
            hushed_until: now,
            alert_until: now,
            alarm: 0.0,
            hush_store: HUSH_STORE,
            alarmed_at: now,
        }
    }

    /// A frame has just ended, this modem's own or another's.
    pub fn note(&mut self, now: Instant, sign: Sign) {
        self.cleared_at = now;
        self.is_turn_on = matches!(sign, Sign::Turn | Sign::Poll);
        match sign {
            Sign::Emergency => self.raise_alarm(now),
            Sign::Urgent => self.hush(now + self.frame_time / 2),
            Sign::Turn => self.reserved_until = now + self.turn_unheard,
            Sign::Poll => self.reserved_until = now + self.frame_time / 2,
            Sign::Done => self.reserved_until = now,
            Sign::None => {}
        }
    }

    /// Notes whose batch a frame with this sign was about.
    pub fn note_sender(&mut self, sign: Sign, role: Role) {
        match sign {
            Sign::Emergency | Sign::Urgent => self.last_urgent_place = self.place(role),
            Sign::Turn | Sign::Poll => self.first_rank = (u32::from(role.rank) + 1) % self.members,
            Sign::Done | Sign::None => {}
        }
    }

    fn place(&self, role: Role) -> u32 {
        role.group
            .filter(|_| role.has_urgent_slot)
            .map_or(self.groups, |group| u32::from(group) % self.groups)
    }

    /// The slot of a place in the rotation, counted from the first.
    fn in_rotation(&self, place: u32, luck: u32) -> u32 {
        let slots = self.groups + SPARE_SLOTS;
        let first = if self.last_urgent_place == self.groups { 0 } else { self.last_urgent_place + 1 };
        (place + if place == self.groups { luck % SPARE_SLOTS } else { 0 } + slots - first) % slots
    }

    fn hush(&mut self, until: Instant) {
        self.hushed_until = self.hushed_until.max(until);
        self.reserved_until = Instant::ZERO;
    }

    fn raise_alarm(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.alarmed_at, now);
        let half_lives = gap.as_secs_f64() / ALARM_HALF_LIFE.as_secs_f64();
        // Near enough to 2^-x, in arithmetic that every platform does alike.
        let fading = 1.0 / (1.0 + half_lives * 0.6 + half_lives * half_lives * 0.4);
        let earlier = self.alarm * fading;
        // Frames in quick succession are likely one emergency, resent.
        self.alarm = earlier + (gap.as_secs_f64() / self.frame_time.as_secs_f64() / 2.0).min(1.0);
        self.hush_store = (self.hush_store + gap / 4).min(HUSH_STORE);

        let wanted = now + HUSH_EACH.mul_f64((self.alarm - LONE_ALARM).max(0.0)).min(LONGEST_HUSH);
        let hushed_until = self.hushed_until.max(now + self.frame_time);
        let more = (wanted - hushed_until).min(self.hush_store);
        self.hush_store -= more;
        self.hush(hushed_until + more);
        self.alert_until = self.hushed_until;
    }

    pub fn alert_until(&self) -> Instant {
        self.alert_until
    }

    pub fn is_alert(&self, now: Instant) -> bool {
        now < self.alert_until
    }

    /// How long ordinary traffic should expect to be kept off. A wave lasts longer than any one hush.
    pub fn expected_hush(&self, now: Instant) -> Duration {
        let is_wave = self.is_alert(now) && self.alarm >= WAVE_ALARM;
        if is_wave { WAVE_LENGTH } else { self.hushed_until - now }
    }

    pub fn is_hushed(&self, now: Instant) -> bool {
        now < self.hushed_until
    }

    /// Whether every slot that could beat this claim has passed, so that the channel is either
    /// idle or plainly busy.
    pub fn is_past_slots(&self, now: Instant, claim: Claim) -> bool {
        let slots =
            if claim == Claim::Emergency { FIRST_GROUP_SLOT + GROUP_SLOTS } else { 2 * FIRST_ORDINARY_SLOT };
        now - self.cleared_at >= self.slot * (slots + self.lag.slots())
    }

    /// Whether nobody else seems to want the channel.
    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.cleared_at.max(self.hushed_until) >= 3 * self.frame_time
    }

    /// From when a frame with this claim may be loaded. One that is loaded during another's turn
    /// keeps its slot exactly.
    pub fn loads_at(&self, claim: Claim, is_asked: bool) -> Instant {
        if claim >= Claim::Ordinary && !is_asked { self.hushed_until } else { self.opens_at(claim) }
    }

    /// From when a frame with this claim may contend.
    fn opens_at(&self, claim: Claim) -> Instant {
        match claim {
            Claim::Ordinary | Claim::Yielding | Claim::Last => self.reserved_until.max(self.hushed_until),
            Claim::Chore => self.reserved_until,
            _ => Instant::ZERO,
        }
    }

    /// The modem's settings for a waiting frame, and when to ask again. `misses` counts the frame's
    /// earlier tries, and `luck` is random.
    pub fn access(&self, now: Instant, claim: Claim, misses: u32, luck: u32) -> (Access, Option<Instant>) {
        let urgent = self.in_rotation(self.place(self.role), luck);
        let ahead = (u32::from(self.role.rank) + self.members - self.first_rank) % self.members;
        let spaced = |rank: u32| rank + rank.min(SPACED_RANKS);
        let (turn, round) = (FIRST_ORDINARY_SLOT + spaced(ahead), spaced(self.members));
        // A miss is likely a lost frame, the more so in a slot of one's own. More hint at collisions.
        let is_own_slot = claim <= Claim::Prompt && self.role.has_urgent_slot;
        let collisions = misses.saturating_sub(if is_own_slot { 3 } else { 1 });
        let scatter = (luck >> 8) % (1 << (2 * collisions).min(5));
        // A turn that goes on has missed the alarm, and only slot 0 beats it.
        let cuts_in =
            if self.is_turn_on { misses < 2 || luck >> 31 == 0 } else { misses == 0 && !self.is_alert(now) };
        let slot = match claim {
            Claim::Following => FOLLOWING_SLOT,
            Claim::Emergency | Claim::Prompt if cuts_in => 0,
            // Its slot is shared, so it stands aside now and then. Always doing so would starve it.
            Claim::Emergency if collisions > 0 && !(luck >> 16).is_multiple_of(1 + collisions.min(3)) => {
                FIRST_ORDINARY_SLOT + scatter
            }
            Claim::Emergency => FIRST_GROUP_SLOT + urgent,
            Claim::LateAnswer => FIRST_GROUP_SLOT + self.in_rotation(self.groups, luck),
            Claim::Prompt => FIRST_ORDINARY_SLOT + urgent + scatter,
            Claim::Chore | Claim::Ordinary => turn + scatter,
            Claim::Yielding => turn + round + scatter,
            Claim::Last => turn + 2 * round + scatter,
        };
        let slot = if slot > FOLLOWING_SLOT { slot + self.lag.slots() } else { slot };
        // When a timer rather than a frame opens the channel, the modems' slots have long passed.
        let opens_at = self.opens_at(claim);
        let starts_at = opens_at + self.slot * slot;
        if opens_at > self.cleared_at && now < starts_at {
            return (HELD, Some(starts_at));
        }
        (Access::after(self.slot * slot.min(255)), None)
    }
}
