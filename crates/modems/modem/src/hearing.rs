//! Finds out a receiver that has stopped hearing, though its modem still answers and sends.

use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;

use crate::ModemEvent;

/// A neighbour answers mail at once, so this many frames in a row are seldom all met with silence.
const UNANSWERED_FRAMES: u32 = 8;
/// Frames that are closer count as one, as a broadcast sends many and asks for no answer.
const LEAST_GAP: Duration = Duration::from_secs(5);
/// The neighbours may really be gone, so each reset that doesn't help doubles the wait.
const PATIENCE: Backoff = Backoff::new(Duration::from_secs(60), Duration::from_secs(3600));

/// A fault that only the air shows. A reset may cure it, and only a heard frame proves that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiverFault {
    #[error("the modem never finds the channel clear, so it sends blind and is reset; look for interference")]
    NeverClear,
    #[error("the modem sends but hears nobody, and was reset; check its antenna, and its neighbours")]
    Deaf,
}

pub struct Hearing {
    /// When the first frame left since one was heard, and how many have.
    unanswered: Option<(Instant, u32)>,
    next_counts_at: Instant,
    patience: Backoff,
}

impl Default for Hearing {
    fn default() -> Self {
        Self { unanswered: None, next_counts_at: Instant::ZERO, patience: PATIENCE }
    }
}

impl Hearing {
    /// It outlives the resets that it asks for.
    pub fn handle_event(&mut self, now: Instant, event: &ModemEvent) -> Result<(), ReceiverFault> {
        match event {
            ModemEvent::Heard(_) => *self = Self::default(),
            ModemEvent::Left if now >= self.next_counts_at => {
                self.next_counts_at = now + LEAST_GAP;
                let (since, frames) = self.unanswered.get_or_insert((now, 0));
                *frames += 1;
                if *frames >= UNANSWERED_FRAMES && now - *since >= self.patience.wait() {
                    self.unanswered = None;
                    self.patience.fail();
                    return Err(ReceiverFault::Deaf);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a modem that sends every 5 s for an hour is reset.
    fn resets(hears_every_s: u64) -> Vec<u64> {
        let mut hearing = Hearing::default();
        let mut is_reset = |second: u64| {
            let now = Instant::ZERO + Duration::from_secs(second);
            if second.is_multiple_of(hears_every_s) {
                assert_eq!(hearing.handle_event(now, &ModemEvent::Heard("frame".into())), Ok(()));
            }
            hearing.handle_event(now, &ModemEvent::Left).is_err()
        };
        (0..3600).step_by(5).filter(|&second| is_reset(second)).collect()
    }

    #[test]
    fn a_broadcast_after_a_lull_resets_no_modem() {
        let mut hearing = Hearing::default();
        for ms in [0].into_iter().chain((62_000..87_000).step_by(600)) {
            let now = Instant::ZERO + Duration::from_millis(ms);
            assert_eq!(hearing.handle_event(now, &ModemEvent::Left), Ok(()));
        }
    }

    #[test]
    fn a_modem_that_hears_nobody_is_reset_ever_less_often() {
        assert_eq!(resets(u64::MAX), [60, 185, 430, 915, 1880]);
        assert_eq!(resets(55), [0; 0]);
    }
}
