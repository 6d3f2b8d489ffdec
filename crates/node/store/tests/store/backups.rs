//! A backup that is copied into a folder which has a log.

use std::collections::BTreeSet;

use harbor_store::{
    Disk, Error, FileDisk, FileId, MemoryDisk, Strays, closed_name, identity, inherited_name,
};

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

fn roll(disk: &MemoryDisk) -> BTreeSet<FileId> {
    disk.clone().list().into_iter().flatten().map(|(file, _)| file).collect()
}

/// The records of all the logs that are then in the folder.
fn restore(backup: MemoryDisk, folder: MemoryDisk) -> Result<BTreeSet<String>, Error> {
    restore_with(&[], backup, folder)
}

fn restore_with(
    rolls: &[BTreeSet<FileId>],
    mut backup: MemoryDisk,
    mut folder: MemoryDisk,
) -> Result<BTreeSet<String>, Error> {
    copy(&mut backup, &mut folder, |_| true)?;
    let strays = Strays::among(folder.list()?, rolls)?;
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
fn two_copies_of_a_log_that_share_no_number_are_told_apart() -> Result<(), Error> {
    let old = live(&MemoryDisk::default(), 1, "old");
    let mut rig = Rig::open(live(&old, 2, "gone"), QUOTA, 3).0;
    rig.store.remove(harbor_store::Key(1));
    rig.settle();
    let copies = [live(rig.store.disk(), 4, "other"), live(&old, 5, "new")];
    for [backup, folder] in [[0, 1], [1, 0]].map(|order| order.map(|place| copies[place].clone())) {
        let found = restore_with(&[roll(&backup), roll(&folder)], backup, folder)?;
        assert_eq!(found, ["new", "old", "other"].map(String::from).into());
    }
    Ok(())
}

#[test]
fn a_backup_by_a_release_with_no_rolls_is_told_apart_and_files_that_a_roll_has_missed_are_not()
-> Result<(), Error> {
    let of_old_release = |number: u128| FileId(1 << 96 | number << 64 | 0xABCD);
    let mut old = MemoryDisk::default();
    old.append(of_old_release(1), b"damage")?;
    let first = live(&old, 2, "new");
    let mut files = live(&first, 3, "newer").list()?;
    assert_eq!(Strays::among(files.clone(), &[roll(&old)])?.all().count(), 0);
    files.extend([7, 8].map(|number| (of_old_release(number), 100)));
    assert_eq!(Strays::among(files, &[roll(&first)])?.other_logs, [[7, 8].map(of_old_release)]);
    Ok(())
}

/// Gives the chosen files, counted from the oldest, the names that `name` makes of their own and their lengths.
fn renamed(
    mut disk: MemoryDisk,
    chosen: u32,
    name: impl Fn(FileId, u64) -> Option<FileId>,
) -> std::io::Result<MemoryDisk> {
    let mut copy = MemoryDisk::default();
    for (place, (file, len)) in disk.list()?.into_iter().enumerate() {
        let mut bytes = vec![0; len as usize];
        disk.read_at(file, 0, &mut bytes)?;
        copy.append(name(file, len).filter(|_| chosen >> place & 1 == 1).unwrap_or(file), &bytes)?;
    }
    Ok(copy)
}

fn of_old_release(disk: &MemoryDisk) -> std::io::Result<MemoryDisk> {
    renamed(disk.clone(), u32::MAX, |file, _| Some(FileId(1 << 96 | file.0 & ((1 << 96) - 1))))
}

#[test]
fn a_backup_by_an_earlier_release_cuts_off_nothing_that_it_saved_later() -> Result<(), Error> {
    // Such a release went on in its last file.
    let (mut rig, mut copies) = (Rig::new(QUOTA), [MemoryDisk::default(), MemoryDisk::default()]);
    for (record, copy) in ["old", "later"].iter().zip(&mut copies) {
        rig.store.put(record.as_bytes())?;
        rig.settle();
        *copy = of_old_release(rig.store.disk())?;
    }
    let [backup, folder] = copies;
    let upgrade = |disk, seed| renamed(disk, u32::MAX, inherited_name).map(|disk| live(&disk, seed, "new"));
    let (upgraded, upgraded_backup) = (upgrade(folder, 2)?, upgrade(backup.clone(), 3)?);
    let all = BTreeSet::from(["old", "later", "new"].map(String::from));
    assert_eq!(restore(backup.clone(), upgraded.clone())?, all, "with no roll");
    assert_eq!(restore_with(&[roll(&upgraded)], backup, upgraded.clone())?, all);
    assert_eq!(restore_with(&[roll(&upgraded_backup), roll(&upgraded)], upgraded_backup, upgraded)?, all);
    Ok(())
}

#[test]
fn a_backup_of_a_running_store_cuts_off_nothing_once_its_files_are_closed() -> Result<(), Error> {
    let (mut rig, mut copies) = (Rig::open(live(&MemoryDisk::default(), 1, "old"), QUOTA, 2).0, Vec::new());
    for record in ["shared", "later"] {
        rig.store.put(record.as_bytes())?;
        rig.settle();
        copies.push(rig.store.disk().clone());
    }
    let all = BTreeSet::from(["old", "shared", "later"].map(String::from));
    for chosen in 0..4 {
        let closed = renamed(copies[1].clone(), chosen, closed_name)?;
        assert_eq!(restore(MemoryDisk::default(), live(&closed, 3, "old"))?, all, "{chosen:b}");
    }
    let (backup, closed) = (copies[0].clone(), renamed(copies[1].clone(), u32::MAX, closed_name)?);
    assert!(roll(&closed).iter().all(|&file| closed_name(file, 1).is_none()));
    let identities = |disk| BTreeSet::from_iter(roll(disk).into_iter().map(identity));
    assert_eq!(identities(&closed), identities(&backup));
    assert_eq!(restore(backup.clone(), closed.clone())?, all, "with no roll");
    assert_eq!(restore_with(&[roll(&backup), roll(&closed)], backup.clone(), closed.clone())?, all);
    assert_eq!(restore(renamed(backup, u32::MAX, closed_name)?, closed)?, all);
    Ok(())
}

#[test]
fn a_log_reads_the_same_whichever_of_its_files_have_been_renamed() -> Result<(), Error> {
    let mut rig = Rig::open(live(&live(&MemoryDisk::default(), 1, "kept"), 2, "gone"), QUOTA, 3).0;
    rig.store.remove(harbor_store::Key(1));
    rig.settle();
    let old = of_old_release(&live(rig.store.disk(), 4, "last"))?;
    assert!(roll(&old).len() > 1);
    for chosen in 0..1 << roll(&old).len() {
        let mut disk = live(&renamed(old.clone(), chosen, inherited_name)?, 5, "new");
        assert_eq!(Strays::among(disk.list()?, &[roll(&old)])?.all().count(), 0);
        let found = Rig::open(disk, QUOTA, 6).1;
        assert!(found.values().eq([&b"kept"[..], b"last", b"new"]), "{chosen:b}: {found:?}");
    }
    Ok(())
}
