//! Measures two modems on one computer against the profile that the lab assumes for their kind.
//!
//! It gives the drivers only the radio carrier's own commands, so it works on any kind of modem and
//! measures what a node would meet.

mod pair;
mod report;
mod retuning;
mod trials;

pub use pair::{Pair, RealPair};
pub use report::{Direction, Report, Slots};
pub use retuning::Away;
pub use trials::{SurveyError, survey};
