//! Plays the whole storm of a scenario's people on a region with additions, as `--shorten 1` would.
//!
//!     cargo run --release --bin whole -- SCENARIO GROWN.toml

use std::num::NonZero;
use std::time::Duration;

use anyhow::Context;
use harbor_planner::{Bench, Options, Storm, Variant};
use harbor_region::Region;
use harbor_scenario::Scenario;

fn main() -> anyhow::Result<()> {
    let path = |place| std::env::args().nth(place).context("give a scenario folder and a region file");
    let (scenario, grown) = (Scenario::load(path(1)?.as_ref())?, Region::load(path(2)?.as_ref())?);
    let (region, mut residents) = (&scenario.region, vec![0; grown.nodes.len()]);
    scenario.residents.iter().for_each(|who| residents[who.home.index()] += 1);
    let (cut, jobs) = (Duration::from_hours(4), NonZero::<usize>::MIN);
    let options = Options { seed: 1, cut, steps: 0, wifi_km: 0.0, radio_km: 0.0, shortening: None, jobs };
    let storm = Storm::on(region, &residents, &options)?;
    let bench = Bench { region, storm: &storm, options: &options, watcher: &|_| {} };
    println!("{:?}", bench.play_all(&[Variant { region: grown, outage: None }], 1)?[0].waits);
    Ok(())
}
