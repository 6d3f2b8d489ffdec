//! `harbor scenario`: writes one of the project's scenarios, or looks over a scenario folder.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use harbor_generate::{Map, Story};
use harbor_scenario::Scenario;

use crate::output::{say, warn};

#[derive(clap::Args)]
pub struct Args {
    /// Which scenario to write
    #[arg(required_unless_present = "validate", requires = "folder")]
    name: Option<Story>,
    /// The folder to write it into
    folder: Option<PathBuf>,
    /// The same seed gives the same files
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How the nodes are laid out
    #[arg(long, value_enum, default_value_t)]
    map: Map,
    /// The size of a county, from 50 to 5000 nodes; residents and traffic grow with it
    #[arg(long)]
    nodes: Option<usize>,
    /// Write nothing, but read this scenario folder and report any mistake in it
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["name", "seed", "map", "nodes"])]
    validate: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = args.validate.or(args.folder).context("no folder was given")?;
    let scenario = match (args.name, args.nodes) {
        (Some(story), Some(nodes)) => story.generate_sized(args.map, args.seed, nodes)?,
        (Some(story), None) => story.generate_on(args.map, args.seed),
        (None, _) => Scenario::load(&folder)?,
    };
    if let Some(story) = args.name {
        if story.has_own_ground() && args.map != Map::default() {
            warn(format_args!("{story} has ground of its own, which is the same on every map"));
        }
        scenario.save(&folder).with_context(|| format!("cannot write into {}", folder.display()))?;
    }
    let outline = scenario.outline()?;
    outline.warnings.iter().for_each(warn);
    say!(
        "{} nodes, {} residents, {} pairs of contacts and {} messages, over at most {} s",
        scenario.region.nodes.len(),
        scenario.residents.len(),
        scenario.contacts.len(),
        outline.sends,
        outline.end.as_secs_f64(),
    )?;
    Ok(ExitCode::SUCCESS)
}
