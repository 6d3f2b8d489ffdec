//! A node: it takes messages from apps, keeps them safe, and moves them toward their recipients.
//!
//! A [`Node`] is a state machine with no sockets, files or clock, and it names no carrier. Its driver hands it
//! each input, calls [`Node::drive`] with the carriers, drains its outputs, and comes back at [`Node::deadline`].
//!
//! A message passes through the modules in this order:
//!
//! | module | job |
//! | --- | --- |
//! | `apps` | Attachment, admission and fair shares. At the far end, mailboxes |
//! | `custody` | The bundle's record on disk, its entry in memory, the quota, and acknowledgements, which wait for the disk |
//! | `mirror` | Its copy on a second disk, for as long as it would be on one. The two nodes write by `post` |
//! | `whereabouts` | Where its recipient has gone |
//! | `transit` | Its place in the router's queues, its handover to a carrier, and its arrival at the next node |
//! | `upkeep` | Its expiry, and its repair if no receipt comes |
//! | `stranded` | Its copy for a USB stick, if no path can take it |

mod apps;
mod border;
mod context;
mod custody;
mod mirror;
mod node;
mod post;
mod status;
mod stranded;
mod transit;
mod upkeep;
mod whereabouts;

pub use border::BorderStatus;
pub use custody::record::BULLETIN_V1 as BULLETIN_RECORD;
pub use custody::{Books, Orphans, QuotaRefusal, bundles_in_custody, bundles_on};
pub use harbor_routing::BorderState;
pub use harbor_routing::Hindrance;
pub use mirror::{SecondFolder, mirrored_bundles};
pub use node::{AppConnection, Node};
pub use status::{Status, StoreStatus};
pub use transit::Stuck;
