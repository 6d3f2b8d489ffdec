//! A site's antenna, which decides how much power the law allows its modems.

use std::fmt;
use std::ops::RangeInclusive;

use crate::input::{Fields, FileError};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Antenna {
    pub gain_dbi: f64,
    pub cable_loss_db: f64,
}

impl Antenna {
    /// Europe's limits are stated for this one. A site that states none is taken to have it.
    pub const DIPOLE: Self = Self { gain_dbi: 2.15, cable_loss_db: 0.0 };
    /// A short outdoor antenna on a few metres of cable. With more gain, Europe's 1% bands would allow less power.
    pub const USUAL: Self = Self { gain_dbi: 3.0, cable_loss_db: 1.0 };
    /// From a chip antenna to a dish.
    pub const GAINS_DBI: RangeInclusive<f64> = -10.0..=30.0;
    pub const LOSSES_DB: RangeInclusive<f64> = 0.0..=20.0;

    pub fn net_dbi(self) -> f64 {
        self.gain_dbi - self.cable_loss_db
    }

    /// The one that allows the least power.
    pub fn strongest(antennas: impl IntoIterator<Item = Option<Self>>) -> Self {
        let antennas = antennas.into_iter().map(|stated| stated.unwrap_or(Self::DIPOLE));
        antennas.max_by(|a, b| a.net_dbi().total_cmp(&b.net_dbi())).unwrap_or(Self::DIPOLE)
    }

    /// What a node leaves out is as the top of the file has it.
    pub(crate) fn read<'v, 'a>(
        node: Fields<'v, 'a>,
        file: Fields<'v, 'a>,
    ) -> Result<Option<Self>, FileError> {
        let number =
            |key, range| node.get(key).or(file.get(key)).map(|value| value.number(range)).transpose();
        let cable_loss_db = number("cable_loss_db", Self::LOSSES_DB)?.unwrap_or(0.0);
        Ok(number("antenna_dbi", Self::GAINS_DBI)?.map(|gain_dbi| Self { gain_dbi, cable_loss_db }))
    }
}

impl fmt::Display for Antenna {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} dBi on a cable that loses {} dB", self.gain_dbi, self.cable_loss_db)
    }
}
