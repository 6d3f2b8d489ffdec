//! Gets more from the modems that a built network has, by splitting its busy channels over more frequencies, and by
//! giving them faster tunings where their hops are short.
//!
//! Each *recipe* says how far to go in both, and each channel follows it as far as it can. The flow model ranks the
//! recipes, and the simulator chooses among the best. `channel` changes one channel.

mod channel;

use harbor_draw::words::counted;
use harbor_generate::BURST;
use harbor_region::{ChannelId, NodeId, Region};
use harbor_setup::{Isolation, Spectrum};
use rayon::prelude::*;

use self::channel::Tuner;
use crate::goal::EMERGENCY_P99_S;
use crate::model::{Demand, Flow};
use crate::trial::{Bench, Trial, Variant};
use crate::{Ground, Progress, Waits};

const MOST_PARTS: usize = 4;
/// From the slowest spreading factor to the fastest.
const MOST_FACTORS: u8 = 7;
/// A channel that clears its queue within this keeps up with people's writing.
const BURST_S: f64 = (BURST.end.as_secs() - BURST.start.as_secs()) as f64;
/// Every modem on a channel must be retuned at once, so a change must cut the mean wait by this share to be worth it.
const LEAST_GAIN_SHARE: f64 = 0.15;

pub struct Retuning {
    /// How many of the region's channels were split, and into how many in all.
    pub split: usize,
    pub parts: usize,
    /// How many have a faster tuning.
    pub quickened: usize,
    /// The share by which it cut the mean wait.
    pub gain: f64,
}

pub struct Retuned {
    pub retuning: Option<Retuning>,
    pub region: Region,
    /// `None` if none was played.
    pub trial: Option<Trial>,
}

/// `today` has the waits of the region as it is on this bench, if they are known.
pub fn retune(bench: &Bench, demand: &Demand, today: Option<Waits>) -> anyhow::Result<Retuned> {
    let (ground, given) = (bench.ground, bench.ground.region());
    let mut best = Retuned { retuning: None, region: given.clone(), trial: None };
    let spectrum = ground.spectrum.as_ref().filter(|_| ground.options.retune != Some(false));
    let regions = spectrum.into_iter().flat_map(|spectrum| shortlist(ground, spectrum, demand));
    let mut variants = Vec::from_iter(regions.map(Variant::of));
    if variants.is_empty() {
        return Ok(best);
    }
    let counts =
        Vec::from_iter(variants.iter().map(|it| counted(it.region.channels.len() as u64, "channel")));
    (bench.watcher)(Progress::Stage(format!(
        "Simulating the modems retuned on {}",
        counts.join(", and on ")
    )));
    variants.extend(today.is_none().then(|| Variant::of(given.clone())));
    let mut trials = bench.play_all(&variants)?;
    best.trial = trials.pop_if(|_| today.is_none());
    best.trial.iter_mut().try_for_each(|trial| bench.settle(given, trial))?;
    let before = today.or(best.trial.as_ref().map(|trial| trial.waits)).expect("it was played");
    if before.passes() && ground.options.retune.is_none() {
        return Ok(best);
    }
    let mut score_s = before.score_s;
    for (Variant { region, .. }, trial) in variants.into_iter().zip(trials) {
        let is_safe = trial.waits.emergency_p99_s <= before.emergency_p99_s.max(EMERGENCY_P99_S);
        if is_safe && trial.waits.score_s < (1.0 - LEAST_GAIN_SHARE) * score_s {
            score_s = trial.waits.score_s;
            let retuning = Some(Retuning::between(given, &region, 1.0 - score_s / before.score_s));
            best = Retuned { retuning, region, trial: Some(trial) };
        }
    }
    best.trial.iter_mut().try_for_each(|trial| bench.settle(&best.region, trial))?;
    Ok(best)
}

