//! A bundle's way between nodes.
//!
//! It comes in through `arrivals`. `addressing` says which node it is for, and `forwarding` picks the
//! carrier. A bundle that those ways fail turns to `searching`, as does one that `crossing` finds to need
//! both windows and radios. `refusals` holds back what a neighbour has no room for. `network` holds the
//! carriers and the router, and answers what they can do now.

mod addressing;
mod arrivals;
mod crossing;
mod forwarding;
mod network;
mod outlook;
mod refusals;
mod searching;
mod stick;
mod turn;

pub use forwarding::Queues;
pub use network::{FOR_ROUTER, Ingress, Network, News};
pub use outlook::CALM_BACKLOG;
pub use turn::{Transit, Turn};
