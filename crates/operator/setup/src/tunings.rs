//! The lawful tunings of a band, and how far each carries beside the band's default.

use harbor_region::input::quoted;
use harbor_region::{
    Antenna, Band, Channel, ChannelId, ModemKind, NodeId, Permit, Region, SubBand, Survey, Tuning,
};

use crate::spectrum::{in_earshot, on_free_frequency, overlap, to_ten_metres, tuning_of};

/// Europe's one place with 10% duty, and then those with 1%: one in each sub-band, those between
/// the four channels of high-power RFID readers, and last those four. In kHz.
const EU868_KHZ: [u32; 12] = [
    869_525, 868_300, 867_800, 869_850, 867_200, 866_600, 866_000, 865_300, 867_500, 866_900, 866_300,
    865_700,
];
const EU866_KHZ: [u32; 4] = [867_500, 866_900, 866_300, 865_700];
/// One in each MHz from 903 to 927. A site's two modems mostly get neighbours in this list, and
/// these steps keep them far apart. Those halfway between them come last, as they leave no gap.
const US915_STEP_MHZ: u32 = 11;
const US915_CHANNELS: u32 = 25;
/// The most that an SX1262 gives.
pub(crate) const MOST_DBM: u8 = 22;
/// Over rough ground a signal falls with about this power of the distance. In free space it is 2.
const PATH_LOSS_EXPONENT: f64 = 3.5;
/// What each step of the spreading factor adds to a receiver's sensitivity.
const DB_A_FACTOR: f64 = 2.5;
/// Two ranges that follow from equal link budgets may differ by this share in floating point.
const ROUNDING: f64 = 1e-9;
/// A chirp's skirts and a crystal's drift spill past its nominal width, so a channel is kept this
/// many times its width inside its sub-band.
const GUARDED_WIDTH: f64 = 1.2;
/// At a symbol of 33 ms a full frame takes 7 s, and 1% duty allows five of them an hour.
const LONGEST_SYMBOL_MS: u128 = 17;
/// For a region whose channels state no range.
const ASSUMED_RANGE_KM: f64 = 6.0;

/// What a new channel may be tuned to.
#[derive(Clone, Debug)]
pub struct Spectrum {
    /// A new channel has this one's kind of modem, frame size and losses.
    like: Channel,
    /// The band's default tuning, and how far that carries between two ordinary sites.
    pub default: Tuning,
    pub range_km: f64,
    /// The best first. There is at least one.
    pub frequencies: Vec<Frequency>,
}

