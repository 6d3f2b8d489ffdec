//! Two gateways joined by fiber and by radio, and a radio node beside them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use harbor_run::{Options, Outcome, Run, Spread};
use harbor_scenario::Scenario;
use tempfile::TempDir;

pub const HARBOR: &str = env!("CARGO_BIN_EXE_harbor");

const REGION: &str = r#"
name = "hamlet"
node = [
    { name = "east", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
    { name = "west", kind = "gateway", x_km = 4, y_km = 0, storage_mib = 64 },
    { name = "farm", kind = "radio", x_km = 2, y_km = 2, storage_mib = 16 },
]
link = [{ name = "cable", a = "east", b = "west", carrier = "fiber", rate_bps = 100000000, delay_ms = 2, loss = 0 }]

[[channel]]
name = "air"
rate_bps = 9600
frame_bytes = 200
overhead_ms = 20
loss = 0
duty = 1.0
duty_window_s = 3600
members = ["east", "west", "farm"]
"#;

pub struct Hamlet {
    folder: TempDir,
    pub scenario: Scenario,
}

impl Hamlet {
    pub fn new(timeline: &str) -> anyhow::Result<Self> {
        let folder = tempfile::tempdir()?;
        for (file, text) in [
            ("region.toml", REGION),
            ("residents.csv", "name,home\nana,east\nben,west\ncai,farm\n"),
            ("contacts.csv", "a,b\nana,ben\n"),
            ("timeline.jsonl", timeline),
        ] {
            fs::write(folder.path().join(file), text)?;
        }
        Ok(Self { scenario: Scenario::load(folder.path())?, folder })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn out(&self, name: &str) -> PathBuf {
        self.path().join(name)
    }

    pub fn options(&self, out: &str, spread: Option<Spread>) -> Options {
        Options {
            program: HARBOR.into(),
            out: self.out(out),
            seed: 1,
            settling: Duration::ZERO,
            spread,
            revives: false,
            paths: None,
        }
    }

    pub fn play(&self, out: &str, spread: Option<Spread>) -> anyhow::Result<Outcome> {
        Run::new(self.options(out, spread)).play(&self.scenario, &self.scenario.outline()?, Arc::new(|_| {}))
    }

    /// Every promise held, and every message was shown and its sender told.
    pub fn check(&self, out: &str) -> anyhow::Result<()> {
        let limits =
            ["unshown=0", "unsettled=0", "refused=0"].map(|limit| limit.parse().expect("a valid limit"));
        let options = harbor_check::Options { limits: limits.into(), ..Default::default() };
        let report = harbor_check::check_folder(&self.scenario, &self.out(out), options)?;
        anyhow::ensure!(report.holds(), "{report}");
        Ok(())
    }
}
