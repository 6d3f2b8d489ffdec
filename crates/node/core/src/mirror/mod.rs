//! A second disk for what would otherwise be on one.
//!
//! | module | job |
//! | --- | --- |
//! | `ties` | Which node is the mirror, and whether a ward is alive |
//! | `rows` | What the two keep alike |
//! | `mirroring` | The ward's side: which of its `holders` gets each message, and what comes back (`returns`) |
//! | `rolls` | What a ward that has started says in place of sending all again |
//! | `saved` | When an app is told "saved", and on how many machines |
//! | `lists` | The copies of apps' lists of their messages, which that count includes |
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
mod lists;
mod mirroring;
mod queued;
mod returns;
mod rolls;
mod rows;
mod saved;
mod scrub;
pub mod ties;

pub use copies::{Copies, mirrored_bundles};
pub use duplicates::Duplicates;
pub use folder::SecondFolder;
pub use guardian::Guardian;
pub use mirroring::Mirroring;
pub use queued::before_queue;
