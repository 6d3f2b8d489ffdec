//! The data folder, in whatever state it is.
//!
//! A node runs without one that it can write, or even open. Its store is then failing, so it
//! acknowledges nothing, and emergencies pass through memory.

mod editions;
mod memory;
mod mount;
mod old_links;
pub(crate) mod orphans;
mod outpost;
mod read_faults;
mod reader;
pub(crate) mod remnants;
mod renaming;
pub(crate) mod roll;
mod salvage;
pub(crate) mod second;
pub(crate) mod second_alerts;
pub(crate) mod second_plans;
pub(crate) mod spare;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use anyhow::Context;
use harbor_store::{Disk, FileDisk, FileId, Settled, Strays};
use tokio::sync::Notify;

use crate::Config;
use crate::problems::{Concern, Problems};
use mount::MountNote;
use orphans::Footing;
use outpost::Outpost;
use read_faults::ReadFaults;
use reader::Reader;
use roll::Roll;
use writer::Writer;

/// A small append is not waited for while the disk has ample room. No card fills that much in the time that a reading lasts.
const MOST_TRUSTED_BYTES: usize = 64 << 10;
const AMPLE_BYTES: u64 = 256 << 20;
const AMPLE_LASTS: Duration = Duration::from_millis(500);

/// How often a folder that could not be opened is tried again.
const REOPEN_PAUSE: Duration = Duration::from_secs(2);
/// A start waits this long for a disk that does not answer, and then goes on without it until it does.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);
/// The same for each read of the log at a start, which gets a second more for each megabyte.
const REPLAY_PATIENCE: Duration = Duration::from_secs(10);
/// A stop waits this long for it.
const STOP_PATIENCE: Duration = Duration::from_secs(3);

/// Folders that were settled, and have not been used since. On a slow card that may take longer than any start waits,
/// so it must count for the node's next life.
fn settled_folders() -> MutexGuard<'static, BTreeMap<PathBuf, Settled>> {
    static FOLDERS: Mutex<BTreeMap<PathBuf, Settled>> = Mutex::new(BTreeMap::new());
    FOLDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Folders that an earlier life of this process has left. A write of its own that has stalled may still hold their locks.
fn left_folders() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    static FOLDERS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    FOLDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct DataFolder {
    disk: Option<Opened>,
    watch: Arc<Watch>,
    /// Raised for as long as the node runs with files that it leaves out, or read only in part at its start.
    damage: Concern,
    /// Raised from a read that hangs until the next that finds none still hanging.
    hang: Concern,
    read_faults: ReadFaults,
    /// The last reading of the free room, if that was ample.
    ample: std::cell::Cell<Option<(std::time::Instant, u64)>>,
}

/// The folder, and what is noted of it elsewhere.
struct Site {
    path: PathBuf,
    mount: MountNote,
    /// Raised while that note is needed, and can't be written.
    unguarded: Concern,
    outpost: Outpost,
    roll: Roll,
}

struct Opened {
    site: Arc<Site>,
    /// The files that have been begun in this life, and those of them that the next sync must note.
    begun: BTreeSet<FileId>,
    unnoted: Vec<FileId>,
    reader: Reader,
    writer: Writer,
    /// It is dropped after the writer, so that it finds the log at rest.
    footing: Footing,
    /// Whether the folder took writes at the start. It is here until the store has read the log.
    first_probe: Option<io::Result<()>>,
    /// It took none, and so has files that are yet to be moved. Only an opening does that.
    must_reopen: bool,
    /// It is in memory, so it is only read.
    is_forgetful: bool,
}

/// What an opening has found.
struct Survey {
    disk: FileDisk,
    /// The files that the store must leave out.
    strays: Vec<FileId>,
    /// Each file that had to be renamed or set apart has been.
    is_in_order: bool,
}

struct Watch {
    concern: Concern,
    /// The folder is no longer what the store took it for.
    replaced: Arc<Notify>,
    /// A sync has found the disk full, of which the store learns only that it failed.
    was_full: AtomicBool,
    /// The same for a read at the opening.
    read_has_hung: AtomicBool,
    /// The store has synced, and nothing has failed since.
    is_well: AtomicBool,
}

