//! A board is cut into eight parts by the start of its slots, and each part into eight again. Two nodes that agree need one
//! short message to say so, however many notices they hold.

use harbor_notice::{Board, Signed, Slot};
use serde::{Deserialize, Serialize};

pub const FANOUT: usize = 8;
const LEVEL_BITS: u32 = FANOUT.ilog2();

/// Of the ids in a part, and zero for an empty one. Eight fit the smallest frame.
pub type Digest = [u8; 3];
/// The start of a slot.
pub type Tag = [u8; 4];

/// A one, and then the first bits of the slots in a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path(u16);

/// Enough of a notice to tell which of two versions is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub tag: Tag,
    pub rank: (u32, [u8; 2]),
}

impl Line {
    pub fn of(signed: &Signed) -> Self {
        let (rank_s, id) = signed.rank();
        Self { tag: std::array::from_fn(|at| signed.slot.0[at]), rank: (rank_s, [id.0[0], id.0[1]]) }
    }
}

impl Path {
    pub const ROOT: Self = Self(1);

    pub fn is_sound(self) -> bool {
        self.0.checked_ilog2().is_some_and(|bits| bits % LEVEL_BITS == 0)
    }

    /// The smallest parts have none.
    pub fn children(self) -> Option<[Self; FANOUT]> {
        let first = self.0.checked_mul(FANOUT as u16)?;
        Some(std::array::from_fn(|place| Self(first + place as u16)))
    }

    pub fn notices(self, board: &Board) -> impl Iterator<Item = &Signed> {
        let bits = self.0.ilog2();
        let first = u128::from(self.0).checked_shl(u128::BITS - bits).unwrap_or(0);
        board.within(Slot(first.to_be_bytes())..=Slot((first | (u128::MAX >> bits)).to_be_bytes()))
    }

    pub fn digest(self, board: &Board) -> Digest {
        self.notices(board).fold(Digest::default(), |sum, it| std::array::from_fn(|at| sum[at] ^ it.id.0[at]))
    }
}

pub fn tagged(board: &Board, tag: Tag) -> impl Iterator<Item = &Signed> {
    let slot = |fill| Slot(std::array::from_fn(|at| tag.get(at).copied().unwrap_or(fill)));
    board.within(slot(0)..=slot(u8::MAX))
}
