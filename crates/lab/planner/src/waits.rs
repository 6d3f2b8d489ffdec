//! The waits of one or more storms on one network, and whether they are enough to judge it by.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_check::Trip;
use harbor_generate::BURST;

use crate::goal::EMERGENCY_P99_S;
use crate::storm::Way;

/// In the score, an emergency's wait counts as that of this many texts.
const EMERGENCY_WEIGHT: f64 = 20.0;
/// A message that was written within this of the fiber's return had no time to arrive before it.
const JUST_WRITTEN_S: f64 = 60.0;
/// The test allows 1% of emergencies to be late. Storms are played until one of these shares is so many times likelier
/// than the other, as in Wald's sequential test.
const LATE_SHARES: [f64; 2] = [0.003, 0.025];
const SURE_ODDS: f64 = 100.0;
/// Further storms that would bring fewer than this in all are not worth playing.
const FEW_EMERGENCIES: usize = 12;
/// So many storms show how many emergencies each brings.
const STORMS_FOR_A_RATE: usize = 4;
/// A network that fails mostly shows it within so many further storms, so more at once would be wasted.
const MOST_AT_ONCE: usize = 6;
/// In a village, one storm's texts wait up to twice as long as the usual. That spread falls with the root of their number.
const TEXTS_FOR_DOUBLING: f64 = 1000.0;
/// It takes a minute or two to play so many texts by radio. They come with about 250 emergencies.
const MOST_TEXTS: usize = 50_000;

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
    /// How many storms the figures are from. The counts are those of the first.
    pub storms: usize,
    /// Whether they leave no real doubt that the network passes the test, or that it fails.
    pub is_conclusive: bool,
}

/// How many messages there were of each kind.
pub type Sent = BTreeMap<(Class, Way), usize>;

#[derive(Clone, Default)]
pub struct Sample {
    cut_s: f64,
    /// How many times shorter than the real one each storm is.
    pub times: u32,
    storms: usize,
    trips: Vec<Trip>,
    sent: Sent,
    /// In the first storm.
    by_radio: usize,
    unshown_texts: usize,
    unshown_photos: usize,
}

impl Sample {
    pub fn new(cut: Duration, times: u32) -> Self {
        Self { cut_s: cut.as_secs_f64(), times, ..Self::default() }
    }

    pub fn add(&mut self, trips: &[Trip], sent: Sent) {
        self.storms += 1;
        self.trips.extend(trips);
        sent.into_iter().for_each(|(kind, count)| *self.sent.entry(kind).or_default() += count);
        if self.storms == 1 {
            self.by_radio = trips.len();
            self.unshown_texts = self.unshown(Class::Emergency) + self.unshown(Class::Normal);
            self.unshown_photos = self.unshown(Class::Bulk);
        }
    }

    /// Whether the verdict is open, and `most` storms in all would bring enough emergencies to settle it.
    pub fn wants_more(&self, most: usize) -> bool {
        let expected = (self.sent(Class::Emergency, Way::Radio) + 1) * most / self.storms;
        let has_hope = self.storms < STORMS_FOR_A_RATE || expected >= FEW_EMERGENCIES;
        self.storms < self.affordable(most) && has_hope && !self.waits().is_conclusive
    }

    /// How many more it would take to pass, if no more emergencies were late. Those can be played at once.
    pub fn storms_lacking(&self, most: usize) -> usize {
        let waits_s = self.waits_s(Class::Emergency);
        let each = log_odds(&[0.0]) * (waits_s.len() + 1) as f64 / self.storms as f64;
        let lacking = ((SURE_ODDS.ln() - log_odds(&waits_s)) / each).ceil() as usize;
        lacking.min(MOST_AT_ONCE).min(self.affordable(most) - self.storms).max(1)
    }

    /// Whether only the emergencies are still in doubt.
    pub fn has_judged_texts(&self) -> bool {
        texts_pass(self.waits().text_strain(), self.sent(Class::Normal, Way::Radio)).is_some()
    }

    fn affordable(&self, most: usize) -> usize {
        most.min(MOST_TEXTS / self.by_radio.max(1))
    }

