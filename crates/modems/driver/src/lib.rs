//! Runs a modem: opens its port, works its driver, stops it at the duty limit, and starts again
//! after any fault.
//!
//! | module | job |
//! | --- | --- |
//! | `modem` | The thread, whose timers are finer than an async runtime's |
//! | `port` | Opens a serial port, a socket or an SPI board |
//! | `acquaintance` | What is known of a modem from one opening to the next |
//! | `serial_names` | Finds a USB modem under a new number |
//! | `device` | Joins a driver to what was opened |
//! | `duty_file` | The record of airtime spent, on disk |
//! | `recorder` | Writes that, and outlasts a disk that hangs |

mod acquaintance;
mod device;
mod duty_file;
mod modem;
mod port;
mod recorder;
mod serial_names;

pub use acquaintance::Acquaintance;
pub use device::{Device, over_stream};
pub use duty_file::DutyFile;
pub use modem::{Modem, Notice, ask_for_real_time};
pub use port::open_serial;