/// The regions that are worth a simulation: the best that keeps every range, and then one that is faster.
fn shortlist(ground: &Ground, spectrum: &Spectrum, demand: &Demand) -> Vec<Region> {
    let (given, desks) = (ground.region(), ground.survey.dispatch_sites());
    let (flow, isolation, tuner) =
        (Flow::solve(given, demand), Isolation::of(given, &desks), Tuner::new(ground, spectrum));
    let busy = busy_channels(given, &flow);
    let follow = |(factors, parts): (u8, usize)| {
        let mut busy = busy.clone();
        loop {
            let mut region = given.clone();
            // Shorter ranges come first, as they free frequencies.
            busy.iter().for_each(|&id| tuner.quicken(&mut region, id, factors));
            busy.iter().for_each(|&id| tuner.split(&mut region, id, parts));
            // A channel judges only its own members, and can't see that the ways beyond it have met in one site.
            let exposed = newly_exposed(&isolation, &Isolation::of(&region, &desks));
            if exposed.is_empty() {
                return (region != *given).then_some((factors, region));
            }
            let touches =
                |id: &ChannelId| given.channels[id.index()].members.iter().any(|it| exposed.contains(it));
            busy.remove(busy.iter().rposition(touches)?);
        }
    };
    let recipes = Vec::from_iter(
        (0..=MOST_FACTORS).flat_map(|factors| (1..=MOST_PARTS).map(move |parts| (factors, parts))),
    );
    let all: Vec<_> = recipes.into_par_iter().filter_map(follow).collect();
    let distinct =
        all.par_iter().enumerate().filter(|(index, one)| all[..*index].iter().all(|other| other.1 != one.1));
    let judge = |(_, one): (usize, &(u8, Region))| {
        let flow = Flow::solve(&one.1, demand);
        let slowest_s = (0..flow.texts.len()).map(|hop| flow.drain_s(hop)).fold(0.0, f64::max);
        (slowest_s, (flow.score_s(), one.clone()))
    };
    let mut judged: Vec<_> = distinct.map(judge).collect();
    // By the mean alone, the first channels would take all the frequencies, and leave the last to set the p99.
    judged.sort_by(|a, b| (a.0 + a.1.0).total_cmp(&(b.0 + b.1.0)));
    let mut ranked = Vec::from_iter(judged.into_iter().map(|(_, one)| one));
    ranked.retain(|(score_s, _)| *score_s < (1.0 - LEAST_GAIN_SHARE) * flow.score_s());
    // No range is given up for a gain that nobody would notice.
    let enough =
        ranked.iter().filter(|(score_s, _)| *score_s <= BURST_S).min_by_key(|(_, (factors, _))| *factors);
    let kept = ranked.iter().find(|(_, (factors, _))| *factors == 0);
    let mut picks = Vec::from_iter(
        kept.into_iter().chain(enough.or(ranked.first())).map(|(_, (_, region))| region.clone()),
    );
    picks.dedup();
    picks
}

/// Those that can't keep up with the burst, the slowest first.
fn busy_channels(region: &Region, flow: &Flow) -> Vec<ChannelId> {
    let mut drains_s = vec![0.0; region.channels.len()];
    for (index, hop) in flow.graph.hops.iter().enumerate() {
        if let Some(modem) = &hop.modem {
            let drain_s = &mut drains_s[modem.channel.index()];
            *drain_s = flow.drain_s(index).max(*drain_s);
        }
    }
    let ids = (0..).map(ChannelId).take(drains_s.len());
    let mut busy = Vec::from_iter(ids.filter(|id| drains_s[id.index()] > BURST_S));
    busy.sort_by(|a, b| drains_s[b.index()].total_cmp(&drains_s[a.index()]));
    busy
}

/// The sites that are cut off, or that one loss cuts off, and were not before. It includes the sites that are lost.
fn newly_exposed(before: &Isolation, after: &Isolation) -> Vec<NodeId> {
    let mut exposed =
        Vec::from_iter(after.always.iter().copied().filter(|site| !before.always.contains(site)));
    for (&lost, cut_off) in &after.by_loss {
        let known = before.by_loss.get(&lost).map_or(&[][..], Vec::as_slice);
        exposed.extend(
            cut_off.iter().filter(|site| known.binary_search(site).is_err()).flat_map(|&site| [site, lost]),
        );
    }
    exposed
}

impl Retuning {
    fn between(old: &Region, new: &Region, gain: f64) -> Self {
        let pairs = || old.channels.iter().zip(&new.channels);
        let split = pairs().filter(|(old, new)| old.members != new.members).count();
        let quickened = pairs().filter(|(old, new)| old.rate_bps < new.rate_bps).count();
        Self { split, parts: split + new.channels.len() - old.channels.len(), quickened, gain }
    }

    pub fn describe(&self) -> String {
        let [split, quickened] = [self.split, self.quickened].map(|count| counted(count as u64, "channel"));
        match (self.split, self.quickened) {
            (0, _) => format!("A faster tuning on {quickened}"),
            (_, 0) => format!("Splitting {split} into {}", self.parts),
            _ => format!("A faster tuning on {quickened}, with {split} split into {},", self.parts),
        }
    }

    /// What the operator must know before putting it on the air.
    pub fn caveats(&self) -> String {
        let mut words = "The retuning needs no equipment, and leaves no site easier to cut off.".to_owned();
        if self.quickened > 0 {
            words += " A faster tuning carries less far, so test its hops on site first.";
        }
        if self.split > 0 {
            words += " Members move between channels, so sign with --renumber.";
        }
        words
            + " A radio node that is off while the plan spreads will need a visit. With --keep-channels, the design only adds."
    }
}
