//! Which frames an RNode has shown to have left.
//!
//! It tells only how long it has sent for in this bin of 7.5 s and the last: each second, and after each burst. So a
//! figure above zero may be all of an earlier burst, and only one that is more than those explain shows a new one.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::Window;

/// The figure for two whole bins.
const WHOLE: u32 = 10_000;
const SPAN: Duration = Window::BIN.saturating_mul(2);
/// A burst that begins this long after a bin's end has had a report between.
const REPORT_WITHIN: Duration = Duration::from_secs(2);

/// A board that reports no airtime shows no frame to have left. The first and the last are those that matter.
const MOST_PRESUMED: usize = 64;

#[derive(Default)]
pub(crate) struct Departures {
    /// When each frame was given that is not yet taken to have left.
    given: VecDeque<Instant>,
    /// The same for those that are, on no evidence, and since when.
    presumed: VecDeque<(Instant, Instant)>,
    /// What was given until then has left.
    shown_until: Option<Instant>,
    share: u16,
    /// By then the bursts that have been seen are out of the figure.
    lapses_at: Instant,
}

impl Departures {
    pub fn handle_given(&mut self, now: Instant) {
        self.given.push_back(now);
    }

    /// The oldest frame is taken to have left.
    pub fn presume_left(&mut self, now: Instant) {
        let unshown = self.given.pop_front().filter(|&given| Some(given) > self.shown_until);
        if unshown.is_some() && self.presumed.len() == MOST_PRESUMED {
            self.presumed.pop_back();
        }
        self.presumed.extend(unshown.map(|given| (given, now)));
    }

    /// Returns the least airtime that is new in the figure.
    pub fn handle_airtime(&mut self, now: Instant, share: u16) -> Duration {
        let before = std::mem::replace(&mut self.share, share);
        let rise = SPAN * u32::from(share.saturating_sub(before)) / WHOLE;
        if share > before {
            // It reads nothing during a burst, so what it was given meanwhile is not in it.
            self.show(now, rise);
            self.lapses_at = now + SPAN;
        } else if share > 0 && now > self.lapses_at {
            // A bin ended under a burst, and took more out of the figure than that added.
            self.show(now, SPAN - REPORT_WITHIN);
        } else if share < before {
            self.lapses_at = self.lapses_at.min(now + Window::BIN);
        }
        rise
    }

    /// A burst began so long ago.
    fn show(&mut self, now: Instant, ago: Duration) {
        let began = Instant::ZERO + (now - Instant::ZERO).saturating_sub(ago);
        self.shown_until = self.shown_until.max(Some(began));
        self.presumed.retain(|&(given, _)| given > began);
    }

    /// When the first frame was taken to have left, of those that it may still hold.
    pub fn presumed_since(&self) -> Option<Instant> {
        self.presumed.front().map(|&(_, since)| since)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::stragglers::Stragglers;

    /// Plays bursts, each with the times at which it is given, begins and ends, in milliseconds. Returns whether the
    /// modem is then taken to hold a frame, and the airtime that was counted again. A burst at `NEVER` stays in it.
    fn play(bursts: &[[u64; 3]]) -> (bool, Duration) {
        let (mut stragglers, mut late) = (Stragglers::new(harbor_modem::UNSEEN_WAIT), Duration::ZERO);
        let (mut departures, bin) = (Departures::default(), Window::BIN.as_millis() as u64);
        for ms in (0..150_000).step_by(10) {
            let now = Instant::from_micros(ms * 1000);
            for burst in bursts.iter().filter(|burst| burst[0] == ms) {
                stragglers.handle_given(now, Duration::from_millis(burst[2] - burst[1]));
                departures.handle_given(now);
                departures.presume_left(now);
            }
            let is_sending = bursts.iter().any(|burst| (burst[1]..burst[2]).contains(&ms));
            if ms % 1000 == 330 && !is_sending || bursts.iter().any(|burst| burst[2] == ms) {
                let counted = bursts.iter().filter(|burst| burst[2] <= ms && burst[2] / bin + 1 >= ms / bin);
                let airtime_ms: u64 = counted.map(|burst| burst[2] - burst[1]).sum();
                let sent = departures.handle_airtime(now, (airtime_ms * u64::from(WHOLE) / (2 * bin)) as u16);
                late += stragglers.handle_sent(now, sent);
            }
        }
        (departures.presumed_since().is_some(), late)
    }

    const NEVER: u64 = 1 << 40;

    /// Of 2,000 runs whose last frame stays in the modem, those in which it is taken to have left. No frame that left is
    /// doubted or counted again.
    fn missed() -> Vec<Vec<[u64; 3]>> {
        let (mut rng, mut missed) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
        for _ in 0..2000 {
            let (mut bursts, mut ms) = (Vec::new(), 0);
            let mut draw = |most: u64| 10 * rng.random_range(0..most / 10);
            for _ in 0..=draw(60) / 10 {
                let given = ms + draw(6000);
                let begins = given + 50 + draw(1000);
                ms = begins + 50 + draw(2000);
                bursts.push([given, begins, ms]);
            }
            assert_eq!(play(&bursts), (false, Duration::ZERO), "{bursts:?}");
            let last_began = bursts[bursts.len() - 1][1];
            bursts.push([last_began + 10 + draw(15_000), NEVER, NEVER]);
            missed.extend((!play(&bursts).0).then_some(bursts));
        }
        missed
    }

    #[test]
    fn no_frame_that_left_is_doubted_and_next_to_all_that_stayed_are() {
        let missed = missed().len();
        assert!((1..60).contains(&missed), "{missed}");
    }

    #[test]
    fn every_frame_that_stays_in_an_rnode_is_doubted_or_counted_again_when_it_leaves() {
        for mut bursts in missed() {
            let stayed = bursts.last_mut().unwrap();
            (stayed[1], stayed[2]) = (stayed[0] + 61_000, stayed[0] + 61_600);
            let late = play(&bursts).1;
            assert!(late.abs_diff(Duration::from_millis(600)) <= SPAN / WHOLE, "{late:?} of {bursts:?}");
        }
    }
}
