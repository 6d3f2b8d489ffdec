//! What was measured, beside what the profile assumes.

use std::fmt;
use std::time::Duration;

use harbor_modem::{Delay, Reception, Spec, Window};
use harbor_region::ModemKind;

use crate::Away;

pub(crate) const SHORT_BYTES: usize = 16;
/// KISS's two FENDs and command byte.
const FRAMING_BYTES: usize = 3;

/// The frames that one modem sent alone.
#[derive(Clone, Debug, Default)]
pub struct Direction {
    pub sent: usize,
    /// For each that was heard: from giving it to the driver until it was heard, less its airtime.
    pub short_delays: Vec<Duration>,
    pub full_delays: Vec<Duration>,
    pub receptions: Vec<Reception>,
}

#[derive(Clone, Copy, Debug)]
pub struct Slots {
    /// From one modem's decision to send a short frame until the other notices it.
    pub blind: Duration,
    /// Of full frames, a slot apart.
    pub races: usize,
    pub collisions: usize,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub spec: Spec,
    /// From A to B, and back.
    pub directions: [Direction; 2],
    /// `None` where the modems contend by their own rules, or don't hear each other.
    pub slots: Option<Slots>,
    /// The slowest first. There are none unless the channel has side turns, and the modems hear each other.
    pub aways: Vec<Away>,
}

impl Direction {
    pub fn heard(&self) -> usize {
        self.short_delays.len() + self.full_delays.len()
    }
}

fn mean(delay: Delay, bytes: usize) -> Duration {
    delay.least(bytes) + delay.jitter / 2
}

/// The tenth, fiftieth and ninetieth percentiles.
pub(crate) fn spread<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<[T; 3]> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    (!values.is_empty()).then(|| [1, 5, 9].map(|tenths| values[(values.len() - 1) * tenths / 10]))
}

impl Report {
    /// The cables can't be timed apart from the key-up, so they are taken to be as assumed.
    pub fn key_up(&self, is_full: bool) -> Option<[Duration; 3]> {
        let (cable, framed) = (self.spec.timing.cable, self.bytes(is_full) + FRAMING_BYTES);
        // MeshCore's key-up runs from the host's question, and so includes the frame's way down.
        let cables =
            mean(cable, framed) + mean(cable, if self.is_meshcore() { FRAMING_BYTES } else { framed });
        let delays =
            self.directions.iter().flat_map(|way| if is_full { &way.full_delays } else { &way.short_delays });
        spread(delays.map(|delay| delay.saturating_sub(cables)))
    }

    pub fn sensing(&self) -> Option<Duration> {
        // MeshCore senses once more when the frame reaches it.
        let sighted = if self.is_meshcore() { 2 * mean(self.spec.timing.cable, 0) } else { Duration::ZERO };
        Some((self.slots?.blind + sighted).saturating_sub(self.key_up(false)?[1]))
    }

    /// Sensing, a slow key-up of a full frame, and the profile's jitter in noticing a frame's end.
    pub fn least_slot(&self) -> Option<Duration> {
        Some(self.sensing()? + self.key_up(true)?[2] + self.spec.timing.clear.jitter / 2)
    }

    /// `None` where there are no slots to judge.
    pub fn slots_fit(&self) -> Option<bool> {
        Some(self.least_slot()? <= self.spec.slot && self.slots?.collisions == 0)
    }

    pub fn is_linked(&self) -> bool {
        self.directions.iter().all(|direction| direction.heard() > 0)
    }

    fn is_meshcore(&self) -> bool {
        self.spec.kind == ModemKind::MeshCore
    }

    fn bytes(&self, is_full: bool) -> usize {
        if is_full { self.spec.most_bytes } else { SHORT_BYTES }
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.slots_fit(), self.slots.zip(self.least_slot())) {
            _ if !self.is_linked() => {
                write!(f, "The modems don't hear each other. Check the antennas and the distance.")
            }
            (Some(fit), Some((Slots { races, collisions, .. }, least))) => {
                write!(f, "In adjacent slots, {collisions} of {races} pairs of frames collided. ")?;
                let advised_ms = least.max(self.spec.slot).as_millis() + 2;
                match fit {
                    true => write!(f, "The slots fit."),
                    false => write!(f, "The slots don't fit: set slot_ms = {advised_ms} on the channel."),
                }
            }
            _ if self.spec.window.is_some() => {
                write!(f, "These modems contend by their own rules, and have no slots.")
            }
            _ => write!(f, "Too few frames were heard to judge the slots."),
        }
    }
}

pub(crate) fn ms(span: Duration) -> String {
    format!("{:.1}", span.as_secs_f64() * 1e3)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, way) in ["A to B", "B to A"].into_iter().zip(&self.directions) {
            write!(f, "{name}: {} of {} frames lost", way.sent - way.heard(), way.sent)?;
            let of = |figure: fn(&Reception) -> f32| spread(way.receptions.iter().map(figure));
            if let Some(([_, rssi, _], [_, snr, _])) =
                of(|heard| heard.rssi_dbm).zip(of(|heard| heard.snr_db))
            {
                write!(f, ", signal {rssi:.0} dBm, {snr:.1} dB over the noise")?;
            }
            writeln!(f)?;
        }
        let mut row = |name: &str, measured: Option<String>, assumed: &str| {
            measured.map_or(Ok(()), |measured| writeln!(f, "{name:<20}{measured:<26}{assumed}"))
        };
        row("\nms", Some(" measured".into()), " assumed")?;
        let timing = self.spec.timing;
        // An RNode's wait can't be told from its key-up.
        let waits = self
            .spec
            .window
            .map(|window| [window.gap(), window.longest(Window::LAST_BAND)])
            .unwrap_or_default();
        for is_full in [false, true] {
            let measured = self.key_up(is_full).map(|key_up| key_up.map(ms));
            let (bytes, measured) = (
                self.bytes(is_full),
                measured.map(|[low, usual, high]| format!("{usual} ({low} to {high})")),
            );
            let (least, most) =
                (ms(timing.key_up.least(bytes) + waits[0]), ms(timing.key_up.most(bytes) + waits[1]));
            row(&format!("key-up, {bytes} bytes"), measured, &format!("{least} to {most}"))?;
        }
        row("sensing", self.sensing().map(ms), &ms(timing.sense))?;
        row("slot", self.least_slot().map(|least| format!("{} needed", ms(least))), &ms(self.spec.slot))?;
        row(
            "retune",
            self.retune().map(ms),
            &format!("{} to {}", ms(timing.retune.fixed), ms(timing.retune.most(0))),
        )?;
        writeln!(f)?;
        self.write_retuning(f)?;
        self.write_verdict(f)
    }
}
