//! The data folder, in whatever state it is.
//!
//! A node runs without one that it can write, or even open. Its store is then failing, so it
//! acknowledges nothing, and emergencies pass through memory.

mod mount;
pub(crate) mod orphans;
pub(crate) mod remnants;
mod salvage;
pub(crate) mod spare;
mod writer;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use anyhow::Context;
use harbor_store::{Disk, FileDisk, FileId, Settled};
use tokio::sync::Notify;

use crate::Config;
use crate::problems::{Concern, Problems};
use mount::MountNote;
use orphans::Footing;
use writer::Writer;

/// How often a folder that could not be opened is tried again.
const REOPEN_PAUSE: Duration = Duration::from_secs(2);
/// A start waits this long for a disk that does not answer, and then goes on without it until it does.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);

/// Folders that were settled, and have not been used since. On a slow card that may take longer than any start waits,
/// so it must count for the node's next life.
fn settled_folders() -> MutexGuard<'static, BTreeMap<PathBuf, Settled>> {
    static FOLDERS: Mutex<BTreeMap<PathBuf, Settled>> = Mutex::new(BTreeMap::new());
    FOLDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct DataFolder {
    disk: Option<Opened>,
    watch: Arc<Watch>,
    /// Raised for as long as the node runs with files that it leaves out, or has read only in part.
    damage: Concern,
}

struct Opened {
    path: Arc<Path>,
    reader: FileDisk,
    writer: Writer,
    /// It is dropped after the writer, so that it finds the log at rest.
    footing: Footing,
    /// Whether the folder took writes at the start. It is here until the store has read the log.
    first_probe: Option<io::Result<()>>,
}

struct Watch {
    concern: Concern,
    /// The folder is no longer what the store took it for.
    replaced: Arc<Notify>,
    /// A sync has found the disk full, of which the store learns only that it failed.
    was_full: AtomicBool,
}

impl DataFolder {
    /// Runs `open` on the folder, or on no folder if that fails. `replaced` is notified when only
    /// a new start can take up what is now in the folder.
    pub fn open<T>(
        config: &Config,
        problems: &Problems,
        replaced: &Arc<Notify>,
        mut open: impl FnMut(Self) -> io::Result<T>,
    ) -> anyhow::Result<T> {
        let (path, mount) = (&config.data, MountNote::of(&config.data, &config.key));
        let name = path.display().to_string();
        let concern = problems.concern("store", &name);
        let watch = Arc::new(Watch { concern, replaced: replaced.clone(), was_full: false.into() });
        let folder =
            |disk| Self { disk, watch: watch.clone(), damage: problems.concern("store_files", &name) };
        let (error, may_mend) = match Opened::within_patience(path, &mount) {
            // Two processes with one key would take each other's links.
            Err(error) if error.kind() == ErrorKind::ResourceBusy => return Err(error.into()),
            Err(error) => (error, true),
            Ok((disk, strays)) => {
                settled_folders().remove(path);
                let was_writable = matches!(disk.first_probe, Some(Ok(())));
                disk.footing.watch(replaced.clone());
                let folder = folder(Some(disk));
                if let Some(stray) = strays.first() {
                    folder.damage.raise(format_args!("the store did not make {stray}, and ignores it"));
                }
                match open(folder) {
                    Ok(opened) => return Ok(opened),
                    Err(error) => (error, !was_writable),
                }
            }
        };
        watch.concern.raise(format_args!("cannot open it, so only emergencies pass, unsaved: {error}"));
        if may_mend {
            let was_late = error.kind() == ErrorKind::TimedOut;
            tokio::spawn(await_return(path.into(), mount, was_late, replaced.clone()));
        }
        open(folder(None)).context("cannot start without a store")
    }

    /// Starts the sync that the store asked for. The job blocks, and says whether it succeeded.
    pub fn begin_sync(&mut self) -> impl FnOnce() -> bool + Send + use<> {
        let (job, watch) = (self.disk.as_mut().map(|disk| disk.writer.begin_sync()), self.watch.clone());
        move || {
            let Some(job) = job else { return false };
            match watch.note("sync", job()) {
                Ok(()) => {
                    watch.concern.clear();
                    true
                }
                Err(error) => {
                    let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
                    watch.was_full.store(is_full, Ordering::Relaxed);
                    false
                }
            }
        }
    }

    fn write(
        &mut self,
        change: impl FnOnce(&mut FileDisk) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let disk = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        self.watch.note("write", disk.writer.change(change))
    }
}

impl Opened {
    fn within_patience(path: &Path, mount: &MountNote) -> io::Result<(Self, Vec<FileId>)> {
        let (path, mount) = (Arc::<Path>::from(path), mount.clone());
        within(OPENING_PATIENCE, move || {
            let (mut disk, strays) = survey(&path, &mount)?;
            let footing = Footing::of(&path)?;
            let (first_probe, reader) = (Some(disk.mend()), disk.reader());
            Ok((Self { path, reader, writer: Writer::spawn(disk)?, footing, first_probe }, strays))
        })
    }
}

