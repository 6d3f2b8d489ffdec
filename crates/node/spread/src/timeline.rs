//! Counting time across a restart, with a neighbour that stayed up as the witness.
//!
//! Each run of a node has a random name, and some of its summaries say how long that run has lasted. So neighbours come to share
//! *marks*, which are moments that both can name. A node stores its marks together with its *events*, which are the issue
//! of each alert and the news of each alerter's departure. After a restart, the age of one mark gives the age of all.

use std::collections::{BTreeMap, VecDeque};

use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::clocks::{excess_s, steady_s};
use crate::shelf::{Change, Record};

/// A node that restarts again and again pushes out only its own older marks.
const MARKS_EACH: usize = 4;
const MOST_MARKS: usize = 256;
/// A record holds the node's own mark, and the latest of the others.
const STORED_MARKS: usize = 16;
/// Of the runs that no witness has placed, the first ones stay, as their events are the ones that later runs lack.
const MOST_UNPLACED: usize = 8;

pub type Run = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    Start(Run),
    /// An alert's issue.
    Issue(BulletinId),
}

/// What one run knew. Each time is in seconds of that run's steady clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moments {
    /// Its own start is the first.
    starts: Vec<(Run, i64)>,
    events: Vec<(BulletinId, i64)>,
}

impl Moments {
    pub fn id(&self) -> BulletinId {
        BulletinId::of(self.starts.first().map_or(&[], |(run, _)| run))
    }
}

pub struct Timeline {
    run: Run,
    started_s: i64,
    /// Other runs' starts, each with the node that told of it. The latest news is at the back.
    starts: VecDeque<(NodeId, Run, i64)>,
    events: BTreeMap<BulletinId, i64>,
    unplaced: Vec<Moments>,
    stored: Option<Moments>,
    has_changed: bool,
}

impl Timeline {
    pub fn new(now: Instant, seed: &[u8; 32]) -> Self {
        let started_s = steady_s(now);
        let hash = blake3::keyed_hash(seed, &started_s.to_le_bytes());
        let (starts, events, unplaced, stored, has_changed) = Default::default();
        let run = std::array::from_fn(|place| hash.as_bytes()[place]);
        Self { run, started_s, starts, events, unplaced, stored, has_changed }
    }

    /// This run's name and age.
    pub fn stamp(&self, now: Instant) -> (Run, u32) {
        (self.run, age_s(now, self.started_s))
    }

    pub fn age_s(&self, now: Instant, mark: Mark) -> Option<u32> {
        let at_s = match mark {
            Mark::Start(run) if run == self.run => self.started_s,
            Mark::Start(run) => self.starts.iter().find(|it| it.1 == run)?.2,
            Mark::Issue(id) => *self.events.get(&id)?,
        };
        Some(age_s(now, at_s))
    }

    /// How long ago an event was, if nodes have counted all of that.
    pub fn since_s(&self, now: Instant, event: BulletinId) -> Option<u32> {
        self.age_s(now, Mark::Issue(event))
    }

    /// The first word on an event stands.
    pub fn note(&mut self, now: Instant, event: BulletinId, age_s: u32) {
        self.has_changed |= !self.events.contains_key(&event);
        self.events.entry(event).or_insert(steady_s(now) - i64::from(age_s));
    }

    pub fn forget(&mut self, event: BulletinId) {
        self.has_changed |= self.events.remove(&event).is_some();
    }

    pub fn hear_start(&mut self, now: Instant, from: NodeId, run: Run, age_s: u32) {
        let at_s = steady_s(now) - i64::from(age_s);
        self.keep_start(from, run, at_s);
        let shift_s =
            |old: &Moments| old.starts.iter().find(|it| it.0 == run).map(|it| at_s.saturating_sub(it.1));
        for old in std::mem::take(&mut self.unplaced) {
            let Some(shift_s) = shift_s(&old) else {
                self.unplaced.push(old);
                continue;
            };
            for &(event, at_s) in &old.events {
                self.events.entry(event).or_insert(at_s.saturating_add(shift_s));
            }
            // It has no more to tell, and goes with the next save.
            self.unplaced.push(Moments { starts: old.starts[..1].to_vec(), events: Vec::new() });
            self.has_changed = true;
        }
    }

