//! Designs a network from the places and the demand, and lets the simulator choose among the designs.
//!
//! Each design has the least cost for some value of people's time, so together they form a ladder
//! from the cheapest that connects to the fastest. A few rungs are simulated, and the lowest that
//! passes the test is chosen.
//!
//! | module | job |
//! | --- | --- |
//! | `sites` | The possible hops and the demand |
//! | `layout` | The Wi-Fi links of one design |
//! | `tree` | Which of the islands that those leave are joined by radio |
//! | `channels` | The channel and frequency of each join |
//! | `load` | The guess at one channel's waits |

mod channels;
mod layout;
mod load;
mod sites;
mod tree;

use harbor_draw::words::counted;
use harbor_region::Region;
use harbor_setup::Spectrum;
use rayon::prelude::*;

use self::layout::Layout;
use self::sites::Sites;
use crate::Progress;
use crate::model::Demand;
use crate::trial::{Bench, Trial, Variant};
use crate::waits::Waits;

/// What a unit of waiting is worth on the lowest rung, as a share of a modem and a link. From there
/// it doubles, until a hamlet's few seconds outweigh a long link.
const LEAST_WORTH: f64 = 1e-7;
const RUNGS: i32 = 26;
const MOST_SITES_FROM_EXTREMES: usize = 100;
/// The first round plays the lowest rungs that are guessed to be within these multiples of the test.
/// The guess runs about twice too high.
const FIRST_STRAINS: [f64; 3] = [3.0, 1.5, 0.75];
/// Once a design has passed, no cheaper one is played that is guessed to be this far out, and twice as far as that one.
/// An overloaded design is the slowest kind to simulate.
const HOPELESS_STRAIN: f64 = 3.0;
/// It is the same on any machine, so the findings are too.
const TRIALS_A_ROUND: usize = FIRST_STRAINS.len();
/// Where no design passes, a dearer one must be this many times faster to be worth it.
const NOTABLE_GAIN: f64 = 1.25;

/// A rung that was simulated.
pub struct Design {
    pub region: Region,
    /// Of its new links and all of its modems.
    pub price: f64,
    pub waits: Waits,
}

pub struct Ladder {
    /// The cheapest first.
    pub designs: Vec<Design>,
    pub chosen: usize,
    /// Whether a faster design was left out for its price.
    pub is_held_by_budget: bool,
}

/// Also returns the trial of the chosen design.
pub fn design(bench: &Bench, spectrum: &Spectrum, demand: &Demand) -> anyhow::Result<(Ladder, Trial)> {
    (bench.watcher)(Progress::Stage("Laying out links and channels".into()));
    let sites = Sites::of(bench.ground, spectrum, demand);
    let mut rungs = rungs(&sites);
    let budget = bench.ground.options.budget.unwrap_or(f64::INFINITY);
    // Connecting comes first, so the lowest rung stays whatever it costs.
    let affordable = rungs.partition_point(|rung| rung.price <= budget).max(1);
    let is_held_by_budget = !rungs.split_off(affordable).is_empty();

    // Where none is guessed to be so fast, the guess may be wrong about which is fastest, so several are played.
    let first = |round: usize| {
        let spread = affordable - 1 - (TRIALS_A_ROUND - 1 - round) * (affordable - 1) / (TRIALS_A_ROUND + 1);
        rungs.iter().position(|rung| rung.strain <= FIRST_STRAINS[round]).unwrap_or(spread)
    };
    let (mut picks, mut open, mut tried) =
        (Vec::from_iter((0..TRIALS_A_ROUND).map(first)), 0..affordable, Vec::new());
    picks.sort_unstable();
    picks.dedup();
    while !picks.is_empty() {
        let count = picks.len();
        let variants = Vec::from_iter(picks.iter().map(|&pick| Variant::of(rungs[pick].region(&sites))));
        (bench.watcher)(Progress::Stage(format!("Simulating {}", counted(count as u64, "design"))));
        let mut trials = bench.play_all(&variants)?;
        let passed = bench.first_that(Waits::passes_with_margin, &variants, &mut trials)?;
        let failed = picks[..passed.unwrap_or(count)].last();
        open = failed.map_or(open.start, |pick| pick + 1)..passed.map_or(open.end, |index| picks[index]);
        if let Some(passed) = passed {
            let hopeless = HOPELESS_STRAIN.max(2.0 * rungs[picks[passed]].strain);
            open.start += rungs[open.clone()].iter().take_while(|rung| rung.strain > hopeless).count();
        }
        tried.extend(
            picks.into_iter().zip(variants).zip(trials).map(|((pick, one), trial)| (pick, one, trial)),
        );
        // What lies between the last that failed and the first that passed is still open.
        let count = open.len().min(TRIALS_A_ROUND);
        picks = Vec::from_iter((1..=count).map(|pick| open.start + pick * open.len() / (count + 1)));
    }
    tried.sort_by_key(|(pick, ..)| *pick);
    let (designs, mut trials): (Vec<_>, Vec<_>) = tried
        .into_iter()
        .map(|(pick, Variant { region, .. }, trial)| {
            (Design { region, price: rungs[pick].price, waits: trial.waits }, trial)
        })
        .unzip();
    let chosen = choose(&Vec::from_iter(designs.iter().map(|design| design.waits)));
    Ok((Ladder { designs, chosen, is_held_by_budget }, trials.swap_remove(chosen)))
}

