//! Keeps the second folder out of the way of backups.
//!
//! A backup that is copied back overwrites whatever has a name that it saw, and a node that was killed has renamed nothing.
//! So this log's folder takes a new name after each sync, before anything is acknowledged. Whoever sees a name then sees all
//! that was ever acknowledged under it, and a backup's *edition* of the log comes back beside the node's own.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use harbor_store::{Config, Disk, FileDisk, Store, Strays};

use super::files_in;

pub(super) struct Editions {
    place: PathBuf,
    /// Locked, as the node's last life may still be renaming.
    _place: File,
    owner: String,
    count: u64,
    /// No other copy of the folder will choose the same names.
    salt: u64,
    /// The name that an earlier life gave it, until the next.
    inherited: Option<PathBuf>,
}

impl Editions {
    /// Leaves one edition in `place`, with the records of all that are this owner's, and opens it. The owner goes by
    /// the first of its names from now on.
    pub fn open(place: PathBuf, names: [&str; 2]) -> anyhow::Result<(Self, FileDisk)> {
        if fs::create_dir(&place).is_ok() {
            harbor_lasting::sync_name(&place)?;
        }
        let handle = File::open(&place)?;
        handle.try_lock()?;
        let count_of = |folder: &Path| {
            let name = folder.file_name()?.to_str()?;
            let count = names.iter().find_map(|owner| name.strip_prefix(owner))?.split('-').nth(1);
            count.map_or(Some(0), |count| u64::from_str_radix(count, 16).ok())
        };
        let folders = fs::read_dir(&place)?.flatten().map(|entry| entry.path()).filter(|it| it.is_dir());
        let mut found = BTreeSet::from_iter(folders.map(|folder| (count_of(&folder), folder)));
        let (owner, salt) = (names[0].into(), getrandom::u64()?);
        let mut editions = Self { place, _place: handle, owner, count: 0, salt, inherited: None };
        let mut disk = match found.last().cloned() {
            Some((Some(count), latest)) => {
                editions.count = count;
                found.pop_last();
                open_log(editions.inherited.insert(latest))?
            }
            _ => open_log(&editions.path())?,
        };
        let others = Vec::from_iter(found.iter().filter(|it| it.0.is_some()).map(|it| it.1.as_path()));
        // The former name may come from a key that is about to be renewed.
        if editions.inherited.as_ref().is_some_and(|it| !it.to_string_lossy().contains(names[0])) {
            editions.renew(&mut disk)?;
        }
        if !others.is_empty() {
            editions.renew(&mut disk)?;
            // The backup that brought them has the data folder too, and they may be what has filled the disk.
            if let Err(error) = join(disk, &others) {
                tracing::warn!(%error, "cannot take in all of a backup's second folder");
            }
            disk = open_log(&editions.path())?;
            editions.renew(&mut disk)?;
        }
        for (_, folder) in found {
            files_in(&folder).iter().for_each(|file| _ = fs::remove_file(folder.join(file.to_string())));
            let _ = fs::remove_dir(folder);
        }
        Ok((editions, disk))
    }

    pub fn path(&self) -> PathBuf {
        let own = || self.place.join(format!("{}-{:x}-{:016x}", self.owner, self.count, self.salt));
        self.inherited.clone().unwrap_or_else(own)
    }

    /// Call after each sync.
    pub fn renew(&mut self, disk: &mut FileDisk) -> io::Result<()> {
        (self.count, self.inherited) = (self.count.wrapping_add(1), None);
        disk.move_to(self.path())?;
        harbor_lasting::sync_name(&self.path())
    }
}

fn open_log(folder: &Path) -> anyhow::Result<FileDisk> {
    let mut disk = FileDisk::open(folder)?;
    Strays::among(disk.list()?, &[])?.all().try_for_each(|stray| disk.remove(stray))?;
    disk.settle_after(None);
    Ok(disk)
}

