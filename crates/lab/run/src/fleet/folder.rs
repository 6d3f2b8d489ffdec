//! One node's folder: its configuration, key and log, its disk, and a snapshot of that disk.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use harbor_daemon::Config;
use harbor_driver::DutyFile;
use harbor_modem::Record;
use harbor_region::{Channel, KeyFile, NodeId};
use harbor_scenario::StartDisk;

pub(super) const KEY_FILE: &str = "node.key";
pub(super) const DISK: &str = "data";
const SNAPSHOT: &str = "snapshot";

#[derive(Clone)]
pub(super) struct Folder(PathBuf);

impl Folder {
    /// A name may hold any character, so the number is what keeps folders apart.
    pub fn create(nodes: &Path, id: NodeId, key: &KeyFile) -> io::Result<Self> {
        let name = key.node.replace(|c: char| !c.is_ascii_alphanumeric(), "-");
        let path = nodes.join(format!("{:04}-{name:.64}", id.0));
        fs::create_dir_all(&path)?;
        harbor_daemon::config::mark_as_scratch(&path)?;
        let mut options = OpenOptions::new();
        let mut file =
            options.write(true).create(true).truncate(true).mode(0o600).open(path.join(KEY_FILE))?;
        file.write_all(key.to_toml().as_bytes())?;
        Ok(Self(path))
    }

    /// Removes what an earlier run left, and records that each modem's duty window starts unused.
    pub fn clear<'a>(&self, mut channels: impl Iterator<Item = &'a Channel>) -> io::Result<()> {
        let (disk, key) = (self.0.join(DISK), self.0.join(KEY_FILE));
        File::create(self.log())?;
        remove(&disk).and(remove(&self.0.join(SNAPSHOT)))?;
        DirBuilder::new().mode(0o700).create(&disk)?;
        channels.try_for_each(|channel| DutyFile::new(&disk, &key, channel).write(&Record::default()))
    }

    pub fn config(&self) -> PathBuf {
        self.0.join("node.toml")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    /// The node may be reading the old file at this moment.
    pub fn write_config(&self, config: &Config) -> io::Result<()> {
        let draft = self.config().with_extension("new");
        fs::write(&draft, config.to_toml().map_err(io::Error::other)?)?;
        fs::rename(draft, self.config())
    }

    pub fn prepare_disk(&self, disk: StartDisk) -> io::Result<()> {
        match disk {
            StartDisk::Kept => Ok(()),
            StartDisk::Empty => remove(&self.0.join(DISK)),
            StartDisk::Snapshot => copy(&self.0.join(SNAPSHOT), &self.0.join(DISK)),
        }
    }

    /// The node must be frozen or down.
    pub fn snapshot(&self) -> io::Result<()> {
        copy(&self.0.join(DISK), &self.0.join(SNAPSHOT))
    }

    /// Damages the byte at this place, counted round and round the disk's files.
    pub fn corrupt(&self, place: u64) -> io::Result<()> {
        let files = files(&self.0.join(DISK))?;
        let Some(mut offset) = place.checked_rem(files.iter().map(|(_, size)| size).sum()) else {
            return Ok(());
        };
        for (path, size) in files {
            if offset < size {
                let (file, mut byte) = (OpenOptions::new().read(true).write(true).open(path)?, [0]);
                file.read_exact_at(&mut byte, offset)?;
                return file.write_all_at(&[!byte[0]], offset);
            }
            offset -= size;
        }
        Ok(())
    }

    pub fn disk_bytes(&self) -> io::Result<u64> {
        Ok(files(&self.0.join(DISK))?.iter().map(|(_, size)| size).sum())
    }
}

/// A node that never got as far as making its folder has an empty disk.
fn files(folder: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    if !folder.exists() {
        return Ok(Vec::new());
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let metadata = path.metadata()?;
        files.extend(metadata.is_file().then_some((path, metadata.len())));
    }
    Ok(files)
}

fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    remove(to)?;
    fs::create_dir(to)?;
    for (path, _) in files(from)? {
        fs::copy(&path, to.join(path.file_name().unwrap_or_default()))?;
    }
    Ok(())
}
