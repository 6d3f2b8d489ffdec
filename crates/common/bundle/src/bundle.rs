//! An envelope on its way.

use std::time::Duration;

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Envelope, Kind, ReaderCheck, Trail};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub envelope: Envelope,
    pub route: Route,
    /// Time since the resident sent it, as its custodians counted it. It errs low.
    pub age: Duration,
}

/// The hints that nodes may change. False ones cost only time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WireRoute", into = "WireRoute")]
pub struct Route {
    /// The node that the bundle is bound for: the home, an heir, or where a note points.
    pub target: NodeId,
    /// How often a note has sent it on, at most 3.
    pub redirects: u8,
    pub standing: Standing,
    pub deferral: Deferral,
    /// A node on its way has found the fiber cut, so others should not count on it either.
    pub overland: bool,
    /// It binds only the node that has just been handed the bundle.
    pub budget: Budget,
    pub trail: Trail,
    /// Radios and sticks leave it behind.
    pub reader: Option<ReaderCheck>,
    pub counting: Counting,
}

/// Whether all of a bundle's age has been counted. A restart, a copy or a stick breaks the count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counting {
    Broken,
    Whole,
}

impl Counting {
    const SHIFT: u32 = 6;

    /// It shares a byte with the redirects, on links and on disk.
    pub fn beside(self, redirects: u8) -> u8 {
        (self as u8) << Self::SHIFT | redirects.min((1 << Self::SHIFT) - 1)
    }

    pub fn split(byte: u8) -> (Self, u8) {
        let is_whole = byte >> Self::SHIFT == Self::Whole as u8;
        (if is_whole { Self::Whole } else { Self::Broken }, byte % (1 << Self::SHIFT))
    }
}

type WireRoute = (NodeId, u8, Standing, Deferral, Met, Budget, Option<ReaderCheck>);

/// The first two are written as a flag is, so mail that stays in its county has no bytes for a trail.
#[derive(Serialize, Deserialize)]
enum Met {
    Nothing,
    Cut,
    Border { overland: bool, trail: Trail },
}

impl From<Route> for WireRoute {
    fn from(route: Route) -> Self {
        let Route { target, redirects, standing, deferral, overland, budget, trail, reader, counting } =
            route;
        let redirects = counting.beside(redirects);
        let met = match (trail, overland) {
            (Trail::NONE, false) => Met::Nothing,
            (Trail::NONE, true) => Met::Cut,
            _ => Met::Border { overland, trail },
        };
        (target, redirects, standing, deferral, met, budget, reader)
    }
}

impl From<WireRoute> for Route {
    fn from((target, redirects, standing, deferral, met, budget, reader): WireRoute) -> Self {
        let (overland, trail) = match met {
            Met::Nothing => (false, Trail::NONE),
            Met::Cut => (true, Trail::NONE),
            Met::Border { overland, trail } => (overland, trail),
        };
        let (counting, redirects) = Counting::split(redirects);
        Self { target, redirects, standing, deferral, overland, budget, trail, reader, counting }
    }
}

/// The hops that a bundle may still make. Each hop lowers it, in this order of the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Budget {
    pub metered: u8,
    /// Unmetered hops before the next metered one. Metered carriers don't carry this.
    pub links: u8,
}

impl Budget {
    pub const FULL: Self = Self { metered: u8::MAX, links: u8::MAX };
}

/// What the origin node says of a bundle's claim on airtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Fresh,
    /// Flagged as urgent, but past its sender's allowance.
    Demoted,
    /// A second copy, sent because no receipt came. A note with this standing is one that an emergency may wait for.
    Repair,
    /// So far past its sender's share that it travels as bulk.
    Excess,
}

impl Standing {
    /// In the order of their numbers on the wire and on disk.
    pub const ALL: [Self; 4] = [Self::Fresh, Self::Demoted, Self::Repair, Self::Excess];

