//! `harbor sim`: plays a scenario in virtual time.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use harbor_region::input::Names;
use harbor_region::{ChannelId, NodeId, Region};
use harbor_scenario::{Outline, Scenario};
use harbor_sim::{Assumed, ChannelTrace, Options, Progress, Tap, Transmission, play_to_folder};
use indicatif::{ProgressBar, ProgressStyle};

use crate::modem_args::{ModemArgs, one_of};
use crate::output::{complain, say, warn};
use crate::run::INTERRUPTED;

/// Where no terminal shows the bar, progress is a line this often.
pub const LINE_EVERY: Duration = Duration::from_secs(30);
/// Signals within this of the first are one interruption. `timeout` sends its own twice, to us and to our group.
const SAME_INTERRUPTION: Duration = Duration::from_secs(3);

static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

#[derive(clap::Args)]
pub struct Args {
    /// The scenario folder
    scenario: PathBuf,
    /// The folder for history.jsonl and summary.json
    #[arg(long)]
    out: PathBuf,
    /// Decides every key, loss and torn write: the same seed gives the same history
    #[arg(long, default_value_t = Options::default().seed)]
    seed: u64,
    #[command(flatten)]
    modem: ModemArgs,
    /// Double these assumed numbers of the modems' profile, without telling the nodes
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', value_parser = one_of(&Assumed::WORDS))]
    double: Vec<Assumed>,
    /// Delay all that passes between a node and its modem by up to this, each way
    #[arg(long, value_name = "MS", default_value_t = 0)]
    modem_jitter_ms: u32,
    /// The mean time that a disk takes to sync
    #[arg(long, value_name = "MS", default_value_t = Options::default().sync_time.as_millis() as u32)]
    sync_ms: u32,
    /// Start these nodes with no record of the airtime that they have spent
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    lost_duty_records: Vec<String>,
    /// Stop at this second of the scenario, if it has not ended before
    #[arg(long, value_name = "S")]
    until_s: Option<u32>,
    /// Write each frame on this channel to trace.jsonl in the output folder
    #[arg(long, value_name = "NAME")]
    trace_channel: Option<String>,
    /// How many threads share a large region, by default one for each core. It changes no history
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

struct Watcher<'a> {
    bar: ProgressBar,
    last_line: Instant,
    is_hidden: bool,
    until: Option<Duration>,
    trace: Option<ChannelTrace<'a, File>>,
}

impl Tap for Watcher<'_> {
    fn begin(&mut self, outline: &Outline) {
        self.bar.suspend(|| outline.warnings.iter().for_each(warn));
        self.bar.set_length(self.until.map_or(outline.end, |until| until.min(outline.end)).as_secs());
        self.bar.set_message("making the residents' apps");
    }

    fn goes_on(&mut self, at: Duration) -> bool {
        if at.as_secs() != self.bar.position() {
            self.bar.set_position(at.as_secs());
        }
        if self.is_hidden && self.last_line.elapsed() >= LINE_EVERY {
            let (end_s, state) = (self.bar.length().unwrap_or(0), self.bar.message());
            let _ = writeln!(std::io::stderr(), "{}/{end_s} s, {state}", at.as_secs());
            self.last_line = Instant::now();
        }
        !IS_INTERRUPTED.load(Ordering::Relaxed)
    }

    fn progress(&mut self, progress: Progress) {
        self.bar.set_message(format!("{} messages to go", progress.unsettled));
    }

    fn transmitted(&mut self, channel: ChannelId, from: NodeId, transmission: &Transmission) {
        if let Some(trace) = &mut self.trace {
            trace.transmitted(channel, from, transmission);
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    restart_on_huge_pages();
    let began = Instant::now();
    let mut scenario = Scenario::load(&args.scenario)?;
    let paths = args.modem.apply(&mut scenario.region);
    let names = Names::of("node", scenario.region.nodes.iter().map(|node| &*node.name));
    let lost = args.lost_duty_records.iter().map(|name| Ok(NodeId::at(names.find(name)?)));
    let options = Options {
        lost_duty_records: lost.collect::<Result<_, String>>().map_err(anyhow::Error::msg)?,
        seed: args.seed,
        sync_time: Duration::from_millis(args.sync_ms.into()),
        modem_jitter: Duration::from_millis(args.modem_jitter_ms.into()),
        doubled: args.double,
        paths,
        until: args.until_s.map(|until_s| Duration::from_secs(until_s.into())),
        threads: args.threads.map_or_else(rayon::current_num_threads, usize::from),
        ..Options::default()
    };
    let trace = args.trace_channel.map(|name| open_trace(&scenario.region, &name, &args.out)).transpose()?;
    let style = ProgressStyle::with_template("{elapsed_precise} {bar:30} {pos}/{len} s, {msg}")?;
    let bar = ProgressBar::new(0).with_style(style).with_message("reading the timeline");
    bar.enable_steady_tick(Duration::from_millis(500));

    stop_on_signal(bar.clone())?;
    let mut watcher =
        Watcher { is_hidden: bar.is_hidden(), bar, last_line: began, until: options.until, trace };
    let played = play_to_folder(&scenario, &options, &mut watcher, &args.out);
    watcher.bar.finish_and_clear();
    let ended_s = played?.ended_s;
    watcher.trace.map(ChannelTrace::finish).transpose().context("can't write the trace")?;
    let (took_s, out) = (began.elapsed().as_secs_f64(), args.out.display());
    let was_stopped = IS_INTERRUPTED.load(Ordering::Relaxed);
    let verb = if was_stopped { "Stopped after" } else { "Played" };
    say!("{verb} {ended_s:.0} s in {took_s:.1} s. The history and summary are in {out}.")?;
    Ok(if was_stopped { ExitCode::from(INTERRUPTED) } else { ExitCode::SUCCESS })
}

/// The first signal ends the run in good order, and a later one at once.
fn stop_on_signal(bar: ProgressBar) -> Result<(), ctrlc::Error> {
    let mut first = None;
    ctrlc::set_handler(move || {
        if first.get_or_insert_with(Instant::now).elapsed() > SAME_INTERRUPTION {
            std::process::exit(INTERRUPTED.into());
        }
        if !IS_INTERRUPTED.load(Ordering::Relaxed) {
            bar.suspend(|| complain("Stopping, and writing the summary. To interrupt that would lose it."));
            IS_INTERRUPTED.store(true, Ordering::Relaxed);
        }
    })
}

/// A run hops among hundreds of nodes' memory, and huge pages save a quarter of its time. glibc
/// takes that setting only at a program's start. If the restart fails, the run goes on without it.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn restart_on_huge_pages() {
    use std::env;
    use std::os::unix::process::CommandExt;

    if let (None, Ok(program)) = (env::var_os("GLIBC_TUNABLES"), env::current_exe()) {
        let mut again = std::process::Command::new(program);
        let _ = again.args(env::args_os().skip(1)).env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1").exec();
    }
}

fn open_trace<'a>(region: &'a Region, name: &str, out: &Path) -> anyhow::Result<ChannelTrace<'a, File>> {
    let place = region.channels.iter().position(|channel| channel.name == name);
    let channel = place.with_context(|| format!("the region has no channel named {name:?}"))?;
    let path = out.join("trace.jsonl");
    let file = std::fs::create_dir_all(out).and_then(|()| File::create(&path));
    let file = file.with_context(|| format!("can't write {}", path.display()))?;
    Ok(ChannelTrace::new(region, ChannelId(channel as u16), file))
}
