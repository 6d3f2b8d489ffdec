//! A [`Disk`] that is a real folder.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, IoSliceMut, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, FallocateFlags};
use rustix::io::{ReadWriteFlags, preadv2};

use super::{Disk, FileId};

/// A full gateway has hundreds of files, and its descriptors are needed for sockets.
const MAX_OPEN_FILES: usize = 64;
/// Written and deleted, to learn whether the folder takes writes.
const PROBE_FILE: &str = "probe";

/// A folder of `<32 hex digits>.log` files, locked against other processes. Other files are ignored.
///
/// If someone else deletes a file or replaces the folder, calls fail with [`ErrorKind::NotFound`],
/// and only a new opening helps. So they do once a disk that failed at the opening works again.
#[derive(Debug)]
pub struct FileDisk {
    folder: Arc<Folder>,
    /// Every file, and how long it should be.
    lengths: BTreeMap<FileId, u64>,
    open: BTreeMap<FileId, Handle>,
    changed: BTreeMap<FileId, Arc<File>>,
    folder_changed: bool,
    /// Whether all that was read at the opening came from the disk itself, and so is durable.
    is_settled: Option<bool>,
}

/// Says that a folder with these files was durable. Finding that out takes a sync of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settled {
    folder: (u64, u64),
    lengths: BTreeMap<FileId, u64>,
}

#[derive(Debug)]
struct Folder {
    path: PathBuf,
    handle: File,
}

#[derive(Clone, Debug)]
struct Handle {
    file: Arc<File>,
    is_writable: bool,
}

/// The blocking part of one sync, to be run off the node's loop.
#[derive(Debug)]
#[must_use = "nothing is durable until the job has run"]
pub struct SyncJob {
    files: Vec<(FileId, Arc<File>, u64)>,
    folder: Arc<Folder>,
    folder_changed: bool,
}

impl SyncJob {
    /// Waits until every change made before [`FileDisk::begin_sync`] is durable.
    pub fn run(self) -> io::Result<()> {
        for (id, file, length) in &self.files {
            file.sync_data()?;
            // A deleted file syncs without complaint, and may have another name.
            let found = file.metadata()?;
            if !is_named(&found, &self.folder.path.join(id.to_string())) || found.len() != *length {
                return Err(io::Error::other("another program has changed one of the store's files"));
            }
        }
        if self.folder_changed {
            self.folder.handle.sync_all()?;
        }
        self.folder.check_in_place()
    }
}

impl Folder {
    fn check_in_place(&self) -> io::Result<()> {
        if is_named(&self.handle.metadata()?, &self.path) {
            return Ok(());
        }
        Err(io::Error::new(ErrorKind::NotFound, "the folder has been removed or replaced"))
    }
}

/// Whether the path leads to this very file or folder.
pub fn is_named(held: &fs::Metadata, path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|named| (held.dev(), held.ino()) == (named.dev(), named.ino()))
}

