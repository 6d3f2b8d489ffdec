//! Spreads *bulletins*, which are signed alerts and plans, to every node. docs/internals/routing.md has the rules.
//!
//! A [`Spread`] is a state machine with no sockets, files or clock. It rides on the carriers' news. A bulletin proves
//! itself, so nothing here trusts the neighbour that brought it.
//!
//! | module | job |
//! | --- | --- |
//! | `spread` | Joins the parts below, and takes each input |
//! | `shelf` | The bulletins that this node holds: below it, alerts and plans |
//! | `bulletin` | One of them, as it travels |
//! | `fountain` | Cutting it into symbols, of which any few will do, and joining them again |
//! | `link` | What an unmetered neighbour is owed |
//! | `air` | What to say on a shared channel, and when |
//! | `clocks` | What the neighbours' wall clocks read, for an app that dates an alert |
//! | `wire` | The messages |

mod air;
mod bulletin;
mod clocks;
mod fountain;
mod link;
mod shelf;
mod spread;
mod wire;

pub use link::lifetime;
pub use shelf::{Ages, Change, Record, Rejection};
pub use spread::{Spread, Stats};
pub use wire::TOPIC;
