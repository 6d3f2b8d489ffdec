//! Plays the storm in the simulator, on several variants of a region at once.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use anyhow::Context;
use harbor_bundle::Class;
use harbor_check::Figures;
use harbor_region::Region;
use harbor_scenario::Summary;
use harbor_sim::{Progress, Tap};

use crate::losses::Outage;
use crate::storm::{Storm, sends};
use crate::{News, Options, Watcher};

/// In the score, an emergency's wait counts as that of this many texts.
const EMERGENCY_WEIGHT: f64 = 20.0;
pub const PROGRESS_STEPS: f64 = 1000.0;

pub struct Variant {
    pub region: Region,
    pub outage: Option<Outage>,
}

pub struct Trial {
    pub summary: Summary,
    pub figures: Figures,
    pub waits: Waits,
}

/// Over the messages that go between islands of the operator's region, so that all variants compare.
/// One that a new link keeps on its island waits for no time, and one that never came for ever.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Waits {
    pub emergency_p99_s: f64,
    pub text_median_s: f64,
    pub text_p99_s: f64,
    pub never_shown: usize,
    /// The mean by which variants are ranked. Here, what never came has waited for the whole cut.
    pub score_s: f64,
}

pub struct Bench<'a> {
    pub region: &'a Region,
    pub storm: &'a Storm,
    pub options: &'a Options,
    pub watcher: &'a Watcher<'a>,
}

impl Bench<'_> {
    /// The simulator has a pool of its own, which a trial waits for. So these are plain threads, as
    /// a pool's worker would start another trial meanwhile.
    pub fn play_all(&self, variants: &[Variant], jobs: usize) -> anyhow::Result<Vec<Trial>> {
        let (queue, done) = (Mutex::new(variants.iter().enumerate()), AtomicU64::new(0));
        let report = |steps| {
            let done = done.fetch_add(steps, Ordering::Relaxed) + steps;
            (self.watcher)(News::Done(done as f64 / PROGRESS_STEPS / variants.len() as f64));
        };
        let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        let work = || {
            Vec::from_iter(
                std::iter::from_fn(next).map(|(index, variant)| (index, self.play(variant, &report))),
            )
        };
        let mut trials: Vec<_> = std::thread::scope(|scope| {
            let workers = Vec::from_iter((0..jobs.max(1).min(variants.len())).map(|_| scope.spawn(work)));
            workers.into_iter().flat_map(join).collect()
        });
        trials.sort_by_key(|trial| trial.0);
        trials.into_iter().map(|trial| trial.1).collect()
    }

    /// `report` is told of progress, in steps of a thousandth.
    pub(crate) fn play(&self, variant: &Variant, report: &dyn Fn(u64)) -> anyhow::Result<Trial> {
        let scenario = self.storm.scenario(&variant.region, variant.outage);
        let (cut_s, times) = (self.options.cut.as_secs_f64(), f64::from(self.storm.shortening));
        let mut meter = Meter { end_s: cut_s / times, steps: 0, report };
        let options = harbor_sim::Options { seed: self.options.seed, ..Default::default() };
        let played = harbor_sim::play(&scenario, &options, &mut meter).context("the simulation failed")?;
        meter.reach(1.0);
        let figures =
            harbor_check::check(&scenario, &played.history, &played.summary, Default::default())?.figures;

        let (steps, crosses) =
            (scenario.timeline()?.collect::<Result<Vec<_>, _>>()?, self.storm.crosses(self.region));
        let [emergencies, texts] = [Class::Emergency, Class::Normal].map(|class| {
            // An emergency passes the queues, so a shorter storm leaves its wait as it is.
            let stretch = if class == Class::Emergency { 1.0 } else { times };
            let trips = figures.trips.iter().filter(|trip| trip.class == class);
            let mut waits_s: Vec<_> = trips.map(|trip| stretch * f64::from(trip.wait_s)).collect();
            // The checker has no wait for what was refused.
            waits_s.resize(sends(&steps).filter(|message| message.class == class).count(), f64::INFINITY);
            let count =
                self.storm.texts().filter(|message| message.class == class && crosses(message)).count();
            waits_s.resize(count.max(waits_s.len()), 0.0);
            waits_s.sort_by(f64::total_cmp);
            waits_s
        });
        let mut waits = Waits::of(&emergencies, &texts, cut_s);
        waits.never_shown *= self.storm.shortening as usize;
        Ok(Trial { summary: played.summary, figures, waits })
    }
}

/// A panic on the thread becomes the caller's.
pub fn join<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Waits {
    /// Both lists are sorted.
    fn of(emergencies_s: &[f64], texts_s: &[f64], cut_s: f64) -> Self {
        let percentile = |waits_s: &[f64], percent: usize| {
            (waits_s.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |rank| waits_s[rank])
        };
        let sum_s = |waits_s: &[f64]| waits_s.iter().map(|wait_s| wait_s.min(cut_s)).sum::<f64>();
        let weight = EMERGENCY_WEIGHT * emergencies_s.len() as f64 + texts_s.len() as f64;
        Self {
            emergency_p99_s: percentile(emergencies_s, 99),
            text_median_s: percentile(texts_s, 50),
            text_p99_s: percentile(texts_s, 99),
            never_shown: emergencies_s.iter().chain(texts_s).filter(|wait_s| wait_s.is_infinite()).count(),
            score_s: (EMERGENCY_WEIGHT * sum_s(emergencies_s) + sum_s(texts_s)) / weight.max(1.0),
        }
    }
}

struct Meter<'a> {
    end_s: f64,
    steps: u64,
    report: &'a dyn Fn(u64),
}

impl Meter<'_> {
    fn reach(&mut self, share: f64) {
        let steps = ((share.min(1.0) * PROGRESS_STEPS) as u64).max(self.steps);
        (self.report)(steps - std::mem::replace(&mut self.steps, steps));
    }
}

impl Tap for Meter<'_> {
    fn progress(&mut self, progress: Progress) {
        self.reach(progress.at.as_secs_f64() / self.end_s);
    }
}
