//! An empty file for each of the log's, which goes only when the store deletes that. So one that is left over says that
//! somebody else has. It is given a length when the store cuts its file, so a cut by anybody else shows too.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use harbor_store::FileId;

use super::{files_in, spare};

/// Of the log's files, by their ids.
pub(crate) type Lengths = Vec<(u128, u64)>;

fn len(folder: &Path, file: FileId) -> Option<u64> {
    fs::metadata(folder.join(file.to_string())).ok().map(|it| it.len())
}

#[derive(Clone)]
pub(crate) struct Roll {
    folder: PathBuf,
    data: PathBuf,
}

impl Roll {
    pub fn of(data: &Path) -> Self {
        Self { folder: spare::roll(data), data: data.into() }
    }

    pub fn add(&self, files: &[FileId]) {
        for file in files.iter().filter(|&&file| !self.lacks(file)) {
            let _ = [self.data.join("spare"), self.folder.clone()].map(fs::create_dir);
            let _ = File::create_new(self.folder.join(file.to_string()));
        }
    }

    pub fn remove(&self, file: FileId) {
        let _ = fs::remove_file(self.folder.join(file.to_string()));
    }

    /// Each is named until it is removed from the roll.
    pub fn missing(&self) -> Vec<FileId> {
        let mut files = files_in(&self.folder);
        // The store may have deleted both meanwhile, and it takes a file off the roll first.
        files.retain(|&file| self.lacks(file) && self.folder.join(file.to_string()).exists());
        files
    }

    pub fn note_cut(&self, file: FileId) {
        let _ =
            File::options().write(true).open(self.folder.join(file.to_string())).and_then(|it| it.set_len(1));
    }

    pub fn lengths(&self) -> Lengths {
        files_in(&self.data).into_iter().filter_map(|file| Some((file.0, len(&self.data, file)?))).collect()
    }

    /// Whether a file is shorter than it was, and not by the store's doing.
    pub fn has_shrunk(&self, before: &Lengths) -> bool {
        before.iter().map(|&(file, was)| (FileId(file), was)).any(|(file, was)| {
            len(&self.data, file).is_some_and(|now| now < was)
                && len(&self.folder, file).is_none_or(|mark| mark == 0)
        })
    }

    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }

    fn lacks(&self, file: FileId) -> bool {
        fs::metadata(self.data.join(file.to_string())).is_err_and(|it| it.kind() == ErrorKind::NotFound)
    }
}
