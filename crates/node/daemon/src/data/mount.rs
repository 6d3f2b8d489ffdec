//! Tells a data folder whose disk has yet to be mounted from one that was wiped or moved.
//!
//! Either may be empty or hold a log, and only the first must not be used: the mount would hide all that was saved. So
//! where the folder is on another mount than the node's key, a note at its outpost says so.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};

use super::outpost::{Outpost, resolve};
use super::spare;

/// Its file holds the data folder's path, its mount point and, if known, that mount's [`source`], a line each.
pub(super) struct MountNote {
    outpost: Outpost,
    data: PathBuf,
}

impl MountNote {
    pub fn of(data: &Path, outpost: &Outpost) -> Self {
        Self { outpost: outpost.clone(), data: std::path::absolute(data).unwrap_or_else(|_| data.into()) }
    }

    /// Fails if the disk that the folder was last on is not mounted.
    pub fn check(&self) -> io::Result<()> {
        self.outpost.all("mount").iter().try_for_each(|file| self.check_with(file))
    }

    fn check_with(&self, file: &Path) -> io::Result<()> {
        let Some((point, noted)) = self.read(file) else { return Ok(()) };
        let found = if !is_mount_point(&point) {
            "nothing"
        } else if noted.zip(source(&point)).is_some_and(|(noted, now)| !may_follow(&noted, &now)) {
            "another folder than before"
        } else {
            return Ok(());
        };
        let (point, note) = (point.display(), file.display());
        Err(io::Error::other(format!(
            "{found} is mounted at {point}; mount its disk, or delete {note} to do without"
        )))
    }

    /// Call it once the folder is in use. False if it is on another disk than the key, and that can't be noted.
    pub fn update(&self) -> bool {
        let Outpost { key, in_use, .. } = &self.outpost;
        let (point, file) = (mount_point(&self.data), in_use.with_extension("mount"));
        // What lies below the mount point would go missing with the disk.
        let is_outside = |path: &Path| {
            point.as_ref().is_some_and(|point| !resolve(path.parent().unwrap_or(path)).starts_with(point))
        };
        let point = point.as_ref().filter(|_| is_outside(in_use));
        for stale in self.outpost.all("mount").iter().filter(|it| point.is_none() || **it != file) {
            let _ = fs::remove_file(stale);
        }
        let is_noted = point.is_some_and(|point| {
            let source = source(point);
            let mut lines = vec![bytes(&self.data), bytes(point)];
            lines.extend(source.as_deref().map(bytes));
            spare::write(&file, &lines.join(&b'\n')).is_ok()
        });
        is_noted || !is_outside(key) || device(key) == device(&self.data)
    }

    fn read(&self, file: &Path) -> Option<(PathBuf, Option<PathBuf>)> {
        let note = fs::read(file).ok()?;
        let mut lines = note.split(|byte| *byte == b'\n').map(|line| PathBuf::from(OsStr::from_bytes(line)));
        let (noted_data, point, data) = (lines.next()?, lines.next()?, resolve(&self.data));
        (data.starts_with(&point) || data == resolve(&noted_data)).then(|| (point, lines.next()))
    }
}

fn device(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().map(|it| it.dev())
}

/// Which folder of its file system is mounted at `point`: `/` for a whole disk, even a new one. A sandbox or a
/// container binds the bare folder when the disk is missing, and that has a longer path, on the file system beneath.
fn source(point: &Path) -> Option<PathBuf> {
    Some(OsStr::from_bytes(table_row(point)?.get(3)?).into())
}

/// The fields of the mount table's line for the mount that has this path.
pub(super) fn table_row(path: &Path) -> Option<Vec<Vec<u8>>> {
    let stat = rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    let id = (stat.stx_mask & StatxFlags::MNT_ID.bits() != 0).then(|| format!("{} ", stat.stx_mnt_id))?;
    let mounts = fs::read("/proc/self/mountinfo").ok()?;
    let line = mounts.split(|byte| *byte == b'\n').find(|line| line.starts_with(id.as_bytes()))?;
    Some(line.split(|byte| *byte == b' ').map(Vec::from).collect())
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
