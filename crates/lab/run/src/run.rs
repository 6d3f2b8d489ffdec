//! One run, from its options to its summary.

use std::fs::{self, File};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use harbor_bundle::Instant;
use harbor_region::{NodeId, Region};
use harbor_scenario::{
    Action, AirLog, DiskState, HistoryWriter, Outline, ResidentId, SUMMARY_FILE, Scenario, Step, Summary,
};
use harbor_town::{Script, Town};
use hdrhistogram::Histogram;
use itertools::Itertools;

use crate::apps::Apps;
use crate::clock::Clock;
use crate::director::Director;
use crate::emulator::Emulator;
use crate::fleet::Fleet;
use crate::layout::{Layout, Spread};
use crate::machines::Machines;
use crate::watch::{Controls, News, Order, Stage, Watcher};

/// Each thread of apps has a connection to each node that they use, and eight keep up with the largest storms.
const MOST_SHARDS: usize = 8;
/// How old the apps of several machines are at time zero.
const APPS_AGE: Duration = Duration::from_secs(600);
/// For the runtimes, the history, and the pipes of a process that is being started.
const SPARE_FILES: usize = 256;

#[derive(Clone, Debug)]
pub struct Options {
    /// The `harbor` program, which is started once for each node.
    pub program: PathBuf,
    pub out: PathBuf,
    /// For keys and losses. Real processes still make every run differ.
    pub seed: u64,
    /// How long before time zero the nodes start, if they are ready by then.
    pub settling: Duration,
    pub spread: Option<Spread>,
    /// A node that someone kills starts again after a while. Otherwise that fails the run.
    pub revives: bool,
    /// As the simulator's. Channels on different machines don't disturb each other.
    pub paths: Option<harbor_physics::Propagation>,
}

pub struct Outcome {
    pub summary: Summary,
    /// [`Controls::stop`] ended it early.
    pub was_stopped: bool,
    pub lateness: Lateness,
    /// Those whose nodes and channels the hub's summary lacks.
    pub silent_machines: Vec<String>,
}

/// From the exact end of a radio frame until the emulator had passed it to the last modem.
#[derive(Clone, Copy, Debug)]
pub struct Lateness {
    pub median: Duration,
    pub p99: Duration,
    pub most: Duration,
}

pub struct Run {
    options: Options,
    controls: Controls,
    orders: Receiver<Order>,
    /// On one machine, where the nodes listen for apps, if not on loopback.
    pub apps_host: Option<IpAddr>,
}

impl Run {
    pub fn new(options: Options) -> Self {
        let (sender, orders) = mpsc::channel();
        Self { options, controls: Controls(sender), orders, apps_host: None }
    }

    pub fn controls(&self) -> Controls {
        self.controls.clone()
    }

