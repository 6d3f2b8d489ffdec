//! What links and radio channels do to traffic, for the simulator and the emulator alike.
//!
//! A [`Medium`] is one channel's air. An [`Air`] adds modems of some [`Profile`] that contend for it,
//! and an [`Ether`] the cables to their nodes. Channels within one [`Spectrum`] also have signal strengths,
//! and share side frequencies and masts. A [`Wire`] is one IP link. All are state machines:
//! the driver passes the time, which never goes back, and polls again at `deadline`.

mod air;
mod cables;
mod duty;
mod ether;
mod fading;
mod medium;
mod profile;
mod propagation;
mod spectrum;
mod wire;

pub use air::{Air, AirEvent, Carrier, Launch};
pub use cables::{Cables, Toward};
pub use ether::Ether;
pub use medium::{AirTotals, Medium, ModemTotals, Signal, Transmission};
pub use profile::{Assumed, Profile, draw};
pub use propagation::Propagation;
pub use spectrum::Spectrum;
pub use wire::{End, Packet, Wire};
