//! The two schemes of channel access. Both send the same frames, and differ in who times them.
//!
//! A modem that says when each frame has left gets [`Slotted`]: one frame at a time, each in its own slot.
//! Any other gets [`Bursts`]: the host times every wait, and then hands over a whole turn.

mod bursts;
mod slotted;

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_carrier::Backlog;
use harbor_modem::Spec;

use self::bursts::Bursts;
use self::slotted::Slotted;
use super::schedule::Bid;
use super::{Given, Shared, Station};
use crate::access::contention::Claim;
use crate::access::{Priority, Timing};
use crate::wire::frame::Frame;

/// When a frame goes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Slot {
    /// After each busy spell.
    pub wait: Duration,
    /// If the channel stays clear.
    pub at: Instant,
    /// Until then it must be kept back.
    pub opens_at: Instant,
}

/// What a station must allow for in choosing and repeating its turns.
#[derive(Clone, Copy)]
pub(super) struct Traits {
    /// An urgent frame can go between two frames of another's turn.
    pub can_cut_in: bool,
    /// A frame can be taken back in time for a deputy to answer only if the addressee doesn't.
    pub has_deputies: bool,
    /// Of one turn.
    pub most_frames: u32,
    /// Frames of this priority go even while the answer to another is awaited.
    pub shares_turn: Option<Priority>,
    /// Polls are also missed for reasons of timing, so it takes this many times as many to doubt a neighbour.
    pub miss_allowance: u32,
    /// A round's slots are this many times as long as others, so it takes as many times the crowd to be worth one.
    pub round_stretch: u32,
    /// It tells of frames that it can't read, and a grant that would be late can be taken back.
    pub can_keep_beat: bool,
}

pub(super) trait Scheme: Sync {
    fn timing(&self, spec: &Spec) -> Timing;

    fn traits(&self, spec: &Spec) -> Traits;

    fn slot(&self, station: &Station, now: Instant, claim: Claim) -> Slot;

    /// Whether the turn should win the channel with an empty frame first.
    fn opens_empty(&self, station: &Station, now: Instant, bid: Bid) -> bool;

    /// Deals with what the modem has, and gives whether it should get the frame that is ready.
    fn make_room(
        &self,
        station: &mut Station,
        now: Instant,
        ready: Option<(Bid, Slot)>,
        backlog: &dyn Backlog,
    ) -> bool;

    /// Hands a frame to the modem, and gives whether another may follow at once.
    fn give(
        &self,
        station: &mut Station,
        now: Instant,
        frame: (Bytes, Given),
        slot: Slot,
        shared: &mut Shared,
    ) -> bool;

    fn handle_left(&self, station: &mut Station, now: Instant, given: &Given, shared: &mut Shared);

    /// Another member's frame has ended, which took this long.
    fn handle_heard(&self, station: &mut Station, frame: &Frame, airtime: Duration);

    /// How much later than usual an answer may come from a neighbour that has missed so many.
    fn answer_slack(&self, station: &Station, now: Instant, misses: u32) -> Duration;

    /// Whether a batch of one frame is better sent again than asked after.
    fn repeats_unasked(&self, timing: &Timing, lane: Lane, airtime: Duration) -> bool;
}

pub(super) fn of(spec: &Spec) -> &'static dyn Scheme {
    if spec.reports_end() { &Slotted } else { &Bursts }
}
