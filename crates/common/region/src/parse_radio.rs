//! Reads what `region.toml` says of radios: each channel, and each node's modems.

use std::time::Duration;

use crate::input::{Fields, FileError, Names, Value, quoted};
use crate::parse::{FARTHEST_KM, host_and_port, name, node_id, share};
use crate::{Band, Channel, ChannelId, Dialect, Modem, ModemKind, Port, Radio, Tuning, Wiring, parse_sides};

/// A frame must hold its header and tag with room to spare.
const FRAME_BYTES: std::ops::RangeInclusive<u64> = 32..=2048;
/// Long enough to spread the preamble, and short enough that an emergency soon gets its turn.
const DEFAULT_LORA_FRAME_BYTES: usize = 200;
/// RNode firmware is fixed at this rate, and most KISS modems offer it.
const DEFAULT_BAUD: u64 = 115_200;
/// The hour over which European rules measure duty.
const DEFAULT_DUTY_WINDOW: Duration = Duration::from_secs(3600);
const TUNING: [&str; 5] = ["frequency_hz", "bandwidth_hz", "spreading_factor", "coding_rate", "power_dbm"];

impl Channel {
    /// Far above what one frequency can serve.
    pub const MOST_MEMBERS: usize = 4096;
}

/// `band` is the region's, which holds unless the channel names its own.
pub(crate) fn channel(table: &Value, nodes: &Names, band: Option<Band>) -> Result<Channel, FileError> {
    let keys = [
        "name",
        "rate_bps",
        "frame_bytes",
        "overhead_ms",
        "loss",
        "burst",
        "duty",
        "duty_window_s",
        "range_km",
        "members",
        "modem",
        "band",
        "slot_ms",
    ];
    let fields = table.fields()?.only(&[&keys[..], &TUNING, &parse_sides::KEYS].concat())?;
    let mut members = Vec::new();
    for item in fields.require("members")?.items() {
        let member = node_id(item, nodes)?;
        if members.contains(&member) {
            return Err(item.error(format!("{} is listed twice", quoted(item.text()?))));
        }
        if members.len() == Channel::MOST_MEMBERS {
            return Err(item.error(format!("over the limit of {} members on a channel", members.len())));
        }
        members.push(member);
    }
    let radio = radio(fields, band)?;
    let equipment = (radio.modem, radio.tuning);
    let (rate_bps, overhead, frame_bytes) = match equipment {
        (Some(kind), Some(_)) => {
            refuse(fields, &["rate_bps", "overhead_ms"], "follows from the tuning, so leave it out")?;
            let most = kind.most_frame_bytes().map_or(*FRAME_BYTES.end(), |most| most as u64);
            let bytes = fields.optional("frame_bytes", |value| value.whole(*FRAME_BYTES.start()..=most))?;
            (1, Duration::ZERO, bytes.map_or(DEFAULT_LORA_FRAME_BYTES, |bytes| bytes as usize))
        }
        _ => (
            fields.require("rate_bps")?.whole(1..=1_000_000_000)? as u32,
            fields.require("overhead_ms")?.milliseconds(60_000.0)?,
            fields.require("frame_bytes")?.whole(FRAME_BYTES)? as usize,
        ),
    };
    let mut channel = Channel {
        name: name(fields)?,
        rate_bps,
        frame_bytes,
        overhead,
        loss: share(fields, "loss")?.unwrap_or(0.0),
        burst: fields.optional("burst", |value| value.number(1.0..=1e6))?.unwrap_or(1.0),
        // The law sets the duty, so it has no default.
        duty: fields.require("duty")?.number(0.0001..=1.0)?,
        duty_window: fields
            .optional("duty_window_s", |value| value.seconds(1.0))?
            .unwrap_or(DEFAULT_DUTY_WINDOW),
        range_km: fields.optional("range_km", |value| value.number(0.0..=FARTHEST_KM))?,
        members,
        radio,
    };
    if let (Some(kind), Some(tuning)) = equipment {
        channel.equip(kind, Some(tuning));
        check_band(fields, &channel, &tuning)?;
    }
    channel.radio.sides = parse_sides::sides(fields, &channel)?;
    Ok(channel)
}

fn radio(fields: Fields, band: Option<Band>) -> Result<Radio, FileError> {
    let modem = fields.optional("modem", |value| value.word(&ModemKind::WORDS))?;
    let band = fields.optional("band", |value| value.word(&Band::WORDS))?.or(band);
    let tuning = modem.filter(|kind| kind.is_lora()).map(|_| tuning(fields)).transpose()?;
    match tuning {
        None => refuse(fields, &TUNING, "needs \"modem\" to be \"sx1262\", \"meshcore\" or \"rnode\"")?,
        Some(_) if band.is_none() => {
            return Err(fields.error("a tuned channel needs a \"band\": \"eu868\", \"us915\" or \"other\""));
        }
        Some(tuning) if tuning.bandwidth_code().is_none() && modem != Some(ModemKind::RNode) => {
            let widths = Tuning::BANDWIDTHS_HZ.map(|(width, _)| width.to_string()).join(", ");
            return Err(fields.require("bandwidth_hz")?.expected(format!("one of {widths}")));
        }
        Some(_) => {}
    }
    let slot = fields.optional("slot_ms", |value| value.number(1.0..=10_000.0))?;
    let slot = slot.map(|ms| Duration::from_micros((ms * 1e3).round() as u64));
    Ok(Radio { modem, tuning, band, slot, sides: None })
}

