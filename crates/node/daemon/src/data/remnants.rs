//! Keeps the parts of large bundles that a carrier has moved, for the next start. Losing them costs only time.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

use super::{spare, within};

/// The file is written only where it leaves this much of the disk to the store.
const LEAST_FREE_BYTES: u64 = 32 << 20;
const READ_PATIENCE: Duration = Duration::from_secs(5);

/// Writes one version at a time, and skips those that a newer one has overtaken.
pub(crate) struct RemnantsFile(watch::Sender<Arc<Vec<u8>>>);

impl RemnantsFile {
    /// With what it holds.
    pub fn open(path: PathBuf) -> (Self, Vec<u8>) {
        let (sender, mut newest) = watch::channel(Arc::<Vec<u8>>::default());
        let source = path.clone();
        let held = within(READ_PATIENCE, move || fs::read(source)).unwrap_or_default();
        tokio::spawn(async move {
            while newest.changed().await.is_ok() {
                let (path, bytes) = (path.clone(), newest.borrow_and_update().clone());
                _ = tokio::task::spawn_blocking(move || write(path, &bytes)).await;
            }
        });
        (Self(sender), held)
    }

    pub fn replace(&self, bytes: Vec<u8>) {
        self.0.send_replace(bytes.into());
    }
}

/// The store reports a disk that takes no writes.
fn write(path: PathBuf, bytes: &[u8]) {
    let disk = path.ancestors().nth(2).and_then(|data| rustix::fs::statvfs(data).ok());
    let has_room =
        disk.is_some_and(|disk| disk.f_bavail * disk.f_frsize >= LEAST_FREE_BYTES + bytes.len() as u64);
    _ = if has_room { spare::write(&path, bytes) } else { fs::remove_file(path) };
}
