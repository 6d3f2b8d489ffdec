//! A channel in the making, and a guess at how it would fare in the storm.

use harbor_generate::BURST;
use harbor_region::{Antenna, Channel, NodeId, Permit, Region};
use harbor_setup::{Setting, Spectrum};

use crate::goal::{EMERGENCY_P99_S, TEXT_MEDIAN_S, TEXT_P99_S};
use crate::model::{BURST_SHARE, BYTES_A_TEXT};

/// Slots, key-up and the modem's cable take this for each text, however fast the tuning.
const TURNAROUND_S: f64 = 0.004;
/// A node keeps the rest of its duty for emergencies and for later.
const SPENDABLE_DUTY: f64 = 0.7;
/// The slowest emergency in 100 waits this many full frames on an idle channel. On a full one it
/// waits the second number more, and another for each member.
const EMERGENCY_FRAMES: [f64; 2] = [3.0, 4.0];
/// The test is of the slowest in 100, so a hamlet weighs as if it had this many texts more.
const LEAST_WEIGHT: f64 = 300.0;

#[derive(Clone, Debug, Default)]
pub struct Net {
    /// Each with the texts that it sends.
    pub members: Vec<(NodeId, f64)>,
    /// Its place in the spectrum.
    pub frequency: usize,
    /// Of its hardest hop, as a multiple of the default tuning's range there, less what that hop's antennas gain.
    pub stretch: f64,
    /// The strongest of its members', which limits the power of all.
    pub antenna: Option<Antenna>,
    /// The lowest of its members'.
    pub permit: Option<Permit>,
    pub longest_hop_km: f64,
    pub bounds: Bounds,
}

/// The least and the most kilometres of some sites, east and north.
#[derive(Clone, Copy, Debug)]
pub struct Bounds([[f64; 2]; 2]);

impl Default for Bounds {
    fn default() -> Self {
        Self([[f64::INFINITY, f64::NEG_INFINITY]; 2])
    }
}

impl Bounds {
    pub fn with(mut self, region: &Region, ends: [NodeId; 2]) -> Self {
        for node in ends.map(|end| region.node(end)) {
            for ([least, most], km) in self.0.iter_mut().zip([node.x_km, node.y_km]) {
                (*least, *most) = (least.min(km), most.max(km));
            }
        }
        self
    }

    /// If so, every site of the one is farther than this from every site of the other.
    pub fn is_beyond(&self, other: &Self, km: f64) -> bool {
        self.0.iter().zip(&other.0).any(|(own, other)| own[0] - other[1] > km || other[0] - own[1] > km)
    }
}

impl Net {
    /// `None` if no lawful one spans its hops.
    pub fn setting(&self, spectrum: &Spectrum) -> Option<Setting> {
        let frequency = &spectrum.frequencies[self.frequency];
        frequency.fastest(self.stretch, self.antenna?).filter(|_| self.permit >= Some(frequency.permit))
    }

    pub fn has(&self, site: NodeId) -> bool {
        self.members.iter().any(|member| member.0 == site)
    }

    /// Each end sends half of the texts.
    pub fn carry(&mut self, ends: [NodeId; 2], texts: f64) {
        for end in ends {
            match self.members.iter_mut().find(|member| member.0 == end) {
                Some(member) => member.1 += texts / 2.0,
                None => self.members.push((end, texts / 2.0)),
            }
        }
    }

    /// Its worst wait as a multiple of what the test allows, and the sum of their squares over its
    /// texts. All members are taken to share the air, which errs on the safe side.
    pub fn strain(&self, setting: &Setting, like: &Channel) -> (f64, f64) {
        let text_s = BYTES_A_TEXT * setting.frame_s / like.frame_bytes as f64 / (1.0 - like.loss).max(0.01)
            + TURNAROUND_S;
        let texts: f64 = self.members.iter().map(|member| member.1).sum();
        let (air_s, burst_s) = (BURST_SHARE * texts * text_s, (BURST.end - BURST.start).as_secs_f64());
        let by_time = (air_s - burst_s).max(0.0) / 2.0 / TEXT_MEDIAN_S;

        let [idle, full] = EMERGENCY_FRAMES;
        let frames = idle + (full + self.members.len() as f64) * (air_s / burst_s).min(1.0);
        let by_emergency = frames * setting.frame_s / EMERGENCY_P99_S;

        let window_s = like.duty_window.as_secs_f64();
        let most_sent = self.members.iter().map(|member| member.1).fold(0.0, f64::max);
        let windows = most_sent * text_s / (SPENDABLE_DUTY * setting.duty * window_s);
        // Within its allowance a modem never waits, and past it the wait leaps to a whole window.
        let by_duty =
            if setting.duty < 1.0 { windows.min(windows.powi(3)) * window_s / TEXT_P99_S } else { 0.0 };

        let strains = [by_time, by_emergency, by_duty];
        let squares: f64 = strains.iter().map(|strain| strain * strain).sum();
        (strains.into_iter().fold(0.0, f64::max), (texts + LEAST_WEIGHT) * squares)
    }
}