/// Waits only so long for a job that uses the disk, which may have hung. The job goes on by itself.
pub(crate) fn within<T: Send + 'static>(
    patience: Duration,
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (reply, outcome) = mpsc::channel();
    std::thread::Builder::new().name("disk job".into()).spawn(move || _ = reply.send(job()))?;
    outcome
        .recv_timeout(patience)
        .map_err(|_| io::Error::new(ErrorKind::TimedOut, "the disk does not answer"))?
}

impl Watch {
    fn note(&self, verb: &str, outcome: io::Result<()>) -> io::Result<()> {
        outcome.inspect_err(|error| {
            self.concern.raise(format_args!("cannot {verb}, so only emergencies pass, unsaved: {error}"));
            self.notice_loss(error);
        })
    }

    fn notice_loss(&self, error: &io::Error) {
        if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) {
            self.replaced.notify_one();
        }
    }
}

impl Disk for DataFolder {
    fn list(&mut self) -> io::Result<Vec<(FileId, u64)>> {
        self.disk.as_mut().map_or(Ok(Vec::new()), |disk| disk.reader.list())
    }

    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Opened { path, reader, first_probe, .. } = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        let Err(error) = reader.read_at(file, offset, buffer) else { return Ok(()) };
        self.damage.raise(format_args!("cannot read all of {file}: {error}"));
        if first_probe.is_some() {
            let _ = orphans::keep(path, file);
            return salvage::read(reader, file, offset, buffer);
        }
        self.watch.notice_loss(&error);
        Err(error)
    }

    fn append(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        let bytes = bytes.to_vec();
        self.write(move |disk| disk.append(file, &bytes))
    }

    fn truncate(&mut self, file: FileId, len: u64) -> io::Result<()> {
        self.write(move |disk| disk.truncate(file, len))
    }

    fn is_shared(&self, file: FileId) -> bool {
        self.disk.as_ref().is_some_and(|disk| orphans::is_kept(&disk.path, file))
    }

    fn remove(&mut self, file: FileId) -> io::Result<()> {
        // An open file keeps its room.
        self.disk.iter_mut().for_each(|disk| disk.reader.ignore(file));
        self.write(move |disk| disk.remove(file))
    }

    /// The store first calls it when it has read the log.
    fn mend(&mut self) -> io::Result<()> {
        match self.disk.as_mut().and_then(|disk| disk.first_probe.take()) {
            Some(outcome) => self.watch.note("write", outcome),
            None if self.watch.was_full.swap(false, Ordering::Relaxed) => Err(ErrorKind::StorageFull.into()),
            None => self.write(FileDisk::mend),
        }
    }

    fn set_reserve(&mut self, bytes: u64) {
        if let Some(Opened { path, writer, .. }) = &mut self.disk {
            let path = path.clone();
            let _ = writer.change(move |_| spare::set_reserve(&path, bytes).or(Ok(())));
        }
    }
}

/// Opens the folder if the store may use what is in it, and names the files that it must leave out.
fn survey(path: &Path, mount: &MountNote) -> io::Result<(FileDisk, Vec<FileId>)> {
    mount.check()?;
    let mut disk = FileDisk::open(path)?;
    mount.update();
    let strays = harbor_store::foreign_files(disk.list()?).map_err(io::Error::other)?;
    strays.iter().for_each(|stray| disk.ignore(*stray));
    let earlier = settled_folders().remove(path);
    if let Some(settled) = disk.settle_after(earlier) {
        settled_folders().insert(path.into(), settled);
    }
    for (file, _) in disk.list()? {
        // Mail that is only locked away is whole again once the operator has put that right.
        if let Err(error) = disk.read_at(file, 0, &mut [])
            && error.kind() == ErrorKind::PermissionDenied
        {
            return Err(io::Error::new(error.kind(), format!("{file}: {error}")));
        }
    }
    Ok((disk, strays))
}

/// A folder that was only late is worth a new start even if it takes no writes, as its mail can still be sent.
async fn await_return(path: PathBuf, mount: MountNote, was_late: bool, replaced: Arc<Notify>) {
    loop {
        tokio::time::sleep(REOPEN_PAUSE).await;
        let (path, mount) = (path.clone(), mount.clone());
        let is_back = move || {
            survey(&path, &mount).is_ok_and(|(mut disk, _)| {
                was_late && settled_folders().contains_key(&path) || disk.mend().is_ok()
            })
        };
        if let Ok(true) = tokio::task::spawn_blocking(is_back).await {
            return replaced.notify_one();
        }
    }
}
