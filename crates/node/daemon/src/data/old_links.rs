//! The second names that release 0.4.0 gave the log's files outside its folder, as a mount might cover that.
//!
//! They would keep deleted files for ever. And after a mount, or an archive that was unpacked, they may be all that leads to a log.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use harbor_store::{FileId, is_named};

use super::outpost::Outpost;
use super::{files_in, orphans};

/// The folders in which such logs are left.
pub(super) fn orphans(data: &Path, outpost: &Outpost) -> Vec<PathBuf> {
    outpost.around(data).iter().map(|stem| stem.with_added_extension("orphans")).collect()
}

/// Deletes them if the data folder has all their files, and otherwise makes them an orphan.
pub(super) fn clear(data: &Path, outpost: &Outpost) -> io::Result<()> {
    for stem in outpost.around(data) {
        let [links, orphans] = ["links", "orphans"].map(|extension| stem.with_added_extension(extension));
        // A move to another disk leaves a whole copy there.
        let is_shown = |file: &FileId| {
            let path = data.join(file.to_string());
            fs::metadata(links.join(file.to_string())).is_ok_and(|link| {
                is_named(&link, &path)
                    || link.nlink() == 1 && fs::metadata(&path).is_ok_and(|copy| copy.len() == link.len())
            })
        };
        let files = files_in(&links);
        if files.iter().all(is_shown) {
            files.iter().try_for_each(|file| fs::remove_file(links.join(file.to_string())))?;
            let _ = fs::remove_dir(&links);
        } else {
            orphans::move_to(&orphans, &links)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_become_an_orphan_unless_the_folder_has_all_of_their_log() -> io::Result<()> {
        for (copy, count) in [(Some("mail"), 0), (Some("ma"), 2), (None, 2)] {
            let site = tempfile::tempdir()?;
            let [data, links, key] = ["data", "node.links", "node.key"].map(|name| site.path().join(name));
            let ([first, second], outpost) = ([1, 2].map(|file| FileId(file).to_string()), Outpost::of(&key));
            [&data, &links].into_iter().try_for_each(fs::create_dir)?;
            [&first, &second].into_iter().try_for_each(|name| fs::write(links.join(name), "mail"))?;
            fs::hard_link(links.join(&first), data.join(first))?;
            copy.into_iter().try_for_each(|copy| fs::write(data.join(&second), copy))?;
            clear(&data, &outpost)?;
            let logs = orphans(&data, &outpost).into_iter().flat_map(fs::read_dir).flatten().flatten();
            assert_eq!((logs.flat_map(|log| files_in(&log.path())).count(), links.exists()), (count, false));
        }
        Ok(())
    }
}
