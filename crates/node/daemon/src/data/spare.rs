//! Small files in the data folder that the node can do without, and writes again if they are lost.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::salvage::BLOCK_BYTES;
use crate::problems::Concern;

/// None of them is a secret.
const READABLE: u32 = 0o644;
pub(crate) const REWRITE_PAUSE: Duration = Duration::from_secs(5);

/// A copy of the newest signed plan that the node has used.
pub(crate) fn plan(data: &Path) -> PathBuf {
    data.join("spare/region.plan")
}

/// A copy of the plan that the configuration was written for, as another may be copied over the installed one.
pub(crate) fn basis(data: &Path) -> PathBuf {
    data.join("spare/configured.plan")
}

/// The newest plan's serial, in decimal.
pub(crate) fn serial(data: &Path) -> PathBuf {
    data.join("plan-serial")
}

/// The serial of the installed plan, once a newer one has spread to the node.
pub(crate) fn superseded(data: &Path) -> PathBuf {
    data.join("spare/superseded")
}

/// Where each neighbour that has a host name last answered.
pub(crate) fn addresses(data: &Path) -> PathBuf {
    data.join("spare/addresses")
}

/// What is left of the sticks that did not fit.
pub(crate) fn imports(data: &Path) -> PathBuf {
    data.join("spare/imports")
}

/// The names of the files that the log should have.
pub(crate) fn roll(data: &Path) -> PathBuf {
    data.join("spare/roll")
}

/// The parts of large bundles that links have brought.
pub(crate) fn remnants(data: &Path) -> PathBuf {
    data.join("spare/remnants")
}

/// The files that the radio has half sent or half received.
pub(crate) fn radio_remnants(data: &Path) -> PathBuf {
    data.join("spare/radio-remnants")
}

/// Room that the store gives up when the disk is full, to make more.
fn reserve(data: &Path) -> PathBuf {
    data.join("spare/reserve")
}

pub(crate) fn draw_reserve(data: &Path, bytes: u64, kept_bytes: u64) -> io::Result<()> {
    let file = File::options().write(true).open(reserve(data))?;
    let len = file.metadata()?.len();
    file.set_len(len.saturating_sub(bytes.next_multiple_of(BLOCK_BYTES as u64)).max(kept_bytes.min(len)))
}

pub(crate) fn set_reserve(data: &Path, bytes: u64) -> io::Result<()> {
    let path = reserve(data);
    let allocate = |bytes| {
        let _ = fs::create_dir(data.join("spare"));
        let file = File::options().append(true).create(true).open(&path)?;
        io::Result::Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes)?)
    };
    let mut sizes = (bytes / 2..=bytes).rev().step_by(BLOCK_BYTES);
    if bytes == 0 || !sizes.any(|bytes| allocate(bytes).is_ok()) {
        return fs::remove_file(path);
    }
    Ok(())
}

/// Makes the file hold these bytes, whatever stood in its place. A crash leaves the old or the new.
pub(crate) fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if fs::read(path).is_ok_and(|old| old == bytes) {
        return Ok(());
    }
    let folder = path.parent().unwrap_or(path);
    if folder.ends_with("spare") && !folder.is_dir() {
        let _ = fs::remove_file(folder);
        // Not the folders above it, which may be a disk that is not mounted.
        fs::create_dir(folder)?;
        harbor_lasting::sync_name(folder)?;
    }
    let _ = fs::remove_dir(path);
    harbor_lasting::replace(path, READABLE, bytes)
}

/// Tries `job`, which blocks, until it succeeds.
pub(crate) async fn insist(concern: Arc<Concern>, job: impl Fn() -> io::Result<()> + Clone + Send + 'static) {
    while let Ok(Err(error)) = tokio::task::spawn_blocking(job.clone()).await {
        concern.raise(format_args!("cannot write it: {error}"));
        tokio::time::sleep(REWRITE_PAUSE).await;
    }
    concern.clear();
}
