//! Retunes a network that is built, and adds to it: first what connects it, then in rounds what speeds it most.
//! Last, it takes out again whatever the test can do without.

use harbor_draw::words::counted;
use harbor_region::Region;
use harbor_setup::groups_without_fiber;

use crate::model::Demand;
use crate::retune::{Retuned, Retuning, retune};
use crate::trial::{Bench, Trial, Variant};
use crate::waits::Waits;
use crate::{Addition, Ground, Progress, candidates};

/// It is the same on any machine, so the findings are too.
const TRIALS_A_ROUND: usize = 5;
/// A round's runner-up is tried again, as a simulation knows better than the model.
const TRIED_AGAIN: usize = 1;
/// A smaller gain in the score may be chance.
const LEAST_GAIN_SHARE: f64 = 0.03;
const LEAST_GAIN_S: f64 = 0.5;
/// Unless the options say. A region so large that its storm is shortened gets the second number.
const MOST_STEPS: [usize; 2] = [12, 3];

pub struct Growth {
    pub retuning: Option<Retuning>,
    /// Those that connect come first.
    pub steps: Vec<Step>,
    pub end: End,
}

pub struct Step {
    pub addition: Addition,
    /// The share by which it cut the mean wait, on top of the steps before it. `None` for one that connects.
    pub gain: Option<f64>,
}

/// Why no more was added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Passes,
    Budget,
    Steps,
    NoGain,
}

/// The network so far.
struct Grown {
    steps: Vec<Step>,
    region: Region,
    /// `None` until it has been simulated, or if the caller has its trial.
    trial: Option<Trial>,
}

/// `today` has the waits of the region as it is on this bench, if they are known. Also returns the
/// grown region, and its trial if one was played.
pub fn grow(
    bench: &Bench,
    demand: &Demand,
    today: Option<Waits>,
) -> anyhow::Result<(Growth, Region, Option<Trial>)> {
    let (ground, options) = (bench.ground, &bench.ground.options);
    let Retuned { retuning, region: base, trial } = retune(bench, demand, today)?;
    let mut grown = connect(ground, &base);
    let mut waits = trial.as_ref().map(|trial| trial.waits).or(today).filter(|_| grown.steps.is_empty());
    grown.trial = trial.filter(|_| grown.steps.is_empty());
    let most_steps = options.steps.unwrap_or(MOST_STEPS[usize::from(bench.storm.shortening > 1)]);
    let (mut runners_up, mut rejected, mut rounds) = (Vec::new(), Vec::new(), 1..);
    let end = loop {
        if waits.is_some_and(|waits| waits.passes()) {
            break End::Passes;
        } else if grown.steps.iter().filter(|step| step.gain.is_some()).count() == most_steps {
            break End::Steps;
        }
        let round = rounds.next().expect("the numbers don't end");
        (bench.watcher)(Progress::Stage(format!("Round {round}: trying additions")));
        let spent: f64 = grown.steps.iter().map(|step| step.addition.price(ground)).sum();
        let is_affordable =
            |addition: &Addition| options.budget.is_none_or(|all| spent + addition.price(ground) <= all);
        let mut wanted = Vec::from_iter(runners_up.drain(..).take(TRIED_AGAIN));
        let fresh = candidates::shortlist(&candidates::ranked(&grown.region, demand, ground));
        wanted.extend(Vec::from_iter(fresh.filter(|one| !wanted.contains(one) && !rejected.contains(one))));
        let variant =
            |addition: Addition| Some((addition, Variant::of(addition.added_to(&grown.region, ground)?)));
        let (additions, mut variants): (Vec<_>, Vec<_>) =
            wanted.iter().copied().filter(is_affordable).filter_map(variant).take(TRIALS_A_ROUND).unzip();

        // The network that they are compared with is played beside the first of them, which saves a round's time.
        variants.extend(waits.is_none().then(|| Variant::of(grown.region.clone())));
        let mut trials = bench.play_all(&variants)?;
        if let Some(mut trial) = trials.pop_if(|_| waits.is_none()) {
            bench.settle(&grown.region, &mut trial)?;
            waits = Some(grown.trial.insert(trial).waits);
        }
        let before = waits.expect("it was played");
        if before.passes() {
            break End::Passes;
        }

        let gain_s = |trial: &Trial| before.score_s - trial.waits.score_s;
        let least_gain_s = (LEAST_GAIN_SHARE * before.score_s).max(LEAST_GAIN_S);
        let tried = trials.into_iter().zip(additions.iter().copied()).zip(variants);
        let mut tried = Vec::from_iter(
            tried.filter(|((trial, _), _)| gain_s(trial) >= least_gain_s || trial.waits.passes()),
        );
        // Without a budget it is the rounds that run out, so each should gain all that it can.
        let price = |addition: &Addition| options.budget.map_or(1.0, |_| addition.price(ground).max(1.0));
        let value = |(trial, addition): &(Trial, Addition)| gain_s(trial) / price(addition);
        tried.sort_by(|a, b| value(&b.0).total_cmp(&value(&a.0)));
        let mut tried = tried.into_iter();
        let Some(((mut trial, addition), best)) = tried.next() else {
            // Chance can hide a round's gains, so the search gives up only at the second such round.
            if rejected.is_empty() && additions.len() == TRIALS_A_ROUND {
                rejected = additions;
                continue;
            }
            break if wanted.iter().all(is_affordable) { End::NoGain } else { End::Budget };
        };
        bench.settle(&best.region, &mut trial)?;
        runners_up.extend(tried.map(|((_, addition), _)| addition));
        grown
            .steps
            .push(Step { addition, gain: Some(gain_s(&trial) / before.score_s.max(f64::MIN_POSITIVE)) });
        (waits, grown.region, grown.trial) = (Some(trial.waits), best.region, Some(trial));
    };
    if end == End::Passes {
        while prune(bench, &base, &mut grown)? {}
    }
    Ok((Growth { retuning, steps: grown.steps, end }, grown.region, grown.trial))
}

