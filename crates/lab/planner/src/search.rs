//! The rounds of simulations. Each tries a few additions, and the next builds on the best.

use harbor_operator::Isolation;
use harbor_region::{NodeId, Region};

use crate::limits::{self, Limit};
use crate::losses::{self, Loss};
use crate::storm::Storm;
use crate::trial::{Bench, Trial, Variant, Waits};
use crate::{Addition, News, Options, Watcher, candidates};

/// A round fills a machine of eight cores. It is the same on any other, so the findings are too.
const TRIALS_A_ROUND: usize = 8;
const ADDITIONS_A_ROUND: usize = 6;
/// So many of a round's runners-up are tried again, as a simulation knows better than the model.
const TRIED_AGAIN: usize = 2;
const SIMULATED_LOSSES: usize = 5;
/// A loss that the model finds to slow the mail by less is not worth a simulation.
pub const NOTABLE_SLOWDOWN: f64 = 1.05;
/// A smaller gain in the score may be chance.
const LEAST_GAIN_SHARE: f64 = 0.03;
const LEAST_GAIN_S: f64 = 1.0;

pub struct Findings {
    pub region: Region,
    pub residents: Vec<u32>,
    pub options: Options,
    /// The nodes that have no way to the main part of the region once the fiber is cut.
    pub stranded: Vec<NodeId>,
    /// The region as it is.
    pub today: Trial,
    pub limits: Vec<Limit>,
    pub losses: Vec<Loss>,
    /// Each on top of those before it.
    pub steps: Vec<Step>,
    /// What a last round tried in vain.
    pub fruitless: Vec<(Addition, Waits)>,
}

pub struct Step {
    pub addition: Addition,
    pub waits: Waits,
    /// The region with it.
    pub grown: Region,
    /// What else was simulated in its place, the best first.
    pub runners_up: Vec<(Addition, Waits)>,
}

/// `residents` has a count for each node.
pub fn plan(
    region: Region,
    residents: Vec<u32>,
    options: Options,
    watcher: &Watcher,
) -> anyhow::Result<Findings> {
    watcher(News::Doing("Estimating the loss of each site".into()));
    let storm = Storm::on(&region, &residents, &options)?;
    let (demand, isolation) = (storm.demand(), Isolation::of(&region));
    let mut losses = losses::estimate(&region, &residents, &isolation, &demand);
    let mut unplayed = to_simulate(&losses).into_iter();
    let bench = Bench { region: &region, storm: &storm, options: &options, watcher };
    let (mut today, mut steps, mut fruitless) = (None::<Trial>, Vec::<Step>::new(), None);

    for round in 1.. {
        let mut tries = Vec::new();
        if steps.len() < options.steps && fruitless.is_none() {
            watcher(News::Doing(format!("Round {round}: choosing what to try")));
            let base = steps.last().map_or(&region, |step| &step.grown);
            let fresh = candidates::shortlist(&candidates::ranked(base, &demand, &options));
            tries = to_try(base, steps.last().map_or(&[], |step| &step.runners_up), fresh);
        }
        let room = TRIALS_A_ROUND - tries.len() - usize::from(today.is_none());
        let outages: Vec<_> = unplayed.by_ref().take(room).collect();
        let as_it_is = |outage| Variant { region: region.clone(), outage };
        let mut variants = Vec::from_iter(today.is_none().then(|| as_it_is(None)));
        variants.extend(outages.iter().map(|&index| as_it_is(Some(losses[index].outage))));
        variants.extend(tries.iter().map(|(_, grown)| Variant { region: grown.clone(), outage: None }));
        if variants.is_empty() {
            break;
        }
        watcher(News::Doing(format!(
            "Round {round}: simulating {}",
            harbor_draw::words::counted(variants.len() as u64, "storm")
        )));
        let mut trials = bench.play_all(&variants)?.into_iter();
        today = today.or_else(|| trials.next());
        outages.iter().for_each(|&index| losses[index].simulated = trials.next().map(|trial| trial.waits));
        if let Some(before) = steps.last().map(|step| step.waits).or(today.as_ref().map(|trial| trial.waits))
        {
            match best_of(tries.into_iter().zip(trials.map(|trial| trial.waits)).collect(), before) {
                Ok(step) => steps.push(step),
                Err(tried) => _ = fruitless.get_or_insert(tried),
            }
        }
    }
    let today = today.expect("the first round plays the region as it is");
    let (limits, fruitless) = (limits::find(&region, &today), fruitless.unwrap_or_default());
    Ok(Findings {
        stranded: isolation.always,
        region,
        residents,
        options,
        today,
        limits,
        losses,
        steps,
        fruitless,
    })
}

/// Who is cut off follows from the map alone, so the simulations go to the losses that slow the most.
fn to_simulate(losses: &[Loss]) -> Vec<usize> {
    let mut slowing: Vec<_> =
        (0..losses.len()).filter(|&index| losses[index].slowdown >= NOTABLE_SLOWDOWN).collect();
    slowing.sort_by(|&a, &b| losses[b].slowdown.total_cmp(&losses[a].slowdown));
    slowing.truncate(SIMULATED_LOSSES);
    slowing
}

fn to_try(
    base: &Region,
    runners_up: &[(Addition, Waits)],
    fresh: impl Iterator<Item = Addition>,
) -> Vec<(Addition, Region)> {
    let grow = |addition: Addition| Some((addition, addition.added_to(base)?));
    let mut tries: Vec<_> = runners_up.iter().filter_map(|tried| grow(tried.0)).take(TRIED_AGAIN).collect();
    let again: Vec<_> = tries.iter().map(|tried| tried.0).collect();
    tries.extend(
        fresh
            .filter(|addition| !again.contains(addition))
            .filter_map(grow)
            .take(ADDITIONS_A_ROUND - again.len()),
    );
    tries
}

/// The error has all that was tried, if none of it gained enough.
fn best_of(
    mut tried: Vec<((Addition, Region), Waits)>,
    before: Waits,
) -> Result<Step, Vec<(Addition, Waits)>> {
    tried.sort_by(|a, b| a.1.score_s.total_cmp(&b.1.score_s));
    let mut ranked: Vec<_> = tried.iter().map(|((addition, _), waits)| (*addition, *waits)).collect();
    let least_gain_s = (LEAST_GAIN_SHARE * before.score_s).max(LEAST_GAIN_S);
    match tried.into_iter().next().filter(|best| before.score_s - best.1.score_s >= least_gain_s) {
        Some(((addition, grown), waits)) => {
            Ok(Step { addition, waits, grown, runners_up: ranked.split_off(1) })
        }
        None => Err(ranked),
    }
}
