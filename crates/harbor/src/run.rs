//! `harbor run`: plays a scenario on real processes, with a progress bar.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use harbor_report::{Ending, LiveMap};
use harbor_run::{News, Options, Outcome, Run, Spread, Stage, Watcher};
use harbor_scenario::{Outline, Scenario};
use indicatif::{ProgressBar, ProgressStyle};

use crate::modem_args::ModemArgs;
use crate::output::{say, warn};

/// What a shell reports for a program that Ctrl-C has ended.
pub const INTERRUPTED: u8 = 130;
/// The most that the scenario format allows.
const SETTLING: Duration = Duration::from_secs(10);
const MOST_UNDRAWN: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario's folder
    scenario: PathBuf,
    /// The folder for the history, the summary, and the nodes' disks and logs
    #[arg(long)]
    out: PathBuf,
    /// For keys and losses
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    modem: ModemArgs,
    /// Serve a live map on localhost, on this port or on any that is free
    #[arg(long, value_name = "PORT", num_args = 0..=1, require_equals = true, default_missing_value = "0")]
    map: Option<u16>,
    #[command(flatten)]
    spread: Option<SpreadArgs>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several machines (run the same command on each, but for --here)")]
#[group(requires_all = ["here", "apps_on", "emulator_on", "nodes_on", "zero_at"])]
struct SpreadArgs {
    /// This machine, as the other options name it
    #[arg(long, value_name = "HOST", required = false)]
    here: String,
    /// The machines that share the apps. The first gathers the history and the summary
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    apps_on: Vec<String>,
    /// The machines that share the links and channels
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    emulator_on: Vec<String>,
    /// The machines that share the nodes
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    nodes_on: Vec<String>,
    /// The scenario's time zero, in Unix seconds. A machine that starts after it keeps its disks
    #[arg(long, value_name = "SECONDS", required = false)]
    zero_at: u64,
    /// The first of the TCP ports that the run takes on each machine
    #[arg(long, value_name = "PORT", default_value_t = 20_000)]
    first_port: u16,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::load(&args.scenario)?;
    let paths = args.modem.apply(&mut scenario.region);
    let outline = scenario.outline()?;
    outline.warnings.iter().for_each(warn);
    let spread =
        args.spread.map(|SpreadArgs { here, apps_on, emulator_on, nodes_on, zero_at, first_port }| Spread {
            here,
            apps_on,
            emulator_on,
            nodes_on,
            first_port,
            zero: Duration::from_secs(zero_at),
        });
    let program = std::env::current_exe()?;
    let options = Options {
        program,
        out: args.out.clone(),
        seed: args.seed,
        settling: SETTLING,
        spread,
        revives: false,
        paths,
    };
    let map = args.map.map(|port| LiveMap::serve(&scenario.region, port, None)).transpose()?;
    if let Some(map) = &map {
        say!("The live map is at {}", map.link())?;
    }

    let bar = ProgressBar::new(outline.end.as_secs());
    bar.set_style(ProgressStyle::with_template("{spinner} {bar:30} {pos}/{len} s  {wide_msg}")?);
    bar.enable_steady_tick(Duration::from_millis(200));
    let mut watcher = show_progress(bar.clone(), outline.sends);
    if let Some(map) = &map {
        watcher = map.watching(watcher);
    }
    let outcome = play(Run::new(options), &scenario, &outline, watcher, map.as_ref());
    bar.finish_and_clear();
    let Outcome { summary, was_stopped, lateness, silent_machines } = outcome?;
    for name in silent_machines {
        warn(format_args!("{name} has sent no record, so the summary lacks its nodes and channels"));
    }

    let verb = if was_stopped { "Stopped after" } else { "Played" };
    say!(
        "{verb} {:.1} s on {} node processes, and wrote {}",
        summary.ended_s,
        summary.nodes.len(),
        args.out.display()
    )?;
    if !lateness.most.is_zero() {
        let (median, p99, most) = (lateness.median, lateness.p99, lateness.most);
        say!(
            "Radio frames reached their last modem late by {median:.2?} (median), {p99:.2?} (p99), {most:.2?} (most)"
        )?;
    }
    Ok(if was_stopped { ExitCode::from(INTERRUPTED) } else { ExitCode::SUCCESS })
}

/// Ctrl-C, SIGTERM or SIGHUP stops the run in good order. The map is told how it ended.
pub fn play(
    run: Run,
    scenario: &Scenario,
    outline: &Outline,
    watcher: Watcher,
    map: Option<&LiveMap>,
) -> anyhow::Result<Outcome> {
    let controls = run.controls();
    ctrlc::set_handler(move || controls.stop())?;
    let outcome = run.play(scenario, outline, watcher);
    if let Some(map) = map {
        map.end(match &outcome {
            Ok(outcome) if outcome.was_stopped => Ending::Stopped,
            Ok(_) => Ending::Played,
            Err(error) => Ending::Failed(format!("{error:#}")),
        });
    }
    outcome
}

/// The bar is drawn on a thread of its own, so that a paused terminal doesn't hold up the timeline.
fn show_progress(bar: ProgressBar, sends: u64) -> Watcher {
    let (sender, changes) = mpsc::sync_channel::<(Option<Duration>, String)>(MOST_UNDRAWN);
    std::thread::spawn(move || {
        for (at, words) in changes.iter().take_while(|_| !bar.is_finished()) {
            at.inspect(|at| bar.set_position(at.as_secs()));
            bar.set_message(words);
        }
    });
    Arc::new(move |news| {
        let _ = sender.try_send(match news {
            News::Stage(Stage::MakingApps) => (None, "making the residents' keys and contacts".into()),
            News::Stage(Stage::Starting) => (None, "starting the nodes".into()),
            News::Stage(Stage::Stopping) => (None, "stopping the nodes".into()),
            News::Progress(it) => (Some(it.at), format!("{} of {sends} messages settled", it.settled)),
            _ => return,
        });
    })
}
