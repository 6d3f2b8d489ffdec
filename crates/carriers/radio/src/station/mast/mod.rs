//! The modems of one node share a mast, where each deafens the others while it sends. So they take turns.
//!
//! All may wait for their slots at once, and the first to send has the mast until its exchange is over. So has one that is
//! receiving what is probably for this node. This is what each shows the others, and `waiting` is what they do about it.

mod waiting;

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_modem::ModemCommand;

use super::{Poll, Station, Task};
use crate::access::Priority;
use crate::wire::frame::{Body, Frame, Progress};

/// A frame that is sensed is probably for this modem if this share of the exchanges lately were. Each has that weight.
const LIKELY_SHARE: f64 = 0.3;
const SHARE_WEIGHT: f64 = 0.15;

/// What some of a node's modems are doing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Mast {
    /// One is in an exchange, which only what is more urgent may spoil.
    busy_with: Option<Priority>,
    /// The same, if one is receiving. Even an answer would spoil that.
    receives: Option<Priority>,
    /// The same, if that is only likely.
    may_receive: Option<Priority>,
    /// The most urgent frame that waits for its slot, and the most urgent that has waited too long for the mast.
    wanted_for: Option<Priority>,
    claimed_for: Option<Priority>,
    /// One has begun an answer. The others are deaf anyway, so until then they may start beside it.
    joinable_until: Instant,
    /// When one last sent an emergency, or was sent one.
    emergency_at: Instant,
    /// Until then one is in a side turn, or will be if a request is granted.
    pub away_until: Instant,
    /// Until then a wave of emergencies is on at one.
    pub quiet_until: Instant,
    pub has_emergency: bool,
}

/// One modem's place on the mast.
#[derive(Default)]
pub(super) struct Perch {
    is_shared: bool,
    pub others: Mast,
    /// Since when its frame is bound to go.
    sends_since: Option<Instant>,
    /// At the latest, the end of the frame that it senses.
    senses_until: Instant,
    /// A frame that begins by then is for this modem.
    expects: Option<(Instant, Priority)>,
    /// Of the exchanges that it has lately heard begin, those that were for it.
    share: f64,
    /// Since when the mast has kept a frame back, and the most urgent that waits.
    waiting: Option<(Instant, Priority)>,
    emergency_at: Instant,
    /// When another modem last deafened it.
    deafened_at: Instant,
    /// For urgent frames, and for others.
    listens_until: [Instant; 2],
}

fn least(a: Option<Priority>, b: Option<Priority>) -> Option<Priority> {
    a.into_iter().chain(b).min()
}

impl Perch {
    pub fn new(is_shared: bool) -> Self {
        Self { is_shared, ..Self::default() }
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }
}

impl Mast {
    pub fn of<'a>(now: Instant, stations: impl Iterator<Item = &'a Station>) -> Self {
        let sharing = stations.filter(|station| station.perch.is_shared && station.is_working);
        sharing.map(|station| station.on_mast(now)).fold(Self::default(), |a, b| Self {
            busy_with: least(a.busy_with, b.busy_with),
            receives: least(a.receives, b.receives),
            may_receive: least(a.may_receive, b.may_receive),
            wanted_for: least(a.wanted_for, b.wanted_for),
            claimed_for: least(a.claimed_for, b.claimed_for),
            joinable_until: a.joinable_until.max(b.joinable_until),
            emergency_at: a.emergency_at.max(b.emergency_at),
            away_until: a.away_until.max(b.away_until),
            quiet_until: a.quiet_until.max(b.quiet_until),
            has_emergency: a.has_emergency || b.has_emergency,
        })
    }
}

impl Station {
    fn on_mast(&self, now: Instant) -> Mast {
        let (perch, newest) = (&self.perch, self.modem.newest());
        let oldest = self.modem.frames().next().map(|given| given.task);
        let answers = matches!(oldest, Some(Task::Answer(Poll::Batch(_)) | Task::Cover));
        let joinable_until = perch.sends_since.filter(|_| answers).map(|at| at + self.timing.slot / 3);
        let is_sending = perch.sends_since.is_some() && joinable_until.is_none_or(|until| now >= until);
        let mut mast = Mast {
            busy_with: is_sending.then_some(Priority::Answer),
            claimed_for: self.mast_claim(now),
            joinable_until: joinable_until.unwrap_or_default(),
            emergency_at: perch.emergency_at,
            away_until: self.will_be_away_until(now),
            quiet_until: self.contention.quiet_until(),
            has_emergency: self.outbound.iter().any(|batch| batch.is_emergency_for(batch.to)),
            ..Mast::default()
        };
        if self.is_away() {
            let heralded = self.heralded().filter(|_| !self.is_standing_by()).map(Priority::of);
            mast.busy_with = least(mast.busy_with, heralded);
            mast.receives = heralded.filter(|_| oldest.is_none() && self.owed.iter().all(|it| !it.is_next));
            return mast;
        }
        let is_sensing = now < perch.senses_until;
        let awaiting = self.awaited.iter().map(|awaited| awaited.priority).min();
        let expecting = perch.expects.filter(|it| now < it.0).map(|it| it.1);
        let going_on = newest.and_then(|given| match given.task {
            Task::Answer(poll @ Poll::Request { .. }) => Some(Priority::of(poll.lane())),
            _ => self.turn.map(|_| given.priority),
        });
        let likely = if self.contention.is_quiet(now) { Priority::Emergency } else { Priority::Control };
        mast.busy_with = [mast.busy_with, awaiting, expecting, going_on].into_iter().flatten().min();
        mast.receives = least(expecting, awaiting.filter(|_| is_sensing));
        mast.may_receive = (is_sensing && perch.share > LIKELY_SHARE).then_some(likely);
        mast.wanted_for = newest.map(|given| given.priority.max(Priority::Emergency));
        mast
    }

