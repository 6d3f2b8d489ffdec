//! Follows a USB modem when Linux gives it another number, as it does after a brownout.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Here udev names each USB serial device after its maker and serial number.
const BY_ID: &str = "/dev/serial/by-id";

#[derive(Clone)]
pub(crate) struct SerialNames {
    by_id: PathBuf,
    /// The name there of the device that was last opened.
    lasting: Option<PathBuf>,
}

impl Default for SerialNames {
    fn default() -> Self {
        Self { by_id: BY_ID.into(), lasting: None }
    }
}

impl SerialNames {
    /// Opens the board that was last at `device`, or else whatever is there now.
    pub fn open<T>(&mut self, device: &Path, open: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        // Any other name lasts by itself, and may be all that tells two boards with one serial number apart.
        let is_numbered = device.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"tty"));
        if let Some(Ok(opened)) = self.lasting.as_deref().filter(|_| is_numbered).map(&open) {
            return Ok(opened);
        }
        let opened = open(device).map_err(|error| self.with_advice(error))?;
        let real = fs::canonicalize(device)?;
        self.lasting =
            self.present().into_iter().find(|name| fs::canonicalize(name).is_ok_and(|to| to == real));
        Ok(opened)
    }

    fn with_advice(&self, error: io::Error) -> io::Error {
        let present = Vec::from_iter(self.present().iter().map(|name| name.display().to_string()));
        if error.kind() != io::ErrorKind::NotFound || present.is_empty() {
            return error;
        }
        io::Error::other(format!(
            "{error}; these devices are plugged in, and keep their names: {}",
            present.join(", ")
        ))
    }

    fn present(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.by_id).into_iter().flatten().flatten();
        let mut names = Vec::from_iter(entries.map(|entry| entry.path()));
        names.sort();
        names
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_board_that_is_named_by_its_socket_is_not_mistaken_for_its_twin() -> io::Result<()> {
        let dev = tempfile::tempdir()?;
        let [by_id, own, twin] = ["by-id", "usb-1.1", "usb-1.2"].map(|name| dev.path().join(name));
        fs::create_dir(&by_id).and(fs::write(&own, "own")).and(fs::write(&twin, "twin"))?;
        let (shared, mut names) = (by_id.join("usb-0001"), SerialNames { by_id, lasting: None });
        for last_plugged in [&own, &twin] {
            std::os::unix::fs::symlink(last_plugged, &shared)?;
            assert_eq!(names.open(&own, |path| fs::read_to_string(path))?, "own");
            fs::remove_file(&shared)?;
        }
        Ok(())
    }

    #[test]
    fn a_board_is_followed_to_its_new_number_and_a_replacement_is_taken_at_the_old() -> io::Result<()> {
        let dev = tempfile::tempdir()?;
        let (by_id, device) = (dev.path().join("by-id"), dev.path().join("ttyACM0"));
        fs::create_dir(&by_id)?;
        let plug = |board: &str, tty: &str| {
            fs::write(dev.path().join(tty), board)?;
            std::os::unix::fs::symlink(Path::new("..").join(tty), by_id.join(board))
        };
        let unplug =
            |board, tty| fs::remove_file(by_id.join(board)).and(fs::remove_file(dev.path().join(tty)));
        let fresh = || SerialNames { by_id: by_id.clone(), lasting: None };
        let (mut names, read) = (fresh(), |path: &Path| fs::read_to_string(path));

        plug("usb-first", "ttyACM0")?;
        assert_eq!(names.open(&device, read)?, "usb-first");
        unplug("usb-first", "ttyACM0")?;
        plug("usb-first", "ttyACM1")?;
        assert!(
            fresh().open(&device, read).is_err_and(|error| error.to_string().contains("by-id/usb-first"))
        );
        plug("usb-second", "ttyACM0")?;
        assert_eq!(names.open(&device, read)?, "usb-first");
        unplug("usb-first", "ttyACM1")?;
        assert_eq!(names.open(&device, read)?, "usb-second");
        Ok(())
    }
}
