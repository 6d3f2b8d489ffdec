//! Reads the log at opening: once to learn which records stand, and once to hand them over.
//!
//! A torn end and a rotten byte are treated alike: whatever is not an intact frame is skipped.

use super::Strays;
use crate::format::{self, FileName, Frame};
use crate::index::{Index, Place};
use crate::log::Log;
use crate::{Disk, Error, Key};

/// Fills an empty log with the disk's files. Returns the index, and how many bytes were damaged.
///
/// None of them is ever appended to. An append could complete a torn frame by chance, and a backup that was copied back
/// over the file would cut it off.
pub fn rebuild_index<D: Disk>(log: &mut Log<D>) -> Result<(Index, u64), Error> {
    let mut files = log.disk.list()?;
    if let Some(file) = Strays::among(files.clone(), &[])?.all().next() {
        return Err(Error::ForeignFile(file));
    }
    files.sort_unstable_by_key(|&(file, _)| format::log_order(file));
    let mut index = Index::default();
    let mut damaged_bytes = 0;
    let mut bytes = Vec::new();
    for (file, len) in files {
        let name = FileName::parse(file)?;
        bytes.resize(len as usize, 0);
        log.disk.read_at(file, 0, &mut bytes)?;
        log.adopt(name, len as u32);
        let intact_bytes = apply_file(log, &mut index, name, &bytes);
        damaged_bytes += len - intact_bytes;
    }
    index.iter().for_each(|(_, place)| log.hold(place));
    Ok((index, damaged_bytes))
}

/// Returns how many of the bytes were in intact frames.
fn apply_file<D: Disk>(log: &mut Log<D>, index: &mut Index, name: FileName, bytes: &[u8]) -> u64 {
    let mut intact_bytes = 0;
    // Checking all frames first lets the cache misses in the index overlap.
    let frames: Vec<_> = format::frames(name, bytes).collect();
    for (offset, frame) in frames {
        let len = frame.encoded_len() as u32;
        intact_bytes += u64::from(len);
        log.note(name.number, frame);
        match frame {
            Frame::Record { key, flagged, .. } => {
                index.insert(key, Place { segment: name.number, offset, len });
                index.set_flag(key, flagged);
            }
            Frame::Flags(list) => {
                for key in format::decode_keys(list) {
                    index.set_flag(key, true);
                }
            }
            Frame::Removals(list) => {
                for key in format::decode_keys(list) {
                    index.remove(key);
                }
            }
            Frame::Census(census) => index.apply_census(format::decode_census(census)),
        }
    }
    intact_bytes
}

/// Shows each record that the index points to, in the log's order.
pub fn replay<D: Disk>(
    log: &mut Log<D>,
    index: &Index,
    mut show: impl FnMut(Key, &[u8]),
) -> Result<(), Error> {
    let mut bytes = Vec::new();
    for (&number, segment) in log.segments.iter().filter(|(_, segment)| segment.live_bytes > 0) {
        bytes.resize(segment.len() as usize, 0);
        log.disk.read_at(segment.name.id(), 0, &mut bytes)?;
        let records = format::frames(segment.name, &bytes).filter_map(|(offset, frame)| match frame {
            Frame::Record { key, body, .. } => Some((offset, key, body)),
            _ => None,
        });
        let mut records: Vec<_> = records.collect();
        records.retain(|(offset, key, _)| {
            index.get(*key).is_some_and(|at| (at.segment, at.offset) == (number, *offset))
        });
        records.into_iter().for_each(|(_, key, body)| show(key, body));
    }
    Ok(())
}
