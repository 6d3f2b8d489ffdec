//! The licence-free bands, and what each allows. The figures are from secondary sources.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Antenna, Channel, Tuning};

/// Whose rules a channel is checked against. The plan holds a band as its place here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Band {
    /// EN 300 220-2, from 863 to 870 MHz.
    Eu868,
    /// 47 CFR 15.247, on a fixed frequency.
    Us915,
    /// A licence, or rules that this program doesn't know. Nothing is checked.
    Other,
    /// Europe's four channels for data networks, which allow more than [`Self::Eu868`] to a site with a [`Permit`].
    Eu866,
}

/// What the operator has declared of a site. Each allows all that the one before does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Permit {
    #[default]
    Plain,
    /// Its modems lower their power by themselves, down to 5 mW.
    AdaptivePower,
    /// The regulator also counts it as a network access point.
    AccessPoint,
}

/// A setting that a band doesn't allow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    /// Its key in the region file.
    pub key: &'static str,
    pub cause: String,
}

/// A part of a band. All that one site sends in it shares its limit on duty.
#[derive(Debug, PartialEq)]
pub struct SubBand {
    low_hz: u32,
    high_hz: u32,
    least_width_hz: u32,
    /// What no modem may be set to exceed, whatever its antenna.
    most_dbm: u8,
    power: Power,
    /// With the highest permit.
    pub most_duty: f64,
}

#[derive(Debug, PartialEq)]
enum Power {
    /// The limit is on what the antenna radiates, as compared with a dipole.
    Radiated,
    /// The limit is on what the modem gives, less any gain beyond `free_dbi`.
    Conducted { dbm: f64, free_dbi: f64 },
}

impl SubBand {
    /// `None` if a site with this permit may not send here.
    pub fn most_duty_with(&self, permit: Permit) -> Option<f64> {
        match permit {
            Permit::Plain if EU866.contains(self) => None,
            Permit::AdaptivePower if EU866.contains(self) => Some(EU866_ORDINARY_DUTY),
            _ => Some(self.most_duty),
        }
    }

    /// The part over which a site's duty is summed.
    pub fn whole(&self) -> &Self {
        EU868.iter().find(|part| part.low_hz <= self.low_hz && self.high_hz <= part.high_hz).unwrap_or(self)
    }

    /// The highest `power_dbm` that is lawful into this antenna. `None` if even 0 is not.
    pub fn most_dbm_into(&self, antenna: Antenna) -> Option<u8> {
        let dbm = match self.power {
            Power::Radiated => f64::from(self.most_dbm) + Antenna::DIPOLE.gain_dbi - antenna.net_dbi(),
            Power::Conducted { dbm, free_dbi } => dbm - (antenna.net_dbi() - free_dbi).max(0.0),
        };
        // A sum of decimal fractions may fall just short of a whole number.
        u8::try_from((dbm + 1e-9).floor() as i64).ok().map(|dbm| dbm.min(self.most_dbm))
    }
}

impl fmt::Display for SubBand {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} MHz", span(self.low_hz, self.high_hz))
    }
}

const fn european(low_khz: u32, high_khz: u32, most_dbm: u8, most_duty: f64) -> SubBand {
    SubBand {
        low_hz: 1000 * low_khz,
        high_hz: 1000 * high_khz,
        least_width_hz: 0,
        most_dbm,
        power: Power::Radiated,
        most_duty,
    }
}

const EU868: [SubBand; 6] = [
    european(863_000, 865_000, 14, 0.001),
    european(865_000, 868_000, 14, 0.01),
    european(868_000, 868_600, 14, 0.01),
    european(868_700, 869_200, 14, 0.001),
    european(869_400, 869_650, 27, 0.1),
    european(869_700, 870_000, 14, 0.01),
];
const EU866: [SubBand; 4] = [
    european(865_600, 865_800, 27, 0.1),
    european(866_200, 866_400, 27, 0.1),
    european(866_800, 867_000, 27, 0.1),
    european(867_400, 867_600, 27, 0.1),
];
const EU866_ORDINARY_DUTY: f64 = 0.025;
/// A narrower channel must hop, which no driver does.
const US915: [SubBand; 1] = [SubBand {
    low_hz: 902_000_000,
    high_hz: 928_000_000,
    least_width_hz: 500_000,
    most_dbm: 30,
    // The limit of 8 dBm in any 3 kHz comes first. LoRa at 500 kHz reaches it at 25 to 27 dBm.
    power: Power::Conducted { dbm: 25.0, free_dbi: 6.0 },
    most_duty: 1.0,
}];
const HOUR: Duration = Duration::from_secs(3600);

