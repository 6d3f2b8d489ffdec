//! Gives channels the side turns that their band and their sites allow, where the region file states none.

use harbor_region::{
    Antenna, Apart, Band, Channel, ChannelId, ModemKind, NodeId, Permit, Port, Premises, Region, Sides,
    SubBand, Survey, Tuning, Wiring,
};

use crate::law::transmitters;
use crate::spectrum::{overlap, tuning_of};
use crate::tunings::{MOST_DBM, guarded, usual_frequencies_hz};

/// Where Europe allows 1%, the wider first. In kHz: the lowest centre and the highest.
const EU868_SPANS_KHZ: [[u32; 2]; 2] = [[865_100, 867_900], [868_100, 868_500]];
const EU868_STEP_KHZ: usize = 200;
/// With less, few links have the signal for a turn.
const LEAST_SIDE_DBM: u8 = 8;
/// An SX1262 gives no less than -9 dBm, to which its amplifier adds.
const CHIP_HEADROOM_DB: u8 = 9;

/// `region` is the survey's own, or one that was planned from it. MeshCore boards get none unasked, as some may not follow
/// a retune. Nor does a channel with another county's nodes, whose sites are unknown here.
pub fn give_side_turns(region: &mut Region, survey: &Survey) {
    if survey.side_turns.unwrap_or(true) {
        give_dials(region, survey);
    }
    // Modems on one mast must take turns even if they stay at home.
    let mut modems = vec![0; region.nodes.len()];
    region.channels.iter().flat_map(|it| &it.members).for_each(|member| modems[member.index()] += 1);
    for channel in region.channels.iter_mut().filter(|it| it.radio.sides.is_none()) {
        let has_mast = channel.members.iter().any(|member| modems[member.index()] > 1);
        channel.radio.sides = Sides::at_home(channel).filter(|_| has_mast);
    }
}

fn give_dials(region: &mut Region, survey: &Survey) {
    let is_open = |channel: &Channel| {
        channel.radio.modem == Some(ModemKind::Sx1262)
            && channel.radio.sides.is_none()
            && !channel.members.iter().any(|&member| region.is_guest(member))
    };
    let open = Vec::from_iter(region.channels.iter().enumerate().filter(|it| is_open(it.1)));
    let sites = Sites { region, premises: &survey.premises };
    let places = Vec::from_iter(open.iter().map(|(_, channel)| sites.place_for(channel)));
    let sides = |channel: &Channel, place: &Option<Place>| {
        let mut sides =
            Sides { frequencies_hz: Vec::new(), quickest_factor: Sides::QUICKEST_FACTOR, apart: None };
        let Some(Place { frequencies_hz, sub_band, apart }) = place.clone() else { return sides };
        // A site's modems share the sub-band's duty equally.
        let sharers = |site: &NodeId| {
            let others = open.iter().zip(&places).filter(|((_, other), _)| other.members.contains(site));
            others.filter(|(_, place)| place.as_ref().is_some_and(|it| it.sub_band == sub_band)).count()
        };
        let sharers = channel.members.iter().map(sharers).max().unwrap_or(1) as f64;
        let apart = apart.map(|apart| Apart { duty: (1e4 * apart.duty / sharers).floor() / 1e4, ..apart });
        if apart.is_none_or(|it| channel.duty_window.mul_f64(it.duty) >= channel.airtime(channel.frame_bytes))
        {
            (sides.frequencies_hz, sides.apart) = (frequencies_hz, apart);
        }
        sides
    };
    let given = Vec::from_iter(
        open.iter().zip(&places).map(|(&(index, channel), place)| (index, sides(channel, place))),
    );
    for (index, sides) in given {
        let channel = &mut region.channels[index];
        let is_quicker = channel.lora().is_some_and(|home| home.spreading_factor > sides.quickest_factor);
        channel.radio.sides = (is_quicker || !sides.frequencies_hz.is_empty()).then_some(sides);
    }
}

/// Side frequencies in one sub-band, with all of the duty that it allows.
#[derive(Clone)]
struct Place {
    frequencies_hz: Vec<u32>,
    sub_band: &'static SubBand,
    apart: Option<Apart>,
}

