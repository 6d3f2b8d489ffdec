//! `harbor check`: judges a history against the five promises.

use std::path::PathBuf;
use std::process::ExitCode;

use harbor_check::{Limit, Options, check_folder};
use harbor_scenario::Scenario;

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario folder that was played
    scenario: PathBuf,
    /// The folder that `harbor run` or `harbor sim` wrote
    out: PathBuf,
    /// Also fail if a figure is over a limit, as in `--max unshown=0`; may be repeated
    #[arg(long, value_name = "FIGURE=LIMIT")]
    max: Vec<Limit>,
    /// The scenario fills a store, so refusals for quota are right
    #[arg(long)]
    full_stores: bool,
    /// Pass even if an emergency or a call waited for over a minute with a way open
    #[arg(long)]
    allow_stalls: bool,
    /// Print one JSON object in place of the tables
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let options = Options {
        full_stores: args.full_stores,
        calls_may_wait: true,
        fails_stalls: !args.allow_stalls,
        limits: args.max,
        ..Options::default()
    };
    let report = check_folder(&Scenario::load(&args.scenario)?, &args.out, options)?;
    say!("{}", if args.json { report.to_json().to_string() } else { report.to_string() })?;
    Ok(if report.holds() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
