//! `harbor bench`: measures one real node on this machine.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use harbor_bench::apps::Crowd;
use harbor_bench::shelter::Shelter;
use harbor_bench::{Load, apps, hold, idle, relay, shelter};
use indicatif::BinaryBytes;

use crate::output::say;

/// Hours of work for any node, and the sink's tally still fits in 1 GB.
const MOST_BUNDLES: u64 = 1_000_000_000;
/// A node takes no more connections than this.
const MOST_APPS: i64 = 8192;
/// The waits of this many messages from each app still fit in 1 GB.
const MOST_ROUNDS: i64 = 5000;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// A folder on the disk to measure. The node's files go in a temporary folder inside it
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    /// Run the nodes with this program, such as a script that slows this one down [default: this one]
    #[arg(long, global = true)]
    program: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// One relay between a TCPCLv4 source and sink, synced before each acknowledgement
    Relay(LoadArgs),
    /// One gateway that holds a backlog, is killed, and hands it all over
    Hold(LoadArgs),
    /// One gateway with a crowd of apps, each on its own connection, and a slow disk
    Apps(CrowdArgs),
    /// One gateway with a mirror, which a crowd of apps floods with texts, and which is then killed and serves them all again
    Shelter {
        /// How many apps connect
        #[arg(long, default_value_t = 5000, value_parser = value_parser!(u32).range(1..=MOST_APPS))]
        apps: u32,
        /// How many texts each app leaves at the gateway
        #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..=MOST_ROUNDS))]
        texts: u32,
        /// Make each sync of the disk take at least this long. With 0, the disk is measured as it is
        #[arg(long, value_name = "MS", default_value_t = 20)]
        sync_ms: u16,
    },
    /// One gateway with two links and an app, and nothing to do
    Idle {
        /// How long to watch it
        #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
        seconds: u32,
    },
}

#[derive(clap::Args)]
struct LoadArgs {
    /// How many bundles to send
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(1..=MOST_BUNDLES))]
    bundles: u64,
    /// The size of each bundle's payload
    #[arg(long, default_value_t = 100)]
    payload_bytes: usize,
    /// The most bundles that the source leaves unacknowledged
    #[arg(long, default_value_t = 8192, value_parser = value_parser!(u64).range(1..))]
    in_flight: u64,
}

#[derive(clap::Args)]
struct CrowdArgs {
    /// How many apps connect
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(2..=MOST_APPS))]
    apps: u32,
    /// How many messages each app sends
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u32).range(1..=MOST_ROUNDS))]
    rounds: u32,
    /// The messages a second that the apps offer, together
    #[arg(long, default_value_t = 2500, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Make each sync of the disk take at least this long. With 0, the disk is measured as it is
    #[arg(long, value_name = "MS", default_value_t = 20)]
    sync_ms: u16,
    /// Connect by WebRTC data channels, as prepared phones do
    #[arg(long)]
    channels: bool,
}

