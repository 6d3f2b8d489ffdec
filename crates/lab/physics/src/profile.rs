//! How one kind of modem behaves: the fixed physics that the product must suit.

use std::time::Duration;

use harbor_modem::{Delay, Dial, Spec, Timing};
use harbor_region::{Channel, ModemKind, Region};
use rand::{Rng, RngExt};

#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// What the nodes believe, and the true airtime and contention.
    pub spec: Spec,
    /// The true delays, which are those of `spec` unless a study has changed them.
    pub timing: Timing,
    /// A modem that is sending when it would notice a frame never senses that frame.
    pub needs_preamble: bool,
    /// The modem holds a frame that would pass its allowance.
    pub enforces_duty: bool,
}

/// A number of the profiles that has no source, and wants a bench test.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assumed {
    Sense,
    KeyUp,
    KeyUpEachByte,
    KeyUpJitter,
    Clear,
    ClearJitter,
    Cable,
    CableEachByte,
    CableJitter,
    Retune,
}

impl Assumed {
    pub const WORDS: [(&str, Self); 10] = [
        ("sense", Self::Sense),
        ("key-up", Self::KeyUp),
        ("key-up-byte", Self::KeyUpEachByte),
        ("key-up-jitter", Self::KeyUpJitter),
        ("clear", Self::Clear),
        ("clear-jitter", Self::ClearJitter),
        ("cable", Self::Cable),
        ("cable-byte", Self::CableEachByte),
        ("cable-jitter", Self::CableJitter),
        ("retune", Self::Retune),
    ];
}

impl Profile {
    /// A channel that names no modem has the ideal one.
    pub fn of(channel: &Channel) -> Self {
        let spec = Spec::of(channel);
        let enforces_duty = channel.radio.modem.is_none_or(|kind| kind == ModemKind::Ideal);
        Self { spec, timing: spec.timing, needs_preamble: spec.kind.is_lora(), enforces_duty }
    }

    /// From the start of a frame on that dial until others notice it. Each rung halves a symbol.
    pub fn sense(&self, dial: Dial) -> Duration {
        self.timing.sense / (1 << dial.rung)
    }

    /// For how long a frame changes nothing at any other modem, which is until it is sensed. `None` if it can spoil
    /// one that ends sooner, as a hidden member's can.
    pub fn slack(&self, region: &Region, channel: &Channel) -> Option<Duration> {
        let Timing { sense, key_up, .. } = self.timing;
        // A modem that has not sensed a frame starts its own within a sensing time and a key-up of it.
        let is_known_in_time = 2 * sense + key_up.most(self.spec.most_bytes) < self.spec.airtime(1);
        let hears_all = |&a: &_| channel.members.iter().all(|&b| a == b || region.in_range(channel, a, b));
        (is_known_in_time && channel.members.iter().all(hears_all)).then_some(sense)
    }

    /// Makes the modem slower than its nodes believe.
    pub fn double(&mut self, number: Assumed) {
        let Timing { sense, key_up, clear, cable, retune } = &mut self.timing;
        *match number {
            Assumed::Sense => sense,
            Assumed::KeyUp => &mut key_up.fixed,
            Assumed::KeyUpEachByte => &mut key_up.each_byte,
            Assumed::KeyUpJitter => &mut key_up.jitter,
            Assumed::Clear => &mut clear.fixed,
            Assumed::ClearJitter => &mut clear.jitter,
            Assumed::Cable => &mut cable.fixed,
            Assumed::CableEachByte => &mut cable.each_byte,
            Assumed::CableJitter => &mut cable.jitter,
            Assumed::Retune => &mut retune.fixed,
        } *= 2;
    }
}

/// One instance of a delay, for so many bytes.
pub fn draw(delay: Delay, bytes: usize, rng: &mut impl Rng) -> Duration {
    let jitter_us = delay.jitter.as_micros() as u64;
    delay.least(bytes)
        + Duration::from_micros(if jitter_us == 0 { 0 } else { rng.random_range(0..jitter_us) })
}
