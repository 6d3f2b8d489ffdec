//! Benchmarks of one real node, so that operators can measure their own hardware.
//!
//! A [`Rig`] starts `harbor node` processes on loopback. A [`Neighbour`] stands at the other end of
//! one of their links, and a [`Resident`] attaches to one as an app. Each benchmark has a public
//! module, and fails unless everything that it sent arrives unaltered.

pub mod apps;
pub mod hold;
pub mod idle;
mod neighbour;
pub mod relay;
mod resident;
mod rig;
pub mod shelter;
mod traffic;

use std::time::Duration;

pub use neighbour::Neighbour;
pub use resident::Resident;
pub use rig::{NodeProcess, Rig};
pub use traffic::Load;

/// Only a broken node makes no progress for this long, even on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(60);