/// Adds each record of the others that the log lacks. Any of them may be from another copy of the node, which went on
/// by itself.
fn join(disk: FileDisk, others: &[&Path]) -> anyhow::Result<()> {
    let (config, mut known) = (Config { quota_bytes: u64::MAX, seed: getrandom::u64()? }, BTreeSet::new());
    let mut is_new = |record: &[u8]| known.insert(*blake3::hash(record).as_bytes());
    let mut store = Store::open(disk, config, |_, record| _ = is_new(record))?;
    for folder in others {
        let mut keys = Vec::new();
        let note = |key, record: &[u8]| keys.extend(is_new(record).then_some(key));
        let mut other = Store::open(open_log(folder)?, config, note)?;
        keys.into_iter().try_for_each(|key| store.put(&other.get(key)?).map(drop))?;
        while store.drive(0) {
            store.disk_mut().begin_sync().run()?;
            store.handle_sync(0, true);
        }
    }
    anyhow::ensure!(!store.stats().failing, "a write has failed");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Life(Editions, Store<FileDisk>, BTreeSet<Vec<u8>>);

    impl Life {
        fn begin(place: &Path, owner: &str) -> anyhow::Result<Self> {
            let ((editions, disk), mut found) =
                (Editions::open(place.into(), [owner, "former"])?, BTreeSet::new());
            let config = Config { quota_bytes: 1 << 20, seed: editions.salt };
            let store = Store::open(disk, config, |_, record| assert!(found.insert(record.to_vec())))?;
            Ok(Self(editions, store, found))
        }

        /// Returns a backup that is made just after it.
        fn save(&mut self, record: &str) -> anyhow::Result<Vec<(PathBuf, Vec<u8>)>> {
            let Self(editions, store, _) = self;
            store.put(record.as_bytes())?;
            assert!(store.drive(0));
            store.disk_mut().begin_sync().run()?;
            editions.renew(store.disk_mut())?;
            store.handle_sync(0, true);
            let paths = files_in(&editions.path()).into_iter().map(|it| editions.path().join(it.to_string()));
            paths.map(|path| Ok((path.clone(), fs::read(path)?))).collect()
        }
    }

    #[test]
    fn a_log_is_where_its_name_says_from_the_start() -> anyhow::Result<()> {
        let site = tempfile::tempdir()?;
        Life::begin(site.path(), "key")?.save("one")?;
        assert!(!files_in(&Life::begin(site.path(), "key")?.0.path()).is_empty());
        Ok(())
    }

    #[test]
    fn a_log_under_its_owners_former_name_is_taken_up_and_renamed() -> anyhow::Result<()> {
        let site = tempfile::tempdir()?;
        Life::begin(site.path(), "former")?.save("one")?;
        let life = Life::begin(site.path(), "key")?;
        assert!(life.2.len() == 1 && life.0.path().to_string_lossy().contains("/key-"));
        Ok(())
    }

    #[test]
    fn no_backup_of_a_running_log_cuts_off_what_came_later_even_after_a_wipe() -> anyhow::Result<()> {
        for is_wiped in [false, true] {
            let site = tempfile::tempdir()?;
            let place = site.path().join("node.second");
            let mut life = Life::begin(&place, "key")?;
            let backups = [life.save("one")?, life.save("two")?];
            if is_wiped {
                drop(life);
                fs::remove_dir_all(&place)?;
                life = Life::begin(&place, "key")?;
            }
            life.save("three")?;
            drop(life);
            for (path, bytes) in backups.concat() {
                path.parent().map(fs::create_dir_all).transpose()?;
                fs::write(path, bytes)?;
            }
            assert_eq!(Life::begin(&place, "key")?.2, ["one", "two", "three"].map(Vec::from).into());
            assert_eq!(fs::read_dir(&place)?.count(), 1);
            assert!(Life::begin(&place, "another")?.2.is_empty());
            assert_eq!(fs::read_dir(&place)?.count(), 1);
        }
        Ok(())
    }
}
