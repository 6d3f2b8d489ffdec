//! A node's battery. A [`Meter`] takes readings, and a [`Gauge`] turns them into the time that is left.
//!
//! | module | job |
//! | --- | --- |
//! | `meter` | Reads the kernel, a serial port or a file |
//! | [`vedirect`] | The text protocol of Victron's chargers and battery monitors |
//! | `voltage` | Guesses a charge from a voltage |
//! | `gauge` | The time that is left, and when the node should spare itself |

mod gauge;
mod meter;
pub mod vedirect;
mod voltage;

use std::time::Duration;

pub use gauge::Gauge;
pub use meter::{Error, Meter};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    pub level: Level,
    /// `None` if the meter doesn't say.
    pub is_draining: Option<bool>,
    /// The meter's own forecast.
    pub time_left: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Level {
    Percent(f64),
    Volts(f64),
}
