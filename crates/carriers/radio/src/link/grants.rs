//! What a neighbour has done with its grants. Anyone can replay a request, and each grant silences hidden members.

use crate::wire::frame::Reservation;

/// Loss seldom wastes so many in a row.
const MOST_UNUSED: u32 = 4;

#[derive(Default)]
pub struct Grants {
    unused: u32,
}

impl Grants {
    /// After too many in vain, a neighbour may send one frame, for which next to no time is kept free.
    pub fn limit(&mut self, granted: Reservation) -> Reservation {
        self.unused = self.unused.saturating_add((granted.eighths > 0).into());
        let most = if self.unused > MOST_UNUSED { 1 } else { u16::MAX };
        Reservation { eighths: granted.eighths.min(most), ..granted }
    }

    /// A herald may be a replay too. After too many in vain, none is followed until a frame has come at home.
    pub fn follows_herald(&mut self) -> bool {
        self.unused = self.unused.saturating_add(1);
        self.unused <= 2 * MOST_UNUSED
    }

    pub fn note_use(&mut self) {
        self.unused = 0;
    }
}
