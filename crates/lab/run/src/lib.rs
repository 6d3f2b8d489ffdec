//! Plays a scenario on real processes, through a link emulator.
//!
//! | module | job |
//! | --- | --- |
//! | `run` | Sets the three parts up, takes them down, and writes the summary |
//! | `fleet` | One `harbor node` process for each node, and the faults that befall them |
//! | `emulator` | Links as TCP proxies and channels as KISS modems, on the lab's physics |
//! | `apps` | The residents' clients on WebSockets, and the history |
//! | `director` | Time zero, and the timeline |
//! | `layout` | Which machine plays what, and on which ports |
//! | `machines` | What they tell each other, and the gathering of their records |
//! | `watch` | Following and steering a run from outside |

mod apps;
mod clock;
mod director;
mod emulator;
mod fleet;
mod layout;
mod machines;
mod run;
mod usage;
mod watch;

pub use emulator::Channels;
pub use harbor_town::{lab_plans, operator};
pub use layout::Spread;
pub use run::{Lateness, Options, Outcome, Run};
pub use usage::{Usage, usage};
pub use watch::{Controls, News, Progress, Stage, Watcher};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A panic on the thread becomes the caller's.
fn join<T>(thread: std::thread::JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
