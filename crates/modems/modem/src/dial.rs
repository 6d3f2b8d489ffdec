//! Where a modem is tuned, among the places that its channel's plan allows.

use harbor_region::{Channel, Tuning};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dial {
    /// 0 is the home frequency, and the side frequencies follow.
    pub side: u8,
    /// 0 is the channel's own spreading factor, and each further rung is one quicker.
    pub rung: u8,
    /// It sends so far below its full power, which leaves a side frequency to others who are nearer.
    pub softer_db: u8,
}

impl Dial {
    pub const HOME: Self = Self { side: 0, rung: 0, softer_db: 0 };
    /// An SX1262 goes down to -9 dBm, which is 23 dB under Europe's usual power.
    pub const MOST_SOFTER_DB: u8 = 20;

    /// Whether two modems of one channel can hear each other.
    pub fn meets(self, other: Self) -> bool {
        (self.side, self.rung) == (other.side, other.rung)
    }

    /// With the dial's full power. `None` if the channel has no such side.
    pub fn tuning(self, channel: &Channel) -> Option<Tuning> {
        let tuning = channel.tuning_on(self.side)?;
        Some(Tuning { spreading_factor: tuning.spreading_factor.checked_sub(self.rung)?, ..tuning })
    }
}
