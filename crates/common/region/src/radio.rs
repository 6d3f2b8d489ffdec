//! A channel's kind of modem and its tuning, and the airtime that follows from them.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Band, Channel, Dialect, Region, Sides};

/// What all of a channel's members must agree on. Anything may be unstated.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Radio {
    pub modem: Option<ModemKind>,
    pub tuning: Option<Tuning>,
    pub band: Option<Band>,
    /// In place of the slot that follows from the modem, for hardware that proves slower.
    pub slot: Option<Duration>,
    /// A plan has these in a section of their own. Read them by [`Channel::sides`].
    #[serde(skip)]
    pub sides: Option<Sides>,
}

/// The plan holds a kind as its place here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModemKind {
    /// The lab's modem: KISS with ACKMODE, no delays, and a duty limit of its own.
    Ideal,
    /// KISS with ACKMODE, in which the modem reports each frame once it is sent.
    KissAckmode,
    Kiss,
    RNode,
    MeshCore,
    Sx1262,
    /// Plain KISS, and a question of its own for what it has yet to send.
    Direwolf,
}

/// LoRa settings. The header is always explicit, and the CRC on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    pub frequency_hz: u32,
    pub bandwidth_hz: u32,
    pub spreading_factor: u8,
    /// The denominator of the rate: 5 means 4/5.
    pub coding_rate: u8,
    pub power_dbm: u8,
}

/// How a frame's size gives its time on the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Airtime {
    Linear { overhead: Duration, rate_bps: u32 },
    Lora { tuning: Tuning, kind: ModemKind },
}

/// An RNode splits a longer frame in two.
const RNODE_PACKET_BYTES: usize = 254;

impl Radio {
    pub fn kind(&self) -> ModemKind {
        self.modem.unwrap_or(ModemKind::KissAckmode)
    }
}

impl ModemKind {
    pub const WORDS: [(&str, Self); 7] = [
        ("sx1262", Self::Sx1262),
        ("meshcore", Self::MeshCore),
        ("rnode", Self::RNode),
        ("direwolf", Self::Direwolf),
        ("kiss", Self::Kiss),
        ("kiss-ackmode", Self::KissAckmode),
        ("ideal", Self::Ideal),
    ];

    pub fn word(self) -> &'static str {
        crate::word_for(&Self::WORDS, self)
    }

    /// Whether it is a TNC that never says when a frame has ended.
    pub fn is_plain_tnc(self) -> bool {
        matches!(self, Self::Kiss | Self::Direwolf)
    }

    /// Whether the host tunes it.
    pub fn is_lora(self) -> bool {
        matches!(self, Self::RNode | Self::MeshCore | Self::Sx1262)
    }

    /// The longest frame that the device takes, where that is known.
    pub fn most_frame_bytes(self) -> Option<usize> {
        self.is_lora().then_some(if self == Self::RNode { 2 * RNODE_PACKET_BYTES } else { 255 })
    }

    pub fn preamble_symbols(self, tuning: &Tuning) -> u16 {
        match self {
            Self::MeshCore if tuning.spreading_factor <= 8 => 32,
            Self::MeshCore => 16,
            Self::RNode => {
                let aim_us: u128 = if tuning.is_fast_for_rnode() { 6000 } else { 24_000 };
                (aim_us.div_ceil(tuning.symbol().as_micros().max(1)) as u16).max(18)
            }
            // The chip asks for 12 at its two fastest rates.
            _ if tuning.spreading_factor < 7 => 12,
            _ => 8,
        }
    }
}

impl Tuning {
    /// What the lab's profiles use: 3,125 bit/s in the middle of Europe's 10% band.
    pub const LAB: Self = Self {
        frequency_hz: 869_525_000,
        bandwidth_hz: 125_000,
        spreading_factor: 8,
        coding_rate: 5,
        power_dbm: 14,
    };

