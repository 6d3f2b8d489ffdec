//! Keeps two replicas of a table alike, over a way that may lose, repeat and reorder messages.
//!
//! Each side has a [`Peer`] for the other. When they meet they compare digests, and send each other the rows that differ.
//! After that each sends the rows that have changed, until the other acknowledges them. A row always travels as it
//! stands when it leaves, so taking one in must be a join: twice is the same as once.
//!
//! There is no I/O here, and no clock. The table stays with its owner, who decides what a row, or its absence, means.

mod changed;
mod compare;
mod message;
mod peer;
mod slices;

use std::time::Duration;

use bytes::Bytes;

pub use changed::Turn;
pub use message::Message;
pub use peer::{Heard, Peer};

/// The rows that a replica shares with one peer. Of those that wait in one [`Turn`], the least name goes first.
pub trait Table<Name> {
    /// Each row's name and a hash of its value, in any order. It is asked for only when two replicas compare.
    fn prints(&self) -> Vec<(Name, u64)>;

    /// Those from one name up to another, and perhaps more. A large table should not work out all for each list.
    fn prints_between(&self, _from: Option<Name>, _before: Option<Name>) -> Vec<(Name, u64)> {
        self.prints()
    }

    /// `None` tells the peer that there is no such row here.
    fn value(&mut self, name: Name) -> Option<Bytes>;
}

/// How hard a way may be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// A message takes no row that would make it longer than about this. A larger row goes alone, or if it is bulk in slices.
    pub message_bytes: usize,
    /// Messages that may wait for their acknowledgements at once.
    pub most_under_way: usize,
    /// For an acknowledgement. The wait doubles while none comes.
    pub first_wait: Duration,
    pub longest_wait: Duration,
}

impl Pace {
    /// For IP, which loses a message only when a link drops.
    pub const LINK: Self = Self {
        message_bytes: 16 << 10,
        most_under_way: 16,
        first_wait: Duration::from_secs(2),
        longest_wait: Duration::from_secs(60),
    };
}

/// A hash of a value, for [`Table::prints`].
pub fn print(value: &[u8]) -> u64 {
    let hash = blake3::hash(value);
    u64::from_le_bytes(std::array::from_fn(|place| hash.as_bytes()[place]))
}