    /// Blocks until the run is over. However it ends, no node is left running.
    pub fn play(self, scenario: &Scenario, outline: &Outline, watcher: Watcher) -> anyhow::Result<Outcome> {
        let Self { options, controls, orders, apps_host } = self;
        let division = Arc::new(harbor_town::lab_plans(scenario, options.seed, options.seed));
        let (region, clock) = (&scenario.region.in_lab(), Clock::new());
        let Survey { publishers, visits } = survey(scenario)?;
        let fingerprint = scenario.fingerprint()?;
        let air = Arc::new(Air { log: Mutex::new(AirLog::new(region)), zero: OnceLock::new() });
        let watcher = air.clone().watching(watcher);
        let _lock = lock_folder(&options.out)?;
        // An earlier run's summary must not pass for this one's, should this one fail.
        let _ = fs::remove_file(options.out.join(SUMMARY_FILE));
        let mut layout = match &options.spread {
            Some(spread) => Layout::spread(region, spread)?,
            None => Layout::one_machine(region),
        };
        if let Some(host) = apps_host {
            layout.nodes.iter_mut().for_each(|node| node.at.apps.set_ip(host));
        }
        let missed = layout.zero.map_or(Duration::ZERO, |zero| clock.now() - zero);
        ensure!(
            missed.is_zero() || !layout.has_apps,
            "time zero has passed, and the apps can't rejoin a run"
        );
        layout.check_ports()?;
        let mut is_here = Vec::from_iter(scenario.residents.iter().map(|who| layout.has_apps_of(who.home)));
        // Each plan follows from the one before, so one machine signs them all.
        publishers.iter().for_each(|who| is_here[who.index()] = layout.has_apps_of(NodeId(0)));
        let is_here = Arc::<[bool]>::from(is_here);
        let homes = (0..).map(ResidentId).zip(scenario.residents.iter().map(|who| who.home));
        let places = homes.chain(visits).filter(|(who, _)| is_here[who.index()]).map(|(_, node)| node);
        let shards = plan_descriptors(&layout, places.unique().count())?;

        let (mut history, mut towns) = (None, None);
        if layout.has_apps {
            watcher(News::Stage(Stage::MakingApps));
            history = Some(HistoryWriter::create(&options.out, &scenario.residents)?);
            // Each machine makes all apps, as contacts share their past, and must make them alike.
            let agreed = layout.zero.filter(|_| layout.machines_with_apps() > 1);
            let made_at =
                agreed.map_or(clock.now(), |zero| Instant::ZERO + (zero - (Instant::ZERO + APPS_AGE)));
            let shard_of = |who: ResidentId| is_here[who.index()].then_some(who.index() % shards);
            towns = Some(Town::found(scenario, &division, options.seed, shards, shard_of, made_at)?);
            if clock.now() < made_at {
                ensure!(
                    orders.recv_timeout(clock.until(made_at)).is_err(),
                    "it was stopped before time zero"
                );
            }
        }
        watcher(News::Stage(Stage::Starting));
        let script = own_script(scenario, Arc::clone(&is_here))?.peekable();
        let located = layout.locations();
        let locations: Vec<_> = located.iter().map(|location| location.subscribe()).collect();
        let emulator =
            Emulator::start(clock, region, (options.seed, options.paths), &mut layout, &locations, &watcher)?;
        let fleet =
            Fleet::create(&division, &options, &layout, !missed.is_zero(), &located, &watcher, &controls)?;
        let directory = towns.as_ref().map(|towns| Arc::clone(towns[0].directory()));
        let apps =
            towns.map(|towns| Apps::start(clock, towns, is_here, &locations, &controls)).transpose()?;
        let shared = directory.zip(apps.as_ref().map(|apps| Arc::clone(&apps.notebook)));
        let machines = Machines::meet(&layout.machines, shared, &options.out, &controls)?;
        let (tally, is_over, is_stopped) = Default::default();
        let mut director =
            Director { clock, emulator, fleet, apps, script, orders, watcher, tally, is_over, is_stopped };

        let play = || {
            director.start_nodes(missed)?;
            let zero = director.await_zero(layout.zero, options.settling)?;
            director.emulator.set_zero(zero);
            air.zero.get_or_init(|| zero);
            if region.links.iter().any(|link| link.window.is_some()) {
                director.fleet.set_zero(zero);
            }
            if let Some((apps, history)) = director.apps.as_mut().zip(history) {
                apps.set_zero(zero, outline, history, director.watcher.clone())?;
            }
            (director.watcher)(News::Stage(Stage::Playing));
            director.play(zero, outline)?;
            anyhow::Ok(clock.now() - zero)
        };
        let ended = play();
        machines.iter().for_each(Machines::end);
        let outcome = take_down(director, region, &air, *ended.as_ref().unwrap_or(&Duration::ZERO));
        let mut outcome = ended.and(outcome)?;
        outcome.summary.scenario = Some(fingerprint);
        if let Some(machines) = machines {
            outcome.silent_machines = machines.gather(&options.out, &mut outcome.summary)?;
        }
        outcome.summary.save(&options.out).context("cannot write the summary")?;
        Ok(outcome)
    }
}

/// The frames of the channels that are played here, from time zero on.
struct Air {
    log: Mutex<AirLog>,
    zero: OnceLock<Instant>,
}

impl Air {
    fn watching(self: Arc<Self>, next: Watcher) -> Watcher {
        Arc::new(move |news| {
            if let (News::Frame(channel, frame), Some(&zero)) = (news, self.zero.get()) {
                let [start_s, end_s] = [frame.start, frame.end].map(|at| (at - zero).as_secs_f64());
                self.log.lock().unwrap_or_else(PoisonError::into_inner).add(
                    channel,
                    frame.sender,
                    frame.dial.side > 0,
                    start_s..end_s,
                );
            }
            next(news);
        })
    }
}

/// What must be known of the whole timeline before it is played.
#[derive(Default)]
struct Survey {
    publishers: Vec<ResidentId>,
    visits: Vec<(ResidentId, NodeId)>,
}

