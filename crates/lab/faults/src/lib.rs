//! The fault simulator: a seed draws a small region, its traffic and its faults. A calm follows, in
//! which everything that can arrive must.
//!
//! | module | job |
//! | --- | --- |
//! | `terrain` | Draws the region |
//! | `traffic` | Draws the residents and their messages |
//! | `mishaps` | Draws the faults |
//! | `harsh` | Draws the faults that can be left out of a trial |
//! | `roaming` | Draws the phones that come and go, and the crowds |
//! | `pressure` | Draws full stores and large files |
//! | `sides` | Draws side turns, fades and jammers |
//! | `borders` | Deals the region out among counties |
//! | `bulletins` | Draws and judges the alerts and plans |
//! | `forger` | Tampers with frames, link bytes and deliveries |
//! | `audit` | Reads the disks as the trial plays, for a bundle that has no custodian |
//! | `accounts` | Checks the nodes' accounts and refusals against a recount |
//! | `trail` | What the audit saw befall each bundle |
//! | `waits` | Checks that mail takes the links that are open, outside the `spells` of their faults |
//! | `trial` | Joins those into a scenario, adds the calm, and shrinks a failure |
//! | `script` | Plays, saves and loads such a scenario |
//! | `verdict` | Judges the history: the checker's promises, and then liveness |

mod accounts;
mod audit;
mod borders;
mod bulletins;
mod calls;
mod dice;
mod families;
mod forger;
mod harsh;
mod mishaps;
mod pressure;
mod roaming;
mod script;
mod second_disk;
mod sides;
mod spells;
mod terrain;
mod traffic;
mod trail;
mod trial;
mod verdict;
mod waits;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Mutex;

pub use forger::{Forger, Target};
pub use harsh::Harsh;
pub use script::{DeviceClock, Script, Settings};
pub use trial::Trial;
pub use verdict::{Failure, Pass};

/// Plays the seeds on this many threads. `watch` sees each verdict as soon as it is known.
pub fn play_seeds(
    seeds: Range<u64>,
    harsh: &[Harsh],
    threads: NonZeroUsize,
    watch: impl Fn(u64, &Result<Pass, Failure>) + Sync,
) -> Vec<(u64, Result<Pass, Failure>)> {
    side_by_side(seeds, threads, |seed| {
        let verdict = Trial::draw(seed).with(harsh).play();
        watch(seed, &verdict);
        (seed, verdict)
    })
}

/// The results are in no order. These threads are our own, as one of rayon's would begin further trials inside one that
/// waits for the simulator's.
pub fn side_by_side<T, R: Send>(
    trials: impl Iterator<Item = T> + Send,
    threads: NonZeroUsize,
    play: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let trials = Mutex::new(trials);
    let work = || std::iter::from_fn(|| trials.lock().ok()?.next()).map(&play).collect::<Vec<_>>();
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.get()).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a trial catches its panics")).collect()
    })
}
