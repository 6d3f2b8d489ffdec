//! A scenario's residents, each with a real client, for the simulator and for real time alike.
//!
//! The [`Script`] turns the timeline into cues, and hands each [`UserAction`] to a [`Town`]. The town's
//! apps talk to nodes through the driver, and leave [`Note`]s that become the history. [`Ending`]
//! says when to stop, and [`Tally`] makes the summary.
//!
//! A town's time is Unix time, and true. So are its apps' clocks, unless it is given [`Devices`].

mod app;
mod bulletins;
mod calls;
mod charter;
mod devices;
mod directory;
mod dispatcher;
mod ending;
mod founding;
mod groups;
mod memo;
mod note;
mod register;
mod sampling;
mod script;
mod tally;
mod town;

use std::sync::LazyLock;

pub use app::App;
pub use charter::{lab_plans, operator};
pub use devices::{ClockStep, Devices};
pub use directory::{Announcement, Directory};
pub use ending::Ending;
pub use harbor_client::Error;
pub use note::Note;
pub use sampling::Sampling;
pub use script::{Cue, Script, UserAction};
pub use tally::Tally;
pub use town::Town;

/// Threads for work that is pure, and so gives the same result however it is shared out. They are
/// not rayon's global pool, which a caller may have filled with runs that wait for this one.
static WORKERS: LazyLock<rayon::ThreadPool> =
    LazyLock::new(|| rayon::ThreadPoolBuilder::new().build().expect("the system can start threads"));
