//! When a message was written, as far as its reader can tell. It orders only what no link does.

use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use crate::clock::TOLERANCE;
use crate::wire::Written;

/// Dates and ages are in whole seconds.
const GRAIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct When {
    /// It errs late, by any time on a node that was down which its date doesn't reveal.
    pub likely: Moment,
    /// That rests on a date, and on confirmed clocks at both ends.
    pub is_dated: bool,
    /// A date to the second, read by the gateway's clock. That one's error cancels out between two of these.
    pub exact: Option<Moment>,
}

/// In the app's steady time, and by a wall clock. The first may have missed some time, and the second may have been set.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Moment([Instant; 2]);

impl Moment {
    pub fn before(steady: Instant, wall: Instant, age: Duration) -> Self {
        Self([steady, wall].map(|at| Instant::ZERO + (at - Instant::ZERO).saturating_sub(age)))
    }

    /// The wall clock has kept in step with the steady time between the two.
    fn is_by_the_clock_of(self, other: Self) -> bool {
        let lead_us =
            |Self([steady, wall]): Self| i128::from(wall.as_micros()) - i128::from(steady.as_micros());
        lead_us(self).abs_diff(lead_us(other)) <= TOLERANCE.as_micros()
    }

    fn by_both(self, other: Self, holds: impl Fn(Instant, Instant) -> bool) -> bool {
        self.0.into_iter().zip(other.0).all(|(ours, theirs)| holds(ours, theirs))
    }
}

impl When {
    pub(super) fn is_surely_before(&self, other: &Self) -> bool {
        let exact = self.exact.zip(other.exact).filter(|&(ours, theirs)| ours.is_by_the_clock_of(theirs));
        exact.is_some_and(|(ours, theirs)| ours.by_both(theirs, |ours, theirs| ours + GRAIN <= theirs))
            || self.is_dated
                && other.is_dated
                && self.likely.by_both(other.likely, |ours, theirs| ours + Written::SLOT < theirs)
    }

    pub(super) fn is_likely_before(&self, other: &Self) -> bool {
        self.is_surely_before(other)
            || !other.is_surely_before(self)
                && self.likely.by_both(other.likely, |ours, theirs| ours + GRAIN <= theirs)
    }

    pub(super) fn is_likely_no_later_than(&self, other: &Self) -> bool {
        self.is_surely_before(other)
            || !other.is_surely_before(self)
                && self.likely.by_both(other.likely, |ours, theirs| ours <= theirs + GRAIN)
    }
}
