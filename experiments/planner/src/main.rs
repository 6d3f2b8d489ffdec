//! Simulates every candidate on a small shore, and shows what each cheaper way of choosing five finds.
//!
//!     cargo run --release -- SEED

use std::time::Duration;

use harbor_generate::{Map, Story};
use harbor_planner::model::{Demand, Flow};
use harbor_planner::{Addition, Bench, Options, Storm, Variant, candidates};
use harbor_region::Region;

const NODES: usize = 250;
const SHORTENING: u32 = 8;
const SIMULATED: usize = 5;

/// A rival score: queues along a route drain side by side, so a text waits for the longest only.
fn longest_queue_s(region: &Region, demand: &Demand) -> f64 {
    let flow = Flow::solve(region, demand);
    let graph = &flow.graph;
    let waits_from = |origin| {
        let mut wait_s = vec![0f64; graph.islands()];
        for (island, hop) in graph.tree(origin, |hop| graph.hops[hop].text_s + flow.drain_s(hop)).reached {
            wait_s[island] = wait_s[graph.hops[hop].island].max(flow.drain_s(hop));
        }
        wait_s
    };
    let waits_s: Vec<_> = (0..graph.islands()).map(waits_from).collect();
    demand
        .iter()
        .map(|([a, b], texts)| texts * waits_s[graph.island_of[a.index()]][graph.island_of[b.index()]])
        .sum()
}

fn main() -> anyhow::Result<()> {
    let seed = std::env::args().nth(1).map_or(Ok(1), |seed| seed.parse())?;
    let shore = Story::Quiet.generate_sized(Map::Shore, seed, NODES)?;
    let (region, mut residents) = (&shore.region, vec![0; NODES]);
    shore.residents.iter().for_each(|who| residents[who.home.index()] += 1);
    let (cut, jobs) = (Duration::from_hours(4), std::thread::available_parallelism()?);
    let options = Options { seed: 1, cut, steps: 1, wifi_km: 15.0, radio_km: 20.0, shortening: None, jobs };
    let storm = Storm::on(region, &residents, &options)?;
    let (demand, storm) = (storm.demand(), storm.shortened(SHORTENING));
    let bench = Bench { region, storm: &storm, options: &options, watcher: &|_| {} };

    let ranked = candidates::ranked(region, &demand, &options);
    let grown = ranked.iter().filter_map(|entry| entry.0.added_to(region));
    let variants: Vec<_> =
        grown.chain([region.clone()]).map(|region| Variant { region, outage: None }).collect();
    let mut trials = bench.play_all(&variants, jobs.get())?;
    let today = trials.pop().expect("the region as it is");
    let gain = |index: usize| (100.0 * (1.0 - trials[index].waits.score_s / today.waits.score_s)).round();
    let show = |name, order: Vec<usize>| {
        println!("{name}: {:?}", Vec::from_iter(order.into_iter().take(SIMULATED).map(gain)))
    };
    let by = |key: &dyn Fn(usize) -> f64| {
        let mut keyed = Vec::from_iter((0..ranked.len()).map(|index| (key(index), index)));
        keyed.sort_by(|a, b| a.0.total_cmp(&b.0));
        Vec::from_iter(keyed.into_iter().map(|entry| entry.1))
    };
    let queue = |addition: Addition| {
        addition.ends().map(|end| today.summary.nodes[&region.node(end).name].peak_queued)
    };
    let place = |addition| ranked.iter().position(|entry| entry.0 == addition);

    println!(
        "seed {seed}: {} candidates, and a mean wait of {:.0} s. Gains in percent:",
        ranked.len(),
        today.waits.score_s
    );
    show("every candidate simulated", by(&|index| -gain(index)));
    show("the worst of them", by(&gain));
    show("the planner's shortlist", candidates::shortlist(&ranked).filter_map(place).collect());
    show("the model's sum of queues", by(&|index| ranked[index].1));
    show("the model's longest queue", by(&|index| longest_queue_s(&variants[index].region, &demand)));
    show("where the queues were", by(&|index| -(queue(ranked[index].0).iter().sum::<u64>() as f64)));
    Ok(())
}