#[derive(Clone, Debug)]
pub struct Frequency {
    /// With the usual antenna. The fastest first, each reaching farther than the one before. There is at least one.
    pub settings: Vec<Setting>,
    /// `None` where the rules are unknown.
    rules: Option<&'static SubBand>,
    /// What each site on it must have.
    pub permit: Permit,
    /// Frequencies with the same number share a limit on duty.
    pub sub_band: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setting {
    pub tuning: Tuning,
    band: Band,
    pub duty: f64,
    /// Its range from the channel's strongest antenna, as a multiple of the default tuning's.
    pub reach: f64,
    /// The airtime of a full frame.
    pub frame_s: f64,
}

/// Each gives between 3 and 4 kbit/s. `None` where the rules are unknown.
pub(crate) fn default_tuning(band: Band) -> Option<Tuning> {
    let strong = Tuning { power_dbm: MOST_DBM, ..Tuning::LAB };
    match band {
        Band::Eu868 => Some(strong),
        Band::Eu866 => Some(Tuning { frequency_hz: 1000 * EU866_KHZ[0], ..strong }),
        Band::Us915 => {
            Some(Tuning { frequency_hz: 903_000_000, bandwidth_hz: 500_000, spreading_factor: 10, ..strong })
        }
        Band::Other => None,
    }
}

pub(crate) fn usual_frequencies_hz(band: Band) -> Option<Vec<u32>> {
    let american =
        |step| 1_000_000 * (903 + step * US915_STEP_MHZ % US915_CHANNELS) + 500_000 * (step / US915_CHANNELS);
    match band {
        Band::Eu868 => Some(EU868_KHZ.map(|khz| 1000 * khz).into()),
        Band::Eu866 => Some(EU866_KHZ.map(|khz| 1000 * khz).into()),
        Band::Us915 => Some((0..2 * US915_CHANNELS).map(american).collect()),
        Band::Other => None,
    }
}

/// The tuning at the most power that the channel's band allows into this antenna, and the most duty.
pub(crate) fn lawful(channel: &Channel, tuning: Tuning, antenna: Antenna) -> Option<(Tuning, f64)> {
    let Some(band) = channel.radio.band.filter(|&band| band != Band::Other) else {
        return Some((tuning, channel.duty));
    };
    let sub_band = band.part_for(&tuning)?;
    let tuning = Tuning { power_dbm: sub_band.most_dbm_into(antenna)?.min(MOST_DBM), ..tuning };
    let duty = sub_band.most_duty_with(Permit::AdaptivePower)?;
    band.check(&tuning, sub_band.most_duty, channel.duty_window).is_ok().then_some((tuning, duty))
}

/// Gives each channel that states no tuning the band's default, on a frequency that is free there.
pub fn tune(survey: &mut Survey, band: Band, kind: ModemKind) -> Result<(), String> {
    let tuning =
        default_tuning(band).filter(|_| kind.is_lora()).ok_or("that band or modem has no default tuning")?;
    let region = &mut survey.region;
    for id in (0..).map(ChannelId).take(region.channels.len()) {
        let mut channel = region.channels[id.index()].clone();
        if channel.lora().is_some() {
            continue;
        }
        channel.radio.band = Some(band);
        channel.equip(kind, Some(tuning));
        let antenna =
            Antenna::strongest(channel.members.iter().map(|site| survey.premises[site.index()].antenna));
        let lack = format!("the band has no frequency left for the channel {}", quoted(&channel.name));
        region.channels[id.index()] = on_free_frequency(region, channel, antenna).ok_or(lack)?;
        region.nodes.iter_mut().for_each(|node| node.site.modems.retain(|modem| modem.channel != id));
    }
    Ok(())
}

/// The range of `tuning` as a multiple of that of `other`, from their link budgets.
pub fn range_scale(tuning: &Tuning, other: &Tuning) -> f64 {
    let budget_db = |tuning: &Tuning| {
        f64::from(tuning.power_dbm) + DB_A_FACTOR * f64::from(tuning.spreading_factor)
            - 10.0 * f64::from(tuning.bandwidth_hz).log10()
    };
    10f64.powf((budget_db(tuning) - budget_db(other)) / (10.0 * PATH_LOSS_EXPONENT))
}

impl Spectrum {
    /// From the region's tuned channels, and `None` if it has none. `listed_hz` replaces the band's
    /// usual frequencies. With `fills_band`, a channel may run to the very edges of its sub-band.
    pub fn of(survey: &Survey, listed_hz: &[u32], fills_band: bool) -> Result<Option<Self>, String> {
        let region = &survey.region;
        let tuned = || region.channels.iter().filter_map(|channel| Some((channel, channel.lora()?)));
        let Some((like, first)) = tuned().next() else { return Ok(None) };
        let band = like.radio.band.map_or(Band::Other, |it| if it == Band::Eu866 { Band::Eu868 } else { it });
        let default = default_tuning(band).unwrap_or(first);
        // A high site stretches its channel's range, so the least is that between ordinary sites.
        let ranges_km =
            tuned().filter_map(|(channel, tuning)| Some(channel.range_km? / range_scale(&tuning, &default)));
        let range_km = ranges_km.reduce(f64::min).unwrap_or(ASSUMED_RANGE_KM);
        let mut spectrum = Self { like: like.clone(), default, range_km, frequencies: Vec::new() };

        let usual = usual_frequencies_hz(band).filter(|_| listed_hz.is_empty());
        let in_use = || tuned().map(|(_, tuning)| tuning.frequency_hz).collect();
        let all_hz =
            usual.unwrap_or_else(|| if listed_hz.is_empty() { in_use() } else { listed_hz.to_vec() });
        for (index, &hz) in all_hz.iter().enumerate().filter(|&(index, hz)| !all_hz[..index].contains(hz)) {
            let settings = spectrum.settings(band, hz, fills_band);
            let Some(duty) = settings.first().map(|setting| setting.duty) else {
                if listed_hz.is_empty() && index > 0 {
                    continue;
                }
                let band = harbor_region::word_for(&Band::WORDS, band);
                return Err(format!("{band} has no room for a channel at {} MHz", f64::from(hz) / 1e6));
            };
            let is_beside = |&other: &u32| {
                let span =
                    Tuning { frequency_hz: hz.midpoint(other), bandwidth_hz: hz.abs_diff(other), ..first };
                band.most_duty(&span).is_some()
            };
            let sub_band = all_hz[..=index].iter().position(is_beside).filter(|_| duty < 1.0);
            if band == Band::Eu868 {
                spectrum.add_for_permits(survey, hz, sub_band);
            }
            let rules = band.part_for(&settings[0].tuning);
            spectrum.frequencies.push(Frequency { settings, rules, permit: Permit::Plain, sub_band });
        }
        if listed_hz.is_empty() {
            spectrum.frequencies.sort_by(|a, b| b.settings[0].duty.total_cmp(&a.settings[0].duty));
        }
        Ok(Some(spectrum))
    }

