//! The bytes on disk: file names, and the frames that fill a file. See docs/internals/formats.md.
//!
//! A file has no header that could rot: its name holds the format version, which log it is of, its place
//! there and a secret salt. Each frame's checks are seeded with that salt and the frame's offset. So after
//! damage a reader can try every offset, and nothing inside a record passes for a frame, not even a
//! copy of a true one.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::index::PageCensus;
use crate::{Error, FileId, Key};

/// Version 1 has no name for its log, and a log that began in it stays in it.
const UNNAMED_LOG: u32 = 1;
const VERSION: u32 = 2;
const LOG_NAME_BITS: u32 = 24;
/// The salt of each new file in a log of version 1 ends in this.
const ENROLLED: u16 = 0x0002;
/// A closed file of version 2 has one of these in place of the version, which its length picks.
const CLOSED: Range<u32> = 0x80..0xFF;

/// The frame header: kind 1, key 3, length 3, body check 4, header check 3.
pub const RECORD_OVERHEAD_BYTES: usize = 14;
const CHECKED_HEADER_BYTES: usize = 11;

/// What a 3-byte length allows: twice the largest message.
pub const MAX_RECORD_BYTES: usize = (1 << 24) - 1;

/// What a 3-byte key allows.
pub const MAX_RECORDS: usize = 1 << 24;

const KEY_BYTES: usize = 3;

/// A census entry: a page number and its two masks.
pub const CENSUS_ENTRY_BYTES: usize = 19;

/// What a file's name says.
#[derive(Clone, Copy, Debug)]
pub struct FileName {
    /// The version and the log's name. Each log has keys of its own, so two must never be read as one.
    pub log: u32,
    pub number: u32,
    pub salt: u64,
    /// Once the file has been closed, this stands for `log` in its name. It depends on the file's length at that time.
    closed_head: Option<u32>,
}

impl FileName {
    pub fn new_log(seed: u64) -> u32 {
        VERSION << LOG_NAME_BITS | (xxh3_64_with_seed(b"log", seed) >> (64 - LOG_NAME_BITS)) as u32
    }

    pub fn new(log: u32, number: u32, seed: u64) -> Self {
        let salt = xxh3_64_with_seed(&number.to_le_bytes(), seed);
        let salt = if log == UNNAMED_LOG { salt << 16 | u64::from(ENROLLED) } else { salt };
        Self { log, number, salt, closed_head: None }
    }

    /// Whether it has its name from a release that kept no roll of its files.
    pub fn predates_rolls(self) -> bool {
        self.log == UNNAMED_LOG && self.salt as u16 != ENROLLED && self.closed_head.is_none()
    }

    pub fn parse(file: FileId) -> Result<Self, Error> {
        let (log, closed_head) = match (file.0 >> 96) as u32 {
            log if log == UNNAMED_LOG || log >> LOG_NAME_BITS == VERSION => (log, None),
            head if head >> LOG_NAME_BITS == UNNAMED_LOG => (UNNAMED_LOG, Some(head)),
            head if CLOSED.contains(&(head >> LOG_NAME_BITS)) => (join(VERSION, head), Some(head)),
            version => return Err(Error::Version(version)),
        };
        Ok(Self { log, number: (file.0 >> 64) as u32, salt: file.0 as u64, closed_head })
    }

    pub fn id(self) -> FileId {
        let head = self.closed_head.unwrap_or(self.log);
        FileId(u128::from(head) << 96 | u128::from(self.number) << 64 | u128::from(self.salt))
    }

    fn check(self, offset: u32, bytes: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(bytes, self.salt.wrapping_add(offset.into())).to_le_bytes()
    }
}

/// A name's first byte, and the low three of `rest`.
fn join(first: u32, rest: u32) -> u32 {
    first << LOG_NAME_BITS | (rest % (1 << LOG_NAME_BITS))
}

/// The name for a file that will grow no more, unless it has that already.
///
/// A backup may hold a shorter copy under the old name. Under either name the file has the same place in the same log.
pub fn closed_name(file: FileId, len: u64) -> Option<FileId> {
    let name = FileName::parse(file).ok().filter(|name| name.closed_head.is_none())?;
    let head = match name.log {
        UNNAMED_LOG => join(UNNAMED_LOG, len as u32),
        log => join(CLOSED.start + len as u32 % (CLOSED.end - CLOSED.start), log),
    };
    Some(FileName { closed_head: Some(head), ..name }.id())
}

/// What a file is known by under either of its names.
pub fn identity(file: FileId) -> u128 {
    file.0 % (1 << 96)
}

/// Its [`closed_name`], if a release made it that appended to its files again after a restart.
pub fn inherited_name(file: FileId, len: u64) -> Option<FileId> {
    closed_name(file, len).filter(|_| FileName::parse(file).is_ok_and(FileName::predates_rolls))
}

