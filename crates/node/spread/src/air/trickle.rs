//! When to say what this node holds: Trickle (RFC 6206), which here falls silent when there is no news.

use std::time::Duration;

use harbor_bundle::Instant;

/// The first interval, in frames. A bulletin's own symbols are over by its second half.
const SHORTEST_FRAMES: u32 = 8;
/// How the intervals grow, and for how many a new bulletin's summary may interrupt a wave of emergencies. Where all hear
/// each other one speaks for all, so that can go on for five minutes. Elsewhere it would cost more than the alert.
const ALL_HEAR: [u32; 2] = [2, 6];
const SOME_HIDDEN: [u32; 2] = [4, 2];
const LONGEST: Duration = Duration::from_secs(1200);
/// So many intervals follow every start and reset, in case one summary is lost.
const EAGER_ROUNDS: u32 = 2;
/// A neighbour who may have been away has a summary within this, if the channel allows.
const HASTENED: Duration = Duration::from_secs(30);
/// A silent node's summary rides on other traffic this often.
const RIDE_EVERY: Duration = Duration::from_secs(3600);
/// Where members are hidden from each other, it takes so many others' summaries to stand for this node's.
pub const REDUNDANCY: u32 = 2;

pub struct Trickle {
    shortest: Duration,
    longest: Duration,
    neighbours: u32,
    growth: u32,
    pressing_rounds: u32,
    round: u32,
    /// `None` once it is silent.
    ends_at: Option<Instant>,
    speaks_at: Option<Instant>,
    agreements: u32,
    rides_at: Instant,
    /// Neither it nor another on its behalf has spoken yet, so it may have missed anything.
    pub is_starting: bool,
}

impl Trickle {
    /// `luck` is from 0 to 1, here and below.
    pub fn new(now: Instant, frame: Duration, neighbours: u32, all_hear: bool, luck: f64) -> Self {
        let [growth, pressing_rounds] = if all_hear { ALL_HEAR } else { SOME_HIDDEN };
        let shortest = frame * SHORTEST_FRAMES;
        let mut trickle = Self {
            shortest,
            longest: LONGEST,
            neighbours,
            growth,
            pressing_rounds,
            round: 0,
            ends_at: None,
            speaks_at: None,
            agreements: 0,
            is_starting: true,
            rides_at: now + RIDE_EVERY,
        };
        trickle.begin(now, 0, luck);
        trickle
    }

    /// Holds later intervals to this, or lets them grow again.
    pub fn limit(&mut self, longest: Option<Duration>) {
        self.longest = longest.map_or(LONGEST, |longest| longest.min(LONGEST));
    }

    fn interval(&self) -> Duration {
        self.shortest
            .saturating_mul(self.growth.saturating_pow(self.round))
            .min(self.longest.max(self.shortest))
    }

    /// How long it waits for the channel before it chooses another time. About one neighbour waits at any moment.
    fn window(&self) -> Duration {
        self.interval() / self.neighbours.max(1)
    }

    fn begin(&mut self, now: Instant, round: u32, luck: f64) {
        (self.round, self.agreements) = (round, 0);
        let interval = self.interval();
        (self.speaks_at, self.ends_at) =
            (Some(now + interval.mul_f64(0.5 + luck / 2.0)), Some(now + interval));
    }

    /// A reset that is under way is not put off by another.
    pub fn reset(&mut self, now: Instant, luck: f64) {
        if self.round > 0 || self.speaks_at.is_none() {
            self.begin(now, 0, luck);
        }
        self.agreements = 0;
    }

    /// Goes back to a shorter interval, unless that is nearly the present one.
    pub fn hasten(&mut self, now: Instant, luck: impl FnOnce() -> f64) -> bool {
        let is_slow = self.interval() >= 2 * HASTENED.max(self.shortest);
        if is_slow {
            while self.round > 0 && self.interval() > HASTENED {
                self.round -= 1;
            }
            self.begin(now, self.round, luck());
        }
        is_slow
    }

    /// An interval doesn't end before its summary has been said.
    pub fn drive(&mut self, now: Instant, has_news: bool, mut luck: impl FnMut() -> f64) {
        // A modem can't take a summary back. If all waited for a busy channel, all would speak when it cleared.
        if self.speaks_at.is_some_and(|at| at + self.window() <= now) {
            self.speaks_at = Some(now + self.interval().mul_f64(luck()));
        }
        if self.speaks_at.is_none()
            && self.ends_at.take_if(|at| *at <= now).is_some()
            && (has_news || self.round + 1 < EAGER_ROUNDS)
        {
            self.begin(now, self.round.saturating_add(1), luck());
        }
    }

    /// This node, or others with the same to say, have spoken with this weight.
    pub fn agree(&mut self, now: Instant, weight: u32) {
        self.agreements = self.agreements.saturating_add(weight);
        if self.agreements >= REDUNDANCY {
            (self.speaks_at, self.rides_at, self.is_starting) = (None, now + RIDE_EVERY, false);
        }
    }

    pub fn is_pressing(&self) -> bool {
        self.round < self.pressing_rounds
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.speaks_at.is_some_and(|at| at <= now)
    }

    pub fn may_ride(&self, now: Instant) -> bool {
        self.rides_at <= now
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.speaks_at.map(|at| if at <= now { at + self.window() } else { at }).or(self.ends_at)
    }
}
