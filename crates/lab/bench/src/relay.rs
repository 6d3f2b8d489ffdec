//! One relay between a TCPCLv4 source and sink.
//!
//! The relay is an ordinary `harbor node`, so it syncs each bundle before it acknowledges it. The
//! clock stops when the source has every acknowledgement and the sink has every bundle, unaltered.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_run::Usage;

use crate::traffic::{self, FROM_SOURCE, SINK, TO_SINK, UNDER_TEST};
use crate::{Load, Neighbour, PATIENCE};

pub struct Outcome {
    pub elapsed: Duration,
    /// The greatest size of the relay's files.
    pub peak_store_bytes: u64,
    pub usage: Option<Usage>,
}

/// `program` is the `harbor` command. The relay's store goes in a temporary folder in `folder`.
pub fn run(program: &Path, folder: &Path, load: Load) -> anyhow::Result<Outcome> {
    let rig = traffic::rig(program, folder, load)?;
    let relay = rig.start(UNDER_TEST, |_| {})?;
    let mut source = Neighbour::dial(&rig, FROM_SOURCE, relay.listen.links)?;
    let mut sink = Neighbour::dial(&rig, TO_SINK, relay.listen.links)?;
    let dialled = Instant::now();
    while !source.router.reaches(SINK) {
        ensure!(dialled.elapsed() < PATIENCE, "the relay found no route to the sink");
        source.exchange(load)?;
        sink.exchange(load)?;
    }

    let started = Instant::now();
    std::thread::scope(|scope| {
        let sending =
            scope.spawn(|| traffic::send(&mut source, load, 0..load.bundles).context("at the source"));
        let received = traffic::receive(&mut sink, load).context("at the sink");
        sending.join().expect("the source doesn't panic").and(received)
    })?;
    let elapsed = started.elapsed();
    let peak_store_bytes = relay.report()?.node.store.peak_disk_bytes;
    Ok(Outcome { elapsed, peak_store_bytes, usage: relay.usage() })
}
