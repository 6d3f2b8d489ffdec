//! A second disk for what would otherwise be on one.
//!
//! | module | job |
//! | --- | --- |
//! | `ties` | Which node is the mirror, and whether a ward is alive |
//! | `rows` | What the two keep alike |
//! | `mirroring` | The ward's side: which of its `holders` gets each message, what comes back (`returns`), and when to say "saved" |
//! | `queued` | Mail that waits for the radio |
//! | `copies` | The holder's side: inert records, what it answers, and what is `lingering` on a disk that fails |
//! | `guardian` | A node as a holder, which sends the copies on when their ward has gone |
//! | `duplicates` | Files that were sent on for a ward which still has them |
//! | `scrub` | Both sides read their records again, to find damage while the other's is sound |
//! | `folder` | A second folder as a holder, for a node with no mirror |

mod copies;
mod duplicates;
mod folder;
mod guardian;
mod holders;
mod lingering;
mod mirroring;
mod queued;
mod returns;
mod rows;
mod scrub;
pub mod ties;

pub use copies::{Copies, mirrored_bundles};
pub use duplicates::Duplicates;
pub use folder::SecondFolder;
pub use guardian::Guardian;
pub use mirroring::Mirroring;
pub use queued::before_queue;
