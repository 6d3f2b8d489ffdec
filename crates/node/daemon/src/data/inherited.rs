//! Takes the files of an earlier release out of the way of that release's backups.
//!
//! It went on appending to a file after a restart, so a backup that is copied in could put a shorter copy in its place.
//! A log reads the same whichever of its files have their new names, so a crash or a failure leaves nothing to undo.

use std::io;
use std::path::Path;

use harbor_store::{Disk, FileDisk, FileId, inherited_name};

use super::orphans;

/// Returns the names that are now free, and whether all are. A file that can't be renamed is tried again at the next start.
pub(super) fn rename(data: &Path, disk: &mut FileDisk) -> io::Result<(Vec<FileId>, bool)> {
    let (mut old_names, mut is_done) = (Vec::new(), true);
    for (file, len) in disk.list()? {
        // Only its name tells the store not to cut a file that is kept among the orphans.
        if let Some(name) = inherited_name(file, len).filter(|_| !orphans::is_kept(data, file)) {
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
