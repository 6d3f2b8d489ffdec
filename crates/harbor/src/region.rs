//! `harbor region`: from a region file to the folders that its nodes run from.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::bail;
use harbor_operator::{Deployment, SignOptions, audit, desk_table};
use harbor_region::Region;

use crate::output::{self, say, warn};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Look for typing mistakes, unreachable nodes and single points of failure
    Validate {
        /// The region file
        region: PathBuf,
        /// Fail on warnings too
        #[arg(long)]
        strict: bool,
        /// Print the file as it was understood, with every default filled in
        #[arg(long)]
        print: bool,
    },
    /// Make the operator's key, and a key for each node that has none
    Keys {
        #[command(flatten)]
        paths: Paths,
        /// Replace this node's key; may be repeated
        #[arg(long, value_name = "NODE")]
        renew: Vec<String>,
    },
    /// Sign the region, and write each node's plan, configuration and systemd unit
    Sign {
        #[command(flatten)]
        paths: Paths,
        /// Sign even though no link or channel reaches some nodes
        #[arg(long)]
        allow_unreachable: bool,
        /// Sign even though links, channels or members changed places; every node must then restart
        #[arg(long)]
        renumber: bool,
    },
    /// Print the entry that lists a dispatch desk in the region file
    Desk {
        /// The region file
        region: PathBuf,
        /// The name that residents see
        name: String,
        /// The desk's contact card, as `harbor app card` prints it
        card: String,
    },
}

#[derive(clap::Args)]
struct Paths {
    /// The region file
    region: PathBuf,
    /// The operator's private folder, for keys and each node's files
    folder: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.command {
        Command::Validate { region, strict, print } => {
            let region = Region::load(&region)?;
            let warnings = look_over(&region, false)?;
            if strict && warnings > 0 {
                bail!("--strict allows no warnings");
            }
            if print {
                output::print(region.to_toml())?;
            } else {
                let Region { nodes, links, channels, desks, .. } = &region;
                let [nodes, links, channels, desks] = [nodes.len(), links.len(), channels.len(), desks.len()];
                say!("Valid. Nodes: {nodes}, links: {links}, channels: {channels}, desks: {desks}.")?;
            }
        }
        Command::Keys { paths, renew } => {
            let region = Region::load(&paths.region)?;
            let made = Deployment::create(&paths.folder)?.make_keys(&region, &renew)?;
            say!("New node keys: {made}. Keep {} private, and back it up.", paths.folder.display())?;
        }
        Command::Sign { paths, allow_unreachable, renumber } => {
            let region = Region::load(&paths.region)?;
            look_over(&region, allow_unreachable)?;
            let least_serial = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let serial =
                Deployment::open(&paths.folder)?.sign(region, SignOptions { least_serial, renumber })?;
            say!("Signed plan {serial}. Each node's folder is in {}.", paths.folder.join("nodes").display())?;
        }
        Command::Desk { region, name, card } => {
            let (_, card) = harbor_app::parse_card(&card)?;
            output::print(desk_table(&Region::load(&region)?, &name, card)?)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Prints the audit's warnings, and returns how many there were.
fn look_over(region: &Region, allow_unreachable: bool) -> anyhow::Result<usize> {
    let audit = audit(region);
    audit.warnings.iter().for_each(warn);
    match audit.unreachable {
        Some(complaint) if allow_unreachable => warn(complaint),
        Some(complaint) => bail!("{complaint}; if that is meant, sign with --allow-unreachable"),
        None => {}
    }
    Ok(audit.warnings.len())
}
