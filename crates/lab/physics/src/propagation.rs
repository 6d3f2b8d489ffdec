//! How strong a signal is after its path, and how that varies.
//!
//! No link was measured. The figures are assumed, but for the poor exponent, which is that of a survey in Oulu.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;

/// A pair at its channel's range has this much more than the channel's own rate needs, so fades take 2% of its frames.
pub(crate) const MARGIN_DB: f64 = 5.0;
/// The standard deviations of a pair's slow fade, of one more for each frequency, and of each frame's own.
const SLOW_FADE_DB: f64 = 1.5;
const FREQUENCY_FADE_DB: f64 = 1.5;
const FRAME_FADE_DB: f64 = 1.0;
/// A slow fade has changed wholly after this.
const FADE_SPELL: Duration = Duration::from_secs(30);
/// Two antennas are never nearer.
const LEAST_KM: f64 = 0.05;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Propagation {
    /// A signal falls with the cube of the distance, and hills and houses add or take 6 dB.
    Usual,
    /// Short links gain less, none is lucky, and a channel that states no range reaches 8 km.
    Poor,
}

impl Propagation {
    pub const WORDS: [(&str, Self); 2] = [("usual", Self::Usual), ("poor", Self::Poor)];

    /// For a channel that states none.
    pub(crate) fn range_km(self, longest_pair_km: f64) -> f64 {
        match self {
            Self::Usual => longest_pair_km.max(LEAST_KM),
            Self::Poor => 8.0,
        }
    }

    /// How much stronger this pair's signal is than one at the range. The map alone decides it, and it is the same each way.
    pub(crate) fn spare_db(self, range_km: f64, km: f64, pair: Pair) -> f64 {
        let nearness_db = 10.0 * (range_km / km.max(LEAST_KM)).log10();
        match self {
            Self::Usual => 3.0 * nearness_db + 6.0 * pair.shadow(),
            Self::Poor => 2.3 * nearness_db - 2.5,
        }
    }
}

/// Two nodes, in either order.
#[derive(Clone, Copy)]
pub(crate) struct Pair(u64);

impl Pair {
    pub(crate) fn new(a: NodeId, b: NodeId) -> Self {
        Self(2 * (a.index().min(b.index()) as u64 * 100_000 + a.index().max(b.index()) as u64))
    }

    /// A standard normal draw.
    fn shadow(self) -> f64 {
        let uniform = |key| ((mix(key) >> 11) as f64 + 0.5) / (1u64 << 53) as f64;
        (-2.0 * uniform(self.0 + 1).ln()).sqrt() * (std::f64::consts::TAU * uniform(self.0 + 2)).cos()
    }

    /// It is a function of its arguments, so no pair needs any state. `serial` tells one frame from another.
    pub(crate) fn fade_db(self, seed: u64, frequency_hz: u32, at: Instant, serial: u64) -> f64 {
        let key = mix(seed ^ mix(self.0));
        SLOW_FADE_DB * drift(key, at)
            + FREQUENCY_FADE_DB * drift(mix(key ^ u64::from(frequency_hz)), at)
            + FRAME_FADE_DB * bell(!key ^ mix(serial))
    }
}

/// Passes smoothly from one draw to the next, with a standard deviation of 1 throughout.
fn drift(key: u64, at: Instant) -> f64 {
    let spell_us = FADE_SPELL.as_micros() as u64;
    let us = at.as_micros() + key % spell_us;
    let (spell, part) = (us / spell_us, (us % spell_us) as f64 / spell_us as f64);
    let [from, to] = [spell, spell + 1].map(|spell| bell(key.wrapping_add(spell)));
    ((1.0 - part) * from + part * to) / part.hypot(1.0 - part)
}

/// Nearly a standard normal draw, as the sum of four uniform ones.
fn bell(key: u64) -> f64 {
    let bits = mix(key);
    let sum: u64 = (0..4).map(|quarter| bits >> (16 * quarter) & 0xFFFF).sum();
    (sum as f64 / 65_536.0 - 2.0) * 3f64.sqrt()
}

/// SplitMix64.
fn mix(key: u64) -> u64 {
    let mut bits = key.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}
