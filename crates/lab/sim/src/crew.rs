//! The threads that share the shards' turns.
//!
//! Each takes one turn at a time from the schedule, and so does the thread that waits for them. So on a busy machine a
//! thread that gets no core holds up only a turn that it has begun.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::Scope;
use std::time::Duration;

use harbor_bundle::Instant;

use crate::Tap;
use crate::partition::Partition;
use crate::schedule::{Schedule, Turn};
use crate::shard::Shard;

/// Less work than this is done sooner than another thread wakes.
const WORTH_SHARING: Duration = Duration::from_micros(100);
/// The cost of a turn is a mean over about so many.
const MEMORY: u32 = 64;

/// What each shard does once, as of some time.
pub(crate) type Chore = fn(&mut Shard, Instant, &mut dyn Tap);

#[derive(Default)]
struct Board {
    schedule: Option<(Schedule, Arc<Partition>)>,
    chores: Vec<(usize, Chore, Instant)>,
    /// How many threads are in a turn, and how many sleep.
    busy: usize,
    asleep: usize,
    /// The thread that waits for the others sleeps apart, as it alone is woken at the end.
    is_chief_asleep: bool,
    usual_turn: Duration,
    panic: Option<Box<dyn Any + Send>>,
    is_dismissed: bool,
}

struct Room<'a> {
    shards: &'a [Mutex<Shard>],
    board: Mutex<Board>,
    has_work: Condvar,
    chief: Condvar,
}

pub(crate) struct Crew<'a> {
    room: Arc<Room<'a>>,
    is_alone: bool,
}

impl<'a> Crew<'a> {
    /// The threads end when it is dropped.
    pub fn start(scope: &'a Scope<'a, '_>, shards: &'a [Mutex<Shard>], threads: usize) -> Self {
        let (board, has_work, chief) = Default::default();
        let (room, threads) = (Arc::new(Room { shards, board, has_work, chief }), threads.min(shards.len()));
        for room in std::iter::repeat_n(Arc::clone(&room), threads.saturating_sub(1)) {
            scope.spawn(move || {
                let mut board = room.work(lock(&room.board), &mut ());
                while !board.is_dismissed {
                    board.asleep += 1;
                    board = room.has_work.wait(board).unwrap_or_else(PoisonError::into_inner);
                    board = room.work(board, &mut ());
                }
            });
        }
        Self { room, is_alone: threads <= 1 }
    }

    pub fn shard(&self, index: usize) -> MutexGuard<'a, Shard> {
        lock(&self.room.shards[index])
    }

    /// Returns when each shard has done it.
    pub fn share(&mut self, chore: Chore, at: Instant, tap: &mut dyn Tap) {
        let mut board = lock(&self.room.board);
        board.chores.extend((0..self.room.shards.len()).rev().map(|index| (index, chore, at)));
        drop(self.see_through(board, tap));
    }

    /// Returns when each shard has done all that is due by `end`. `dues` has their deadlines.
    pub fn play(&mut self, partition: &Arc<Partition>, dues: &[Instant], end: Instant, tap: &mut dyn Tap) {
        if let [shard] = self.room.shards {
            if dues[0] <= end {
                lock(shard).play(end, tap);
            }
            return;
        }
        let mut board = lock(&self.room.board);
        board.schedule = Some((Schedule::new(Arc::clone(partition), dues, end), Arc::clone(partition)));
        let left = self.see_through(board, tap).schedule.take().map(|it| it.0.into_letters());
        self.room
            .shards
            .iter()
            .zip(left.unwrap_or_default())
            .for_each(|(it, letters)| lock(it).receive(letters));
    }

    /// Only a lone thread shows the shards to the tap.
    fn see_through<'b>(&'b self, board: MutexGuard<'b, Board>, tap: &mut dyn Tap) -> MutexGuard<'b, Board> {
        let mut board = match self.is_alone {
            true => self.room.work(board, tap),
            false => self.room.work(board, &mut ()),
        };
        while board.busy > 0 {
            board.is_chief_asleep = true;
            board = self.room.chief.wait(board).unwrap_or_else(PoisonError::into_inner);
            board = self.room.work(board, &mut ());
        }
        board.panic.take().map_or(board, |panic| resume_unwind(panic))
    }
}

impl Drop for Crew<'_> {
    fn drop(&mut self) {
        lock(&self.room.board).is_dismissed = true;
        self.room.has_work.notify_all();
    }
}

impl Room<'_> {
    /// Takes turns until none can begin. Only the end of a turn lets another begin, so the last thread to work ends them all.
    fn work<'b>(&'b self, mut board: MutexGuard<'b, Board>, tap: &mut dyn Tap) -> MutexGuard<'b, Board> {
        let mut crossings = Vec::new();
        while board.panic.is_none() {
            let chore = board.chores.pop();
            let turn = board
                .schedule
                .as_mut()
                .and_then(|(it, partition)| Some((it.begin_turn()?, partition.clone())));
            if chore.is_none() && turn.is_none() {
                break;
            }
            let waiting = board.chores.len() + board.schedule.as_ref().map_or(0, |it| it.0.ready());
            let helper = (board.usual_turn * waiting as u32 >= WORTH_SHARING).then(|| self.rouse(&mut board));
            board.busy += 1;
            drop(board);
            helper.flatten().inspect(|it| it.notify_one());

            let began = std::time::Instant::now();
            let played = catch_unwind(AssertUnwindSafe(|| {
                chore.inspect(|&(index, chore, at)| chore(&mut lock(&self.shards[index]), at, tap));
                turn.map(|(Turn { shard: index, until, letters }, partition)| {
                    let mut shard = lock(&self.shards[index]);
                    shard.receive(letters);
                    shard.play(until, tap);
                    let Shard { out, .. } = &mut *shard;
                    for sent in out.crossings.drain(..) {
                        if partition.is_cut(&sent.1) {
                            out.held_up.push(sent.1)
                        } else {
                            crossings.push(sent)
                        }
                    }
                    (index, shard.deadline())
                })
            }));
            let took = began.elapsed();

            board = lock(&self.board);
            board.busy -= 1;
            board.usual_turn = (board.usual_turn * (MEMORY - 1) + took) / MEMORY;
            match (played, &mut board.schedule) {
                (Ok(Some((index, due))), Some((schedule, _))) => {
                    schedule.end_turn(index, due, &mut crossings)
                }
                (Err(panic), _) => board.panic = Some(panic),
                _ => {}
            }
        }
        if board.busy == 0 && std::mem::take(&mut board.is_chief_asleep) {
            self.chief.notify_one();
        }
        board
    }

    /// Where a thread sleeps, if one does.
    fn rouse(&self, board: &mut Board) -> Option<&Condvar> {
        if std::mem::take(&mut board.is_chief_asleep) {
            return Some(&self.chief);
        }
        board.asleep = board.asleep.checked_sub(1)?;
        Some(&self.has_work)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
