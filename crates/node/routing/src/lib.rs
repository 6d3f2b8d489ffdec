//! One router for every carrier.
//!
//! | module | job |
//! | --- | --- |
//! | `graph` | The plan's contacts, as the carriers describe them. Every node has the same |
//! | `backbone` | The pairs of modems that join islands on one frequency |
//! | `links` | Which of them work, `reach` for whom they join to this node, and `watch` for what this node says of its own |
//! | `loads` | The work that waits at each port, and the price that this puts on it |
//! | `fiber` | How far fiber is counted on after a sign of a cut, and `sightline` for where a neighbour's still leads |
//! | `starts` | Which neighbours' starts are news, as they may have lost mail |
//! | `challenges` | Testing the facts that leave an emergency with no way |
//! | `topology` | All of the above, kept in step |
//! | `gossip` | Hearing link state and loads from other nodes and passing them on, in the `wire` format |
//! | `search` | The cheapest way to a node, with `calendar` and `clock` for planned windows, and `trees` for those found so far |
//! | `post` | Which link carries a letter, by the `own_ways` |
//! | `abroad` | Where mail for another county leaves this one |
//! | `budget` | The hops that a bundle may still make, which rule out loops |
//! | `queues` | The bundles that wait for each first hop |
//! | `router` | The state machine that a node drives, and `outlook` for what it can be asked |

mod abroad;
mod backbone;
mod budget;
mod calendar;
mod calls;
mod challenges;
mod clock;
mod fiber;
mod gossip;
mod graph;
mod lifelines;
mod links;
mod loads;
mod outlook;
mod own_ways;
mod post;
mod queues;
mod reach;
mod reserve;
mod router;
mod search;
mod sightline;
mod starts;
mod topology;
mod trees;
mod watch;
mod wire;

pub use abroad::{BorderState, Exit};
pub use gossip::Errand;
pub use graph::{CarrierId, Graph, Hop, PortId};
pub use links::Loss;
pub use outlook::Hindrance;
pub use queues::Waiting;
pub use reserve::Reserve;
pub use router::Router;
pub use search::{Journey, Step};
pub use watch::Crowded;
pub use wire::{CONTROL_TOPIC, DATAGRAM_TOPIC, Error, lifetime};
