//! The reservations that overheard frames make, as in the network allocation vector of 802.11.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};

use super::Timing;
use crate::wire::Member;
use crate::wire::frame::{Body, Frame, Progress};

/// A turn that can be heard keeps the channel for so many frames after each, so one lost frame doesn't end it.
const RENEWED_FRAMES: u32 = 2;

/// The exchange that a frame is part of.
#[derive(Clone, Copy)]
pub struct Exchange {
    pub lane: Lane,
    /// Of the batch.
    pub sender: Member,
    /// For how much longer it needs the channel. Zero if it is over.
    pub lasts: Duration,
    /// The next frame is an answer, and so short.
    pub polls: bool,
    /// A deputy may give that answer.
    pub has_deputy: bool,
}

#[derive(Default)]
pub struct Nav {
    /// Another member has an exchange under way, on which urgent frames can cut in.
    sensed: (Member, Instant),
    /// A neighbour awaits frames that this modem can't sense, and so would spoil.
    hidden: (Member, Instant),
}

impl Exchange {
    /// `None` for a frame that asks and grants nothing.
    pub fn of(frame: &Frame, timing: &Timing) -> Option<Self> {
        let Timing { frame: full, answer, control, .. } = *timing;
        let (lane, sender, lasts) = match frame.body {
            Body::Empty => return None,
            // It has a booking of its own.
            Body::Herald(herald) => (herald.lane, frame.from, Duration::ZERO),
            // Its addressee is often away, and a grant would be sensed.
            Body::Rts { asked, .. } if asked.aside.is_some() => (asked.lane, frame.from, timing.slot),
            Body::Rts { asked, .. } => (asked.lane, frame.from, answer + control),
            // A side turn leaves the channel free, or has a booking of its own.
            Body::Cts { granted, .. } if granted.eighths == 0 || granted.aside.is_some() => {
                (granted.lane, frame.to, Duration::ZERO)
            }
            Body::Cts { granted, .. } => (granted.lane, frame.to, granted.lasts(full) + answer),
            Body::Data { lane, poll: None, .. } => (lane, frame.from, RENEWED_FRAMES * full + answer),
            Body::Data { lane, .. } => (lane, frame.from, answer + timing.disk_wait(lane) + control),
            Body::Ack { lane, progress: Progress::Partial(received), .. }
                if received.gaps() > 0 || lane.is_urgent() =>
            {
                (lane, frame.to, full * received.gaps().max(1) + control + answer)
            }
            Body::Ack { lane, .. } => (lane, frame.to, Duration::ZERO),
        };
        Some(Self { lane, sender, lasts, polls: frame.body.polls(), has_deputy: frame.deputy_tag.is_some() })
    }
}

impl Nav {
    /// Each frame of a turn that can be heard renews its reservation, so a turn that stops soon loses it.
    pub fn reserve(
        &mut self,
        now: Instant,
        me: Member,
        Exchange { sender, lasts, .. }: Exchange,
        timing: &Timing,
    ) {
        // A request between another's frames comes to nothing.
        if !self.is_taken(now, sender) {
            self.sensed = (
                sender,
                if sender == me {
                    now
                } else {
                    now + lasts.min(RENEWED_FRAMES * timing.frame + timing.answer)
                },
            );
        }
    }

    /// The latest word on a sender's exchange stands, even if it ends the reservation early.
    pub fn reserve_hidden(&mut self, sender: Member, until: Instant) {
        if sender == self.hidden.0 || until > self.hidden.1 {
            self.hidden = (sender, until);
        }
    }

    pub fn is_taken(&self, now: Instant, except_by: Member) -> bool {
        now < self.sensed.1 && self.sensed.0 != except_by
    }

    pub fn sensed_until(&self) -> Instant {
        self.sensed.1
    }

    pub fn hidden_until(&self) -> Instant {
        self.hidden.1
    }
}
