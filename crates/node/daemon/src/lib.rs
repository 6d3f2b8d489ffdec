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
//! | `rounds` | Looks over the node and its machine, for its health |

mod apps;
mod clock;
mod data;
mod descriptors;
mod driver;
mod event;
mod http;
mod imports;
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

pub use driver::{Daemon, Remote, runtime};
pub use harbor_config::{self as config, Config};
pub use harbor_status::{Report, fetch_report};
pub use stick::FilePort;
