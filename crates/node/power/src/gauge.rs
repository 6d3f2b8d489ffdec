//! Turns readings into the time that is left, and that into what the node does about it.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_health::Battery;
use harbor_region::{Chemistry, NodeId, Region};
use harbor_routing::Reserve;

use crate::{Error, Level, Reading, voltage};

/// A transmission pulls the voltage down for a moment, so the charge is the median of this many readings.
const SMOOTHED: usize = 5;
/// A meter that doesn't say whether it drains is taken to have turned once its charge has moved this far, in points.
const TURN: f64 = 2.0;
/// A fall tells the time that is left once it is this deep and this long. A voltage's never does, as it drops at dusk.
const TELLING_FALL: (f64, Duration) = (3.0, Duration::from_mins(20));
/// The reserve is low under these, if at most half is left. With no time known, it is under the third.
const LOW: (f64, Duration, f64) = (10.0, Duration::from_hours(4), 20.0);
const LAST: (f64, Duration) = (2.0, Duration::from_mins(5));
/// A node in its last minutes gets no texts for its residents. One that outlives twice its forecast by this has a meter that reads low.
const LONGEST_LAST: Duration = Duration::from_mins(10);
/// A large battery's last points last long, and the node must not take its mail back before they are gone.
const LAST_FORECAST: Duration = Duration::from_hours(3);
/// The reserve is ample again after this long with no cause for doubt, so that passing clouds don't swing the routes.
const RECOVERY: Duration = Duration::from_mins(10);
/// Only a battery that has had this much since can be in its last minutes again.
const RECHARGED: f64 = 10.0;

/// Times are counted from any start that stays the same.
pub struct Gauge {
    chemistry: Option<Chemistry>,
    /// How long a full battery lasts, by the region file.
    endurance: Option<Duration>,
    recent: VecDeque<f64>,
    /// The highest charge since it was last seen to rise, and when it was last that high.
    peak: Option<(Duration, f64)>,
    /// The lowest since then, once it has been seen to fall.
    trough: Option<f64>,
    low_at: Option<Duration>,
    /// When its last minutes end at the latest, and the charge when they began.
    last: Option<(Duration, f64)>,
}

impl Gauge {
    pub fn new(chemistry: Option<Chemistry>, endurance: Option<Duration>) -> Self {
        Self {
            chemistry,
            endurance,
            recent: VecDeque::new(),
            peak: None,
            trough: None,
            low_at: None,
            last: None,
        }
    }

    /// For the battery that a region states for this node, if any.
    pub fn of(region: &Region, node: NodeId) -> Self {
        let endurance = |wh| Duration::try_from_secs_f64(3600.0 * wh / region.load_w(node)).ok();
        let supply = region.supply(node);
        Self::new(supply.and_then(|it| it.chemistry), supply.and_then(|it| endurance(it.battery_wh?)))
    }

    pub fn handle(&mut self, now: Duration, reading: Reading) -> Result<(Battery, Reserve), Error> {
        let percent = self.smooth(match reading.level {
            Level::Percent(percent) => percent,
            Level::Volts(volts) => {
                voltage::percent(volts, self.chemistry.ok_or(Error::NoChemistry)?).ok_or(Error::OddVoltage)?
            }
        });
        let is_draining = self.follow(now, percent, reading.is_draining);
        let measured = self.time_by_fall(now, percent).filter(|_| matches!(reading.level, Level::Percent(_)));
        let stated = self.endurance.map(|whole| whole.mul_f64(percent / 100.0));
        let left = reading.time_left.or(measured).or(stated).filter(|_| is_draining);
        let minutes_left = left.map(|left| (left.as_secs() / 60).try_into().unwrap_or(u32::MAX));
        let battery = Battery { percent: percent.round() as u8, is_draining, minutes_left };
        Ok((battery, self.judge(now, percent, is_draining, left)))
    }

    fn smooth(&mut self, percent: f64) -> f64 {
        self.recent.truncate(SMOOTHED - 1);
        self.recent.push_front(percent);
        let mut sorted = Vec::from(self.recent.clone());
        sorted.sort_by(f64::total_cmp);
        sorted[sorted.len() / 2]
    }

    /// True if it drains.
    fn follow(&mut self, now: Duration, percent: f64, said: Option<bool>) -> bool {
        let (_, peak) = *self.peak.get_or_insert((now, percent));
        let has_risen = self.trough.map_or(percent >= peak, |trough| percent >= trough + TURN);
        if said.map_or(has_risen, |is_draining| !is_draining) {
            (self.peak, self.trough) = (Some((now, percent)), None);
        } else if said.is_some() || self.trough.is_some() || percent <= peak - TURN {
            self.trough = Some(self.trough.map_or(percent, |trough| trough.min(percent)));
        }
        self.trough.is_some()
    }

    fn time_by_fall(&self, now: Duration, percent: f64) -> Option<Duration> {
        let (fall, span) = self.peak.map(|(at, peak)| (peak - percent, now - at))?;
        (fall >= TELLING_FALL.0 && span >= TELLING_FALL.1).then(|| span.mul_f64(percent / fall))
    }

