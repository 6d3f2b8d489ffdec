//! The operator's path on real processes: a list of sites, a practice network, a desk and a revoked node.

mod office;
mod ports;

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use office::Office;
use ports::free_ports;

const SITES: &str =
    "Site;Lat;Lon;Residents;Wi-Fi to\nquay;53,90;-4,3;60;shed\nshed;53,90;-4,31;20\ndale;53,94;-4,3;40\n";
/// Three for each node, and one for each modem.
const PORTS: u16 = 12;

#[test]
fn a_list_of_sites_becomes_a_network_that_carries_an_emergency_by_radio_and_drops_a_revoked_node()
-> Result<()> {
    let (mut office, port) = (Office::new()?, free_ports(PORTS)?);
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
