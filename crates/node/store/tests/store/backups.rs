//! A backup that is copied into a folder which has a log.

use std::collections::BTreeSet;

use harbor_store::{Disk, Error, FileDisk, FileId, MemoryDisk, Strays};

use crate::Rig;

const QUOTA: u64 = 1 << 20;
/// A log of version 2, with the records "kept" and "flagged" in its first file, and "later" in its second.
const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/log-v2");

/// What one more life of a store leaves.
fn live(disk: &MemoryDisk, seed: u64, record: &str) -> MemoryDisk {
    let mut rig = Rig::open(disk.clone(), QUOTA, seed).0;
    rig.store.put(record.as_bytes()).expect("room in the quota");
    rig.settle();
    rig.store.into_disk()
}

fn copy(
    from: &mut impl Disk,
    to: &mut impl Disk,
    is_wanted: impl Fn(&FileId) -> bool,
) -> std::io::Result<()> {
    for (file, len) in from.list()?.into_iter().filter(|(file, _)| is_wanted(file)) {
        let mut bytes = vec![0; len as usize];
        from.read_at(file, 0, &mut bytes)?;
        to.remove(file)?;
        to.append(file, &bytes)?;
    }
    Ok(())
}

/// The records of all the logs that are then in the folder.
fn restore(mut backup: MemoryDisk, mut folder: MemoryDisk) -> Result<BTreeSet<String>, Error> {
    copy(&mut backup, &mut folder, |_| true)?;
    let strays = Strays::among(folder.list()?)?;
    let own =
        folder.list()?.into_iter().map(|(file, _)| file).filter(|&file| strays.all().all(|it| it != file));
    let mut found = BTreeSet::new();
    for log in strays.other_logs.iter().chain([&own.collect()]) {
        let mut alone = MemoryDisk::default();
        copy(&mut folder, &mut alone, |file| log.contains(file))?;
        found.extend(Rig::open(alone, QUOTA, 9).1.into_values().flat_map(String::from_utf8));
    }
    Ok(found)
}

#[test]
fn no_record_of_either_is_lost() -> Result<(), Error> {
    let empty = MemoryDisk::default();
    let old = live(&empty, 1, "old");
    let both = BTreeSet::from(["old", "new"].map(String::from));
    assert_eq!(restore(old.clone(), live(&old, 2, "new"))?, both, "the same log, which has gone on");
    assert_eq!(restore(old.clone(), live(&empty, 2, "new"))?, both, "a log that began after a wipe");
    let forks = restore(live(&old, 2, "new"), live(&old, 3, "other"))?;
    assert!(forks.is_superset(&both) && forks.contains("other"));
    Ok(())
}

#[test]
fn version_2_opens() -> Result<(), Error> {
    let (folder, mut disk) = (tempfile::tempdir()?, MemoryDisk::default());
    for file in std::fs::read_dir(SAMPLE)?.flatten() {
        std::fs::copy(file.path(), folder.path().join(file.file_name()))?;
    }
    copy(&mut FileDisk::open(folder.path())?, &mut disk, |_| true)?;
    let (rig, found) = Rig::open(disk, QUOTA, 1);
    let found = found.iter().map(|(&key, bytes)| (&bytes[..], rig.store.is_flagged(key)));
    assert!(found.eq([(&b"kept"[..], false), (b"flagged", true), (b"later", false)]));
    Ok(())
}

#[test]
#[should_panic(expected = "a record is lost")]
fn known_issue_two_copies_of_a_log_that_share_no_number_are_told_apart() {
    let old = live(&MemoryDisk::default(), 1, "old");
    let mut rig = Rig::open(live(&old, 2, "gone"), QUOTA, 3).0;
    rig.store.remove(harbor_store::Key(1));
    rig.settle();
    let later_backup = live(rig.store.disk(), 4, "other");
    assert!(restore(later_backup, live(&old, 5, "new")).unwrap().contains("new"), "a record is lost");
}
