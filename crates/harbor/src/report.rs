//! `harbor report`: draws a run as one HTML page.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use harbor_check::{Options, check_folder};
use harbor_scenario::{Scenario, Summary};

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario folder that was played
    scenario: PathBuf,
    /// The folder that `harbor run` or `harbor sim` wrote
    out: PathBuf,
    /// The file to write [default: report.html in OUT]
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// The scenario fills a store, so refusals for quota are right
    #[arg(long)]
    full_stores: bool,
}

/// A broken promise is shown on the page. It is `harbor check` that fails on one.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let scenario = Scenario::load(&args.scenario)?;
    let options = Options { full_stores: args.full_stores, calls_may_wait: true, ..Options::default() };
    let check = check_folder(&scenario, &args.out, options)?;
    let page = harbor_report::page(&scenario, &Summary::load(&args.out)?, &check)?;
    let path = args.to.unwrap_or_else(|| args.out.join("report.html"));
    crate::files::spare_all_but_pages(&path)?;
    std::fs::write(&path, page).with_context(|| format!("cannot write {}", path.display()))?;
    say!("{} The report is {}", check.verdict(), path.display())?;
    Ok(ExitCode::SUCCESS)
}
