//! Oldest first, on a channel that no member hears all of.
//!
//! There, a member between two that can't sense each other seldom finds the air clear, and no slot can help it. Its
//! texts grow old while theirs flow. So far newer traffic waits for a lull, which leaves gaps that overlap.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::Due;

use crate::wire::frame::{Body, Frame, Reservation};

/// Waits differ by this much with nobody starved, and then lulls would only waste the air.
const FAR_NEWER: Duration = Duration::from_secs(900);
/// A member that is starved still gets to ask about this often.
const MEMORY: Duration = Duration::from_secs(240);
/// About one turn.
pub const LULL_FRAMES: u32 = 12;

/// When the oldest texts that a neighbour has lately asked to send were due, and when it asked.
#[derive(Default)]
pub struct Seniority(Option<(Due, Instant)>);

impl Seniority {
    /// For another member's frame.
    pub fn hear(&mut self, now: Instant, frame: &Frame) {
        if let Body::Rts { asked: Reservation { lane: Lane::Text, eighths: 1.., .. }, overdue_s, .. } =
            frame.body
        {
            let due = Due(Due::at(now).0.saturating_sub(overdue_s));
            if self.oldest(now).is_none_or(|oldest| due <= oldest.plus(FAR_NEWER / 2)) {
                self.0 = Some((due, now));
            }
        }
    }

    pub fn yields(&self, now: Instant, due: Due) -> bool {
        self.oldest(now).is_some_and(|oldest| due > oldest.plus(FAR_NEWER))
    }

    fn oldest(&self, now: Instant) -> Option<Due> {
        self.0.filter(|&(_, heard_at)| now - heard_at < MEMORY).map(|(due, _)| due)
    }
}
