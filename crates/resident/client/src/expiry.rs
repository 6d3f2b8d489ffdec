//! When a message's lifetime ends, for the one who sent it and for the one who awaits it.
//!
//! Any clock, date or age can make a message *overdue*. That is a label, which changes with its evidence. Only time
//! that the app has counted ends a lifetime.

use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use crate::clock::Readings;

/// Whose word it is that a lifetime has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OverdueBy {
    Device,
    Gateway,
    DeviceAndGateway,
    /// The sender's date on the message after a gap.
    Date,
    /// The time that the nodes have counted on that message.
    Age,
    /// As `Age` and `Date`, which they are told as, if nothing rules out that the message is older.
    LeastAge,
    LeastDate,
}

/// What the resident is told of a lifetime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lateness {
    #[default]
    InTime,
    Overdue(OverdueBy),
    /// Overdue while the device's clock agrees with a gateway's, so it is reported as expired or missing.
    Presumed(OverdueBy),
    /// The app has counted it. Only this is final.
    Ended,
    /// It is in time, but has gone unconfirmed for as long as the default lifetime.
    Unconfirmed,
    /// No clock says that it is overdue, but the app has missed some time, and has no clock that it can trust for that.
    Untimed,
}

impl Lateness {
    pub fn overdue_by(self) -> Option<OverdueBy> {
        match self {
            Self::Overdue(by) | Self::Presumed(by) => Some(by),
            Self::InTime | Self::Ended | Self::Unconfirmed | Self::Untimed => None,
        }
    }

    pub(crate) fn is_label(self) -> bool {
        !matches!(self, Self::InTime | Self::Ended)
    }

    pub fn is_reported(self) -> bool {
        matches!(self, Self::Presumed(_) | Self::Ended)
    }
}

/// How long a message has left to live.
#[derive(Clone, Copy)]
pub struct TimeLeft {
    /// On nobody's word.
    pub most: Duration,
    pub likely: (Duration, OverdueBy),
    /// By a date that is probably wrong.
    pub least: Duration,
}

impl TimeLeft {
    pub fn exactly(left: Duration) -> Self {
        Self { most: left, likely: (left, OverdueBy::DeviceAndGateway), least: left }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Expiry {
    /// In counted time.
    end: Instant,
    /// What each clock will read at the likely time, and what makes that earlier than the end.
    due: (Readings, OverdueBy),
    /// In counted time, by any date.
    soonest: Instant,
    pub told: Lateness,
}

impl Expiry {
    pub fn new(now: &Readings, left: TimeLeft) -> Self {
        Self {
            end: now.counted + left.most,
            due: (now.after(left.likely.0), left.likely.1),
            soonest: now.counted + left.least,
            told: Lateness::InTime,
        }
    }

    /// The steady time of the end, if no more is guessed.
    pub fn ends_at(&self, now: &Readings) -> Instant {
        self.end + (now.steady - now.counted)
    }

    /// How much time wall clocks alone have told of since it was made or renewed.
    pub fn guessed(&self, now: &Readings) -> Duration {
        (now.steady - now.counted).saturating_sub(self.due.0.steady - self.due.0.counted)
    }

    pub fn with_told(self, told: Lateness) -> Self {
        Self { told, ..self }
    }

    /// As if the lifetime were so much shorter.
    pub fn earlier_by(mut self, span: Duration) -> Self {
        let Readings { steady, counted, device, gateway, .. } = &mut self.due.0;
        for at in [steady, counted, device, gateway, &mut self.end, &mut self.soonest] {
            *at = Instant::ZERO + (*at - Instant::ZERO).saturating_sub(span);
        }
        self
    }

    /// For a second word on the same messages.
    pub fn narrowed(self, other: Self) -> Self {
        Self {
            end: self.end.min(other.end),
            due: if other.due.0.steady < self.due.0.steady { other.due } else { self.due },
            soonest: self.soonest.min(other.soonest),
            told: self.told,
        }
    }

    /// For a gap that may stand for either's messages.
    pub fn widened(self, other: Self) -> Self {
        Self {
            end: self.end.max(other.end),
            due: if other.due.0.steady > self.due.0.steady { other.due } else { self.due },
            soonest: self.soonest.max(other.soonest),
            told: self.told,
        }
    }

    /// For a draft, against which only the time that the app runs counts. The device's clock may still call it overdue.
    pub fn renewed(self, now: &Readings, left: Duration) -> Self {
        let mut new = Self::new(now, TimeLeft::exactly(left)).with_told(self.told);
        // Time that it is spared is a break in the count.
        let breaks = self.due.0.breaks.wrapping_sub((new.end > self.end).into());
        (new.due.0.device, new.due.0.breaks) = (self.due.0.device, breaks);
        new
    }

    fn is_uncounted(&self, now: &Readings) -> bool {
        now.is_adrift || now.breaks != self.due.0.breaks
    }

    /// Whether it may have ended for all that the app knows, although no clock says so.
    pub fn is_untimed(&self, now: &Readings) -> bool {
        matches!(self.due.1, OverdueBy::LeastAge | OverdueBy::LeastDate)
            || self.is_uncounted(now) && !now.is_borne_out
    }

    pub fn lateness(&self, now: &Readings) -> Lateness {
        let (due, by) = self.due;
        let by = match by {
            OverdueBy::LeastAge => OverdueBy::Age,
            OverdueBy::LeastDate => OverdueBy::Date,
            by => by,
        };
        let overdue = if now.is_borne_out { Lateness::Presumed } else { Lateness::Overdue };
        // Where the app has counted all the time since, a wall clock that says more has been set.
        let walls = [now.device >= due.device, now.gateway >= due.gateway];
        match walls.map(|is_past| is_past && self.is_uncounted(now)) {
            _ if now.counted >= self.end => Lateness::Ended,
            _ if now.counted >= due.counted => overdue(by),
            [true, true] if now.steady >= due.steady && !due.may_both_be_slow => {
                overdue(OverdueBy::DeviceAndGateway)
            }
            _ if now.counted >= self.soonest => Lateness::Overdue(OverdueBy::Date),
            [true, _] => Lateness::Overdue(OverdueBy::Device),
            [_, true] => Lateness::Overdue(OverdueBy::Gateway),
            _ => Lateness::InTime,
        }
    }

    /// The next steady time at which that may change, if no clock leaps.
    pub fn next_change(&self, now: &Readings) -> Option<Instant> {
        let (due, _) = self.due;
        let own = [self.end - now.counted, due.counted - now.counted, due.steady - now.steady];
        let walls = [due.device - now.device, due.gateway - now.gateway];
        let walls = walls.into_iter().filter(|_| self.is_uncounted(now));
        let waits = own.into_iter().chain([self.soonest - now.counted]).chain(walls);
        waits.filter(|wait| !wait.is_zero()).min().map(|wait| now.steady + wait)
    }
}
