//! One modem's record of airtime spent, in the node's data folder.
//!
//! The file is one sector that is rewritten in place: `HARBORDU`, a version byte, the postcard
//! encoding of [`Contents`], that of a side allowance if the version is 2, zeros, and a checksum.
//! It names its own inode and time of creation, so a
//! copy that was put back from a backup is known for what it is.
//!
//! A wiped data folder looks like a new one. So before a modem first sends, empty `on-air-*` files are
//! left beside the node's key, and a record counts as lost only where there is such a mark.
//!
//! A record is named for its channel, but the law is for a transmitter. So a `modem-*` file names the record that each
//! port last kept, and a port that changes its channel brings that along.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use harbor_modem::{Lump, Past, Record, SideRecord};
use harbor_region::{Channel, Port};
use serde::{Deserialize, Serialize};

const HEADER: &[u8] = b"HARBORDU\x01";
const HEADER_WITH_SIDE: &[u8] = b"HARBORDU\x02";
const MARK: &str = "on-air";
/// For the last record of a modem that is closing. One that goes on is another port's by now.
const HANDOVER: Duration = Duration::from_secs(2);
const HANDOVER_LOOKS: u32 = 40;
const FILE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 8;
/// So many lumps of two five-byte numbers fit.
const MOST_LUMPS: usize = 44;
const MOST_LUMPS_EACH_OF_TWO: usize = 21;

#[derive(Serialize, Deserialize)]
struct Contents {
    identity: Identity,
    home: Spent,
}

#[derive(Serialize, Deserialize)]
struct Spent {
    /// Each is the seconds until it lapses and its milliseconds of airtime, rounded up.
    lumps: Vec<(u32, u32)>,
    doubt: Option<(u32, u32)>,
}

type Identity = (u64, Option<SystemTime>);

pub struct DutyFile {
    path: PathBuf,
    channel_mark: PathBuf,
    /// How long the node can have been on the air, if it has no record.
    age: Duration,
    /// It is locked, so that a modem that is reopened waits for its predecessor's last record.
    file: Option<File>,
    /// The port's file, while it names another record than this.
    stale_pointer: Option<PathBuf>,
}

impl DutyFile {
    /// A node can have sent nothing before its key file was written.
    pub fn new(data: &Path, key_file: &Path, channel: &Channel) -> Self {
        let name = channel.name.as_bytes();
        let channel_mark = key_file.with_file_name(file_name(MARK, name));
        let written = fs::metadata(key_file).and_then(|key| key.modified());
        let age = written.ok().and_then(|written| written.elapsed().ok()).unwrap_or(Duration::MAX);
        Self { path: data.join(file_name("duty", name)), channel_mark, age, file: None, stale_pointer: None }
    }

    /// A file that can't be written can't have been kept up to date, so it is not believed either.
    pub fn read(&mut self, port: &Port) -> Past {
        let port = postcard::to_allocvec(port).expect("a Vec takes any number of bytes");
        let [is_new_channel, is_new_port] = self.mark(&port).unwrap_or_default();
        let former = self.former_record(self.path.with_file_name(file_name("modem", &port)));
        let is_new = is_new_channel && (is_new_port || former.is_some());
        let own = self.open().ok().and_then(|file| match is_new && file.metadata().ok()?.len() == 0 {
            true => Some(Record::default()),
            false => Self::load(file),
        });
        // Whether the transmitter went with its port or with its channel can't be told.
        let record = match former {
            Some(path) => own.zip(Self::load_once_closed(&path)).map(|(own, former)| own.covering(&former)),
            None => own,
        };
        record.map_or(Past::Unknown { at_most: self.age }, Past::Recorded)
    }

    /// The record that the port last kept, if that is another.
    fn former_record(&mut self, pointer: PathBuf) -> Option<PathBuf> {
        let Ok(name) = fs::read(&pointer) else {
            let _ = self.point(&pointer);
            return None;
        };
        let former =
            Some(self.path.with_file_name(OsStr::from_bytes(&name))).filter(|it| *it != self.path)?;
        self.stale_pointer = Some(pointer);
        Some(former)
    }

    fn point(&self, pointer: &Path) -> io::Result<()> {
        let name = self.path.file_name().unwrap_or_default();
        harbor_lasting::replace(pointer, harbor_lasting::PRIVATE, name.as_bytes())
    }

