//! How much of its duty allowance a modem has left, and who may spend it.
//!
//! The allowance is spent as fast as the traffic wants, since waiting helps nobody. But each kind
//! of frame must leave a reserve for the more urgent kinds.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::Channel;

use crate::queue::Due;
use crate::track::Track;
use crate::wire::frame::Room;

/// Spending is remembered in this many lumps a window, each until its last frame has lapsed.
const LUMPS: u32 = 360;

/// What texts leave unspent, within 5% to 25% of the allowance. Half of it is for
/// emergencies alone, which is enough for about sixty.
const RESERVE: Duration = Duration::from_secs(32);
/// The share that receipts and bulk leave for texts yet to come, while the fiber is cut.
const KEPT_FROM_DEFERRED: f64 = 0.4;

/// What airtime is wanted for, most deserving first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Emergency,
    /// An answer to an ordinary poll.
    Answer,
    /// Notices, probes and urgent receipts.
    Upkeep,
    Text,
    /// Receipts and bulk that aren't due yet.
    Deferred,
    /// Copies that are probably needless.
    Last,
}

pub struct Duty {
    /// `None` where there is no limit.
    allowance: Option<Duration>,
    /// What each need must leave unspent.
    kept: [Duration; 6],
    window: Duration,
    /// When each lump began and ended, and its airtime.
    lumps: VecDeque<(Instant, Instant, Duration)>,
    spent: Duration,
    /// No lump lapses before this.
    first_lapse: Instant,
}

impl Need {
    pub fn of(now: Instant, track: Track, due: Due) -> Self {
        match track {
            Track::Emergency => Self::Emergency,
            Track::Prompt => Self::Upkeep,
            Track::Short | Track::Long if due.is_last(now) => Self::Last,
            Track::Short | Track::Long if due > Due::at(now) => Self::Deferred,
            Track::Short | Track::Long => Self::Text,
        }
    }
}

impl Duty {
    pub fn new(channel: &Channel) -> Self {
        let allowance = (channel.duty < 1.0).then(|| channel.duty_window.mul_f64(channel.duty));
        let all = allowance.unwrap_or_default();
        let reserve = RESERVE.clamp(all / 20, all / 4);
        // A small allowance is soon spent. A modem that then can't answer is taken for dead, and its
        // neighbours spend theirs on asking and on sending everything again.
        let kept_from_answers = if reserve < RESERVE { Duration::ZERO } else { reserve / 2 };
        let kept = [
            Duration::ZERO,
            kept_from_answers,
            reserve / 2,
            reserve,
            all.mul_f64(KEPT_FROM_DEFERRED),
            all / 2,
        ];
        Self {
            allowance,
            kept,
            window: channel.duty_window,
            lumps: VecDeque::new(),
            spent: Duration::ZERO,
            first_lapse: Instant::ZERO,
        }
    }

    pub fn spend(&mut self, now: Instant, airtime: Duration) {
        self.spent += airtime;
        match self.lumps.back_mut() {
            Some((began, ended, sum)) if now - *began < self.window / LUMPS => {
                (*ended, *sum) = (now, *sum + airtime)
            }
            _ => self.lumps.push_back((now, now, airtime)),
        }
    }

    /// From now on, spending counts for this long, which must be no less than the channel's window.
    pub fn set_window(&mut self, window: Duration) {
        self.window = window;
    }

    pub fn expire(&mut self, now: Instant) {
        if now < self.first_lapse {
            return;
        }
        while let Some((_, _, sum)) = self.lumps.pop_front_if(|(_, ended, _)| now - *ended >= self.window) {
            self.spent -= sum;
        }
        self.lumps.shrink_to(4 * self.lumps.len());
        self.first_lapse = self.lumps.front().map_or(now, |&(_, ended, _)| ended) + self.window;
    }

    /// The airtime that may go to this need now.
    pub fn available(&self, need: Need) -> Duration {
        self.allowance.map_or(Duration::MAX, |all| all.saturating_sub(self.spent + self.kept[need as usize]))
    }

    /// The room of a modem that has next to nothing left. It says so while it still can.
    pub fn shortage(&self, frame_time: Duration) -> Option<Room> {
        if self.available(Need::Emergency) < (3 * frame_time).min(self.allowance() / 20) {
            return Some(Room::Spent);
        }
        (self.available(Need::Upkeep) < frame_time).then_some(Room::Crowded)
    }

    /// Whether a long message might not be finished.
    pub fn is_drained(&self) -> bool {
        self.available(Need::Text) < self.allowance() / 6
    }

    pub fn allowance(&self) -> Duration {
        self.allowance.unwrap_or(Duration::MAX)
    }

    /// While there is fiber, few texts are to come.
    pub fn expect_texts(&mut self, is_cut_off: bool) {
        let share = KEPT_FROM_DEFERRED / if is_cut_off { 1.0 } else { 4.0 };
        let kept = self.allowance.unwrap_or_default().mul_f64(share);
        self.kept[Need::Deferred as usize] = kept.max(self.kept[Need::Text as usize]);
    }

    pub fn share_used(&self, now: Instant) -> f64 {
        let has_lapsed = |ended: Instant| now >= self.first_lapse && now - ended >= self.window;
        let lapsed = self.lumps.iter().take_while(|lump| has_lapsed(lump.1));
        let spent = self.spent - lapsed.map(|(_, _, sum)| sum).sum();
        self.allowance.map_or(0.0, |allowance| spent.as_secs_f64() / allowance.as_secs_f64().max(1e-3))
    }

    /// About how long it takes until this much more has been on the air.
    pub fn time_for(&self, airtime: Duration) -> Duration {
        let beyond = airtime.saturating_sub(self.available(Need::Text));
        let windows = self.allowance.map_or(0.0, |all| beyond.as_secs_f64() / all.as_secs_f64().max(1e-3));
        airtime + self.window.mul_f64(windows.min(1e4))
    }
}
