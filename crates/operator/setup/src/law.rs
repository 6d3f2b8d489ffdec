//! The radio rules that turn on a whole site: the power into its antenna, and the duty of all of its modems together.

use std::borrow::Cow;
use std::time::Duration;

use harbor_region::input::quoted;
use harbor_region::{
    Antenna, Band, Channel, ChannelId, Dialect, NodeId, Permit, Premises, Region, SubBand, Tuning,
};

const HOUR: Duration = Duration::from_hours(1);

/// One modem, in a sub-band whose rules are known. Side frequencies with an allowance of their own make another.
pub(crate) struct Transmitter<'a> {
    pub channel: Cow<'a, Channel>,
    is_aside: bool,
    pub tuning: Tuning,
    pub sub_band: &'static SubBand,
}

pub struct Excess {
    /// The sites' names follow it.
    pub complaint: String,
    /// False where the channel names no band, so that only its frequency suggests the rules.
    pub is_certain: bool,
}

pub(crate) fn transmitters(region: &Region, site: NodeId) -> Vec<Transmitter<'_>> {
    let joined =
        (0..).map(ChannelId).zip(&region.channels).filter(|(_, channel)| channel.members.contains(&site));
    let both = joined.flat_map(|(id, channel)| {
        [(id, Cow::Borrowed(channel), false)]
            .into_iter()
            .chain(channel.aside().map(|it| (id, Cow::Owned(it), true)))
    });
    let known = both.filter_map(|(id, channel, is_aside)| {
        let own = region.node(site).site.modems.iter().find_map(|modem| match modem.dialect {
            Dialect::RNode(tuning) if modem.channel == id => Some(tuning),
            _ => None,
        });
        let tuning = own.or(channel.lora())?;
        let band = channel.radio.band.or(Band::around(tuning.frequency_hz))?;
        Some(Transmitter { channel, is_aside, tuning, sub_band: band.part_for(&tuning)? })
    });
    known.collect()
}

/// The limits that a site passes.
pub fn excesses(region: &Region, site: NodeId, premises: &Premises) -> Vec<Excess> {
    let modems = transmitters(region, site);
    let mut found = Vec::from_iter(modems.iter().filter_map(|modem| modem.excess_power(premises.antenna)));
    found.extend(modems.iter().filter_map(|modem| modem.missing_permit(premises.permit)));
    let mut seen = Vec::new();
    for whole in modems.iter().map(|modem| modem.sub_band.whole()) {
        if !seen.contains(&whole) {
            seen.push(whole);
            let within = Vec::from_iter(modems.iter().filter(|it| it.sub_band.whole() == whole));
            found.extend(excess_duty(whole, &within, premises.permit));
        }
    }
    found
}

fn excess_duty(sub_band: &SubBand, modems: &[&Transmitter], permit: Permit) -> Option<Excess> {
    // A window that the hour's end cuts short may be spent whole.
    let hourly = |channel: &Channel| {
        channel.allowance().div_duration_f64(HOUR) * HOUR.div_duration_f64(channel.duty_window).ceil()
    };
    let sum = (1e6 * modems.iter().map(|modem| hourly(&modem.channel)).sum::<f64>()).round() / 1e6;
    let most = modems.iter().filter_map(|modem| modem.sub_band.most_duty_with(permit)).fold(1.0, f64::min);
    (modems.len() > 1 && most < 1.0 && sum > most).then(|| Excess {
        complaint: format!(
            "one site may have a \"duty\" of {most} in all of {sub_band}, but the channels {} add up to {sum} at",
            Vec::from_iter(modems.iter().map(|modem| modem.name())).join(", ")
        ),
        is_certain: modems.iter().all(|modem| modem.channel.radio.band.is_some()),
    })
}

impl Transmitter<'_> {
    fn name(&self) -> String {
        format!(
            "{}{}",
            quoted(&self.channel.name),
            if self.is_aside { " (its side frequencies)" } else { "" }
        )
    }

    fn key(&self, key: &str) -> String {
        format!("\"{}{key}\"", if self.is_aside { "side_" } else { "" })
    }

    fn missing_permit(&self, permit: Permit) -> Option<Excess> {
        let rule = match self.sub_band.most_duty_with(permit) {
            None => "the power must adapt, but \"adaptive_power\" is not declared".into(),
            Some(most) if most < self.channel.duty.min(self.sub_band.most_duty) => {
                format!("{} must be at most {most}, as \"access_point\" is not declared", self.key("duty"))
            }
            Some(_) => return None,
        };
        Some(Excess { complaint: format!("on channel {}, {rule} at", self.name()), is_certain: true })
    }

    pub fn excess_power(&self, antenna: Option<Antenna>) -> Option<Excess> {
        let rule = match self.sub_band.most_dbm_into(antenna.unwrap_or(Antenna::DIPOLE)) {
            Some(most) if self.tuning.power_dbm <= most => return None,
            Some(most) => format!("{} must be at most {most}", self.key("power_dbm")),
            None => "no power is lawful".into(),
        };
        let with = antenna.map(|antenna| format!(" with an antenna of {antenna}")).unwrap_or_default();
        Some(Excess {
            complaint: format!("on channel {}, {rule} in {}{with}, at", self.name(), self.sub_band),
            is_certain: self.channel.radio.band.is_some(),
        })
    }
}

/// Where a site has several channels in one sub-band, each gets an equal share of its duty.
pub(crate) fn share_duty(region: &mut Region) {
    let share = |channel: &Channel| {
        let sub_band = channel.radio.band?.part_for(&channel.lora()?).filter(|it| it.most_duty < 1.0)?;
        let count = |&site: &NodeId| {
            transmitters(region, site).iter().filter(|it| it.sub_band.whole() == sub_band.whole()).count()
        };
        let most = channel.members.iter().map(count).max().filter(|&most| most > 1)?;
        Some((1e4 * sub_band.most_duty_with(Permit::AdaptivePower)? / most as f64).floor() / 1e4)
    };
    let duties = Vec::from_iter(region.channels.iter().map(|channel| share(channel).unwrap_or(channel.duty)));
    region.channels.iter_mut().zip(duties).for_each(|(channel, duty)| channel.duty = duty);
}
