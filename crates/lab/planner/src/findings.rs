//! The order of the work: judge the region as it is, design or grow a better one, and judge that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use harbor_draw::words::counted;
use harbor_region::{Antenna, Channel, NodeId, NodeKind, Region, Survey};
use harbor_setup::{Isolation, add_addresses, add_modems, channels_of_draft, fill_in, groups_without_fiber};

use crate::design::{Ladder, design};
use crate::floor::Floor;
use crate::goal::{TEXT_MEDIAN_S, TEXT_P99_S};
use crate::ground::Bridge;
use crate::growth::{Growth, grow};
use crate::limits::{self, Limit};
use crate::losses::{self, Loss};
use crate::model::{Demand, Flow};
use crate::spares::{self, Spare};
use crate::storm::Storm;
use crate::trial::{Bench, PROGRESS_STEPS, Trial, Variant, join};
use crate::{DarkDays, Ground, Progress, Waits, Watcher};

/// A simulation of either size takes about a minute. A larger one is shortened to fit.
const NODE_HOURS_A_TRIAL: f64 = 375.0;
const RESIDENTS_A_TRIAL: f64 = 30_000.0;
/// Beyond these, the nodes' fixed timers and the size of a frame would decide the result.
const MOST_SHORTENING: f64 = 12.0;
const FEWEST_FRAMES_A_WINDOW: f64 = 10.0;
/// The flow model's waits are up to twice the simulator's, so a draft with this mean is sure to fail.
const HOPELESS_WAIT_S: f64 = 2.0 * TEXT_MEDIAN_S;
const HOPELESS_SHORTENING: u32 = 4;
/// One thread must play all of a draft's channel, and with more modems than this it would take longer than the design.
const MOST_DRAFT_MODEMS: usize = 1000;
const SPARES_SHOWN: usize = 5;
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

pub struct Findings {
    pub ground: Ground,
    pub today: Assessment,
    /// `None` if the region passes as it is, or nothing was asked for.
    pub planned: Option<Planned>,
    /// Between the parts of the last of those that can't reach each other.
    pub gaps: Vec<Bridge>,
    /// In the last of those.
    pub losses: Vec<Loss>,
    /// What more could be added to it.
    pub spares: Vec<Spare>,
    /// `None` if no site states a battery.
    pub dark_days: Option<DarkDays>,
    /// How many times shorter the storm was in which variants were compared.
    pub shortening: u32,
}

/// One network in the whole storm, but for a large or overloaded draft that a design replaces.
pub struct Assessment {
    pub region: Region,
    /// The nodes that can't reach a desk once the fiber is cut.
    pub stranded: Vec<NodeId>,
    pub trial: Trial,
    pub limits: Vec<Limit>,
    /// `None` unless it is over the test's hour.
    pub floor: Option<Floor>,
}

pub struct Planned {
    pub network: Assessment,
    pub method: Method,
    /// How many of its links, at the end of their list, are spare.
    pub spares: usize,
}

pub enum Method {
    Designed(Ladder),
    Grown(Growth),
}

/// The network to recommend, which may be the one that there is.
struct Outcome {
    method: Option<Method>,
    region: Region,
    spares: usize,
    /// In the whole storm. `None` if the region is as it was.
    trial: Option<Trial>,
    losses: Vec<Loss>,
}

impl Findings {
    /// The planned network, or else the one that there is.
    pub fn best(&self) -> &Assessment {
        self.planned.as_ref().map_or(&self.today, |planned| &planned.network)
    }

    /// That network, with every modem and address that it needs. Only a draft with no addresses counts as unbuilt.
    pub fn region(&self) -> Region {
        let mut region = self.best().region.clone();
        let given = self.ground.region();
        if is_draft(&self.ground) && given.nodes.iter().all(|node| node.site.address.is_none()) {
            fill_in(&mut region);
        } else {
            add_modems(&mut region);
            add_addresses(&mut region, given.links.len());
        }
        region
    }

    /// The file to write. A site that gets a modem, and states no antenna, has the one that is in the list of parts.
    pub fn survey(&self) -> Survey {
        let mut survey = Survey { region: self.region(), ..self.ground.survey.clone() };
        for site in survey.region.node_ids() {
            let modems =
                |region: &Region| region.channels.iter().filter(|it| it.members.contains(&site)).count();
            let built = if self.is_designed() { 0 } else { modems(self.ground.region()) };
            if modems(&survey.region) > built {
                survey.premises[site.index()].antenna.get_or_insert(Antenna::USUAL);
            }
        }
        survey
    }

    /// Whether the plan replaces the region's channels.
    pub(crate) fn is_designed(&self) -> bool {
        matches!(self.planned, Some(Planned { method: Method::Designed(_), .. }))
    }

    pub(crate) fn is_of_draft(&self) -> bool {
        self.ground.spectrum.is_some() && is_draft(&self.ground)
    }
}