struct Sites<'a> {
    region: &'a Region,
    premises: &'a [Premises],
}

impl Sites<'_> {
    /// The first sub-band that has room. Where the band's rules are unknown there is none.
    fn place_for(&self, channel: &Channel) -> Option<Place> {
        let usual = |band| usual_frequencies_hz(band).unwrap_or_default();
        let span = |[low, high]: [u32; 2]| {
            Vec::from_iter((low..=high).step_by(EU868_STEP_KHZ).map(|khz| 1000 * khz))
        };
        let choices = match channel.radio.band? {
            Band::Us915 => vec![(Band::Us915, usual(Band::Us915))],
            Band::Eu868 | Band::Eu866 => {
                let plain = EU868_SPANS_KHZ.map(|khz| (Band::Eu868, span(khz)));
                [(Band::Eu866, usual(Band::Eu866))].into_iter().chain(plain).collect()
            }
            Band::Other => Vec::new(),
        };
        choices.into_iter().find_map(|(band, all_hz)| self.place_in(channel, band, &all_hz))
    }

    fn place_in(&self, channel: &Channel, band: Band, all_hz: &[u32]) -> Option<Place> {
        let home = channel.lora()?;
        let at = |frequency_hz| Tuning { frequency_hz, ..home };
        // Emergencies go at home, so no side turn may come near any channel's home, however far off that is.
        let ids = (0..).map(ChannelId).take(self.region.channels.len());
        let mut taken = Vec::from_iter(ids.filter_map(|id| tuning_of(self.region, id)));
        let mut frequencies_hz = Vec::new();
        for side in all_hz.iter().copied().map(at).filter(|side| band.part_for(side).is_some()) {
            if frequencies_hz.len() < Sides::MOST_FREQUENCIES
                && !taken.iter().any(|it| overlap(&guarded(&side), it))
            {
                frequencies_hz.push(side.frequency_hz);
                taken.push(side);
            }
        }
        let rules = band.part_for(&at(*frequencies_hz.first()?))?;
        let sub_band = rules.whole();
        if channel.radio.band?.part_for(&home)?.whole() == sub_band {
            return (channel.radio.band == Some(band)).then_some(Place {
                frequencies_hz,
                sub_band,
                apart: None,
            });
        }
        let sends_there =
            |&site: &NodeId| transmitters(self.region, site).iter().any(|it| it.sub_band.whole() == sub_band);
        let premises = || {
            channel.members.iter().map(|site| self.premises.get(site.index()).copied().unwrap_or_default())
        };
        // A site that states no antenna may well have the usual one.
        let antennas = premises().map(|site| site.antenna.unwrap_or(Antenna::USUAL));
        let lawful_dbm = antennas.map(|antenna| rules.most_dbm_into(antenna)).min()??;
        let power_dbm = lawful_dbm.min(home.power_dbm).min(MOST_DBM);
        let permit = premises().map(|site| site.permit).min().unwrap_or(Permit::Plain);
        let apart = Apart { band, power_dbm, duty: rules.most_duty_with(permit)? };
        let is_fit = power_dbm
            >= LEAST_SIDE_DBM.max(self.most_gain_db(channel).saturating_sub(CHIP_HEADROOM_DB))
            && !channel.members.iter().any(sends_there)
            && band
                .check(&Tuning { power_dbm, ..at(frequencies_hz[0]) }, apart.duty, channel.duty_window)
                .is_ok();
        is_fit.then_some(Place { frequencies_hz, sub_band, apart: Some(apart) })
    }

    /// Of the amplifiers at its members' sites.
    fn most_gain_db(&self, channel: &Channel) -> u8 {
        let modems = channel.members.iter().flat_map(|&site| &self.region.node(site).site.modems);
        let gains = modems.filter_map(|modem| match &modem.port {
            Port::Hat(hat) => Wiring::of_hat(hat).ok().map(|wiring| wiring.gain_db),
            Port::Spi(wiring) => Some(wiring.gain_db),
            Port::Serial { .. } | Port::Tcp(_) => None,
        });
        gains.max().unwrap_or(0)
    }
}
