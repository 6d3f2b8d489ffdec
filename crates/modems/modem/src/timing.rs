//! How long each kind of modem takes to notice, to start and to tell.
//!
//! The serial and SPI rates are exact. The rest is assumed, as no hardware was tried, and
//! `harbor radio test` measures it. The lab's profiles play these same numbers.

use std::time::Duration;

use harbor_region::{Channel, ModemKind, Tuning};

/// A LoRa receiver flags a preamble after this many symbols.
const SENSE_SYMBOLS: u32 = 5;
/// Direwolf polls its carrier detect at this rate, and the ideal modem is as quick.
const KISS_SENSE: Duration = Duration::from_millis(10);

/// A fixed part, a part for each byte, and a random part that is uniform up to `jitter`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delay {
    pub fixed: Duration,
    pub each_byte: Duration,
    pub jitter: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// From a frame's start until others notice it.
    pub sense: Duration,
    /// From the decision to send until the first symbol, without sensing.
    pub key_up: Delay,
    /// From any frame's end until a waiting modem starts to count.
    pub clear: Delay,
    /// Each message between a node and its modem.
    pub cable: Delay,
    /// From leaving one dial until it listens on the next.
    pub retune: Delay,
}

impl Delay {
    const fn micros(fixed: u64, each_byte: u64, jitter: u64) -> Self {
        Self {
            fixed: Duration::from_micros(fixed),
            each_byte: Duration::from_micros(each_byte),
            jitter: Duration::from_micros(jitter),
        }
    }

    pub fn least(self, bytes: usize) -> Duration {
        self.fixed + self.each_byte * bytes as u32
    }

    pub fn most(self, bytes: usize) -> Duration {
        self.least(bytes) + self.jitter
    }
}

impl Timing {
    pub(crate) fn of(channel: &Channel) -> Self {
        let sense = channel.lora().map_or(KISS_SENSE, |tuning| Self::sense_at(&tuning));
        let [key_up, clear, cable] = match channel.radio.kind() {
            ModemKind::Ideal | ModemKind::KissAckmode | ModemKind::Kiss | ModemKind::Direwolf => {
                Default::default()
            }
            ModemKind::Sx1262 => [(1000, 4, 1000), (500, 0, 1000), (200, 4, 1000)],
            // Its library restarts the oscillator after each frame, which takes 5 ms.
            ModemKind::MeshCore => [(3000, 5, 2000), (6000, 0, 2000), (1000, 5, 1000)],
            ModemKind::RNode => [(1000, 20, 1000), (500, 0, 1000), (1000, 87, 1000)],
        }
        .map(|(fixed, each_byte, jitter)| Delay::micros(fixed, each_byte, jitter));
        let retune = match channel.radio.kind() {
            // Six short commands on SPI, with the oscillator left running.
            ModemKind::Sx1262 => Delay::micros(1000, 0, 500),
            // Its library leaves reception and starts the oscillator again.
            ModemKind::MeshCore => Delay::micros(10_000, 0, 5000),
            _ => Delay::default(),
        };
        Self { sense, key_up, clear, cable, retune }
    }

    pub fn sense_at(tuning: &Tuning) -> Duration {
        tuning.symbol() * SENSE_SYMBOLS
    }

    /// The shortest slot in which a frame that starts in one slot is sure to be sensed by the next.
    pub fn least_slot(&self, frame_bytes: usize) -> Duration {
        self.sense + self.key_up.most(frame_bytes) + self.clear.jitter
    }
}