    /// Tells it what the node's other modems are doing. True if that is news to it.
    pub fn see_mast(&mut self, others: Mast) -> bool {
        let is_news = self.perch.is_shared && std::mem::replace(&mut self.perch.others, others) != others;
        self.seen.take_if(|_| is_news);
        is_news
    }

    /// Asks to be driven when the mast changes by itself.
    pub(super) fn watch_mast(&mut self, now: Instant) {
        let Perch { is_shared, senses_until, expects, others, .. } = self.perch;
        if is_shared {
            for at in [senses_until, expects.map_or(now, |it| it.0), others.joinable_until] {
                self.is_time(now, at);
            }
        }
    }

    /// For a modem that has just been attached or lost.
    pub(super) fn join_mast(&mut self) {
        self.note_end(true);
        self.modem.commands.extend((self.perch.is_shared && self.is_attached).then_some(ModemCommand::Watch));
    }

    pub(super) fn note_sending(&mut self, now: Instant) {
        (self.perch.sends_since, self.perch.senses_until) = (Some(now), now);
    }

    /// Noise can seem to begin one frame after another, and only the first is the one that it expects.
    pub(super) fn note_sensing(&mut self, now: Instant) {
        let (perch, until) = (&mut self.perch, now + self.timing.frame);
        let is_first = std::mem::replace(&mut perch.senses_until, until) <= now;
        perch.expects.iter_mut().filter(|it| is_first && now < it.0).for_each(|it| it.0 = until);
        self.modem.end_doubt();
    }

    /// A frame has ended, readable or not.
    pub(super) fn note_end(&mut self, is_own: bool) {
        (self.perch.senses_until, self.perch.expects) = (Instant::ZERO, None);
        self.perch.sends_since.take_if(|_| is_own);
    }

    /// Whether another of the node's modems has sent during the frame that this one senses.
    pub(super) fn was_deafened(&self) -> bool {
        let Perch { is_shared, senses_until, deafened_at, others, .. } = self.perch;
        is_shared
            && (others.busy_with == Some(Priority::Answer) || deafened_at + self.timing.frame > senses_until)
    }

    /// For every frame at home that could be read, this modem's own too.
    pub(super) fn follow_on_mast(&mut self, now: Instant, frame: &Frame) {
        let (is_own, is_mine, perch) = (frame.from == self.me, frame.to == self.me, &mut self.perch);
        perch.listens_until = Default::default();
        perch.waiting.take_if(|_| is_own && !matches!(frame.body, Body::Ack { .. } | Body::Cts { .. }));
        let lane = if let Body::Herald(herald) = frame.body { Some(herald.lane) } else { frame.body.lane() };
        if lane == Some(Lane::Emergency) {
            perch.emergency_at = if is_own || is_mine { now } else { perch.emergency_at };
            for end in [frame.from, frame.to] {
                self.neighbours.entry(end).and_modify(|it| it.emergency_at = now);
            }
        }
        if (frame.body.polls() || frame.is_herald()) && !is_own {
            perch.share += SHARE_WEIGHT * (f64::from(is_mine) - perch.share);
        }
        let lane = match frame.body {
            Body::Cts { granted, .. } if is_own && granted.eighths > 0 && granted.aside.is_none() => {
                granted.lane
            }
            Body::Ack { lane, progress: Progress::Partial(_), .. } if is_own => lane,
            Body::Data { lane, poll: None, .. } if is_mine => lane,
            _ => return,
        };
        perch.expects = perch.is_shared.then(|| (now + self.timing.answer, Priority::of(lane)));
    }

    /// Another of the node's modems has just sent for this long.
    pub fn note_sibling(&mut self, now: Instant, span: Duration) {
        if self.perch.is_shared {
            self.perch.deafened_at = now;
            self.note_deafness(now, span);
        }
    }

    /// It has been deaf for this long, and can't sense a frame that began meanwhile. If it can't scan for one either, it first
    /// listens for as long as a request takes, or an emergency if one may have begun.
    pub(super) fn note_deafness(&mut self, until: Instant, span: Duration) {
        self.seen = None;
        if self.spec.scan_time().is_some() {
            return self.modem.doubt(until);
        }
        let timing = self.sides.home.1;
        let urgent = if span > 2 * timing.control { timing.exchange } else { Duration::ZERO };
        let [first, second] = self.perch.listens_until;
        self.perch.listens_until =
            [first.max(until + urgent), second.max(until + urgent.max(timing.control))];
    }

    /// Of the frame that the modem has just sent.
    pub fn oldest_airtime(&self) -> Duration {
        self.modem
            .frames()
            .next()
            .map_or(Duration::ZERO, |given| self.spec.at(given.dial).airtime(given.bytes()))
    }
}