    /// What [`Band::Eu866`] allows on this frequency, for each permit that some site has.
    fn add_for_permits(&mut self, survey: &Survey, hz: u32, sub_band: Option<usize>) {
        for permit in [Permit::AccessPoint, Permit::AdaptivePower] {
            let mut settings = self.settings(Band::Eu866, hz, false);
            let rules = settings.first().and_then(|setting| Band::Eu866.part_for(&setting.tuning));
            let duty = rules.and_then(|rules| rules.most_duty_with(permit));
            if let Some(duty) = duty.filter(|_| survey.premises.iter().any(|site| site.permit >= permit)) {
                settings.iter_mut().for_each(|setting| setting.duty = duty);
                self.frequencies.push(Frequency { settings, rules, permit, sub_band });
            }
        }
    }

    /// Most RNodes have an SX127x, whose two fastest rates don't work with an explicit header.
    pub fn fastest_factor(&self) -> u8 {
        if self.modem() == ModemKind::RNode { 7 } else { 5 }
    }

    fn settings(&self, band: Band, frequency_hz: u32, fills_band: bool) -> Vec<Setting> {
        let widths_hz = match band {
            Band::Eu868 | Band::Eu866 => vec![125_000, 250_000],
            Band::Us915 | Band::Other => vec![self.default.bandwidth_hz],
        };
        let mut like = self.like.clone();
        like.radio.band = Some(band);
        let tunings = widths_hz.into_iter().flat_map(|bandwidth_hz| {
            (self.fastest_factor()..=12).map(move |spreading_factor| Tuning {
                frequency_hz,
                bandwidth_hz,
                spreading_factor,
                ..self.default
            })
        });
        let is_guarded =
            |tuning: &Tuning| fills_band || band == Band::Other || band.most_duty(&guarded(tuning)).is_some();
        let is_brisk = |tuning: &Tuning| {
            tuning.symbol().as_millis() < LONGEST_SYMBOL_MS || tuning.symbol() <= self.default.symbol()
        };
        let setting = |tuning| {
            let (tuning, duty) = lawful(&like, tuning, Antenna::USUAL)?;
            let preamble = self.modem().preamble_symbols(&tuning);
            let frame_s = tuning.airtime(preamble, self.like.frame_bytes).as_secs_f64();
            Some(Setting { tuning, band, duty, reach: range_scale(&tuning, &self.default), frame_s })
        };
        let mut settings: Vec<_> = tunings.filter(is_guarded).filter(is_brisk).filter_map(setting).collect();
        settings.sort_by(|a, b| a.frame_s.total_cmp(&b.frame_s));
        settings.dedup_by(|slower, faster| slower.reach <= faster.reach);
        settings
    }

    pub fn modem(&self) -> ModemKind {
        self.like.radio.kind()
    }

    pub fn like(&self) -> &Channel {
        &self.like
    }

    /// The reach of the tuning that carries farthest between two sites, of which the stronger has this antenna.
    pub fn farthest_reach(&self, antenna: Antenna, permit: Permit) -> f64 {
        let lawful =
            self.frequencies.iter().filter(|one| one.permit <= permit && one.most_dbm(antenna).is_some());
        lawful.filter_map(|one| one.settings.last()).map(|one| one.reach).fold(f64::NEG_INFINITY, f64::max)
    }

    /// A channel's range is one circle for all of its members, so `longest_hop_km` stretches it for a high site or a
    /// strong antenna.
    pub fn channel(
        &self,
        name: String,
        members: Vec<NodeId>,
        setting: &Setting,
        longest_hop_km: f64,
    ) -> Channel {
        let ordinary_km = self.range_km * range_scale(&setting.tuning, &self.default);
        let range_km = Some(to_ten_metres(longest_hop_km.max(ordinary_km)));
        setting.applied_to(Channel { name, members, range_km, ..self.like.clone() })
    }

