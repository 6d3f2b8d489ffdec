//! Short scenarios on real processes.

mod faults;
mod hamlet;
#[cfg(target_os = "linux")]
mod leftovers;
#[cfg(target_os = "linux")]
mod machines;
mod modems;
mod side_turns;
