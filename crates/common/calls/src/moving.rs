//! When the gateway that keeps a call moves it on, and which dispatchers are shown it.
//!
//! Times are readings of one gateway's steady clock, and are never compared with another's.

use std::time::Duration;

use harbor_region::{Desk, Plan};

use crate::{Call, Stop, initials};

/// A desk has this long with a call after each sign of a person, even if its app runs only for moments.
pub const DESKS_TIME: Duration = Duration::from_secs(60);
/// An app that is started again is back by then, and one that is attached has shown any call that it can open.
const APPS_TIME: Duration = Duration::from_secs(15);
/// A plan that revokes a call's holder may come just before her word that she has closed it.
const NOTE_TIME: Duration = Duration::from_secs(10);

/// What a gateway sees of one desk's dispatchers, but for those who have put the call back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staffing {
    /// No app here has shown calls since then, and one last saw a person then.
    Dark { since: Duration, attended: Duration },
    /// An app here shows calls, and last saw a person then.
    Running { attended: Duration },
    /// A call has gone on for want of a person, and nobody has been back.
    Deserted,
}

impl Call {
    /// When it must go on from a stop at which it has needed a person `since` then.
    pub fn due(&self, plan: &Plan, stop: Stop, since: Duration, staffing: Staffing) -> Duration {
        let is_shown = self.shown_at.contains(&stop.desk);
        let has_put_back =
            |desk: &Desk| desk.home == stop.desk && self.is_declined_by(plan, initials(&desk.key));
        match staffing {
            Staffing::Running { .. } | Staffing::Deserted if !is_shown => since + APPS_TIME,
            Staffing::Running { attended } => since.max(attended) + DESKS_TIME,
            Staffing::Deserted => since,
            Staffing::Dark { .. } if plan.region.desks.iter().any(has_put_back) => since,
            Staffing::Dark { since: left, attended } => {
                let stay = match (is_shown, self.is_unmarked()) {
                    (false, _) => Duration::ZERO,
                    (true, true) => DESKS_TIME,
                    (true, false) => NOTE_TIME,
                };
                // An app that keeps coming and going is no more a person than one that stays.
                (since + stay).max(left.min(since.max(attended) + DESKS_TIME) + APPS_TIME)
            }
        }
    }

    /// Whether it is for a dispatcher who works at this stop. One that has passed a dark desk is not new there later.
    pub fn is_for(&self, plan: &Plan, stop: Stop) -> bool {
        self.shown_at.contains(&stop.desk)
            || (self.is_for_anyone || self.keeper() == Some(stop)) && self.needs_person(plan)
    }

    /// Whether this stop has had to find it a person. Each is moved to only once, so a call can't circle.
    pub fn has_been_to(&self, stop: Stop) -> bool {
        self.stops.get(&stop).is_some_and(|&turn| turn > 0)
    }
}