    /// The widths that an SX126x offers, each with the chip's code for it.
    pub const BANDWIDTHS_HZ: [(u32, u8); 10] = [
        (7800, 0x00),
        (10_400, 0x08),
        (15_600, 0x01),
        (20_800, 0x09),
        (31_250, 0x02),
        (41_700, 0x0A),
        (62_500, 0x03),
        (125_000, 0x04),
        (250_000, 0x05),
        (500_000, 0x06),
    ];

    /// Each setting's key, and the values that some LoRa chip takes.
    pub(crate) const LIMITS: [(&str, RangeInclusive<u64>); 5] = [
        ("frequency_hz", 137_000_000..=3_000_000_000),
        ("bandwidth_hz", 7800..=1_625_000),
        ("spreading_factor", 5..=12),
        ("coding_rate", 5..=8),
        ("power_dbm", 0..=37),
    ];

    /// For a tuning that didn't come from a region file. The arithmetic here relies on it.
    pub fn check(&self) -> Result<(), String> {
        let [factor, rate, power] = [self.spreading_factor, self.coding_rate, self.power_dbm].map(u32::from);
        let mut settings =
            Self::LIMITS.into_iter().zip([self.frequency_hz, self.bandwidth_hz, factor, rate, power]);
        match settings.find(|((_, range), value)| !range.contains(&(*value).into())) {
            Some(((key, range), _)) => {
                Err(format!("{key} must be from {} to {}", range.start(), range.end()))
            }
            None => Ok(()),
        }
    }

    pub fn bandwidth_code(&self) -> Option<u8> {
        Self::BANDWIDTHS_HZ.iter().find(|width| width.0 == self.bandwidth_hz).map(|width| width.1)
    }

    pub fn symbol(&self) -> Duration {
        Duration::from_nanos((1_000_000_000 << self.spreading_factor) / u64::from(self.bandwidth_hz))
    }

    /// The ratio of signal to noise at which half of its frames are lost: -10 dB at SF8, and 2.5 dB for each factor.
    pub fn needed_snr_db(&self) -> f32 {
        10.0 - 2.5 * f32::from(self.spreading_factor)
    }

    /// Whether symbols are so long that each carries two bits fewer.
    pub fn is_low_rate(&self) -> bool {
        self.symbol() >= Duration::from_millis(16)
    }

    /// An RNode then shortens its preamble and its slots.
    pub fn is_fast_for_rnode(&self) -> bool {
        self.rate_bps() > 30_000
    }

    /// An RNode rounds down twice, so its symbols of 16.4 ms keep all their bits.
    fn is_low_rate_for_rnode(&self) -> bool {
        (1 << self.spreading_factor) / (self.bandwidth_hz / 1000).max(1) > 16
    }

    pub fn rate_bps(&self) -> u32 {
        let bits = 4 * u64::from(self.bits_a_symbol(self.is_low_rate())) * u64::from(self.bandwidth_hz);
        ((bits / u64::from(self.coding_rate)) >> self.spreading_factor).max(1) as u32
    }

    /// The formula of Semtech's SX126x datasheet, rounded up to a microsecond.
    pub fn airtime(&self, preamble_symbols: u16, bytes: usize) -> Duration {
        self.airtime_at(self.is_low_rate(), preamble_symbols, bytes)
    }

    fn airtime_at(&self, is_low_rate: bool, preamble_symbols: u16, bytes: usize) -> Duration {
        let factor = u32::from(self.spreading_factor);
        let (fixed_quarters, fixed_bits) = if factor < 7 { (57, 36) } else { (49, 44) };
        let blocks = (8 * bytes as u32 + fixed_bits)
            .saturating_sub(4 * factor)
            .div_ceil(4 * self.bits_a_symbol(is_low_rate));
        let quarters =
            fixed_quarters + 4 * (u32::from(preamble_symbols) + blocks * u32::from(self.coding_rate));
        Duration::from_micros(((250_000 * u64::from(quarters)) << factor).div_ceil(self.bandwidth_hz.into()))
    }

    fn bits_a_symbol(&self, is_low_rate: bool) -> u32 {
        u32::from(self.spreading_factor) - if is_low_rate { 2 } else { 0 }
    }
}

