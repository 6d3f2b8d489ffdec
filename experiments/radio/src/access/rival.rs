//! The rivals to ordered slots. They share one link protocol, with the product's frame sizes, and differ
//! only in who gets a turn and in whether an emergency may cut into it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_radio::{Access, ModemCommand, ModemEvent};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::{EMERGENCY_BYTES, FRAME_BYTES, SINK, Score, Station, TEXT_BYTES, ms};

const FRAME_TIME: Duration = Duration::from_micros(573_334);
/// The longest answer, with room for jitter both ways.
const ANSWER_WAIT: Duration = Duration::from_millis(130);
/// What a full frame carries of sealed texts, after four bytes for its header and four for each text's.
const FRAME_TEXT_BYTES: f64 = ((FRAME_BYTES - 4) * TEXT_BYTES) as f64 / (TEXT_BYTES + 4) as f64;
/// Frames that contend one by one are answered this many at a time.
const LONE_FRAMES_PER_POLL: u32 = 16;
const HELD: Access = Access { persistence: 0, slot_10ms: u8::MAX };

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Turns {
    /// p-persistent CSMA. A turn of several frames is won with a short request, which the sink grants.
    Contended { chance: f64 },
    /// The sink's answer to one turn hands the token to the next member.
    Token,
    /// Equal slots on a perfect shared clock, with this much to spare for each frame.
    Planned { guard_ms: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuning {
    pub turns: Turns,
    pub turn_frames: u32,
    /// The slots between a turn's frames, in which an emergency or a late answer gets through.
    pub gap_slots: u8,
    /// The P with which an emergency contends in every slot. With `None` it has no priority on the channel.
    pub urgent_chance: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Say {
    Ask,
    Data {
        polls: bool,
    },
    Emergency(u32),
    /// The token's holder has no more to send.
    Pass,
    Grant {
        to: u8,
    },
    /// Answers a turn, and carries the token.
    Done {
        next: u8,
    },
    Got(u32),
}

impl Say {
    fn to_frame(self, from: usize) -> Bytes {
        let (code, argument, length) = match self {
            Self::Ask => (0, 0, 3),
            Self::Data { polls } => (1, polls.into(), FRAME_BYTES),
            Self::Emergency(number) => (2, number, EMERGENCY_BYTES + 14),
            Self::Pass => (3, 0, 3),
            Self::Grant { to } => (4, to.into(), 7),
            Self::Done { next } => (5, next.into(), 11),
            Self::Got(number) => (6, number, 7),
        };
        let mut frame = [&[from as u8, code][..], &u32::to_le_bytes(argument)].concat();
        frame.resize(length, 0);
        frame.into()
    }

    fn of(frame: &[u8]) -> (usize, Self) {
        let argument = frame[2..].first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        let says = [
            Self::Ask,
            Self::Data { polls: argument == 1 },
            Self::Emergency(argument),
            Self::Pass,
            Self::Grant { to: argument as u8 },
            Self::Done { next: argument as u8 },
            Self::Got(argument),
        ];
        (frame[0].into(), says[usize::from(frame[1])])
    }
}

fn access(chance: f64, slot_10ms: u8) -> Access {
    Access { persistence: ((chance * 256.0).round() as u32).clamp(1, 256).saturating_sub(1) as u8, slot_10ms }
}

pub fn stations(
    tuning: Tuning,
    senders: usize,
    is_busy: impl Fn(usize) -> bool,
    seed: u64,
) -> Vec<Box<dyn Station>> {
    let token_lapses_at = (tuning.turns == Turns::Token).then_some(Instant::ZERO);
    let sink =
        Sink { senders, holder: SINK, token_lapses_at, granted_until: Instant::ZERO, says: Vec::new() };
    let sender = |me| Sender {
        me,
        senders,
        tuning,
        is_busy: is_busy(me),
        emergencies: VecDeque::new(),
        misses: 0,
        retry_at: Instant::ZERO,
        loaded: None,
        access: None,
        frames_left: 0,
        frames_sent: 0,
        follows: false,
        awaits_until: Instant::ZERO,
        reserved_until: Instant::ZERO,
        rng: ChaCha8Rng::seed_from_u64(seed << 8 | me as u64),
    };
    let senders = (1..=senders).map(|me| Box::new(sender(me)) as Box<dyn Station>);
    [Box::new(sink) as Box<dyn Station>].into_iter().chain(senders).collect()
}

struct Sink {
    senders: usize,
    holder: usize,
    /// When a token that shows no sign of life is made anew.
    token_lapses_at: Option<Instant>,
    granted_until: Instant,
    says: Vec<Say>,
}

impl Sink {
    fn end_turn(&mut self, now: Instant) {
        self.holder = self.holder % self.senders + 1;
        self.says.push(Say::Done { next: self.holder as u8 });
        self.granted_until = now;
        self.token_lapses_at = self.token_lapses_at.and(Some(now + FRAME_TIME + 2 * ANSWER_WAIT));
    }
}

impl Station for Sink {
    fn send(&mut self, _: Instant, _: u32, _: usize) {
        unreachable!("the sink sends no messages");
    }

    fn handle(&mut self, now: Instant, event: ModemEvent, score: &mut Score) {
        let ModemEvent::Heard(frame, _) = event else { return };
        let (from, say) = Say::of(&frame);
        let unheard_until = now + 2 * (FRAME_TIME + ANSWER_WAIT);
        self.token_lapses_at = self.token_lapses_at.and(Some(unheard_until));
        let ends_turn = self.token_lapses_at.is_none() || from == self.holder;
        match say {
            Say::Ask if now >= self.granted_until || from == self.holder => {
                (self.holder, self.granted_until) = (from, unheard_until);
                self.says.push(Say::Grant { to: from as u8 });
            }
            Say::Data { polls } => {
                // A lost frame goes again in a later turn, and a later answer makes up for a lost one.
                *score.text_bytes.entry(from).or_default() += FRAME_TEXT_BYTES;
                self.granted_until = unheard_until;
                if polls && ends_turn {
                    self.end_turn(now);
                }
            }
            Say::Pass if ends_turn => self.end_turn(now),
            Say::Emergency(number) => {
                score.arrivals.entry(number).or_insert(now);
                self.says.push(Say::Got(number));
            }
            _ => {}
        }
    }

    fn drive(&mut self, now: Instant, commands: &mut Vec<ModemCommand>, _: &mut Score) -> Option<Instant> {
        if now == Instant::ZERO {
            commands.push(ModemCommand::Access(access(1.0, 0)));
        }
        if self.token_lapses_at.is_some_and(|at| at <= now) {
            self.end_turn(now);
        }
        commands.extend(self.says.drain(..).map(|say| ModemCommand::Transmit(say.to_frame(SINK))));
        self.token_lapses_at
    }
}

struct Sender {
    me: usize,
    senders: usize,
    tuning: Tuning,
    is_busy: bool,
    emergencies: VecDeque<u32>,
    misses: u32,
    retry_at: Instant,
    loaded: Option<Say>,
    access: Option<Access>,
    /// Of a turn that was granted or handed over.
    frames_left: u32,
    frames_sent: u32,
    /// The last frame on the channel was its own, so an emergency may go straight after.
    follows: bool,
    awaits_until: Instant,
    /// Another's turn is under way.
    reserved_until: Instant,
    rng: ChaCha8Rng,
}

impl Sender {
    /// How many more frames its turn may send, and when that changes with nothing heard.
    fn turn(&self, now: Instant) -> (u32, Option<Instant>) {
        let Turns::Planned { guard_ms } = self.tuning.turns else { return (self.frames_left, None) };
        let frame_us = (FRAME_TIME + ms(10 * u64::from(self.tuning.gap_slots))).as_micros() as u64;
        let answer_us = 70_000 + 1000 * guard_ms;
        let slot_us = (frame_us + 1000 * guard_ms) * u64::from(self.tuning.turn_frames) + answer_us;
        let round_us = slot_us * self.senders as u64;
        let into_us = (now.as_micros() + round_us - slot_us * (self.me as u64 - 1)) % round_us;
        let frames = slot_us.saturating_sub(into_us + 70_000) / frame_us;
        let change_us = if frames > 0 { slot_us - into_us } else { round_us - into_us };
        (frames as u32, Some(now + Duration::from_micros(change_us)))
    }

    fn next_say(&mut self, frames_left: u32, emergency: Option<u32>) -> Option<Say> {
        let is_contended = matches!(self.tuning.turns, Turns::Contended { .. });
        if let Some(number) =
            emergency.filter(|_| frames_left > 0 || is_contended || self.tuning.urgent_chance.is_some())
        {
            Some(Say::Emergency(number))
        } else if !self.is_busy {
            (frames_left > 0 && self.tuning.turns == Turns::Token).then_some(Say::Pass)
        } else if frames_left > 0 {
            Some(Say::Data { polls: frames_left == 1 })
        } else if self.tuning.turn_frames == 1 {
            is_contended.then_some(Say::Data { polls: self.frames_sent.is_multiple_of(LONE_FRAMES_PER_POLL) })
        } else {
            is_contended.then_some(Say::Ask)
        }
    }

    fn handle_left(&mut self, now: Instant) {
        let say = self.loaded.take().expect("a frame in the modem");
        self.follows = !matches!(say, Say::Emergency(_));
        match say {
            Say::Data { .. } => {
                (self.frames_left, self.frames_sent) =
                    (self.frames_left.saturating_sub(1), self.frames_sent + 1);
            }
            Say::Pass => self.frames_left = 0,
            Say::Emergency(_) => {
                // One miss is likely the channel's own loss. More hint at a collision.
                let back_off = ms(400 * u64::from(self.misses.min(5))).mul_f64(self.rng.random());
                (self.misses, self.retry_at) = (self.misses + 1, now + ANSWER_WAIT + back_off);
            }
            _ => {}
        }
        if !matches!(say, Say::Data { polls: false }) {
            self.awaits_until = now + ANSWER_WAIT;
        }
    }

    fn hear(&mut self, now: Instant, say: Say) {
        let (is_token, unheard_until) =
            (self.tuning.turns == Turns::Token, now + 2 * (FRAME_TIME + ANSWER_WAIT));
        let turn_for = |member: u8| if usize::from(member) == self.me { self.tuning.turn_frames } else { 0 };
        self.follows &= matches!(say, Say::Done { .. });
        match say {
            Say::Grant { to } => (self.frames_left, self.reserved_until) = (turn_for(to), unheard_until),
            Say::Done { next } => {
                (self.frames_left, self.reserved_until) = (if is_token { turn_for(next) } else { 0 }, now)
            }
            Say::Data { polls: false } if self.tuning.turn_frames > 1 => self.reserved_until = unheard_until,
            Say::Data { polls: true } => self.reserved_until = now + ANSWER_WAIT,
            Say::Got(number) if self.emergencies.front() == Some(&number) => {
                self.emergencies.pop_front();
                (self.misses, self.retry_at) = (0, now);
            }
            _ => {}
        }
        if matches!(say, Say::Grant { .. } | Say::Done { .. } | Say::Got(_)) {
            self.awaits_until = now;
        }
    }
}

impl Station for Sender {
    fn send(&mut self, _: Instant, number: u32, _: usize) {
        self.emergencies.push_back(number);
    }

    fn handle(&mut self, now: Instant, event: ModemEvent, _: &mut Score) {
        match event {
            ModemEvent::Heard(frame, _) => self.hear(now, Say::of(&frame).1),
            _ => self.handle_left(now),
        }
    }

    fn drive(&mut self, now: Instant, commands: &mut Vec<ModemCommand>, _: &mut Score) -> Option<Instant> {
        let (frames_left, turn_changes_at) = self.turn(now);
        let emergency = self.emergencies.front().copied().filter(|_| now >= self.retry_at);
        // An ordinary frame can't be taken back, so none is loaded while an emergency backs off.
        let backs_off = emergency.is_none() && !self.emergencies.is_empty() && frames_left == 0;
        let is_free = self.loaded.is_none() && now >= self.awaits_until && !backs_off;
        let say = if is_free { self.next_say(frames_left, emergency) } else { None };
        self.loaded = self.loaded.or(say);

        // The frame in the modem inherits the priority of an emergency behind it.
        let gap = self.tuning.gap_slots;
        let wanted = match (self.tuning.urgent_chance.filter(|_| emergency.is_some()), self.tuning.turns) {
            (Some(chance), _) => access(chance, 1),
            _ if frames_left > 0 => access(1.0, gap),
            (_, Turns::Contended { .. }) if self.follows && emergency.is_some() => access(1.0, gap),
            (_, Turns::Contended { chance }) if now >= self.reserved_until => access(chance, gap + 1),
            _ => HELD,
        };
        if self.loaded.is_some() && self.access.replace(wanted) != Some(wanted) {
            commands.push(ModemCommand::Access(wanted));
        }
        commands.extend(say.map(|say| ModemCommand::Transmit(say.to_frame(self.me))));
        let timers = [self.retry_at, self.awaits_until, self.reserved_until];
        timers.into_iter().chain(turn_changes_at).filter(|&at| at > now).min()
    }
}
