//! Where a channel's members may go for a turn: to other frequencies, and to quicker rates.

use serde::{Deserialize, Serialize};

use crate::{Band, Channel, ModemKind, Region, Tuning};

/// Without these, a channel's modems never leave its own tuning, which is their *home*. Nor do they take turns with the other
/// modems of their nodes, as they do even if these give them nowhere to go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sides {
    /// Each has the channel's bandwidth. With none, a quick turn stays on the home frequency.
    pub frequencies_hz: Vec<u32>,
    /// The least spreading factor that a turn may use.
    pub quickest_factor: u8,
    /// `None` if the frequencies lie in the home's sub-band, and so share its power and its allowance.
    pub apart: Option<Apart>,
}

/// The rules of side frequencies that all lie in one other sub-band.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Apart {
    pub band: Band,
    pub power_dbm: u8,
    pub duty: f64,
}

impl Sides {
    /// A grant names one in four bits.
    pub const MOST_FREQUENCIES: usize = 16;
    pub const QUICKEST_FACTOR: u8 = 5;

    /// The lab's frequencies lie so far apart, from just below its home downwards.
    const LAB_STEP_HZ: u32 = 600_000;

    /// Those that go nowhere. `None` if its modems couldn't have any.
    pub fn at_home(channel: &Channel) -> Option<Self> {
        let home = channel.lora().filter(|_| channel.radio.kind().retunes())?;
        Some(Self { frequencies_hz: Vec::new(), quickest_factor: home.spreading_factor, apart: None })
    }
}

impl ModemKind {
    /// Whether the host can move it between two frames, and knows when each has ended.
    pub fn retunes(self) -> bool {
        matches!(self, Self::Sx1262 | Self::MeshCore)
    }
}

impl Channel {
    /// `None` also if its modems can't retune.
    pub fn sides(&self) -> Option<&Sides> {
        self.radio.sides.as_ref().filter(|_| self.radio.kind().retunes() && self.lora().is_some())
    }

    /// The tuning of a side frequency, which count from 1, or with 0 of the home.
    pub fn tuning_on(&self, side: u8) -> Option<Tuning> {
        let home = self.lora()?;
        let Some(place) = side.checked_sub(1) else { return Some(home) };
        let sides = self.sides()?;
        Some(Tuning {
            frequency_hz: *sides.frequencies_hz.get(usize::from(place))?,
            power_dbm: sides.apart.map_or(home.power_dbm, |apart| apart.power_dbm),
            ..home
        })
    }

    /// The side frequencies as a channel of their own, if they have an allowance of their own.
    pub fn aside(&self) -> Option<Self> {
        let Apart { band, duty, .. } = self.sides()?.apart?;
        let mut aside = Self { duty, ..self.clone() };
        (aside.radio.tuning, aside.radio.band, aside.radio.sides) =
            (Some(self.tuning_on(1)?), Some(band), None);
        Some(aside)
    }
}

impl Region {
    /// Gives each channel that can retune every quicker rate, and so many side frequencies. They are the same on the whole
    /// map, and share the home's allowance. No law is checked, so this is for the lab.
    pub fn give_sides(&mut self, count: usize) {
        let top_hz = self.channels.iter().filter_map(|it| Some(it.lora()?.frequency_hz)).min().unwrap_or(0);
        let below = |place| top_hz.saturating_sub(place * Sides::LAB_STEP_HZ);
        let frequencies_hz = Vec::from_iter((1..).map(below).take(count.min(Sides::MOST_FREQUENCIES)));
        let sides = Sides { frequencies_hz, quickest_factor: Sides::QUICKEST_FACTOR, apart: None };
        for channel in self.channels.iter_mut().filter(|it| it.radio.kind().retunes()) {
            channel.radio.sides = Some(sides.clone());
            if count > 0 {
                channel.radio.band = Some(Band::Other);
            }
        }
    }

    /// Every modem stays at home.
    pub fn clear_sides(&mut self) {
        self.channels.iter_mut().for_each(|channel| channel.radio.sides = Sides::at_home(channel));
    }
}
