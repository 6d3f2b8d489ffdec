//! Second names for the log's files, outside its folder.
//!
//! A disk that is mounted over the data folder while the node is stopped hides the log, and only root could look beneath
//! it. But hard links from outside the folder still lead there. They can't cross mounts, so they are kept in the first
//! place that is on the folder's, and that the node may write.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use harbor_store::{FileId, is_named};
use rustix::fs::Access;

use super::outpost::Outpost;
use super::{files_in, orphans};

pub(super) struct Lifeline {
    /// The links are in only one of them at a time.
    places: Vec<Place>,
}

struct Place {
    links: PathBuf,
    /// Where the links go once a mount has covered their files.
    orphans: PathBuf,
    data: PathBuf,
}

impl Lifeline {
    pub fn of(data: &Path, outpost: &Outpost) -> Self {
        let place = |stem: PathBuf| {
            let [links, orphans] = ["links", "orphans"].map(|extension| stem.with_added_extension(extension));
            Place { links, orphans, data: data.into() }
        };
        Self { places: outpost.around(data).into_iter().map(place).collect() }
    }

    /// The folders in which covered logs are left.
    pub fn orphans(self) -> Vec<PathBuf> {
        self.places.into_iter().map(|place| place.orphans).collect()
    }

    /// Brings the links into line with the folder, at its opening.
    pub fn resume(&self, files: &[FileId], shares_mount: impl Fn(&Path) -> bool) {
        let mut is_placed = false;
        for place in &self.places {
            let is_on_one_mount = shares_mount(&place.links);
            if is_on_one_mount {
                place.prune();
            }
            if is_on_one_mount && !is_placed && place.make().is_ok() {
                is_placed = true;
            } else if let Err(error) = place.hand_over() {
                tracing::warn!(%error, "cannot take in the mail that a mount has covered");
            }
        }
        self.add(files);
    }

    /// Call it before anything in these files is acknowledged.
    pub fn add(&self, files: &[FileId]) {
        for Place { links, data, .. } in &self.places {
            let link = |name: &String| fs::hard_link(data.join(name), links.join(name)).is_ok();
            if files.iter().map(FileId::to_string).filter(link).count() > 0 {
                let _ = File::open(links).and_then(|folder| folder.sync_all());
            }
        }
    }

    pub fn remove(&self, file: FileId) {
        self.places.iter().for_each(|place| _ = fs::remove_file(place.links.join(file.to_string())));
    }
}

impl Place {
    fn make(&self) -> io::Result<()> {
        if !self.links.is_dir() {
            fs::create_dir_all(&self.links)?;
            harbor_lasting::sync_name(&self.links)?;
        }
        Ok(rustix::fs::access(&self.links, Access::WRITE_OK)?)
    }

    /// What was deleted, or moved out of the folder, was meant to go. Only on the folder's mount does a link tell that:
    /// an archive that is unpacked across two mounts may leave a file with no other name.
    fn prune(&self) {
        for name in files_in(&self.links).iter().map(FileId::to_string) {
            if fs::metadata(self.links.join(&name)).is_ok_and(|it| !is_named(&it, &self.data.join(&name))) {
                let _ = fs::remove_file(self.links.join(name));
            }
        }
    }

    fn hand_over(&self) -> io::Result<()> {
        // A sandbox may bind the very same folder, and a move to another disk leaves a whole copy there.
        let is_shown = |file: &FileId| {
            let path = self.data.join(file.to_string());
            fs::metadata(self.links.join(file.to_string())).is_ok_and(|link| {
                is_named(&link, &path)
                    || link.nlink() == 1 && fs::metadata(&path).is_ok_and(|copy| copy.len() == link.len())
            })
        };
        let files = files_in(&self.links);
        if files.iter().all(is_shown) {
            files.iter().for_each(|file| _ = fs::remove_file(self.links.join(file.to_string())));
            let _ = fs::remove_dir(&self.links);
            return Ok(());
        }
        orphans::move_to(&self.orphans, &self.links)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_a_mount_may_have_parted_from_the_folder_become_orphans() -> io::Result<()> {
        // Moving the folder stands in for covering it, as either leaves its files their other name.
        let cases = [(false, false, 1), (false, true, 0), (true, false, 1), (true, true, 0)];
        for ((is_deleted, is_on_one_mount, orphans), is_by_key) in
            cases.into_iter().flat_map(|case| [(case, true), (case, false)])
        {
            let site = tempfile::tempdir()?;
            let [data, hidden, key] = ["data", "hidden", "node.key"].map(|name| site.path().join(name));
            let lifeline = Lifeline::of(&data, &Outpost::of(&key));
            fs::create_dir(&data)?;
            fs::write(data.join(FileId(1).to_string()), "mail")?;
            // Only the key's folder, or only the one above the data, is on the data's mount.
            let place = &lifeline.places[if is_by_key { 0 } else { lifeline.places.len() - 1 }];
            lifeline.resume(&[FileId(1)], |path| path == place.links);
            fs::rename(&data, &hidden)?;
            if is_deleted {
                fs::remove_dir_all(hidden)?;
            }
            lifeline.resume(&[], |path| is_on_one_mount && path == place.links);
            assert_eq!(count_orphans(place), orphans);
            assert_eq!(files_in(&place.links), []);
        }
        Ok(())
    }

    #[test]
    fn a_log_that_has_moved_to_another_disk_is_an_orphan_unless_all_of_it_came() -> io::Result<()> {
        for (copy, orphans) in [("mail", 0), ("ma", 2)] {
            let site = tempfile::tempdir()?;
            let (data, files) = (site.path().join("data"), [FileId(1), FileId(2)]);
            let lifeline = Lifeline::of(&data, &Outpost::of(&site.path().join("node.key")));
            let place = &lifeline.places[0];
            [&data, &place.links].into_iter().try_for_each(fs::create_dir)?;
            for (file, copy) in files.iter().zip(["mail", copy]) {
                fs::write(place.links.join(file.to_string()), "mail")?;
                fs::write(data.join(file.to_string()), copy)?;
            }
            lifeline.resume(&files, |_| false);
            assert_eq!((count_orphans(place), files_in(&place.links)), (orphans, vec![]));
        }
        Ok(())
    }

    fn count_orphans(place: &Place) -> usize {
        let logs = fs::read_dir(&place.orphans).into_iter().flatten().flatten();
        logs.flat_map(|log| files_in(&log.path())).count()
    }
}