impl Assessment {
    fn of(ground: &Ground, demand: &Demand, region: Region, mut trial: Trial) -> Self {
        limits::forget_unlimited_duty(&region, &mut trial.summary);
        let stranded = Isolation::of(&region, &ground.survey.dispatch_sites()).always;
        let floor = (trial.waits.text_p99_s > TEXT_P99_S).then(|| region.clone()).and_then(|mut signed| {
            harbor_setup::give_side_turns(&mut signed, &ground.survey);
            Floor::of(&signed, demand)
        });
        Self { stranded, floor, limits: limits::find(&region, &trial), region, trial }
    }

    pub fn waits(&self) -> Waits {
        self.trial.waits
    }
}

pub fn plan(ground: Ground, watcher: &Watcher) -> anyhow::Result<Findings> {
    watcher(Progress::Stage("Making up the residents and their messages".into()));
    let (storm, jobs) = (Storm::on(&ground, ground.options.seed)?, ground.options.jobs.get());
    let shortening = ground.options.shortening.map_or_else(|| fitting_shortening(&ground), u32::from);
    let whole = Bench { ground: &ground, storm: &storm, watcher, jobs: &|| jobs, threads: 1 };
    let (short, demand) = (Bench { storm: &storm.shortened(shortening), ..whole }, Arc::clone(&storm.demand));

    let (today, Outcome { method, region, spares, trial, losses }) =
        judge_and_propose(&whole, &short, &demand)?;
    let gaps = ground.bridges(&groups_without_fiber(&region));
    let more_spares = spares::best(&region, &ground, SPARES_SHOWN).0;
    let dark_days = DarkDays::of(&ground, &region);
    let today = Assessment::of(&ground, &demand, ground.region().clone(), today);
    let planned = method.map(|method| {
        let network = Assessment::of(&ground, &demand, region, trial.unwrap_or_else(|| today.trial.clone()));
        Planned { network, method, spares }
    });
    Ok(Findings { ground, today, planned, gaps, losses, spares: more_spares, dark_days, shortening })
}

/// Plays the region as it is, and proposes another unless there is no need.
fn judge_and_propose(whole: &Bench, short: &Bench, demand: &Demand) -> anyhow::Result<(Trial, Outcome)> {
    const TODAY: &str = "the region as it is";
    let ground = whole.ground;
    let (region, options) = (ground.region(), &ground.options);
    let is_joined = !ground.bridges(&groups_without_fiber(region)).iter().any(|bridge| bridge.is_in_reach);
    let is_wanted = |today: &Trial| {
        options.steps != Some(0)
            && (options.afresh
                || options.retune == Some(true)
                || options.spares > 0
                || !is_joined
                || !today.waits.passes())
    };
    let spectrum = ground.spectrum.as_ref().filter(|_| options.afresh || is_draft(ground));
    let propose = |bench: &Bench, today: Option<Waits>| {
        let (method, region, trial) = match spectrum {
            Some(spectrum) => {
                let (ladder, trial) = design(bench, spectrum, demand)?;
                let region = ladder.designs[ladder.chosen].region.clone();
                (Method::Designed(ladder), region, Some(trial))
            }
            None => grow(bench, demand, today)
                .map(|(growth, region, trial)| (Method::Grown(growth), region, trial))?,
        };
        let (spares, region) = spares::best(&region, ground, options.spares);
        let (trial, losses) =
            (trial.filter(|_| bench.storm.shortening == 1 && spares.is_empty()), |bench: &Bench| {
                losses_in(bench, &region, demand)
            });
        let (trial, losses) = if trial.is_some() || region == *ground.region() {
            (trial, losses(bench)?)
        } else {
            let whole = Bench { storm: whole.storm, ..*bench };
            beside(&whole, &region, bench, "the designed network", losses)
                .map(|(trial, losses)| (Some(trial), losses))?
        };
        anyhow::Ok(Outcome { method: Some(method), region, spares: spares.len(), trial, losses })
    };

    let is_vast = region.channels.iter().any(|channel| channel.members.len() > MOST_DRAFT_MODEMS);
    if options.steps != Some(0) && spectrum.is_some() && is_draft(ground) && is_vast {
        return Ok((whole.leave_unplayed(&Variant::of(region.clone())), propose(short, None)?));
    }
    let mut played = None;
    // Where both take long, the proposal doesn't wait to hear whether it is wanted.
    if options.steps != Some(0) && (spectrum.is_some() || short.storm.shortening > 1) {
        // A large or overloaded draft is full for the whole cut, which is slow to play, and it is about to be replaced.
        let is_hopeless =
            || options.shortening.is_none() && Flow::solve(region, demand).mean_wait_s() > HOPELESS_WAIT_S;
        let times = HOPELESS_SHORTENING.min(most_shortening(ground)).max(short.storm.shortening);
        let brief =
            spectrum.filter(|_| is_draft(ground) && is_hopeless()).map(|_| whole.storm.shortened(times));
        let usual = if spectrum.is_some() { short } else { whole };
        let bench = &Bench { storm: brief.as_ref().unwrap_or(usual.storm), ..*usual };
        let (today, outcome) = beside(bench, region, short, TODAY, |bench| propose(bench, None))?;
        if is_wanted(&today) {
            return Ok((today, outcome));
        }
        played = (bench.storm.shortening == 1).then_some(today);
    }
    let today = played
        .map_or_else(|| beside(whole, region, short, TODAY, |_| Ok(())).map(|(today, ())| today), Ok)?;
    let outcome = if is_wanted(&today) {
        propose(short, Some(today.waits).filter(|_| short.storm.shortening == 1))?
    } else {
        Outcome {
            method: None,
            region: region.clone(),
            spares: 0,
            trial: None,
            losses: losses_in(short, region, demand)?,
        }
    };
    Ok((today, outcome))
}

