//! What the store needs from a disk: a flat folder of append-only files.

mod file;
mod memory;

use std::ffi::OsStr;
use std::ops::Range;
use std::{fmt, io};

pub use file::{FileDisk, Settled, SyncJob, is_named};
pub use memory::{Faults, MemoryDisk};

/// A file's name. It means nothing to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId(pub u128);

impl FileId {
    /// The reverse of its display.
    pub fn parse(name: &OsStr) -> Option<Self> {
        let file = Self(u128::from_str_radix(name.to_str()?.strip_suffix(".log")?, 16).ok()?);
        (name == file.to_string().as_str()).then_some(file)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:032x}.log", self.0)
    }
}

/// A folder of append-only files. Calls return at once, as from a page cache.
///
/// Syncing is the driver's job, so it is not in the trait. When [`crate::Store::drive`] asks, the
/// driver makes every earlier change durable, creations and removals included.
pub trait Disk {
    /// Every file and its length in bytes, in any order.
    fn list(&mut self) -> io::Result<Vec<(FileId, u64)>>;

    /// Adds to the end of a file, creating it if need be. A failure may leave part of the bytes.
    fn append(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()>;

    /// Fills the whole buffer from this offset.
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Cuts a file down to this length.
    fn truncate(&mut self, file: FileId, len: u64) -> io::Result<()>;

    /// Frees these whole blocks of a file, which then read as zeros. Not every disk can.
    fn punch(&mut self, _file: FileId, _bytes: Range<u64>) {}

    /// Whether another name keeps this file for bytes that the store takes for waste. It must then not be cut.
    fn is_shared(&self, _file: FileId) -> bool {
        false
    }

    /// Deletes a file. One that does not exist is no error.
    fn remove(&mut self, file: FileId) -> io::Result<()>;

    /// Succeeds if the disk takes writes, and all that it held at the opening is durable. The store
    /// calls it after reading the log, and before each new try while it is failing.
    fn mend(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// What appends could take now, if that is known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// Sets this much room aside, so that neither appends nor other programs take it. If there is less, it takes
    /// all that there is, unless that is under half. Zero gives it up.
    fn set_reserve(&mut self, _bytes: u64) {}

    /// Gives up so much of the reserve, or what it has beyond `kept_bytes`.
    fn draw_reserve(&mut self, _bytes: u64, _kept_bytes: u64) {}
}
