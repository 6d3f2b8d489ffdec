//! A file that only takes up room, so that there is some to be had when the device is full.

use std::fs::File;
use std::io::{self, Read};

use harbor_engine::Reserve;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

/// Some thousands of texts.
const WHOLE_BYTES: u64 = 4 << 20;
/// A few commits, with their journal.
const STEP_BYTES: u64 = 128 << 10;
/// A device with less than this to spare counts as full: the largest file might not fit.
const AMPLE_BYTES: u64 = 12 << 20;

pub struct ReserveFile {
    file: File,
    /// Room has been short in this run, so the device's word that it has some is no longer enough.
    was_short: bool,
}

impl ReserveFile {
    pub fn new(file: File) -> Self {
        Self { file, was_short: false }
    }

    fn bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.len())
    }

    fn missing_bytes(&self) -> u64 {
        WHOLE_BYTES.saturating_sub(self.bytes())
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.file).map_or(0, |device| device.f_bavail.saturating_mul(device.f_frsize))
    }

    /// A user's quota does not show in what is free, so this takes the room for a moment. Not every file system can.
    fn is_refused(&self, more_bytes: u64) -> bool {
        let bytes = self.bytes();
        let outcome = fallocate(&self.file, FallocateFlags::KEEP_SIZE, bytes, more_bytes);
        let _ = self.file.set_len(bytes);
        matches!(outcome, Err(Errno::DQUOT | Errno::NOSPC))
    }

    /// Zeros would take no room on a file system that compresses.
    fn fill(&mut self) -> io::Result<u64> {
        io::copy(&mut File::open("/dev/urandom")?.take(self.missing_bytes()), &mut self.file)
    }
}

impl Reserve for ReserveFile {
    fn top_up(&mut self) -> bool {
        let wanted_bytes = self.missing_bytes() + AMPLE_BYTES;
        self.free_bytes() >= wanted_bytes
            && !(self.was_short && self.is_refused(wanted_bytes))
            && self.fill().is_ok()
    }

    fn left(&self) -> f32 {
        self.bytes() as f32 / WHOLE_BYTES as f32
    }

    fn spend(&mut self) -> bool {
        let Some(left) = self.bytes().checked_sub(1) else { return false };
        // Some file systems hand the room out again only after a sync.
        self.file.set_len(left / STEP_BYTES * STEP_BYTES).and_then(|()| self.file.sync_all()).is_ok()
    }

    fn is_in_database(&self) -> bool {
        false
    }

    fn take_back(&mut self) {
        self.was_short = true;
        let _ = self.fill();
    }
}
