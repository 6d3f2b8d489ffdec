//! How far this node's own machine is behind.
//!
//! A machine that is short of CPU sends its heartbeats late, and reads its peers' late. If that ended sessions, their news
//! and their returned bundles would put it and its neighbours further behind. So it asks both ends of its links for grace.

use std::time::Duration;

use harbor_bundle::Instant;

/// The most that a peer may ask for. A machine that is slower still is better gone round.
pub const MOST_GRACE_S: u8 = 30;
/// A tick meets only a part of one stall in a second, so the longest stalls are several times what it shows.
const GRACE_BY_LATENESS: u32 = 8;
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Lag {
    /// How late the latest tick was, in this spell of [`MEMORY`] and in the one before.
    worst: [Duration; 2],
    spell_ends: Instant,
}

impl Lag {
    pub fn note_tick(&mut self, now: Instant, due: Instant) {
        if now >= self.spell_ends {
            (self.worst, self.spell_ends) = ([Duration::ZERO, self.worst[0]], now + MEMORY);
        }
        self.worst[0] = self.worst[0].max(now - due);
    }

    /// Whole seconds, so a machine that keeps up asks for none.
    pub fn grace_s(&self) -> u8 {
        (self.worst[0].max(self.worst[1]) * GRACE_BY_LATENESS).as_secs().min(MOST_GRACE_S.into()) as u8
    }
}
