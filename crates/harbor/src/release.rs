//! `harbor release`: from a new program to a region that runs it.

mod app;
pub mod stick;
mod switch;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use harbor_region::{NodeKeys, Plan};
use harbor_release::exchange::{self, Party};
use harbor_release::{MOST_NUMBER, Release, ReleaseKey, Shelf};
use harbor_setup::{Deployment, RegionFile};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::files;
use crate::output::say;
use crate::region::SIGN_AGAIN;

const DIAL_PATIENCE: Duration = Duration::from_secs(8);
const DIALS_AT_ONCE: usize = 64;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make the key that signs releases, and list it in the region file
    Key {
        /// The region file
        region: PathBuf,
        /// Where to write the key. Keep it apart from the operator's folder, and offline
        file: PathBuf,
        /// Replace a key that is lost or stolen. Nodes take that only after `harbor region replace-key`
        #[arg(long)]
        replace: bool,
    },
    /// Sign a release. It needs no network, and no other file of the region
    Sign {
        /// The release key
        key: PathBuf,
        /// The program `harbor` for each kind of machine in the region
        #[arg(required = true)]
        programs: Vec<PathBuf>,
        /// It must be above that of every earlier release
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_NUMBER)))]
        number: u16,
        /// How long it must run well on each node before that node keeps it
        #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u16).range(1..=3600))]
        trial_s: u16,
        /// The folder that the new program's `harbor site` wrote. Prepared phones then take its app from gateways
        #[arg(long, value_name = "FOLDER")]
        app: Option<PathBuf>,
        /// The file to write [default: NUMBER.release]
        #[arg(long)]
        to: Option<PathBuf>,
    },
    /// Give a release to one node, from which it spreads by links and trucks
    Publish {
        /// The operator's private folder
        folder: PathBuf,
        /// The file that `sign` wrote
        release: PathBuf,
        /// A node's port for links [default: the first in the plan that answers]
        #[arg(value_name = "HOST:PORT")]
        node: Option<String>,
    },
    /// Switch the whole region to a release that changes the wire formats
    Switch(switch::Args),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args {
        Args::Key { region, file, replace } => {
            let mut region = RegionFile::open(&region)?;
            ensure!(
                replace || region.release_key().is_none(),
                "the region has a release key already; --replace makes another"
            );
            region.set_release_key(&ReleaseKey::create(&file)?.public());
            region.save().inspect_err(|_| drop(std::fs::remove_file(&file)))?;
            say!("Listed the release key. Keep {} offline. {SIGN_AGAIN}", file.display())?;
            if replace {
                say!(
                    "After you sign, run `harbor region replace-key` too, or nodes keep the old release key."
                )?;
            }
        }
        Args::Sign { key, programs, number, trial_s, app, to } => {
            let key = ReleaseKey::load(&key)?;
            let read = |path: &PathBuf| {
                let name = path.display().to_string();
                std::fs::read(path).with_context(|| format!("cannot read {name}")).map(|bytes| (name, bytes))
            };
            let programs = programs.iter().map(read).collect::<Result<Vec<_>, _>>()?;
            let app = app.map(|folder| app::files(&folder, &programs[0].1)).transpose()?.unwrap_or_default();
            let bytes = Release::make(&key, number, trial_s, &programs, &app)?;
            if app.is_empty() {
                crate::output::warn("without --app, prepared phones get the new app only from your site");
            }
            let path = to.unwrap_or_else(|| format!("{number}.release").into());
            files::write_new(&path, files::ORDINARY, &bytes)
                .with_context(|| format!("cannot write {}", path.display()))?;
            let (mark, size) = (
                Release::read(&bytes[..], &key.public())?.mark().clone(),
                indicatif::DecimalBytes(bytes.len() as u64),
            );
            say!(
                "Signed {} ({size}), which has version {} and the wire formats {}.",
                path.display(),
                mark.version,
                mark.wire
            )?;
        }
        Args::Publish { folder, release, node } => publish(&folder, release, node)?,
        Args::Switch(args) => switch::run(args)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn key_of(plan: &Plan) -> anyhow::Result<[u8; 32]> {
    plan.region
        .releases
        .key
        .context("the plan has no release key; run `harbor release key`, and sign and publish the plan")
}

fn publish(folder: &Path, file: PathBuf, node: Option<String>) -> anyhow::Result<()> {
    let (plan, keys) = Deployment::open(folder)?.watching()?;
    let release = Release::load(&file, &key_of(&plan)?)?;
    let shelf = Shelf::of(key_of(&plan)?, Some((release.clone(), file)), None);
    let (address, theirs) = harbor_daemon::runtime()?.block_on(async {
        let (address, stream) = dial(&plan, node).await?;
        let theirs =
            give(stream, &keys, shelf).await.with_context(|| format!("{address} has not taken it"))?;
        anyhow::Ok((address, theirs))
    })?;
    ensure!(
        (theirs.release, theirs.print) == (release.number(), release.print()),
        "{address} has another release, with the number {}; sign this one with a higher number",
        theirs.release
    );
    say!(
        "{address} has release {}. `harbor watch` shows how far it has got, and whether it waits for `harbor release switch`.",
        release.number()
    )?;
    Ok(())
}

/// Until the node holds all that the shelf does.
async fn give(stream: TcpStream, keys: &NodeKeys, shelf: Shelf) -> anyhow::Result<exchange::Standing> {
    stream.set_nodelay(true)?;
    exchange::run(stream, keys.gossip(), &Arc::new(shelf), Party::default, |held, theirs| {
        theirs.release >= held.number() && theirs.switch >= held.switch_number()
    })
    .await
}

/// The node that was named, or else whichever answers first.
async fn dial(plan: &Plan, named: Option<String>) -> anyhow::Result<(String, TcpStream)> {
    let live = plan.region.node_ids().filter(|&node| plan.key(node).is_some());
    let planned = live.filter_map(|node| plan.region.node(node).site.address.clone());
    let addresses = named.map_or_else(|| planned.collect(), |address| vec![address]);
    let mut failure = anyhow!("no node of the plan has an address");
    for batch in addresses.chunks(DIALS_AT_ONCE) {
        let mut dials = JoinSet::from_iter(batch.iter().cloned().map(|address| async move {
            let stream = async {
                anyhow::Ok(tokio::time::timeout(DIAL_PATIENCE, TcpStream::connect(&address)).await??)
            };
            let stream = stream.await.with_context(|| format!("cannot reach {address}"))?;
            anyhow::Ok((address, stream))
        }));
        while let Some(outcome) = dials.join_next().await {
            match outcome? {
                Ok(dialled) => return Ok(dialled),
                Err(error) => failure = error,
            }
        }
    }
    Err(failure.context("no node answers (you may name one's port for links)"))
}
