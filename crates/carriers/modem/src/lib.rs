//! What the radio carrier and a modem's driver say to each other, whatever the device.
//!
//! The carrier gives [`ModemCommand`]s and takes [`ModemEvent`]s. A [`Spec`] tells it what a
//! channel's modems can do and how quickly, and a [`Ledger`] how much airtime the law leaves it.

mod command;
mod estimate;
mod ledger;
mod spec;
mod timing;

pub use command::{Access, ModemCommand, ModemEvent};
pub use estimate::{Estimate, Window};
pub use ledger::{Ledger, Lump, Statement};
pub use spec::{Contention, Spec};
pub use timing::{Delay, Timing};
