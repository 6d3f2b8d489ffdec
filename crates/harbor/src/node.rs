//! `harbor node`: one daemon, with its logs and signals.

mod watchdog;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use harbor_daemon::{Daemon, Remote};
use tokio::signal::unix::{SignalKind, signal};

use crate::spool::Spool;

/// Fresh enough for a live map, and cheap enough for a thousand nodes.
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A folder that keeps changing must leave the node time to work.
const SHORTEST_LIFE: Duration = Duration::from_secs(3);
const SYNC_PATIENCE: Duration = Duration::from_secs(10);
/// About a megabyte, kept while nobody reads the log.
const MOST_UNREAD_LINES: usize = 8192;
/// How long a node that is stopping waits for its last words to be read.
const LOG_PATIENCE: Duration = Duration::from_secs(1);
const REPORT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "SIGHUP makes the node read its configuration and the signed region again.")]
pub struct Args {
    /// The node's configuration file
    config: PathBuf,
    /// The least important messages to log: error, warn, info or debug
    #[arg(long, default_value = "info")]
    log: tracing::Level,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    /// For `harbor run`: print reports on standard output, and never outlive this parent process
    #[arg(long, value_name = "PID", hide = true)]
    supervisor: Option<u32>,
    /// For `harbor bench`: make each sync of the disk take at least this long
    #[arg(long, value_name = "MS", default_value_t = 0, hide = true)]
    least_sync_ms: u16,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    harbor_daemon::keep_to_old_formats();
    if let Some(parent) = args.supervisor.or(harbor_release::launcher::parent()) {
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        anyhow::ensure!(std::os::unix::process::parent_id() == parent, "the supervisor has already gone");
    }
    let log = Spool::start(io::stderr(), MOST_UNREAD_LINES, |lines| {
        tracing::warn!(lines, "nobody read the log for a time, so its older lines are left out")
    });
    let writer = log.clone();
    let logs = tracing_subscriber::fmt().with_writer(move || writer.clone()).with_max_level(args.log);
    // Otherwise its own errors go straight to standard error, which panics if that is closed.
    let logs = logs.with_target(false).log_internal_errors(false);
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.init();
    }

    let reports = args.supervisor.map(|_| Spool::start(io::stdout(), 1, drop));
    let outcome = live_until_stopped(&args, reports.as_ref());
    reports.inspect(|reports| reports.drain(REPORT_PATIENCE));
    log.drain(LOG_PATIENCE);
    outcome
}

fn live_until_stopped(args: &Args, reports: Option<&Spool>) -> anyhow::Result<ExitCode> {
    while live(args, reports)? == End::Restart {
        tracing::warn!("the data folder has changed, so the node starts again");
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(PartialEq)]
enum End {
    Stop,
    Restart,
}

/// One life of the node. Its end is a crash as far as the protocol knows, which is always safe.
fn live(args: &Args, reports: Option<&Spool>) -> anyhow::Result<End> {
    let runtime = harbor_daemon::runtime()?;
    let mut closing = None;
    let outcome = runtime.block_on(async {
        let signals = Signals::catch()?;
        let mut daemon = watchdog::feed_during(|| Daemon::open(&args.config))?;
        daemon.slow_syncs_to(Duration::from_millis(args.least_sync_ms.into()));
        closing = Some(daemon.closing());
        let (remote, replaced) = (daemon.remote(), daemon.folder_replaced());
        let restart = async {
            tokio::join!(replaced, tokio::time::sleep(SHORTEST_LIFE));
        };
        let end = async {
            tokio::select! {
                never = watchdog::feed(&remote) => match never {},
                () = restart => Ok(End::Restart),
                outcome = attend(&remote, signals, reports) => outcome.map(|()| End::Stop),
            }
        };
        daemon.run_until(end).await
    });
    // A sync holds the folder's lock, but one that is stuck on a dying disk must not keep the process alive.
    runtime.shutdown_timeout(if let Ok(End::Restart) = outcome { SYNC_PATIENCE } else { Duration::ZERO });
    if let (Ok(End::Stop), Some(close)) = (&outcome, closing) {
        close();
    }
    outcome
}

struct Signals {
    hangup: tokio::signal::unix::Signal,
    interrupt: tokio::signal::unix::Signal,
    terminate: tokio::signal::unix::Signal,
}

impl Signals {
    fn catch() -> io::Result<Self> {
        Ok(Self {
            hangup: signal(SignalKind::hangup())?,
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }
}

/// Returns when the node is told to stop, or when nobody reads its reports any more.
async fn attend(remote: &Remote, mut signals: Signals, reports: Option<&Spool>) -> anyhow::Result<()> {
    let mut ticks = tokio::time::interval(REPORT_EVERY);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick(), if reports.is_some() => print_report(remote, reports).await?,
            _ = signals.hangup.recv() => {
                if let Err(error) = remote.reload().await {
                    tracing::error!(error = format!("{error:#}"), "cannot reload, so nothing has changed");
                }
            }
            _ = signals.interrupt.recv() => break,
            _ = signals.terminate.recv() => break,
        }
    }
    tracing::info!("stopping");
    print_report(remote, reports).await
}

async fn print_report(remote: &Remote, reports: Option<&Spool>) -> anyhow::Result<()> {
    if let Some(reports) = reports {
        anyhow::ensure!(!reports.has_failed(), "the supervisor takes no more reports");
        reports.push(serde_json::to_string(&remote.report().await?)? + "\n");
    }
    Ok(())
}
