//! `harbor scenario`: writes one of the project's scenarios, or looks over a scenario folder.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use harbor_generate::{Map, Story, Variant};
use harbor_scenario::Scenario;

use crate::output::{say, warn};

#[derive(clap::Args)]
pub struct Args {
    /// Which scenario to write
    #[arg(required_unless_present = "validate", requires = "folder")]
    name: Option<Story>,
    /// The folder to write it into
    folder: Option<PathBuf>,
    #[command(flatten)]
    variant: Variant,
    /// Write nothing, but read this scenario folder and report any mistake in it
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["name", "seed", "map", "nodes", "residents", "satellites", "counties", "is_control"])]
    validate: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = args.validate.or(args.folder).context("no folder was given")?;
    let scenario = match args.name {
        Some(story) => story.generate_as(args.variant)?,
        None => Scenario::load(&folder)?,
    };
    if let Some(story) = args.name {
        if story.has_own_ground() && args.variant.map != Map::default() {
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
