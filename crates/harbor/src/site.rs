//! `harbor site`: the static files from which residents install the app on their phones.

use std::collections::BTreeMap;
use std::fs;
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use harbor_region::{OperatorId, Plan};

use crate::output::{say, warn};

/// The web server may run as another user.
const PUBLIC: u32 = 0o644;

#[derive(clap::Args)]
pub struct Args {
    /// The region's signed plan
    plan: PathBuf,
    /// A new folder, or one that this command wrote before
    folder: PathBuf,
}

pub fn run(Args { plan: path, folder }: Args) -> anyhow::Result<ExitCode> {
    let signed = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let plan = OperatorId::claimed_by(&signed).and_then(|operator| Plan::open(&signed, &operator));
    let plan = plan.with_context(|| format!("cannot use {}", path.display()))?;
    let is_empty = fs::read_dir(&folder).map_or(true, |mut entries| entries.next().is_none());
    ensure!(
        is_empty || [harbor_page::SERVICE, harbor_page::PLAN].iter().all(|name| folder.join(name).exists()),
        "{} holds other files; name a new folder",
        folder.display()
    );

    // A phone can't look a name up for itself and keep the answer.
    let mut names = BTreeMap::new();
    for name in harbor_engine::link::names(&plan) {
        match name.to_socket_addrs() {
            Ok(addresses) => _ = names.insert(name, addresses.collect()),
            Err(error) => warn(format_args!(
                "phones won't find {name} without DNS, as it doesn't resolve here: {error}"
            )),
        }
    }
    if plan.region.releases.key.is_none() {
        warn(
            "the plan has no release key, so these phones get a newer app only from the internet. `harbor release key` makes one",
        );
    }
    let files = harbor_page::prepared(&signed, plan.region.releases.key, &names);
    for (name, bytes) in &files {
        let path = folder.join(name);
        // The folder may be served while it is written.
        let written = fs::create_dir_all(path.parent().unwrap_or(&folder))
            .and_then(|()| harbor_lasting::replace(&path, PUBLIC, bytes));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    // Phones still run these, and an upload that was cut at one would leave them an empty worker.
    for entry in fs::read_dir(&folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let is_copy = harbor_page::VERSIONED_SERVICES.iter().any(|start| name.starts_with(start));
        if is_copy && files.iter().all(|(new, _)| *new != name) {
            harbor_lasting::remove(&folder.join(&name)).with_context(|| format!("cannot remove {name}"))?;
        }
    }
    say!(
        "Wrote the app for {}. Publish {} over https, on a host name of its own.",
        plan.region.name,
        folder.display()
    )?;
    Ok(ExitCode::SUCCESS)
}
