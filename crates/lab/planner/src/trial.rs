//! Plays the storm in the simulator, on several variants of a region at once.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::Context;
use harbor_bundle::Class;
use harbor_check::{Figures, Trip};
use harbor_generate::BURST;
use harbor_region::Region;
use harbor_scenario::Summary;
use harbor_sim::Tap;

use crate::condensing::Condensed;
use crate::losses::Outage;
use crate::storm::{Storm, WRITING, Way};
use crate::waits::{Sample, Sent, Waits};
use crate::{Ground, Progress, Watcher};

pub const PROGRESS_STEPS: f64 = 1000.0;
/// The further storms are the same for every seed, so that what chance is left in a verdict hardly turns on it.
const FIRST_FURTHER_SEED: u64 = 1 << 63;
/// A verdict that is still open after so many storms, or after those of so many residents in all, is too near to settle.
const MOST_STORMS: u64 = 32;
const MOST_RESIDENTS_PLAYED: u64 = 100_000;
const DRAINING: Duration = Duration::from_mins(10);
/// In a storm that is played only for its emergencies, the last is awaited for this long, which is far past the test.
const EMERGENCY_PATIENCE: Duration = Duration::from_secs(30);

pub struct Variant {
    pub region: Region,
    pub outage: Option<Outage>,
}

#[derive(Clone)]
pub struct Trial {
    pub summary: Summary,
    pub figures: Figures,
    pub waits: Waits,
    /// Otherwise it was not played, and nothing is known of its waits.
    pub is_known: bool,
    sample: Sample,
}

#[derive(Clone, Copy)]
pub struct Bench<'a> {
    pub ground: &'a Ground,
    pub storm: &'a Storm,
    pub watcher: &'a Watcher<'a>,
    /// How many simulations may run at once just now.
    pub jobs: &'a (dyn Fn() -> usize + Sync),
    /// For one simulation of a large region.
    pub threads: usize,
}

impl Trial {
    /// How many times shorter than the real one its storm was.
    pub fn shortening(&self) -> u32 {
        self.sample.times
    }
}

impl Variant {
    pub fn of(region: Region) -> Self {
        Self { region, outage: None }
    }
}

