//! What imports have left out for lack of room.
//!
//! A node remembers nothing of mail that has been collected. If each import began at the start of the stick, the same
//! bundles would fill the store every time. So each takes only what is left, until one finds nothing left on its stick.
//! That holds only while the store loses nothing: after a loss, every stick is wanted whole again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::data::roll::{Lengths, Roll};
use crate::data::spare;

const MAGIC: &[u8] = b"HARBORI1";
/// Some 16 GiB of sticks that were never finished. Forgetting only brings duplicates.
const MOST_FILES: usize = 1 << 16;
/// A hung disk must not hold up the command.
const DISK_PATIENCE: Duration = Duration::from_secs(10);

/// The hash of a file's contents.
pub(crate) type FileId = [u8; 32];

pub(crate) struct Imports {
    path: PathBuf,
    roll: Roll,
    /// When `left` was last saved. In the file they follow it.
    lengths: Lengths,
    /// For each file of which something is in, the places in it of the bundles that are not.
    left: BTreeMap<FileId, Vec<u32>>,
    /// The files of the import that is under way, and whether anything of them was left.
    files: BTreeSet<FileId>,
    has_news: bool,
    /// How much damage the store had found since the node started, when `left` was last begun afresh.
    damage: u64,
}

impl Imports {
    pub fn open(data: &Path) -> Self {
        let path = spare::imports(data);
        let read = |bytes: Vec<u8>| {
            let (left, rest) = postcard::take_from_bytes(bytes.strip_prefix(MAGIC)?).ok()?;
            Some((left, postcard::from_bytes(rest).unwrap_or_default()))
        };
        let (left, lengths) = std::fs::read(&path).ok().and_then(read).unwrap_or_default();
        Self { path, roll: Roll::of(data), lengths, left, files: BTreeSet::new(), has_news: false, damage: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    /// Any bundle may be among those that new damage has cost.
    pub async fn note_damage(&mut self, damage: u64) {
        if std::mem::replace(&mut self.damage, damage) != damage {
            self.forget().await;
        }
    }

    /// The same for a file of the log that somebody has deleted or cut, at any time since the last look.
    pub async fn look_for_missing_files(&mut self) {
        let (roll, lengths) = (self.roll.clone(), self.lengths.clone());
        match patiently(move || (roll.missing(), roll.has_shrunk(&lengths))).await {
            Some((missing, false)) if missing.is_empty() => {}
            found => {
                let missing = found.map(|(missing, _)| missing);
                self.forget().await;
                let roll = self.roll.clone();
                patiently(move || missing.into_iter().flatten().for_each(|file| roll.remove(file))).await;
            }
        }
    }

    async fn forget(&mut self) {
        if !std::mem::take(&mut self.left).is_empty() {
            self.save().await;
        }
    }

    /// `None` if all of it is wanted.
    pub fn left_of(&self, file: &FileId) -> Option<Vec<u32>> {
        self.left.get(file).cloned()
    }

    pub fn note(&mut self, file: FileId, kept: u64, left: &[u32]) {
        self.files.insert(file);
        self.has_news |= kept > 0 || !left.is_empty();
        if kept > 0 {
            self.left.insert(file, left.to_vec());
        }
    }

    /// The command has been through the whole stick, or else has gone.
    pub async fn end(&mut self, is_through: bool) {
        let (files, has_news) = (std::mem::take(&mut self.files), std::mem::take(&mut self.has_news));
        if files.is_empty() {
            return;
        }
        if is_through && !has_news {
            self.left.retain(|file, _| !files.contains(file));
        } else if self.left.len() > MOST_FILES {
            self.left.retain(|file, _| files.contains(file));
        }
        self.save().await;
    }

    async fn save(&mut self) {
        let roll = self.roll.clone();
        if let Some(lengths) = patiently(move || roll.lengths()).await {
            self.lengths = lengths;
        }
        let bytes = postcard::to_extend(&(&self.left, &self.lengths), MAGIC.to_vec())
            .expect("a vector always has room");
        let (path, roll) = (self.path.clone(), self.roll.clone());
        let write = move || {
            let _ = roll.sync();
            // An older note may vouch for what has since been lost.
            spare::write(&path, &bytes).inspect_err(|_| _ = std::fs::remove_file(&path))
        };
        if !matches!(patiently(write).await, Some(Ok(()))) {
            tracing::warn!("cannot note how far an import has come, so after a restart it would begin again");
        }
    }
}

async fn patiently<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    tokio::time::timeout(DISK_PATIENCE, tokio::task::spawn_blocking(job)).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn new_damage_makes_a_file_wanted_whole_and_old_damage_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Imports::open(folder.path());
        let mut imports = open();
        imports.note_damage(512).await;
        imports.note([7; 32], 2, &[2]);
        imports.end(true).await;
        imports.note_damage(512).await;
        assert_eq!(imports.left_of(&[7; 32]), Some(vec![2]));
        imports.note_damage(513).await;
        assert_eq!([imports, open()].map(|imports| imports.left_of(&[7; 32])), [None, None]);
    }

    #[test]
    fn version_1_opens() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = [&b"HARBORI1"[..], &[1], &[7; 32], &[2, 4, 9]].concat();
        spare::write(&spare::imports(folder.path()), &bytes).unwrap();
        assert_eq!(Imports::open(folder.path()).left_of(&[7; 32]), Some(vec![4, 9]));
    }
}
