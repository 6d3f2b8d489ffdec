//! `harbor plan`: plays a storm on the operator's own region, and says what to add to it.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_planner::{News, Options};
use harbor_region::{NodeKind, Survey};
use indicatif::{ProgressBar, ProgressStyle};

use crate::modem_args::ModemArgs;
use crate::output::{complain, say, warn};
use crate::region::kilometres;

/// Twice the population that the network is designed for.
const MOST_RESIDENTS: u64 = 200_000;
/// Harbor Reach's means, for a region that doesn't say.
const GUESSED_AT_A_GATEWAY: u32 = 300;
const GUESSED_AT_A_RADIO: u32 = 5;
const BAR_STEPS: u64 = 100;
/// A drill is played in real time, so its cut is short. The rest lets the mail settle.
const DRILL_CUT: Duration = Duration::from_secs(180);
const DRILL_AFTER: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    /// The region file
    region: PathBuf,
    /// The page to write [default: plan.html beside the region file]
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// How long the fiber stays cut
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=48))]
    hours: u64,
    /// How many additions to look for, each on top of the last
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(0..=20))]
    steps: u8,
    /// The longest Wi-Fi link to suggest; 0 suggests none
    #[arg(long, value_name = "KM", default_value_t = 15.0, value_parser = kilometres)]
    wifi_km: f64,
    /// The longest radio hop on a new frequency to suggest; 0 suggests none
    #[arg(long, value_name = "KM", default_value_t = 20.0, value_parser = kilometres)]
    radio_km: f64,
    #[command(flatten)]
    modem: ModemArgs,
    /// Another seed tells the same storm with other people and messages
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Compare additions in a storm this many times shorter; 1 plays each whole [default: by the region's size]
    #[arg(long, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..=12))]
    shorten: Option<u32>,
    /// How many simulations run at once, each with up to 1 GB for 40,000 residents [default: one a core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Plan nothing, but write the storm into this folder with a short cut, for `harbor run`
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["to", "hours", "steps", "wifi_km", "radio_km", "shorten", "jobs"])]
    drill: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    crate::sim::restart_on_huge_pages();
    let (began, survey) = (Instant::now(), Survey::load(&args.region)?);
    let (residents, mut region) = (residents(&survey, &args.region)?, survey.region);
    region.infer_modems();
    args.modem.apply(&mut region);
    if let Some(folder) = &args.drill {
        let drill = harbor_generate::storm_on(region, &residents, DRILL_CUT, DRILL_AFTER, args.seed)?;
        ensure!(
            !folder.join(harbor_scenario::REGION_FILE).exists(),
            "{} holds a region; choose an empty folder",
            folder.display()
        );
        drill.save(folder).with_context(|| format!("cannot write into {}", folder.display()))?;
        say!("Wrote the drill into {}. `harbor run` plays it.", folder.display())?;
        return Ok(ExitCode::SUCCESS);
    }

    // A mistake in the path should not come to light after ten minutes.
    let path = args.to.unwrap_or_else(|| args.region.with_file_name("plan.html"));
    ensure!(
        path.extension().is_some_and(|it| it == "html" || it == "htm"),
        "the page's name must end in .html"
    );
    let cannot_write = || format!("cannot write {}", path.display());
    let draft = tempfile::tempfile_in(path.parent().filter(|folder| *folder != "").unwrap_or(Path::new(".")));
    drop(draft.with_context(cannot_write)?);

    let options = Options {
        seed: args.seed,
        cut: Duration::from_hours(args.hours),
        steps: args.steps.into(),
        wifi_km: args.wifi_km,
        radio_km: args.radio_km,
        shortening: args.shorten.and_then(NonZero::new),
        jobs: args.jobs.or(std::thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN),
    };
    let bar = ProgressBar::new(BAR_STEPS)
        .with_style(ProgressStyle::with_template("{elapsed_precise} {bar:30} {pos}%")?);
    bar.enable_steady_tick(Duration::from_millis(500));
    let watcher = |news| match news {
        News::Doing(stage) => {
            bar.set_position(0);
            bar.suspend(|| complain(format_args!("{:4} s  {stage}", began.elapsed().as_secs())));
        }
        News::Done(share) => bar.set_position((share * BAR_STEPS as f64) as u64),
    };
    let findings = harbor_planner::plan(region, residents, options, &watcher);
    bar.finish_and_clear();
    let findings = findings?;
    std::fs::write(&path, harbor_planner::page(&findings)).with_context(cannot_write)?;
    say!("{}", harbor_planner::verdict(&findings).join("\n"))?;
    say!("That took {} s. The page is {}", began.elapsed().as_secs(), path.display())?;
    Ok(ExitCode::SUCCESS)
}

/// As the region file gives them, or else as a scenario's list beside it does, or else a guess.
fn residents(survey: &Survey, path: &Path) -> anyhow::Result<Vec<u32>> {
    let (nodes, list) = (&survey.region.nodes, path.with_file_name(harbor_scenario::RESIDENTS_FILE));
    let mut counts: Vec<_> = survey.residents.iter().map(|count| count.unwrap_or(0)).collect();
    if survey.residents.iter().all(Option::is_none) {
        if list.exists() {
            harbor_scenario::read_residents(&list, &survey.region)?
                .0
                .iter()
                .for_each(|who| counts[who.home.index()] += 1);
        } else {
            warn(format_args!(
                "no node has \"residents\", so each gateway gets {GUESSED_AT_A_GATEWAY} and each radio node {GUESSED_AT_A_RADIO}"
            ));
            let guess = |kind| match kind {
                NodeKind::Gateway => GUESSED_AT_A_GATEWAY,
                NodeKind::Radio => GUESSED_AT_A_RADIO,
                NodeKind::Relay => 0,
            };
            counts = nodes.iter().map(|node| if node.revoked { 0 } else { guess(node.kind) }).collect();
        }
    }
    for (node, count) in nodes.iter().zip(&mut counts) {
        if *count > 0 && (node.revoked || node.kind == NodeKind::Relay) {
            warn(format_args!(
                "{:?} serves nobody, so its {} residents are left out",
                node.name,
                std::mem::take(count)
            ));
        }
    }
    let total: u64 = counts.iter().copied().map(u64::from).sum();
    ensure!(
        total <= MOST_RESIDENTS,
        "the region has {total} residents, and a plan can have {MOST_RESIDENTS} at most"
    );
    Ok(counts)
}
