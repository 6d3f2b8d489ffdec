//! A trial written out in full. It can be saved and played by a later build, whose seeds draw other trials.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use harbor_scenario::{Action, FileError, ResidentId, Scenario, Step};
use harbor_sim::{ClockStep, Devices, Options, Tap};
use serde::{Deserialize, Serialize};

use crate::audit::{Audit, Lapse};
use crate::verdict::judge;
use crate::{Failure, Forger, Pass, Target};

/// A third of the default lifetime. It covers several of the slowest back-offs, which are of hours.
pub(crate) const CALM: Duration = Duration::from_secs(24 * 3600);

/// With the longest storm, this ends just before the first message could expire.
const LONGEST_CALM: Duration = Duration::from_secs(71 * 3600);

/// The share of its target that a forger tampers with.
const FORGED_SHARE: f64 = 0.1;

const SETTINGS_FILE: &str = "trial.toml";

pub struct Script {
    pub scenario: Scenario,
    pub settings: Settings,
}

/// What no scenario can describe.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub seed: u64,
    pub sync_ms: u64,
    pub modem_jitter_ms: u64,
    pub forged: Option<Target>,
    /// The nodes that start with no record of their airtime.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_duty_records: Vec<harbor_region::NodeId>,
    /// The residents, by number, whose apps are not told that they come from a backup.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub untold: Vec<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub device_clocks: Vec<DeviceClock>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_second_disks: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_waits: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_accounts: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_stalls: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_text_stalls: bool,
    /// A region with side turns otherwise has usual ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_poor_paths: bool,
    /// For each plan in turn, the nodes' quotas as a percentage of their first. Later plans have all of that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub quota_percents: Vec<u8>,
}

/// A step of the wall clock on the device of the resident with this number.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceClock {
    pub at_ms: u64,
    pub resident: u32,
    pub shift_s: i64,
}

impl Settings {
    pub fn options(&self) -> Options {
        let step = |&DeviceClock { at_ms, resident, shift_s }| ClockStep {
            at: Duration::from_millis(at_ms),
            resident: ResidentId(resident),
            shift_s,
        };
        Options {
            devices: Devices {
                clock_steps: self.device_clocks.iter().map(step).collect(),
                quota_percents: self.quota_percents.clone(),
                untold: self.untold.iter().copied().map(ResidentId).collect(),
            },
            seed: self.seed,
            sync_time: Duration::from_millis(self.sync_ms),
            modem_jitter: Duration::from_millis(self.modem_jitter_ms),
            lost_duty_records: self.lost_duty_records.clone(),
            paths: self.has_poor_paths.then_some(harbor_sim::Propagation::Poor),
            ..Options::default()
        }
    }
}

impl Script {
    pub fn load(folder: &Path) -> io::Result<Self> {
        let scenario = Scenario::load(folder).map_err(io::Error::other)?;
        let settings =
            toml::from_str(&fs::read_to_string(folder.join(SETTINGS_FILE))?).map_err(io::Error::other)?;
        Ok(Self { scenario, settings })
    }

    pub fn save(&self, folder: &Path) -> io::Result<()> {
        self.scenario.save(folder)?;
        fs::write(folder.join(SETTINGS_FILE), toml::to_string(&self.settings).map_err(io::Error::other)?)
    }

    /// Plays and judges it. If mail is still on its way after the calm, it is played again to the end of that mail's
    /// lifetime, which tells a late message from a lost one.
    pub fn play(&self) -> Result<Pass, Failure> {
        match self.play_with(CALM) {
            Err(late @ (Failure::Unshown(_) | Failure::Orphaned(_) | Failure::Unreceipted(_))) => {
                Err(Failure::Late {
                    settled: self.play_with(LONGEST_CALM)?.settled,
                    at_first: Box::new(late),
                })
            }
            Ok(pass) if self.settings.checks_waits => self.check_waits().and(Ok(pass)),
            verdict => verdict,
        }
    }

    fn play_with(&self, calm: Duration) -> Result<Pass, Failure> {
        let mut steps = self.scenario.timeline()?.collect::<Result<Vec<_>, FileError>>()?;
        let (mut storm, mut departed, mut dead) = (Duration::ZERO, Vec::new(), Vec::new());
        for Step { at, action } in &mut steps {
            match *action {
                Action::Move { resident, node } => {
                    departed.retain(|&other| other != resident);
                    departed.extend(node.is_none().then_some(resident));
                }
                Action::Kill(ref nodes) => dead.extend(nodes),
                Action::Start { ref nodes, .. } => dead.retain(|node| !nodes.contains(node)),
                Action::End => {
                    storm = at.saturating_sub(CALM);
                    *at = storm + calm;
                }
                _ => {}
            }
        }
        let scenario = self.scenario.with_steps(steps);
        let Settings { seed, forged, .. } = self.settings;
        let mut forger: Box<dyn Tap> = match forged {
            Some(target) => Box::new(Forger::new(target, FORGED_SHARE, storm, seed)),
            None => Box::new(()),
        };
        let mut audit = Audit::new(&mut *forger, &scenario.region);
        audit.accounts.is_on = self.settings.checks_accounts;
        let options = self.settings.options();
        let play = AssertUnwindSafe(|| harbor_sim::play(&scenario, &options, &mut audit));
        let outcome = catch_unwind(play).map_err(|_| Failure::Panicked)??;
        if let Some(Lapse { at, node, bundle }) = audit.lapse() {
            let (node, bundle) = (scenario.region.node(node).name.clone(), u32::from_be_bytes(bundle));
            return Err(Failure::NoCustodian { at, node, bundle });
        }
        if let Some((at, node, what)) = &audit.accounts.fault {
            return Err(Failure::Broken(format!("at {at:?}, {} {what}", scenario.region.node(*node).name)));
        }
        let lapse = audit.second_disks.lapse.filter(|_| self.settings.checks_second_disks);
        let pass = judge(&scenario, &outcome, &departed, &audit.into_trail(&dead), &self.settings)?;
        let Some(Lapse { at, node, bundle }) = lapse else { return Ok(pass) };
        Err(Failure::OneDisk {
            at,
            node: scenario.region.node(node).name.clone(),
            bundle: u32::from_be_bytes(bundle),
        })
    }
}