fn losses_in(bench: &Bench, region: &Region, demand: &Demand) -> anyhow::Result<Vec<Loss>> {
    let isolation = Isolation::of(region, &bench.ground.survey.dispatch_sites());
    let mut losses = losses::estimate(region, bench.ground, &isolation, demand);
    let worst = losses::worth_simulating(&mut losses);
    let variants = Vec::from_iter(
        worst.iter().map(|loss| Variant { region: region.clone(), outage: Some(loss.outage) }),
    );
    if !variants.is_empty() {
        (bench.watcher)(Progress::Stage(format!(
            "Simulating the loss of {}",
            counted(variants.len() as u64, "site")
        )));
    }
    worst
        .into_iter()
        .zip(bench.play_all(&variants)?)
        .for_each(|(loss, trial)| loss.simulated = Some(trial.waits));
    Ok(losses)
}

/// A list of sites that names no channels is imported with as few as can hold them all. That is only a
/// start, so the planner replaces it.
fn is_draft(ground: &Ground) -> bool {
    let region = ground.region();
    let mut homes = ground.live_sites().filter(|&site| region.node(site).kind != NodeKind::Relay);
    let members = BTreeSet::from_iter(region.channels.iter().flat_map(|channel| &channel.members));
    if region.channels.len() != channels_of_draft(members.len()) {
        return false;
    }
    // With shorter hops than the draft's, a design could connect fewer sites than it does.
    let may_match =
        ground.options.radio_km.is_none_or(|km| region.channels[0].range_km.is_some_and(|range| km >= range));
    ground.options.retune.is_none() && may_match && homes.all(|site| members.contains(&site))
}

/// Plays the storm of `whole` on `region` as one job, while `work` has the bench `short` with the others.
fn beside<T>(
    whole: &Bench,
    region: &Region,
    short: &Bench,
    what: &str,
    work: impl FnOnce(&Bench) -> anyhow::Result<T>,
) -> anyhow::Result<(Trial, T)> {
    let (steps_done, variant, jobs) = (AtomicU64::new(0), Variant::of(region.clone()), (whole.jobs)());
    std::thread::scope(|scope| {
        let report = |steps| _ = steps_done.fetch_add(steps, Ordering::Relaxed);
        let playing = scope.spawn(move || {
            let mut trial = Bench { threads: jobs, ..*whole }.play(&variant, &report)?;
            whole.settle(region, &mut trial).map(|()| trial)
        });
        let wait = || {
            if !playing.is_finished() {
                (whole.watcher)(Progress::Stage(format!("Playing the storm on {what}")));
            }
            while !playing.is_finished() {
                (whole.watcher)(Progress::Share(steps_done.load(Ordering::Relaxed) as f64 / PROGRESS_STEPS));
                std::thread::sleep(PROGRESS_EVERY);
            }
        };
        if jobs == 1 {
            wait();
        }
        let done = work(&Bench { jobs: &|| jobs - usize::from(!playing.is_finished()), ..*short })?;
        wait();
        Ok((join(playing)?, done))
    })
}

fn fitting_shortening(ground: &Ground) -> u32 {
    let node_hours = ground.region().nodes.len() as f64 * ground.options.cut.as_secs_f64() / 3600.0;
    let wanted = (node_hours / NODE_HOURS_A_TRIAL).max(ground.population() as f64 / RESIDENTS_A_TRIAL).ceil();
    (wanted as u32).clamp(1, most_shortening(ground))
}

fn most_shortening(ground: &Ground) -> u32 {
    let frames = |channel: &Channel| {
        channel.duty * channel.duty_window.div_duration_f64(channel.airtime(channel.frame_bytes))
    };
    let channels = ground.region().channels.iter();
    let most =
        channels.map(|channel| frames(channel) / FEWEST_FRAMES_A_WINDOW).fold(MOST_SHORTENING, f64::min);
    (most as u32).max(1)
}
