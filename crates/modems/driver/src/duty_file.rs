//! One modem's record of airtime spent, in the node's data folder.
//!
//! The file is one sector that is rewritten in place: `HARBORDU`, a version byte, the postcard
//! encoding of [`Contents`], zeros, and a checksum. It names its own inode and time of creation, so a
//! copy that was put back from a backup is known for what it is.
//!
//! A wiped data folder looks like a new one. So before a modem first sends, empty `on-air-*` files are
//! left beside the node's key, and a record counts as lost only where there is such a mark.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use harbor_modem::{Lump, Past, Record};
use harbor_region::{Channel, Port};
use serde::{Deserialize, Serialize};

const HEADER: &[u8] = b"HARBORDU\x01";
const MARK: &str = "on-air";
const FILE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 8;
/// So many lumps of two five-byte numbers fit.
const MOST_LUMPS: usize = 44;

#[derive(Serialize, Deserialize)]
struct Contents {
    identity: Identity,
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
}

impl DutyFile {
    /// A node can have sent nothing before its key file was written.
    pub fn new(data: &Path, key_file: &Path, channel: &Channel) -> Self {
        let name = channel.name.as_bytes();
        let channel_mark = key_file.with_file_name(file_name(MARK, name));
        let written = fs::metadata(key_file).and_then(|key| key.modified());
        let age = written.ok().and_then(|written| written.elapsed().ok()).unwrap_or(Duration::MAX);
        Self { path: data.join(file_name("duty", name)), channel_mark, age, file: None }
    }

    /// A file that can't be written can't have been kept up to date, so it is not believed either.
    pub fn read(&mut self, port: &Port) -> Past {
        let is_first_start = self.mark(port).unwrap_or(false);
        let record = self.open().ok().and_then(|file| {
            if is_first_start && file.metadata().ok()?.len() == 0 {
                return Some(Record::default());
            }
            let mut bytes = [0; FILE_BYTES];
            file.read_exact_at(&mut bytes, 0).ok()?;
            Self::decode(&bytes, identity(file).ok()?)
        });
        record.map_or(Past::Unknown { at_most: self.age }, Past::Recorded)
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
        written.map_err(|error| {
            self.file = None;
            io::Error::other(format!("cannot write {}: {error}", self.path.display()))
        })
    }

    /// Says whether the modem had no mark before, and now has a durable one.
    fn mark(&self, port: &Port) -> io::Result<bool> {
        let port = postcard::to_allocvec(port).map_err(io::Error::other)?;
        // Either the channel or the port may be renamed, and it is still the same transmitter.
        let marks = [&self.channel_mark, &self.channel_mark.with_file_name(file_name(MARK, &port))];
        let missing = Vec::from_iter(marks.iter().filter(|mark| !mark.exists()));
        for mark in &missing {
            harbor_lasting::replace(mark, harbor_lasting::PRIVATE, &[])?;
        }
        Ok(missing.len() == marks.len())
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
        let whole =
            |span: Duration, unit_us| span.as_micros().div_ceil(unit_us).try_into().unwrap_or(u32::MAX);
        let rounded = |lump: Lump| (whole(lump.lapses_in, 1_000_000), whole(lump.airtime, 1000));
        let merged = record.lumps.chunks(record.lumps.len().div_ceil(MOST_LUMPS).max(1)).map(|lumps| Lump {
            lapses_in: lumps[lumps.len() - 1].lapses_in,
            airtime: lumps.iter().map(|lump| lump.airtime).sum(),
        });
        let contents =
            Contents { identity, lumps: merged.map(rounded).collect(), doubt: record.doubt.map(rounded) };
        let mut bytes = [0; FILE_BYTES];
        let (body, checksum) = bytes.split_at_mut(FILE_BYTES - CHECKSUM_BYTES);
        body[..HEADER.len()].copy_from_slice(HEADER);
        postcard::to_slice(&contents, &mut body[HEADER.len()..]).map_err(io::Error::other)?;
        checksum.copy_from_slice(&blake3::hash(body).as_bytes()[..CHECKSUM_BYTES]);
        Ok(bytes)
    }

    fn decode(bytes: &[u8; FILE_BYTES], identity: Identity) -> Option<Record> {
        let (body, checksum) = bytes.split_at(FILE_BYTES - CHECKSUM_BYTES);
        let body =
            body.strip_prefix(HEADER).filter(|_| blake3::hash(body).as_bytes().starts_with(checksum))?;
        let contents =
            postcard::from_bytes::<Contents>(body).ok().filter(|read| read.identity == identity)?;
        let lump = |(seconds, millis): (u32, u32)| Lump {
            lapses_in: Duration::from_secs(seconds.into()),
            airtime: Duration::from_millis(millis.into()),
        };
        Some(Record {
            lumps: contents.lumps.into_iter().map(lump).collect(),
            doubt: contents.doubt.map(lump),
        })
    }
}

fn file_name(kind: &str, of: &[u8]) -> String {
    format!("{kind}-{}", &blake3::hash(of).to_hex()[..8])
}

fn identity(file: &File) -> io::Result<Identity> {
    file.metadata().map(|metadata| (metadata.ino(), metadata.created().ok()))
}
