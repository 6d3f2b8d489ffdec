//! Where a message of version 4 or earlier stood. Those numbered their messages anew, in a *series*, after each restore.

use serde::{Deserialize, Serialize};

use super::{Mark, Name, take};
use crate::Discard;
use crate::seal::Print;

/// One for each series that a contact could begin in the longest lifetime.
const MOST_LISTED: usize = 255;
/// In the first byte of a salt.
const IS_LONG: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub series: u64,
    pub number: u32,
    pub print: Print,
}

impl Place {
    /// A series counts as one start, whose name and marks follow from its id.
    pub fn naming(series: u64, number: u32) -> (Mark, Name) {
        let [mark, name] =
            Print::pair(blake3::hash(&series.to_le_bytes())).map(|it| u32::from_le_bytes(it.0));
        (Mark::new(mark).plus(number), Name::new(name))
    }

    /// A replacement that has a salt lists its earlier places after that.
    pub fn take_all(bytes: &mut &[u8]) -> Result<Vec<Self>, Discard> {
        let places: Vec<Self> = take(bytes)?;
        let is_sound =
            places.len() <= MOST_LISTED && places.iter().all(|it| (1..u32::MAX).contains(&it.number));
        is_sound.then_some(places).ok_or(Discard::Malformed)
    }
}

/// It stood where an aside does now. Only a long one names a draft.
pub fn take_salt(bytes: &mut &[u8]) -> Result<Option<[u8; 7]>, Discard> {
    let is_long = bytes.first().is_some_and(|first| first & IS_LONG != 0);
    if is_long { take(bytes).map(Some) } else { take::<[u8; 3]>(bytes).map(|_| None) }
}

pub fn long_salt(mut bytes: [u8; 7]) -> [u8; 7] {
    bytes[0] |= IS_LONG;
    bytes
}
