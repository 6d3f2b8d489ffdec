//! A data folder whose disk is late or full, and logs that have been out of reach.

use std::fs;
use std::path::Path;

use harbor_daemon::Daemon;
use harbor_store::{Config, FileDisk, Store};

use crate::site::{PATIENCE, REGION, Site, wait_until};

/// Starts a node, which must save nothing until `mend` has run, and then ask for a new start.
async fn waits_for(
    site: &Site,
    data: &str,
    mend: impl FnOnce() -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let config = site.configure("east", "")?;
    fs::write(&config, fs::read_to_string(&config)?.replace("data = 'east'", &format!("data = '{data}'")))?;
    let existed = site.folder.path().join(data).exists();
    let daemon = Daemon::open(&config)?;
    let (node, replaced) = (daemon.remote(), daemon.folder_replaced());
    tokio::spawn(daemon.run());
    let report = node.report().await?;
    assert!(report.node.store.failing);
    assert!(report.problems.iter().any(|it| it.part == "store" && it.cause.contains("mount its disk")));
    assert_eq!(site.folder.path().join(data).exists(), existed);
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

#[tokio::test]
async fn an_old_log_under_the_mount_point_does_not_end_that_wait() -> anyhow::Result<()> {
    let site = Site::new()?;
    let (card, note) = (site.folder.path().join("card"), site.folder.path().join("east.mount"));
    copy_sample(&card)?;
    fs::write(&note, format!("{0}\n{0}", card.display()))?;
    waits_for(&site, "card", || fs::remove_file(&note)).await
}

fn copy_sample(folder: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(folder)?;
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../core/tests/stores/v2"))? {
        let file = file?;
        fs::copy(file.path(), folder.join(file.file_name()))?;
    }
    Ok(())
}

#[tokio::test]
async fn the_mail_of_a_log_that_was_out_of_reach_is_taken_in() -> anyhow::Result<()> {
    let site = Site::new()?;
    let folder = site.folder.path().join("east/orphans/old");
    copy_sample(&folder)?;
    let node = site.start("east", "")?;
    wait_until(&node, |report| report.node.store.bundles > 0 && !folder.exists()).await
}

#[tokio::test]
async fn the_mail_of_a_backup_that_is_copied_in_beside_a_newer_log_is_taken_in() -> anyhow::Result<()> {
    let site = Site::new()?;
    let data = site.folder.path().join("east");
    let mut store = Store::open(FileDisk::open(&data)?, Config { quota_bytes: 1 << 20, seed: 1 }, |_, _| {})?;
    (0..100).try_for_each(|_| store.put(&[0xFF; 100]).map(drop))?;
    assert!(store.drive(0));
    drop(store);
    copy_sample(&data)?;
    let node = site.start("east", "")?;
    wait_until(&node, |report| report.node.store.bundles >= 3 && report.node.store.live_bytes > 10_000).await
}

#[tokio::test]
async fn a_store_too_full_for_texts_is_listed_until_a_plan_raises_its_quota() -> anyhow::Result<()> {
    let site = Site::new()?;
    let config = Config { quota_bytes: 1 << 20, seed: 1 };
    let mut store = Store::open(FileDisk::open(site.folder.path().join("east"))?, config, |_, _| {})?;
    store.put(&[0xFF; 9_000])?;
    assert!(store.drive(0));
    drop(store);
    let node = site.start("east", "")?;
    for (serial, mib, is_full) in [(2, "0.01", true), (3, "400", false)] {
        site.sign(&REGION.replace("storage_mib = 64", &format!("storage_mib = {mib}")), serial)?;
        node.reload().await?;
        wait_until(&node, |report| report.problems.iter().any(|it| it.part == "room") == is_full).await?;
    }
    assert_eq!(node.report().await?.node.store.quota_bytes, 400 << 20);
    Ok(())
}

#[tokio::test]
async fn a_new_life_waits_for_a_folder_that_a_stalled_write_of_the_last_still_holds() -> anyhow::Result<()> {
    let site = Site::new()?;
    let config = site.configure("east", "")?;
    drop(Daemon::open(&config)?);
    let lock = loop {
        match FileDisk::open(site.folder.path().join("east")) {
            Ok(lock) => break lock,
            Err(_) => tokio::time::sleep(PATIENCE / 1000).await,
        }
    };
    let daemon = Daemon::open(&config)?;
    let (node, replaced) = (daemon.remote(), daemon.folder_replaced());
    tokio::spawn(daemon.run());
    assert!(node.report().await?.node.store.failing);
    drop(lock);
    Ok(tokio::time::timeout(PATIENCE, replaced).await?)
}
