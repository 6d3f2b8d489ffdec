//! `harbor status`: asks a running node how it is doing.

use std::process::ExitCode;

use harbor_daemon::config::Listen;

use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    /// The node's status port
    #[arg(value_name = "HOST:PORT", default_value_t = Listen::default().status.to_string())]
    address: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = harbor_daemon::fetch_report(&args.address)?;
    let text = if args.json { serde_json::to_string_pretty(&report)? + "\n" } else { report.to_string() };
    print(text)?;
    Ok(ExitCode::SUCCESS)
}
