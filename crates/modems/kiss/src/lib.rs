//! Drivers for the modems that speak in KISS frames: a TNC, Direwolf, an RNode and MeshCore's KISS modem.
//!
//! A [`Host`] spells the radio carrier's commands for one modem, and reads its answers. It does no
//! I/O. They give the same command bytes different meanings, so a modem's kind is always stated
//! and never guessed.
//!
//! Standard KISS follows Chepponis and Karn, "The KISS TNC" (1987), and ACKMODE is G8BPQ's extension
//! of it. The others follow their firmware's source.

mod amplifier;
mod departures;
mod direwolf;
pub mod framing;
mod host;
mod meshcore;
pub mod padding;
mod pulse;
mod rnode;
mod stragglers;
mod tnc;

pub use host::{Host, KissError};
