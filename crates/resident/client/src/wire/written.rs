//! When a message was written. A bundle's age says so roughly, but misses any time on a node that was
//! down. So the first bytes of the plaintext give a date, to be taken as late as the age allows.
//! All of it is sealed, as beside the age it would give away the error of its sender's clock.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::Instant;

use super::{put, take};
use crate::Discard;

/// First bytes below this are a slot's number, modulo this. So a *round* of slots is 80 hours.
const SLOTS: u8 = 240;
const SLOT_S: u64 = 20 * 60;
const WHOLE: u8 = 254;
const UNKNOWN: u8 = 255;
/// This bit of a message's whole date makes it a guess. No second before the year 2514 has it, and it costs no byte.
const GUESSED: u64 = 1 << 34;
/// With that bit, this one makes it a date that is disputed. Release 0.5 takes that for a guess.
const DISPUTED: u64 = 1 << 33;
/// The first bytes between those, and two more, count seconds over a round of 10.6 days.
const SECONDS: u64 = ((WHOLE - SLOTS) as u64) << 16;
/// One more byte counts rounds, over 2.3 or 7.4 years.
const ROUNDS: u64 = 256;
/// Allows for the two clocks' errors.
const LEEWAY_S: u64 = 10 * 60;
/// A date that would be this near to a whole period old is more likely ahead of us, by a clock that has the wrong year.
const AHEAD_S: u64 = 370 * 86_400;
/// The same with no round, for a clock that is hours fast.
const SLOTS_AHEAD_S: u64 = 9 * 3600;
const SECONDS_AHEAD_S: u64 = 14 * 3600;

/// Up to version 4, a date had none.
type Round = Option<u8>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Written {
    Slot(u8, Round),
    Second(u32, Round),
    /// Unix seconds, for a message that is much older than its age.
    Whole(u64),
    /// The sender's clock is in doubt.
    Unknown,
    /// The same, with the Unix second that a clock read. It gives no age and no order, and can only label a gap.
    Guessed(u64),
    /// Unix seconds by the sender's clock and their gateway's, while a neighbour of that gateway has a later time.
    Disputed(u64),
}

impl Written {
    pub const SLOT: Duration = Duration::from_secs(SLOT_S);
    /// About the most that running nodes fail to count, as while a link stalls.
    pub const UNCOUNTED: Duration = Duration::from_secs(360);
    pub const SLOT_BYTES: usize = 2;

    pub fn slot(unix: Instant) -> Self {
        let (slot, slots) = (seconds(unix) / SLOT_S, u64::from(SLOTS));
        Self::Slot((slot % slots) as u8, Some((slot / slots) as u8))
    }

    pub fn second(unix: Instant) -> Self {
        Self::Second((seconds(unix) % SECONDS) as u32, Some((seconds(unix) / SECONDS) as u8))
    }

    pub fn whole(unix: Instant) -> Self {
        Self::Whole(seconds(unix))
    }

    pub fn guessed(wall: Instant) -> Self {
        Self::Guessed(seconds(wall) % DISPUTED)
    }

    pub fn disputed(unix: Instant) -> Self {
        Self::Disputed(seconds(unix) % DISPUTED)
    }

    /// No date, if it makes a message older by this clock than nodes that never stopped have counted. Then one of the two
    /// clocks is wrong. A whole date says that the message waited in a closed app, where no node could count.
    pub fn unless_older_than(self, whole_age: Duration, wall: Instant) -> Self {
        let is_disproved = !matches!(self, Self::Whole(_))
            && self.believed().age(Some(wall), whole_age) > whole_age + Self::UNCOUNTED;
        if is_disproved { Self::Unknown } else { self }
    }

