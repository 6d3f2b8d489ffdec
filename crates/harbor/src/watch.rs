//! `harbor watch`: the whole real network, as any one gateway knows it.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use harbor_daemon::Config;
use harbor_dashboard::{Pass, Watch};
use harbor_region::{KeyFile, OperatorId, Plan};
use harbor_setup::Deployment;

use crate::output::{print, say, warn};
use crate::region::CATCH_UP;

const TAKE_IN: &str = "A deputy has added to it, so give DATA/spare/region.plan from a node to `harbor region recover` before you sign.";

#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, or any node's folder or configuration file. It proves that you may watch
    folder: PathBuf,
    /// A gateway's app port [default: a node's own, or the one in the plan that hears the most]
    #[arg(value_name = "HOST:PORT")]
    gateway: Option<String>,
    /// Serve the page on this loopback port [default: any that is free]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// Draw the network on this road map, a PMTiles file of vector tiles [default: map.pmtiles in the folder, if it has one]
    #[arg(long, value_name = "FILE", conflicts_with = "once")]
    map: Option<PathBuf>,
    /// Print a line for each node instead, and exit with 1 unless all is well
    #[arg(long, conflicts_with = "port")]
    once: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = if args.folder.is_file() { args.folder.clone() } else { args.folder.join("node.toml") };
    let (pass, plan, own) = if config.exists() { as_node(&config)? } else { as_operator(&args.folder)? };
    let signed = Some(plan.serial).filter(|_| !config.exists());
    let runtime = harbor_daemon::runtime()?;
    let watch = runtime.block_on(Watch::start(pass, plan, args.gateway.or(own)));
    let watch = watch.context("got no reports (you may name a gateway's app port)")?;
    let (folder, newest) = (args.folder.display(), watch.plan_serial());
    let behind = signed.filter(|&signed| signed < newest);
    if let Some(signed) = behind {
        let remedy = if watch.operators_serial() == signed { TAKE_IN } else { CATCH_UP };
        warn(format_args!("the network has plan {newest}, and {folder} only plan {signed}. {remedy}"));
    }
    if args.once {
        let survey = watch.survey();
        print(survey.to_string())?;
        runtime.shutdown_background();
        return Ok(if survey.is_well() && behind.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let usual_map = Some(args.folder.join(harbor_road_map::FILE_NAME)).filter(|path| path.is_file());
    let server = harbor_dashboard::serve(watch, args.port, args.map.or(usual_map).as_deref())?;
    say!("Watch the network at {}\nPress Ctrl-C to stop.", server.link())?;
    runtime.block_on(tokio::signal::ctrl_c())?;
    runtime.shutdown_background();
    Ok(ExitCode::SUCCESS)
}

/// Also gives the node's own app port.
fn as_node(config: &Path) -> anyhow::Result<(Pass, Plan, Option<String>)> {
    let config = Config::load(config)?;
    let KeyFile { keys, operator, .. } = KeyFile::load(&config.key)?;
    let mut own = config.listen.apps;
    if own.ip().is_unspecified() {
        own = SocketAddr::new(Ipv4Addr::LOCALHOST.into(), own.port());
    }
    let plan = Plan::load(&config.region, &operator)?;
    Ok((Pass { keys, operator, plan_file: config.region }, plan, Some(own.to_string())))
}

pub fn as_operator(folder: &Path) -> anyhow::Result<(Pass, Plan, Option<String>)> {
    let (plan, keys) = Deployment::open(folder)?.watching()?;
    let plan_file = folder.join("region.plan");
    // The deployment has just checked that this is its operator's plan.
    let operator = OperatorId::claimed_by(&std::fs::read(&plan_file)?)?;
    Ok((Pass { keys, operator, plan_file }, plan, None))
}
