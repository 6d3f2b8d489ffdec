//! Writes the files that must outlast a power cut, or a stick that is pulled out.
//!
//! A file's name is in its folder, so each of these syncs that too before it returns. Logs and databases, which are
//! changed in place, have their own code.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Only the user may read it.
pub const PRIVATE: u32 = 0o600;
/// Whatever the user's umask allows.
pub const ORDINARY: u32 = 0o666;

/// The name of a file that is about to replace another is this and so many random letters and digits.
const DRAFT_PREFIX: &str = ".tmp";
const DRAFT_LETTERS: usize = 6;

/// Replaces nothing, and leaves no half of a file after an error. A stick's file system may have no safe way to rename.
pub fn write_new(path: &Path, mode: u32, contents: &[u8]) -> io::Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
    fill(&file, contents).and_then(|()| sync_name(path)).inspect_err(|_| drop(fs::remove_file(path)))
}

/// A crash leaves the old file or the new, which has exactly this mode where the file system has modes.
pub fn replace(path: &Path, mode: u32, contents: &[u8]) -> io::Result<()> {
    let draft = drafts().tempfile_in(folder_of(path))?;
    if mode != PRIVATE {
        let _ = draft.as_file().set_permissions(Permissions::from_mode(mode));
    }
    fill(draft.as_file(), contents)?;
    draft.persist(path)?;
    sync_name(path)
}

/// Replaces `path` with a further name for a file that is on disk already.
pub fn link(original: &Path, path: &Path) -> io::Result<()> {
    drafts().make_in(folder_of(path), |draft| fs::hard_link(original, draft))?.persist(path)?;
    sync_name(path)
}

/// Removes what a [`replace`] or [`link`] that was killed left in this folder. None may be at work there.
pub fn remove_drafts(folder: &Path) {
    let is_draft = |name: &str| {
        let letters = name.strip_prefix(DRAFT_PREFIX).unwrap_or_default();
        letters.len() == DRAFT_LETTERS && letters.bytes().all(|it| it.is_ascii_alphanumeric())
    };
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_name().to_str().is_some_and(is_draft) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

/// Within one folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).and_then(|()| sync_name(to))
}

/// It is no error if there is no such file.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.and_then(|()| sync_name(path)),
    }
}

/// Makes whatever part of the path is missing, so that only the user can enter it.
pub fn make_private_folder(path: &Path) -> io::Result<()> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Makes it last that a file or folder has this name.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match File::open(folder_of(path)).and_then(|folder| folder.sync_all()) {
        // Some network and user-space file systems can't sync a folder, and a drop box can't be opened.
        Err(error)
            if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::PermissionDenied) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

fn drafts() -> tempfile::Builder<'static, 'static> {
    let mut drafts = tempfile::Builder::new();
    drafts.prefix(DRAFT_PREFIX).rand_bytes(DRAFT_LETTERS);
    drafts
}

fn fill(mut file: &File, contents: &[u8]) -> io::Result<()> {
    file.write_all(contents).and_then(|()| file.sync_all())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
