//! Logs that the node has lost sight of, though they hold mail that it acknowledged.
//!
//! A file may be unreadable at a start and readable later, a mount may cover the whole folder, and a backup may bring a
//! second log into it. The store goes on without them. So each such log gets a folder under `orphans`, and its mail is
//! taken in again once it can be read.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Bundle;
use harbor_stack::Orphans;
use harbor_store::{FileDisk, FileId, Key, Mark, is_named};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

use super::old_links;
use super::outpost::Outpost;
use crate::clock::Uptime;
use crate::event::Event;
use crate::{Config, Remote};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Between tries of a log that can't be read, or whose mail finds no room. It doubles.
const PAUSE: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(600));
const BATCH_BYTES: usize = 1 << 20;
/// How long the end of a life waits for a covered log to be copied.
const COPY_PATIENCE: Duration = Duration::from_secs(10);

/// Keeps a file from being deleted with the store's copy. A file system with no hard links can't.
pub(super) fn keep(data: &Path, file: FileId) -> io::Result<()> {
    let folder = folder_for(data, file);
    fs::create_dir_all(&folder)?;
    fs::hard_link(data.join(file.to_string()), folder.join(file.to_string()))?;
    sync_way_to(&folder)
}

pub(super) fn is_kept(data: &Path, file: FileId) -> bool {
    folder_for(data, file).exists()
}

fn folder_for(data: &Path, file: FileId) -> PathBuf {
    data.join("orphans").join(format!("{:032x}", file.0))
}

/// Moves another log's files out of the store's way. Any part of a log can be read, so a crash loses nothing.
pub(super) fn set_apart(data: &Path, files: &[FileId]) -> io::Result<()> {
    let folder = new_folder(&data.join("orphans"))?;
    fs::create_dir(&folder)?;
    sync_way_to(&folder)?;
    files
        .iter()
        .map(FileId::to_string)
        .try_for_each(|name| fs::rename(data.join(&name), folder.join(name)))?;
    sync_way_to(&folder)
}

/// Makes a folder that holds a log one of these orphans.
pub(super) fn move_to(orphans: &Path, log: &Path) -> io::Result<()> {
    let folder = new_folder(orphans)?;
    fs::rename(log, &folder)?;
    sync_way_to(&folder)
}

fn new_folder(orphans: &Path) -> io::Result<PathBuf> {
    fs::create_dir_all(orphans)?;
    std::path::absolute(orphans.join(format!("{:016x}", getrandom::u64().map_err(io::Error::other)?)))
}

fn sync_way_to(folder: &Path) -> io::Result<()> {
    folder.ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all())
}

/// The data folder as it was opened. Dropping it copies its log to whatever has been mounted over it.
pub(super) struct Footing(Arc<(PathBuf, File)>);

impl Footing {
    pub fn of(data: &Path) -> io::Result<Self> {
        Ok(Self(Arc::new((fs::canonicalize(data)?, File::open(data)?))))
    }

    /// Notices a mount also while the node writes nothing.
    pub fn watch(&self, replaced: Arc<Notify>) {
        let footing = self.0.clone();
        let is_covered = move || covered(&footing.0, &footing.1).is_some();
        tokio::spawn(async move {
            while spawn_blocking(is_covered.clone()).await.is_ok_and(|is_covered| !is_covered) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            replaced.notify_one();
        });
    }
}

impl Drop for Footing {
    fn drop(&mut self) {
        let footing = self.0.clone();
        let _ = super::within(COPY_PATIENCE, move || {
            let (data, handle) = &*footing;
            while let Some(Err(error)) = covered(data, handle).map(|old| copy(&old, data)) {
                tracing::warn!(%error, "cannot copy the mail that a mount has covered");
                std::thread::sleep(PAUSE.wait());
            }
            Ok(())
        });
    }
}