    fn judge(&mut self, now: Duration, percent: f64, is_draining: bool, left: Option<Duration>) -> Reserve {
        let is_low =
            percent <= LOW.0 || left.map_or(percent <= LOW.2, |left| left <= LOW.1 && percent <= 50.0);
        let is_last = is_draining && (percent <= LAST.0 || left.is_some_and(|left| left <= LAST.1));
        self.last.take_if(|last| percent >= last.1 + RECHARGED);
        if is_last || is_draining && is_low {
            self.low_at = Some(now);
        }
        let end = now + (2 * left.unwrap_or_default()).min(LAST_FORECAST) + LONGEST_LAST;
        if is_last && now < self.last.get_or_insert((end, percent)).0 {
            Reserve::Last
        } else if self.low_at.is_some_and(|at| now - at < RECOVERY) {
            Reserve::Low
        } else {
            Reserve::Ample
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a meter every 5 s, and gives each minute's judgement.
    fn watch(mut gauge: Gauge, minutes: u64, meter: impl Fn(f64) -> Reading) -> Vec<(Battery, Reserve)> {
        let times = (0..12 * minutes).map(|turn| Duration::from_secs(5 * turn));
        let all = times.map(|now| gauge.handle(now, meter(now.as_secs_f64() / 3600.0)).unwrap());
        Vec::from_iter(all).into_iter().step_by(12).collect()
    }

    fn changes(judged: &[(Battery, Reserve)]) -> Vec<(usize, Reserve)> {
        let mut changes = Vec::from_iter(judged.iter().map(|it| it.1).enumerate());
        changes.dedup_by_key(|it| it.1);
        changes
    }

    fn bare(level: Level) -> Reading {
        Reading { level, is_draining: None, time_left: None }
    }

    #[test]
    fn a_night_is_foretold_from_its_own_fall_though_the_stated_load_is_wrong() {
        let gauge = Gauge::new(None, Some(Duration::from_hours(40)));
        let judged = watch(gauge, 600, |hour| bare(Level::Percent((100.0 - 10.0 * hour).ceil())));
        let hours_left =
            |minute: usize| judged[minute].0.minutes_left.map(|left| (f64::from(left) / 60.0).round());
        assert_eq!([0, 15, 120, 480].map(hours_left), [None, Some(39.0), Some(8.0), Some(2.0)]);
        let [(0, Reserve::Ample), (low, Reserve::Low), (last, Reserve::Last), ..] = changes(&judged)[..]
        else {
            panic!("{:?}", changes(&judged));
        };
        assert!((350..370).contains(&low) && (585..595).contains(&last), "{low} {last}");
    }

    #[test]
    fn a_meter_that_sticks_at_empty_keeps_texts_away_for_only_ten_minutes() {
        let stuck = Reading { is_draining: Some(true), ..bare(Level::Percent(0.0)) };
        assert_eq!(
            changes(&watch(Gauge::new(None, None), 3000, |_| stuck)),
            [(0, Reserve::Last), (10, Reserve::Low)]
        );
    }

    #[test]
    fn a_large_battery_is_still_in_its_last_minutes_when_it_goes_flat() {
        let night =
            |hour: f64| Reading { is_draining: Some(true), ..bare(Level::Percent((6.0 - hour).round())) };
        let judged = watch(Gauge::new(None, Some(Duration::from_hours(100))), 360, night);
        assert_eq!(judged[359].1, Reserve::Last, "{:?}", changes(&judged));
    }

    #[test]
    fn passing_clouds_at_dawn_change_the_reserve_once() {
        let dawn = |hour: f64| Reading {
            is_draining: Some(hour < 1.0 && (hour * 20.0) as u32 & 1 == 0),
            ..bare(Level::Percent(6.0 + hour))
        };
        assert_eq!(
            changes(&watch(Gauge::new(None, None), 120, dawn)),
            [(0, Reserve::Low), (67, Reserve::Ample)]
        );
    }

    #[test]
    fn neither_dusk_nor_a_transmission_makes_a_full_battery_low() {
        let volts = |hour: f64| {
            let sag = if ((hour * 720.0).round() as u32) % 7 == 6 { 1.5 } else { 0.0 };
            bare(Level::Volts((13.6 - hour).max(13.15) - sag))
        };
        let judged = watch(Gauge::new(Some(Chemistry::LiFePo4), Some(Duration::from_hours(30))), 120, volts);
        assert_eq!(changes(&judged), [(0, Reserve::Ample)]);
        assert_eq!((judged[119].0.percent, judged[119].0.is_draining), (56, true));
    }

    #[test]
    fn a_small_battery_is_not_low_while_it_is_full_or_on_the_mains() {
        let reserve = |percent, is_draining| {
            let reading = Reading { is_draining: Some(is_draining), ..bare(Level::Percent(percent)) };
            Gauge::new(None, Some(Duration::from_hours(2))).handle(Duration::ZERO, reading).unwrap().1
        };
        assert_eq!([reserve(90.0, true), reserve(1.0, false)], [Reserve::Ample; 2]);
        assert_eq!(reserve(45.0, true), Reserve::Low);
    }

    #[test]
    fn a_voltage_tells_nothing_of_a_battery_whose_type_is_unknown() {
        let judged = Gauge::new(None, None).handle(Duration::ZERO, bare(Level::Volts(12.4)));
        assert!(matches!(judged, Err(Error::NoChemistry)));
    }
}
