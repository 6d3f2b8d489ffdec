//! Will this network carry my town, and what should I buy?
//!
//! [`plan`] plays one storm on an operator's region. If that fails the test, it designs a network for
//! a draft, or adds to one that is built. Models choose what to try, and every wait that is reported
//! comes from the simulator. [`page`] draws the findings.
//!
//! | module | job |
//! | --- | --- |
//! | `findings` | The order of the work, and what comes of it |
//! | `ground`, `prices`, `goal` | The sites and their reach, what equipment costs, and the test |
//! | `storm`, `trial`, `waits` | The people and messages, and the waits that a simulation of them gives |
//! | `condensing` | A smaller stand-in for thousands of gateways that have no modem |
//! | `design` | A whole network, from the places and the demand |
//! | `retune` | More frequencies and faster tunings for the modems of a built network |
//! | `growth` | Additions to a built network, one at a time |
//! | `addition`, `candidates`, [`model`] | What could be added, and the flow model that ranks it |
//! | `limits` | The channels and modems that were full |
//! | `floor` | The wait that no protocol could get under |
//! | `losses`, `spares` | What the loss of each site does, and the links that would make up for it |
//! | `power` | Who is cut off on which dark night, and the batteries that would prevent it |
//! | `page` | The page |

mod addition;
mod candidates;
mod condensing;
mod design;
mod findings;
mod floor;
mod goal;
mod ground;
mod growth;
mod limits;
mod losses;
pub mod model;
mod page;
mod power;
mod prices;
mod retune;
mod spares;
mod storm;
mod trial;
mod waits;

use std::num::NonZero;
use std::time::Duration;

pub use addition::Addition;
pub use findings::{Assessment, Findings, Method, Planned, plan};
pub use floor::Floor;
pub use ground::Ground;
pub use limits::Limit;
pub use losses::{Loss, Outage};
pub use page::{page, verdict};
pub use power::{DarkDays, Night, Purchase};
pub use prices::Prices;
pub use spares::{Risk, Spare};
pub use waits::Waits;

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    /// How long the fiber stays cut. It must outlast the burst.
    pub cut: Duration,
    /// The most additions to a built network. `None` suits the region's size, and zero changes nothing.
    pub steps: Option<usize>,
    /// How many links to add against the loss of a site, beyond what the test needs.
    pub spares: usize,
    /// Lay out the channels anew, even if the region has several.
    pub afresh: bool,
    /// Whether to split and speed up the busy channels of a built network. `None` does if it fails the test.
    pub retune: Option<bool>,
    /// The longest new Wi-Fi link and the longest new radio hop. Zero allows none.
    pub wifi_km: f64,
    pub radio_km: Option<f64>,
    /// How many days the clouds stay, with the mains gone.
    pub dark_days: usize,
    pub prices: Prices,
    /// For new links and modems.
    pub budget: Option<f64>,
    /// How many times shorter than the real storm the variants' storms are. `None` suits the region's size.
    pub shortening: Option<NonZero<u32>>,
    /// How many simulations run at once.
    pub jobs: NonZero<usize>,
}

pub enum Progress {
    /// A stage has begun.
    Stage(String),
    /// This share of it is done.
    Share(f64),
}

pub type Watcher<'a> = dyn Fn(Progress) + Sync + 'a;
