//! Each node's health in a few bytes, spread to every gateway for the operator to watch.
//!
//! A [`Board`] is a state machine with no sockets or clock. It rides on the carriers' news, beside the router's.
//! Nothing that a node does depends on it.
//!
//! | module | job |
//! | --- | --- |
//! | `record` | What a node says of itself |
//! | `board` | The latest record of each node, and spreading it over links |
//! | `air` | What to say on a radio channel, and when |
//! | `wire` | Records as messages |
//! | `rider` | Their place in the carriers' news |

mod air;
mod board;
mod notes;
mod ration;
mod record;
mod rider;
mod wire;

pub use board::{Board, HealthStatus, Heard};
pub use notes::{Named, Notes, Rounded, Stage, Update};
pub use record::{Battery, Record, Trouble};
