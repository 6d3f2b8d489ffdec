//! The data folder, in whatever state it is.
//!
//! A node runs without one that it can write, or even open. Its store is then failing, so it
//! acknowledges nothing, and emergencies pass through memory.

mod mount;
mod salvage;
pub(crate) mod spare;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use harbor_store::{Disk, FileDisk, FileId};
use tokio::sync::Notify;

use crate::Config;
use crate::problems::{Concern, Problems};
use mount::MountNote;

/// How often a folder that could not be opened is tried again.
const REOPEN_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct DataFolder {
    disk: Option<FileDisk>,
    watch: Arc<Watch>,
    /// Raised for as long as the node runs with files that it leaves out, or has read only in part.
    damage: Concern,
    is_opening: bool,
}

struct Watch {
    concern: Concern,
    /// The folder is no longer what the store took it for.
    replaced: Arc<Notify>,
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
        let watch = Arc::new(Watch { concern: problems.concern("store", &name), replaced: replaced.clone() });
        let folder = |disk| {
            let damage = problems.concern("store_files", &name);
            Self { disk, watch: watch.clone(), damage, is_opening: true }
        };
        let (error, may_mend) = match survey(path, &mount) {
            // Two processes with one key would take each other's links.
            Err(error) if error.kind() == ErrorKind::ResourceBusy => return Err(error.into()),
            Err(error) => (error, true),
            Ok((mut disk, strays)) => {
                let was_writable = disk.mend().is_ok();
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
            tokio::spawn(await_return(path.into(), mount, replaced.clone()));
        }
        open(folder(None)).context("cannot start without a store")
    }

    /// Starts the sync that the store asked for. The job blocks, and says whether it succeeded.
    pub fn begin_sync(&mut self) -> impl FnOnce() -> bool + Send + use<> {
        let (job, watch) = (self.disk.as_mut().map(FileDisk::begin_sync), self.watch.clone());
        move || {
            let is_synced = job.is_some_and(|job| watch.note("sync", job.run()).is_ok());
            if is_synced {
                watch.concern.clear();
            }
            is_synced
        }
    }

    fn write(&mut self, change: impl FnOnce(&mut FileDisk) -> io::Result<()>) -> io::Result<()> {
        let disk = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        self.watch.note("write", change(disk))
    }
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
        self.disk.as_mut().map_or(Ok(Vec::new()), FileDisk::list)
    }

    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let disk = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        let Err(error) = disk.read_at(file, offset, buffer) else { return Ok(()) };
        self.damage.raise(format_args!("cannot read all of {file}: {error}"));
        if self.is_opening {
            return salvage::read(disk, file, offset, buffer);
        }
        self.watch.notice_loss(&error);
        Err(error)
    }

    fn append(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        self.write(|disk| disk.append(file, bytes))
    }

    fn truncate(&mut self, file: FileId, len: u64) -> io::Result<()> {
        self.write(|disk| disk.truncate(file, len))
    }

    fn remove(&mut self, file: FileId) -> io::Result<()> {
        self.write(|disk| disk.remove(file))
    }

    /// The store first calls it when it has read the log.
    fn mend(&mut self) -> io::Result<()> {
        self.is_opening = false;
        self.write(FileDisk::mend)
    }
}

/// Opens the folder if the store may use what is in it, and names the files that it must leave out.
fn survey(path: &Path, mount: &MountNote) -> io::Result<(FileDisk, Vec<FileId>)> {
    mount.check()?;
    let mut disk = FileDisk::open(path)?;
    mount.update();
    let strays = harbor_store::foreign_files(disk.list()?).map_err(io::Error::other)?;
    strays.iter().for_each(|stray| disk.ignore(*stray));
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

async fn await_return(path: PathBuf, mount: MountNote, replaced: Arc<Notify>) {
    loop {
        tokio::time::sleep(REOPEN_PAUSE).await;
        let (path, mount) = (path.clone(), mount.clone());
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || survey(&path, &mount)?.0.mend()).await {
            return replaced.notify_one();
        }
    }
}
