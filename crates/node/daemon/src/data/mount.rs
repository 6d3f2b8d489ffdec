//! Tells a data folder whose disk has yet to be mounted from one that was wiped or moved.
//!
//! Either may be empty or hold a log, and only the first must not be used: the mount would hide all that was saved. So
//! where the folder is on another mount than the node's key, a note beside the key says so.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};

use super::spare;

#[derive(Clone)]
pub(super) struct MountNote {
    /// It holds the data folder's path and its mount point, a line each.
    file: PathBuf,
    data: PathBuf,
}

impl MountNote {
    pub fn of(data: &Path, key: &Path) -> Self {
        Self {
            file: key.with_extension("mount"),
            data: std::path::absolute(data).unwrap_or_else(|_| data.into()),
        }
    }

    /// Fails if the disk that the folder was last on is not mounted.
    pub fn check(&self) -> io::Result<()> {
        let Some(point) = self.read().filter(|point| !is_mount_point(point)) else {
            return Ok(());
        };
        let (point, note) = (point.display(), self.file.display());
        Err(io::Error::other(format!(
            "nothing is mounted at {point}; mount its disk, or delete {note} to do without"
        )))
    }

    /// Call it once the folder is in use. A node whose key is on a read-only disk does without.
    pub fn update(&self) {
        let of_key = self.file.parent().and_then(mount_point);
        match mount_point(&self.data)
            .filter(|point| of_key.as_ref().is_none_or(|key| !key.starts_with(point)))
        {
            Some(point) => _ = spare::write(&self.file, &[bytes(&self.data), bytes(&point)].join(&b'\n')),
            None => _ = fs::remove_file(&self.file),
        }
    }

    fn read(&self) -> Option<PathBuf> {
        let note = fs::read(&self.file).ok()?;
        Some(OsStr::from_bytes(note.strip_prefix(bytes(&self.data))?.strip_prefix(b"\n")?).into())
    }
}

fn bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

fn mount_point(folder: &Path) -> Option<PathBuf> {
    fs::canonicalize(folder.join(".")).ok()?.ancestors().find(|it| is_mount_point(it)).map(PathBuf::from)
}

/// A bind mount has its parent's device, and Linux before 5.8 has no such attribute.
fn is_mount_point(folder: &Path) -> bool {
    let device = |folder: &Path| fs::metadata(folder).ok().map(|it| it.dev());
    rustix::fs::statx(CWD, folder, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        || device(folder).is_some_and(|own| Some(own) != folder.parent().and_then(device))
}
