//! A call as one value that only grows, and the rule by which gateways move it.
//!
//! Dispatchers' apps and their gateways each keep a table of [`Call`]s, which changes only by [`Call::join`]. So a restore,
//! a new colleague and a gateway that was rolled back are one case: a copy that is behind. Nothing here reads a clock, a
//! disk or a caller's words.

mod call;
pub mod letter;
mod link;
mod marks;
mod moving;
mod replica;
mod statement;

pub use call::{
    Call, Digest, LARGEST_SEALED_BYTES, MOST_REPLIES, MOST_WORDS, Name, SIGN_BYTES, Stop, Word, name_of,
};
pub use link::{FromDesk, MOST_LISTED, ToDesk};
pub use marks::{Initials, Mark, Marks, initials};
pub use moving::{DESKS_TIME, Staffing};
pub use replica::{Extent, Replica, Row};
pub use statement::{Source, Statement};
