//! `harbor faults`: plays random regions through random faults.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use harbor_faults::{Harsh, Script, Settings, Trial, play_seeds};
use indicatif::ProgressBar;

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many seeds to play
    #[arg(long, default_value_t = 100, conflicts_with = "save")]
    count: u32,
    /// How many to play at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Add only these to the plain faults: clocks (devices' clocks are wrong), restores (apps aren't told of them),
    /// callers (who leave), disks (that hang), pockets (phones come and go), crowds (at a shelter), check-ins, groups,
    /// the checks accounts and second-disks, takers (dispatchers take calls), borders (several counties). Those two are not in the default, as each takes
    /// other cases out of a trial. Nor is slow-links (with hundreds of residents), which takes long, nor splits
    /// (a county in two parts), travellers (who call from abroad), waits (checks that mail takes open links) or stalls (checks that no emergency waits for a minute with a way open).
    /// Nor are full-stores, large-files, quotas (which plans change), text-stalls (as stalls, for texts and two hours) or sides (side turns, fades and jammers).
    /// With no list, add none
    #[arg(long, value_name = "KINDS", value_delimiter = ',', num_args = 0.., default_value = "clocks,restores,callers,disks,pockets,crowds,check-ins,groups,accounts,second-disks")]
    with: Vec<Harsh>,
    /// Print a line for each seed that passes too, with a hash of its history
    #[arg(long)]
    hashes: bool,
    /// Play only the first seed, and write its scenario into this folder
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
    /// First leave out every fault and message that its failure doesn't need
    #[arg(long, requires = "save")]
    shrink: bool,
    /// Play a trial that --save wrote, in place of any seed
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["seed", "count", "save", "with"])]
    replay: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let has_passed = match (&args.save, &args.replay) {
        (Some(folder), _) => play_one(&save(&args, folder)?, folder)?,
        (_, Some(folder)) => {
            let script = Script::load(folder)
                .with_context(|| format!("can't read a trial in {}", folder.display()))?;
            play_one(&script, folder)?
        }
        _ => play_many(&args)?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn play_many(args: &Args) -> anyhow::Result<bool> {
    let (began, bar) = (Instant::now(), ProgressBar::new(args.count.into()));
    let jobs = args.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let verdicts = play_seeds(
        args.seed..args.seed.saturating_add(args.count.into()),
        &args.with,
        jobs,
        |seed, verdict| {
            bar.inc(1);
            bar.suspend(|| match verdict {
                Ok(pass) if args.hashes => _ = say!("seed {seed} passed, with history {}", pass.history),
                Ok(_) => {}
                Err(failure) => _ = say!("seed {seed} ({}): {failure}", Trial::draw(seed).modem.word()),
            });
        },
    );
    bar.finish_and_clear();
    let mut passes: Vec<_> =
        verdicts.iter().filter_map(|(seed, verdict)| Some((verdict.as_ref().ok()?, seed))).collect();
    passes.sort_by_key(|(pass, _)| pass.settled);
    let took_s = began.elapsed().as_secs_f64();
    let messages: usize = passes.iter().map(|(pass, _)| pass.messages).sum();
    say!("{} of {} seeds passed in {took_s:.0} s, with {messages} messages.", passes.len(), verdicts.len())?;
    if let Some((_, slowest)) = passes.last() {
        let [p50, p99, p100] = [50, 99, 100]
            .map(|percent| passes[(passes.len() * percent).div_ceil(100) - 1].0.settled.as_secs());
        say!("Half had settled by {p50} s, 99% by {p99} s, and the last (seed {slowest}) by {p100} s.")?;
    }
    Ok(passes.len() == verdicts.len())
}

fn save(args: &Args, folder: &Path) -> anyhow::Result<Script> {
    let trial = Trial::draw(args.seed).with(&args.with);
    let script = if args.shrink { trial.shrink() } else { trial }.script();
    script.save(folder).with_context(|| format!("can't write {}", folder.display()))?;
    Ok(script)
}

fn play_one(script: &Script, folder: &Path) -> anyhow::Result<bool> {
    let (
        Settings { seed, sync_ms, modem_jitter_ms, forged, lost_duty_records, untold, device_clocks, .. },
        verdict,
    ) = (&script.settings, script.play());
    match &verdict {
        Ok(pass) => say!(
            "seed {seed} passed, and had settled by {} s, with history {}",
            pass.settled.as_secs(),
            pass.history
        )?,
        Err(failure) => say!("seed {seed}: {failure}")?,
    };
    let place = folder.display();
    let lost = lost_duty_records.iter().map(|&node| &script.scenario.region.node(node).name);
    let lost: String = lost.map(|name| format!(" --lost-duty-records {name}")).collect();
    say!(
        "harbor sim {place} --out {place}/out --seed {seed} --sync-ms {sync_ms} --modem-jitter-ms {modem_jitter_ms}{lost}"
    )?;
    if forged.is_some() {
        say!("That plays it without this seed's forger, which only --replay brings back.")?;
    }
    if !untold.is_empty() || !device_clocks.is_empty() {
        say!("That plays it with true clocks and told restores, unlike --replay.")?;
    }
    Ok(verdict.is_ok())
}
