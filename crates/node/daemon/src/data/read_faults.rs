//! Reads that have failed while the node ran. Each is a problem until its bytes have been read after all, or deleted.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use harbor_store::FileId;

use crate::problems::Concern;

pub(super) struct ReadFaults {
    concern: Concern,
    /// By file and first byte, where each ends.
    failed: BTreeMap<(FileId, u64), u64>,
}

impl ReadFaults {
    pub fn new(concern: Concern) -> Self {
        Self { concern, failed: BTreeMap::new() }
    }

    pub fn note(&mut self, file: FileId, bytes: Range<u64>, error: &io::Error) {
        self.concern.raise(format_args!("cannot read all of {file}: {error}"));
        self.failed
            .entry((file, bytes.start))
            .and_modify(|end| *end = bytes.end.max(*end))
            .or_insert(bytes.end);
    }

    /// These bytes have been read, or are gone.
    pub fn end(&mut self, file: FileId, bytes: Range<u64>) {
        let starts = (file, bytes.start)..=(file, bytes.end);
        if self.failed.extract_if(starts, |_, end| *end <= bytes.end).count() > 0 && self.failed.is_empty() {
            self.concern.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::problems::Problems;

    #[test]
    fn a_fault_is_listed_until_all_that_failed_is_read_or_gone() {
        let problems = Problems::default();
        let mut faults = ReadFaults::new(problems.concern("store_files", "data"));
        for file in [1, 2] {
            faults.note(FileId(file), 100..200, &io::Error::other("a glitch"));
        }
        for (file, bytes) in [(2, 0..u64::MAX), (1, 100..150), (1, 200..300), (3, 100..200)] {
            faults.end(FileId(file), bytes);
            assert_eq!(problems.list().len(), 1);
        }
        faults.end(FileId(1), 100..200);
        assert!(problems.list().is_empty());
    }
}
