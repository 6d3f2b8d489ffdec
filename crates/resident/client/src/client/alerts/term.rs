//! Dating an alert that must end at a given time, whichever clock is right.

use harbor_alert::LONGEST_LIFETIME;
use serde::{Deserialize, Serialize};

/// When an alert begins and ends, in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The date from which its lifetime counts.
    pub date_s: u32,
    /// When its author says that it was written. A later date needs a clock that bears it out.
    pub sent_s: u32,
    /// It may be further off than an alert can last. `None` if it ends with the version that it revises.
    pub end_s: Option<u32>,
}

impl Term {
    /// The same with a later date, and the lifetime from then, if a clock that read `clock_s` as it was issued allows one.
    /// That clock may be fast, so on its word alone the date moves only as far as takes nothing off the lifetime.
    pub(super) fn advanced(self, clock_s: u32) -> Option<(Self, u32)> {
        let (end_s, longest_s) = (self.end_s?, LONGEST_LIFETIME.as_secs() as u32);
        let sent_s = if self.sent_s < end_s { self.sent_s } else { 0 };
        let date_s = sent_s.max(end_s.saturating_sub(longest_s)).min(clock_s);
        let is_later = u64::from(date_s.saturating_sub(self.date_s)) > crate::clock::TOLERANCE.as_secs();
        is_later.then(|| (Self { date_s, ..self }, (end_s - date_s).min(longest_s)))
    }
}
