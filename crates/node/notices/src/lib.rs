//! Spreads signed notices to every node, in a small share of the air. docs/internals/routing.md has the rules.
//!
//! [`Notices`] is a state machine with no sockets, files or clock, which rides on the carriers' news. A notice proves
//! itself, so nothing here trusts the neighbour that brought it.
//!
//! | module | job |
//! | --- | --- |
//! | `notices` | Keeps the board, and takes each input |
//! | `tree` | Digests of ever smaller parts of a board, by which two nodes find where they differ |
//! | `talk` | What to say on one link or channel, and when |
//! | `share` | How much of a channel that may take |
//! | `pieces` | Joining a notice that took several frames |
//! | `wire` | The messages |

mod notices;
mod pieces;
mod share;
mod talk;
mod tree;
mod wire;

pub use notices::{Change, Notices, Posted};
