//! Finds out a receiver that has stopped hearing, though its modem still answers and sends.

use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;

use crate::{ModemCommand, ModemEvent};

/// A neighbour answers mail at once, so this many frames in a row are seldom all met with silence.
const UNANSWERED_FRAMES: u32 = 8;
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
    /// Long frames are mostly pieces, which ask for no answer. A node that gets none soon sends short probes.
    is_sending_long: bool,
    patience: Backoff,
}

impl Default for Hearing {
    fn default() -> Self {
        Self { unanswered: None, is_sending_long: false, patience: PATIENCE }
    }
}

impl Hearing {
    pub fn handle_command(&mut self, command: &ModemCommand, frame_bytes: usize) {
        if let ModemCommand::Transmit(frame) | ModemCommand::Replace(frame) = command {
            self.is_sending_long = frame.len() > frame_bytes * 3 / 4;
        }
    }

    /// It outlives the resets that it asks for.
    pub fn handle_event(&mut self, now: Instant, event: &ModemEvent) -> Result<(), ReceiverFault> {
        match event {
            ModemEvent::Heard(..) => (self.unanswered, self.patience) = (None, PATIENCE),
            ModemEvent::Left if !self.is_sending_long => {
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
                assert_eq!(hearing.handle_event(now, &ModemEvent::Heard("frame".into(), None)), Ok(()));
            }
            hearing.handle_event(now, &ModemEvent::Left).is_err()
        };
        (0..3600).step_by(5).filter(|&second| is_reset(second)).collect()
    }

    #[test]
    fn a_long_broadcast_resets_no_modem() {
        let mut hearing = Hearing::default();
        for second in 0..300 {
            hearing.handle_command(&ModemCommand::Transmit(vec![0; 190].into()), 200);
            let now = Instant::ZERO + Duration::from_secs(second);
            assert_eq!(hearing.handle_event(now, &ModemEvent::Left), Ok(()));
        }
    }

    #[test]
    fn a_modem_that_hears_nobody_is_reset_ever_less_often() {
        assert_eq!(resets(u64::MAX), [60, 185, 430, 915, 1880]);
        assert_eq!(resets(55), [0; 0]);
    }
}
