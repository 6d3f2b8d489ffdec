//! A [`Disk`] in memory, which loses power, fills up, fails and rots as a real one may.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, FileId};
use crate::log::BLOCK_BYTES;

/// Which operations of a [`MemoryDisk`] fail, until the faults are set again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Faults {
    pub reads: bool,
    /// Appends (after writing half of their bytes), truncations and removals.
    pub writes: bool,
    pub syncs: bool,
}

/// The simulator's disk. It holds each byte once.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    files: BTreeMap<FileId, File>,
    /// Files whose removal a power loss could still undo, oldest first.
    removed: Vec<(FileId, File)>,
    /// How many of `removed` the running sync covers.
    removed_syncing: usize,
    /// What is left for the files beside the reserve.
    capacity_bytes: Option<u64>,
    is_user_quota: bool,
    reserve_bytes: u64,
    shared: Vec<FileId>,
    faults: Faults,
    size_bytes: u64,
    peak_bytes: u64,
    written_bytes: u64,
    syncs: u64,
    power_losses: u64,
}

#[derive(Clone, Debug, Default)]
struct File {
    bytes: Vec<u8>,
    /// The length at the last sync that ended, and at the start of the running one.
    synced_len: usize,
    syncing_len: usize,
    /// Whether the file's name is durable.
    linked: bool,
    /// What failed syncs covered. As on Linux, it still reads well, and no later sync writes it.
    forgotten: Vec<Range<usize>>,
    /// The offsets of blocks that take no room.
    holes: BTreeSet<u64>,
}

impl File {
    fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        for range in self.forgotten.drain(..) {
            self.bytes[range].fill(0);
        }
        let unsynced = self.synced_len..=self.bytes.len();
        let (a, b) = (rng.random_range(unsynced.clone()), rng.random_range(unsynced));
        let hole = a.min(b)..a.max(b);
        match rng.random_range(0..5) {
            0 => self.bytes.truncate(self.synced_len),
            1 => self.bytes.truncate(a),
            2 => self.bytes[hole].fill(0),
            3 => rng.fill_bytes(&mut self.bytes[hole]),
            _ => {}
        }
        self.synced_len = self.bytes.len();
        self.syncing_len = self.bytes.len();
        self.linked = true;
    }
}

impl MemoryDisk {
    /// Starts the sync that the store asked for. It covers no later change.
    pub fn begin_sync(&mut self) {
        self.removed_syncing = self.removed.len();
        for file in self.files.values_mut() {
            file.syncing_len = file.bytes.len();
        }
    }

    /// Ends the running sync, and says whether it succeeded.
    pub fn finish_sync(&mut self) -> bool {
        let succeeded = !self.faults.syncs;
        self.syncs += 1;
        for file in self.files.values_mut().filter(|file| file.syncing_len > file.synced_len) {
            if !succeeded {
                file.forgotten.push(file.synced_len..file.syncing_len);
            }
            file.synced_len = file.syncing_len;
            file.linked |= succeeded;
        }
        let covered = std::mem::take(&mut self.removed_syncing);
        if succeeded {
            self.removed.drain(..covered);
        }
        succeeded
    }

    /// Keeps, drops or tears each unsynced change independently, as the seed decides.
    pub fn power_loss(&mut self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        self.files.retain(|_, file| file.linked || rng.random());
        for (id, file) in self.removed.drain(..) {
            if rng.random() {
                self.files.entry(id).or_insert(file);
            }
        }
        self.removed_syncing = 0;
        self.power_losses += 1;
        self.files.values_mut().for_each(|file| file.lose_power(&mut rng));
        self.size_bytes = self.files.values().map(|file| file.bytes.len() as u64).sum();
    }

    /// A copy of the disk as a power loss would leave it now.
    pub fn snapshot(&self, seed: u64) -> Self {
        let mut copy = self.clone();
        copy.power_loss(seed);
        copy
    }

    /// A healthy copy with every change so far, as a power loss would leave it at best.
    pub fn as_written(&self) -> Self {
        Self { files: self.files.clone(), size_bytes: self.size_bytes, ..Self::default() }
    }

    /// A healthy copy with only the bytes that a sync has made durable.
    pub fn as_synced(&self) -> Self {
        let mut copy = self.as_written();
        copy.files.retain(|_, file| file.linked);
        for file in copy.files.values_mut() {
            file.forgotten.drain(..).for_each(|range| file.bytes[range].fill(0));
            file.bytes.truncate(file.synced_len);
        }
        copy.size_bytes = copy.files.values().map(|file| file.bytes.len() as u64).sum();
        copy
    }

    /// Whether a power loss would leave every file as it is.
    pub fn is_synced(&self) -> bool {
        self.files
            .values()
            .all(|file| file.linked && file.forgotten.is_empty() && file.synced_len == file.bytes.len())
    }

    /// How many syncs have ended, well or not.
    pub fn syncs(&self) -> u64 {
        self.syncs
    }

    pub fn power_losses(&self) -> u64 {
        self.power_losses
    }

