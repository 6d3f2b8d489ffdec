//! A copy of the live alerts beside the second folder. A node with no neighbour in reach would otherwise lose them with
//! its data folder, and a backup of that would bring back orders that have since been cancelled.
//!
//! Each copy has a new name. So a backup that is copied over them only adds an older one, which changes nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

use super::outpost::Outpost;
use super::within;
use crate::Config;

const EXTENSION: &str = "alerts";
/// The last character is the version. The store's records follow, in postcard.
const MAGIC: &[u8] = b"HARBORL1";
const READ_PATIENCE: Duration = Duration::from_secs(5);
const WRITE_PAUSE: Duration = Duration::from_secs(60);

type Records = Vec<Vec<u8>>;

/// Writes one copy at a time, and skips those that a newer one has overtaken.
pub(crate) struct SecondAlerts(watch::Sender<Arc<Records>>);

impl SecondAlerts {
    /// With the records of every copy that an earlier start has left.
    pub fn open(config: &Config) -> (Self, Records) {
        let (sender, mut newest) = watch::channel(Arc::<Records>::default());
        let (source, config) = (config.clone(), config.clone());
        let read_all = move || {
            let paths = copies(&source);
            Ok((paths.iter().filter_map(read).flatten().collect(), paths))
        };
        // Those that could not be read in time are left for the next start.
        let (held, mut old): (Records, Vec<PathBuf>) = within(READ_PATIENCE, read_all).unwrap_or_default();
        tokio::spawn(async move {
            while newest.changed().await.is_ok() {
                let (config, records) = (config.clone(), newest.borrow_and_update().clone());
                let outdated = std::mem::take(&mut old);
                match tokio::task::spawn_blocking(move || replace(&config, &outdated, &records)).await {
                    Ok(Ok(path)) => old.extend(path),
                    Ok(Err(error)) => {
                        tracing::warn!(%error, "cannot keep a second copy of the alerts");
                        tokio::time::sleep(WRITE_PAUSE).await;
                        newest.mark_changed();
                    }
                    Err(_) => return,
                }
            }
        });
        (Self(sender), held)
    }

    pub fn replace(&self, records: Records) {
        self.0.send_replace(records.into());
    }
}

fn copies(config: &Config) -> Vec<PathBuf> {
    let stems = Outpost::of(&config.key).around(&config.data);
    let folders = stems.iter().filter_map(|stem| fs::read_dir(stem.with_added_extension(EXTENSION)).ok());
    folders.flatten().flatten().map(|entry| entry.path()).collect()
}

fn read(path: impl AsRef<Path>) -> Option<Records> {
    postcard::from_bytes(fs::read(path).ok()?.strip_prefix(MAGIC)?).ok()
}

/// The old copies go even if the new one can't be written, as they may have an order that has been cancelled.
fn replace(config: &Config, old: &[PathBuf], records: &Records) -> anyhow::Result<Option<PathBuf>> {
    let written = write(config, records);
    old.iter().for_each(|path| _ = harbor_lasting::remove(path));
    written
}

fn write(config: &Config, records: &Records) -> anyhow::Result<Option<PathBuf>> {
    let second = super::second::choose(&config.data, &Outpost::of(&config.key));
    let Some(folder) = second.filter(|_| !records.is_empty()).map(|it| it.with_extension(EXTENSION)) else {
        return Ok(None);
    };
    harbor_lasting::make_private_folder(&folder)?;
    let path = folder.join(format!("{:016x}", getrandom::u64()?));
    harbor_lasting::write_new(
        &path,
        harbor_lasting::PRIVATE,
        &postcard::to_extend(records, MAGIC.to_vec())?,
    )?;
    Ok(Some(path))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_copy_of_version_1_is_read() -> std::io::Result<()> {
        let sample = tempfile::NamedTempFile::new()?;
        std::fs::write(&sample, b"HARBORL1\x02\x03one\x03two")?;
        assert_eq!(super::read(&sample), Some(vec![b"one".into(), b"two".into()]));
        Ok(())
    }
}