impl FileDisk {
    /// Opens or creates the folder. It may be read-only or full: [`Disk::mend`] tells.
    ///
    /// The folder above it must exist. One that doesn't is most likely on a disk that has yet to be mounted, which
    /// would hide whatever was written in its place.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        if let Some(parent) = path.parent().filter(|_| !path.exists()) {
            let missing = |error: io::Error| {
                io::Error::new(
                    error.kind(),
                    format!("{}: {error}; mount its disk, or make it", parent.display()),
                )
            };
            let parent = File::open(parent).map_err(missing)?;
            fs::create_dir(&path)?;
            parent.sync_all()?;
        }
        let handle = File::open(&path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(ErrorKind::ResourceBusy, format!("{} is used by another node", path.display()))
            }
            TryLockError::Error(error) => error,
        })?;
        let mut lengths = BTreeMap::new();
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            if let Some(file) = FileId::parse(&entry.file_name())
                && entry.file_type()?.is_file()
            {
                lengths.insert(file, entry.metadata()?.len());
            }
        }
        Ok(Self {
            folder: Arc::new(Folder { path, handle }),
            lengths,
            open: BTreeMap::new(),
            changed: BTreeMap::new(),
            folder_changed: false,
            is_settled: None,
        })
    }

    /// Settles the folder, unless it is just as `earlier` says. Nothing may have been written to it since that.
    pub fn settle_after(&mut self, earlier: Option<Settled>) -> Option<Settled> {
        let found = self.folder.handle.metadata().ok()?;
        let settled = Settled { folder: (found.dev(), found.ino()), lengths: self.lengths.clone() };
        if earlier.as_ref() == Some(&settled) {
            self.is_settled = Some(true);
        }
        self.is_settled().then_some(settled)
    }

    /// Settles the folder before its first use. The first try may only report an earlier process's failure.
    fn is_settled(&mut self) -> bool {
        let is_settled = self.is_settled.unwrap_or_else(|| self.settle().or_else(|_| self.settle()).is_ok());
        *self.is_settled.insert(is_settled)
    }

    /// Makes the page cache agree with the disk. What an earlier process only wrote is synced. What it failed to sync
    /// is still cached as if it were on the disk, and no later sync would write it or complain, so the cache is dropped.
    fn settle(&self) -> io::Result<()> {
        let settle = |file: &FileId| {
            let file = File::open(self.path_of(*file))?;
            let synced = file.sync_data();
            synced.and(Ok(rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?))
        };
        self.lengths.keys().map(settle).fold(self.folder.handle.sync_all(), Result::and)
    }

    /// Starts the sync that the store asked for.
    pub fn begin_sync(&mut self) -> SyncJob {
        let changed = std::mem::take(&mut self.changed).into_iter();
        SyncJob {
            files: changed.map(|(file, handle)| (file, handle, self.lengths[&file])).collect(),
            folder: self.folder.clone(),
            folder_changed: std::mem::take(&mut self.folder_changed),
        }
    }

    /// A second view of the folder as it is now, for reading while another thread changes it.
    pub fn reader(&self) -> Self {
        Self {
            folder: self.folder.clone(),
            lengths: self.lengths.clone(),
            open: self.open.clone(),
            changed: BTreeMap::new(),
            ..*self
        }
    }

    /// Reads only if the file is open and the bytes are in the page cache, so it never waits for the disk.
    pub fn read_cached(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> bool {
        let len = buffer.len();
        let read =
            |it: &Handle| preadv2(&it.file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT);
        self.open.get(&file).map(read) == Some(Ok(len))
    }

    /// Closes a file, and leaves it where it is and out of [`Disk::list`].
    pub fn ignore(&mut self, file: FileId) {
        self.open.remove(&file);
        self.lengths.remove(&file);
    }

    /// Gives a file a name that nothing in the folder has. That is durable after the next sync.
    pub fn rename(&mut self, file: FileId, to: FileId) -> io::Result<()> {
        let len = *self.lengths.get(&file).ok_or(ErrorKind::NotFound)?;
        if self.path_of(to).try_exists()? {
            return Err(ErrorKind::AlreadyExists.into());
        }
        fs::rename(self.path_of(file), self.path_of(to))?;
        self.ignore(file);
        self.lengths.insert(to, len);
        self.folder_changed = true;
        Ok(())
    }

    /// Renames the whole folder. That is durable once the folder above it has been synced.
    pub fn move_to(&mut self, path: PathBuf) -> io::Result<()> {
        let handle = self.folder.handle.try_clone()?;
        fs::rename(&self.folder.path, &path)?;
        self.folder = Arc::new(Folder { path, handle });
        Ok(())
    }

    fn path_of(&self, file: FileId) -> PathBuf {
        self.folder.path.join(file.to_string())
    }

    fn handle(&mut self, file: FileId, to_write: bool) -> io::Result<Arc<File>> {
        if let Some(handle) = self.open.get(&file).filter(|handle| handle.is_writable || !to_write) {
            return Ok(handle.file.clone());
        }
        let is_new = to_write && !self.lengths.contains_key(&file);
        let mut options = OpenOptions::new();
        options.read(true).append(to_write).create(is_new).mode(0o600);
        let opened = Arc::new(options.open(self.path_of(file))?);
        if is_new {
            self.folder_changed = true;
            self.lengths.insert(file, 0);
        }
        if self.open.len() >= MAX_OPEN_FILES {
            self.open.pop_first();
        }
        self.open.insert(file, Handle { file: opened.clone(), is_writable: to_write });
        Ok(opened)
    }

    fn change(&mut self, file: FileId) -> io::Result<Arc<File>> {
        let handle = self.handle(file, true)?;
        self.changed.insert(file, handle.clone());
        Ok(handle)
    }
}

impl Disk for FileDisk {
    fn free_bytes(&self) -> Option<u64> {
        let disk = rustix::fs::fstatvfs(&self.folder.handle).ok().filter(|it| it.f_blocks > 0)?;
        Some(disk.f_bavail * disk.f_frsize)
    }

    fn list(&mut self) -> io::Result<Vec<(FileId, u64)>> {
        Ok(self.lengths.iter().map(|(file, length)| (*file, *length)).collect())
    }

    fn append(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        self.change(file)?.write_all(bytes)?;
        self.lengths.entry(file).and_modify(|length| *length += bytes.len() as u64);
        Ok(())
    }

    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.is_settled();
        self.handle(file, false)?.read_exact_at(buffer, offset)
    }

    fn truncate(&mut self, file: FileId, len: u64) -> io::Result<()> {
        self.change(file)?.set_len(len)?;
        self.lengths.insert(file, len);
        Ok(())
    }

    fn punch(&mut self, file: FileId, bytes: Range<u64>) {
        if let Ok(file) = self.change(file) {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = rustix::fs::fallocate(file, hole, bytes.start, bytes.end - bytes.start);
        }
    }

    fn remove(&mut self, file: FileId) -> io::Result<()> {
        self.open.remove(&file);
        self.changed.remove(&file);
        self.folder_changed = true;
        match fs::remove_file(self.path_of(file)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => self.lengths.remove(&file),
        };
        Ok(())
    }

    fn mend(&mut self) -> io::Result<()> {
        self.folder.check_in_place()?;
        // They may be of files that have since been replaced.
        self.open.clear();
        let probe = self.folder.path.join(PROBE_FILE);
        let written = fs::write(&probe, [0]);
        written.and(fs::remove_file(probe))?;
        if !self.is_settled() {
            self.settle()?;
            return Err(io::Error::new(ErrorKind::NotFound, "the disk works again, and must be read afresh"));
        }
        Ok(())
    }
}
