//! Which shard may play next within a stretch of time, and how far.
//!
//! A shard may play until the first moment at which anything that another has yet to do could be felt in it. So it waits
//! only for those that are behind by more than their distance. A crossing takes effect when it is felt, however early it
//! has come, and so the order of the turns changes no history.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;

use crate::partition::Partition;
use crate::shard::{Crossing, Letter};

/// Past the end of any stretch, with room to add a distance.
const NEVER_US: i32 = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It has nothing to do in this stretch.
    Done,
    Awaiting(usize),
    Ready,
    Playing,
}

pub(crate) struct Turn {
    pub shard: usize,
    pub until: Instant,
    pub letters: Vec<Letter>,
}

/// Its times are microseconds from the start of the stretch.
pub(crate) struct Schedule {
    partition: Arc<Partition>,
    start: Instant,
    end_us: i32,
    /// By shard: the first thing that it has yet to do. A turn counts as undone until it has ended.
    next_us: Vec<i32>,
    states: Vec<State>,
    /// By shard: those that await it, and some that no longer do.
    followers: Vec<Vec<usize>>,
    letters: Vec<Vec<Letter>>,
    /// The earliest goes first, as the others are likeliest to await it.
    ready: BinaryHeap<Reverse<(i32, usize)>>,
}

impl Schedule {
    /// `dues` has each shard's deadline. The stretch lasts from the first of those.
    pub fn new(partition: Arc<Partition>, dues: &[Instant], end: Instant) -> Self {
        let (start, count) = (dues.iter().copied().fold(end, Instant::min), dues.len());
        let mut schedule = Self {
            partition,
            start,
            end_us: micros(end - start),
            next_us: dues.iter().map(|&due| micros(due - start)).collect(),
            states: vec![State::Done; count],
            followers: vec![Vec::new(); count],
            letters: vec![Vec::new(); count],
            ready: BinaryHeap::new(),
        };
        (0..count).for_each(|shard| schedule.review(shard));
        schedule
    }

    /// How many turns could begin now. With none of those and none under way, the stretch is over.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    pub fn begin_turn(&mut self) -> Option<Turn> {
        let Reverse((_, shard)) = self.ready.pop()?;
        self.states[shard] = State::Playing;
        let until_us = self.end_us.min(self.horizon_us(shard) - 1);
        let until = self.start + Duration::from_micros(until_us as u64);
        Some(Turn { shard, until, letters: std::mem::take(&mut self.letters[shard]) })
    }

    /// `crossings` has none for a link that is cut, as the distances leave those out.
    pub fn end_turn(&mut self, shard: usize, due: Instant, crossings: &mut Vec<(Instant, Crossing)>) {
        let (partition, mut stirred) = (Arc::clone(&self.partition), Vec::new());
        for (felt, crossing) in crossings.drain(..) {
            for &other in partition.sharers(&crossing).iter().filter(|&&other| other != shard) {
                self.letters[other].push(Letter { felt, from: shard, crossing: crossing.clone() });
                if micros(felt - self.start) < self.next_us[other] {
                    self.next_us[other] = micros(felt - self.start);
                    stirred.push(other);
                }
            }
        }
        let due = self.letters[shard].iter().map(|letter| letter.felt).fold(due, Instant::min);
        (self.next_us[shard], self.states[shard]) = (micros(due - self.start), State::Done);
        let mut followers = std::mem::take(&mut self.followers[shard]);
        followers.retain(|&other| {
            let awaits = self.states[other] == State::Awaiting(shard);
            let is_held = self.next_us[shard] + partition.distances_us(shard)[other] <= self.next_us[other];
            if awaits && !is_held {
                self.states[other] = State::Done;
                stirred.push(other);
            }
            awaits && is_held
        });
        self.followers[shard] = followers;
        stirred.into_iter().chain([shard]).for_each(|it| self.review(it));
    }

    /// By shard, what is felt only after the stretch.
    pub fn into_letters(self) -> Vec<Vec<Letter>> {
        self.letters
    }

    fn horizons_us(&self, shard: usize) -> impl Iterator<Item = i32> {
        self.next_us.iter().zip(self.partition.distances_us(shard)).map(|(next, far)| next.wrapping_add(*far))
    }

    /// Nothing that is yet to be done is felt in the shard before this. It never moves back.
    fn horizon_us(&self, shard: usize) -> i32 {
        self.horizons_us(shard).fold(NEVER_US, i32::min)
    }

    fn review(&mut self, shard: usize) {
        let (next_us, state) = (self.next_us[shard], self.states[shard]);
        if matches!(state, State::Ready | State::Playing) || next_us > self.end_us {
            return;
        }
        let horizon_us = self.horizon_us(shard);
        let holder = (horizon_us <= next_us).then(|| self.horizons_us(shard).position(|it| it == horizon_us));
        self.states[shard] = holder.flatten().map_or(State::Ready, State::Awaiting);
        match self.states[shard] {
            same if same == state => {}
            State::Awaiting(holder) => self.followers[holder].push(shard),
            _ => self.ready.push(Reverse((next_us, shard))),
        }
    }
}

pub(crate) fn micros(span: Duration) -> i32 {
    span.as_micros().min(NEVER_US as u128) as i32
}