/// The cheapest first, each with shorter waits than the one before.
fn rungs(sites: &Sites) -> Vec<Layout> {
    let prices = &sites.ground.options.prices;
    let worth = |rung| LEAST_WORTH * 2f64.powi(rung) * (prices.modem + prices.wifi).max(1.0);
    let search = |starts: &[_]| -> Vec<_> {
        (0..RUNGS).into_par_iter().map(|rung| Layout::search(sites, starts, worth(rung))).collect()
    };
    // Each is sought from both extremes, and then again from whichever result suits it best. A large
    // region can't walk so far, so it starts from the best of several stages between them.
    let mut rungs: Vec<_> = if sites.ground.live_sites().count() <= MOST_SITES_FROM_EXTREMES {
        [sites.least_wifi(), sites.shortest_wifi.clone()]
            .into_iter()
            .flat_map(|start| search(&[start]))
            .collect()
    } else {
        search(&sites.graded_wifi())
    };
    let mut results = Vec::from_iter(rungs.iter().map(|rung| rung.wifi.clone()));
    results.dedup();
    rungs.extend(search(&results));
    let fewest_parts = rungs.iter().map(|rung| rung.parts).min();
    rungs.retain(|rung| Some(rung.parts) == fewest_parts);
    rungs.sort_by(|a, b| a.price.total_cmp(&b.price).then(a.waits.total_cmp(&b.waits)));
    rungs.dedup_by(|dearer, cheaper| dearer.waits >= cheaper.waits);
    rungs
}

/// The cheapest that passes. Failing that, emergencies come first: of the designs that are about as
/// fast for them as any, it is the cheapest that is about as fast overall.
fn choose(waits: &[Waits]) -> usize {
    let passing = waits.iter().position(Waits::passes_with_margin).or(waits.iter().position(Waits::passes));
    passing.unwrap_or_else(|| {
        let mut near = Vec::from_iter(0..waits.len());
        let measures: [fn(&Waits) -> f64; 2] =
            [|waits| waits.emergency_p99_s.max(crate::goal::EMERGENCY_P99_S), |waits| waits.score_s];
        for measure in measures {
            let best = near.iter().map(|&index| measure(&waits[index])).fold(f64::INFINITY, f64::min);
            near.retain(|&index| measure(&waits[index]) <= NOTABLE_GAIN * best);
        }
        near[0]
    })
}
