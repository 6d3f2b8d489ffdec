//! Alerts and plans among a few whole nodes, on a radio that a test can spoil.

mod alerts;
mod deputies;
mod durable;
mod net;
mod notices;
mod plans;
mod restored;
mod sticks;
