//! The clock on which bundles age. No wall clock comes into it.
//!
//! It counts the time for which this store has been in use. Each record says when it was written, and
//! a new boot carries on from what `timekeeping` last wrote. Time spent switched off is not counted, so ages err low.

use std::ops::{Add, Sub};
use std::time::Duration;

use harbor_bundle::Instant;

/// A whole second of uptime. It is unaligned so that index entries have no padding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed)]
pub struct Second(u32);

impl Second {
    pub const NEVER: Self = Self(u32::MAX);

    /// The first whole second that is not before this uptime.
    pub fn after(uptime: Duration) -> Self {
        Self(0) + uptime
    }

    pub fn uptime(self) -> Duration {
        Duration::from_secs(self.0.into())
    }
}

/// Rounds up.
impl Add<Duration> for Second {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        let seconds = span.as_secs().saturating_add((span.subsec_nanos() > 0).into());
        Self(self.0.saturating_add(seconds.try_into().unwrap_or(u32::MAX)))
    }
}

/// Zero if `earlier` is in fact later.
impl Sub for Second {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.uptime().saturating_sub(earlier.uptime())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub boot: Instant,
    pub uptime_at_boot: Duration,
}

impl Clock {
    pub fn uptime(&self, now: Instant) -> Duration {
        self.uptime_at_boot + (now - self.boot)
    }

    /// The second that is under way.
    pub fn second(&self, now: Instant) -> Second {
        Second::after(Duration::from_secs(self.uptime(now).as_secs()))
    }

    pub fn start_of(&self, second: Second) -> Instant {
        self.boot + second.uptime().saturating_sub(self.uptime_at_boot)
    }
}
