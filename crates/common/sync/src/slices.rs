//! A row of bulk that is too large for a message of its way goes in slices, so that other rows can pass between them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// No longer row is put together.
const LONGEST_ROW_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The number of the batch that had its row's first slice.
    first: u64,
    offset: u32,
    pub is_last: bool,
    bytes: Bytes,
}

/// The row that is partly sent, as it stood when it began to leave.
pub struct Leaving<Name> {
    pub name: Name,
    first: u64,
    offset: u32,
    rest: Bytes,
}

impl<Name> Leaving<Name> {
    pub fn new(name: Name, first: u64, value: Bytes) -> Self {
        Self { name, first, offset: 0, rest: value }
    }

    pub fn cut(&mut self, most_bytes: usize) -> Slice {
        let (bytes, offset) = (self.rest.split_to(most_bytes.min(self.rest.len())), self.offset);
        self.offset += bytes.len() as u32;
        Slice { first: self.first, offset, is_last: self.rest.is_empty(), bytes }
    }
}

/// The row that has partly come.
#[derive(Default)]
pub struct Arriving {
    /// The run and the number of its first batch.
    first: ([u8; 8], u64),
    bytes: Vec<u8>,
}

impl Arriving {
    /// False if an earlier slice of its row is missing.
    pub fn add(&mut self, run: [u8; 8], slice: &Slice) -> bool {
        if slice.offset == 0 {
            *self = Self { first: (run, slice.first), bytes: Vec::new() };
        }
        let follows = self.first == (run, slice.first)
            && self.bytes.len() == slice.offset as usize
            && self.bytes.len() < LONGEST_ROW_BYTES;
        if follows {
            self.bytes.extend(&slice.bytes);
        }
        follows
    }

    pub fn finish(&mut self) -> Bytes {
        std::mem::take(self).bytes.into()
    }
}
