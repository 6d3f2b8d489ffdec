//! Releases on a stick. The command is one more neighbour to the node, so it may be of any release.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use harbor_daemon::Config;
use harbor_region::{KeyFile, NodeKeys, Plan};
use harbor_release::exchange::{self, Party};
use harbor_release::{Shelf, Slots};
use tokio::net::TcpStream;

use super::give;
use crate::output::{complain, say};

/// The node's port for links, its keys, and the release key.
fn look_up(config: &Path) -> anyhow::Result<(SocketAddr, NodeKeys, [u8; 32])> {
    let config = Config::load(config)?;
    let KeyFile { keys, operator, .. } = KeyFile::load(&config.key)?;
    let (mut address, files) =
        (config.listen.links, [config.region.clone(), config.data.join("spare/region.plan")]);
    let plan =
        files.iter().filter_map(|file| Plan::load(file, &operator).ok()).max_by_key(|plan| plan.serial);
    let key = super::key_of(&plan.context("the node has no plan")?)?;
    if address.ip().is_unspecified() {
        let loopback =
            if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
        address = SocketAddr::new(loopback, address.port());
    }
    Ok((address, keys, key))
}

async fn call(address: SocketAddr) -> anyhow::Result<TcpStream> {
    TcpStream::connect(address).await.with_context(|| format!("cannot reach the node at {address}"))
}

/// False if any file was refused.
pub async fn import(config: &Path, folder: &Path) -> bool {
    let import = async {
        let (address, keys, key) = look_up(config)?;
        let (shelf, mut refusals) = Shelf::of_stick(folder, key, false);
        let held = shelf.held();
        let theirs = give(call(address).await?, &keys, shelf).await?;
        match held.number() {
            0 => {}
            number if number < theirs.release => {
                say!("Skipping release {number}, as the node has release {}", theirs.release)?;
            }
            number if held.release.as_ref().is_some_and(|it| it.0.print() == theirs.print) => {
                say!("The node has release {number}")?;
            }
            number => refusals.push(anyhow::anyhow!("the node has another release with the number {number}")),
        }
        if held.switch_number() > 0 {
            say!("The node has the word to switch to release {}", theirs.switch)?;
        }
        anyhow::Ok(refusals)
    };
    let refusals = import.await.unwrap_or_else(|error| vec![error.context("no release was imported")]);
    refusals.iter().for_each(|error| complain(format_args!("{error:#}")));
    refusals.is_empty()
}

/// False if the node has a release that was left out.
pub async fn export(config: &Path, folder: &Path) -> bool {
    let export = async {
        let (address, keys, key) = look_up(config)?;
        let shelf = Arc::new(Shelf::of_stick(folder, key, true).0);
        let theirs =
            exchange::run(call(address).await?, keys.gossip(), &shelf, Party::default, |held, theirs| {
                held.number() >= theirs.release && held.switch_number() >= theirs.switch
            });
        if let number @ 1.. = theirs.await?.release {
            say!("The stick has release {}", number.max(shelf.held().number()))?;
        }
        anyhow::Ok(())
    };
    !Shelf::has_files(&Slots::of(config).folder)
        || export
            .await
            .inspect_err(|error| complain(format_args!("the release is left out: {error:#}")))
            .is_ok()
}
