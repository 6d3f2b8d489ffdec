//! What the radio carrier and a modem's driver say to each other, whatever the device.
//!
//! The carrier gives [`ModemCommand`]s and takes [`ModemEvent`]s. A [`Spec`] tells it what a
//! channel's modems can do and how quickly, and a [`Ledger`] how much airtime the law leaves it.
//!
//! Beneath the carrier, a [`Gate`] enforces the duty limit and a [`Driver`] works the device. Drivers
//! share a [`Hold`] where they time each frame themselves, and an [`Estimate`] where they are blind.

mod allowances;
mod budget;
mod command;
mod dial;
mod doubt;
mod driver;
mod estimate;
mod gate;
mod hearing;
mod hold;
mod ledger;
mod spec;
mod timing;

pub use budget::{Past, Record, SideRecord};
pub use command::{Access, ModemCommand, ModemEvent};
pub use dial::Dial;
pub use doubt::Doubt;
pub use driver::{Driver, Fault, Reception};
pub use estimate::{Estimate, Window};
pub use gate::{Gate, GateOutput};
pub use hearing::{Hearing, ReceiverFault};
pub use hold::Hold;
pub use ledger::{Ledger, Lump, Statement, UNSEEN_WAIT};
pub use spec::{Contention, Spec};
pub use timing::{Delay, Timing};
