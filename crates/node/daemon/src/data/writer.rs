//! Changes the folder on a thread of its own. A write normally returns at once, but on a card that has hung it never
//! does, and the node must go on.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use harbor_store::{FileDisk, SyncJob};

/// The longest that the node's loop waits for the disk.
const PATIENCE: Duration = Duration::from_millis(100);
/// The thread holds the folder's lock, which a new start needs.
const STOP_PATIENCE: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce(&mut FileDisk) + Send>;

pub(super) struct Writer {
    jobs: Option<Sender<Job>>,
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
        Ok(Self { jobs: Some(jobs), overdue: Vec::new(), failure: None, stopped })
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

    /// The job blocks until every change so far is durable.
    pub fn begin_sync(&mut self) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let (failure, overdue) = (self.failure.take(), std::mem::take(&mut self.overdue));
        let job: Receiver<SyncJob> = self.start(FileDisk::begin_sync);
        move || {
            let synced = job.recv().map_err(io::Error::other)?.run();
            let changed =
                overdue.into_iter().try_for_each(|outcome| outcome.recv().map_err(io::Error::other)?);
            failure.map_or(changed, Err).and(synced)
        }
    }

    fn start<T: Send + 'static>(&self, job: impl FnOnce(&mut FileDisk) -> T + Send + 'static) -> Receiver<T> {
        let (reply, outcome) = mpsc::channel();
        if let Some(jobs) = &self.jobs {
            let _ = jobs.send(Box::new(move |disk| _ = reply.send(job(disk))));
        }
        outcome
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.jobs = None;
        let _ = self.stopped.recv_timeout(STOP_PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use harbor_store::{Disk, FileId};

    use super::*;

    #[test]
    fn a_write_that_hangs_holds_up_only_the_sync_which_then_tells_of_its_failure() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let mut writer = Writer::spawn(FileDisk::open(folder.path())?)?;
        let (end_hang, hang) = mpsc::channel::<()>();
        writer.change(move |_| hang.recv().map_err(io::Error::other))?;
        writer.change(|disk| disk.append(FileId(1), b"after it"))?;
        let sync = writer.begin_sync();
        drop(end_hang);
        assert!(sync().is_err());
        assert_eq!(std::fs::read(folder.path().join(FileId(1).to_string()))?, b"after it");
        writer.begin_sync()()
    }
}