impl Airtime {
    pub fn of(&self, bytes: usize) -> Duration {
        match *self {
            Self::Linear { overhead, rate_bps } => {
                overhead + Duration::from_micros(8_000_000 * bytes as u64 / u64::from(rate_bps))
            }
            Self::Lora { tuning, kind: kind @ ModemKind::RNode } => {
                let (is_low_rate, preamble) =
                    (tuning.is_low_rate_for_rnode(), kind.preamble_symbols(&tuning));
                // It puts a byte of its own before each packet. In a split frame it follows each full
                // packet with another, even if nothing is left.
                let packet = |bytes| tuning.airtime_at(is_low_rate, preamble, bytes + 1);
                let full = if bytes > RNODE_PACKET_BYTES { bytes / RNODE_PACKET_BYTES } else { 0 };
                packet(RNODE_PACKET_BYTES) * full as u32 + packet(bytes - full * RNODE_PACKET_BYTES)
            }
            Self::Lora { tuning, kind } => tuning.airtime(kind.preamble_symbols(&tuning), bytes),
        }
    }
}

impl Channel {
    /// The tuning, if the modems are of a kind that the host tunes.
    pub fn lora(&self) -> Option<Tuning> {
        self.radio.tuning.filter(|_| self.radio.kind().is_lora())
    }

    pub fn airtime_rule(&self) -> Airtime {
        let linear = Airtime::Linear { overhead: self.overhead, rate_bps: self.rate_bps };
        self.lora().map_or(linear, |tuning| Airtime::Lora { tuning, kind: self.radio.kind() })
    }

    /// How long a frame of this size holds the channel.
    pub fn airtime(&self, frame_bytes: usize) -> Duration {
        self.airtime_rule().of(frame_bytes)
    }

    /// Gives it modems of this kind. The rate, overhead and frame size then follow from the tuning. Side turns were lawful
    /// only beside the tuning that it had.
    pub fn equip(&mut self, kind: ModemKind, tuning: Option<Tuning>) {
        self.radio.sides.take_if(|_| self.radio.tuning != tuning || !kind.retunes());
        (self.radio.modem, self.radio.tuning) = (Some(kind), tuning);
        self.frame_bytes = self.frame_bytes.min(kind.most_frame_bytes().unwrap_or(usize::MAX));
        if let Some(tuning) = self.lora() {
            (self.rate_bps, self.overhead) = (tuning.rate_bps(), self.airtime(0));
        }
    }
}

impl Region {
    /// Gives every channel the lab's profile of this kind, in place of the nodes' own modems.
    pub fn equip(&mut self, kind: ModemKind) {
        self.nodes.iter_mut().for_each(|node| node.site.modems.clear());
        for channel in &mut self.channels {
            (channel.radio.band, channel.radio.sides) = (Some(Band::Other), None);
            channel.equip(kind, kind.is_lora().then_some(Tuning::LAB));
        }
    }

    /// The region as the lab plays it, where a channel that names no modem has the ideal one.
    pub fn in_lab(&self) -> Self {
        let mut region = self.clone();
        region.nodes.iter_mut().for_each(|node| node.site.modems.clear());
        region
            .channels
            .iter_mut()
            .for_each(|channel| _ = channel.radio.modem.get_or_insert(ModemKind::Ideal));
        region
    }

    /// A channel that doesn't state its modem is taken to have its members' least able kind.
    pub fn infer_modems(&mut self) {
        let mut modems: Vec<_> = self.nodes.iter().flat_map(|node| &node.site.modems).collect();
        modems.sort_by_key(|modem| !matches!(modem.dialect, Dialect::RNode(_)));
        for modem in modems {
            let channel = self.channels.get_mut(modem.channel.index());
            match (channel.filter(|channel| channel.radio.modem.is_none()), modem.dialect) {
                (Some(channel), Dialect::RNode(tuning)) => channel.equip(ModemKind::RNode, Some(tuning)),
                (Some(channel), Dialect::Kiss) => channel.equip(ModemKind::Kiss, None),
                _ => {}
            }
        }
    }
}
