//! Takes files out of the way of backups that have shorter copies of them.
//!
//! One that was made while the node ran has that of the file then being written, and an earlier release went on appending
//! to a file after a restart. So a stop renames every file once, and a start those of such a release.
//! A log reads the same whichever of its files have their new names, so a crash or a failure leaves nothing to undo.

use std::io;
use std::path::Path;

use harbor_store::{Disk, FileDisk, FileId};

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
