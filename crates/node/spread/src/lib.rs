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
//! | `timeline` | Counting time across a restart, with a neighbour as the witness |
//! | `inquiry` | Asking such a witness, and being one |
//! | `afar` | Following another county's alerts, and letting its gateways follow ours |
//! | `wire` | The messages |

mod afar;
mod air;
mod bulletin;
mod clocks;
mod fountain;
mod inquiry;
mod link;
mod shelf;
mod spread;
mod timeline;
mod wire;

pub use afar::Mail;
pub use link::lifetime;
pub use shelf::{Ages, Change, Record, Rejection};
pub use spread::{Spread, Stats};
pub use wire::TOPIC;
