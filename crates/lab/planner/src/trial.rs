//! Plays the storm in the simulator, on several variants of a region at once.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::Context;
use harbor_check::Figures;
use harbor_generate::BURST;
use harbor_region::Region;
use harbor_scenario::Summary;
use harbor_sim::Tap;

use crate::losses::Outage;
use crate::storm::{Storm, WRITING, Way};
use crate::waits::{Sample, Waits};
use crate::{Ground, Progress, Watcher};

pub const PROGRESS_STEPS: f64 = 1000.0;
/// The further storms are the same for every seed, so that what chance is left in a verdict hardly turns on it.
const FIRST_FURTHER_SEED: u64 = 1 << 63;
/// A verdict that is still open after so many storms, or after those of so many residents in all, is too near to settle.
const MOST_STORMS: u64 = 32;
const MOST_RESIDENTS_PLAYED: u64 = 100_000;
const DRAINING: Duration = Duration::from_mins(10);

pub struct Variant {
    pub region: Region,
    pub outage: Option<Outage>,
}

#[derive(Clone)]
pub struct Trial {
    pub summary: Summary,
    pub figures: Figures,
    pub waits: Waits,
}

#[derive(Clone, Copy)]
pub struct Bench<'a> {
    pub ground: &'a Ground,
    pub storm: &'a Storm,
    pub watcher: &'a Watcher<'a>,
    /// How many simulations may run at once just now.
    pub jobs: &'a (dyn Fn() -> usize + Sync),
}

impl Variant {
    pub fn of(region: Region) -> Self {
        Self { region, outage: None }
    }
}

impl Bench<'_> {
    /// The simulator has a pool of its own, which a trial waits for. So these are plain threads, as
    /// a pool's worker would start another trial meanwhile.
    pub fn play_all(&self, variants: &[Variant]) -> anyhow::Result<Vec<Trial>> {
        let (queue, done) = (Mutex::new(variants.iter().enumerate()), AtomicU64::new(0));
        let report = |steps| {
            let done = done.fetch_add(steps, Ordering::Relaxed) + steps;
            (self.watcher)(Progress::Share(done as f64 / PROGRESS_STEPS / variants.len() as f64));
        };
        let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        let work = || {
            Vec::from_iter(
                std::iter::from_fn(next).map(|(index, variant)| (index, self.play(variant, &report))),
            )
        };
        let mut trials: Vec<_> = std::thread::scope(|scope| {
            let workers =
                Vec::from_iter((0..(self.jobs)().max(1).min(variants.len())).map(|_| scope.spawn(work)));
            workers.into_iter().flat_map(join).collect()
        });
        trials.sort_by_key(|trial| trial.0);
        trials.into_iter().map(|trial| trial.1).collect()
    }

    /// `report` is told of progress, in steps of a thousandth. Where few messages go by radio, one storm can't tell
    /// whether 99 in 100 are in time, so the waits are those of as many storms as that takes.
    pub(crate) fn play(&self, variant: &Variant, report: &dyn Fn(u64)) -> anyhow::Result<Trial> {
        let mut sample = Sample::new(self.ground.options.cut, self.storm.shortening);
        let (summary, figures) = self.play_once(variant, None, &mut sample, report)?;
        let is_judged = self.storm.shortening == 1 && variant.outage.is_none();
        let most =
            if is_judged { MOST_STORMS.min(MOST_RESIDENTS_PLAYED / self.ground.population()) } else { 1 };
        while sample.wants_more(most as usize) {
            let Waits { storms, text_p99_s, .. } = sample.waits();
            let storm = &Storm::on(self.ground, FIRST_FURTHER_SEED + storms as u64)?;
            // Once the texts are through, only the nodes' chatter and the photos are left.
            let until =
                (2.0 * text_p99_s < DRAINING.as_secs_f64()).then_some(BURST.start + WRITING + DRAINING);
            Bench { storm, ..*self }.play_once(variant, until, &mut sample, &|_| {})?;
        }
        Ok(Trial { summary, figures, waits: sample.waits() })
    }

    fn play_once(
        &self,
        variant: &Variant,
        until: Option<Duration>,
        sample: &mut Sample,
        report: &dyn Fn(u64),
    ) -> anyhow::Result<(Summary, Figures)> {
        let scenario = self.storm.scenario(&variant.region, variant.outage);
        let end_s = self.ground.options.cut.as_secs_f64() / f64::from(self.storm.shortening);
        let mut meter = Meter { end_s, steps: 0, report };
        let (way, mut sent) = (self.storm.way(&variant.region, variant.outage), BTreeMap::new());
        self.storm
            .messages()
            .for_each(|message| *sent.entry((message.class, way(message))).or_insert(0) += 1);
        // With no mail to play, hours of the nodes' own chatter would show nothing.
        let until = sent.keys().all(|&(_, way)| way != Way::Radio).then_some(BURST.start).or(until);
        let options = harbor_sim::Options { seed: self.storm.seed, until, ..Default::default() };
        let played = harbor_sim::play(&scenario, &options, &mut meter).context("the simulation failed")?;
        meter.reach(1.0);
        let figures =
            harbor_check::check(&scenario, &played.history, &played.summary, Default::default())?.figures;

        sample.add(&figures.trips, sent);
        Ok((played.summary, figures))
    }
}

/// A panic on the thread becomes the caller's.
pub fn join<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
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
    fn progress(&mut self, progress: harbor_sim::Progress) {
        self.reach(progress.at.as_secs_f64() / self.end_s);
    }
}
