//! How a dispatcher's app stands with its gateway.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{Instant, Kind};
use harbor_calls::letter::PlanStep;
use harbor_calls::{Digest, Name};

/// None of this outlasts a restart, after which the whole table is looked at again.
#[derive(Default)]
pub struct Syncing {
    /// The gateway has answered the latest list of our calls.
    pub is_even: bool,
    /// Since it started, this app has listed its calls from abroad.
    pub has_listed: bool,
    /// Steps that have come by letter, and that the driver has yet to check.
    pub plan_steps: Vec<PlanStep>,
    /// When a call that this app couldn't open last made it ask its home for a plan.
    pub doubted_plan: Option<Instant>,
    pub has_unopened: bool,
    /// Colleagues' lists that came before the gateway had given this app its calls, by their keys.
    pub early_lists: BTreeMap<[u8; 32], Vec<(Name, Digest)>>,
    /// The app is running for a script that prints no calls, and whether this attachment has been told so.
    pub is_hidden: bool,
    pub is_said_hidden: bool,
    pub attended: Option<Instant>,
    /// By name, words that are not shown for a moment, as a mark on them may be about to come.
    pub doubted: BTreeMap<Name, Doubted>,
    /// Calls that lack their first word, each with the time at which all desks are asked for it.
    pub headless: BTreeMap<Name, Instant>,
    /// Calls with a colleague's unconfirmed reply, each with the time at which the first of those expires.
    pub awaited: BTreeMap<Name, Instant>,
    /// The calls whose callers have been asked for the rest.
    pub asked_for: BTreeSet<Name>,
}

pub struct Doubted {
    pub sent: Instant,
    pub answer: Kind,
    pub until: Instant,
    /// Otherwise the doubt ends once this app is even with its gateway.
    pub is_from_afar: bool,
}

impl Syncing {
    pub fn deadline(&self) -> Option<Instant> {
        let calls = self.headless.values().chain(self.awaited.values()).copied();
        self.doubted.values().map(|it| it.until).chain(calls).min()
    }
}
