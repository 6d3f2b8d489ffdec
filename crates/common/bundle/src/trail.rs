//! What a bundle has met between counties. No county hears of another's faults, so its mail carries what it needs of them.

use std::num::{NonZeroU8, NonZeroU32};

use harbor_region::CountyCode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Trail {
    /// The borders that it has crossed since it last set out.
    pub crossings: u8,
    /// A county on its way had no fiber for it, so none after that counts on any.
    pub is_overland: bool,
    /// The counties that could bring it no nearer to its target, in order. No later way passes through them.
    pub dead_ends: [Option<CountyCode>; 3],
    /// The least distance that it has been from its target, since the last two changed. A way to a border may pass a
    /// node that is further off, and that must not choose a border which leads back.
    pub nearest: Option<NonZeroU32>,
    /// The neighbour that handed it to this county, by its row in this county's plan. It is not worth its bits on a disk.
    pub brought_by: Option<NonZeroU8>,
}

impl Trail {
    pub const NONE: Self =
        Self { crossings: 0, is_overland: false, dead_ends: [None; 3], nearest: None, brought_by: None };

    pub fn is_imported(self) -> bool {
        self.crossings > 0
    }

    /// Whether it is too short to be a loop.
    pub fn is_short(self) -> bool {
        self.crossings < 3
    }

    /// For a bundle that sets out again, or for another target.
    pub fn afresh(self) -> Self {
        Self { crossings: self.crossings.min(1), brought_by: self.brought_by, ..Self::NONE }
    }

    /// `None` if it has met too many.
    pub fn with_dead_end(mut self, county: CountyCode) -> Option<Self> {
        *self.dead_ends.iter_mut().find(|it| it.is_none_or(|it| it == county))? = Some(county);
        Some(self)
    }
}
