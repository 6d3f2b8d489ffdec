//! Second names for the log's files, at the node's outpost.
//!
//! A disk that is mounted over the data folder while the node is stopped hides the log, and only root could look beneath
//! it. But hard links from outside the folder still lead there. They are possible, and needed, only while the folder is
//! on the outpost's mount.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use harbor_store::{FileId, is_named};

use super::outpost::Outpost;
use super::{files_in, orphans};

#[derive(Clone)]
pub(super) struct Lifeline {
    links: PathBuf,
    /// Where the links go once a mount has covered their files.
    orphans: PathBuf,
    data: PathBuf,
}

impl Lifeline {
    pub fn of(data: &Path, outpost: &Outpost) -> Self {
        let [links, orphans] = ["links", "orphans"].map(|extension| outpost.in_use.with_extension(extension));
        Self { links, orphans, data: data.into() }
    }

    /// Brings the links into line with the folder, at its opening.
    pub fn resume(&self, files: &[FileId], is_on_one_mount: bool) {
        for file in files_in(&self.links) {
            let link = self.links.join(file.to_string());
            // What was deleted, or moved out of the folder, was meant to go.
            let is_gone = |it: fs::Metadata| {
                it.nlink() == 1 || is_on_one_mount && !is_named(&it, &self.data.join(file.to_string()))
            };
            if fs::metadata(&link).is_ok_and(is_gone) {
                self.remove(file);
            }
        }
        if is_on_one_mount {
            let _ = fs::create_dir(&self.links).and_then(|()| harbor_lasting::sync_name(&self.links));
            self.add(files);
        } else if let Err(error) = self.hand_over() {
            tracing::warn!(%error, "cannot take in the mail that a mount has covered");
        }
    }

    fn hand_over(&self) -> io::Result<()> {
        let is_shown = |file: &FileId| {
            let link = fs::metadata(self.links.join(file.to_string()));
            link.is_ok_and(|it| is_named(&it, &self.data.join(file.to_string())))
        };
        // A sandbox may bind the very same folder.
        if files_in(&self.links).iter().all(is_shown) {
            let _ = fs::remove_dir_all(&self.links);
            return Ok(());
        }
        orphans::move_to(&self.orphans, &self.links)
    }

    /// Call it before anything in these files is acknowledged.
    pub fn add(&self, files: &[FileId]) {
        let link = |name: &String| fs::hard_link(self.data.join(name), self.links.join(name)).is_ok();
        if files.iter().map(FileId::to_string).filter(link).count() > 0 {
            let _ = File::open(&self.links).and_then(|folder| folder.sync_all());
        }
    }

    pub fn remove(&self, file: FileId) {
        let _ = fs::remove_file(self.links.join(file.to_string()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_a_mount_hides_become_orphans() -> io::Result<()> {
        // Moving the folder stands in for covering it, as either leaves its files their other name.
        for (is_deleted, is_on_one_mount, orphans) in [(false, false, 1), (false, true, 0), (true, false, 0)]
        {
            let site = tempfile::tempdir()?;
            let [data, hidden, key] = ["data", "hidden", "node.key"].map(|name| site.path().join(name));
            let lifeline = Lifeline::of(&data, &Outpost::of(&key));
            fs::create_dir(&data)?;
            fs::write(data.join(FileId(1).to_string()), "mail")?;
            lifeline.resume(&[FileId(1)], true);
            fs::rename(&data, &hidden)?;
            if is_deleted {
                fs::remove_dir_all(hidden)?;
            }
            lifeline.resume(&[], is_on_one_mount);
            let logs = fs::read_dir(&lifeline.orphans).into_iter().flatten().flatten();
            assert_eq!(logs.flat_map(|log| files_in(&log.path())).count(), orphans);
            assert_eq!(files_in(&lifeline.links), []);
        }
        Ok(())
    }
}