/// Sorts the files of each log, oldest first.
pub fn log_order(file: FileId) -> impl Ord {
    (FileName::parse(file).ok().map(|name| (name.log, name.number)), file)
}

/// One entry of the log. For each key, the last entry that speaks of it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Record {
        key: Key,
        flagged: bool,
        body: &'a [u8],
    },
    /// Keys whose flag is now set.
    Flags(&'a [u8]),
    /// Keys that are gone.
    Removals(&'a [u8]),
    /// All keys in use and their flags. It makes every earlier list of keys redundant.
    Census(&'a [u8]),
}

/// Bytes that are rare in text and in erased flash, so a search for a frame seldom has to hash.
const RECORD: u8 = 0xF5;
const REMOVALS: u8 = 0xF6;
const CENSUS: u8 = 0xF7;
const FLAGS: u8 = 0xF8;
const FLAGGED_RECORD: u8 = 0xF9;

impl<'a> Frame<'a> {
    fn parts(self) -> (u8, Key, &'a [u8]) {
        match self {
            Self::Record { key, flagged, body } => (if flagged { FLAGGED_RECORD } else { RECORD }, key, body),
            Self::Flags(body) => (FLAGS, Key(0), body),
            Self::Removals(body) => (REMOVALS, Key(0), body),
            Self::Census(body) => (CENSUS, Key(0), body),
        }
    }

    pub fn encoded_len(self) -> usize {
        RECORD_OVERHEAD_BYTES + self.parts().2.len()
    }

    pub fn encode(self, file: FileName, offset: u32, out: &mut Vec<u8>) {
        let (kind, key, body) = self.parts();
        let mut header = [kind; RECORD_OVERHEAD_BYTES];
        header[1..4].copy_from_slice(&to_u24(key.0));
        header[4..7].copy_from_slice(&to_u24(body.len() as u32));
        header[7..11].copy_from_slice(&file.check(offset, body)[..4]);
        let check = file.check(offset, &header[..CHECKED_HEADER_BYTES]);
        header[CHECKED_HEADER_BYTES..].copy_from_slice(&check[..3]);
        out.extend_from_slice(&header);
        out.extend_from_slice(body);
    }

    /// The intact frame that `bytes`, read from this file and offset, start with.
    pub fn decode(file: FileName, offset: u32, bytes: &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<RECORD_OVERHEAD_BYTES>()?;
        let body = rest.get(..from_u24(&header[4..7]) as usize)?;
        let frame = match header[0] {
            kind @ (RECORD | FLAGGED_RECORD) => {
                Self::Record { key: Key(from_u24(&header[1..4])), flagged: kind == FLAGGED_RECORD, body }
            }
            FLAGS => Self::Flags(body),
            REMOVALS => Self::Removals(body),
            CENSUS => Self::Census(body),
            _ => return None,
        };
        let (checked, check) = header.split_at(CHECKED_HEADER_BYTES);
        (file.check(offset, checked)[..3] == *check && file.check(offset, body)[..4] == header[7..11])
            .then_some(frame)
    }
}

/// Every intact frame in a whole file, with its offset. Damage is stepped over a byte at a time.
pub fn frames(file: FileName, bytes: &[u8]) -> impl Iterator<Item = (u32, Frame<'_>)> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let (offset, frame) =
            (next..bytes.len()).find_map(|at| Some((at, Frame::decode(file, at as u32, &bytes[at..])?)))?;
        next = offset + frame.encoded_len();
        Some((offset as u32, frame))
    })
}

pub fn encode_keys(keys: impl Iterator<Item = Key>) -> Vec<u8> {
    keys.flat_map(|key| to_u24(key.0)).collect()
}

pub fn decode_keys(body: &[u8]) -> impl Iterator<Item = Key> {
    body.chunks_exact(KEY_BYTES).map(|key| Key(from_u24(key)))
}

pub fn encode_census(pages: impl Iterator<Item = PageCensus>) -> Vec<u8> {
    let mut body = Vec::new();
    for page in pages {
        body.extend(to_u24(page.number));
        body.extend((u128::from(page.flagged) << 64 | u128::from(page.used)).to_le_bytes());
    }
    body
}

pub fn decode_census(body: &[u8]) -> impl Iterator<Item = PageCensus> {
    let (entries, _) = body.as_chunks::<CENSUS_ENTRY_BYTES>();
    entries.iter().map(|&[a, b, c, masks @ ..]| {
        let masks = u128::from_le_bytes(masks);
        PageCensus { number: from_u24(&[a, b, c]), used: masks as u64, flagged: (masks >> 64) as u64 }
    })
}

fn to_u24(value: u32) -> [u8; 3] {
    let [a, b, c, _] = value.to_le_bytes();
    [a, b, c]
}

fn from_u24(bytes: &[u8]) -> u32 {
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0])
}