    fn keep_start(&mut self, from: NodeId, run: Run, at_s: i64) {
        let known = self.starts.iter().find(|it| it.1 == run);
        if run == self.run || known.is_some_and(|it| excess_s(2 * (it.2 - at_s).abs()).is_none()) {
            return;
        }
        self.starts.retain(|it| it.1 != run);
        let is_crowded = self.starts.iter().filter(|it| it.0 == from).count() >= MARKS_EACH;
        let oldest = self.starts.iter().position(|it| !is_crowded || it.0 == from);
        if let Some(oldest) = oldest.filter(|_| is_crowded || self.starts.len() >= MOST_MARKS) {
            self.starts.remove(oldest);
        }
        self.starts.push_back((from, run, at_s));
        self.has_changed = true;
    }

    /// From the store, or a copy of it. False if it is of no use.
    pub fn recall(&mut self, old: &Moments) -> bool {
        let is_known = self.unplaced.iter().any(|it| it.id() == old.id());
        let is_taken =
            old.starts.first().is_some_and(|it| it.0 != self.run) && self.unplaced.len() < MOST_UNPLACED;
        self.unplaced.extend((is_taken && !is_known).then(|| old.clone()));
        self.has_changed = true;
        is_taken || is_known
    }

    /// Whether a witness could still place this event.
    pub fn awaits(&self, event: BulletinId) -> bool {
        !self.events.contains_key(&event)
            && self.unplaced.iter().flat_map(|it| &it.events).any(|it| it.0 == event)
    }

    /// The marks that would place an earlier run. Each run's likeliest come first.
    pub fn wanted(&self) -> impl Iterator<Item = Mark> {
        let runs = || self.unplaced.iter().filter(|old| !old.events.is_empty());
        (0..STORED_MARKS)
            .flat_map(move |place| runs().filter_map(move |old| Some(Mark::Start(old.starts.get(place)?.0))))
    }

    /// Drops the events that no longer matter, and stores the rest.
    pub fn save(&mut self, matters: impl Fn(BulletinId) -> bool, changes: &mut VecDeque<Change>) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        self.events.retain(|&event, _| matters(event));
        let others = self.starts.iter().rev().map(|&(_, run, at_s)| (run, at_s));
        let starts = [(self.run, self.started_s)].into_iter().chain(others).take(STORED_MARKS).collect();
        let own = Moments { starts, events: self.events.clone().into_iter().collect() };
        let (id, own) = (own.id(), Some(own).filter(|own| !own.events.is_empty()));
        if own != self.stored {
            changes.push_back(
                own.clone().map_or(Change::Forget(id), |own| Change::Keep(id, Record::Moments(own))),
            );
            self.stored = own;
        }
        let is_wanted = |&(event, _): &(BulletinId, i64)| matters(event) && !self.events.contains_key(&event);
        let spent = self.unplaced.extract_if(.., |old| !old.events.iter().any(is_wanted));
        changes.extend(spent.map(|old| Change::Forget(old.id())));
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.stored.iter().chain(&self.unplaced).cloned().map(Record::Moments)
    }
}

fn age_s(now: Instant, at_s: i64) -> u32 {
    steady_s(now).saturating_sub(at_s).clamp(0, u32::MAX.into()) as u32
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn one_mark_places_an_earlier_runs_events_and_a_crashing_neighbour_pushes_out_only_its_own() {
        let (event, [steady, crashing]) = (BulletinId::of(b"an alert"), [1, 2].map(NodeId::numbered));
        let (mut first, mut changes) = (Timeline::new(at(500), &[1; 32]), VecDeque::new());
        first.hear_start(at(510), steady, [7; 4], 1000);
        (0..100).for_each(|run| first.hear_start(at(520), crashing, [run, 0, 0, 0], 0));
        first.note(at(600), event, 10);
        first.save(|_| true, &mut changes);
        let Some(Change::Keep(id, Record::Moments(stored))) = changes.pop_front() else {
            panic!("no record")
        };

        let mut second = Timeline::new(at(0), &[2; 32]);
        assert!(second.recall(&stored) && second.awaits(event));
        assert!(second.wanted().any(|mark| mark == Mark::Start([7; 4])));
        second.hear_start(at(5), crashing, [8; 4], 1);
        assert_eq!(second.since_s(at(5), event), None);
        second.hear_start(at(10), steady, [7; 4], 5000);
        assert_eq!(second.since_s(at(20), event), Some(4000 - 80 + 10));
        second.save(|_| true, &mut changes);
        assert!(matches!(changes.make_contiguous(), [Change::Keep(..), Change::Forget(old)] if *old == id));
        assert_eq!(second.wanted().count(), 0);
    }
}
