//! Plays a scenario in virtual time, on the real node and client code and the real bytes.
//!
//! Time jumps from each deadline to the next. A large region is cut into shards, which threads play side by side. The
//! cuts don't depend on the threads, so a seed gives one history.
//!
//! | module | job |
//! | --- | --- |
//! | `setup`, `partition` | Making the parts, and dealing them out to shards |
//! | `world` | Taking the shards through time together, and the timeline |
//! | `schedule`, `crew` | Which may play how far, and the threads that play them |
//! | `shard` | The loop, which joins the parts below; under it, the timeline's actions |
//! | `agenda` | Whose deadline is next |
//! | `host` | One node's machine: power, disk and clocks |
//! | `plans` | The plans that nodes take up |
//! | `county` | How a county's plan numbers the scenario's links and channels |
//! | `links` | TCP connections over the IP links |
//! | `radios` | The channels, as far as their nodes' hosts |
//! | `gates` | Each host's duty gates |
//! | `apps` | The town, and the hop between an app and its node |
//! | `chronicle` | The thread that turns the apps' notes into the history |
//! | `tap` | What tests and tools may watch and tamper with |
//! | `trace` | A tap that writes down one channel's frames |

mod agenda;
mod apps;
mod battery;
mod chronicle;
mod county;
mod crew;
mod gates;
mod host;
mod links;
mod partition;
mod plans;
mod radios;
mod schedule;
mod setup;
mod shard;
mod tap;
mod trace;
mod world;

use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_scenario::{Event, FileError, HistoryWriter, SUMMARY_FILE, Scenario, Summary};
use harbor_town::Script;

pub use crate::apps::HOP;
use crate::chronicle::Chronicle;
use crate::crew::Crew;
use crate::shard::Shard;
pub use crate::tap::{Progress, Tap};
pub use crate::trace::ChannelTrace;
use crate::world::World;
pub use harbor_physics::{Assumed, Propagation, Transmission};
pub use harbor_stack::{RADIO_VERSION, Status};
pub use harbor_town::{ClockStep, Devices};

/// The scenario's time zero on the simulator's clock. Nodes boot and links settle before it.
pub const ZERO: Instant = Instant::from_micros(10_000_000);

#[derive(Clone, Debug)]
pub struct Options {
    /// Decides every key, loss, tear and other draw.
    pub seed: u64,
    /// Each sync takes between a half and one and a half times this.
    pub sync_time: Duration,
    /// All that passes between a node and its modem is delayed by up to this, and keeps its order.
    pub modem_jitter: Duration,
    /// These numbers of the modems' profile are doubled, and the nodes are not told.
    pub doubled: Vec<Assumed>,
    /// Gives each pair a signal strength, and lets modems on one mast block each other. One thread then plays the whole map.
    /// A region with side turns has usual paths unless this says otherwise.
    pub paths: Option<Propagation>,
    /// Nodes spread their health and check their modems' hearing, as real ones do. Turn it off only to measure what that costs.
    pub health: bool,
    /// These nodes start with no record of the airtime that they have spent.
    pub lost_duty_records: Vec<NodeId>,
    pub devices: Devices,
    /// Stops the run at this time, if it has not stopped before.
    pub until: Option<Duration>,
    /// How many share a large region. That changes no history, but a [`Tap`] sees all only if there is one.
    pub threads: usize,
}

impl Default for Options {
    fn default() -> Self {
        // About what a sync takes on an eMMC or a SATA flash disk.
        Self {
            seed: 1,
            sync_time: Duration::from_millis(5),
            modem_jitter: Duration::ZERO,
            doubled: Vec::new(),
            paths: None,
            health: true,
            lost_duty_records: Vec::new(),
            devices: Devices::default(),
            until: None,
            threads: 1,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Scenario(#[from] FileError),
    #[error("the timeline is longer than the simulator's limit of {} days", agenda::MOST_DAYS)]
    TooLong,
    #[error("can't write the record of the run")]
    Write(#[from] io::Error),
    #[error("an app failed")]
    App(#[from] harbor_town::Error),
    #[error("node {node} can't start at {at:?}")]
    Boot { node: String, at: Duration, source: io::Error },
    #[error("node {node} never rests: at {at:?} its deadline has long been in the past")]
    Restless { node: String, at: Duration },
}

pub struct Outcome {
    pub history: Vec<Event>,
    pub summary: Summary,
}

/// Keeps the history in memory. Give `&mut ()` to tap nothing.
pub fn play(scenario: &Scenario, options: &Options, tap: &mut dyn Tap) -> Result<Outcome, Error> {
    let mut history = Vec::new();
    let (summary, _) = play_into(scenario, options, tap, |event| {
        history.push(event);
        Ok(())
    })?;
    Ok(Outcome { history, summary })
}

/// Writes `history.jsonl` and `summary.json` in the folder `out`.
pub fn play_to_folder(
    scenario: &Scenario,
    options: &Options,
    tap: &mut dyn Tap,
    out: &Path,
) -> Result<Summary, Error> {
    // An earlier run's summary must not pass for this one's, should this one be killed.
    let _ = std::fs::remove_file(out.join(SUMMARY_FILE));
    let mut history = HistoryWriter::create(out, &scenario.residents)?;
    // A large region's apps take long to free, so the record is saved first.
    let (summary, _shards) = std::thread::scope(|scope| {
        let fingerprint = scope.spawn(|| scenario.fingerprint());
        let (summary, shards) = play_into(scenario, options, tap, |event| history.write(&event))?;
        let fingerprint = fingerprint.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok::<_, Error>((Summary { scenario: Some(fingerprint), ..summary }, shards))
    })?;
    history.flush()?;
    summary.save(out)?;
    Ok(summary)
}

fn play_into(
    scenario: &Scenario,
    options: &Options,
    tap: &mut dyn Tap,
    record: impl FnMut(Event) -> io::Result<()> + Send,
) -> Result<(Summary, Vec<Mutex<Shard>>), Error> {
    let outline = scenario.outline()?;
    if outline.end.as_secs() > agenda::MOST_DAYS * 86_400 {
        return Err(Error::TooLong);
    }
    tap.begin(&outline);
    let script = Script::new(scenario.timeline()?);
    let (partition, shards) = setup::shards(scenario, options)?;
    let shards = Vec::from_iter(shards.into_iter().map(Mutex::new));
    let summary = std::thread::scope(|scope| {
        let (mut chronicle, crew) =
            (Chronicle::start(scope, record), Crew::start(scope, &shards, options.threads));
        let until = ZERO + options.until.map_or(outline.end, |until| until.min(outline.end));
        let played =
            World::new((scenario, &outline, script), partition, crew, tap).play(until, &mut chronicle);
        chronicle.finish().map_err(Error::Write).and(played)
    })?;
    Ok((summary, shards))
}
