//! A node: it takes messages from apps, keeps them safe, and moves them toward their recipients.
//!
//! A [`Node`] is a state machine with no sockets, files or clock. Its driver hands it each [`Input`],
//! calls [`Node::drive`], carries out each [`Output`], and comes back at [`Node::deadline`].
//!
//! A message passes through the modules in this order:
//!
//! | module | job |
//! | --- | --- |
//! | `apps` | Attachment, admission and the emergency allowance. At the far end, mailboxes |
//! | `custody` | The bundle's record on disk, its entry in memory, the quota, and acknowledgements, which wait for the disk |
//! | `transit` | Which node it is for, which carrier takes it, and its arrival at the next node |
//! | `whereabouts` | Where its recipient has gone |
//! | `upkeep` | Its expiry, and its repair if no receipt comes |

mod apps;
mod context;
mod custody;
mod io;
mod node;
mod status;
mod transit;
mod upkeep;
mod whereabouts;

pub use io::{AppConnection, Config, Input, Output};
pub use node::Node;
pub use status::{LinkStatus, Status, StoreStatus};
pub use transit::FOR_ROUTER;
