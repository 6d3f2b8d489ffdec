//! Changes the folder on a thread of its own. A write normally returns at once, but on a card that has hung it never
//! does, and the node must go on.
//!
//! Waking a thread costs more than a small write. So a turn's appends and its sync are handed over together, and the loop
//! waits for neither.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use harbor_store::{Disk, FileDisk, FileId};

/// The longest that the node's loop waits for the disk.
const PATIENCE: Duration = Duration::from_millis(100);
/// The thread holds the folder's lock, which a new start needs.
const STOP_PATIENCE: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce(&mut FileDisk) + Send>;

pub(super) struct Writer {
    jobs: Option<Sender<Job>>,
    /// Appends that the thread has yet to be given.
    gathered: Vec<(FileId, Vec<u8>)>,
    /// The first of those that has failed since the last sync. Only the thread uses it.
    failed_append: Arc<Mutex<Option<io::Error>>>,
    /// The outcomes of changes that were taken on trust, oldest first. The next sync answers for them.
    overdue: Vec<Receiver<io::Result<()>>>,
    /// The first of those that has failed.
    failure: Option<io::Error>,
    stopped: Receiver<()>,
}

impl Writer {
    pub fn spawn(mut disk: FileDisk) -> io::Result<Self> {
        let ((jobs, queue), (stopping, stopped)) = (mpsc::channel::<Job>(), mpsc::channel());
        std::thread::Builder::new().name("disk".into()).spawn(move || {
            queue.into_iter().for_each(|job| job(&mut disk));
            drop((disk, stopping));
        })?;
        let (gathered, failed_append, overdue, failure) = Default::default();
        Ok(Self { jobs: Some(jobs), gathered, failed_append, overdue, failure, stopped })
    }

    /// Changes are made in order. One that is slow counts as made, as it would in a page cache.
    pub fn change(
        &mut self,
        change: impl FnOnce(&mut FileDisk) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let done = self.overdue.iter().map_while(|outcome| outcome.try_recv().ok()).collect::<Vec<_>>();
        self.overdue.drain(..done.len());
        self.failure = self.failure.take().or(done.into_iter().find_map(Result::err));
        let outcome = self.start(change);
        let patience = if self.overdue.is_empty() { PATIENCE } else { Duration::ZERO };
        outcome.recv_timeout(patience).unwrap_or_else(|_| {
            self.overdue.push(outcome);
            Ok(())
        })
    }

    /// The next sync answers for it. Call [`Self::flush`] or [`Self::sync`] before the loop waits.
    pub fn append_on_trust(&mut self, file: FileId, bytes: Vec<u8>) {
        self.gathered.push((file, bytes));
    }

    pub fn flush(&mut self) {
        if !self.gathered.is_empty() {
            self.send(|_| {});
        }
    }

    /// The thread calls `done` once every change so far is durable, or one has failed.
    pub fn sync(&mut self, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        let (failure, overdue) = (self.failure.take(), std::mem::take(&mut self.overdue));
        let failed_append = self.failed_append.clone();
        self.send(move |disk| {
            let synced = disk.begin_sync().run();
            let changed =
                overdue.into_iter().try_for_each(|outcome| outcome.recv().map_err(io::Error::other)?);
            let failed_append = failed_append.lock().unwrap_or_else(PoisonError::into_inner).take();
            done(failure.or(failed_append).map_or(changed, Err).and(synced));
        });
    }

    fn start<T: Send + 'static>(
        &mut self,
        job: impl FnOnce(&mut FileDisk) -> T + Send + 'static,
    ) -> Receiver<T> {
        let (reply, outcome) = mpsc::channel();
        self.send(move |disk| _ = reply.send(job(disk)));
        outcome
    }

    fn send(&mut self, job: impl FnOnce(&mut FileDisk) + Send + 'static) {
        let (appends, failed) = (std::mem::take(&mut self.gathered), self.failed_append.clone());
        let job = move |disk: &mut FileDisk| {
            let mut failed = failed.lock().unwrap_or_else(PoisonError::into_inner);
            // What followed a torn append would stand at the wrong offset.
            if failed.is_none() {
                *failed = appends.iter().try_for_each(|(file, bytes)| disk.append(*file, bytes)).err();
            }
            drop(failed);
            job(disk);
        };
        if let Some(jobs) = &self.jobs {
            let _ = jobs.send(Box::new(job));
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.flush();
        self.jobs = None;
        let _ = self.stopped.recv_timeout(STOP_PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin_sync(writer: &mut Writer) -> impl FnOnce() -> io::Result<()> + use<> {
        let (done, outcome) = mpsc::channel();
        writer.sync(move |it| _ = done.send(it));
        move || outcome.recv().map_err(io::Error::other)?
    }

    #[test]
    fn an_append_on_trust_that_fails_fails_the_next_sync_and_no_later_one_is_made() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let mut writer = Writer::spawn(FileDisk::open(folder.path())?)?;
        let [blocked, other] = [1, 2].map(|file| folder.path().join(FileId(file).to_string()));
        std::fs::create_dir(blocked)?;
        writer.append_on_trust(FileId(1), b"mail".into());
        writer.flush();
        writer.append_on_trust(FileId(2), b"lost".into());
        assert!(begin_sync(&mut writer)().is_err() && !other.exists());
        writer.append_on_trust(FileId(2), b"again".into());
        begin_sync(&mut writer)()?;
        assert_eq!(std::fs::read(other)?, b"again");
        Ok(())
    }

    #[test]
    fn a_write_that_hangs_holds_up_only_the_sync_which_then_tells_of_its_failure() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let mut writer = Writer::spawn(FileDisk::open(folder.path())?)?;
        let (end_hang, hang) = mpsc::channel::<()>();
        writer.change(move |_| hang.recv().map_err(io::Error::other))?;
        writer.change(|disk| disk.append(FileId(1), b"after it"))?;
        let sync = begin_sync(&mut writer);
        drop(end_hang);
        assert!(sync().is_err());
        assert_eq!(std::fs::read(folder.path().join(FileId(1).to_string()))?, b"after it");
        begin_sync(&mut writer)()
    }
}
