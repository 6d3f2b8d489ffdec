//! What happens in each scenario.

pub mod alerts;
pub mod calls;
pub mod county;
mod looks;
pub mod own;
pub mod real;
pub mod small;
pub mod strains;
pub mod weeks;

const HOUR_S: f64 = 3600.0;