fn survey(scenario: &Scenario) -> anyhow::Result<Survey> {
    let mut survey = Survey::default();
    for step in scenario.timeline()? {
        match step?.action {
            // A user can't make a real disk fail, and a run that skipped the fault would mislead.
            Action::Disk { state, .. } if state != DiskState::Healthy => {
                bail!("the timeline makes a disk full, slow or failing, which only `harbor sim` can play")
            }
            Action::Charge { .. } => bail!("the timeline drains a battery, which only `harbor sim` can play"),
            Action::Publish { from, .. } => survey.publishers.push(from),
            Action::Move { resident, node: Some(node) } => survey.visits.push((resident, node)),
            _ => {}
        }
    }
    Ok(survey)
}

/// It lacks the messages of other machines' apps, which are dear to pack.
fn own_script(scenario: &Scenario, is_here: Arc<[bool]>) -> anyhow::Result<Script> {
    let is_foreign = move |step: &Step| matches!(&step.action, Action::Send(it) if !is_here[it.from.index()]);
    Ok(Script::new(scenario.timeline()?.filter(move |step| !step.as_ref().is_ok_and(&is_foreign))))
}

/// The lock lasts as long as the returned file.
fn lock_folder(out: &Path) -> anyhow::Result<File> {
    let folder = fs::create_dir_all(out).and_then(|()| File::open(out));
    let folder = folder.with_context(|| format!("cannot make the folder {}", out.display()))?;
    folder.try_lock().with_context(|| format!("another run is writing to {}", out.display()))?;
    Ok(folder)
}

/// Raises the limit on open files, and returns how many threads of apps fit within it.
fn plan_descriptors(layout: &Layout, each_shard: usize) -> anyhow::Result<usize> {
    // A node has a pipe and a process handle. A link has a listener and two sockets for each of a
    // few overlapping dials. A modem has a listener and a socket, and a channel has a poller and a bell.
    let links = layout.links.iter().filter(|spot| spot.is_here).count();
    let channels = layout.modems.iter().filter(|spot| spot.is_here);
    let fixed = SPARE_FILES
        + 2 * layout.nodes_here().count()
        + 7 * links
        + channels.map(|spot| 2 * spot.at.len() + 2).sum::<usize>();
    let quarters = if layout.nodes_here().next().is_some() { 1 } else { 3 };
    let wanted_shards = (crate::cores() * quarters / 4).clamp(1, MOST_SHARDS);
    let limit = rlimit::increase_nofile_limit((fixed + wanted_shards * each_shard) as u64)?;
    let fits = |shards: &usize| (fixed + shards * each_shard) as u64 <= limit;
    (1..=wanted_shards).rfind(fits).with_context(|| {
        format!(
            "this run needs {} open files, and the limit is {limit}; raise `ulimit -Hn`",
            fixed + each_shard
        )
    })
}

fn take_down(director: Director, region: &Region, air: &Air, ended: Duration) -> anyhow::Result<Outcome> {
    let Director { emulator, fleet, apps, orders, watcher, mut tally, is_stopped, .. } = director;
    watcher(News::Stage(Stage::Stopping));
    apps.into_iter().flat_map(Apps::finish).for_each(|town| tally.add_apps(&town.stats()));
    for (id, record) in fleet.finish() {
        record.lives.iter().for_each(|status| tally.add_life(status));
        let node = tally.node(&region.node(id).name);
        node.end_store_bytes = record.disk_bytes.last().copied().unwrap_or(0);
        node.peak_store_bytes = record.disk_bytes.into_iter().fold(node.peak_store_bytes, u64::max);
        (node.peak_rss_bytes, node.cpu_s) = (record.peak_rss_bytes, record.cpu_s);
    }
    let mut lateness_us = Histogram::<u64>::new(2)?;
    for (id, record) in emulator.finish()? {
        tally.add_channel(region, &region.channels[id.index()], &record.totals);
        lateness_us.add(record.lateness_us)?;
    }
    if let Some(Order::Fail(error)) = orders.try_iter().find(|order| matches!(order, Order::Fail(_))) {
        return Err(error);
    }
    let at = |quantile| Duration::from_micros(lateness_us.value_at_quantile(quantile));
    let lateness = Lateness { median: at(0.5), p99: at(0.99), most: at(1.0) };
    let air = air.log.lock().unwrap_or_else(PoisonError::into_inner).clone();
    Ok(Outcome {
        summary: tally.finish(ended, region, air),
        was_stopped: is_stopped,
        lateness,
        silent_machines: Vec::new(),
    })
}
