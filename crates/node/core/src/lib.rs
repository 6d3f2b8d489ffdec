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
//! | `surrender` | Its copy for a neighbour, if its node is revoked |
//! | `truck` | Its copy on a node that drives from stop to stop |

mod app_id;
mod apps;
mod border;
mod context;
mod custody;
mod mirror;
mod naps;
mod node;
mod post;
mod remarks;
mod safe;
mod status;
mod stranded;
mod surrender;
mod transit;
mod truck;
mod upkeep;
mod whereabouts;

pub use apps::bells::Sorted as SortedMail;
pub use border::BorderStatus;
pub use custody::record::BULLETIN_V1 as BULLETIN_RECORD;
pub use custody::{Books, Orphans, QuotaRefusal, bundles_in_custody, bundles_on};
pub use harbor_routing::BorderState;
pub use harbor_routing::Hindrance;
pub use mirror::{SecondFolder, mirrored_bundles};
pub use node::{AppConnection, Node};
pub use status::{Status, StoreStatus};
pub use transit::Stuck;

/// The first byte of each record that this program reads. On trial it may write only those that the one before it lists.
pub const RECORD_TYPES: &[u8] = &[
    0x01, 0x02, 0x03, 0x04, 0x08, 0x09, 0x0a, 0x0b, 0x0e, 0x10, 0x11, 0x12, 0x13, 0x1c, 0x1d, 0x1e, 0x20,
    0x30,
];
