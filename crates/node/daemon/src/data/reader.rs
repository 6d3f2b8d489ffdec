//! Reads the log without letting a card that has hung stop the node. What is in the page cache is read on the spot, and
//! the rest on another thread. A read that ends after it was given up fills that cache for the next try.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use harbor_store::{Disk, FileDisk, FileId};

/// The longest that the node's loop waits for a read, and for one while another is overdue.
const PATIENCES: [Duration; 2] = [Duration::from_millis(1500), Duration::from_millis(100)];
/// A file has at most one. Each takes a thread, and the memory of its bytes.
const MOST_OVERDUE: usize = 8;

type Job = Box<dyn FnOnce() + Send>;
type Outcome = (FileDisk, io::Result<Vec<u8>>);

pub(super) struct Reader {
    pub disk: FileDisk,
    /// A thread that is idle.
    worker: Option<Sender<Job>>,
    overdue: BTreeMap<FileId, Receiver<Outcome>>,
}

impl Reader {
    pub fn new(disk: FileDisk) -> Self {
        Self { disk, worker: None, overdue: BTreeMap::new() }
    }

    pub fn has_hung(&mut self) -> bool {
        self.overdue.retain(|_, outcome| matches!(outcome.try_recv(), Err(TryRecvError::Empty)));
        !self.overdue.is_empty()
    }

    /// Fails with [`ErrorKind::TimedOut`] if the disk does not answer.
    pub fn read(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.disk.read_cached(file, offset, buffer) {
            return Ok(());
        }
        let patience = PATIENCES[usize::from(self.has_hung())];
        self.read_within(patience, file, offset, buffer)
    }

    pub fn read_within(
        &mut self,
        patience: Duration,
        file: FileId,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        if self.overdue.len() >= MOST_OVERDUE || self.overdue.contains_key(&file) {
            return Err(super::no_answer());
        }
        let worker = self.worker.take().map_or_else(spawn_worker, Ok)?;
        let ((reply, outcome), stand_in, len) = (mpsc::channel(), self.disk.reader(), buffer.len());
        let mut disk = std::mem::replace(&mut self.disk, stand_in);
        let job = move || {
            let mut bytes = vec![0; len];
            let read = disk.read_at(file, offset, &mut bytes).map(|()| bytes);
            let _ = reply.send((disk, read));
        };
        worker.send(Box::new(job)).map_err(|_| ErrorKind::BrokenPipe)?;
        let Ok((disk, read)) = outcome.recv_timeout(patience) else {
            self.overdue.insert(file, outcome);
            return Err(super::no_answer());
        };
        (self.disk, self.worker) = (disk, Some(worker));
        read.map(|bytes| buffer.copy_from_slice(&bytes))
    }
}

fn spawn_worker() -> io::Result<Sender<Job>> {
    let (jobs, queue) = mpsc::channel::<Job>();
    std::thread::Builder::new()
        .name("disk reads".into())
        .spawn(|| queue.into_iter().for_each(|job| job()))?;
    Ok(jobs)
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    use super::*;

    #[test]
    fn a_read_that_hangs_fails_and_keeps_no_other_from_being_made() -> io::Result<()> {
        let (folder, mut bytes) = (tempfile::tempdir()?, [0; 4]);
        let mut disk = FileDisk::open(folder.path())?;
        disk.append(FileId(1), b"mail")?;
        disk.mend()?;
        // Opening a pipe blocks until its other end is opened.
        let pipe = folder.path().join(FileId(2).to_string());
        mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0)?;
        let mut reader = Reader::new(disk.reader());
        for _ in 0..2 * MOST_OVERDUE {
            assert_eq!(
                reader.read(FileId(2), 0, &mut bytes).map_err(|it| it.kind()),
                Err(ErrorKind::TimedOut)
            );
        }
        reader.read_within(Duration::from_secs(60), FileId(1), 0, &mut bytes)?;
        assert!(bytes == *b"mail" && reader.has_hung());
        let _other_end = std::fs::File::options().write(true).open(pipe)?;
        while reader.has_hung() {
            std::thread::yield_now();
        }
        Ok(())
    }
}
