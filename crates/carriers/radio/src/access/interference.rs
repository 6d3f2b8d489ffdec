//! Whether the frames that can't be read are somebody else's.
//!
//! One may be a grant to a hidden sender, so ordinary traffic keeps off after it. But some frames of real turns can be
//! read, and a source that never stops would keep texts off for good.

use harbor_bundle::Instant;

use super::Timing;

/// Noise is steady while its gaps are shorter than so many frames, which is longer than anything keeps off after it.
const GAP_FRAMES: u32 = 32;
/// It is foreign once it has gone on for two of the longest turns, with nothing of others' to read.
const PROOF_FRAMES: u32 = 64;
/// The members' turns then resume, and can be read. So that finding stands for this long.
const HOLDS_FRAMES: u32 = 8 * PROOF_FRAMES;

#[derive(Default)]
pub struct Interference {
    /// The first and the last of the steady noise since a frame of another's exchange was read.
    run: Option<(Instant, Instant)>,
    foreign_until: Instant,
}

impl Interference {
    pub fn hear_noise(&mut self, now: Instant, timing: &Timing) {
        let steady = self.run.filter(|&(_, last)| now - last < GAP_FRAMES * timing.frame);
        let first = steady.map_or(now, |(first, _)| first);
        self.run = Some((first, now));
        if now - first > PROOF_FRAMES * timing.frame {
            self.foreign_until = now + HOLDS_FRAMES * timing.frame;
        }
    }

    pub fn hear_others(&mut self) {
        self.run = None;
    }

    pub fn is_foreign(&self, now: Instant) -> bool {
        now < self.foreign_until
    }
}
