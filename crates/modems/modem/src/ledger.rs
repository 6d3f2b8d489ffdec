//! The airtime that one modem has spent, over the channel's sliding window.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::Channel;

use crate::Spec;

/// Spending is remembered in about this many lumps a window, each until its last frame has lapsed.
const LUMPS: u32 = 360;
/// Where a modem never says when a frame has left, a crowded channel can keep it well past the host's estimate. So
/// its frames count for this much longer, or for a twentieth of a short window.
pub const UNSEEN_WAIT: Duration = Duration::from_secs(60);
const UNSEEN_PART: u32 = 20;

/// Airtime that counts against the allowance for so much longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lump {
    pub lapses_in: Duration,
    pub airtime: Duration,
}

/// A ledger at one moment, free of any clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// `None` where there is no limit.
    pub allowance: Option<Duration>,
    /// The first to lapse comes first.
    pub lumps: Vec<Lump>,
}

#[derive(Clone, Debug)]
pub struct Ledger {
    allowance: Option<Duration>,
    window: Duration,
    /// When each lump lapses, and its airtime.
    lumps: VecDeque<(Instant, Duration)>,
    /// Until then, spending joins the newest lump.
    open_until: Instant,
    /// Of all lumps, some of which may have lapsed.
    sum: Duration,
    /// No lump lapses before this, so most readings need not look at them.
    whole_until: Instant,
}

impl Ledger {
    /// Nothing is spent, and the allowance is all that the law gives.
    pub fn new(channel: &Channel) -> Self {
        Self {
            allowance: (channel.duty < 1.0).then(|| channel.allowance()),
            window: channel.duty_window + Self::grace(channel),
            lumps: VecDeque::new(),
            open_until: Instant::ZERO,
            sum: Duration::ZERO,
            whole_until: Instant::ZERO,
        }
    }

    /// For so much longer than the channel's window, a frame counts.
    pub fn grace(channel: &Channel) -> Duration {
        if Spec::of(channel).reports_end() {
            Duration::ZERO
        } else {
            UNSEEN_WAIT.min(channel.duty_window / UNSEEN_PART)
        }
    }

    /// `None` where there is no limit.
    pub fn allowance(&self) -> Option<Duration> {
        self.allowance
    }

    pub fn window(&self) -> Duration {
        self.window
    }

    /// Charges a frame that ended at `end`, or is sure to have ended by then.
    pub fn spend(&mut self, end: Instant, airtime: Duration) {
        if self.allowance.is_none() {
            return;
        }
        self.sum += airtime;
        let lapses = self.lumps.back().map_or(Instant::ZERO, |lump| lump.0).max(end + self.window);
        self.whole_until = self.whole_until.min(lapses);
        match self.lumps.back_mut() {
            Some(lump) if end < self.open_until => *lump = (lapses, lump.1 + airtime),
            _ => {
                self.lumps.push_back((lapses, airtime));
                self.open_until = end + self.window / LUMPS;
            }
        }
    }

    /// Forgets what has lapsed. No answer depends on it, but they come more quickly.
    pub fn expire(&mut self, now: Instant) {
        if now < self.whole_until {
            return;
        }
        while let Some((_, airtime)) = self.lumps.pop_front_if(|lump| lump.0 <= now) {
            self.sum -= airtime;
        }
        self.lumps.shrink_to(4 * self.lumps.len());
        self.whole_until = self.lumps.front().map_or(now + self.window, |lump| lump.0);
    }

    pub fn spent(&self, now: Instant) -> Duration {
        if now < self.whole_until {
            return self.sum;
        }
        self.sum - self.lumps.iter().take_while(|lump| lump.0 <= now).map(|lump| lump.1).sum()
    }

    pub fn available(&self, now: Instant) -> Duration {
        self.allowance.map_or(Duration::MAX, |allowance| allowance.saturating_sub(self.spent(now)))
    }

    /// When this much will be available, or `None` if it is over the whole allowance.
    pub fn permits_at(&self, now: Instant, airtime: Duration) -> Option<Instant> {
        let Some(allowance) = self.allowance else { return Some(now) };
        let (most_spent, mut spent, mut at) = (allowance.checked_sub(airtime)?, self.sum, now);
        for &(lapses, lump) in &self.lumps {
            if spent <= most_spent {
                break;
            }
            (spent, at) = (spent - lump, lapses.max(now));
        }
        Some(at)
    }

    pub fn statement(&self, now: Instant) -> Statement {
        let lumps = self.lumps.iter().filter(|lump| lump.0 > now);
        let lumps = lumps.map(|&(lapses, airtime)| Lump { lapses_in: lapses - now, airtime });
        Statement { allowance: self.allowance, lumps: lumps.collect() }
    }

    /// Takes the statement in place of all that it knew.
    pub fn restate(&mut self, now: Instant, statement: &Statement) {
        self.allowance = statement.allowance;
        self.lumps = statement.lumps.iter().map(|lump| (now + lump.lapses_in, lump.airtime)).collect();
        self.sum = statement.lumps.iter().map(|lump| lump.airtime).sum();
        (self.open_until, self.whole_until) = (Instant::ZERO, Instant::ZERO);
    }
}