impl Bench<'_> {
    /// One storm each, which is enough to compare them. To judge one, [`Self::settle`] it.
    pub fn play_all(&self, variants: &[Variant]) -> anyhow::Result<Vec<Trial>> {
        let done = AtomicU64::new(0);
        let report = |steps| {
            let done = done.fetch_add(steps, Ordering::Relaxed) + steps;
            (self.watcher)(Progress::Share(done as f64 / PROGRESS_STEPS / variants.len() as f64));
        };
        let each = Bench { threads: (self.jobs)() / variants.len().max(1), ..*self };
        self.side_by_side(variants, |variant| each.play(variant, &report))
    }

    /// `report` is told of progress, in steps of a thousandth.
    pub(crate) fn play(&self, variant: &Variant, report: &dyn Fn(u64)) -> anyhow::Result<Trial> {
        Ok(self.trial(self.play_once(variant, None, report)?))
    }

    /// In place of a trial that would take too long. It passes only if no mail needs a radio.
    pub fn leave_unplayed(&self, variant: &Variant) -> Trial {
        let trial = self.trial((Summary::default(), Figures::default(), self.sent(variant)));
        Trial { is_known: trial.waits.radio_share == 0.0, ..trial }
    }

    fn trial(&self, (summary, figures, sent): (Summary, Figures, Sent)) -> Trial {
        let mut sample = Sample::new(self.ground.options.cut, self.storm.shortening);
        sample.add(&figures.trips, sent);
        Trial { summary, figures, waits: sample.waits(), is_known: true, sample }
    }

    fn sent(&self, variant: &Variant) -> Sent {
        let (way, mut sent) = (self.storm.way(&variant.region, variant.outage), BTreeMap::new());
        self.storm
            .messages()
            .for_each(|message| *sent.entry((message.class, way(message))).or_insert(0) += 1);
        sent
    }

    /// Where few messages go by radio, one storm can't tell whether 99 in 100 are in time. This plays as many more as
    /// that takes. The score stays that of the first, which all variants have played.
    pub fn settle(&self, region: &Region, trial: &mut Trial) -> anyhow::Result<()> {
        let most = MOST_STORMS.min(MOST_RESIDENTS_PLAYED / self.ground.population()) as usize;
        let (variant, sample) = (Variant::of(region.clone()), &mut trial.sample);
        while self.storm.shortening == 1 && sample.wants_more(most) {
            let Waits { storms, text_p99_s, .. } = sample.waits();
            let rush = Duration::try_from_secs_f64(text_p99_s).ok().filter(|_| sample.has_judged_texts());
            let numbers = Vec::from_iter(storms..storms + sample.storms_lacking(most));
            let play = |&number: &usize| {
                let storm = Storm::on(self.ground, FIRST_FURTHER_SEED + number as u64)?;
                if let Some(rush) = rush {
                    return self.emergencies_in(&variant, storm, BURST.end + rush);
                }
                // Once the texts are through, only the nodes' chatter and the photos are left.
                let until =
                    (2.0 * text_p99_s < DRAINING.as_secs_f64()).then_some(BURST.start + WRITING + DRAINING);
                let (_, figures, sent) =
                    Bench { storm: &storm, ..*self }.play_once(&variant, until, &|_| {})?;
                Ok((figures.trips, sent))
            };
            for (trips, sent) in self.side_by_side(&numbers, play)? {
                sample.add(&trips, sent);
            }
        }
        trial.waits =
            Waits { score_s: trial.waits.score_s, radio_share: trial.waits.radio_share, ..sample.waits() };
        Ok(())
    }

    /// Settles the trials in order, until one meets the test.
    pub fn first_that(
        &self,
        test: fn(&Waits) -> bool,
        variants: &[Variant],
        trials: &mut [Trial],
    ) -> anyhow::Result<Option<usize>> {
        for (index, (variant, trial)) in variants.iter().zip(trials).enumerate() {
            self.settle(&variant.region, trial)?;
            if test(&trial.waits) {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// The emergencies that are written before the burst's texts are through at `calm`. The fifth or so that come later
    /// find the air nearly free, so leaving them out errs on the safe side.
    fn emergencies_in(
        &self,
        variant: &Variant,
        storm: Storm,
        calm: Duration,
    ) -> anyhow::Result<(Vec<Trip>, Sent)> {
        let last = storm.last_radio_emergency(&variant.region, calm);
        let (until, storm) = (last + EMERGENCY_PATIENCE, &storm.without_emergencies_after(last));
        let (_, Figures { mut trips, .. }, mut sent) =
            Bench { storm, ..*self }.play_once(variant, Some(until), &|_| {})?;
        sent.retain(|&(class, _), _| class == Class::Emergency);
        trips.retain(|trip| trip.class == Class::Emergency);
        trips.iter_mut().for_each(|trip| trip.wait_s = trip.wait_s.min(until.as_secs_f32() - trip.sent_s));
        Ok((trips, sent))
    }

    /// The simulator has a pool of its own, which a trial waits for. So these are plain threads, as
    /// a pool's worker would start another trial meanwhile.
    fn side_by_side<T: Sync, U: Send>(
        &self,
        items: &[T],
        work: impl Fn(&T) -> anyhow::Result<U> + Sync,
    ) -> anyhow::Result<Vec<U>> {
        let queue = Mutex::new(items.iter().enumerate());
        let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        let work = || Vec::from_iter(std::iter::from_fn(next).map(|(index, item)| (index, work(item))));
        let mut done: Vec<_> = std::thread::scope(|scope| {
            let workers =
                Vec::from_iter((0..(self.jobs)().max(1).min(items.len())).map(|_| scope.spawn(work)));
            workers.into_iter().flat_map(join).collect()
        });
        done.sort_by_key(|one| one.0);
        done.into_iter().map(|one| one.1).collect()
    }

    fn play_once(
        &self,
        variant: &Variant,
        until: Option<Duration>,
        report: &dyn Fn(u64),
    ) -> anyhow::Result<(Summary, Figures, Sent)> {
        let end_s = self.ground.options.cut.as_secs_f64() / f64::from(self.storm.shortening);
        let mut meter = Meter { end_s, steps: 0, report };
        let sent = self.sent(variant);
        // With no mail to play, the nodes' own chatter would show nothing.
        if sent.keys().all(|&(_, way)| way != Way::Radio) {
            meter.reach(1.0);
            return Ok((Summary::default(), Figures::default(), sent));
        }
        let mut scenario = self.storm.scenario(&variant.region, variant.outage);
        harbor_setup::give_side_turns(&mut scenario.region, &self.ground.survey);
        let apart = Vec::from_iter(variant.outage.iter().flat_map(|it| [it.site, it.refuge]));
        let condensed = Condensed::of(&scenario.region, &apart);
        if let Some(condensed) = &condensed {
            scenario = condensed.scenario(&scenario)?;
        }
        let options =
            harbor_sim::Options { seed: self.storm.seed, until, threads: self.threads, ..Default::default() };
        let played = harbor_sim::play(&scenario, &options, &mut meter).context("the simulation failed")?;
        meter.reach(1.0);
        let mut figures =
            harbor_check::check(&scenario, &played.history, &played.summary, Default::default())?.figures;
        if let Some(it) = condensed {
            figures
                .trips
                .iter_mut()
                .for_each(|trip| [trip.from, trip.to] = [trip.from, trip.to].map(|end| it.real(end)));
        }
        Ok((played.summary, figures, sent))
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