    /// Changes one byte, chosen by the seed, unless the disk is empty.
    pub fn corrupt(&mut self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let position = rng.random_range(0..self.size_bytes.max(1)) as usize;
        if let Some(byte) = self.files.values_mut().flat_map(|file| &mut file.bytes).nth(position) {
            *byte ^= rng.random_range(1..=u8::MAX);
        }
    }

    /// Appends fail with [`ErrorKind::StorageFull`] past this size. `None` is no limit.
    pub fn set_capacity(&mut self, capacity_bytes: Option<u64>) {
        (self.capacity_bytes, self.is_user_quota) = (capacity_bytes, false);
    }

    /// The same with [`ErrorKind::QuotaExceeded`], on a disk that says it has a terabyte free.
    pub fn set_user_quota(&mut self, bytes: u64) {
        (self.capacity_bytes, self.is_user_quota) = (Some(bytes), true);
    }

    fn room_bytes(&self) -> Option<u64> {
        self.capacity_bytes.map(|capacity| capacity.saturating_sub(self.used_bytes()))
    }

    /// See [`Disk::is_shared`].
    pub fn share(&mut self, file: FileId) {
        self.shared.push(file);
    }

    pub fn set_faults(&mut self, faults: Faults) {
        self.faults = faults;
    }

    /// The sum of the files' sizes.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The same without their holes, which is what counts against the capacity.
    pub fn used_bytes(&self) -> u64 {
        let holes = self.files.values().map(|file| file.holes.range(..file.bytes.len() as u64).count());
        self.size_bytes.saturating_sub(holes.sum::<usize>() as u64 * u64::from(BLOCK_BYTES))
    }

    /// The most that [`Self::size_bytes`] has been.
    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes
    }

    /// All bytes ever appended.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }
}

fn fail_if(failing: bool) -> io::Result<()> {
    if failing { Err(io::Error::other("simulated disk fault")) } else { Ok(()) }
}

impl Disk for MemoryDisk {
    fn list(&mut self) -> io::Result<Vec<(FileId, u64)>> {
        fail_if(self.faults.reads)?;
        Ok(self.files.iter().map(|(id, file)| (*id, file.bytes.len() as u64)).collect())
    }

    fn append(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        let room = self.room_bytes().unwrap_or(u64::MAX);
        let tried = if self.faults.writes { bytes.len() / 2 } else { bytes.len() };
        let taken = room.min(tried as u64);
        self.files.entry(file).or_default().bytes.extend_from_slice(&bytes[..taken as usize]);
        self.size_bytes += taken;
        self.written_bytes += taken;
        self.peak_bytes = self.peak_bytes.max(self.size_bytes);
        if taken < tried as u64 {
            return Err(
                if self.is_user_quota { ErrorKind::QuotaExceeded } else { ErrorKind::StorageFull }.into()
            );
        }
        fail_if(self.faults.writes)
    }

    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        fail_if(self.faults.reads)?;
        let bytes = &self.files.get(&file).ok_or(ErrorKind::NotFound)?.bytes;
        let wanted = bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(wanted.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn truncate(&mut self, file: FileId, len: u64) -> io::Result<()> {
        fail_if(self.faults.writes)?;
        let file = self.files.get_mut(&file).ok_or(ErrorKind::NotFound)?;
        let len = file.bytes.len().min(len as usize);
        self.size_bytes -= (file.bytes.len() - len) as u64;
        file.bytes.truncate(len);
        file.synced_len = file.synced_len.min(len);
        file.syncing_len = file.syncing_len.min(len);
        file.forgotten.retain_mut(|range| {
            range.end = range.end.min(len);
            range.start < range.end
        });
        Ok(())
    }

    fn punch(&mut self, file: FileId, bytes: Range<u64>) {
        if let Some(file) = self.files.get_mut(&file).filter(|_| !self.faults.writes) {
            file.bytes[bytes.start as usize..bytes.end as usize].fill(0);
            file.holes.extend(bytes.step_by(BLOCK_BYTES as usize));
        }
    }

    fn is_shared(&self, file: FileId) -> bool {
        self.shared.contains(&file)
    }

    fn remove(&mut self, id: FileId) -> io::Result<()> {
        fail_if(self.faults.writes)?;
        if let Some(file) = self.files.remove(&id) {
            self.size_bytes -= file.bytes.len() as u64;
            if file.linked {
                self.removed.push((id, file));
            }
        }
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        if self.is_user_quota { Some(1 << 40) } else { self.room_bytes() }
    }

    fn set_reserve(&mut self, bytes: u64) {
        let whole = self.capacity_bytes.map(|capacity| capacity + self.reserve_bytes);
        let room = whole.map_or(bytes, |whole| whole.saturating_sub(self.used_bytes()));
        self.reserve_bytes = if room >= bytes / 2 { room.min(bytes) } else { 0 };
        self.capacity_bytes = whole.map(|whole| whole - self.reserve_bytes);
    }

    fn draw_reserve(&mut self, bytes: u64, kept_bytes: u64) {
        let drawn = bytes.min(self.reserve_bytes.saturating_sub(kept_bytes));
        self.reserve_bytes -= drawn;
        self.capacity_bytes = self.capacity_bytes.map(|capacity| capacity + drawn);
    }
}
