//! What every device's driver offers to the loop that runs it.

use harbor_bundle::Instant;

use crate::{Dial, ModemCommand, ModemEvent};

/// Why a driver has given up. The cure for each is to open and set up the device afresh.
pub type Fault = Box<dyn std::error::Error + Send + Sync>;

/// How well a frame was heard.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reception {
    pub rssi_dbm: f32,
    /// A LoRa chip reports no more than about 12 dB, however strong the signal.
    pub snr_db: f32,
    /// Where the modem then was.
    pub dial: Dial,
}

/// Both figures come from whole numbers, so neither is NaN.
impl Eq for Reception {}

/// One life of one device, from its opening to its first fault.
pub trait Driver {
    /// Frames must fit the channel, as the [`crate::Gate`] sees to.
    fn handle_command(&mut self, now: Instant, command: ModemCommand);

    /// Call it at the deadline and after every input, and then poll.
    fn drive(&mut self, now: Instant) -> Result<(), Fault>;

    /// Restarts a device that opening it again would not. The driver is then closed.
    fn restart(&mut self) {}

    /// Whether the device itself has shown that a frame has left. A `Left` may be only an estimate.
    fn has_sent(&self) -> bool;

    fn deadline(&self) -> Option<Instant>;

    fn poll_event(&mut self) -> Option<ModemEvent>;
}
