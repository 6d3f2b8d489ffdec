//! Alerts and plans among a few whole nodes, on a radio that a test can spoil.

mod alerts;
mod durable;
mod net;
mod plans;
mod restored;
mod sticks;
