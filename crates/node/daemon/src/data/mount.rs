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
    /// It holds the data folder's path, its mount point and, if known, that mount's [`source`], a line each.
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
        let Some((point, noted)) = self.read() else { return Ok(()) };
        let found = if !is_mount_point(&point) {
            "nothing"
        } else if noted.zip(source(&point)).is_some_and(|(noted, now)| !may_follow(&noted, &now)) {
            "another folder than before"
        } else {
            return Ok(());
        };
        let (point, note) = (point.display(), self.file.display());
        Err(io::Error::other(format!(
            "{found} is mounted at {point}; mount its disk, or delete {note} to do without"
        )))
    }

    /// Call it once the folder is in use. A node whose key is on a read-only disk does without.
    /// True if it is on the key's mount.
    pub fn update(&self) -> bool {
        let of_key = self.file.parent().and_then(mount_point);
        let of_data = mount_point(&self.data);
        match of_data.clone().filter(|point| of_key.as_ref().is_none_or(|key| !key.starts_with(point))) {
            Some(point) => {
                let source = source(&point);
                let mut lines = vec![bytes(&self.data), bytes(&point)];
                lines.extend(source.as_deref().map(bytes));
                _ = spare::write(&self.file, &lines.join(&b'\n'));
            }
            None => _ = fs::remove_file(&self.file),
        }
        of_data == of_key
    }

    fn read(&self) -> Option<(PathBuf, Option<PathBuf>)> {
        let note = fs::read(&self.file).ok()?;
        let rest = note.strip_prefix(bytes(&self.data))?.strip_prefix(b"\n")?;
        let mut lines = rest.split(|byte| *byte == b'\n').map(|line| OsStr::from_bytes(line).into());
        Some((lines.next()?, lines.next()))
    }
}

/// Which folder of its file system is mounted at `point`: `/` for a whole disk, even a new one. A sandbox or a
/// container binds the bare folder when the disk is missing, and that has a longer path, on the file system beneath.
fn source(point: &Path) -> Option<PathBuf> {
    let stat = rustix::fs::statx(CWD, point, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    let id = (stat.stx_mask & StatxFlags::MNT_ID.bits() != 0).then(|| format!("{} ", stat.stx_mnt_id))?;
    let mounts = fs::read("/proc/self/mountinfo").ok()?;
    let line = mounts.split(|byte| *byte == b'\n').find(|line| line.starts_with(id.as_bytes()))?;
    Some(OsStr::from_bytes(line.split(|byte| *byte == b' ').nth(3)?).into())
}

/// The same source, or a disk that has come to cover the bare folder, which cuts the start off its path.
fn may_follow(noted: &Path, now: &Path) -> bool {
    noted.ends_with(now.strip_prefix("/").unwrap_or(now))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_may_follow_the_bare_folder_but_not_the_other_way_round() {
        for (disk, bare) in [("/", "/mnt/card"), ("/harbor", "/mnt/card/harbor")] {
            let (disk, bare) = (Path::new(disk), Path::new(bare));
            assert!(may_follow(disk, disk) && may_follow(bare, disk) && !may_follow(disk, bare));
        }
    }
}
