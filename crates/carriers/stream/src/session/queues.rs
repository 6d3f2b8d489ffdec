//! What waits for its turn on a link: queues of tickets, and the control messages.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane, Standing};
use harbor_carrier::{Parcel, Ticket};

use super::leaving::Leaving;
use crate::LARGEST_CONTROL_BYTES;

/// Enough to fill a fast link between two drives. The rest of a backlog waits in the node.
pub const MOST_TICKETS: usize = 4096;
/// Enough for the whereabouts of 100,000 residents, which neighbours exchange as a link comes up.
const MOST_CONTROL_BYTES: usize = 16 << 20;
/// A refused lane pauses this long at first, and twice as long each time that it is refused again.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// A lane that is not refused for this long after a pause has no backlog to hold, and starts over.
const QUIET_SPELL: Duration = Duration::from_secs(2);

/// The order of sending. A repair is most often a needless copy of a message whose receipt is late. Were
/// it to go ahead of receipts on a slow link, it would make more of them late.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    Emergency,
    UrgentReceipt,
    Text,
    Receipt,
    TextRepair,
    Bulk,
    BulkRepair,
}

impl Rank {
    pub const ALL: [Self; 7] = [
        Self::Emergency,
        Self::UrgentReceipt,
        Self::Text,
        Self::Receipt,
        Self::TextRepair,
        Self::Bulk,
        Self::BulkRepair,
    ];

    pub fn of(parcel: &Parcel) -> Self {
        let ranks = Self::of_lane(parcel.lane);
        ranks[if parcel.standing == Standing::Repair { ranks.len() - 1 } else { 0 }]
    }

    /// That of first copies, and then that of repairs if it differs.
    pub fn of_lane(lane: Lane) -> &'static [Self] {
        match lane {
            Lane::Emergency => &[Self::Emergency],
            Lane::UrgentReceipt => &[Self::UrgentReceipt],
            Lane::Text => &[Self::Text, Self::TextRepair],
            Lane::Receipt => &[Self::Receipt],
            Lane::Bulk => &[Self::Bulk, Self::BulkRepair],
        }
    }

    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Emergency | Self::UrgentReceipt)
    }
}

#[derive(Default)]
pub struct TicketQueue {
    pub tickets: VecDeque<Ticket>,
    /// The bundle that is partly sent.
    pub leaving: Option<Box<Leaving>>,
    pub paused_until: Instant,
    last_pause: Duration,
}

impl TicketQueue {
    /// A full peer refuses a whole window, which counts once.
    pub fn note_refusal(&mut self, now: Instant) {
        if now >= self.paused_until + QUIET_SPELL {
            self.last_pause = Duration::ZERO;
        }
        if now >= self.paused_until {
            self.last_pause = (self.last_pause * 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            self.paused_until = now + self.last_pause;
        }
    }

    pub fn note_success(&mut self) {
        self.last_pause = Duration::ZERO;
    }
}

#[derive(Default)]
pub struct ControlQueue {
    pub(super) messages: VecDeque<Bytes>,
    bytes: usize,
    /// Control messages are never skipped within a session, so one that can't be queued ends it.
    pub has_overflowed: bool,
}

impl ControlQueue {
    pub fn push(&mut self, message: Bytes) {
        self.has_overflowed |=
            message.len() > LARGEST_CONTROL_BYTES || self.bytes + weight(&message) > MOST_CONTROL_BYTES;
        if !self.has_overflowed {
            self.bytes += weight(&message);
            self.messages.push_back(message);
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        self.messages.pop_front().inspect(|message| self.bytes -= weight(message))
    }
}

fn weight(message: &Bytes) -> usize {
    size_of::<Bytes>() + message.len()
}
