//! Takes a reading from whatever a path names. It blocks for as long as the file system does.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::vedirect::{self, Parser};
use crate::{Level, Reading};

const POWER_SUPPLIES: &str = "/sys/class/power_supply";
/// A device sends a block each second, and a program that keeps a file should write it at least this often.
const PORT_PATIENCE: Duration = Duration::from_secs(30);
const FILE_PATIENCE: Duration = Duration::from_mins(15);
const LONGEST_LINE_BYTES: u64 = 64;
/// More than a port holds between two readings.
const PORT_BYTES: usize = 8192;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("no VE.Direct device has spoken on that port")]
    Silent,
    #[error("the file has not been written for 15 minutes")]
    Stale,
    #[error("the file must hold a percentage such as \"62%\", or a voltage such as \"12.8 V\"")]
    Garbled,
    #[error("the folder has neither \"capacity\" nor \"in1_input\"")]
    NoSensor,
    #[error("it tells only a voltage, so state the site's \"battery_type\"")]
    NoChemistry,
    #[error("its voltage is not that of a battery of 12, 24 or 48 V")]
    OddVoltage,
}

pub struct Meter {
    path: Option<PathBuf>,
    port: Option<Port>,
    /// When the file was seen to change, and its date then. The wall clock may be wrong, so the date tells no age.
    written: Option<(Instant, std::time::SystemTime)>,
}

struct Port {
    file: File,
    parser: Parser,
    heard_at: Instant,
    latest: Option<Reading>,
}

impl Meter {
    /// With no path, it reads the emptiest battery that the kernel knows of.
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { path, port: None, written: None }
    }

    /// `None` if there is no battery, or nothing is known of it yet.
    pub fn read(&mut self, now: Instant) -> Result<Option<Reading>, Error> {
        let Some(path) = &self.path else { return Ok(emptiest(POWER_SUPPLIES.as_ref())) };
        let metadata = fs::metadata(path)?;
        if metadata.file_type().is_char_device() {
            // After a fault it is opened anew, as a USB adapter that was pulled out is another file when it is back.
            let mut port = self.port.take().map_or_else(|| Port::open(now, path), Ok)?;
            let reading = port.read(now)?;
            self.port = Some(port);
            return Ok(reading);
        }
        if metadata.is_dir() {
            return power_supply(path).or_else(|| hwmon(path)).map(Some).ok_or(Error::NoSensor);
        }
        // To open a pipe would wait for its writer.
        metadata.is_file().then_some(()).ok_or(Error::Garbled)?;
        let date = metadata.modified()?;
        let (since, _) = *self.written.insert(self.written.filter(|it| it.1 == date).unwrap_or((now, date)));
        if now - since > FILE_PATIENCE {
            return Err(Error::Stale);
        }
        let text =
            io::read_to_string(File::open(path)?.take(LONGEST_LINE_BYTES)).map_err(|_| Error::Garbled)?;
        // Its writer may have emptied it just now.
        if text.is_empty() && since == now { Ok(None) } else { line(&text).map(Some).ok_or(Error::Garbled) }
    }
}

impl Port {
    fn open(now: Instant, path: &Path) -> io::Result<Self> {
        let file = harbor_driver::open_serial(path, vedirect::BAUD)?.into();
        Ok(Self { file, parser: Parser::default(), heard_at: now, latest: None })
    }

    fn read(&mut self, now: Instant) -> Result<Option<Reading>, Error> {
        let mut bytes = [0; PORT_BYTES];
        let count = match self.file.read(&mut bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            read => read?,
        };
        if let Some(reading) = self.parser.push(&bytes[..count]) {
            (self.latest, self.heard_at) = (Some(reading), now);
        }
        if now - self.heard_at > PORT_PATIENCE { Err(Error::Silent) } else { Ok(self.latest) }
    }
}

fn line(text: &str) -> Option<Reading> {
    let text = text.trim_start_matches('\u{feff}').trim().replace(',', ".");
    let level = match text.strip_suffix(['V', 'v']) {
        Some(volts) => Level::Volts(volts.trim().parse().ok()?),
        None => {
            let percent = text.trim_end_matches('%').trim().parse().ok();
            // A bare 0.62 may be a ratio.
            let least = if text.ends_with('%') || !text.contains('.') { 0.0 } else { 1.0_f64.next_up() };
            Level::Percent(percent.filter(|it| (least..=100.0).contains(it))?)
        }
    };
    Some(Reading { level, is_draining: None, time_left: None })
}