    /// As if a guess were right.
    pub fn believed(self) -> Self {
        if let Self::Guessed(second) = self { Self::Whole(second) } else { self }
    }

    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Slot(slot, round) => bytes.extend([slot].into_iter().chain(round)),
            Self::Second(second, round) => {
                let [_, high, middle, low] = second.to_be_bytes();
                bytes.extend([SLOTS + high, middle, low].into_iter().chain(round))
            }
            Self::Whole(second) => put(&mut bytes, &(WHOLE, second)),
            Self::Unknown => bytes.push(UNKNOWN),
            Self::Guessed(second) => put(&mut bytes, &(WHOLE, second | GUESSED)),
            Self::Disputed(second) => put(&mut bytes, &(WHOLE, second | GUESSED | DISPUTED)),
        }
        bytes
    }

    /// A message's, since version 5.
    pub fn take_with_round(bytes: &mut &[u8]) -> Result<Self, Discard> {
        Ok(match Self::take(bytes)? {
            Self::Slot(slot, _) => Self::Slot(slot, Some(take(bytes)?)),
            Self::Second(second, _) => Self::Second(second, Some(take(bytes)?)),
            Self::Whole(second) if !second & (GUESSED | DISPUTED) == 0 => Self::Disputed(second % DISPUTED),
            Self::Whole(second) if second & GUESSED != 0 => Self::Guessed(second & !GUESSED),
            other => other,
        })
    }

    pub fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        Ok(match take(bytes)? {
            slot @ ..SLOTS => Self::Slot(slot, None),
            WHOLE => Self::Whole(take(bytes)?),
            UNKNOWN => Self::Unknown,
            high => Self::Second(
                u32::from(high - SLOTS) << 16 | u32::from(u16::from_be_bytes(take(bytes)?)),
                None,
            ),
        })
    }

    /// How long ago it was written. It errs low, by less than its slot or second if `unix` is known.
    pub fn age(self, unix: Option<Instant>, counted: Duration) -> Duration {
        let Some((unix, span)) = unix.and_then(|unix| Some((unix, self.span_s(unix, counted)?))) else {
            return counted;
        };
        let since = |second| unix - (Instant::ZERO + Duration::from_secs(second));
        counted.clamp(since(span.end), since(span.start))
    }

    /// How old it can be, if the date has not come round again. `None` if that is ahead of us.
    pub fn most_age(self, unix: Instant) -> Option<Duration> {
        self.span_s(unix, Duration::ZERO).map(|span| unix - (Instant::ZERO + Duration::from_secs(span.start)))
    }

    fn span_s(self, unix: Instant, counted: Duration) -> Option<Range<u64>> {
        let latest = (seconds(unix) + LEEWAY_S).saturating_sub(counted.as_secs());
        let (code, round, unit_s, period, ahead_s) = match self {
            Self::Slot(slot, round) => (slot.into(), round, SLOT_S, SLOTS.into(), SLOTS_AHEAD_S),
            Self::Second(second, round) => (u64::from(second), round, 1, SECONDS, SECONDS_AHEAD_S),
            Self::Whole(second) | Self::Disputed(second) => return Some(second..second.checked_add(1)?),
            Self::Unknown | Self::Guessed(_) => return None,
        };
        let (code, period, ahead_s) = match round {
            Some(round) => (u64::from(round) * period + code, ROUNDS * period, AHEAD_S),
            None => (code, period, ahead_s),
        };
        let last = latest / unit_s;
        let back = Some((last + period - code) % period).filter(|back| (period - back) * unit_s > ahead_s)?;
        let unit = last.checked_sub(back)?;
        Some(unit * unit_s..(unit + 1) * unit_s)
    }
}

fn seconds(unix: Instant) -> u64 {
    unix.as_micros() / 1_000_000
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_age_is_true_to_within_its_form_however_little_of_it_was_counted() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut span = |most_s: u64| Duration::from_secs(most_s).mul_f64(rng.random::<f64>().powi(3));
        type Form = fn(Instant) -> Written;
        let forms: [(Form, u64, u64); 5] = [
            (Written::slot, 480 * 86_400, SLOT_S),
            (Written::second, 6 * 365 * 86_400, 1),
            (|unix| Written::take(&mut &Written::slot(unix).encode()[..1]).unwrap(), 70 * 3600, SLOT_S),
            (|unix| Written::take(&mut &Written::second(unix).encode()[..3]).unwrap(), 240 * 3600, 1),
            (Written::whole, 1 << 25, 1),
        ];
        for (form, most_missed_s, error_s) in forms.into_iter().cycle().take(90_000) {
            let written = Instant::ZERO + Duration::from_secs(1_800_000_000) + span(1 << 22);
            let counted = span(72 * 3600);
            let truth = counted + span(most_missed_s);
            let bytes = form(written).encode();
            let stamp = Written::take_with_round(&mut &bytes[..]).or(Written::take(&mut &bytes[..])).unwrap();
            let age = stamp.age(Some(written + truth), counted);
            assert!(
                age <= truth + Duration::from_micros(1)
                    && truth <= age + Duration::from_secs(error_s) + Duration::from_micros(1)
            );
        }
    }
}
