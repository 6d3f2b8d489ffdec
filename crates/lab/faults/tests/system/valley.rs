//! A small region for stories that are written out by hand.
//!
//! ```text
//! city --fiber-- town ))) mast ))) farm
//! ```

use std::time::Duration;

use harbor_bundle::Class;
use harbor_check::Report;
use harbor_region::{NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Resident, ResidentId, Scenario, Step};
use harbor_sim::{Options, Outcome, Tap};

const REGION: &str = r#"
node = [
    { name = "city", kind = "gateway", storage_mib = 64 },
    { name = "town", kind = "gateway", storage_mib = 64 },
    { name = "mast", kind = "radio", storage_mib = 16 },
    { name = "farm", kind = "radio", storage_mib = 16 },
]
link = [{ name = "fiber", a = "city", b = "town", carrier = "fiber", rate_bps = 100000000, delay_ms = 2 }]
channel = [
    { name = "low", members = ["town", "mast"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.05, duty = 0.1 },
    { name = "high", members = ["mast", "farm"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.05, duty = 0.1 },
]
"#;

pub const CITY: NodeId = NodeId(0);
pub const TOWN: NodeId = NodeId(1);
pub const FARM: NodeId = NodeId(3);

/// Ann and Bob are contacts, and the others are strangers.
pub const ANN: ResidentId = ResidentId(0);
pub const BOB: ResidentId = ResidentId(1);
pub const CAI: ResidentId = ResidentId(2);
pub const DEE: ResidentId = ResidentId(3);
const HOMES: [(&str, NodeId); 4] = [("ann", CITY), ("bob", FARM), ("cai", TOWN), ("dee", FARM)];

#[derive(Default)]
pub struct Valley {
    steps: Vec<Step>,
}

impl Valley {
    pub fn at(&mut self, at_s: u64, action: Action) {
        self.steps.push(Step { at: Duration::from_secs(at_s), action });
    }

    pub fn send(&mut self, at_s: u64, [from, to]: [ResidentId; 2], class: Class, body: Body) -> MessageId {
        let (id, lifetime) = (MessageId::Number(self.steps.len() as u64), Message::DEFAULT_LIFETIME);
        self.at(at_s, Action::Send(Message { id: id.clone(), from, to, class, body, lifetime }));
        id
    }

    /// Plays it for at most six hours. Every promise must hold, and every message arrive and settle.
    pub fn play(self, seed: u64, tap: &mut dyn Tap) -> Outcome {
        self.play_with(&Options { seed, ..Options::default() }, tap)
    }

    pub fn play_with(mut self, options: &Options, tap: &mut dyn Tap) -> Outcome {
        self.at(6 * 3600, Action::End);
        self.steps.sort_by_key(|step| step.at);
        let residents = HOMES.map(|(name, home)| Resident { name: name.into(), home }).into();
        let region = Region::parse(REGION).expect("a sound region");
        let scenario = Scenario::new(region, residents, vec![(ANN, BOB)], self.steps);
        play_with(&scenario, options, tap, false, &["unshown=0", "unsettled=0"]).0
    }
}

pub fn play_within(
    scenario: &Scenario,
    seed: u64,
    tap: &mut dyn Tap,
    full_stores: bool,
    limits: &[&str],
) -> (Outcome, Report) {
    play_with(scenario, &Options { seed, ..Options::default() }, tap, full_stores, limits)
}

pub fn play_with(
    scenario: &Scenario,
    options: &Options,
    tap: &mut dyn Tap,
    full_stores: bool,
    limits: &[&str],
) -> (Outcome, Report) {
    let (seed, outcome) = (options.seed, harbor_sim::play(scenario, options, tap).expect("a whole run"));
    let limits = limits.iter().map(|limit| limit.parse().expect("a limit")).collect();
    let options = harbor_check::Options {
        full_stores,
        untold: options.devices.untold.clone(),
        limits,
        ..Default::default()
    };
    let report =
        harbor_check::check(scenario, &outcome.history, &outcome.summary, options).expect("a sound timeline");
    assert!(report.holds(), "seed {seed}:\n{report}");
    (outcome, report)
}
