//! What an emulated device can do, and what happens to it.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_kiss::framing::{self, Frame};
use harbor_modem::{Delay, Dial, ModemCommand, Reception};
use harbor_physics::{Air, Profile, draw};
use harbor_region::{Channel, Tuning};
use rand_chacha::ChaCha8Rng;

/// Where the physics has no signal strengths, every frame is heard like this.
pub(crate) const RECEPTION: Reception = Reception { rssi_dbm: -90.0, snr_db: 7.5, dial: Dial::HOME };

pub(crate) enum Stimulus {
    /// From the host.
    Message(Frame),
    Heard(Bytes, Reception),
    /// Its own frame has ended.
    Left,
    /// It senses a new frame.
    Sensed,
    /// A frame that it sensed has ended. If it was heard, that comes first.
    Faded,
    /// Its deadline has come.
    Timer,
    Ailment(Ailment),
}

/// What a real receiver can fall into. A restart cures each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// It takes noise for frames, on an SX1262 or MeshCore.
    NeverClear,
    /// An SX1262's gain control has stuck, so that it hears nothing until it has slept.
    LowGain,
    /// A MeshCore board goes on listening where it was, until it next sends.
    StaysPut,
}

/// A new one is a device that has just been given power.
pub(crate) trait Device: Send {
    fn handle(&mut self, stimulus: Stimulus, around: &mut Surroundings);

    fn deadline(&self) -> Option<Instant> {
        None
    }
}

/// One device's share of the rack, at one instant.
pub(crate) struct Surroundings<'a> {
    pub now: Instant,
    pub member: usize,
    pub air: &'a mut Air,
    pub profile: &'a Profile,
    pub channel: &'a Channel,
    pub rng: &'a mut ChaCha8Rng,
    /// For the host.
    pub said: Vec<u8>,
    /// It is to lose its power and get it back.
    pub restarts: bool,
}

impl Surroundings<'_> {
    pub fn say(&mut self, command: u8, parts: &[&[u8]]) {
        framing::write(&mut self.said, command, parts);
    }

    pub fn draw(&mut self, delay: Delay, bytes: usize) -> Duration {
        draw(delay, bytes, self.rng)
    }

    pub fn command(&mut self, command: ModemCommand) {
        self.air.handle(self.now, self.member, command);
    }

    /// Sends without sensing. Nobody hears a device that is tuned otherwise than the channel.
    pub fn send(&mut self, frame: Bytes, key_up: Duration, is_tuned: bool) {
        self.air.send_after(self.now, self.member, frame, key_up, is_tuned);
    }

    pub fn is_clear(&self) -> bool {
        self.air.is_clear(self.member)
    }

    /// Whether the channel has a dial with this tuning. The power doesn't matter.
    pub fn is_tuned(&self, own: Tuning) -> bool {
        self.dial_of(own).is_some()
    }

    /// It listens and sends there from now on, if the channel has such a dial.
    pub fn move_to(&mut self, own: Tuning, power_dbm: i8) {
        if let Some((dial, full)) = self.dial_of(own) {
            let softer_db =
                (i16::from(full.power_dbm) - i16::from(power_dbm)).clamp(0, Dial::MOST_SOFTER_DB.into());
            self.command(ModemCommand::Tune(Dial { softer_db: softer_db as u8, ..dial }));
        }
    }

    /// From the start of a frame with this tuning until it is noticed.
    pub fn sense(&self, own: Tuning) -> Duration {
        self.profile.sense(self.dial_of(own).map_or(Dial::HOME, |(dial, _)| dial))
    }

    fn dial_of(&self, own: Tuning) -> Option<(Dial, Tuning)> {
        let rung = self.channel.lora()?.spreading_factor.checked_sub(own.spreading_factor)?;
        let dials = (0..=self.profile.spec.sides).map(|side| Dial { side, rung, softer_db: 0 });
        let mut tunings = dials.filter_map(|dial| Some((dial, dial.tuning(self.channel)?)));
        tunings.find(|(_, it)| {
            rung <= self.profile.spec.rungs && Tuning { power_dbm: it.power_dbm, ..own } == *it
        })
    }
}

/// What firmware has before its host tunes it.
pub(crate) const UNTUNED: Tuning =
    Tuning { frequency_hz: 0, bandwidth_hz: 0, spreading_factor: 0, coding_rate: 0, power_dbm: 0 };
