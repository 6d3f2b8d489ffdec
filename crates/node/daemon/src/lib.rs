//! The I/O driver for a node: sockets, serial ports and disks.
//!
//! A [`Daemon`] runs one `harbor_stack::Stack` on one thread. A task for each socket turns bytes into
//! the node's inputs, and the driver turns the node's outputs back into writes.
//!
//! | module | job |
//! | --- | --- |
//! | `setup`, `plans` | What the configuration file names: keys, plan, links and modems |
//! | `driver` | The loop that owns the node |
//! | `data`, `listener`, `names` | The disk, ports and DNS, any of which a node can do without |
//! | `links`, `modem`, `apps` | TCP to other nodes, KISS to modems, WebSocket from apps |
//! | `stick`, `imports`, `local` | The local socket for `harbor export` and `harbor import` |
//! | `problems`, `metrics`, `http`, `logbook` | What the operator sees of this node |
//! | `rounds`, `battery` | Look over the node and its machine, for its health |
//! | `updates` | Takes signed releases from neighbours, and asks the launcher to try them |

mod apps;
mod arrivals;
mod battery;
mod clock;
mod data;
mod descriptors;
mod driver;
mod event;
mod http;
mod imports;
mod inbox;
mod links;
mod listener;
mod local;
mod logbook;
mod metrics;
mod modem;
mod names;
mod phones;
mod plans;
mod problems;
mod rounds;
mod setup;
mod stick;
mod turns;
mod updates;

pub use driver::{Daemon, Remote, runtime};
pub use harbor_config::{self as config, Config};
pub use harbor_status::{Report, fetch_report};
pub use links::{fetch_plan, offer_plan};
pub use stick::FilePort;
pub use updates::{faculties, keep_to_old_formats, own_mark};
