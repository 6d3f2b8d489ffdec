//! What a request and its grant say of a side turn.

use std::time::Duration;

use harbor_bundle::Lane;
use harbor_modem::Dial;

use super::Malformed;
use super::bits::{Reader, Writer};

pub const SOFTER_STEP_DB: u8 = 3;
pub const MOST_FRAMES: u32 = 31;
/// A side turn's length is counted in this part of a full frame at home, but in no less than the second.
const TICKS_A_FRAME: u32 = 32;
const LEAST_TICK: Duration = Duration::from_millis(16);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aside {
    /// The two side frequencies that the sender would like best. With 0 it can use none.
    Proposed([u8; 2]),
    /// The sender may have so many frames, besides repeats. Any time after them is for the way back.
    Granted { dial: Dial, frames: u8 },
}

/// `frame` is the time of a full frame at home.
pub fn tick(frame: Duration) -> Duration {
    (frame / TICKS_A_FRAME).max(LEAST_TICK)
}

impl Aside {
    pub(super) fn put(self, bits: &mut Writer) {
        match self {
            Self::Proposed(sides) => sides.into_iter().for_each(|side| bits.field(5, side)),
            Self::Granted { dial, frames } => {
                bits.field(5, dial.side);
                bits.field(3, dial.rung);
                bits.field(3, dial.softer_db / SOFTER_STEP_DB);
                bits.field(5, frames);
            }
        }
    }

    pub(super) fn take(bits: &mut Reader, is_grant: bool) -> Result<Self, Malformed> {
        if !is_grant {
            return Ok(Self::Proposed([bits.field(5)?, bits.field(5)?]));
        }
        let dial = Dial {
            side: bits.field(5)?,
            rung: bits.field(3)?,
            softer_db: bits.field::<u8>(3)? * SOFTER_STEP_DB,
        };
        Ok(Self::Granted { dial, frames: bits.field(5)? })
    }
}

/// Says that an urgent batch follows on another dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Herald {
    pub lane: Lane,
    /// At full power.
    pub dial: Dial,
    /// Until its answer has ended. Each step is 7% longer than the last, from a 16th of a full frame at home.
    length: u8,
}

impl Herald {
    pub const MOST_SIDE: u8 = 15;
    const MOST_LENGTH: u8 = 63;
    const STEP: f64 = 1.07;

    pub fn new(lane: Lane, dial: Dial, lasts: Duration, frame: Duration) -> Self {
        let length = lasts.div_duration_f64(frame / 16).log(Self::STEP).ceil() as u8;
        Self { lane, dial, length: length.min(Self::MOST_LENGTH) }
    }

    pub fn lasts(self, frame: Duration) -> Duration {
        (frame / 16).mul_f64(Self::STEP.powi(self.length.into()))
    }

    pub(super) fn put(self, bits: &mut Writer) {
        bits.field(4, self.dial.side);
        bits.field(3, self.dial.rung);
        bits.field(6, self.length);
    }

    pub(super) fn take(bits: &mut Reader, lane: Lane) -> Result<Self, Malformed> {
        let dial = Dial { side: bits.field(4)?, rung: bits.field(3)?, softer_db: 0 };
        Ok(Self { lane, dial, length: bits.field(6)? })
    }
}
