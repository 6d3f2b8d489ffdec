//! A gateway with nothing to do: two links are up, and an app is attached.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use harbor_bundle::Class;
use harbor_client::Identity;
use harbor_region::NodeId;
use harbor_run::Usage;

use crate::rig::fresh_secret;
use crate::{NodeProcess, Resident, Rig};

const GATEWAY: NodeId = NodeId(0);
const NEIGHBOURS: [(NodeId, &str); 2] = [(NodeId(1), "west-gateway"), (NodeId(2), "east-gateway")];
/// For the app's claim to its mailbox to reach the disk, and for link state to spread.
const SETTLING: Duration = Duration::from_secs(2);
const TEXT: &[u8] = b"Are you still there?";

pub struct Outcome {
    pub elapsed: Duration,
    /// As the node's store counts them.
    pub written_bytes: u64,
    /// Files that were made, changed or removed, as the file system tells.
    pub changed_files: usize,
    /// Its `cpu_s` is for the idle time alone.
    pub usage: Option<Usage>,
}

/// `program` is the `harbor` command. The stores go in a temporary folder in `folder`.
pub fn run(program: &Path, folder: &Path, idle: Duration) -> Result<Outcome> {
    let rig =
        Rig::new(program, folder, &["gateway", "west", "east"], &[["west", "gateway"], ["east", "gateway"]])?;
    let gateway = rig.start(GATEWAY, |_| {})?;
    let start = |(id, link): (_, &str)| {
        rig.start(id, |config| config.dial = [(link.into(), gateway.listen.links.to_string())].into())
    };
    let [west, east] = NEIGHBOURS.map(start);
    let (west, _east) = (west?, east?);
    harbor_daemon::runtime()?.block_on(measure(&rig, &gateway, &west, idle))
}

async fn measure(rig: &Rig, gateway: &NodeProcess, west: &NodeProcess, idle: Duration) -> Result<Outcome> {
    let all_nodes = 1 + NEIGHBOURS.len() as u64;
    gateway.await_reach(all_nodes).await?;
    let mut here = Resident::attach(Identity::new(fresh_secret()?, GATEWAY), gateway).await?;
    rest(&mut here, SETTLING).await?;

    let (before, files_before) = (gateway.report()?.node, rig.files(GATEWAY)?);
    let (started, usage_before) = (Instant::now(), gateway.usage());
    rest(&mut here, idle).await?;
    let (elapsed, usage_after) = (started.elapsed(), gateway.usage());
    let (after, files_after) = (gateway.report()?.node, rig.files(GATEWAY)?);

    // A node that had gone to sleep for good would have the best figures of all.
    ensure!(after.reachable_nodes == all_nodes, "the idle gateway lost a link");
    let mut there = Resident::attach(Identity::new(fresh_secret()?, NEIGHBOURS[0].0), west).await?;
    there.send(here.card(), Class::Normal, TEXT).await?;
    ensure!(here.read().await? == TEXT, "a message was altered");

    let changed = files_after.iter().filter(|(path, about)| files_before.get(*path) != Some(about));
    let removed = files_before.keys().filter(|path| !files_after.contains_key(*path));
    Ok(Outcome {
        elapsed,
        written_bytes: after.store.written_bytes - before.store.written_bytes,
        changed_files: changed.count() + removed.count(),
        usage: usage_before
            .zip(usage_after)
            .map(|(before, after)| Usage { cpu_s: after.cpu_s - before.cpu_s, ..after }),
    })
}

async fn rest(resident: &mut Resident, span: Duration) -> Result<()> {
    let until = Instant::now() + span;
    while resident.next_event(until).await?.is_some() {}
    Ok(())
}