/// Spans each gap that is within reach, by the cheaper means that can.
fn connect(ground: &Ground, base: &Region) -> Grown {
    let mut grown = Grown { steps: Vec::new(), region: base.clone(), trial: None };
    for bridge in ground.bridges(&groups_without_fiber(base)) {
        let wifi = ground.can_have_wifi(bridge.ends).then_some(Addition::Wifi(bridge.ends));
        let trunk = ground.can_have_radio(bridge.ends).then_some(Addition::Trunk(bridge.ends));
        let means =
            wifi.into_iter().chain(trunk).filter_map(|one| Some((one, one.added_to(&grown.region, ground)?)));
        if let Some((addition, region)) = means.min_by(|a, b| a.0.price(ground).total_cmp(&b.0.price(ground)))
        {
            grown.steps.push(Step { addition, gain: None });
            grown.region = region;
        }
    }
    grown
}

/// Takes out the dearest step without which the test still passes, and says whether there was one.
/// The last step is what made it pass, and those that connect always stay.
fn prune(bench: &Bench, base: &Region, grown: &mut Grown) -> anyhow::Result<bool> {
    let (ground, steps) = (bench.ground, &grown.steps);
    let mut doubtful =
        Vec::from_iter((0..steps.len().saturating_sub(1)).filter(|&index| steps[index].gain.is_some()));
    doubtful.sort_by(|&a, &b| steps[b].addition.price(ground).total_cmp(&steps[a].addition.price(ground)));
    let without = |left_out: usize| {
        let mut others = steps.iter().enumerate().filter(|&(index, _)| index != left_out);
        let region =
            others.try_fold(base.clone(), |region, (_, step)| step.addition.added_to(&region, ground));
        Some((left_out, Variant::of(region?)))
    };
    let (left_out, variants): (Vec<_>, Vec<_>) = doubtful.into_iter().filter_map(without).unzip();
    if variants.is_empty() {
        return Ok(false);
    }
    (bench.watcher)(Progress::Stage(format!(
        "Trying without each of {}",
        counted(variants.len() as u64, "addition")
    )));
    let mut trials = bench.play_all(&variants)?;
    let Some(found) = bench.first_that(Waits::passes, &variants, &mut trials)? else { return Ok(false) };
    grown.steps.remove(left_out[found]);
    (grown.region, grown.trial) = (variants[found].region.clone(), Some(trials.swap_remove(found)));
    Ok(true)
}
