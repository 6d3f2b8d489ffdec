//! How busy each channel was over time, and how much of its duty each modem had spent.

use std::collections::BTreeMap;
use std::ops::Range;

use harbor_region::{Channel, ChannelId, Region};
use serde::{Deserialize, Serialize};

/// A few frames long.
const FIRST_STEP_S: f64 = 2.0;
/// When a run outgrows this many steps, they become twice as long.
const MOST_STEPS: usize = 1024;
/// As many as a page has room for.
const MOST_COURSE_STEPS: usize = 128;

/// Each list has a percentage for each step from time zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct AirCourse {
    pub step_s: f64,
    /// The time for which frames were on its own frequency. Where members are out of each other's range, it
    /// is as the one that heard the most found it.
    pub channels: BTreeMap<String, Vec<u8>>,
    /// Those that came closest to their allowance, the closest first.
    pub modems: Vec<ModemCourse>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ModemCourse {
    pub channel: String,
    pub node: String,
    /// The part of its allowance that it had spent in the window up to each step's end. Side frequencies count if they share it.
    pub duty: Vec<u8>,
}

impl AirCourse {
    /// More than any page lists.
    pub const MOST_MODEMS: usize = 32;

    /// The course of channels that several machines have played, in the longest of their steps.
    pub fn join(mut parts: Vec<Self>) -> Self {
        parts.retain(|part| !part.channels.is_empty());
        let step_s = parts.iter().map(|part| part.step_s).fold(FIRST_STEP_S, f64::max);
        let spans_s =
            parts.iter().flat_map(|part| part.channels.values().map(|it| it.len() as f64 * part.step_s));
        let count = (spans_s.fold(0.0, f64::max) / step_s).ceil() as usize;
        let mut whole = Self { step_s, ..Self::default() };
        for part in parts {
            let coarse = |shares: &[u8]| {
                let mean =
                    |run: &[u8]| (run.iter().map(|&it| usize::from(it)).sum::<usize>() / run.len()) as u8;
                let means = shares.chunks((step_s / part.step_s).max(1.0) as usize).map(mean);
                means.chain(std::iter::repeat(0)).take(count).collect()
            };
            whole.channels.extend(part.channels.iter().map(|(name, busy)| (name.clone(), coarse(busy))));
            whole
                .modems
                .extend(part.modems.iter().map(|it| ModemCourse { duty: coarse(&it.duty), ..it.clone() }));
        }
        whole.with_most_spent_modems()
    }

    fn with_most_spent_modems(mut self) -> Self {
        let spent = |modem: &ModemCourse| {
            (modem.duty.iter().max().copied(), modem.duty.iter().map(|&share| u32::from(share)).sum::<u32>())
        };
        self.modems.retain(|modem| spent(modem).1 > 0);
        self.modems.sort_by_cached_key(|modem| std::cmp::Reverse(spent(modem)));
        self.modems.truncate(Self::MOST_MODEMS);
        self
    }
}

/// Takes a run's frames, in bounded memory.
#[derive(Clone, Debug)]
pub struct AirLog {
    step_s: f64,
    /// Seconds on the air, by channel, member and step. A channel's members come twice: at home, and then aside.
    airtimes: Vec<Vec<Vec<f32>>>,
}

impl AirLog {
    pub fn new(region: &Region) -> Self {
        let airtimes = region.channels.iter().map(|channel| vec![Vec::new(); 2 * channel.members.len()]);
        Self { step_s: FIRST_STEP_S, airtimes: airtimes.collect() }
    }

    /// Whatever part of a frame came before time zero is left out.
    pub fn add(&mut self, channel: ChannelId, member: usize, is_aside: bool, frame_s: Range<f64>) {
        self.reach(frame_s.end, MOST_STEPS);
        let rows = &mut self.airtimes[channel.index()];
        let row = member + if is_aside { rows.len() / 2 } else { 0 };
        let (steps, step_s) = (&mut rows[row], self.step_s);
        let last = (frame_s.end / step_s) as usize;
        steps.resize(steps.len().max(last + 1), 0.0);
        for (step, airtime) in steps[..=last].iter_mut().enumerate().skip((frame_s.start / step_s) as usize) {
            let (from_s, to_s) = (step as f64 * step_s, (step + 1) as f64 * step_s);
            *airtime += (frame_s.end.min(to_s) - frame_s.start.max(from_s)).max(0.0) as f32;
        }
    }

