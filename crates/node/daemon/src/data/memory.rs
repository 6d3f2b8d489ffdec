//! Tells a folder that is kept in memory, where a sync succeeds and a reboot still loses everything.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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
        OVERLAY => {
            Ok(upper_layer(folder).is_some_and(|it| is_device_in_memory(&it))
                || is_upper_layer_a_tmpfs(folder)?)
        }
        _ => Ok(is_device_in_memory(folder)),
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

fn upper_layer(folder: &Path) -> Option<PathBuf> {
    let options = super::mount::table_row(folder)?.pop()?;
    let path = options.split(|byte| *byte == b',').find_map(|it| it.strip_prefix(b"upperdir="))?;
    Some(OsStr::from_bytes(path).into())
}

fn is_device_in_memory(folder: &Path) -> bool {
    fs::metadata(folder).is_ok_and(|it| {
        let (major, minor) = (rustix::fs::major(it.dev()), rustix::fs::minor(it.dev()));
        rests_on_memory(Path::new(&format!("/sys/dev/block/{major}:{minor}")))
    })
}

/// Follows a block device in `/sys` down through partitions and loop devices.
fn rests_on_memory(device: &Path) -> bool {
    let whole = device.join(if device.join("partition").exists() { ".." } else { "." });
    let Ok(whole) = fs::canonicalize(whole) else { return false };
    let name = whole.file_name().unwrap_or_default().to_string_lossy();
    let image = fs::read_to_string(whole.join("loop/backing_file"));
    name.starts_with("zram")
        || name.starts_with("ram")
        || image.is_ok_and(|it| is_in_memory(Path::new(it.trim_end())).unwrap_or(false))
}
