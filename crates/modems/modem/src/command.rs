//! The commands and events, before any device's protocol spells them.

use std::time::Duration;

use bytes::Bytes;

use crate::{Dial, Reception, Statement};

/// How a frame contends. Once the channel is clear it waits, and then goes with chance
/// `(persistence + 1) / 256` or waits again. A sensed frame restarts the wait, and a change applies
/// to a wait under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    pub wait: Duration,
    pub persistence: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ModemCommand {
    Access(Access),
    /// Frames leave in the order given.
    Transmit(Bytes),
    /// Takes back every frame that is not yet bound to go. One [`ModemEvent::Withdrawn`] answers.
    Withdraw,
    /// Puts this in the place of the newest frame, whose wait goes on. One
    /// [`ModemEvent::Replaced`] answers.
    Replace(Bytes),
    /// The frames that are given from now on go on this dial. The modem moves to it once the earlier ones have left or
    /// been withdrawn. It then misses any frame that has begun, and its wait starts afresh. A dial that the [`crate::Spec`]
    /// doesn't allow means home.
    ///
    /// On a side frequency a frame doesn't wait for a clear channel. Only distant pairs share it, and they are sensed
    /// from much farther than they would be harmed.
    Tune(Dial),
    /// From now on it reports [`ModemEvent::Sending`] and [`ModemEvent::Sensed`], as far as it can.
    Watch,
    /// It has been deaf until now. If it can, it scans for a frame whose start it has missed before it sends one at home.
    Doubt,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ModemEvent {
    /// The modem is ready. It is at home and holds no frame, and its [`Access`] is unknown.
    Attached,
    Detached,
    /// With its signal, from a modem that measures that.
    Heard(Bytes, Option<Reception>),
    /// A frame that was sensed has ended, and could not be read. Only some modems say so.
    Garbled,
    /// Another's frame has begun.
    Sensed,
    /// The oldest frame is bound to go at once.
    Sending,
    /// The oldest frame has been sent in full.
    Left,
    /// Frames of this airtime, which were taken to have left long ago, have only now been sent. The gate counts them again.
    SentLate(Duration),
    /// So many of the newest frames will never go. Each of the others still gets its `Left`.
    Withdrawn(usize),
    /// If false, the old frame goes or has gone, and the new one is discarded.
    Replaced(bool),
    /// What the host lets this modem spend. It follows `Attached`, and each change of allowance.
    Duty(Statement),
    /// The same for its side frequencies, if they have an allowance of their own.
    SideDuty(Statement),
}

impl Access {
    /// The defaults of the KISS specification, which hold until the carrier says otherwise.
    pub const DEFAULT: Self = Self { wait: Duration::from_millis(100), persistence: 63 };
    /// Keeps a frame back. Where the modem counts slots, it may still go after 2.55 s.
    pub const HELD: Self = Self { wait: Duration::from_secs(86_400), persistence: 0 };

    const KISS_UNIT_MS: u64 = 10;

    /// Goes for certain, this long after the channel clears.
    pub const fn after(wait: Duration) -> Self {
        Self { wait, persistence: u8::MAX }
    }

    pub const fn from_kiss(persistence: u8, slot_time: u8) -> Self {
        Self { wait: Duration::from_millis(Self::KISS_UNIT_MS * slot_time as u64), persistence }
    }

    /// The wait as KISS's SLOTTIME: in units of 10 ms, rounded up, and at most 255.
    pub fn slot_time(self) -> u8 {
        self.wait.as_micros().div_ceil(u128::from(1000 * Self::KISS_UNIT_MS)).try_into().unwrap_or(u8::MAX)
    }

    /// How long a KISS modem takes, on average, to seize a clear channel.
    pub fn mean_kiss_wait(self) -> Duration {
        self.in_kiss_units().wait * 256 / (u32::from(self.persistence) + 1)
    }

    /// As near as a KISS modem can be told.
    pub fn in_kiss_units(self) -> Self {
        Self::from_kiss(self.persistence, self.slot_time())
    }
}

impl ModemCommand {
    /// The answer where no frame can be taken back. `None` for a command that has no answer.
    pub fn refusal(&self) -> Option<ModemEvent> {
        match self {
            Self::Withdraw => Some(ModemEvent::Withdrawn(0)),
            Self::Replace(_) => Some(ModemEvent::Replaced(false)),
            Self::Access(_) | Self::Transmit(_) | Self::Tune(_) | Self::Watch | Self::Doubt => None,
        }
    }
}