impl Band {
    pub const WORDS: [(&str, Self); 4] =
        [("eu868", Self::Eu868), ("eu866", Self::Eu866), ("us915", Self::Us915), ("other", Self::Other)];

    /// The band that a frequency lies in, if it is one that this program knows.
    pub fn around(frequency_hz: u32) -> Option<Self> {
        [Self::Eu868, Self::Us915].into_iter().find(|band| match band.parts() {
            [first, ..] => {
                frequency_hz >= first.low_hz && band.parts().iter().any(|part| frequency_hz <= part.high_hz)
            }
            [] => false,
        })
    }

    /// The highest duty that the band allows this tuning, if it has a place for it.
    pub fn most_duty(self, tuning: &Tuning) -> Option<f64> {
        self.part_for(tuning).map(|part| part.most_duty)
    }

    pub fn check(self, tuning: &Tuning, duty: f64, duty_window: Duration) -> Result<(), Breach> {
        if self == Self::Other {
            return Ok(());
        }
        let name = crate::word_for(&Self::WORDS, self);
        let Some(part) = self.part_for(tuning) else {
            let (low, high) = edges_hz(tuning);
            let parts: Vec<_> = self.parts().iter().map(|part| span(part.low_hz, part.high_hz)).collect();
            let (channel, parts) = (span(low, high), parts.join(", "));
            let cause =
                format!("the channel covers {channel} MHz, and in {name} it must lie within one of {parts}");
            return Err(Breach { key: "frequency_hz", cause });
        };
        let (key, rule) = if tuning.bandwidth_hz < part.least_width_hz {
            ("bandwidth_hz", format!("at least {} on a fixed frequency", part.least_width_hz))
        } else if tuning.power_dbm > part.most_dbm {
            ("power_dbm", format!("at most {}", part.most_dbm))
        } else if duty > part.most_duty {
            ("duty", format!("at most {}", part.most_duty))
        } else if duty_window.mul_f64(duty) > HOUR.mul_f64(part.most_duty) && part.most_duty < 1.0 {
            ("duty_window_s", "at most 3600, as duty is measured over an hour".to_owned())
        } else {
            return Ok(());
        };
        Err(Breach {
            key,
            cause: format!("in {name} at {} MHz, \"{key}\" must be {rule}", span(part.low_hz, part.high_hz)),
        })
    }

    fn parts(self) -> &'static [SubBand] {
        match self {
            Self::Eu868 => &EU868,
            Self::Eu866 => &EU866,
            Self::Us915 => &US915,
            Self::Other => &[],
        }
    }

    /// The sub-band that holds the whole width of this tuning.
    pub fn part_for(self, tuning: &Tuning) -> Option<&'static SubBand> {
        let (low, high) = edges_hz(tuning);
        self.parts().iter().find(|part| part.low_hz <= low && high <= part.high_hz)
    }
}

impl Channel {
    /// The airtime that one modem may spend in any `duty_window`. It can spend all of that in a window that the hour's
    /// end cuts short too, so where the law counts by the hour, an odd window has less than its `duty`.
    pub fn allowance(&self) -> Duration {
        let planned = self.duty_window.mul_f64(self.duty);
        let Some(band @ (Band::Eu868 | Band::Eu866)) = self.radio.band else { return planned };
        // A plan holds no permits, so only a duty that needs an access point shows that the members have that one.
        let permit =
            if self.duty > EU866_ORDINARY_DUTY { Permit::AccessPoint } else { Permit::AdaptivePower };
        let most_duty = self.radio.tuning.and_then(|tuning| band.part_for(&tuning)?.most_duty_with(permit));
        let windows = HOUR.div_duration_f64(self.duty_window).ceil();
        planned.min(HOUR.mul_f64(most_duty.unwrap_or(self.duty) / windows))
    }
}

fn edges_hz(tuning: &Tuning) -> (u32, u32) {
    let half = tuning.bandwidth_hz / 2;
    (tuning.frequency_hz.saturating_sub(half), tuning.frequency_hz.saturating_add(half))
}

fn span(low_hz: u32, high_hz: u32) -> String {
    format!("{} to {}", f64::from(low_hz) / 1e6, f64::from(high_hz) / 1e6)
}