    pub fn course(mut self, region: &Region, until_s: f64) -> AirCourse {
        self.reach(until_s, MOST_COURSE_STEPS);
        let (step_s, count) = (self.step_s, (until_s / self.step_s).ceil() as usize);
        let mut course = AirCourse { step_s, ..AirCourse::default() };
        for (channel, members) in region.channels.iter().zip(&mut self.airtimes) {
            members.iter_mut().for_each(|steps| steps.resize(count, 0.0));
            let (members, asides) = members.split_at(channel.members.len());
            let busy = busiest(region, channel, members).into_iter().map(|airtime| percent(airtime / step_s));
            course.channels.insert(channel.name.clone(), busy.collect());
            course.modems.extend(channel.members.iter().zip(members.iter().zip(asides)).map(
                |(&node, (home, aside))| ModemCourse {
                    channel: channel.name.clone(),
                    node: region.node(node).name.clone(),
                    duty: match channel.aside() {
                        Some(_) => duty(channel, home, step_s),
                        None => {
                            duty(channel, &Vec::from_iter(home.iter().zip(aside).map(|(a, b)| a + b)), step_s)
                        }
                    },
                },
            ));
        }
        course.with_most_spent_modems()
    }

    fn reach(&mut self, at_s: f64, most_steps: usize) {
        while at_s >= self.step_s * most_steps as f64 {
            self.step_s *= 2.0;
            for steps in self.airtimes.iter_mut().flatten() {
                *steps = steps.chunks(2).map(|pair| pair.iter().sum()).collect();
            }
        }
    }
}

fn percent(share: f64) -> u8 {
    (100.0 * share).round().min(100.0) as u8
}

/// For each step, the most airtime that any one member sent or heard.
fn busiest(region: &Region, channel: &Channel, airtimes: &[Vec<f32>]) -> Vec<f64> {
    let listeners = if channel.range_km.is_some() { usize::MAX } else { 1 };
    let mut most = vec![0.0; airtimes.first().map_or(0, Vec::len)];
    for &listener in channel.members.iter().take(listeners) {
        let mut heard = vec![0.0; most.len()];
        for (&sender, steps) in channel.members.iter().zip(airtimes) {
            if region.in_range(channel, sender, listener) {
                heard.iter_mut().zip(steps).for_each(|(sum, airtime)| *sum += f64::from(*airtime));
            }
        }
        most.iter_mut().zip(heard).for_each(|(most, heard): (&mut f64, _)| *most = most.max(heard));
    }
    most
}

/// Airtime counts as spread evenly over the step in which a window starts.
fn duty(channel: &Channel, airtimes: &[f32], step_s: f64) -> Vec<u8> {
    let window_s = channel.duty_window.as_secs_f64();
    let spent = |end: usize| {
        let within = |(age, airtime): (usize, &f32)| {
            f64::from(*airtime) * (window_s / step_s - age as f64).clamp(0.0, 1.0)
        };
        airtimes[..=end].iter().rev().enumerate().map(within).sum::<f64>()
    };
    (0..airtimes.len()).map(|end| percent(spent(end) / (channel.duty * window_s))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_course_has_the_busiest_neighbourhood_and_a_sliding_window() {
        let node = |name, x_km| {
            format!("{{ name = '{name}', kind = 'radio', x_km = {x_km}, y_km = 0, storage_mib = 1 }}")
        };
        let region = Region::parse(&format!(
            "node = [{}, {}]\n[[channel]]\nname = 'air'\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\n\
             duty = 0.1\nduty_window_s = 80\nrange_km = 5\nmembers = ['a', 'b']",
            node("a", 0),
            node("b", 20),
        ));
        let region = region.expect("a sound region");
        let mut log = AirLog::new(&region);
        log.add(ChannelId(0), 0, false, -1.0..2.0);
        log.add(ChannelId(0), 1, false, 3.0..7.0);
        log.add(ChannelId(0), 0, true, 8.0..9.0);
        let course = log.course(&region, 400.0);
        assert_eq!((course.step_s, &course.channels["air"][..3]), (4.0, &[50, 75, 0][..]));
        assert_eq!(course.modems[1].duty[1..3], [25, 38]);
        let duty = &course.modems[0].duty;
        assert_eq!((&*course.modems[0].node, duty[1], duty[20], duty[21], duty.len()), ("b", 50, 38, 0, 100));
    }
}
