//! A copy of the newest plan beside the second folder, so that a revocation survives wherever mail does.
//!
//! Each plan has a folder of its own there, laid out like the data folder and named for its serial. So a backup that is
//! copied over them only adds an older one.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::outpost::Outpost;
use crate::Config;

const EXTENSION: &str = "plans";

/// Wherever an earlier start may have kept one.
pub(crate) fn folders(config: &Config) -> Vec<PathBuf> {
    let stems = Outpost::of(&config.key).around(&config.data);
    stems.iter().flat_map(|stem| folders_in(&stem.with_added_extension(EXTENSION))).collect()
}

/// Has `write` fill the folder for this serial, and then deletes those of earlier plans.
pub(crate) fn keep(
    (data, key): (&Path, &Path),
    serial: u64,
    write: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let Some(second) = super::second::choose(data, &Outpost::of(key)) else { return Ok(()) };
    let all = second.with_extension(EXTENSION);
    let folder = all.join(serial.to_string());
    harbor_lasting::make_private_folder(&folder)?;
    write(&folder)?;
    let serial_of = |folder: &Path| folder.file_name()?.to_str()?.parse::<u64>().ok();
    folders_in(&all)
        .filter(|other| serial_of(other).is_some_and(|it| it < serial))
        .try_for_each(fs::remove_dir_all)
}

fn folders_in(all: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(all).into_iter().flatten().flatten().map(|entry| entry.path())
}
