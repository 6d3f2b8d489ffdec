//! The threads that share the shards' turns.
//!
//! Each takes one turn at a time from a queue, and so does the thread that waits for them. So on a busy machine a thread
//! that gets no core holds up only a turn that it has begun.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::Scope;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, unbounded};
use harbor_bundle::Instant;

use crate::Tap;
use crate::shard::Shard;

/// Less work than this is done sooner than other threads wake.
const WORTH_SHARING: Duration = Duration::from_micros(200);
/// The cost of a turn is a mean over about so many rounds.
const MEMORY: u32 = 8;

/// What a shard does in its turn, as of some time.
pub(crate) type Job = fn(&mut Shard, Instant, &mut dyn Tap);
type Turn = (usize, Job, Instant);

pub(crate) struct Crew<'a> {
    shards: &'a [Mutex<Shard>],
    is_alone: bool,
    turns: (Sender<Turn>, Receiver<Turn>),
    /// How long each turn of another thread took.
    done: Receiver<std::thread::Result<Duration>>,
    usual_turn: Duration,
}

impl<'a> Crew<'a> {
    /// The threads end when it is dropped.
    pub fn start(scope: &'a Scope<'a, '_>, shards: &'a [Mutex<Shard>], threads: usize) -> Self {
        let (turns, (report, done), threads) = (unbounded(), unbounded(), threads.min(shards.len()));
        for _ in 1..threads {
            let (turns, report) = (turns.1.clone(), report.clone());
            let attempt = move |turn| catch_unwind(AssertUnwindSafe(|| take(shards, turn)));
            scope.spawn(move || turns.iter().all(|turn| report.send(attempt(turn)).is_ok()));
        }
        Self { shards, is_alone: threads <= 1, turns, done, usual_turn: Duration::ZERO }
    }

    pub fn shard(&self, index: usize) -> MutexGuard<'a, Shard> {
        lock(&self.shards[index])
    }

    /// Returns when each of these shards has had its turn. Only a lone thread shows them to the tap.
    pub fn share(&mut self, shards: &[usize], job: Job, at: Instant, tap: &mut dyn Tap) {
        if self.is_alone || shards.is_empty() {
            return shards.iter().for_each(|&index| job(&mut self.shard(index), at, tap));
        }
        let (turns, count) = (shards.iter().map(|&index| (index, job, at)), shards.len() as u32);
        let work: Duration = if count == 1 || self.usual_turn * count < WORTH_SHARING {
            turns.map(|turn| take(self.shards, turn)).sum()
        } else {
            turns.for_each(|turn| _ = self.turns.0.send(turn));
            let own = self.turns.1.try_iter().map(|turn| take(self.shards, turn));
            let others = self.done.iter().map(|took| took.unwrap_or_else(|panic| resume_unwind(panic)));
            own.chain(others).take(shards.len()).sum()
        };
        self.usual_turn = (self.usual_turn * (MEMORY - 1) + work / count) / MEMORY;
    }
}

fn lock(shard: &Mutex<Shard>) -> MutexGuard<'_, Shard> {
    shard.lock().unwrap_or_else(PoisonError::into_inner)
}

fn take(shards: &[Mutex<Shard>], (index, job, at): Turn) -> Duration {
    let began = std::time::Instant::now();
    job(&mut lock(&shards[index]), at, &mut ());
    began.elapsed()
}
