//! Link state and contact-graph routing over IP links. The radio routes for itself.
//!
//! A node tells its [`Router`] what its own links do, and carries the router's messages to its
//! neighbours. In return it learns the [`Routes`] that are up now and, for a target that has none,
//! the [`Contact`] that gets there first over the plan's windows.
//!
//! `wire` and `flood` spread what each node says of its links, and `graph` holds the result.
//! `routes` searches it for now. `planner` searches it for later, with `bookings`, `calendar` and `clock`.

mod bookings;
mod calendar;
mod clock;
mod flood;
mod graph;
mod planner;
mod port;
mod router;
mod routes;
mod wire;

pub use bookings::least_crossing_time;
pub use planner::{Contact, Journey};
pub use port::LinkState;
pub use router::Router;
pub use routes::{Avoid, Routes};
pub use wire::{Error, MAX_MESSAGE_BYTES};
