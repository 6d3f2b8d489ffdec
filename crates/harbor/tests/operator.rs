//! The operator's path on real processes: a list of sites, a practice network, a desk and a revoked node.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

const SITES: &str =
    "Site;Lat;Lon;Residents;Wi-Fi to\nquay;53,90;-4,3;60;shed\nshed;53,90;-4,31;20\ndale;53,94;-4,3;40\n";
/// Three for each node, and one for each modem.
const PORTS: u16 = 12;
const PATIENCE: Duration = Duration::from_secs(60);

struct Office {
    folder: TempDir,
    running: Vec<Child>,
}

impl Office {
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.current_dir(&self.folder).args(words.split(' '));
        command
    }

    fn run(&self, words: &str) -> Result<String> {
        let output = self.command(words).output()?;
        ensure!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    fn start(&mut self, words: &str) -> Result<()> {
        self.running.push(self.command(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        Ok(())
    }

    fn until(&self, words: &str, wanted: &str) -> Result<()> {
        let ends = Instant::now() + PATIENCE;
        while !self.run(words).is_ok_and(|said| said.contains(wanted)) {
            ensure!(Instant::now() < ends, "no {wanted:?} in {:?}", self.run(words));
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }
}

impl Drop for Office {
    fn drop(&mut self) {
        self.running.iter_mut().for_each(|child| _ = child.kill().and_then(|()| child.wait()));
    }
}

/// Below the range from which the system gives out ports by itself.
fn free_ports() -> Result<u16> {
    let is_free =
        |first: &u16| (0..PORTS).all(|offset| TcpListener::bind(("127.0.0.1", first + offset)).is_ok());
    let from = 25_000 + (std::process::id() % 100) as u16 * PORTS;
    (from..27_000).step_by(PORTS.into()).find(is_free).context("no ports are free")
}

#[test]
fn a_list_of_sites_becomes_a_network_that_carries_an_emergency_by_radio_and_drops_a_revoked_node()
-> Result<()> {
    let (mut office, port) = (Office { folder: tempfile::tempdir()?, running: Vec::new() }, free_ports()?);
    harbor_daemon::config::mark_as_scratch(office.folder.path())?;
    fs::write(office.folder.path().join("sites.csv"), SITES)?;
    office.run("region import sites.csv region.toml --band us915")?;
    assert!(office.run("region import sites.csv region.toml --band eu868").is_err());
    assert!(office.run("region air region.toml").is_err());
    office.run("plan region.toml --drill drill")?;
    assert!(office.run("scenario --validate drill")?.contains("120 residents"));

    office.run(&format!("region loopback region.toml trial.toml --port {port}"))?;
    office.run("region keys trial.toml trial")?;
    office.run("region sign trial.toml trial")?;
    let card = office.run("app --folder desk --region trial/region.plan init Dispatch quay")?;
    office.run(&format!(
        "region desk trial.toml Dispatch {}",
        card.split_whitespace().last().context("no card")?
    ))?;
    office.run("region validate --strict trial.toml")?;
    office.run("region sign trial.toml trial")?;
    office.start("region air trial.toml")?;
    for node in ["quay", "shed", "dale"] {
        office.start(&format!("node trial/nodes/{node}/node.toml"))?;
    }
    let status = format!("status 127.0.0.1:{}", port + 2);
    office.until(&status, "2 nodes are reachable by IP")?;
    office.start("app --folder desk --region trial/region.plan follow")?;
    office.run("app --folder ana --region trial/region.plan init Ana dale")?;
    office.run("app --folder ana send --emergency Help --until delivered")?;

    office.run("region revoke trial.toml shed")?;
    office.run("region sign trial.toml trial")?;
    ensure!(
        Command::new("sh").arg("-c").arg(format!("kill -HUP {}", office.running[1].id())).status()?.success()
    );
    office.until(&status, "down ")
}
