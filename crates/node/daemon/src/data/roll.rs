//! An empty file for each of the log's, which goes only when the store deletes that. So one that is left over says that
//! somebody else has. It is given a length when the store cuts its file, so a cut by anybody else shows too.
//!
//! The roll's folder gets a new name at each start and stop. A backup that is copied in then brings a roll of its own, which tells
//! its files from those that were here.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use harbor_store::{FileId, identity};

use super::{files_in, spare};

/// Of the log's files, by their ids.
pub(crate) type Lengths = Vec<(u128, u64)>;

fn len(folder: &Path, file: FileId) -> Option<u64> {
    fs::metadata(folder.join(file.to_string())).ok().map(|it| it.len())
}

fn number_of(roll: &Path) -> Option<u128> {
    u128::from_str_radix(roll.file_name()?.to_str()?, 16).ok()
}

/// No log has this file. On the roll, it stands for whatever another roll may have been missing.
const UNKNOWN: FileId = FileId(0);

#[derive(Clone)]
pub(crate) struct Roll {
    /// Of the rolls in it, the one whose name is last is in use.
    shelf: PathBuf,
    data: PathBuf,
}

impl Roll {
    pub fn of(data: &Path) -> Self {
        Self { shelf: spare::roll(data), data: data.into() }
    }

    /// What each roll in the data folder names.
    pub fn all(&self) -> Vec<BTreeSet<FileId>> {
        self.folders().iter().map(|folder| files_in(folder).into_iter().collect()).collect()
    }

    /// Takes up the roll of these files under a new name. Others are kept until the log `is_alone` in its folder.
    pub fn resume(&self, files: &[FileId], is_alone: bool) {
        let mut others = self.folders();
        let names = |file: &FileId| others.iter().rposition(|folder| len(folder, *file).is_some());
        let own = files.iter().rev().find_map(names).or(others.len().checked_sub(1));
        if let Some(own) = own.map(|place| others.remove(place))
            && let Some(name) = self.next_name()
            && fs::rename(own, &name).is_ok()
        {
            if is_alone && !others.is_empty() {
                let _ = File::create(name.join(UNKNOWN.to_string()));
                others.iter().for_each(|other| _ = fs::remove_dir_all(other));
            }
            let _ = harbor_lasting::sync_name(&name);
        }
        self.add(files);
    }

    pub fn add(&self, files: &[FileId]) {
        let Some(folder) = files.first().and_then(|_| self.folder().or_else(|| self.begin().ok())) else {
            return;
        };
        for file in files.iter().filter(|&&file| !self.lacks(file)) {
            let _ = File::create_new(folder.join(file.to_string()));
        }
    }

    /// A first roll is whole or absent, as an earlier release's file that it left out would be taken for a backup's.
    fn begin(&self) -> io::Result<PathBuf> {
        let (draft, folder) = (self.shelf.join("draft"), self.next_name().ok_or(ErrorKind::Other)?);
        let _ = fs::remove_dir_all(&draft);
        let _ = [self.data.join("spare"), self.shelf.clone(), draft.clone()].map(fs::create_dir);
        files_in(&self.data)
            .iter()
            .try_for_each(|file| File::create(draft.join(file.to_string())).map(drop))?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, &folder).map(|()| folder)
    }

    pub fn remove(&self, file: FileId) {
        self.folder().inspect(|folder| _ = fs::remove_file(folder.join(file.to_string())));
    }

    /// Each is named until it is removed from the roll.
    pub fn missing(&self) -> Vec<FileId> {
        let Some(folder) = self.folder() else { return Vec::new() };
        let mut files = files_in(&folder);
        // The store may have deleted both meanwhile, and it takes a file off the roll first.
        files.retain(|&file| self.lacks(file) && folder.join(file.to_string()).exists());
        files
    }

    pub fn note_cut(&self, file: FileId) {
        let Some(folder) = self.folder() else { return };
        let _ = File::options().write(true).open(folder.join(file.to_string())).and_then(|it| it.set_len(1));
    }

    pub fn lengths(&self) -> Lengths {
        files_in(&self.data).into_iter().filter_map(|file| Some((file.0, len(&self.data, file)?))).collect()
    }

    /// Whether a file is shorter than it was, and not by the store's doing.
    pub fn has_shrunk(&self, before: &Lengths) -> bool {
        let folder = self.folder();
        // A stop may have renamed it since.
        let names = BTreeMap::from_iter(files_in(&self.data).into_iter().map(|file| (identity(file), file)));
        before.iter().filter_map(|&(file, was)| Some((*names.get(&identity(FileId(file)))?, was))).any(
            |(file, was)| {
                len(&self.data, file).is_some_and(|now| now < was)
                    && folder.as_ref().and_then(|folder| len(folder, file)).is_none_or(|mark| mark == 0)
            },
        )
    }

    pub fn sync(&self) -> io::Result<()> {
        File::open(self.folder().ok_or(ErrorKind::NotFound)?)?.sync_all()
    }

    fn folder(&self) -> Option<PathBuf> {
        self.folders().pop()
    }

    /// In the order of their names.
    fn folders(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.shelf).into_iter().flatten().flatten().map(|entry| entry.path());
        let mut folders = Vec::from_iter(entries.filter(|folder| number_of(folder).is_some()));
        folders.sort_unstable();
        folders
    }

    /// It comes after all that are here, and no other copy of the data folder will choose it.
    fn next_name(&self) -> Option<PathBuf> {
        let starts = self.folder().and_then(|folder| number_of(&folder)).map_or(0, |last| last >> 64) + 1;
        Some(self.shelf.join(format!("{starts:016x}{:016x}", getrandom::u64().ok()?)))
    }

    fn lacks(&self, file: FileId) -> bool {
        fs::metadata(self.data.join(file.to_string())).is_err_and(|it| it.kind() == ErrorKind::NotFound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roll_names_all_of_its_log_from_the_start_and_a_backups_is_kept_apart() -> io::Result<()> {
        let data = tempfile::tempdir()?;
        let (roll, files) = (Roll::of(data.path()), [1, 2, 3].map(FileId));
        let write = |file: &FileId| fs::write(data.path().join(file.to_string()), "mail");
        files[..2].iter().try_for_each(write)?;
        roll.add(&files[1..2]);
        assert_eq!(roll.all(), [files[..2].iter().copied().collect()]);

        let backups = roll.folder().ok_or(ErrorKind::NotFound)?;
        roll.resume(&files[..2], true);
        write(&files[2])?;
        roll.add(&files[2..]);
        fs::create_dir(&backups)?;
        File::create(backups.join(files[0].to_string()))?;
        assert_eq!(roll.all(), [[files[0]].into(), files.into()]);
        roll.resume(&files, true);
        assert_eq!((roll.all().len(), roll.missing()), (1, vec![UNKNOWN]));
        Ok(())
    }
}
