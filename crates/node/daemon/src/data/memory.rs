//! Tells a folder that is kept in memory, where a sync succeeds and a reboot still loses everything.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;
const OVERLAY: u32 = 0x794c_7630;
/// A tmpfs counts 20 bytes for each of `.` and `..`, and no block. No file system for disks does.
const EMPTY_TMPFS_FOLDER: (u64, u64) = (40, 0);

/// Whether a reboot would lose what is written in this folder, which matters unless it is the lab's or a test's.
pub(crate) fn is_forgetful(folder: &Path) -> bool {
    is_in_memory(folder).unwrap_or(false) && !harbor_config::is_scratch(folder)
}

pub(super) fn refusal() -> io::Error {
    io::Error::other(
        "the folder is in memory, so a reboot would lose its mail; put it on a disk, or turn the system's read-only overlay off",
    )
}

fn is_in_memory(folder: &Path) -> io::Result<bool> {
    match rustix::fs::statfs(folder)?.f_type as u32 {
        TMPFS | RAMFS => Ok(true),
        OVERLAY => is_upper_layer_a_tmpfs(folder),
        _ => is_on_a_ram_disk(folder),
    }
}

/// An overlay names its upper layer by a path that may lie outside our root, but a new folder shows that layer's sizes.
fn is_upper_layer_a_tmpfs(folder: &Path) -> io::Result<bool> {
    let probe = folder.join("layer-probe");
    fs::create_dir_all(&probe)?;
    let found = fs::metadata(&probe)?;
    fs::remove_dir(&probe)?;
    Ok((found.len(), found.blocks()) == EMPTY_TMPFS_FOLDER)
}

fn is_on_a_ram_disk(folder: &Path) -> io::Result<bool> {
    let device = fs::metadata(folder)?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let driver = fs::read_link(format!("/sys/dev/block/{major}:{minor}"))?;
    let name = driver.file_name().unwrap_or_default().to_string_lossy();
    Ok(name.starts_with("zram") || name.starts_with("ram"))
}
