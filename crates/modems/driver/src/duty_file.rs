//! One modem's record of airtime spent, in the node's data folder.
//!
//! The file is one sector that is rewritten in place: `HARBORDU`, a version byte, the postcard
//! encoding of [`Contents`], zeros, and a checksum. It names its own inode and time of creation, so a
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

use harbor_modem::{Lump, Past, Record};
use harbor_region::{Channel, Port};
use serde::{Deserialize, Serialize};

const HEADER: &[u8] = b"HARBORDU\x01";
const MARK: &str = "on-air";
/// For the last record of a modem that is closing. One that goes on is another port's by now.
const HANDOVER: Duration = Duration::from_secs(2);
const HANDOVER_LOOKS: u32 = 40;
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
