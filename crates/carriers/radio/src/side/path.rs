//! The way to one neighbour: how strong it is, and how its side turns have gone.

use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use harbor_modem::{Dial, Reception, Spec};

use crate::wire::aside::SOFTER_STEP_DB;

/// The weight of each frame in the mean. Fades change within seconds, so the request itself counts most.
const NEWEST_WEIGHT: f32 = 0.5;
/// The same in the mean that routes go by, which must not swing with the fades.
const USUAL_WEIGHT: f32 = 0.2;
/// With this to spare, neither fades nor others' turns take many frames.
const SAFE_MARGIN_DB: f32 = 20.0;
/// With this to spare, fades take about a tenth of the frames. The next rate down would take 70% longer.
const RATE_MARGIN_DB: f32 = 3.0;
const POWER_MARGIN_DB: f32 = 10.0;
/// Frames that fades take are never measured, so a signal is taken to be this much weaker, and again after each of two misses.
const CAUTION_DB: f32 = 0.5;
/// By how much a signal is taken to differ from the last that were heard: at once, on another frequency, and after so long.
const FRAME_FADE_DB: f32 = 1.2;
const FREQUENCY_FADE_DB: f32 = 2.0;
const SLOW_FADE_DB: f32 = 3.0;
const FADE_SPELL: Duration = Duration::from_secs(30);
/// Each spoiled turn after the second in a row costs a link one rate, and two good ones win that back.
const STEP_DOWN_DB: f32 = 2.5;
const STEP_UP_DB: f32 = 1.25;
const MOST_DISTRUST_DB: f32 = 20.0;
/// After so many spoiled turns in a row a link works at home, for longer each time.
const MOST_SPOILED: u32 = 6;
const HOME_FOR: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(1800));
/// So many requests in a row may just have met a modem that was away.
const MOST_ABSENCES: u32 = 8;
/// A chip reports no ratio above about this, so a stronger signal is judged by its strength over the noise.
const SATURATED_DB: f32 = 10.0;
const NOISE_WEIGHT: f32 = 0.1;

pub struct Path {
    /// Of its frames at home.
    snr_db: Option<f32>,
    heard_at: Instant,
    /// A slower mean of the same, and the steps of weakness that the node was last told.
    usual_db: Option<f32>,
    weakness: Option<u8>,
    distrust_db: f32,
    spoiled: u32,
    home_for: Backoff,
    home_until: Instant,
    absences: u32,
}

/// The strength of the noise at home, as weaker frames have shown it.
#[derive(Default)]
pub struct Noise(Option<f32>);

impl Noise {
    pub fn snr_db(&mut self, Reception { rssi_dbm, snr_db, .. }: Reception) -> f32 {
        if snr_db >= SATURATED_DB {
            return self.0.map_or(snr_db, |noise_dbm| snr_db.max(rssi_dbm - noise_dbm));
        }
        let noise_dbm = rssi_dbm - 10.0 * (1.0 + 10f32.powf(snr_db / 10.0)).log10();
        self.0 = Some(self.0.map_or(noise_dbm, |old| old + NOISE_WEIGHT * (noise_dbm - old)));
        snr_db
    }
}

impl Default for Path {
    fn default() -> Self {
        Self {
            snr_db: None,
            usual_db: None,
            weakness: None,
            heard_at: Instant::ZERO,
            distrust_db: 0.0,
            spoiled: 0,
            home_for: HOME_FOR,
            home_until: Instant::ZERO,
            absences: 0,
        }
    }
}

impl Path {
    pub fn hear(&mut self, now: Instant, snr_db: f32) {
        self.heard_at = now;
        self.usual_db = Some(self.usual_db.map_or(snr_db, |old| old + USUAL_WEIGHT * (snr_db - old)));
        self.snr_db = Some(self.snr_db.map_or(snr_db, |old| old + NEWEST_WEIGHT * (snr_db - old)));
    }

    /// The quickest rate that its signal allows there, at the least power that leaves room for others' noise.
    /// `None` if it has never been measured.
    pub fn dial(&self, spec: &Spec, side: u8) -> Option<Dial> {
        let snr_db = self.snr_db? - self.distrust_db;
        let spare_db = |rung| snr_db - spec.needed_snr_db(Dial { side, rung, softer_db: 0 });
        let rung = (1..=spec.rungs).rev().find(|&rung| spare_db(rung) >= RATE_MARGIN_DB).unwrap_or(0);
        let softer_db = if side == 0 { 0 } else { (spare_db(rung) - POWER_MARGIN_DB) as u8 };
        Some(Dial {
            side,
            rung,
            softer_db: softer_db.min(Dial::MOST_SOFTER_DB) / SOFTER_STEP_DB * SOFTER_STEP_DB,
        })
    }

    /// The steps by which its signal falls short of a safe one for the quickest rate, if that is news.
    pub fn poll_weakness(&mut self, spec: &Spec) -> Option<u8> {
        let quickest = Dial { rung: spec.rungs, ..Dial::HOME };
        let steps = (spec.needed_snr_db(quickest) + SAFE_MARGIN_DB - self.usual_db?).max(0.0) / STEP_DOWN_DB;
        let is_news = self.weakness.is_none_or(|told| (steps - f32::from(told)).abs() > 0.9);
        is_news.then(|| *self.weakness.insert(steps.round() as u8))
    }

    /// The chance that fades let a frame through on that dial. They are best known on the frequency where it was just heard.
    pub fn chance(&self, now: Instant, spec: &Spec, dial: Dial, misses: u32) -> Option<f64> {
        let spare_db = self.snr_db?
            - self.distrust_db
            - spec.needed_snr_db(dial)
            - CAUTION_DB * (1 + misses.min(2)) as f32;
        let staleness = (now - self.heard_at).div_duration_f32(FADE_SPELL).min(1.0);
        let elsewhere = if dial.side > 0 { FREQUENCY_FADE_DB } else { 0.0 };
        let deviation_db = FRAME_FADE_DB.hypot(elsewhere).hypot(staleness.sqrt() * SLOW_FADE_DB);
        // The logistic curve that is nearest to the normal one.
        Some(f64::from(1.0 + (-1.7 * spare_db / deviation_db).exp()).recip())
    }

    pub fn stays_home(&self, now: Instant) -> bool {
        now < self.home_until
    }

    /// A spoiled turn is most likely a lost grant, or another pair on the frequency.
    pub fn end_turn(&mut self, now: Instant, is_spoiled: bool) {
        self.spoiled = if is_spoiled { self.spoiled + 1 } else { 0 };
        let step_db = match self.spoiled {
            0 => -STEP_UP_DB,
            1 | 2 => 0.0,
            _ => STEP_DOWN_DB,
        };
        self.distrust_db = (self.distrust_db + step_db).clamp(0.0, MOST_DISTRUST_DB);
        match self.spoiled {
            0 => self.home_for.reset(),
            MOST_SPOILED.. => self.home_until = now + self.home_for.fail(),
            _ => {}
        }
    }

    /// A poll has gone unanswered. True while an absence that this modem doesn't know of may well explain that.
    pub fn excuse(&mut self) -> bool {
        self.absences = self.absences.saturating_add(1);
        self.absences <= MOST_ABSENCES
    }

    pub fn note_answer(&mut self) {
        self.absences = 0;
    }
}
