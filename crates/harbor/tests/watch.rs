//! `harbor watch`, on real nodes.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use harbor_bench::{NodeProcess, Rig};
use harbor_region::NodeId;

const HARBOR: &str = env!("CARGO_BIN_EXE_harbor");

fn rig() -> Result<Rig> {
    Rig::new(
        Path::new(HARBOR),
        &std::env::temp_dir(),
        &["hall", "mast", "farm"],
        &[["hall", "mast"], ["mast", "farm"]],
    )
}

/// Whether all is well, and all that it printed.
fn watch(keys: &Rig, at: &NodeProcess) -> Result<(bool, String)> {
    let mut command = Command::new(HARBOR);
    let output = command
        .arg("watch")
        .arg(keys.config_path(NodeId(0)))
        .arg(at.listen.apps.to_string())
        .arg("--once")
        .output()?;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

fn until(rig: &Rig, at: &NodeProcess, words: &str) -> Result<bool> {
    let ends = Instant::now() + Duration::from_secs(60);
    loop {
        let (is_well, said) = watch(rig, at)?;
        if said.split_whitespace().collect::<Vec<_>>().join(" ").contains(words) {
            return Ok(is_well);
        }
        ensure!(Instant::now() < ends, "{said}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn any_gateway_knows_every_node_and_tells_only_its_own_operator() -> Result<()> {
    let (ours, theirs) = (rig()?, rig()?);
    let dial = |link: &str, to: &NodeProcess| [(link.to_owned(), to.listen.links.to_string())].into();
    let farm = ours.start(NodeId(2), |_| {})?;
    drop(ours.start(NodeId(0), |_| {})?);
    ensure!(!until(&ours, &farm, "2 nodes not heard")?);
    let mast = ours.start(NodeId(1), |config| config.dial = dial("mast-farm", &farm))?;
    let hall = ours.start(NodeId(0), |config| config.dial = dial("hall-mast", &mast))?;
    until(&ours, &farm, "hall up")?;
    until(&ours, &hall, "farm up")?;

    drop(farm);
    ensure!(!until(&ours, &hall, "it can't dial a link")?);

    drop(theirs.start(NodeId(0), |_| {})?);
    let (is_well, said) = watch(&theirs, &hall)?;
    ensure!(
        !is_well && said.contains("not the app port of a node of this region") && !said.contains("mast"),
        "{said}"
    );
    Ok(())
}
