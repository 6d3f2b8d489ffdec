//! The resident's private folder. Its mode is what keeps other users from the keys and from the socket.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Makes it if need be. One that others can enter is refused, as it may be in use for something else.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let made = harbor_lasting::make_private_folder(path).and_then(|()| path.metadata());
        let (shown, metadata) =
            (path.display(), made.with_context(|| format!("cannot make {}", path.display()))?);
        ensure!(metadata.uid() == rustix::process::geteuid().as_raw(), "{shown} belongs to another user");
        ensure!(
            metadata.mode() & 0o077 == 0,
            "other users can enter {shown}; name a new folder, or `chmod 700` it"
        );
        Ok(Self(path.to_owned()))
    }

    /// `None` if another host has it. The lock lasts as long as the file, and no longer than the process.
    pub(crate) fn try_lock(&self) -> io::Result<Option<File>> {
        let folder = File::open(&self.0)?;
        match folder.try_lock() {
            Ok(()) => Ok(Some(folder)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Held by a host that runs until it is stopped. The folder's own lock is taken, so this is on the reserve's file.
    pub(crate) fn lock_for_stay(&self) -> io::Result<File> {
        let file = self.reserve()?;
        file.lock().map(|()| file)
    }

    pub(crate) fn has_staying_host(&self) -> bool {
        self.reserve().is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// Where the resident's identity in another network is kept.
    pub(crate) fn of_visit(&self, network: &str) -> anyhow::Result<Self> {
        Self::open(&self.0.join(format!("visit-{network}")))
    }

    /// The page draws its plot on this file, if there is one.
    pub fn road_map(&self) -> PathBuf {
        self.0.join(harbor_road_map::FILE_NAME)
    }

    pub(crate) fn socket(&self) -> PathBuf {
        self.0.join("app.sock")
    }

    /// Makes the file first, as SQLite would make it readable by all.
    pub(crate) fn database(&self) -> io::Result<PathBuf> {
        let path = self.0.join("app.db");
        if !path.exists() {
            harbor_lasting::write_new(&path, harbor_lasting::PRIVATE, &[])?;
        }
        Ok(path)
    }

    pub(crate) fn reserve(&self) -> io::Result<File> {
        OpenOptions::new().append(true).create(true).mode(0o600).open(self.0.join("app.reserve"))
    }

    /// Version 0.1 made its backups here, and a crash may have left an unsealed copy of the database.
    pub(crate) fn remove_old_copies(&self) {
        let _ = fs::remove_dir_all(self.0.join("app.db-copies"));
    }
}