/// A way into the open folder, if it still has its name, and that now leads elsewhere.
fn covered(data: &Path, handle: &File) -> Option<PathBuf> {
    let way = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
    let (held, name) = (handle.metadata().ok()?, fs::read_link(&way).ok()?);
    // One that was moved has a new name, one that was deleted has no links, and one that was unmounted is elsewhere.
    let has_name = held.nlink() > 0 && name == data;
    (has_name && !is_named(&held, data)).then_some(way)
}

/// A crash leaves all of the copy, or a draft that nothing reads.
fn copy(old: &Path, data: &Path) -> io::Result<()> {
    let draft = data.join("orphans.new");
    let _ = fs::remove_dir_all(&draft);
    fs::create_dir_all(&draft)?;
    for entry in fs::read_dir(old)? {
        let name = entry?.file_name();
        if FileId::parse(&name).is_some() {
            fs::copy(old.join(&name), draft.join(&name))?;
            File::open(draft.join(name))?.sync_all()?;
        }
    }
    move_to(&data.join("orphans"), &draft)?;
    harbor_lasting::sync_name(data)
}

/// Takes in the mail of each log that is there now, or comes.
pub(crate) async fn take_in(node: Remote, config: Config) -> Option<()> {
    let (mut known, mut places) = (Vec::new(), old_links::orphans(&config.data, &Outpost::of(&config.key)));
    places.push(config.data.join("orphans"));
    loop {
        let places = places.clone();
        let list = move || {
            Vec::from_iter(places.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path()))
        };
        let found = spawn_blocking(list).await.ok()?;
        for folder in found.iter().filter(|&folder| !known.contains(folder)) {
            tokio::spawn(insist(node.clone(), folder.clone()));
        }
        known = found;
        tokio::time::sleep(PAUSE.wait()).await;
    }
}

async fn insist(node: Remote, folder: PathBuf) {
    let mut pause = PAUSE;
    while empty(&node, folder.clone()).await.is_err() {
        tokio::time::sleep(pause.fail()).await;
    }
    tracing::info!(folder = %folder.display(), "took in the mail of a log that had been out of reach");
}

/// Deletes the folder once all of its mail is durable in the store.
async fn empty(node: &Remote, folder: PathBuf) -> anyhow::Result<()> {
    let (uptime, path) = (Uptime::start(), folder.clone());
    let mut log = spawn_blocking(move || Orphans::open(uptime.now(), FileDisk::open(path)?)).await??;
    let (mut left, mut pause, records) = (log.keys(), PAUSE, log.take_other_records());
    let records_mark = node.ask(|reply| Event::OrphanRecords(records, reply)).await?;
    loop {
        let mut refused = Vec::new();
        while !left.is_empty() {
            let batch;
            (batch, log, left) =
                spawn_blocking(move || (read(uptime, &mut log, &mut left), log, left)).await?;
            let (keys, bundles): (Vec<_>, _) = batch?.into_iter().unzip();
            let (taken, mark) = node.ask(|reply| Event::Orphans(bundles, reply)).await?;
            refused.extend(keys.into_iter().zip(taken).filter(|(_, is_taken)| !is_taken).map(|(key, _)| key));
            until_durable(node, mark).await?;
        }
        if refused.is_empty() {
            until_durable(node, records_mark).await?;
            return Ok(spawn_blocking(move || fs::remove_dir_all(folder)).await??);
        }
        tokio::time::sleep(pause.fail()).await;
        left = refused;
    }
}

async fn until_durable(node: &Remote, mark: Mark) -> anyhow::Result<()> {
    while node.ask(Event::Durable).await? < Some(mark) {
        tokio::time::sleep(LOOK_EVERY / 10).await;
    }
    Ok(())
}

fn read(uptime: Uptime, log: &mut Orphans<FileDisk>, left: &mut Vec<Key>) -> io::Result<Vec<(Key, Bundle)>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while let Some(key) = left.pop_if(|_| bytes < BATCH_BYTES) {
        if let Some(bundle) = log.bundle(uptime.now(), key)? {
            bytes += bundle.envelope.sealed.len();
            batch.push((key, bundle));
        }
    }
    Ok(batch)
}
