//! A file that only takes up room, so that there is some to be had when the device is full.

use std::fs::File;
use std::io::{self, Read};

use harbor_engine::Reserve;

/// Some thousands of texts.
const WHOLE_BYTES: u64 = 4 << 20;
/// A few commits, with their journal.
const STEP_BYTES: u64 = 128 << 10;
/// A device with less than this to spare counts as full: the largest file might not fit.
const AMPLE_BYTES: u64 = 12 << 20;

pub struct ReserveFile(pub File);

impl ReserveFile {
    fn bytes(&self) -> u64 {
        self.0.metadata().map_or(0, |metadata| metadata.len())
    }

    fn missing_bytes(&self) -> u64 {
        WHOLE_BYTES.saturating_sub(self.bytes())
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.0).map_or(0, |device| device.f_bavail.saturating_mul(device.f_frsize))
    }

    /// Zeros would take no room on a file system that compresses.
    fn fill(&mut self) -> io::Result<u64> {
        io::copy(&mut File::open("/dev/urandom")?.take(self.missing_bytes()), &mut self.0)
    }
}

impl Reserve for ReserveFile {
    fn top_up(&mut self) -> bool {
        self.free_bytes() >= self.missing_bytes() + AMPLE_BYTES && self.fill().is_ok()
    }

    fn left(&self) -> f32 {
        self.bytes() as f32 / WHOLE_BYTES as f32
    }

    fn spend(&mut self) -> bool {
        let Some(left) = self.bytes().checked_sub(1) else { return false };
        // Some file systems hand the room out again only after a sync.
        self.0.set_len(left / STEP_BYTES * STEP_BYTES).and_then(|()| self.0.sync_all()).is_ok()
    }

    fn take_back(&mut self) {
        let _ = self.fill();
    }
}
