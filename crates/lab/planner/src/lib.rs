//! Will this network carry my town, and what should I buy next?
//!
//! [`plan`] plays one storm on an operator's region and on variants of it. A flow model chooses the
//! variants, and every gain that is reported comes from the simulator. [`page`] draws the findings.
//!
//! | module | job |
//! | --- | --- |
//! | `search` | The rounds of simulations |
//! | `storm` | The people and messages, which all variants share |
//! | `trial` | Simulations, and the waits that they give |
//! | `limits` | The channels and modems that were full |
//! | `losses` | What the loss of each site does |
//! | [`model`] | The flow model |
//! | [`candidates`], `addition` | What could be added, and which of it is worth a simulation |
//! | `page` | The page |

mod addition;
pub mod candidates;
mod limits;
mod losses;
pub mod model;
mod page;
mod search;
mod storm;
mod trial;

use std::num::NonZero;
use std::time::Duration;

pub use addition::Addition;
pub use limits::Limit;
pub use losses::{Loss, Outage};
pub use page::{page, verdict};
pub use search::{Findings, Step, plan};
pub use storm::Storm;
pub use trial::{Bench, Trial, Variant, Waits};

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    /// How long the fiber stays cut. It must outlast the burst.
    pub cut: Duration,
    /// How many additions to look for, each on top of the last.
    pub steps: usize,
    /// The longest new Wi-Fi link and the longest new radio hop. Zero allows none.
    pub wifi_km: f64,
    pub radio_km: f64,
    /// How many times shorter than the real storm the variants' storms are. `None` suits the region's size.
    pub shortening: Option<NonZero<u32>>,
    /// How many simulations run at once.
    pub jobs: NonZero<usize>,
}

pub enum News {
    /// A stage has begun.
    Doing(String),
    /// This share of it is done.
    Done(f64),
}

pub type Watcher<'a> = dyn Fn(News) + Sync + 'a;
