//! A backup that is copied over the data folder.

use std::fs;
use std::path::Path;

use harbor_daemon::Daemon;
use harbor_store::{Config, FileDisk, FileId, Store};

use crate::site::{PATIENCE, Site, wait_until};

/// The only file of a log of version 1.
const OLD_FILE: &str = "000000010000000195be364510ef0a87.log";

fn copy_over(backup: &Path, data: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(data)?;
    for entry in fs::read_dir(backup)? {
        let entry = entry?;
        let (kind, target) = (entry.file_type()?, data.join(entry.file_name()));
        if kind.is_dir() {
            copy_over(&entry.path(), &target)?;
        } else if kind.is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Starts the node and stops it. It lets go of its folder a little later.
async fn start_and_stop(site: &Site) -> anyhow::Result<()> {
    let config = site.configure("east", "")?;
    // A life's tasks end only with its runtime. One that was left would claim the next life's orphans, and lock them.
    let life = move || harbor_daemon::runtime()?.block_on(async { Daemon::open(&config).map(drop) });
    std::thread::spawn(life).join().expect("a start does not panic")?;
    loop {
        match FileDisk::open(site.folder.path().join("east")) {
            Ok(_) => return Ok(()),
            Err(_) => tokio::time::sleep(PATIENCE / 1000).await,
        }
    }
}

/// Adds a file with this record to the log, as one more life of the node would.
fn save(data: &Path, seed: u64, record: &[u8]) -> anyhow::Result<()> {
    let mut store = Store::open(FileDisk::open(data)?, Config { quota_bytes: 1 << 20, seed }, |_, _| {})?;
    store.put(record)?;
    assert!(store.drive(0));
    Ok(())
}

fn log_files(data: &Path) -> anyhow::Result<Vec<FileId>> {
    Ok(fs::read_dir(data)?.flatten().filter_map(|entry| FileId::parse(&entry.file_name())).collect())
}

fn is_taken_in(data: &Path) -> bool {
    fs::read_dir(data.join("orphans")).into_iter().flatten().next().is_none()
}

#[tokio::test]
async fn a_backup_by_an_earlier_release_cuts_off_nothing_after_the_upgrade() -> anyhow::Result<()> {
    let site = Site::new()?;
    let data = site.folder.path().join("east");
    copy_over(Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../core/tests/stores/v2")), &data)?;
    let whole = fs::read(data.join(OLD_FILE))?;
    start_and_stop(&site).await?;
    fs::write(data.join(OLD_FILE), &whole[..20])?;
    let node = site.start("east", "")?;
    wait_until(&node, |report| report.node.store.bundles >= 3 && is_taken_in(&data)).await
}

#[tokio::test]
async fn a_backup_that_has_gone_further_leaves_the_folder_its_open_calls_and_deposits() {
    const STANDBY: &[u8] = b"\x09its namedispatch\x04call\x01\x06letter\x05\x00\x3c\x00\x07";
    const DEPOSIT: &[u8] = b"\x08residentsealed bytes";
    let play = async || -> anyhow::Result<[bool; 2]> {
        let site = Site::new()?;
        let [data, backup] = ["east", "backup"].map(|name| site.folder.path().join(name));
        save(&data, 1, b"\xFFshared")?;
        copy_over(&data, &backup)?;
        [STANDBY, DEPOSIT].iter().try_for_each(|record| save(&data, 2, record))?;
        (0..3).try_for_each(|_| save(&backup, 3, b"\xFFfurther"))?;
        // Each copy has the roll that its last start would have left.
        for (folder, name) in [(&data, 1), (&backup, 2)] {
            let roll = folder.join(format!("spare/roll/{name:032x}"));
            fs::create_dir_all(&roll)?;
            log_files(folder)?.iter().try_for_each(|file| fs::write(roll.join(file.to_string()), ""))?;
        }
        copy_over(&backup, &data)?;
        let node = site.start("east", "")?;
        wait_until(&node, |_| is_taken_in(&data)).await?;
        let files = log_files(&data)?.into_iter().flat_map(|file| fs::read(data.join(file.to_string())));
        let log = Vec::from_iter(files.flatten());
        // A record that is taken in is written in today's form.
        Ok([&b"its name\x01\x04call"[..], DEPOSIT]
            .map(|start| log.windows(start.len()).any(|bytes| bytes == start)))
    };
    let kept = play().await.unwrap();
    assert!(kept == [true; 2], "the folder's own records are gone: {kept:?}");
}
