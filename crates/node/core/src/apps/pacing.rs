//! How many texts may be between their admission and their "saved".
//!
//! That word waits only a moment for the mirror. So in a flood it is admission that waits, while the texts are still in their
//! apps. As in TCP, the window grows with each copy that is in time, and shrinks when one is late.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;

/// The least, the first and the greatest.
const WINDOWS: [usize; 3] = [32, 128, 2048];
/// By then an admitted text has been called saved, unless its app has not submitted it.
const PLACE_LIFE: Duration = Duration::from_millis(500);
/// The copies that are late together shrink the window once.
const SHRINK_EVERY: Duration = Duration::from_millis(250);

pub struct Pacing {
    /// When each place in the window was taken, oldest first.
    taken: VecDeque<Instant>,
    window: usize,
    next_shrink: Instant,
    /// A mirror that is dead, or too far ever to be in time, is no reason to wait.
    pub has_quick_mirror: bool,
}

impl Default for Pacing {
    fn default() -> Self {
        Self {
            taken: VecDeque::new(),
            window: WINDOWS[1],
            next_shrink: Instant::ZERO,
            has_quick_mirror: false,
        }
    }
}

impl Pacing {
    pub fn take_place(&mut self, now: Instant) -> bool {
        while self.taken.pop_front_if(|taken| *taken + PLACE_LIFE <= now).is_some() {}
        let has_room = self.next_room() <= now;
        self.taken.extend((has_room && self.has_quick_mirror).then_some(now));
        has_room
    }

    pub fn next_room(&self) -> Instant {
        let blocking = self.taken.len().checked_sub(self.window).filter(|_| self.has_quick_mirror);
        blocking.map_or(Instant::ZERO, |place| self.taken[place] + PLACE_LIFE)
    }

    /// An app has been told that a message is saved.
    pub fn note_saved(&mut self, now: Instant, is_copy_late: bool) {
        if is_copy_late && self.next_shrink <= now && self.taken.len() >= WINDOWS[0] {
            (self.window, self.next_shrink) = ((self.window / 2).max(WINDOWS[0]), now + SHRINK_EVERY);
        } else if !is_copy_late && self.taken.len() >= self.window {
            self.window = (self.window + 1).min(WINDOWS[2]);
        }
        self.taken.pop_front();
    }
}