impl Site {
    fn of(config: &Config, problems: &Problems) -> Self {
        let (path, outpost) = (&config.data, Outpost::of(&config.key));
        let mount = MountNote::of(path, &outpost);
        let unguarded = problems.concern("store_files", path.display().to_string());
        Self { path: path.clone(), mount, unguarded, outpost, roll: Roll::of(path) }
    }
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
        let (path, site) = (&config.data, Arc::new(Site::of(config, problems)));
        let name = path.display().to_string();
        let concern = problems.concern("store", &name);
        let watch = Arc::new(Watch {
            concern,
            replaced: replaced.clone(),
            was_full: false.into(),
            read_has_hung: false.into(),
            is_well: false.into(),
        });
        let folder = |disk| Self {
            disk,
            watch: watch.clone(),
            damage: problems.concern("store_files", &name),
            hang: problems.concern("store_files", &name),
            ample: None.into(),
            read_faults: ReadFaults::new(problems.concern("store_files", &name)),
        };
        let (error, awaited) = match Opened::within_patience(site.clone()) {
            // Two processes with one key would take each other's links.
            Err(error) if error.kind() == ErrorKind::ResourceBusy && !left_folders().contains(path) => {
                return Err(error.into());
            }
            Err(error) => (error, Some(Awaited::Folder)),
            Ok((disk, strays)) => {
                settled_folders().remove(path);
                left_folders().remove(path);
                let was_writable = matches!(disk.first_probe, Some(Ok(())));
                disk.footing.watch(replaced.clone());
                let folder = folder(Some(disk));
                if let Some(stray) = strays.first() {
                    folder.damage.raise(format_args!("the store did not make {stray}, and ignores it"));
                }
                match open(folder) {
                    Ok(opened) => return Ok(opened),
                    Err(error) if watch.read_has_hung.load(Ordering::Relaxed) => {
                        (error, Some(Awaited::Reads))
                    }
                    Err(error) => (error, (!was_writable).then_some(Awaited::Writes)),
                }
            }
        };
        watch.concern.raise(format_args!("cannot open it, so only emergencies pass, unsaved: {error}"));
        if let Some(awaited) = awaited {
            tokio::spawn(await_return(site, awaited, replaced.clone()));
        }
        open(folder(None)).context("cannot start without a store")
    }

    /// Starts the sync that the store asked for. Another thread calls `done` with whether it succeeded.
    pub fn sync(&mut self, done: impl FnOnce(bool) + Send + 'static) {
        let Some(disk) = &mut self.disk else { return drop(tokio::task::spawn_blocking(|| done(false))) };
        // The store deletes no file while a sync runs.
        let (watch, site, files) = (self.watch.clone(), disk.site.clone(), std::mem::take(&mut disk.unnoted));
        disk.writer.sync(move |outcome| {
            site.roll.add(&files);
            let outcome = watch.note("sync", outcome);
            if let Err(error) = &outcome {
                watch.was_full.store(harbor_store::is_full(error), Ordering::Relaxed);
            }
            done(outcome.is_ok());
        });
    }

    /// Call it at the end of each turn.
    pub fn flush(&mut self) {
        self.disk.iter_mut().for_each(|disk| disk.writer.flush());
    }

    /// A sync that succeeds is no proof of this, as it may be of a few records that pass the rest.
    pub fn note_store_is_well(&self) {
        if !self.watch.is_well.swap(true, Ordering::Relaxed) {
            self.watch.concern.clear();
        }
    }

    fn write(
        &mut self,
        change: impl FnOnce(&mut FileDisk) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let disk = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        let outcome = if disk.is_forgetful { Err(memory::refusal()) } else { disk.writer.change(change) };
        self.watch.note("write", outcome)
    }

    /// For a change whose failure costs only room.
    fn change_quietly(&mut self, change: impl FnOnce(&mut FileDisk, &Path) + Send + 'static) {
        if let Some(Opened { site, writer, .. }) = &mut self.disk {
            let site = site.clone();
            let _ = writer.change(move |disk| {
                change(disk, &site.path);
                Ok(())
            });
        }
    }
}

impl Opened {
    fn within_patience(site: Arc<Site>) -> io::Result<(Self, Vec<FileId>)> {
        within(OPENING_PATIENCE, move || {
            let Survey { mut disk, strays, is_in_order } = survey(&site)?;
            let footing = Footing::of(&site.path)?;
            let is_forgetful = memory::is_forgetful(&site.path);
            let first_probe = Some(if is_forgetful { Err(memory::refusal()) } else { disk.mend() });
            let reader = Reader::new(disk.reader());
            let must_reopen = !is_in_order && matches!(first_probe, Some(Err(_)));
            let (begun, unnoted, writer) = (BTreeSet::new(), Vec::new(), Writer::spawn(disk)?);
            Ok((
                Self {
                    site,
                    begun,
                    unnoted,
                    reader,
                    writer,
                    footing,
                    first_probe,
                    must_reopen,
                    is_forgetful,
                },
                strays,
            ))
        })
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        left_folders().insert(self.site.path.clone());
    }
}