    /// A new channel for two sites, on the best frequency that is free there and has this reach. `antenna` is the
    /// stronger of theirs, and `permit` the lower.
    pub fn trunk(
        &self,
        region: &Region,
        ends: [NodeId; 2],
        reach: f64,
        antenna: Antenna,
        permit: Permit,
    ) -> Option<Channel> {
        let (name, km) = (region.unused_name(ends), region.distance_km(ends[0], ends[1]));
        self.first_free(region, permit, |frequency| {
            let setting = frequency.fastest(reach * frequency.kept_range(antenna), antenna)?;
            Some(self.channel(name.clone(), ends.into(), &setting, km))
        })
    }

    /// The channel that `on` makes for the best frequency on which it jams none of the region's, and gives no site a
    /// second modem under one limit on duty, or right beside the frequency of its first.
    pub fn first_free(
        &self,
        region: &Region,
        permit: Permit,
        on: impl Fn(&Frequency) -> Option<Channel>,
    ) -> Option<Channel> {
        let others = (0..).map(ChannelId).zip(&region.channels);
        let others = Vec::from_iter(others.filter_map(|(id, other)| Some((other, tuning_of(region, id)?))));
        let sub_band = |tuning: &Tuning| {
            self.frequencies.iter().find(|one| one.settings[0].overlaps(tuning)).and_then(|one| one.sub_band)
        };
        self.frequencies.iter().filter(|one| one.permit <= permit).find_map(|frequency| {
            let channel = on(frequency)?;
            let own = channel.lora()?;
            let clashes = |(other, tuning): &(&Channel, Tuning)| {
                let shares_duty = frequency.sub_band.is_some() && frequency.sub_band == sub_band(tuning);
                overlap(&own, tuning) && in_earshot(region, [&channel, other]).is_some()
                    || (shares_duty || overlap(&guarded(&own), tuning))
                        && channel.members.iter().any(|site| other.members.contains(site))
            };
            (!others.iter().any(clashes)).then_some(channel)
        })
    }
}

pub(crate) fn guarded(tuning: &Tuning) -> Tuning {
    Tuning { bandwidth_hz: (GUARDED_WIDTH * f64::from(tuning.bandwidth_hz)) as u32, ..*tuning }
}

impl Frequency {
    fn most_dbm(&self, antenna: Antenna) -> Option<u8> {
        let usual = self.settings[0].tuning.power_dbm;
        self.rules.map_or(Some(usual), |rules| Some(rules.most_dbm_into(antenna)?.min(usual)))
    }

    /// The share of their range that two ordinary sites keep, at the power that is lawful into this antenna. A hop from
    /// that antenna's own site keeps all of it, as it gains what the power loses, and so counts as that much shorter.
    pub fn kept_range(&self, antenna: Antenna) -> f64 {
        let usual = self.settings[0].tuning;
        let lowered = self.most_dbm(antenna).filter(|&dbm| dbm < usual.power_dbm);
        lowered.map_or(1.0, |power_dbm| range_scale(&Tuning { power_dbm, ..usual }, &usual))
    }

    /// The fastest setting that is lawful into this antenna, and carries this multiple of the default tuning's range
    /// between two ordinary sites.
    pub fn fastest(&self, reach: f64, antenna: Antenna) -> Option<Setting> {
        let (power_dbm, kept) = (self.most_dbm(antenna)?, self.kept_range(antenna));
        let usual = self.settings.iter().find(|setting| setting.reach * kept >= reach)?;
        Some(Setting { tuning: Tuning { power_dbm, ..usual.tuning }, ..*usual })
    }

    /// The fastest lawful setting that carries as far as `old` with no more power. A built site may keep its power low
    /// for an antenna, a modem or a battery that the region file says nothing of.
    pub fn in_place_of(&self, old: &Tuning, antenna: Antenna) -> Option<Setting> {
        let power_dbm = self.most_dbm(antenna)?.min(old.power_dbm);
        let lowered = |usual: &Setting| Setting { tuning: Tuning { power_dbm, ..usual.tuning }, ..*usual };
        self.settings.iter().map(lowered).find(|new| range_scale(&new.tuning, old) >= 1.0 - ROUNDING)
    }
}

impl Setting {
    pub fn applied_to(&self, mut channel: Channel) -> Channel {
        (channel.duty, channel.radio.band, channel.radio.slot) = (self.duty, Some(self.band), None);
        channel.equip(channel.radio.kind(), Some(self.tuning));
        channel
    }

    pub fn overlaps(&self, tuning: &Tuning) -> bool {
        overlap(&self.tuning, tuning)
    }
}
