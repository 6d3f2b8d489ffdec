//! A small signed region in a temporary folder.

use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use harbor_daemon::{Daemon, Remote, Report};
use harbor_region::{KeyFile, OperatorKey, Plan, Region};
use tempfile::TempDir;

/// Only a broken node makes a test wait this long.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub const REGION: &str = r#"
name = "test"
node = [
    { name = "east", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
    { name = "west", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 64 },
]
link = [{ name = "cable", a = "east", b = "west", carrier = "fiber", rate_bps = 1000000, delay_ms = 1, loss = 0 }]

[[channel]]
name = "air"
rate_bps = 3000
frame_bytes = 200
overhead_ms = 40
loss = 0
duty = 1.0
duty_window_s = 3600
members = ["east", "west"]
"#;

/// All tests' nodes have the same keys, so one that was given a stopped node's port could pass for it. On Linux, which has
/// many loopback addresses, each of these is for one caller only.
fn own_address() -> Ipv4Addr {
    static GIVEN: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    let own = Ipv4Addr::new(127, GIVEN.fetch_add(1, Ordering::Relaxed), high, low);
    if cfg!(target_os = "linux") { own } else { Ipv4Addr::LOCALHOST }
}

pub struct Site {
    pub folder: TempDir,
    address: Ipv4Addr,
}

impl Site {
    pub fn new() -> anyhow::Result<Self> {
        let site = Self { folder: tempfile::tempdir()?, address: own_address() };
        harbor_daemon::config::mark_as_scratch(site.folder.path())?;
        site.sign(REGION, 1)?;
        Ok(site)
    }

    pub fn sign(&self, region: &str, serial: u64) -> anyhow::Result<()> {
        let operator = OperatorKey::new([7; 32]);
        let (mut plan, keys) = Plan::with_seeded_keys(Region::parse(region)?, 1);
        plan.serial = serial;
        for (node, keys) in plan.region.nodes.iter().zip(keys) {
            let file = KeyFile { node: node.name.clone(), keys, operator: operator.id() };
            fs::write(self.folder.path().join(format!("{}.key", node.name)), file.to_toml())?;
        }
        Ok(fs::write(self.folder.path().join("plan"), operator.sign(&plan))?)
    }

    /// `more` is added to the end of the file.
    pub fn configure(&self, node: &str, more: &str) -> anyhow::Result<PathBuf> {
        let path = self.folder.path().join(format!("{node}.toml"));
        let any = format!("'{}:0'", self.address);
        let listen = format!("{{ links = {any}, apps = {any}, status = {any} }}");
        let text = format!("region = 'plan'\nkey = '{node}.key'\ndata = '{node}'\nlisten = {listen}\n{more}");
        fs::write(&path, text)?;
        Ok(path)
    }

    pub fn start(&self, node: &str, more: &str) -> anyhow::Result<Remote> {
        let daemon = Daemon::open(&self.configure(node, more)?)?;
        let remote = daemon.remote();
        tokio::spawn(daemon.run());
        Ok(remote)
    }
}

pub async fn wait_until(node: &Remote, holds: impl Fn(&Report) -> bool) -> anyhow::Result<()> {
    wait_within(PATIENCE, node, holds).await
}

pub async fn wait_within(
    patience: Duration,
    node: &Remote,
    holds: impl Fn(&Report) -> bool,
) -> anyhow::Result<()> {
    let poll = async {
        while !holds(&node.report().await?) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    tokio::time::timeout(patience, poll).await?
}
