//! Reads round a card's bad blocks, so that they cost only the records in them.

use std::io;

use harbor_store::{Disk, FileId};

/// The page cache fails a page at a time.
pub(super) const BLOCK_BYTES: usize = 4096;

/// Fills what can't be read with zeros, which the store skips like any damage.
///
/// It fails if the disk takes no write either. The whole disk may then be away, and what looked
/// lost would be deleted when it came back.
pub(super) fn read(disk: &mut impl Disk, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let mut lost = None;
    for (at, block) in (offset..).step_by(BLOCK_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES)) {
        if let Err(error) = disk.read_at(file, at, block) {
            block.fill(0);
            lost = Some(error);
        }
    }
    lost.map_or(Ok(()), |error| disk.mend().map_err(|_| error))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every byte is 7, and the second block is bad.
    struct Card {
        is_there: bool,
    }

    impl Disk for Card {
        fn read_at(&mut self, _: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            buffer.fill(7);
            if offset == BLOCK_BYTES as u64 { Err(io::Error::other("bad block")) } else { Ok(()) }
        }
        fn mend(&mut self) -> io::Result<()> {
            if self.is_there { Ok(()) } else { Err(io::Error::other("gone")) }
        }
        fn list(&mut self) -> io::Result<Vec<(FileId, u64)>> {
            unreachable!()
        }
        fn append(&mut self, _: FileId, _: &[u8]) -> io::Result<()> {
            unreachable!()
        }
        fn truncate(&mut self, _: FileId, _: u64) -> io::Result<()> {
            unreachable!()
        }
        fn remove(&mut self, _: FileId) -> io::Result<()> {
            unreachable!()
        }
    }

    #[test]
    fn a_bad_block_costs_itself_but_a_dead_disk_is_an_error() {
        let mut bytes = vec![1; 2 * BLOCK_BYTES + 5];
        assert!(read(&mut Card { is_there: true }, FileId(1), 0, &mut bytes).is_ok());
        assert_eq!(bytes, [vec![7; BLOCK_BYTES], vec![0; BLOCK_BYTES], vec![7; 5]].concat());
        assert!(read(&mut Card { is_there: false }, FileId(1), 0, &mut bytes).is_err());
    }
}
