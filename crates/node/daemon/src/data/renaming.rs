//! Takes files out of the way of backups that have shorter copies of them.
//!
//! One that was made while the node ran has that of the file then being written, and an earlier release went on appending
//! to a file after a restart. So a stop renames every file once, and a start those of such a release.
//! A log reads the same whichever of its files have their new names, so a crash or a failure leaves nothing to undo.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use harbor_store::{Disk, FileDisk, FileId, closed_name, identity};

use super::orphans;

/// From a file's name and length to its new name, if it needs one.
pub(super) type Rule = fn(FileId, u64) -> Option<FileId>;

/// Returns the names that are now free, and whether all are. A file that can't be renamed is tried again next time.
pub(super) fn rename(data: &Path, disk: &mut FileDisk, new_name: Rule) -> io::Result<(Vec<FileId>, bool)> {
    let (mut old_names, mut is_done) = (Vec::new(), true);
    for (file, len) in disk.list()? {
        // Only its name tells the store not to cut a file that is kept among the orphans.
        if let Some(name) = new_name(file, len).filter(|_| !orphans::is_kept(data, file)) {
            match disk.rename(file, name) {
                Ok(()) => old_names.push(file),
                Err(_) => is_done = false,
            }
        }
    }
    if !old_names.is_empty() {
        // The roll must not have the new names before the folder does. The store finds a failing disk by itself.
        let _ = disk.begin_sync().run();
    }
    Ok((old_names, is_done))
}

/// Deletes each file that a backup has brought back under its old name, if the renamed one begins with all its bytes.
/// As an orphan it would bring nothing, and might fill the disk that must take the orphan in.
pub(super) fn drop_twins(data: &Path, disk: &mut FileDisk) -> io::Result<()> {
    let files = disk.list()?.into_iter().map(|(file, _)| file);
    let (closed, open): (Vec<_>, Vec<_>) = files.partition(|&file| closed_name(file, 0).is_none());
    let closed = BTreeMap::from_iter(closed.into_iter().map(|file| (identity(file), file)));
    let holds = |whole: FileId, part: FileId| -> io::Result<bool> {
        let [whole, part] = [whole, part].map(|file| data.join(file.to_string()));
        File::open(&whole)?.sync_data()?;
        Ok(fs::read(whole)?.starts_with(&fs::read(part)?))
    };
    for file in open {
        if closed.get(&identity(file)).is_some_and(|&whole| holds(whole, file).unwrap_or(false)) {
            let _ = disk.remove(file);
        }
    }
    Ok(())
}