fn tuning(fields: Fields) -> Result<Tuning, FileError> {
    let [frequency, bandwidth, factor, rate, power] =
        Tuning::LIMITS.map(|(key, range)| fields.require(key)?.whole(range));
    Ok(Tuning {
        frequency_hz: frequency? as u32,
        bandwidth_hz: bandwidth? as u32,
        spreading_factor: factor? as u8,
        coding_rate: rate? as u8,
        power_dbm: power? as u8,
    })
}

fn refuse(fields: Fields, keys: &[&str], why: &str) -> Result<(), FileError> {
    match keys.iter().find_map(|key| fields.get(key)) {
        Some(setting) => Err(setting.error(format!("{} {why}", quoted(&setting.key)))),
        None => Ok(()),
    }
}

fn check_band(fields: Fields, channel: &Channel, tuning: &Tuning) -> Result<(), FileError> {
    let checked =
        channel.radio.band.map_or(Ok(()), |band| band.check(tuning, channel.duty, channel.duty_window));
    checked.map_err(|breach| match fields.get(breach.key) {
        Some(setting) => setting.error(breach.cause),
        None => fields.error(breach.cause),
    })
}

/// `id_of` finds the channel that a name means.
pub(crate) fn modem(
    table: &Value,
    channels: &[Channel],
    id_of: impl Fn(&Value) -> Result<ChannelId, FileError>,
) -> Result<Modem, FileError> {
    let keys = ["channel", "device", "baud", "tcp", "hat", "wiring", "dialect"];
    let fields = table.fields()?.only(&[&keys[..], &TUNING].concat())?;
    let id = id_of(fields.require("channel")?)?;
    let channel = &channels[id.index()];
    let (port, dialect) = (port(fields)?, dialect(fields, channel)?);
    match (&port, channel.radio.modem == Some(ModemKind::Sx1262)) {
        (Port::Hat(_) | Port::Spi(_), false) => {
            Err(fields.error("\"hat\" and \"wiring\" are for a channel whose \"modem\" is \"sx1262\""))
        }
        (Port::Serial { .. }, true) => Err(fields.error("an SX1262 has \"hat\" or \"wiring\"")),
        _ => Ok(Modem { channel: id, port, dialect }),
    }
}

fn port(fields: Fields) -> Result<Port, FileError> {
    Ok(match ["device", "tcp", "hat", "wiring"].map(|key| fields.get(key)) {
        [Some(device), None, None, None] => {
            let baud = fields.optional("baud", |value| value.whole(300..=4_000_000))?;
            Port::Serial { device: device.text()?.to_owned(), baud: baud.unwrap_or(DEFAULT_BAUD) as u32 }
        }
        [None, Some(tcp), None, None] => Port::Tcp(host_and_port(tcp)?),
        [None, None, Some(hat), None] if hat.text()?.contains('@') => {
            Wiring::of_hat(hat.text()?).map_err(|cause| fields.error(cause))?;
            Port::Hat(hat.text()?.to_owned())
        }
        [None, None, Some(hat), None] => {
            let names: Vec<_> = Wiring::hats().into_iter().map(|(name, _)| (name, name)).collect();
            Port::Hat(hat.word(&names)?.to_owned())
        }
        [None, None, None, Some(wiring)] => Port::Spi(Wiring::parse(wiring)?.into()),
        _ => return Err(fields.error("a modem has one of \"device\", \"tcp\", \"hat\" and \"wiring\"")),
    })
}

/// A channel that names its kind of modem speaks for its members. Otherwise each names its own.
fn dialect(fields: Fields, channel: &Channel) -> Result<Dialect, FileError> {
    if let Some(kind) = channel.radio.modem {
        refuse(fields, &TUNING, "belongs in the [[channel]], as that names its \"modem\"")?;
        return match fields.get("dialect") {
            Some(own) if own.word(&ModemKind::WORDS)? != kind => {
                Err(own.expected(format!("{}, as the channel's \"modem\" is", quoted(kind.word()))))
            }
            _ => Ok(Dialect::OfChannel),
        };
    }
    let own = fields.require("dialect")?;
    let untuned = |dialect| refuse(fields, &TUNING, "is only for the dialect \"rnode\"").map(|()| dialect);
    match own.word(&ModemKind::WORDS)? {
        ModemKind::Kiss => untuned(Dialect::Kiss),
        ModemKind::KissAckmode => untuned(Dialect::KissAckmode),
        ModemKind::RNode => {
            let tuning = tuning(fields)?;
            check_band(fields, channel, &tuning).map(|()| Dialect::RNode(tuning))
        }
        kind => {
            Err(own.error(format!("put modem = {} and the tuning in the [[channel]]", quoted(kind.word()))))
        }
    }
}