/// Waits only so long for a job that uses the disk, which may have hung. The job goes on by itself.
pub(crate) fn within<T: Send + 'static>(
    patience: Duration,
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (reply, outcome) = mpsc::channel();
    std::thread::Builder::new().name("disk job".into()).spawn(move || _ = reply.send(job()))?;
    outcome.recv_timeout(patience).map_err(|_| no_answer())?
}

fn no_answer() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "the disk does not answer")
}

impl Watch {
    fn note(&self, verb: &str, outcome: io::Result<()>) -> io::Result<()> {
        outcome.inspect_err(|error| {
            self.is_well.store(false, Ordering::Relaxed);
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
        self.disk.as_mut().map_or(Ok(Vec::new()), |disk| disk.reader.disk.list())
    }

    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Opened { site, reader, first_probe, .. } = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        let outcome = match first_probe {
            Some(_) => reader.read_within(
                REPLAY_PATIENCE + Duration::from_micros(buffer.len() as u64),
                file,
                offset,
                buffer,
            ),
            None => reader.read(file, offset, buffer),
        };
        if !reader.has_hung() {
            self.hang.clear();
        }
        let Err(error) = outcome else {
            self.read_faults.end(file, offset..offset + buffer.len() as u64);
            return Ok(());
        };
        if error.kind() == ErrorKind::TimedOut {
            self.hang.raise("a read does not end, so some mail waits");
            self.watch.read_has_hung.store(true, Ordering::Relaxed);
            return Err(error);
        }
        if first_probe.is_some() {
            self.damage.raise(format_args!("cannot read all of {file}: {error}"));
            let _ = orphans::keep(&site.path, file);
            return salvage::read(&mut reader.disk, file, offset, buffer);
        }
        self.read_faults.note(file, offset..offset + buffer.len() as u64, &error);
        self.watch.notice_loss(&error);
        Err(error)
    }

    fn append(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        if let Some(disk) = &mut self.disk
            && disk.begun.insert(file)
        {
            disk.unnoted.push(file);
        }
        let bytes = bytes.to_vec();
        // The store makes room best if it hears at once that a write has found none.
        let is_trusted = bytes.len() <= MOST_TRUSTED_BYTES
            && self.watch.is_well.load(Ordering::Relaxed)
            && self.free_bytes().is_some_and(|free| free >= AMPLE_BYTES);
        if let Some(disk) = self.disk.as_mut().filter(|disk| is_trusted && !disk.is_forgetful) {
            disk.writer.append_on_trust(file, bytes);
            return Ok(());
        }
        self.write(move |disk| disk.append(file, &bytes))
    }

    fn truncate(&mut self, file: FileId, len: u64) -> io::Result<()> {
        let site = self.disk.as_ref().ok_or(ErrorKind::NotConnected)?.site.clone();
        self.write(move |disk| {
            site.roll.note_cut(file);
            disk.truncate(file, len)
        })
    }

    fn punch(&mut self, file: FileId, bytes: Range<u64>) {
        self.read_faults.end(file, bytes.clone());
        self.change_quietly(move |disk, _| disk.punch(file, bytes));
    }

    fn is_shared(&self, file: FileId) -> bool {
        self.disk.as_ref().is_some_and(|disk| orphans::is_kept(&disk.site.path, file))
    }

    fn remove(&mut self, file: FileId) -> io::Result<()> {
        let disk = self.disk.as_mut().ok_or(ErrorKind::NotConnected)?;
        // An open file keeps its room.
        disk.reader.disk.ignore(file);
        self.read_faults.end(file, 0..u64::MAX);
        disk.begun.remove(&file);
        disk.unnoted.retain(|&unnoted| unnoted != file);
        let site = disk.site.clone();
        self.write(move |disk| {
            site.roll.remove(file);
            disk.remove(file)
        })
    }

    /// The store first calls it when it has read the log.
    fn mend(&mut self) -> io::Result<()> {
        match self.disk.as_mut().and_then(|disk| disk.first_probe.take()) {
            Some(outcome) => self.watch.note("write", outcome),
            None if self.watch.was_full.swap(false, Ordering::Relaxed) => Err(ErrorKind::StorageFull.into()),
            None if self.disk.as_ref().is_some_and(|disk| disk.must_reopen) => self.write(|disk| {
                disk.mend()?;
                Err(io::Error::new(ErrorKind::NotFound, "the disk works again, and must be opened afresh"))
            }),
            None => self.write(FileDisk::mend),
        }
    }

    fn free_bytes(&self) -> Option<u64> {
        let is_well = self.watch.is_well.load(Ordering::Relaxed);
        if let Some((_, bytes)) = self.ample.get().filter(|(at, _)| is_well && at.elapsed() < AMPLE_LASTS) {
            return Some(bytes);
        }
        let disk = rustix::fs::statvfs(&self.disk.as_ref()?.site.path).ok()?;
        let bytes = disk.f_bavail * disk.f_frsize;
        self.ample.set((bytes >= AMPLE_BYTES).then(|| (std::time::Instant::now(), bytes)));
        Some(bytes)
    }

    fn set_reserve(&mut self, bytes: u64) {
        self.change_quietly(move |_, path| _ = spare::set_reserve(path, bytes));
    }

    fn draw_reserve(&mut self, bytes: u64, kept_bytes: u64) {
        self.change_quietly(move |_, path| _ = spare::draw_reserve(path, bytes, kept_bytes));
    }
}

/// Opens the folder if the store may use what is in it.
fn survey(site: &Site) -> io::Result<Survey> {
    let Site { path, mount, unguarded, .. } = site;
    mount.check()?;
    let disk = FileDisk::open(path)?;
    // Memory is no disk that a later start should wait for.
    if !memory::is_forgetful(path) && !mount.update() {
        unguarded.raise("a start without this disk would save mail where the disk then hides it; let the node write beside its key");
    }
    let mut survey = put_in_order(site, disk, harbor_store::inherited_name)?;
    let disk = &mut survey.disk;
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
    Ok(survey)
}

fn put_in_order(site: &Site, mut disk: FileDisk, new_name: renaming::Rule) -> io::Result<Survey> {
    let Site { path, outpost, roll, .. } = site;
    if let Err(error) = old_links::clear(path, outpost) {
        tracing::warn!(%error, "cannot clear away an earlier release's links to the log");
    }
    renaming::drop_twins(path, &mut disk)?;
    let found = Strays::among(disk.list()?, &roll.all()).map_err(io::Error::other)?;
    found.all().for_each(|stray| disk.ignore(stray));
    let mut unmoved = found.other_logs;
    unmoved.retain(|log| orphans::set_apart(path, log).is_err());
    let (is_alone, strays) =
        (unmoved.is_empty(), unmoved.into_iter().flatten().chain(found.foreign).collect());
    let (old_names, are_renamed) = renaming::rename(path, &mut disk, new_name)?;
    let mut files = Vec::from_iter(disk.list()?.into_iter().map(|(file, _)| file));
    files.sort_unstable_by_key(|&file| harbor_store::log_order(file));
    roll.resume(&files, is_alone);
    old_names.into_iter().for_each(|file| roll.remove(file));
    Ok(Survey { disk, strays, is_in_order: is_alone && are_renamed })
}

/// Gives the log's files the names that no backup has a shorter copy under. Call it once the node's last life has ended.
pub(crate) fn put_away(config: &Config) {
    let site = Site::of(config, &Problems::default());
    let job = move || {
        site.mount.check()?;
        // An opening would make a folder that has been removed.
        while !files_in(&site.path).is_empty() {
            match FileDisk::open(&site.path) {
                // The last sync holds the lock.
                Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                    std::thread::sleep(STOP_PATIENCE / 100)
                }
                disk => {
                    let is_done = put_in_order(&site, disk?, harbor_store::closed_name)?.is_in_order;
                    return if is_done { Ok(()) } else { Err(io::Error::other("some can't be renamed")) };
                }
            }
        }
        Ok(())
    };
    if let Err(error) = within(STOP_PATIENCE, job) {
        tracing::warn!(%error, "cannot close the log's files; start and stop the node again before you copy a backup over them");
    }
}

/// The names in a folder that a log's files could have.
fn files_in(folder: &Path) -> Vec<FileId> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| FileId::parse(&entry.file_name())).collect()
}

/// What a start lacked.
#[derive(Clone, Copy, PartialEq)]
enum Awaited {
    /// Once it is there, it is worth a new start even if it takes no writes, as its mail can still be sent.
    Folder,
    /// The same, once a read of each file has ended, well or not.
    Reads,
    Writes,
}

async fn await_return(site: Arc<Site>, awaited: Awaited, replaced: Arc<Notify>) {
    loop {
        tokio::time::sleep(REOPEN_PAUSE).await;
        let site = site.clone();
        let is_back = move || {
            survey(&site).is_ok_and(|Survey { mut disk, .. }| {
                for (file, len) in disk.list().into_iter().flatten().filter(|_| awaited == Awaited::Reads) {
                    let _ = disk.read_at(file, 0, &mut vec![0; len as usize]);
                }
                awaited != Awaited::Writes && settled_folders().contains_key(&site.path)
                    || disk.mend().is_ok()
            })
        };
        if let Ok(true) = tokio::task::spawn_blocking(is_back).await {
            return replaced.notify_one();
        }
    }
}