    pub fn waits(&self) -> Waits {
        let [emergencies_s, texts_s] = [Class::Emergency, Class::Normal].map(|class| self.waits_s(class));
        let sum_s = |class, waits_s: &[f64]| {
            self.cut_s * self.sent(class, Way::Severed) as f64
                + waits_s.iter().map(|wait_s| wait_s.min(self.cut_s)).sum::<f64>()
        };
        let [emergencies, texts] = [Class::Emergency, Class::Normal].map(|class| {
            [Way::Local, Way::Radio, Way::Severed].map(|way| self.sent(class, way) as f64).iter().sum::<f64>()
        });
        let waits = Waits {
            emergency_p99_s: percentile(&emergencies_s, 99),
            text_median_s: percentile(&texts_s, 50),
            text_p99_s: percentile(&texts_s, 99),
            radio_share: (emergencies_s.len() + texts_s.len()) as f64 / (emergencies + texts).max(1.0),
            unshown_texts: self.unshown_texts,
            unshown_photos: self.unshown_photos,
            score_s: (EMERGENCY_WEIGHT * sum_s(Class::Emergency, &emergencies_s)
                + sum_s(Class::Normal, &texts_s))
                / (EMERGENCY_WEIGHT * emergencies + texts).max(1.0),
            storms: self.storms,
            is_conclusive: true,
        };
        let verdicts = [emergencies_pass(&emergencies_s), texts_pass(waits.text_strain(), texts_s.len())];
        let is_conclusive =
            waits.radio_share == 0.0 || verdicts.contains(&Some(false)) || !verdicts.contains(&None);
        Waits { is_conclusive, ..waits }
    }

    fn sent(&self, class: Class, way: Way) -> usize {
        self.sent.get(&(class, way)).copied().unwrap_or(0)
    }

    fn trips(&self, class: Class) -> impl Iterator<Item = &Trip> {
        self.trips.iter().filter(move |trip| trip.class == class)
    }

    /// The shortest first.
    fn waits_s(&self, class: Class) -> Vec<f64> {
        // An emergency passes the queues, so a shorter storm leaves its wait as it is.
        let stretch = if class == Class::Emergency { 1.0 } else { f64::from(self.times) };
        let mut waits_s = Vec::from_iter(self.trips(class).map(|trip| stretch * f64::from(trip.wait_s)));
        // The checker has no wait for what was refused.
        waits_s.resize(self.sent(class, Way::Radio), f64::INFINITY);
        waits_s.sort_by(f64::total_cmp);
        waits_s
    }

    fn unshown(&self, class: Class) -> usize {
        let back_s = BURST.start.as_secs_f64() + self.cut_s / f64::from(self.times);
        let is_spared = |trip: &&Trip| {
            f64::from(trip.sent_s + trip.wait_s) <= back_s || f64::from(trip.sent_s) > back_s - JUST_WRITTEN_S
        };
        let by_radio =
            self.sent(class, Way::Radio).saturating_sub(self.trips(class).filter(is_spared).count());
        ((self.sent(class, Way::Severed) + by_radio) * self.times as usize).div_ceil(self.storms)
    }
}

fn percentile(waits_s: &[f64], percent: usize) -> f64 {
    (waits_s.len() * percent).div_ceil(100).checked_sub(1).map_or(0.0, |rank| waits_s[rank])
}

/// `None` while it may be chance.
fn emergencies_pass(waits_s: &[f64]) -> Option<bool> {
    Some(log_odds(waits_s)).filter(|odds| odds.abs() >= SURE_ODDS.ln()).map(|odds| odds > 0.0)
}

/// Of the lower share of late emergencies against the higher. The waits are sorted.
fn log_odds(waits_s: &[f64]) -> f64 {
    let ([low, high], timely) = (LATE_SHARES, waits_s.partition_point(|&wait_s| wait_s <= EMERGENCY_P99_S));
    timely as f64 * ((1.0 - low) / (1.0 - high)).ln() + (waits_s.len() - timely) as f64 * (low / high).ln()
}

fn texts_pass(strain: f64, count: usize) -> Option<bool> {
    let spread = 1.0 + (TEXTS_FOR_DOUBLING / count.max(1) as f64).sqrt();
    (strain * spread <= 1.0 || strain > spread).then_some(strain <= 1.0)
}