fn word(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap_or_default().trim().to_owned()
}

fn emptiest(supplies: &Path) -> Option<Reading> {
    let is_ours = |supply: &PathBuf| {
        ["Battery", "UPS"].contains(&&*word(supply, "type"))
            && word(supply, "scope") != "Device"
            && word(supply, "present") != "0"
    };
    let supplies = fs::read_dir(supplies).ok()?.flatten().map(|entry| entry.path()).filter(is_ours);
    let supplies =
        supplies.filter_map(|supply| Some((word(&supply, "capacity").parse::<u8>().ok()?, supply)));
    power_supply(&supplies.min()?.1)
}

/// A folder of Linux's power supply class.
fn power_supply(folder: &Path) -> Option<Reading> {
    let seconds = word(folder, "time_to_empty_now").parse().ok().filter(|&seconds| seconds > 0);
    Some(Reading {
        level: Level::Percent(word(folder, "capacity").parse::<u8>().ok()?.min(100).into()),
        is_draining: Some(word(folder, "status") == "Discharging"),
        time_left: seconds.map(Duration::from_secs),
    })
}

/// An INA219 or one of its kin. The sign of its current depends on how it is wired, so that is not used.
fn hwmon(folder: &Path) -> Option<Reading> {
    let level = Level::Volts(word(folder, "in1_input").parse::<f64>().ok()? / 1e3);
    Some(Reading { level, is_draining: None, time_left: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(folder: &Path, files: &str) {
        fs::create_dir_all(folder).unwrap();
        for (name, word) in files.split(' ').filter_map(|file| file.split_once('=')) {
            fs::write(folder.join(name), format!("{word}\n")).unwrap();
        }
    }

    fn level(meter: &mut Meter, now: Instant) -> Result<Option<Level>, String> {
        meter.read(now).map(|it| it.map(|reading| reading.level)).map_err(|error| format!("{error:?}"))
    }

    #[test]
    fn the_battery_is_the_machines_and_not_a_mouses_or_an_empty_sockets() {
        let supplies = tempfile::tempdir().unwrap();
        assert_eq!(emptiest(supplies.path()), None);
        for (supply, files) in [
            ("AC", "type=Mains"),
            ("mouse", "type=Battery scope=Device capacity=5"),
            ("socket", "type=Battery present=0 capacity=0"),
            ("BAT0", "type=Battery capacity=62 status=Discharging"),
            ("BAT1", "type=Battery capacity=100 status=Full"),
        ] {
            fill(&supplies.path().join(supply), files);
        }
        let reading = Reading { level: Level::Percent(62.0), is_draining: Some(true), time_left: None };
        assert_eq!(emptiest(supplies.path()), Some(reading));
    }

    #[test]
    fn a_sensors_folder_tells_a_voltage() {
        let folder = tempfile::tempdir().unwrap();
        let mut meter = Meter::new(Some(folder.path().into()));
        assert_eq!(level(&mut meter, Instant::now()), Err("NoSensor".into()));
        fill(folder.path(), "name=ina219 in0_input=4 in1_input=12840 curr1_input=410");
        assert_eq!(level(&mut meter, Instant::now()), Ok(Some(Level::Volts(12.84))));
    }

    #[test]
    fn a_file_is_read_however_it_is_written_until_its_writer_stops() {
        let (file, now) = (tempfile::NamedTempFile::new().unwrap(), Instant::now());
        let mut meter = Meter::new(Some(file.path().into()));
        let mut read = |text: &str| {
            fs::write(&file, text).unwrap();
            level(&mut meter, now)
        };
        for text in ["62.5", "62.5%\n", "\u{feff} 62,5 %\r\n"] {
            assert_eq!(read(text), Ok(Some(Level::Percent(62.5))), "{text:?}");
        }
        assert_eq!(read(""), Ok(None));
        for text in ["full", "0.62", "1.0", "101", "-1", "NaN", "12.8 A"] {
            assert_eq!(read(text), Err("Garbled".into()), "{text:?}");
        }
        assert_eq!(read("12.8 V\n"), Ok(Some(Level::Volts(12.8))));
        assert_eq!(level(&mut meter, now + 2 * FILE_PATIENCE), Err("Stale".into()));
    }
}