impl From<LoadArgs> for Load {
    fn from(LoadArgs { bundles, payload_bytes, in_flight }: LoadArgs) -> Self {
        Self { bundles, payload_bytes, in_flight }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (program, dir) = (&args.program.map_or_else(std::env::current_exe, Ok)?, &args.dir);
    match args.benchmark {
        Benchmark::Relay(load) => run_relay(program, dir, load.into()),
        Benchmark::Hold(load) => run_hold(program, dir, load.into()),
        Benchmark::Apps(CrowdArgs { apps, rounds, rate, sync_ms, channels }) => run_apps(
            program,
            dir,
            Crowd { apps, rounds, messages_per_s: rate, least_sync_ms: sync_ms, has_channels: channels },
        ),
        Benchmark::Shelter { apps, texts, sync_ms } => {
            run_shelter(program, dir, Shelter { apps, texts, least_sync_ms: sync_ms })
        }
        Benchmark::Idle { seconds } => run_idle(program, dir, Duration::from_secs(seconds.into())),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn run_relay(program: &Path, dir: &Path, load: Load) -> anyhow::Result<()> {
    let Load { bundles, payload_bytes, in_flight } = load;
    say!("Relaying {bundles} bundles of {payload_bytes} B, at most {in_flight} in flight")?;
    let outcome = relay::run(program, dir, load)?;
    let elapsed_s = outcome.elapsed.as_secs_f64();
    say!("All arrived in {elapsed_s:.2} s. The store peaked at {}", BinaryBytes(outcome.peak_store_bytes))?;
    if let Some(usage) = outcome.usage {
        let (each_us, memory) = (1e6 * usage.cpu_s / bundles as f64, BinaryBytes(usage.peak_rss_bytes));
        say!("The relay used {each_us:.1} µs of CPU a bundle, and at most {memory} of memory")?;
    }
    say!("{:.0} bundles/s", bundles as f64 / elapsed_s)?;
    Ok(())
}

fn run_hold(program: &Path, dir: &Path, load: Load) -> anyhow::Result<()> {
    let Load { bundles, payload_bytes, .. } = load;
    say!("Filling a gateway with {bundles} bundles of {payload_bytes} B, and then killing it")?;
    let hold::Outcome { filling, disk_bytes, recovery, draining, usage } = hold::run(program, dir, load)?;
    say!("It took them in {filling:.2?}, and after the crash it handed them all over in {draining:.2?}")?;
    let ratio = disk_bytes as f64 / (bundles as f64 * payload_bytes as f64);
    say!("Its files took {}, which is {ratio:.2} times the payloads", BinaryBytes(disk_bytes))?;
    if let Some((before, after)) = usage {
        let [before, after] = [before, after].map(|usage| BinaryBytes(usage.peak_rss_bytes));
        say!("It used at most {before} of memory before the crash, and {after} after it")?;
    }
    say!("{:.2} s from SIGKILL to serving again", recovery.as_secs_f64())?;
    Ok(())
}

fn run_apps(program: &Path, dir: &Path, crowd: Crowd) -> anyhow::Result<()> {
    let Crowd { apps, rounds, messages_per_s, least_sync_ms, .. } = crowd;
    let messages = f64::from(apps * rounds);
    say!(
        "{apps} apps offer {messages} messages, {messages_per_s} a second. A sync takes {least_sync_ms} ms or more"
    )?;
    let outcome = apps::run(program, dir, crowd)?;
    say!("All were saved in {:.2?}, and shown and receipted in {:.2?}", outcome.accepting, outcome.settling)?;
    if let Some(usage) = outcome.usage {
        let (each_us, memory) = (1e6 * usage.cpu_s / messages, BinaryBytes(usage.peak_rss_bytes));
        say!("The gateway used {each_us:.0} µs of CPU a message, and at most {memory} of memory")?;
    }
    let [p50, p99, p100] = [50, 99, 100].map(|percent| outcome.accept_wait(percent).as_secs_f64());
    say!("The wait for acceptance was {p50:.3} s (median), {p99:.3} s (p99), {p100:.3} s (most)")?;
    say!("{:.0} messages/s", messages / outcome.accepting.as_secs_f64())?;
    Ok(())
}

fn run_shelter(program: &Path, dir: &Path, shelter: Shelter) -> anyhow::Result<()> {
    say!("{} apps leave {} texts each at a gateway, which is then killed", shelter.apps, shelter.texts)?;
    let [flood, restart] = shelter::run(program, dir, shelter)?;
    let texts = f64::from(shelter.apps) * f64::from(shelter.texts);
    say!(
        "The flood took {:.1?}, at {:.0} texts a second",
        flood.serving,
        texts / flood.serving.as_secs_f64()
    )?;
    say!(
        "{} of its messages were first saved on one machine, and {} links were lost",
        flood.thin,
        flood.lost_links
    )?;
    say_calls_and_usage(&flood)?;
    say!(
        "After the restart all had attached in {:.2?}, and {} links were lost",
        restart.attaching,
        restart.lost_links
    )?;
    say_calls_and_usage(&restart)?;
    say!(
        "{:.2} s until every app had heard that its texts are on two machines",
        restart.serving.as_secs_f64()
    )?;
    Ok(())
}

fn say_calls_and_usage(phase: &shelter::Phase) -> anyhow::Result<()> {
    let [p50, p99] = [50, 99].map(|percent| phase.call(percent).as_secs_f64());
    say!("{} emergencies were saved in {p50:.3} s (median), {p99:.3} s (p99)", phase.calls.len())?;
    if let Some(usage) = phase.usage {
        let memory = BinaryBytes(usage.peak_rss_bytes);
        say!("The gateway used {:.1} s of CPU, and at most {memory} of memory", usage.cpu_s)?;
    }
    Ok(())
}

fn run_idle(program: &Path, dir: &Path, span: Duration) -> anyhow::Result<()> {
    say!("Watching an idle gateway for {span:?}")?;
    let idle::Outcome { elapsed, written_bytes, changed_files, usage } = idle::run(program, dir, span)?;
    say!("It wrote {written_bytes} B, and changed {changed_files} files")?;
    if let Some(usage) = usage {
        say!(
            "It used {:.2} s of CPU, and at most {} of memory",
            usage.cpu_s,
            BinaryBytes(usage.peak_rss_bytes)
        )?;
        say!("{:.3}% of a core", 100.0 * usage.cpu_s / elapsed.as_secs_f64())?;
    }
    Ok(())
}
