//! Reads a channel's side turns from `region.toml`, and holds each side frequency to its band.

use crate::input::{Fields, FileError, Value, quoted};
use crate::{Apart, Band, Channel, Sides, SubBand, Tuning};

const FREQUENCIES: &str = "side_frequencies_hz";
const QUICKEST: &str = "quickest_spreading_factor";
const APART: [&str; 3] = ["side_band", "side_power_dbm", "side_duty"];
pub(crate) const KEYS: [&str; 5] = [FREQUENCIES, QUICKEST, APART[0], APART[1], APART[2]];

pub(crate) fn sides(fields: Fields, channel: &Channel) -> Result<Option<Sides>, FileError> {
    let Some(first) = KEYS.iter().find_map(|key| fields.get(key)) else { return Ok(None) };
    let home = channel.lora().filter(|_| channel.radio.kind().retunes());
    let Some((home, home_band)) = home.zip(channel.radio.band) else {
        return Err(
            first.error(format!("{} needs \"modem\" to be \"sx1262\" or \"meshcore\"", quoted(&first.key)))
        );
    };
    let factors = u64::from(Sides::QUICKEST_FACTOR)..=home.spreading_factor.into();
    let quickest = fields.optional(QUICKEST, |value| value.whole(factors))?;
    let [(_, hertz), .., (_, dbm)] = Tuning::LIMITS;
    let band = fields.optional(APART[0], |value| value.word(&Band::WORDS))?.unwrap_or(home_band);
    let power_dbm =
        fields.optional(APART[1], |value| value.whole(dbm))?.map_or(home.power_dbm, |dbm| dbm as u8);
    let duty = fields.optional(APART[2], |value| value.number(0.0001..=1.0))?;

    let (mut frequencies_hz, mut parts) = (Vec::<u32>::new(), Vec::new());
    for item in fields.get(FREQUENCIES).map_or(&[][..], Value::items) {
        let tuning = Tuning { frequency_hz: item.whole(hertz.clone())? as u32, power_dbm, ..home };
        if frequencies_hz.len() == Sides::MOST_FREQUENCIES {
            return Err(item.error(format!("over the limit of {} side frequencies", Sides::MOST_FREQUENCIES)));
        }
        let overlaps = |hz: &u32| hz.abs_diff(tuning.frequency_hz) < home.bandwidth_hz;
        if let Some(hz) = frequencies_hz.iter().copied().chain([home.frequency_hz]).find(overlaps) {
            return Err(item.error(format!("at this bandwidth it overlaps {hz}")));
        }
        band.check(&tuning, duty.unwrap_or(channel.duty), channel.duty_window).map_err(|breach| {
            let key = format!("side_{}", breach.key);
            item.error(breach.cause.replace(&format!("\"{}\"", breach.key), &quoted(&key).to_string()))
        })?;
        parts.push(band.part_for(&tuning).map(SubBand::whole));
        if parts.first() != parts.last() {
            return Err(item.error("a channel's side frequencies must all lie in one sub-band"));
        }
        frequencies_hz.push(tuning.frequency_hz);
    }

    let stated = APART.iter().find_map(|key| fields.get(key));
    let is_apart = match parts.first() {
        Some(None) => stated.is_some(),
        Some(&part) => part != home_band.part_for(&home).map(SubBand::whole),
        None => false,
    };
    if let Some(setting) = stated.filter(|_| !is_apart) {
        let why = "is only for side frequencies in another sub-band than the channel's own";
        return Err(setting.error(format!("{} {why}", quoted(&setting.key))));
    }
    Ok(Some(Sides {
        frequencies_hz,
        quickest_factor: quickest.map_or(home.spreading_factor, |factor| factor as u8),
        apart: is_apart.then(|| Apart { band, power_dbm, duty: duty.unwrap_or(channel.duty) }),
    }))
}
