//! Plays the storm in the simulator, on several variants of a region at once.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use anyhow::Context;
use harbor_bundle::Class;
use harbor_check::Figures;
use harbor_generate::BURST;
use harbor_region::Region;
use harbor_scenario::Summary;
use harbor_sim::Tap;

use crate::losses::Outage;
use crate::storm::{Storm, Way};
use crate::{Ground, Progress, Watcher};

/// In the score, an emergency's wait counts as that of this many texts.
const EMERGENCY_WEIGHT: f64 = 20.0;
pub const PROGRESS_STEPS: f64 = 1000.0;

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

/// The percentiles are of the messages that go by radio. One that never came has waited for ever.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Waits {
    pub emergency_p99_s: f64,
    pub text_median_s: f64,
    pub text_p99_s: f64,
    /// The share of all texts and emergencies that go by radio.
    pub radio_share: f64,
    /// Not shown when the fiber returns, with those that only the fiber could carry.
    pub unshown_texts: usize,
    /// The same, with those that the sender's node turned away.
    pub unshown_photos: usize,
    /// The mean by which variants are ranked. It is over all texts and emergencies, so that variants
    /// compare: one that stays on its island waits for no time, and one that never came for the whole cut.
    pub score_s: f64,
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

    /// `report` is told of progress, in steps of a thousandth.
    pub(crate) fn play(&self, variant: &Variant, report: &dyn Fn(u64)) -> anyhow::Result<Trial> {
        let scenario = self.storm.scenario(&variant.region, variant.outage);
        let (cut_s, times) =
            (self.ground.options.played_cut().as_secs_f64(), f64::from(self.storm.shortening));
        let mut meter = Meter { end_s: cut_s / times, steps: 0, report };
        let (way, mut sent) = (self.storm.way(&variant.region, variant.outage), BTreeMap::new());
        self.storm
            .messages()
            .for_each(|message| *sent.entry((message.class, way(message))).or_insert(0) += 1);
        // With no mail to play, hours of the nodes' own chatter would show nothing.
        let until = sent.keys().all(|&(_, way)| way != Way::Radio).then_some(BURST.start);
        let options = harbor_sim::Options { seed: self.ground.options.seed, until, ..Default::default() };
        let played = harbor_sim::play(&scenario, &options, &mut meter).context("the simulation failed")?;
        meter.reach(1.0);
        let figures =
            harbor_check::check(&scenario, &played.history, &played.summary, Default::default())?.figures;

        let waits =
            Waits::of(&figures, |class, way| sent.get(&(class, way)).copied().unwrap_or(0), cut_s, times);
        Ok(Trial { summary: played.summary, figures, waits })
    }
}

/// A panic on the thread becomes the caller's.
pub fn join<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Waits {
    /// `sent` counts the messages of a storm that is `times` times shorter than the real one.
    fn of(figures: &Figures, sent: impl Fn(Class, Way) -> usize, cut_s: f64, times: f64) -> Self {
        let [emergencies_s, texts_s, photos_s] =
            [Class::Emergency, Class::Normal, Class::Bulk].map(|class| {
                // An emergency passes the queues, so a shorter storm leaves its wait as it is.
                let stretch = if class == Class::Emergency { 1.0 } else { times };
                let trips = figures.trips.iter().filter(|trip| trip.class == class);
                let mut waits_s: Vec<_> = trips.map(|trip| stretch * f64::from(trip.wait_s)).collect();
                // The checker has no wait for what was refused.
                waits_s.resize(sent(class, Way::Radio), f64::INFINITY);
                waits_s.sort_by(f64::total_cmp);
                waits_s
            });
        let percentile = |waits_s: &[f64], percent: usize| {
            (waits_s.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |rank| waits_s[rank])
        };
        let unshown = |class, waits_s: &[f64]| {
            (sent(class, Way::Severed) + waits_s.iter().filter(|wait_s| wait_s.is_infinite()).count())
                * times as usize
        };
        let sum_s = |class, waits_s: &[f64]| {
            cut_s * sent(class, Way::Severed) as f64
                + waits_s.iter().map(|wait_s| wait_s.min(cut_s)).sum::<f64>()
        };
        let [emergencies, texts] = [Class::Emergency, Class::Normal].map(|class| {
            (sent(class, Way::Local) + sent(class, Way::Radio) + sent(class, Way::Severed)) as f64
        });
        Self {
            emergency_p99_s: percentile(&emergencies_s, 99),
            text_median_s: percentile(&texts_s, 50),
            text_p99_s: percentile(&texts_s, 99),
            radio_share: (emergencies_s.len() + texts_s.len()) as f64 / (emergencies + texts).max(1.0),
            unshown_texts: unshown(Class::Emergency, &emergencies_s) + unshown(Class::Normal, &texts_s),
            unshown_photos: unshown(Class::Bulk, &photos_s),
            score_s: (EMERGENCY_WEIGHT * sum_s(Class::Emergency, &emergencies_s)
                + sum_s(Class::Normal, &texts_s))
                / (EMERGENCY_WEIGHT * emergencies + texts).max(1.0),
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
    fn progress(&mut self, progress: harbor_sim::Progress) {
        self.reach(progress.at.as_secs_f64() / self.end_s);
    }
}
