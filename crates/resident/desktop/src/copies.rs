//! Notices a folder that has been copied, or put back from a copy. The app may have gone on since, so that is a restore.
//!
//! The folder holds an empty file that is renamed as each run begins and ends, and the database says which file and which run. In a
//! copy it is another file. Under a copy that was laid over the folder, the file of a later run is still there.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use harbor_engine::api::Problem;
use harbor_engine::{Engine, Now, Run};

use crate::Folder;

const PREFIX: &str = "app.run-";
/// Linux's magic numbers for FUSE, CIFS and SMB2, which may number their files afresh at each mount.
const RENUMBERING: [u32; 3] = [0x6573_5546, 0xff53_4d42, 0xfe53_4d42];

/// Call first before the engine has a link. If it fails or is cut short, the next start comes to the same verdict.
pub fn begin_run(folder: &Folder, engine: &mut Engine, now: Now) -> Result<(), Problem> {
    let database = folder.database().map_err(Problem::storage)?;
    let folder = database.parent().expect("it is in the folder");
    engine.set_machine(machine_of(folder));
    let mut marks = marks_in(folder).map_err(Problem::storage)?;
    let (marked, mark) = match marks.pop() {
        Some(latest) => latest,
        None => (0, make_mark(folder).map_err(Problem::storage)?),
    };
    let (file, last) = (identity_of(&mark).map_err(Problem::storage)?, engine.last_run()?);
    // The database is written before the renaming, so one that knows of no run is older than any renamed mark.
    let is_copy = last.as_ref().map_or(marked > 0, |last| last.file != file || last.number < marked);
    let number = last.map_or(marked, |last| last.number.max(marked)).saturating_add(1);
    engine.begin_run(now, &Run { number, file }, is_copy)?;
    harbor_lasting::rename(&mark, &folder.join(format!("{PREFIX}{number}"))).map_err(Problem::storage)?;
    marks.into_iter().try_for_each(|(_, older)| fs::remove_file(older)).map_err(Problem::storage)
}

/// It is the same after the whole disk has been put back, which nothing here can notice.
fn machine_of(folder: &Path) -> Option<Vec<u8>> {
    let id = fs::read("/etc/machine-id").ok().filter(|id| !id.trim_ascii().is_empty())?;
    Some([&id, folder.canonicalize().ok()?.as_os_str().as_encoded_bytes()].concat())
}

/// In the order of their runs.
fn marks_in(folder: &Path) -> io::Result<Vec<(i64, PathBuf)>> {
    let mut marks = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.strip_prefix(PREFIX)?.parse().ok());
        marks.extend(number.map(|number| (number, entry.path())));
    }
    marks.sort();
    Ok(marks)
}

/// It must outlast any crash that the database's word of it does.
fn make_mark(folder: &Path) -> io::Result<PathBuf> {
    let path = folder.join(format!("{PREFIX}0"));
    harbor_lasting::write_new(&path, harbor_lasting::PRIVATE, &[])?;
    Ok(path)
}

/// A renaming keeps both. A file's number is soon used again, and not every file system has a time of birth.
fn identity_of(path: &Path) -> io::Result<String> {
    let metadata = path.metadata()?;
    let born = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    // Its width differs among systems, and the magic numbers have 32 bits.
    let file_system = rustix::fs::statfs(path)?.f_type as u32;
    Ok(identity(file_system, metadata.ino(), born.unwrap_or_default()))
}

fn identity(file_system: u32, number: u64, born: Duration) -> String {
    let number = if RENUMBERING.contains(&file_system) { 0 } else { number };
    format!("{number} {}", born.as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_number_is_another_file_only_where_numbers_last() {
        let [ext4, fuse] = [0xef53, 0x6573_5546];
        let (born, later) = (Duration::ZERO, Duration::from_secs(1));
        assert_ne!(identity(ext4, 6, born), identity(ext4, 3, born));
        assert_eq!(identity(fuse, 6, born), identity(fuse, 3, born));
        assert_ne!(identity(fuse, 6, born), identity(fuse, 6, later));
    }
}