    /// A second copy is probably needless, so it yields to first ones and travels with their receipts.
    pub fn lane(self, kind: Kind) -> Lane {
        match (kind, self) {
            (Kind::Bulk, _) | (_, Self::Excess) => Lane::Bulk,
            (Kind::Emergency, Self::Fresh) => Lane::Emergency,
            (Kind::UrgentReceipt, Self::Fresh) | (Kind::Emergency | Kind::Note, Self::Repair) => {
                Lane::UrgentReceipt
            }
            (Kind::Normal, Self::Repair) | (Kind::UrgentReceipt | Kind::Receipt, _) => Lane::Receipt,
            (Kind::Emergency | Kind::Normal | Kind::Note, _) => Lane::Text,
        }
    }
}

/// How much later than it was sent a bundle falls due. Every queue serves a lane in order of due time, so
/// this is how the origin node holds a sender to their fair share, as in virtual-clock scheduling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral(pub u8);

impl Deferral {
    pub const NONE: Self = Self(0);
    /// A second and a half. On an emergency that travels as a repair, it says that an app has handed it in again, and so it
    /// may be the only copy. Its timed repairs don't have it.
    pub const HANDED_IN: Self = Self(2);
    /// About six days.
    pub const LONGEST: Self = Self(39);
    /// The codes after that are multiples of this, up to nearly four hours.
    const FINE_STEP: Duration = Duration::from_secs(64);

    /// For a further copy of an emergency.
    pub fn unmarked(self) -> Self {
        if self == Self::HANDED_IN { Self::NONE } else { self }
    }

    /// Rounds down, by at most a third.
    pub fn of(span: Duration) -> Self {
        (1..=Self::LONGEST.0).map(Self).take_while(|code| code.duration() <= span).last().unwrap_or_default()
    }

    /// Rounds up.
    pub fn at_least(span: Duration) -> Self {
        let steps = u8::try_from(span.as_millis().div_ceil(Self::FINE_STEP.as_millis())).ok();
        // Codes that lie close together are short on the air, so a span that has a good fine code takes no other.
        let fine = steps.filter(|&steps| steps > 2).and_then(|steps| steps.checked_add(Self::LONGEST.0));
        let mut codes = fine.into_iter().chain(0..Self::LONGEST.0).map(Self);
        codes.find(|code| code.duration() >= span).unwrap_or(Self::LONGEST)
    }

    /// Zero, and then from a second up, two steps to each doubling. The fine steps follow those.
    pub fn duration(self) -> Duration {
        if self.0 > Self::LONGEST.0 {
            return Self::FINE_STEP * u32::from(self.0 - Self::LONGEST.0);
        }
        let Some(step) = self.0.checked_sub(1) else { return Duration::ZERO };
        Duration::from_millis((1000 + 500 * u64::from(step % 2)) << (step / 2))
    }
}

/// The order in which carriers serve bundles, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Emergency,
    UrgentReceipt,
    Text,
    Receipt,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 5] = [Self::Emergency, Self::UrgentReceipt, Self::Text, Self::Receipt, Self::Bulk];

    pub fn is_urgent(self) -> bool {
        self < Self::Text
    }
}

impl Route {
    /// The route of a bundle that has just left its app.
    pub fn to(target: NodeId) -> Self {
        Self {
            target,
            redirects: 0,
            standing: Standing::Fresh,
            deferral: Deferral::NONE,
            overland: false,
            budget: Budget::FULL,
            trail: Trail::NONE,
            reader: None,
            counting: Counting::Broken,
        }
    }
}

impl Bundle {
    /// A spare of an emergency, for a place where its recipient may be, keeps its lane unless it is deferred. Where a
    /// modem's duty runs short, the next lane can stand still for most of an hour.
    pub fn lane(&self) -> Lane {
        match (self.envelope.kind, &self.route) {
            (
                Kind::Emergency,
                Route { redirects: 3, standing: Standing::Repair, deferral: Deferral::NONE, .. },
            ) => Lane::Emergency,
            (kind, route) => route.standing.lane(kind),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deferral_of_up_to_three_hours_rounds_up_by_about_a_minute_at_most() {
        for span in (0..3 * 3600).step_by(7).map(Duration::from_secs) {
            assert!((span..span + Deferral::FINE_STEP).contains(&Deferral::at_least(span).duration()));
        }
        assert_eq!(Deferral::at_least(Duration::from_secs(20_000)).duration().as_secs(), 24_576);
        assert_eq!(Deferral::at_least(Duration::MAX), Deferral::LONGEST);
    }
}