    fn load(file: &File) -> Option<Record> {
        let mut bytes = [0; FILE_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        Self::decode(&bytes, identity(file).ok()?)
    }

    fn load_once_closed(path: &Path) -> Option<Record> {
        let file = OpenOptions::new().read(true).write(true).open(path).ok()?;
        for _ in (0..HANDOVER_LOOKS).take_while(|_| file.try_lock().is_err()) {
            std::thread::sleep(HANDOVER / HANDOVER_LOOKS);
        }
        Self::load(&file)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Returns once the record is durable.
    pub fn write(&mut self, record: &Record) -> io::Result<()> {
        self.file.take_if(|file| file.metadata().is_ok_and(|it| it.nlink() == 0));
        let written = self.open().and_then(|file| {
            file.write_all_at(&Self::encode(record, identity(file)?)?, 0)?;
            file.sync_data()
        });
        let written =
            written.and_then(|()| self.stale_pointer.iter().try_for_each(|pointer| self.point(pointer)));
        self.stale_pointer.take_if(|_| written.is_ok());
        written.map_err(|error| {
            self.file = None;
            io::Error::other(format!("cannot write {}: {error}", self.path.display()))
        })
    }

    /// Says whether the channel and the port had no mark before. Both now have a durable one.
    fn mark(&self, port: &[u8]) -> io::Result<[bool; 2]> {
        // Either the channel or the port may be renamed, and it is still the same transmitter.
        let marks = [&self.channel_mark, &self.channel_mark.with_file_name(file_name(MARK, port))];
        let are_new = marks.map(|mark| !mark.exists());
        for (mark, _) in marks.into_iter().zip(are_new).filter(|&(_, is_new)| is_new) {
            harbor_lasting::replace(mark, harbor_lasting::PRIVATE, &[])?;
        }
        Ok(are_new)
    }

    fn open(&mut self) -> io::Result<&File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let file = OpenOptions::new()
                    .read(true)
                    .write(true)
                    .create(true)
                    .truncate(false)
                    .open(&self.path)?;
                file.lock().map(|()| file)?
            }
        };
        Ok(self.file.insert(file))
    }

    fn encode(record: &Record, identity: Identity) -> io::Result<[u8; FILE_BYTES]> {
        let (header, most_lumps) = if record.aside.is_some() {
            (HEADER_WITH_SIDE, MOST_LUMPS_EACH_OF_TWO)
        } else {
            (HEADER, MOST_LUMPS)
        };
        let contents = Contents { identity, home: Spent::of(record, most_lumps) };
        let mut bytes = [0; FILE_BYTES];
        let (body, checksum) = bytes.split_at_mut(FILE_BYTES - CHECKSUM_BYTES);
        body[..header.len()].copy_from_slice(header);
        let rest = &mut body[header.len()..];
        match &record.aside {
            Some(side) => {
                postcard::to_slice(&(contents, side.frequency_hz, Spent::of(&side.record, most_lumps)), rest)
            }
            None => postcard::to_slice(&contents, rest),
        }
        .map_err(io::Error::other)?;
        checksum.copy_from_slice(&blake3::hash(body).as_bytes()[..CHECKSUM_BYTES]);
        Ok(bytes)
    }

    fn decode(bytes: &[u8; FILE_BYTES], identity: Identity) -> Option<Record> {
        let (body, checksum) = bytes.split_at(FILE_BYTES - CHECKSUM_BYTES);
        let (header, rest) = body.split_at(HEADER.len());
        let (contents, rest) = postcard::take_from_bytes::<Contents>(rest).ok()?;
        let aside = match header {
            HEADER => None,
            HEADER_WITH_SIDE => Some(postcard::from_bytes::<(u32, Spent)>(rest).ok()?),
            _ => return None,
        };
        let aside =
            aside.map(|(frequency_hz, spent)| SideRecord { frequency_hz, record: spent.into() }.into());
        let is_sound = blake3::hash(body).as_bytes().starts_with(checksum) && contents.identity == identity;
        is_sound.then(|| Record { aside, ..contents.home.into() })
    }
}

impl Spent {
    fn of(record: &Record, most_lumps: usize) -> Self {
        let whole =
            |span: Duration, unit_us| span.as_micros().div_ceil(unit_us).try_into().unwrap_or(u32::MAX);
        let rounded = |lump: Lump| (whole(lump.lapses_in, 1_000_000), whole(lump.airtime, 1000));
        let merged = record.lumps.chunks(record.lumps.len().div_ceil(most_lumps).max(1)).map(|lumps| Lump {
            lapses_in: lumps[lumps.len() - 1].lapses_in,
            airtime: lumps.iter().map(|lump| lump.airtime).sum(),
        });
        Self { lumps: merged.map(rounded).collect(), doubt: record.doubt.map(rounded) }
    }
}

impl From<Spent> for Record {
    fn from(spent: Spent) -> Self {
        let lump = |(seconds, millis): (u32, u32)| Lump {
            lapses_in: Duration::from_secs(seconds.into()),
            airtime: Duration::from_millis(millis.into()),
        };
        Self { lumps: spent.lumps.into_iter().map(lump).collect(), doubt: spent.doubt.map(lump), aside: None }
    }
}

fn file_name(kind: &str, of: &[u8]) -> String {
    format!("{kind}-{}", &blake3::hash(of).to_hex()[..8])
}

fn identity(file: &File) -> io::Result<Identity> {
    file.metadata().map(|metadata| (metadata.ino(), metadata.created().ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_of_each_version_opens() {
        let lump =
            |seconds| Lump { lapses_in: Duration::from_secs(seconds), airtime: Duration::from_millis(700) };
        let first = Record { lumps: vec![lump(60), lump(900)], doubt: Some(lump(30)), aside: None };
        let side = SideRecord { frequency_hz: 865_300_000, record: Record { doubt: None, ..first.clone() } };
        let second = Record { aside: Some(side.into()), ..first.clone() };
        let identity = (7, Some(SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000)));
        let samples = [include_bytes!("../tests/duty-1"), include_bytes!("../tests/duty-2")];
        assert_eq!(samples.map(|it| DutyFile::decode(it, identity)), [Some(first), Some(second)]);
    }
}
