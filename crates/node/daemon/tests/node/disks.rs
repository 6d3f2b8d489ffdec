//! A data folder whose disk is late.

use std::fs;

use harbor_daemon::Daemon;

use crate::site::{PATIENCE, Site};

/// Starts a node, which must save nothing until `mend` has run, and then ask for a new start.
async fn waits_for(
    site: &Site,
    data: &str,
    mend: impl FnOnce() -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let config = site.configure("east", "")?;
    fs::write(&config, fs::read_to_string(&config)?.replace("data = 'east'", &format!("data = '{data}'")))?;
    let daemon = Daemon::open(&config)?;
    let (node, replaced) = (daemon.remote(), daemon.folder_replaced());
    tokio::spawn(daemon.run());
    let report = node.report().await?;
    assert!(report.node.store.failing);
    assert!(report.problems.iter().any(|it| it.part == "store" && it.cause.contains("mount its disk")));
    assert!(!site.folder.path().join(data).exists());
    mend()?;
    Ok(tokio::time::timeout(PATIENCE, replaced).await?)
}

#[tokio::test]
async fn a_folder_is_not_made_where_its_parent_is_missing() -> anyhow::Result<()> {
    let site = Site::new()?;
    waits_for(&site, "card/harbor", || fs::create_dir(site.folder.path().join("card"))).await
}

#[tokio::test]
async fn a_folder_that_was_on_a_mount_waits_for_it() -> anyhow::Result<()> {
    let site = Site::new()?;
    let (card, note) = (site.folder.path().join("card"), site.folder.path().join("east.mount"));
    fs::create_dir(&card)?;
    fs::write(&note, format!("{0}/harbor\n{0}", card.display()))?;
    waits_for(&site, "card/harbor", || fs::remove_file(&note)).await
}
