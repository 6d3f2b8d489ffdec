//! What a running node tells its operator, and how to ask it. The daemon answers, and tools ask.
//!
//! | module | job |
//! | --- | --- |
//! | `report` | What a node says of itself, on its status port |
//! | [`overview`] | What it has heard of every other node, on its app port |

pub mod overview;
mod report;

pub use harbor_node::BorderState;
pub use harbor_node::Stuck;
pub use report::{ModemReport, Problem, Report, battery_words, border_words, fetch_report, printable};
