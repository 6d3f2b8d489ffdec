//! Writes a modem's records of duty to a disk that may fail or hang, and says in good time what is on it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, TryLockError, mpsc};
use std::time::Duration;
use std::{fs, io};

use harbor_modem::Record;

use crate::DutyFile;

/// Frames wait for a record, so a disk that takes longer than this counts as failing.
const WRITE_PATIENCE: Duration = Duration::from_secs(5);
const REMOVAL_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Failure {
    pub error: io::Error,
    /// The older record may still be on the disk, where the next start would believe it.
    pub leaves_stale: bool,
}

#[derive(Clone)]
pub(crate) struct Recorder {
    file: Arc<Mutex<Option<DutyFile>>>,
    path: Arc<Mutex<Option<PathBuf>>>,
    sync_name: fn(&Path) -> io::Result<()>,
}

impl Recorder {
    pub fn new(file: Option<DutyFile>) -> Self {
        let path = file.as_ref().map(|file| file.path().to_owned());
        Self {
            file: Arc::new(file.into()),
            path: Arc::new(path.into()),
            sync_name: harbor_lasting::sync_name,
        }
    }

    /// Blocks for some seconds at most. After a failure the older record is removed, if it can be.
    pub fn write(&self, record: Record) -> Result<(), Failure> {
        let Err(error) = within(WRITE_PATIENCE, &self.file, move |file| file.write(&record)) else {
            return Ok(());
        };
        let sync_name = self.sync_name;
        let removed = within(REMOVAL_PATIENCE, &self.path, move |path| match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            // If it is gone already, that may be by a removal which is still only in the kernel's memory.
            _ => sync_name(path),
        });
        Err(Failure { error, leaves_stale: removed.is_err_and(|it| it.kind() != io::ErrorKind::NotFound) })
    }

    /// Taking the file keeps a write that is still on its way from replacing this last record. That write may mistake
    /// the closing for a hang, so the path is taken first, and it can't remove the record either.
    pub fn close(&self, record: &Record) {
        self.path.lock().unwrap_or_else(PoisonError::into_inner).take();
        let file = self.file.lock().unwrap_or_else(PoisonError::into_inner).take();
        let _ = file.map(|mut file| file.write(record));
    }
}

/// Runs a job on a thread of its own, unless an earlier one still hangs.
fn within<T: Send + 'static>(
    patience: Duration,
    shared: &Arc<Mutex<Option<T>>>,
    job: impl FnOnce(&mut T) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let hung =
        || io::Error::new(io::ErrorKind::TimedOut, "cannot write its record, as the disk does not answer");
    if matches!(shared.try_lock(), Err(TryLockError::WouldBlock)) {
        return Err(hung());
    }
    let (shared, (reply, outcome)) = (shared.clone(), mpsc::channel());
    std::thread::Builder::new().name("duty".into()).spawn(move || {
        let done = shared.lock().unwrap_or_else(PoisonError::into_inner).as_mut().map_or(Ok(()), job);
        let _ = reply.send(done);
    })?;
    outcome.recv_timeout(patience).map_err(|_| hung())?
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use harbor_region::Region;

    use super::*;

    type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

    fn duty_file() -> Outcome<(tempfile::TempDir, DutyFile)> {
        let text = "node = [{ name = 'a', kind = 'radio', storage_mib = 1 }]\nchannel = [{ name = 'c', \
                    members = ['a'], rate_bps = 800, frame_bytes = 100, overhead_ms = 0, duty = 0.1 }]";
        let (folder, channel) = (tempfile::tempdir()?, Region::parse(text)?.channels.remove(0));
        let file = DutyFile::new(folder.path(), &folder.path().join("key"), &channel);
        Ok((folder, file))
    }

    #[test]
    fn a_removal_that_the_card_does_not_store_leaves_the_older_record_stale() -> Outcome<()> {
        let (_folder, file) = duty_file()?;
        let hang = File::create(file.path())?;
        hang.lock()?;
        let recorder = Recorder { sync_name: |_| Err(io::Error::other("EIO")), ..Recorder::new(Some(file)) };
        for _ in 0..2 {
            assert!(recorder.write(Record::default()).is_err_and(|failure| failure.leaves_stale));
        }
        Ok(())
    }

    #[test]
    fn a_write_that_hangs_is_given_up_and_its_older_record_removed() -> Outcome<()> {
        let (_folder, file) = duty_file()?;
        let path = file.path().to_owned();
        // The write waits for this lock, as it would for the disk.
        let hang = File::create(&path)?;
        hang.lock()?;
        let recorder = Recorder::new(Some(file));
        assert!(recorder.write(Record::default()).is_err());
        while recorder.write(Record::default()).is_err_and(|failure| failure.leaves_stale) {}
        assert!(!path.exists());

        drop(hang);
        while recorder.write(Record::default()).is_err() {}
        assert!(path.exists());
        Ok(())
    }

    #[test]
    fn a_write_that_meets_the_closing_does_not_remove_the_last_record() -> Outcome<()> {
        let (_folder, file) = duty_file()?;
        let (path, recorder) = (file.path().to_owned(), Recorder::new(Some(file)));
        recorder.close(&Record::default());
        // A write that was asked for just before finds this lock taken, as it would by a write that hangs.
        let _closing = recorder.file.lock();
        let _too_late = recorder.write(Record::default());
        assert!(path.exists());
        Ok(())
    }
}
